"""The mirror replaces its intact copy of the ledger by the office's damaged file.

Steps: three sales are booked, and the mirror has them. While `office serve` runs, the office's failing disk returns
zeros for the sectors of its `journal` that hold them. Another command runs, and then that disk is lost. The office is
restored from the mirror. The control leaves the sectors intact.

Expected: the restored office has the booked entries, and `reconcile` passes.
Actual: the next round of duties sees that the file differs from the hashes of its copy, takes that for a rewrite,
copies the damage, and deletes the intact copy. `restore` reports nothing. The restored office lacks final entries, so
reports, retirements and plans wait until chargers have brought them back. The same happens to the last 2 MiB of the
archive.
"""

import os
from pathlib import Path

from operator_cooperative import IS_CONTROL, Cooperative, report_result

SALE_COUNT = 3
SECTOR_BYTES = 512

cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office("mirror mirror")
cooperative.start_all_servers()
cooperative.top_up("M1", "alder")
journal_path = Path("office/data/journal")
first_offset = journal_path.stat().st_size // SECTOR_BYTES * SECTOR_BYTES
for _ in range(SALE_COUNT):
    cooperative.buy_energy("M1", "alder")
cooperative.relay_until_booked("M1", SALE_COUNT)
cooperative.run_office("run-duties")
cooperative.run_office("reconcile")

if not IS_CONTROL:
    status = journal_path.stat()
    with journal_path.open("r+b") as journal:
        journal.seek(first_offset)
        journal.write(bytes(status.st_size - first_offset))
    os.utime(journal_path, ns=(status.st_atime_ns, status.st_mtime_ns))
cooperative.run_office("run-duties", check=False)
cooperative.stop_all_servers()
cooperative.lose_office()

print(cooperative.restore_office("mirror").output)
duties = cooperative.run_office("run-duties", check=False)
print(duties.output)
is_reconciled = cooperative.run_office("reconcile", check=False).returncode == 0
report_result({"reconciles": True}, {"reconciles": duties.returncode == 0 and is_reconciled})
