"""U12: half a minute without the listen address uninstalls a good release for good, and nothing says so.

docs/releases.md: "A failed release is tried again after a day"; the `Update` line of `charger status` shows "why it failed".

Steps: a charger installs 0.3.1, and the office withdraws the files by itself because every charger reports it. At a later
boot the charger cannot bind its address for 12 starts, which is 24 s under the packaged unit (RestartSec=2, only
After=network.target). That happens while the Wi-Fi adapter or the link to the stations comes up. Here another socket holds
the port. The control has 5 such starts.

Expected: the charger runs 0.3.1 afterwards, or says why not and tries it again. Actual: it runs the packaged 0.3.0, with
no `Update` line and no log message, and never retries the build in its slot.

Cause: updater/crash_loop.rs:25-35 counts every start, whatever has ended the last one, and tests the previous build only
with `charger status`, which binds nothing. updater/installer.rs:62 retries only a file that is still published.
"""

import shutil
import socket
import time

from helpers import IS_CONTROL, Cooperative, report_result, wait_until

cooperative = Cooperative()
cooperative.create_office(["alder"])
cooperative.create_release_keys()
cooperative.enroll_charger("alder", settings="session_duration_s = 0\ntrial_duration_s = 0\n")
shutil.copy("release-keys", "alder")
cooperative.top_up("driver", "alder")
for name in ["office", "alder"]:
    cooperative.start_server(name)
cooperative.run_command(f"office publish-release {cooperative.create_release('0.3.1')} --keys release-keys")
cooperative.relay_updates(3)
wait_until(lambda: cooperative.get_update_state("alder") == "on trial", 60)
cooperative.plug_in("driver", "alder", 1)
wait_until(
    lambda: cooperative.get_status("alder")["software_version"] == "0.3.1" and not cooperative.get_update_state("alder")
)
cooperative.plug_in("driver", "alder", 1)
cooperative.relay_updates(4)
wait_until(lambda: not cooperative.run_json("office release-status")["files"])
cooperative.relay_updates(2)

cooperative.stop_server("alder")
log_offset = len(cooperative.read_log("alder"))
with socket.socket() as blocker:
    blocker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    blocker.bind(("127.0.0.1", int(cooperative.addresses["alder"].split(":")[1])))
    blocker.listen()
    for _ in range(5 if IS_CONTROL else 12):
        assert not cooperative.start_server("alder", is_required=False)
cooperative.start_server("alder")
cooperative.plug_in("driver", "alder", 1)
cooperative.relay_updates(3)
time.sleep(3)
status = cooperative.get_status("alder")
print(
    "distinct errors:",
    {line for line in cooperative.read_log("alder")[log_offset:].splitlines() if " INFO " not in line},
)
actual = f"software_version={status['software_version']} update={status['update']}"
report_result(
    "software_version=0.3.1, or an update state",
    actual,
    status["software_version"] == "0.3.1" or bool(status["update"]),
)
