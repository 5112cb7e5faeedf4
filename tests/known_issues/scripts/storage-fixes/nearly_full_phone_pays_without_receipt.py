"""A phone with 16 kB of free space is debited and gets an error instead of its receipt. Release 0.3.0 stores the receipt.

Promise B1: the payment is on the charger's disk, and the phone has no receipt.

Steps: a charger behind a closed road has 900 pending sales. A second driver, whose file system has 16 kB free, pays.
With --control it has 16 MB free. The script mounts a tmpfs, so it needs a private mount namespace.

Cause: `store_receipted_entries` (crates/phone/phone/src/contact.rs) must append up to half of a window before the
receipt is stored, and its error ends the contact.
"""

import json
import os
import subprocess

from cooperative import EXECUTABLE, OLD_EXECUTABLE, SetupError, run_script


def check_behaviour(cooperative, is_control):
    # The set-up uses the release build, for speed.
    cooperative.executable = OLD_EXECUTABLE
    cooperative.create_cooperative(dict.fromkeys(["bridge", "mill", "inn", "quarry"], "north"))
    cooperative.start_server("bridge")
    directory = cooperative.directory / "ben"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", directory], check=True)
    cooperative.create_driver("anna", "bridge", 2_000)
    cooperative.create_driver("ben", "bridge", 100)
    cooperative.require_plug_in("ben", "bridge", "--kwh=1")
    for _ in range(900):
        cooperative.require_plug_in("anna", "bridge", "--kwh=1")
    if not is_control:
        statistics = os.statvfs(directory)
        (directory / "photos").write_bytes(bytes(statistics.f_bavail * statistics.f_frsize - 16_384))
    cooperative.kill_server("bridge")
    cooperative.executable = EXECUTABLE
    cooperative.set_configuration("bridge", "session_duration_s", "3600")
    cooperative.start_server("bridge")
    entry_count = cooperative.get_status("bridge")["held_entry_count"]
    report = json.loads(cooperative.plug_in("ben", "bridge", "--kwh=10").stdout)
    if cooperative.get_status("bridge")["held_entry_count"] == entry_count:
        raise SetupError(f"the charger has taken no payment: {report}")
    has_receipt = report["receipt"] is not None
    if not has_receipt:
        retry = json.loads(cooperative.plug_in("ben", "bridge", "--kwh=10").stdout)
        print(f"retry: receipt={retry['receipt']} error={retry['error']!r} first_new_sequence={entry_count}")
    print("open_session_count:", cooperative.get_status("bridge")["open_session_count"])
    subprocess.run(["umount", directory], check=True)
    print(f"expected: a receipt for the payment; actual: has_receipt={has_receipt} error={report['error']!r}")
    return has_receipt


run_script(check_behaviour)
