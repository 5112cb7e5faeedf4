"""A removed phone that has an uncollected make-good is never closed, so its credit never returns, and nothing says why.

Steps: a member has two phones with 20.00 each. The treasurer gives the van a make-good of 1 kWh. The van is sold on the
same day, and the clerk runs `phones remove`, which promises the return after 30 days. Ten weeks pass with regular
traffic. The control gives no make-good.

Expected: the 20.00 reaches the other phone or the shared balance, or `phones remove` refuses until the make-good is
decided. Actual: the van stays `removed` with 20.00. No duty fails, and no alarm is raised.
"""

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative(["home", "work", "lake", "pass"])
cooperative.enroll_member("first", "M1", "home")
cooperative.answer_request("van", "phones add M1 Van", charger="work")
cooperative.import_payment("M1", 4_000)
cooperative.answer_request("first", "collect", charger="home")
cooperative.answer_request("van", "collect", charger="work")
cooperative.relay_updates()
if not IS_CONTROL:
    cooperative.run_command("office make-good M1/Van --kwh 1 --reference G1 --reason 'Faulty connector'")
removal = cooperative.run_command("office phones remove M1/Van", check=False)
print(removal.stdout, removal.stderr)
if removal.returncode != 0 and not IS_CONTROL:
    cooperative.run_command("office void-payment G1")
    cooperative.run_command("office phones remove M1/Van")
for _ in range(10):
    cooperative.advance_clock(7 * DAY_S)
    cooperative.relay_updates(3)
    cooperative.relay_updates(3)
for report in ["phones list M1", "alarms", "run-duties"]:
    print(cooperative.run_command(f"office {report}", check=False).stdout)
account = cooperative.run_json("office phones list M1")
first, van = account["phones"]
usable_minor = account["balance_minor"] + first["credit_minor"]
report_result(
    usable_minor >= 4_000,
    "usable_minor=4000 after 70 days",
    f"usable_minor={usable_minor}; the van is {van['state']} with credit_minor={van['credit_minor']}",
)
