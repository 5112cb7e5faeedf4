"""U12: a release that the office has withdrawn during its trial is installed anyway, if a fix is published next.

Steps: charger `spruce` has release 0.3.1 on trial. The office runs `withdraw-release`, and then publishes the fix, 0.3.2,
as a delta from 0.3.0 (with --same-version: a corrected file of 0.3.1). A phone brings both records, and a driver buys.
The control publishes no fix.

Expected: the trial ends and 0.3.0 continues (or the fix is installed). Actual: the withdrawn build passes and stays. The
fix does not apply to it, so the charger never takes it. With --same-version it even reports the fix's version.

Cause: updater/candidate.rs:35 derives `is_withdrawn` from the versions in the latest publication only. It does not check
that the file on trial is still published, or that a newer file has the candidate as its base.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from helpers import CHARGERS, IS_CONTROL, Cooperative, report_result, wait_until

is_same_version = "--same-version" in sys.argv
cooperative = Cooperative()
cooperative.create_office()
cooperative.create_release_keys()
cooperative.enroll_charger("spruce", "--valley north", "session_duration_s = 0\ntrial_duration_s = 0\n")
shutil.copy("release-keys", "spruce")
cooperative.top_up("driver", "spruce")
# A delta from an executable with debug symbols takes minutes to compress.
subprocess.run(["strip", "-o", "packaged", cooperative.executable], check=True)
cooperative.executables["spruce"] = str(Path("packaged").resolve())
faulty = cooperative.create_release("0.3.1", "faulty")
fix = cooperative.create_release("0.3.1" if is_same_version else "0.3.2", "fix", "--base packaged")
for name in ["office", "spruce"]:
    cooperative.start_server(name)
cooperative.run_command(f"office publish-release {faulty} --keys release-keys")
cooperative.relay_updates(3)
wait_until(lambda: cooperative.get_update_state("spruce") == "on trial", 60)

cooperative.run_command("office withdraw-release")
if not IS_CONTROL:
    cooperative.run_command(f"office publish-release {fix} --keys release-keys")
cooperative.relay_updates(1)
time.sleep(3)
for _ in range(5):
    cooperative.plug_in("driver", "spruce", 1, check=False)
    cooperative.relay_updates(1)
    time.sleep(2)

passed_slots = [
    path.with_suffix("")
    for path in Path("spruce/data/builds").glob("?.json")
    if '"has_passed": true' in path.read_text()
]
is_faulty_installed = any(slot.read_bytes() == Path("faulty.build").read_bytes() for slot in passed_slots)
status = cooperative.get_status("spruce")
print(f"software_version={status['software_version']} update={status['update']}")
print(cooperative.run_command("office release-status").stdout)
report_result("withdrawn build installed: False", f"withdrawn build installed: {is_faulty_installed}")
