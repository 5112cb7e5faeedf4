"""An import that does not fit on the office's disk is rolled back, but keeps all free space. Every later command is
refused.

Steps:
1. The office runs on a file system of 24 MiB, of which over 10 MiB are free. It imports 60,000 members.
2. The treasurer imports 60,000 payments. That fails with "database or disk is full", and no payment is recorded.
3. For 15 s a clerk tries to block a stolen phone.
With --control the file has 100 payments.

Expected: the space is free again, and the block succeeds.
Actual: 0 bytes are free, and the block fails with "free some space", as does every other change and even a backup to
another disk. A contact that brings an entry then fails its write, after which the server refuses all contacts until its
restart. The space is held by the write-ahead log of the transaction that was rolled back, which the operator must not
delete.
"""

import shutil
import subprocess
import time

from limit_cooperative import require_condition, run_main

MEMBER_COUNT = 60_000
RETRY_DURATION_S = 15


def run_case(cooperative, is_control):
    office_directory = cooperative.directory / "office"
    office_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m,mode=700", "tmpfs", office_directory], check=True)
    try:
        return import_and_block(cooperative, 100 if is_control else MEMBER_COUNT)
    finally:
        cooperative.stop_servers()
        subprocess.run(["umount", office_directory], check=True)


def import_and_block(cooperative, payment_count):
    def measure_free_bytes():
        return shutil.disk_usage(cooperative.directory / "office").free

    cooperative.found_cooperative({"north": ["a"]})
    rows = "".join(f"M{index},Name {index}\n" for index in range(MEMBER_COUNT))
    cooperative.run_office("import-members", cooperative.write_file("members.csv", "member_id,name\n" + rows))
    cooperative.top_up("phone", "a", 10)
    old_free_bytes = measure_free_bytes()
    require_condition(old_free_bytes > 10 << 20, f"free_bytes={old_free_bytes} before the import")

    rows = "".join(f"P{index},M{index},50.00\n" for index in range(payment_count))
    path = cooperative.write_file("payments.csv", "reference,member_id,amount\n" + rows)
    result = cooperative.run_office("import-payments", path, check=False)
    require_condition(("error" in result) == (payment_count == MEMBER_COUNT), f"the import has result={result}")

    deadline = time.monotonic() + RETRY_DURATION_S
    while "error" in (result := cooperative.run_office("block", "#0", check=False)) and time.monotonic() < deadline:
        time.sleep(0.5)
    print(f"free_bytes={old_free_bytes} before the import, free_bytes={measure_free_bytes()} after it; block: {result}")
    return "the phone is blocked", "the block is refused" if "error" in result else "the phone is blocked"


run_main(run_case)
