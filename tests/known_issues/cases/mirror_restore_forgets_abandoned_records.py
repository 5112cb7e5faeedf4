"""After one restore that has lost a record for good, every later restore from a current mirror puts the office on hold.

Steps:
1. An office without a mirror is restored from a backup. One lost grant never returns, because its phone is lost too.
   The treasurer follows the guide to its end, with `resume`, a new mirror and a backup. `reconcile` passes.
2. 40 days later a payment is imported. The office's disk fails, and it is restored from the backup and the current
   mirror.
3. The treasurer runs `serve` and `confirm-payouts`. The member collects the payment.
`--control` lets the lost grant return in step 1.

Expected: no hold, `reconcile` passes, and the member gets the payment. Actual: `restore` reports no hold, but the first
transaction begins one. Payments wait, periods do not close, retirements and plans stop, and `restore-status` tells the
treasurer to enter again the decisions that the mirror has kept.
"""

import shutil

from operator_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
cooperative.run_office("backup backup-1")
cooperative.top_up("M2", "alder")
cooperative.top_up("M1", "alder")
cooperative.lose_office()
cooperative.restore_office("backup-1")
cooperative.start_server("office")
cooperative.import_payment("P3", "M1", 40, cooperative.format_date())
cooperative.buy_energy("M1", "alder")
if IS_CONTROL:
    cooperative.import_payment("P2", "M2", 40, cooperative.format_date())
    cooperative.buy_energy("M2", "alder")
else:
    shutil.rmtree("M2")
cooperative.relay_until_booked("M1", 1)
cooperative.relay_updates()
for command in [
    "resume",
    "confirm-decisions blocks retirements prices parties payments",
    "release-payments --all --ignore-missing-records",
    "confirm-payouts",
    "mirror mirror",
]:
    cooperative.run_office(command)
cooperative.advance_clock(40 * DAY_S)
cooperative.relay_updates()
cooperative.import_payment("P4", "M1", 40, cooperative.format_date())
for command in ["run-duties", "reconcile", "backup backup-2"]:
    cooperative.run_office(command)

cooperative.lose_office()
cooperative.restore_office("backup-2 mirror")
cooperative.start_server("office")
cooperative.run_office("confirm-payouts")
cooperative.relay_updates()
cooperative.run_office("run-duties")
actual = {
    "is_held": "office_held" in cooperative.list_alarm_kinds(),
    "is_payment_held": "P4" in cooperative.run_office("held-payments").stdout,
    "reconcile_exit_code": cooperative.run_office("reconcile", check=False).returncode,
}
report_result({"is_held": False, "is_payment_held": False, "reconcile_exit_code": 0}, actual)
