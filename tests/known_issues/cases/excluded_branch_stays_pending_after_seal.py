"""A decision proof makes no charger that holds the seal finalize the branch that it excludes.

Steps: a member has 100 kWh at A, and spends 1. A is copied. The original sells 40 kWh, which A, D, E, F and G
finalize. A flood destroys E, F and G, and cuts D off, which restarts. The copy of A continues. The treasurer
abandons the logs, and A, B, C and D become the validators. A traveller's phone takes the decision along. The office
seals the copy's branch, and reissues 99 kWh. The member spends 95 of them, which become final. Only then does the
traveller reach D, and return to B and C. `--control` lets the usual courier, which carries the seal, reach D first.

Expected: B and C, which have held the seal for days, have 96,000 Wh of final debits, as the office has.
"""

import csv
import shutil

from outage_cooperative import OFFICE, require_condition, run_main

LOST, WITNESS, OTHERS = list("EFG"), "D", list("BC")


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
    cooperative.found_cooperative({"north": list("ABCDEFG")})
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 1)
    cooperative.exchange_updates(3)
    cooperative.run_days(1, step_days=1)
    cooperative.stop_server("A")
    shutil.copytree(
        cooperative.directory / "A", cooperative.directory / "copy", ignore=shutil.ignore_patterns("*.sock")
    )
    shutil.copytree(cooperative.directory / "member", cooperative.directory / "old-wallet")
    cooperative.run_command("charger", "--config=copy/charger.toml", "confirm-move")
    cooperative.start_server("A")

    for phone in ["visitor", "traveller"]:
        cooperative.run_phone(phone, "init", "office/roster")
    for _ in range(10):
        cooperative.buy_energy("member", "A", 4)
        cooperative.exchange_updates(2, ["A", *LOST, WITNESS], phone="visitor")
    cooperative.exchange_updates(3, ["A", *LOST, WITNESS], phone="visitor")
    require_condition(sum_final_debits(cooperative, WITNESS) == 41_000, "the sales are not final at the witness")
    for name in LOST:
        cooperative.destroy_charger(name)
    cooperative.stop_server(WITNESS)
    cooperative.stop_server("A")
    cooperative.start_server("copy")
    cooperative.run_office("abandon-log", "--blocked")
    for server in [OFFICE, *OTHERS, OFFICE, *OTHERS]:
        cooperative.plug_in("traveller", server)

    cooperative.run_days(4, step_days=1)
    for server in ["copy", OFFICE] * 2:
        cooperative.plug_in("old-wallet", server)
    cooperative.buy_energy("old-wallet", "copy", 95)
    cooperative.run_days(2, step_days=1)
    debits = [sum_final_debits(cooperative, name) for name in OTHERS]
    require_condition(debits == [96_000] * 2, f"the reissued credit is not spent: debits={debits}")

    cooperative.start_server(WITNESS)
    if is_control:
        cooperative.exchange_updates(2)
    cooperative.exchange_updates(3, [WITNESS], phone="traveller")
    cooperative.exchange_updates(3, [*OTHERS, WITNESS], phone="traveller")
    cooperative.run_days(6, step_days=1)
    print(f"office_balance={cooperative.get_statement('member')['balance']}")
    return {name: 96_000 for name in OTHERS}, {name: sum_final_debits(cooperative, name) for name in OTHERS}


run_main(run_case)
