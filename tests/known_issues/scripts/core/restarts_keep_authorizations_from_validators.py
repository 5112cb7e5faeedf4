"""A sale never becomes final if the charger between its valley and its validators restarts every second day.

Promises: B8, C2, and docs/architecture.md#gossip ("A log that is not final 72 h after its arrival gets them everywhere").
Steps: commuters connect west with m0, and m0 with east, four times a day. West's validators are mostly in east, so m0
relays west's entries without authorizations until they are overdue. m0 restarts every 48 h, for 30 days.
Cause: `list_authorization_floors` (crates/core/node/src/gossip/summary.rs) takes an entry's age from `Arrivals`, which is
only in memory (gossip/arrivals.rs). Each start sets the age of every pending entry to 0.
`--control` omits the restarts.
"""

from cluster import DAY_S
from regional import VALLEYS, found_regional_cooperative, list_chargers_without_final_entry
from scenario import run_scenario


def execute_steps(scenario, is_control):
    found_regional_cooperative(scenario)
    receipt = scenario.require_purchase("driver", "w1", 10)
    for day in range(30):
        for _ in range(4):
            scenario.carry_updates("driver", 1, [*VALLEYS["west"], "m0"])
            scenario.carry_updates("courier", 1, ["m0", *VALLEYS["east"]], step_s=DAY_S // 4)
        if day % 2 and not is_control:
            scenario.restart_server("m0")
        if scenario.list_receipts("driver")[-1]["status"] == "final":
            return True, "a final receipt within 30 days", f"final on day={day + 1}"
    missing = list_chargers_without_final_entry(scenario, receipt)
    return False, "a final receipt within 30 days", f"pending on day=30, and not final at chargers={missing}"


run_scenario(execute_steps)
