"""A stop that needs both the reserve and a transfer fails with "the wallet lacks 10 kWh", although the balance covers
it.

Steps: a driver has 25 kWh at `home` and 20 kWh in the reserve, no debt and no other stop, and plans 35 kWh at `pass` in
ten days. The control keeps no reserve, and so has all 45 kWh at `home`.

Expected: the plan succeeds. Actual: "the plan cannot be met: the wallet lacks 10 kWh; no credit moves, and a top-up
funds the stop at once". A driver who then stays offline gets no transfer either.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"])
cooperative.run_command("phone -d phone init office/roster --usual-chargers home")
cooperative.enroll_member("phone", "M1")
if IS_CONTROL:
    cooperative.top_up("phone", 45, "home")
else:
    cooperative.run_command("phone -d phone reserve keep --kwh 20")
    cooperative.top_up("phone", 45)
cooperative.relay_updates()
balance = cooperative.get_balance("phone")
require_setup(
    balance["total_wh"] == 45_000 and (IS_CONTROL or 10_000 < balance["reserve_wh"] < 35_000), f"balance={balance}"
)
result = cooperative.run_command(
    f"phone -d phone plan pass --kwh 35 --date {cooperative.format_date(10 * DAY_S)}", check=False
)
report_result(
    result.returncode == 0,
    "a stop of 35 kWh can be met from total_wh=45000",
    f"exit_code={result.returncode} output={(result.stdout + result.stderr).strip()!r}",
)
