"""After a restore, a real host change gets the time of an earlier one that was undone, so the new host is paid for the former host's sales.

Promise O6, and docs/office-recovery.md ("several changes of one charger in their order ... The change gets its original time").

Steps: backup. c0 is given to "Buyer" too early, which is undone with `takes_earnings=yes` for "Host". c0 sells 50 kWh. The real change to
"Buyer" follows, and c0 sells 10 kWh. The office is restored, and the treasurer repeats all three imports in their order
(with --only-last just the real one). With --control the mistaken change and its correction are left out. --no-restore keeps the office.

Cause: `match_changes` (treasury/src/recovery/lost_host_changes.rs) skips the repeated changes without effect, but not their records.
It takes the first record whose `payee_hash` matches, although its `corrected_hash` is the former host.
"""

from office_setup import *


def import_mistake():
    if not IS_CONTROL:
        import_host("c0", "Buyer")
        import_host("c0", "Host", "yes")


create_office()
start_all_servers()
import_payment("P1", "M1", "40.00")
collect_credit("phone", "M1")
relay_updates()
run_office("backup backup")
advance_clock(DAY_S)
import_mistake()
advance_clock(DAY_S)
plug_in("phone", "c0", kwh=50)
relay_updates()
advance_clock(DAY_S)
import_host("c0", "Buyer")
advance_clock(DAY_S)
plug_in("phone", "c0", kwh=10)
relay_updates()
advance_clock(DAY_S)

if "--no-restore" not in sys.argv:
    lose_office()
    restore_office("backup")
    if "--only-last" not in sys.argv:
        import_mistake()
    import_host("c0", "Buyer")
    start_server("office")
    relay_updates()
    run_office("resume")
run_office("reconcile")
run_office("close-period")
report_result({"Host": 1500, "Buyer": 300}, {row["payee"]: row["amount_minor"] for row in read_json("payables")})
