"""The first online contact of a replacement phone sends the whole reserve to chargers that the driver has never used.

Steps: 100 chargers in 10 valleys, and default settings. A driver who goes online daily and charges in one valley gets
an automatic reserve. The phone is lost, and the clerk replaces it. The new phone makes a reserve request, as the app
does by itself at its first sync after joining (app/src/screens/welcome.tsx:20), before the driver has named a charger.
In the control, the driver names the usual chargers first.

Expected: the reserve stays at the office, or goes to the driver's valley.
Actual: all of it goes, in parts of 4 kWh, to chargers in other valleys. The same wallet refuses to split a top-up.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

CHARGER_COUNT, VALLEY_COUNT = 100, 10
names = [f"c{index}" for index in range(CHARGER_COUNT)]
home_valley = set(names[::VALLEY_COUNT])

cooperative = Cooperative(names, VALLEY_COUNT, running_chargers=["c50", "c60"])
cooperative.run_command("phone -d old init office/roster --usual-chargers c50,c60")
cooperative.enroll_member("old", "M1")
for _ in range(4):
    cooperative.advance_clock(DAY_S)
    cooperative.request_reserve("old")
cooperative.top_up("old", 200)
cooperative.buy_energy("old", "c50", 10)
cooperative.buy_energy("old", "c60", 10)
cooperative.relay_updates(2)

cooperative.run_command("office block M1")
cooperative.answer_request("new", "replace-phone M1", charger="c50")


def sum_distant_wh(balance):
    return sum(credit["amount_wh"] for credit in balance["available"] if credit["charger"] not in home_valley)


before = cooperative.get_balance("new")
require_setup(before["reserve_wh"] >= 20_000, f"the replacement phone shows no reserve: {before}")
if IS_CONTROL:
    cooperative.run_command("phone -d new usual-chargers c50,c60")
# A wallet may decline to write the request.
if cooperative.run_command("phone -d new reserve request --output request", check=False).returncode == 0:
    cooperative.run_command("office grant-reserve request --output answer")
    cooperative.run_command("phone -d new reserve apply answer")
after = cooperative.get_balance("new")
print(cooperative.run_command("phone -d new balance").stdout)
require_setup(after["total_wh"] == before["total_wh"], f"before={before} after={after}")
scattered_wh = sum_distant_wh(after) - sum_distant_wh(before)
report_result(
    scattered_wh <= before["reserve_wh"] // 4,
    f"at most a quarter of reserve_wh={before['reserve_wh']} goes to other valleys",
    f"scattered_wh={scattered_wh}",
)
