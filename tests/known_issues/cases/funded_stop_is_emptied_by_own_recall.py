"""A stop is shown as funded by credit that the same wallet has had recalled, and the charger then does not sell it.

Steps: a driver has 100 kWh at `home` and 60 kWh at `lake`, and keeps a reserve. The wallet's reserve request has the
credit at `lake` recalled, and another phone carries the recall there. A day later the driver plans 40 kWh at `lake` for
the following week, and is online and at `home` every day until then. The road to `lake` is little used, so nobody
brings news from there. The control plans the stop before the first reserve request.

Expected: the driver can buy 40 kWh at the stop, or the plan says in time that it cannot be met.
Actual: the plan is `funded` ("lake already holds 40 kWh") up to the stop, nothing is ordered, and `lake` sells 16 kWh.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative(["home", "work", "mill", "lake"])
cooperative.run_command("phone -d phone init office/roster --usual-chargers home")
cooperative.enroll_member("phone", "M1")
cooperative.top_up("phone", 100, "home")
cooperative.top_up("phone", 60, "lake")
cooperative.relay_updates()
cooperative.run_command("phone -d phone reserve keep --kwh 30")
plan_command = f"phone -d phone plan lake --kwh 40 --date {cooperative.format_date(8 * DAY_S)}"
if IS_CONTROL:
    cooperative.run_command(plan_command)
print("first request:", cooperative.request_reserve("phone"))
cooperative.run_command("phone -d visitor init office/roster")
for server in ["office", "lake"]:
    cooperative.plug_in("visitor", server)

cooperative.advance_clock(DAY_S)
print("plan:", cooperative.run_command(plan_command, check=False).stdout.strip())
for _ in range(7):
    cooperative.request_reserve("phone")
    cooperative.plug_in("phone", "home")
    cooperative.relay_updates(3, ["office", "home", "work", "mill"])
    cooperative.advance_clock(DAY_S)
cooperative.request_reserve("phone")
outlook = cooperative.run_json("phone -d phone plan --list")[0]["outlook"]
outlook = outlook["outlook"] if isinstance(outlook, dict) else outlook
print(cooperative.run_command("phone -d phone balance").stdout)
outcome = cooperative.plug_in("phone", "lake", 40)
paid_wh = outcome["receipt"]["paid_wh"] if outcome["receipt"] else 0
report_result(
    paid_wh == 40_000 or outlook not in ["funded", "expected", "at_office"],
    "paid_wh=40000, or an outlook that reports the shortfall",
    f"outlook={outlook} paid_wh={paid_wh}",
)
