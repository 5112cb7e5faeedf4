"""A restore from a current mirror beside an older secure directory takes the mirror's records for a second office's.

Steps:
1. An office has a mirror and a backup. It signs more grants, and imports a payment. Its disk fails.
2. It is restored from the backup alone, and runs its duties once. With `--snapshot`, an older copy of its directory is
   put back instead. No other office ever runs.
3. It is restored from the backup and the current mirror. The treasurer runs `serve` and `confirm-payouts`.
`--control` leaves step 2 out.

Expected: no hold. Actual: `restore` prints "Restored the treasury database and all records from the mirror", and the
first transaction begins a hold: "phones have brought 3 records that another copy of the office signed", or with
`--snapshot` "a second office is running". The payment is held, `reconcile` fails, and the office counts as restored
without a mirror from then on. No phone ends it.
"""

import os
import subprocess
import sys

from operator_cooperative import IS_CONTROL, Cooperative, report_result

cooperative = Cooperative()
cooperative.create_office()
cooperative.start_all_servers()
cooperative.run_office("mirror mirror")
cooperative.top_up("M1", "alder")
cooperative.stop_server("office")
subprocess.run(["cp", "-a", "office", "snapshot"], check=True)
cooperative.start_server("office")
cooperative.run_office("backup backup")
cooperative.top_up("M2", "alder")
cooperative.buy_energy("M1", "alder")
cooperative.relay_until_booked("M1", 1)
cooperative.import_payment("P9", "M1", 40, cooperative.format_date())
cooperative.lose_office()
if "--snapshot" in sys.argv and not IS_CONTROL:
    os.rename("snapshot", "office")
elif not IS_CONTROL:
    cooperative.restore_office("backup")
    cooperative.run_office("run-duties")
cooperative.restore_office("backup mirror")
cooperative.start_server("office")
cooperative.run_office("confirm-payouts")
cooperative.relay_updates(6)
cooperative.run_office("run-duties")
actual = {
    "is_held": "office_held" in cooperative.list_alarm_kinds(),
    "is_payment_held": "P9" in cooperative.run_office("held-payments").stdout,
    "reconcile_exit_code": cooperative.run_office("reconcile", check=False).returncode,
}
report_result({"is_held": False, "is_payment_held": False, "reconcile_exit_code": 0}, actual)
