"""Credit at a removed usual charger stays there for good if that charger's log is abandoned.

Steps: a member has 50 kWh each at A and B. The log of A is abandoned, and before the wallet has heard of it, the member
changes the usual chargers from A and B to B. They then visit B and C every second day for 16 days, and buy nothing.
`--control` abandons no log.

Expected: the credit is at B. Actual: 50 kWh stay at A, and the wallet orders nothing.
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.top_up("member", "A", 50)
    cooperative.top_up("member", "B", 50)
    cooperative.run_phone("member", "usual-chargers", "A,B")
    cooperative.exchange_updates(3)
    for name in "BC":
        cooperative.plug_in("member", name, "--refresh")
    if not is_control:
        cooperative.run_office("abandon-log", "A")
        cooperative.exchange_updates(2)
    cooperative.run_phone("member", "usual-chargers", "B")
    for _ in range(8):
        for name in "BC":
            cooperative.plug_in("member", name, "--refresh")
            cooperative.plug_in("member", name)
        cooperative.run_days(2)
    cooperative.plug_in("member", "B")
    return {"B": 100_000}, {
        credit["charger"]: credit["amount_wh"] for credit in cooperative.get_wallet_balance("member")["available"]
    }


run_main(run_case)
