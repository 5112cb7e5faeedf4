"""Once any log has a voucher, a trial above release 0.4.0 fails as soon as the candidate writes a snapshot.

Steps: charger `fir` still runs 0.4.0 when format 4 is activated, like a spare with the old package, or one that has
lost its data directory. A driver redeems a voucher at another charger. The office publishes the current release. During
the trial at `fir`, phones bring enough records for a snapshot, as they do at any charger that catches up. The control
redeems no voucher.

Expected: the trial passes.
Before the fix: "the previous build refuses its write to snapshot: file snapshot is corrupt".
From the third failure on the delay is a week, and doubles. A report of a connector's fault in any applied log is stored
in the same way.
"""

import csv
import shutil
from pathlib import Path

from operator_cooperative import CHARGERS, IS_CONTROL, Cooperative, get_executable, report_result, wait_until

# A snapshot is due after 256 KiB of journal, and a batch has about 10 kB of records at a charger.
BATCH_COUNT = 32

old_executable, new_executable = get_executable("COWBRIDGE_0_4_0"), get_executable()
cooperative = Cooperative(old_executable)
cooperative.create_office()
Path("app").mkdir()
Path("app/index.html").write_text("app")
Path("office/app.toml").write_text(
    'url = "http://localhost:16443"\nlisten = "127.0.0.1:16443"\napp_directory = "../app"\n'
)
# The trial must outlast the delivery of the batches.
cooperative.enroll_charger("fir", "--valley north", "session_duration_s = 0\ntrial_duration_s = 400\n")
cooperative.start_all_servers()
cooperative.start_server("fir")
cooperative.relay_updates(2)
cooperative.top_up("M1", "fir")
cooperative.top_up("M2", "alder")
cooperative.buy_energy("M1", "fir")
cooperative.relay_until_booked("M1", 1)

cooperative.stop_all_servers()
cooperative.executable, cooperative.executables["fir"] = new_executable, old_executable
version = cooperative.run_command("--version").stdout.split()[1]
release_file = cooperative.create_release(version, new_executable)
shutil.copy("release-keys", "fir/release-keys")
for name in [*CHARGERS, "fir", "office"]:
    cooperative.start_server(name)
cooperative.relay_updates(2)
cooperative.run_office("activate-format --force")
cooperative.run_office("vouchers issue alder --seller Shop --count 2 --value 5.00 --output codes.csv")
cooperative.relay_updates(3)
if not IS_CONTROL:
    with open("codes.csv", encoding="utf-8-sig") as codes:
        code = next(csv.DictReader(codes))["code"]
    cooperative.run_command(f"phone -d M2 voucher redeem {cooperative.addresses['alder']} '{code}'")
cooperative.relay_updates(5)

cooperative.run_office(f"publish-release {release_file} --keys release-keys")
wait_until(lambda: cooperative.relay_updates(1) or "on trial" in cooperative.get_update_state("fir"))
for index in range(BATCH_COUNT):
    cooperative.run_office(f"vouchers issue elm --seller Shop --count 500 --value 20.00 --output codes-{index}.csv")
cooperative.relay_updates(3)
# The old build writes the snapshot if the candidate has failed. A fix may also postpone it.
wait_until(lambda: cooperative.relay_updates(1) or Path("fir/data/snapshot").exists(), 300, is_required=False)


def finish_trial():
    cooperative.plug_in("M1", "fir", 1, check=False)
    return cooperative.get_status("fir")["software_version"] == version or "failed" in cooperative.get_update_state(
        "fir"
    )


wait_until(finish_trial)
print("update:", cooperative.get_update_state("fir"))
report_result({"release": version}, {"release": cooperative.get_status("fir")["software_version"]})
