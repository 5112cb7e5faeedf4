"""U12: a build that cannot sell passes its trial and stays installed, at a charger that was selling.

docs/releases.md: a pass "takes a sale"; with "no available connector" or after "a power loss" the old build continues.

Steps: the release is faulty: it listens for stations on the wrong port, which the self-test does not cover. The station
needs 10 s to reconnect. The charger loses power once during the trial. With --skipped-release there is no fault at all:
the charger installs the good 0.3.1 and then the faulty 0.3.2, a delta from it. The control has one release and no restart.

Expected: the faulty build does not pass. Actual: it passes with no sale and no station, and every payment is refused
from then on. No restart goes back, and the charger reports the release as installed.

Cause: updater/installer.rs:207 samples `can_sell()` once, about a second after the start, when no station has reconnected
yet. `was_selling = false` then disables the sale checks in updater/verdict.rs:40-47.
"""

import shutil
import sys
import time
from pathlib import Path

from helpers import IS_CONTROL, Cooperative, find_free_port, report_result, wait_until
from ocpp_station import Station, format_ocpp_section

has_skipped_release = "--skipped-release" in sys.argv and not IS_CONTROL
cooperative = Cooperative()
cooperative.create_office()
cooperative.create_release_keys()
cooperative.enroll_charger("spruce", "--valley north", "trial_duration_s = 5\n")
shutil.copy("release-keys", "spruce")
station_port, wrong_port, config = find_free_port(), find_free_port(), Path("spruce/charger.toml")
config.write_text(config.read_text().replace('meter = "full"\n', "") + format_ocpp_section(station_port))
cooperative.top_up("driver", "spruce")
fault = (
    f'if [ "$*" = "charger run --config {config}" ]; then\n'
    f"sed s/:{station_port}/:{wrong_port}/ {config} > spruce/faulty.toml; set -- charger run --config spruce/faulty.toml\nfi"
)
files = [cooperative.create_release("0.3.1")] if has_skipped_release else []
files.append(
    cooperative.create_release("0.3.2", options="--base 0.3.1.build" if has_skipped_release else "", preamble=fault)
)
for name in ["office", "spruce"]:
    cooperative.start_server(name)
station = Station(station_port, reconnect_delay_s=10)


def sell_session():
    wait_until(lambda: cooperative.get_status("spruce")["stations"]["stations"][0]["connectors"][0]["is_available"])
    cooperative.plug_in("driver", "spruce", 1)
    station.start_transaction()
    time.sleep(1)
    station.stop_transaction(500)
    station.set_status("Available")


def wait_for_trial(version):
    expected = {"version": version, "state": "on trial"}
    is_on_trial = wait_until(lambda: cooperative.get_status("spruce")["update"] == expected, 40, is_required=False)
    assert is_on_trial, cooperative.read_log("spruce")[-1500:]


sell_session()
cooperative.run_command(f"office publish-release {' '.join(files)} --keys release-keys")
cooperative.relay_updates(3)
if has_skipped_release:
    wait_for_trial("0.3.1")
    sell_session()
wait_for_trial("0.3.2")
if not has_skipped_release and not IS_CONTROL:
    cooperative.stop_server("spruce")
    cooperative.start_server("spruce")

sale_count = 0
for _ in range(8):
    time.sleep(3)
    result = cooperative.plug_in("driver", "spruce", 1, check=False)
    sale_count += result.returncode == 0
status = cooperative.get_status("spruce")
print(f"last purchase: {result.stderr.strip()}")
print(f"software_version={status['software_version']} update={status['update']} sale_count={sale_count}")
has_passed = "the trial has passed version=0.3.2" in cooperative.read_log("spruce")
report_result("faulty build has passed: False", f"faulty build has passed: {has_passed}")
