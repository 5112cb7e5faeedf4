"""`phones remove` or `phones set` on a closed account reopens the membership, and deletes its refund from the payables.

Steps: a member with one phone and 40.00 of credit leaves: `block`, `close-account`, `refund`. The refund of 40.00 is
payable. A clerk then tidies up with `office phones remove M1` (with `--set`: `phones set M1 --name Old`), which
succeeds. The duties run. The control leaves that command out.

Expected: the command is refused or has no effect: 40.00 stays payable, and the account stays closed.
Actual: `office payables` is empty, no alarm is raised, `reconcile` passes, and `import-payments` accepts new payments
for the member. The 40.00 lies in a shared balance that has no phone.
"""

import sys
from pathlib import Path

from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"])
cooperative.import_payment("M1", 4_000)
cooperative.enroll_member("phone", "M1", "home")
cooperative.relay_updates()
cooperative.run_command("office block M1")
for _ in range(5):
    cooperative.advance_clock(7 * DAY_S)
    cooperative.relay_updates(2)
cooperative.run_command("office close-account M1")
for _ in range(2):
    cooperative.relay_updates()
cooperative.run_command("office refund M1")


def sum_refunds_minor():
    return sum(row["amount_minor"] for row in cooperative.run_json("office payables") if row["kind"] == "refund")


require_setup(sum_refunds_minor() == 4_000, f"refund_minor={sum_refunds_minor()}")
if not IS_CONTROL:
    command = "phones set M1 --name Old" if "--set" in sys.argv else "phones remove M1"
    result = cooperative.run_command(f"office {command}", check=False)
    print(f"{command}: {result.stdout}{result.stderr}")
cooperative.relay_updates()
for report in ["payables", "alarms", "phones list M1"]:
    print(cooperative.run_command(f"office {report}", check=False).stdout)
print("reconcile:", cooperative.run_command("office reconcile", check=False).stdout.strip().splitlines()[-3:])
refund_minor, is_closed = sum_refunds_minor(), cooperative.run_json("office statement M1")["member"]["is_closed"]
Path("late.csv").write_text("reference,member_id,amount\nLATE,M1,10.00\n")
print("import:", cooperative.run_command("office import-payments late.csv", check=False).stdout.strip())
report_result(
    refund_minor == 4_000 and is_closed,
    "refund_minor=4000 is_closed=True",
    f"refund_minor={refund_minor} is_closed={is_closed}",
)
