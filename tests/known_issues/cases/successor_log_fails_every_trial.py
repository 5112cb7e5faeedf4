"""A charger whose log has been abandoned can never install a release by phone again.

Steps:
1. `fir`, which is no validator, sells. The treasurer runs `abandon-log fir`. A sale in the successor log is booked.
2. The office publishes release 9.0.0, which is the same executable under COWBRIDGE_VERSION_OVERRIDE, as in
   tests/robustness/carried_release.py.
3. Phones visit and buy energy at `fir`.
`--control` leaves `abandon-log` out.

Expected: `fir` runs 9.0.0. Actual: the supervisor ends the trial at the candidate's first write to the secure
directory: "the new guard retracts the last own entry". No build can pass, so each later release needs a visit.
"""

import shutil

from operator_cooperative import IS_CONTROL, Cooperative, report_result, wait_until

CHARGER, VERSION = "fir", "9.0.0"

cooperative = Cooperative()
cooperative.create_office()
release_file = cooperative.create_release(VERSION, cooperative.executable, f"COWBRIDGE_VERSION_OVERRIDE={VERSION}")
cooperative.enroll_charger(CHARGER, "--valley north", "session_duration_s = 0\ntrial_duration_s = 0\n")
shutil.copy("release-keys", f"{CHARGER}/release-keys")
cooperative.start_all_servers()
cooperative.start_server(CHARGER)
cooperative.relay_updates(2)
cooperative.top_up("M1", CHARGER)
cooperative.buy_energy("M1", CHARGER)
cooperative.relay_until_booked("M1", 1)
if not IS_CONTROL:
    cooperative.run_office(f"abandon-log {CHARGER}")
cooperative.relay_updates(8)
cooperative.top_up("M1", CHARGER)
cooperative.buy_energy("M1", CHARGER)
cooperative.relay_until_booked("M1", 2)
cooperative.run_office(f"publish-release {release_file} --keys release-keys")


def list_failures():
    return [line for line in cooperative.read_log(CHARGER).splitlines() if "the trial has failed" in line]


def advance_installation():
    cooperative.relay_updates(1)
    if "on trial" in cooperative.get_update_state(CHARGER):
        cooperative.plug_in("M1", CHARGER, 1, check=False)
    status = cooperative.get_status(CHARGER)
    return list_failures() or status["software_version"] == VERSION and not status.get("update")


wait_until(advance_installation)
print(*list_failures(), sep="\n")
report_result(VERSION, cooperative.get_status(CHARGER)["software_version"])
