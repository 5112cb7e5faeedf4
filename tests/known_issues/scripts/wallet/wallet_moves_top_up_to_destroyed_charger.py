"""The wallet moves a new top-up to a destroyed charger by itself, although the office has kept it away from there.

Promise O3 (docs/office.md#daily-work): "No credit goes to a charger that is convicted, retired or being retired."

Steps: a driver's usual charger `pass` is destroyed, and the treasurer runs `retire pass --destroyed`. The driver buys
200 kWh, which the office places at `mill`, and then charges 20 kWh a day at `mill`. In the control the treasurer
retires `pass` without a grace period.

Cause: a retirement in its grace period is known only to the treasury (`Destinations::can_hold_credit`,
crates/office/office/src/replacement.rs). No record or answer tells wallets or chargers. The wallet sees its main charger
empty, and `propose_surplus_transfers` (crates/phone/phone/src/orders.rs) refills it. That credit is unusable until the
retirement, 30 to 90 days later.
"""

from cooperative import *

cooperative = Cooperative(["home", "lake", "mill", "inn"], has_fake_clock=True)
cooperative.enroll_charger("pass", "--valley valley-mill")
cooperative.start_server("pass")
cooperative.relay_updates()
cooperative.enroll_member("phone", "M1")
cooperative.plug_in("phone", "pass")
cooperative.run_command("phone -d phone usual-chargers pass,mill")
cooperative.top_up("phone", 100, "pass")
for _ in range(5):
    cooperative.buy_energy("phone", "pass", 20)
    cooperative.advance_clock(DAY_S)
    cooperative.relay_updates(3)

cooperative.stop_server("pass")
cooperative.run_command("office retire pass --destroyed" + " --grace-days 0" * IS_CONTROL)
cooperative.relay_updates(2)
cooperative.plug_in("phone", "mill")
print(cooperative.top_up("phone", 200))

paid_wh = 0
for _ in range(10):
    receipt = cooperative.plug_in("phone", "mill", 20)["receipt"]
    paid_wh += receipt["paid_wh"] if receipt else 0
    cooperative.advance_clock(DAY_S)
    cooperative.relay_updates(3)
cooperative.plug_in("phone", "mill")
print(cooperative.run_command("phone -d phone balance").stdout)
balance = cooperative.get_balance("phone")
credits = balance["available"] + balance["in_transit"] + balance["stranded"]
moved_wh = sum(credit["amount_wh"] for credit in credits if credit["charger"] == "pass")
report_result(
    moved_wh == 0, "0 Wh at pass", f"{moved_wh} Wh at pass; the driver could buy {paid_wh} of 200000 Wh at mill"
)
