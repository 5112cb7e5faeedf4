"""A purchase whose receipt was lost on the link is billed, and never gets its receipt once the charger's log is
abandoned.

Steps: the link breaks after the payment of 7 kWh at A. The log of A is abandoned, and the member, whose wallet was
never restored, visits A three times. `--control` abandons no log.

Expected: the wallet has a receipt for each session of the statement. Actual: the statement bills 7 kWh without one. By
the code, `list_unanswered_payments` keeps that payment for good, so the app keeps its notice, and each check ends with
`CheckRefused` (app/src/components/notices.tsx:50).
"""

from outage_cooperative import require_condition, run_main
from wallet_steps import start_cutting_proxy

PAYMENT_FLIGHT_NUMBER = 3


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 100)
    cooperative.exchange_updates(2)
    cooperative.buy_energy("member", "A", 1)
    address = start_cutting_proxy(cooperative, "A", PAYMENT_FLIGHT_NUMBER)
    require_condition(
        cooperative.run_phone("member", "plug-in", address, "--kwh=7", check=False).returncode,
        "the cut purchase has succeeded",
    )
    cooperative.exchange_updates(3)
    if not is_control:
        cooperative.run_office("abandon-log", "A")
    cooperative.run_days(6)
    for name in "ABACA":
        cooperative.plug_in("member", name, "--refresh")
    billed_wh = sorted(session["paid_wh"] for session in cooperative.get_statement("member")["sessions"])
    require_condition(billed_wh == [1_000, 7_000], f"billed_wh={billed_wh}")
    return billed_wh, sorted(receipt["paid_wh"] for receipt in cooperative.list_receipts("member"))


run_main(run_case)
