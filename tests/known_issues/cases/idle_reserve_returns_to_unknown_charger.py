"""The reserve of a newcomer who has bought nothing returns to the last charger of the roster, in another valley.

Steps: 100 chargers in 10 valleys. A newcomer names two usual chargers, keeps 30 kWh at the office, and tops up 30 kWh,
all of which goes to the reserve. The driver stays offline, and so can buy nothing. In the control, the top-up is 40
kWh.

Expected: after 16 days the credit is in the driver's valley, or still at the office. Actual: all 30 kWh are at `c99`,
which the driver has never named or visited, and the usual chargers refuse.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

CHARGER_COUNT, VALLEY_COUNT = 100, 10
names = [f"c{index}" for index in range(CHARGER_COUNT)]

cooperative = Cooperative(names, VALLEY_COUNT, running_chargers=["c50", "c60"])
cooperative.run_command("phone -d phone init office/roster --usual-chargers c50,c60")
cooperative.enroll_member("phone", "M1")
cooperative.run_command("phone -d phone reserve keep --kwh 30")
cooperative.top_up("phone", 40 if IS_CONTROL else 30)
cooperative.request_reserve("phone")
require_setup(cooperative.get_balance("phone")["reserve_wh"] > 0, "the wallet keeps no reserve")
for _ in range(4):
    cooperative.advance_clock(4 * DAY_S)
    cooperative.relay_updates(2)
cooperative.relay_updates(2)
cooperative.plug_in("phone", "c50", options="--refresh")
print(cooperative.run_command("phone -d phone balance").stdout)
credits = cooperative.get_balance("phone")["available"]
distant_wh = sum(credit["amount_wh"] for credit in credits if credit["charger"] not in names[::VALLEY_COUNT])
report_result(distant_wh == 0, "distant_wh=0", f"distant_wh={distant_wh}")
