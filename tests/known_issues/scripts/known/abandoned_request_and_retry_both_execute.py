"""An abandoned transfer request and its retry from another source both execute, so twice the planned credit moves.

Promise W7 and docs/credit.md#plans: a plan moves its amount. docs/credit.md#transfers admits that "more credit can arrive
than was planned".

Steps: a driver with 40 kWh at `pass` and 35 kWh at `lake` plans a stop of 30 kWh at `inn`, and hands the request to
`mill`. The road to the source is closed for a week, so the wallet abandons the request, and orders the 30 kWh at the other
charger. Then the road opens. In the control it is never closed.

Cause: `sign_order` (crates/phone/phone/src/orders.rs:143) makes two requests exclusive by a shared nonce, which is per source.
"""

from scenarios import *

cooperative = Cooperative(["home", "pass", "mill", "inn", "lake"], has_fake_clock=True)
cooperative.enroll_member("phone", "M1")
cooperative.top_up("phone", 40, "pass")
cooperative.top_up("phone", 35, "lake")
cooperative.enroll_member("local", "M2")
for charger in ["home", "pass", "lake"]:
    cooperative.top_up("local", 50, charger)
cooperative.relay_updates()

cooperative.run_command(f"phone -d phone plan inn --kwh 30 --date {cooperative.format_date(13 * DAY_S)}")
cooperative.plug_in("phone", "mill")
balance = cooperative.get_balance("phone")
print("after the request:", balance)
require_setup(balance["in_transit"], "the wallet has ordered no transfer")
source = min(balance["available"], key=lambda credit: credit["amount_wh"])["charger"]
other_source = "lake" if source == "pass" else "pass"
simulate_days(cooperative, 7, [name for name in cooperative.processes if IS_CONTROL or name != source])
for _ in range(2):
    cooperative.plug_in("phone", other_source)
print("after a week:", cooperative.get_balance("phone"))

cooperative.relay_updates()
cooperative.buy_energy("local", source, 1)
simulate_days(cooperative, 3, None)
for charger in [source, other_source, "inn"]:
    cooperative.plug_in("phone", charger, options="--refresh")
print("at the end:", cooperative.get_balance("phone"))
transfers = [
    (row["charger_id"], int(row["amount_wh"]))
    for row in export_ledger(cooperative, "home")
    if row["operation"] == "transfer_out" and row["driver_id"] == "0"
]
report_result(sum(amount for _, amount in transfers) == 30_000, "30000 Wh move", f"transfers={transfers}")
