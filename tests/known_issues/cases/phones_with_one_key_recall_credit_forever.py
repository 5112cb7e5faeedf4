"""Two online phones with one key recall each other's credit for ever, and each empties the other's usual charger.

Steps: default settings. Two phones share a key and 120 kWh. The usual charger of one is `home`, and that of the other
`work`. Both are online once a day, and nobody buys anything for 20 days. On day 21, the first driver asks `home` for 10
kWh before that day's online contact. In the control, only the first phone goes online.

Expected: the recalls end after a few days, and `home` sells what the first phone shows there.
Actual: the office signs recalls and grants on every day, each of which all chargers store. Some 50 kWh go from `home`
to the reserve and back. `home` refuses with `NoEscrow`, while the first phone shows them as available there.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative(["home", "work", "lake", "pass", "mill", "inn"], valley_count=2)
cooperative.run_command("phone -d first init office/roster --usual-chargers home")
cooperative.enroll_member("first", "M1")
cooperative.top_up("first", 120)
cooperative.run_command("phone -d first backup backup")
cooperative.run_command("phone -d second restore backup")
cooperative.run_command("phone -d second usual-chargers work")

late_recall_count = 0
for day in range(1, 21):
    cooperative.advance_clock(DAY_S)
    for phone in ["first"] if IS_CONTROL else ["first", "second"]:
        # As in the app, the first answer can only bring the other phone's grants.
        for grant in [cooperative.request_reserve(phone) for _ in range(2)]:
            if grant["parts_wh"] or grant["recalls_wh"]:
                print(f"day={day} phone={phone} parts_wh={grant['parts_wh']} recalls_wh={grant['recalls_wh']}")
            late_recall_count += day > 10 and any(amount_wh for _, amount_wh in grant["recalls_wh"])
    cooperative.relay_updates(3)

cooperative.advance_clock(DAY_S)
shown_wh = sum(it["amount_wh"] for it in cooperative.get_balance("first")["available"] if it["charger"] == "home")
outcome = cooperative.plug_in("first", "home", 10)
paid_wh = outcome["receipt"]["paid_wh"] if outcome["receipt"] else 0
report_result(
    late_recall_count <= 2 and paid_wh >= min(shown_wh, 10_000),
    "at most 2 recalls on days 11 to 20, and `home` sells what is shown",
    f"recall_count={late_recall_count} shown_wh={shown_wh} paid_wh={paid_wh}",
)
