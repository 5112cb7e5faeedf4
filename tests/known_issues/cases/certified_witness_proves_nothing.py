"""A charger that has finalized an abandoned log by certificate proves that without the signers' statements.

Promise: "what the lost validators have made final at one surviving charger becomes final at all" (docs/promises.md).
The trigger is forced: a small cooperative has spare bytes, with which such statements arrive unrequested.

Steps: W holds `north` as certified, so it requests none of its statements. Each phone lacks its `relay-statements`
while it visits W, which stands for the full windows of a large ledger. W finalizes a sale of A by certificate. All
of `north` is destroyed, and its logs are abandoned. `--control` stops hiding the statements after the flood.

Expected: the sale becomes final at P, Q, R and S.
"""

import csv
import json

from outage_cooperative import require_condition, run_main

NORTH, SOUTH, ORIGIN, WITNESS = list("ABCD"), list("PQRSW"), "A", "W"


def count_final_entries(cooperative, name):
    """Return the number of final entries of `ORIGIN` at the charger `name`."""
    path = cooperative.directory / "ledger.csv"
    cooperative.run_command(
        "charger", f"--config={name}/charger.toml", "export", f"--ledger={path}", "--allow-incomplete"
    )
    with path.open() as file:
        count = len({row["sequence"] for row in csv.DictReader(file) if row["charger_id"].split("#")[0] == ORIGIN})
    path.unlink()
    return count


def get_north_state(cooperative, name):
    return next(it["state"] for it in cooperative.get_charger_status(name)["valleys"] if it["valley"] == "north")


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": NORTH, "south": SOUTH[:-1]})
    sets = {
        valley: {"threshold": 3, "validators": names, "innerQuorumSets": []}
        for valley, names in {"north": NORTH, "south": SOUTH[:-1]}.items()
    }
    cooperative.top_up("member", ORIGIN, 100)
    cooperative.buy_energy("member", ORIGIN, 5)
    cooperative.exchange_updates(2)
    cooperative.run_office("validators", "publish", "--slices=" + cooperative.write_file("plan.json", json.dumps(sets)))
    cooperative.run_days(4, step_days=1)
    cooperative.run_office("validators", "close", check=False)
    cooperative.run_days(1, step_days=1)
    cooperative.run_office("enroll-charger", WITNESS, f"--output-directory={WITNESS}", "--valley=south")
    cooperative.set_charger_option(WITNESS, "valley_states", '{ north = "certified" }')
    cooperative.start_server(WITNESS)
    plug_in = cooperative.plug_in

    def plug_in_without_statements(phone, server, *options):
        is_hidden = server == WITNESS and (len(cooperative.processes) > 6 or not is_control)
        paths = (cooperative.directory / phone).glob("relay-statements*") if is_hidden else []
        contents = {path: path.read_bytes() for path in paths}
        for path in contents:
            path.unlink()
        result = plug_in(phone, server, *options)
        # The new validators need each other's statements, and the courier passes W between them.
        for path, content in contents.items():
            path.write_bytes(content)
        return result

    cooperative.plug_in = plug_in_without_statements
    cooperative.run_days(2, step_days=1)
    old_count = count_final_entries(cooperative, SOUTH[0])

    cooperative.buy_energy("member", ORIGIN, 40)
    cooperative.run_phone("visitor", "init", "office/roster")
    for _ in range(4):
        cooperative.advance_clock(0.5)
        cooperative.exchange_updates(3, NORTH, phone="visitor")
    cooperative.plug_in("visitor", WITNESS)
    expected_count = count_final_entries(cooperative, WITNESS)
    require_condition(expected_count > old_count > 0, f"old_count={old_count} expected_count={expected_count}")
    for name in NORTH:
        cooperative.destroy_charger(name)
    for name in [WITNESS]:
        cooperative.stop_server(name)
        cooperative.start_server(name)
    decision = cooperative.run_office("abandon-log", "--blocked")
    require_condition(ORIGIN in [log["charger"] for log in decision["logs"]], f"decision={decision}")
    for _ in range(8):
        cooperative.run_days(4)
        counts = {name: count_final_entries(cooperative, name) for name in SOUTH}
        if set(counts.values()) == {expected_count}:
            break
    states = {name: get_north_state(cooperative, name) for name in SOUTH}
    print(f"day={cooperative.get_day()} states={states} final_entry_counts={counts}")
    return {"final_entry_counts": {expected_count}}, {"final_entry_counts": set(counts.values())}


run_main(run_case)
