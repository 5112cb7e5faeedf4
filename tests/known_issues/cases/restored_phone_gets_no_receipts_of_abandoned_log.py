"""A charger never issues the receipts of its abandoned log again, so a restored or replaced phone loses them.

Steps: a member backs up their wallet, and buys 7 and 8 kWh at A. The log of A is abandoned. The wallet is restored, and
visits A three times. `--control` abandons no log.

Expected: the receipts of 5, 7 and 8 kWh. Actual: only that of 5 kWh, which the backup holds.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 100)
    cooperative.buy_energy("member", "A", 5)
    cooperative.run_phone("member", "backup", "wallet.backup")
    for energy_kwh in [7, 8]:
        cooperative.buy_energy("member", "A", energy_kwh)
    cooperative.exchange_updates(4)
    if not is_control:
        cooperative.run_office("abandon-log", "A")
    cooperative.run_days(4)
    cooperative.run_phone("restored", "restore", "wallet.backup")
    for name in "ABACA":
        cooperative.plug_in("restored", name)
    return [5_000, 7_000, 8_000], sorted(receipt["paid_wh"] for receipt in cooperative.list_receipts("restored"))


run_main(run_case)
