"""Three valleys along one road, under a regional plan in which the middle valley validates only its own logs."""

import json

from cluster import DAY_S, OFFICE, SetupError, require_success

VALLEYS = {"west": ["w0", "w1"], "middle": ["m0", "m1", "m2", "m3"], "east": ["e0", "e1", "e2", "e3"]}
VALIDATORS = {"west": ["w0", "e0", "e1", "e2"], "middle": VALLEYS["middle"], "east": VALLEYS["east"]}


def found_regional_cooperative(scenario):
    """Leaves the phone `driver` with 100 kWh at w1, the founding plan closed, and all ledgers equal."""
    scenario.found_cooperative(VALLEYS)
    scenario.enroll_driver("driver")
    scenario.create_phone("courier")
    scenario.top_up("driver", 100, "w1")
    scenario.require_purchase("driver", "w1", 1)
    plan = {
        valley: {"threshold": 3, "validators": names, "innerQuorumSets": []} for valley, names in VALIDATORS.items()
    }
    (scenario.directory / "plan.json").write_text(json.dumps(plan))
    require_success(scenario.run_office("validators", "publish", "--slices=plan.json"))
    scenario.carry_updates("courier", 5, step_s=DAY_S // 4)
    scenario.run_office("validators", "close")
    scenario.carry_updates("courier", 4, step_s=DAY_S // 4)
    receipt = scenario.require_purchase("driver", "w1", 1)
    scenario.carry_updates("courier", 4)
    if missing := list_chargers_without_final_entry(scenario, receipt):
        raise SetupError(f"the first sale under the regional plan is not final at chargers={missing}")


def list_chargers_without_final_entry(scenario, receipt):
    names = [name for name, server in scenario.servers.items() if name != OFFICE and server.is_running()]
    rows_by_name = {name: (scenario.export_ledger(name) or {}).get(receipt["charger"], []) for name in names}
    return [name for name, rows in rows_by_name.items() if all(row[1] != receipt["entry_hash"] for row in rows)]
