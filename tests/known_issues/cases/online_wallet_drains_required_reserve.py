"""An unchanged online wallet moves the reserve that the cooperative requires to its chargers, as ordinary refills.

Steps: the treasurer signs an allowance with `--reserve-percent 50`. A driver tops up 200 kWh, of which 100 stay at the
office. The driver buys 10 kWh a day at `home` for four days, has no debt, plans no stop, and is online daily with
default settings. In the control the driver stays offline.

Expected: reserve_wh=100000. Actual: about 15 kWh are left, so the reserve no longer covers one driver limit of 30 kWh.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"])
cooperative.run_command("office allowance sign --kwh 200 --driver-limit-kwh 30 --reserve-percent 50")
cooperative.run_command("phone -d phone init office/roster --usual-chargers home")
cooperative.enroll_member("phone", "M1")
cooperative.top_up("phone", 200)
require_setup(
    cooperative.get_balance("phone")["reserve_wh"] == 100_000, "the top-up has not filled the required reserve"
)
for _ in range(4):
    cooperative.advance_clock(DAY_S)
    require_setup(cooperative.buy_energy("phone", "home", 10)["advanced_wh"] == 0, "the purchase was an advance")
    if not IS_CONTROL:
        print(cooperative.request_reserve("phone"))
    cooperative.relay_updates(2)
cooperative.plug_in("phone", "home", options="--refresh")
reserve_wh = cooperative.get_balance("phone")["reserve_wh"]
report_result(reserve_wh >= 100_000, "reserve_wh=100000", f"reserve_wh={reserve_wh}")
