"""An entry that is final at one charger becomes final at the others, although its abandoned log has lost later entries.

Steps: A sells 40 kWh, which D and the validators E to H finalize. A then sells more sessions than its secure directory
holds, to a phone that never returns, and loses its data directory. A flood destroys E to H, and cuts D off. The
treasurer abandons the logs. A waits for its lost entries, so the treasurer abandons its successor too, as the manual
says. Then D returns. The control omits the further sessions.

Expected: B, C and D have 41,000 Wh of final debits. Nobody can trace the head that the successor cites.
"""

import csv
import json
import shutil

from outage_cooperative import require_condition, run_main

LOST, WITNESS, OTHERS = list("EFGH"), "D", list("BC")


def sum_final_debits(cooperative, name):
    path = cooperative.directory / "ledger.csv"
    cooperative.run_command(
        "charger", f"--config={name}/charger.toml", "export", f"--ledger={path}", "--allow-incomplete"
    )
    with path.open() as file:
        debit_wh = sum(int(row["debit_wh"]) for row in csv.DictReader(file))
    path.unlink()
    return debit_wh


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD"), "south": LOST})
    sets = {valley: {"threshold": 3, "validators": LOST, "innerQuorumSets": []} for valley in ["north", "south"]}
    cooperative.run_office("validators", "publish", "--slices=" + cooperative.write_file("plan.json", json.dumps(sets)))
    cooperative.run_days(2, step_days=1)
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 1)
    cooperative.exchange_updates(3)
    cooperative.run_days(1, step_days=1)
    cooperative.run_phone("visitor", "init", "office/roster")
    cooperative.buy_energy("member", "A", 40)
    cooperative.plug_in("visitor", "A")
    cooperative.exchange_updates(3, [*LOST, WITNESS], phone="visitor")
    require_condition(sum_final_debits(cooperative, WITNESS) == 41_000, "the sale is not final at the witness")
    for _ in range(0 if is_control else 700):
        cooperative.buy_energy("member", "A", 0.05)
    cooperative.stop_server("A")
    shutil.rmtree(cooperative.directory / "A/data")
    cooperative.start_server("A")
    for name in LOST:
        cooperative.destroy_charger(name)
    cooperative.stop_server(WITNESS)
    cooperative.run_office("abandon-log", "--blocked")
    cooperative.run_days(4)
    cooperative.run_office("abandon-log", "A")
    cooperative.run_days(4)
    cooperative.start_server(WITNESS)
    for _ in range(5):
        cooperative.run_days(6)
        debits_wh = {name: sum_final_debits(cooperative, name) for name in [*OTHERS, WITNESS]}
        if set(debits_wh.values()) == {41_000}:
            break
    print(f"day={cooperative.get_day()} alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    return dict.fromkeys(debits_wh, 41_000), debits_wh


run_main(run_case)
