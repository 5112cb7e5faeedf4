"""Once any log has a signed payment, a trial above release 0.5.0 fails as soon as the candidate writes a snapshot.

Promise: docs/reference/releases.md: "A build with a new version of a store in the data directory must write the
previous one during its trial"; a charger that has missed the activation passes a trial (CHANGELOG.md, releases.md
step 5).

Steps: `fir` still runs 0.5.0 when format 5 is activated, like a spare with the old package. The cooperative has a
tariff, so a driver signs the payment for one sale at another charger. The office publishes the current release. During
the trial, phones bring enough records for a snapshot, as they do at any charger that catches up. In the control, that
sale precedes the activation.

Expected: the trial passes.
Before the fix: "the previous build refuses its write to snapshot: file snapshot is corrupt".
"""

from carried_release import CHARGER
from format_5 import VERSION, create_mixed_cooperative, fill_journal
from operator_cooperative import IS_CONTROL, report_result, wait_until

# The trial must outlast the delivery of the batches.
cooperative, release_file = create_mixed_cooperative(trial_duration_s=150)
cooperative.relay_updates(2)
if not IS_CONTROL:
    cooperative.run_office("activate-format --force")
cooperative.plug_in("M2", "office")
cooperative.buy_energy("M2", "alder")
cooperative.relay_until_booked("M2", 1)
if IS_CONTROL:
    cooperative.run_office("activate-format --force")
cooperative.relay_updates(3)

cooperative.run_office(f"publish-release {release_file} --keys release-keys")
wait_until(lambda: cooperative.relay_updates(1) or "on trial" in cooperative.get_update_state(CHARGER))
# The old build writes the snapshot if the candidate has failed.
fill_journal(cooperative)


def finish_trial():
    cooperative.plug_in("M1", CHARGER, 1, check=False)
    status = cooperative.get_status(CHARGER)
    return status["software_version"] == VERSION or "failed" in cooperative.get_update_state(CHARGER)


wait_until(finish_trial)
print("update:", cooperative.get_update_state(CHARGER))
report_result({"release": VERSION}, {"release": cooperative.get_status(CHARGER)["software_version"]})
