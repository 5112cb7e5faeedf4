"""A restore on the office's former machine trusts that machine's old lease, and credits a payment twice.

Promise R10, and docs/office-recovery.md#held-payments (old payments wait for their grants for up to 7 days).

Steps: the office has no mirror. Backup. The office is restored on a second machine (another /dev/shm), where
the member's phone collects the payment P2 ten days later. That machine is lost. The backup is restored on the first machine, which has not rebooted, and
the import of P2 and `deliver-payments` follow `resume`. With --control the last restore is on a third machine, and P2 waits.

Cause: `is_last_epoch` (office-service/src/epoch_lease.rs) knows only the epochs of this machine, so
`knows_last_record` (office/src/signing.rs:102) is true, and treasury/src/recovery/hold.rs:162 sets no waiting time.
"""

from office_setup import *

enter_mount_namespace()
run_on_new_machine()
create_office()
start_all_servers()
import_payment("P1", "M1", "40.00", format_date(-3))
collect_credit("phone", "M1")
relay_updates()
stop_server("office")
run_office("backup backup")

lose_office()
run_on_new_machine()
restore_office("backup")
start_server("office")
relay_updates()
run_office("resume")
advance_clock(10 * DAY_S)
payment_date = format_date(-1)
import_payment("P2", "M1", "20.00", payment_date)
relay_updates()
collect_credit("phone")
if len(read_json("statement M1")["grants"]) != 2:
    exit_on_setup_error("the second machine did not credit P2")
relay_updates(phone="courier")

lose_office()
if IS_CONTROL:
    run_on_new_machine()
else:
    subprocess.run(["umount", "--lazy", "/dev/shm"], check=True)
print(restore_office("backup").output)
print(run_office("resume", check=False).output)
import_payment("P2", "M1", "20.00", payment_date)
print(run_office("deliver-payments", check=False).output)
start_server("office")
relay_updates(phone="courier")
print(run_office("statement M1").output)
report_result({"grant_count": 2}, {"grant_count": len(read_json("statement M1")["grants"])})
