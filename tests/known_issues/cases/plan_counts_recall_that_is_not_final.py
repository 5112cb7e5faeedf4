"""`phone plan` succeeds with "the office sends 30 kWh at the next request", and that request grants nothing.

Steps: the wallet has credit recalled from `lake` into its empty reserve. The driver visits `lake`, which has executed
the recall and reports it. The entry is not final yet, which takes days. The driver plans 30 kWh at `pass` for the next
day, and makes a reserve request. The control lets the entry become final at the office before the plan.

Expected: the plan fails as late, or the request funds it. Actual: the plan succeeds as `at_office`, the request grants
0 kWh, the plan stays `at_office`, and `pass` refuses with `NoEscrow`.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"])
cooperative.run_command("phone -d phone init office/roster --usual-chargers home")
cooperative.enroll_member("phone", "M1")
cooperative.top_up("phone", 100, "home")
cooperative.top_up("phone", 60, "lake")
cooperative.relay_updates()
cooperative.run_command("phone -d phone reserve keep --kwh 30")
require_setup(cooperative.request_reserve("phone")["recalls_wh"], "the office has recalled nothing")
for server in ["office", "lake"]:
    cooperative.plug_in("courier", server)
cooperative.plug_in("phone", "lake", options="--refresh")
if IS_CONTROL:
    cooperative.relay_updates()

plan = cooperative.run_command(
    f"phone -d phone plan pass --kwh 30 --date {cooperative.format_date(DAY_S)}", check=False
)
print("plan:", plan.stdout.strip(), plan.stderr.strip())
print("request:", cooperative.request_reserve("phone"))
print("plans:", cooperative.run_command("phone -d phone plan --list").stdout.strip())
cooperative.advance_clock(DAY_S)
outcome = cooperative.plug_in("phone", "pass", 30)
paid_wh = outcome["receipt"]["paid_wh"] if outcome["receipt"] else 0
report_result(
    paid_wh == 30_000 or plan.returncode != 0 and not IS_CONTROL,
    "paid_wh=30000, or a plan that fails",
    f"plan_exit_code={plan.returncode} paid_wh={paid_wh} refusal={(outcome['refusal'] or {}).get('cause')}",
)
