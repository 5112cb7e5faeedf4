"""Once any log has a signed payment, a charger with the package of 0.5.0 never starts again after a damaged slot.

Promise: docs/reference/releases.md, "A damaged slot": the old build continues "from the other slot or the package ...
It moves files of a newer store version to a subdirectory, and recovers without them".

Steps: `fir` installs the current release by phone, and the office activates format 5. The cooperative has a tariff, so
a driver signs the payment for one sale at another charger. `fir` writes a snapshot of its store. One bit of its slot
flips. In the control, that sale precedes the activation.

Expected: it starts, and sells once the release is back.
Before the fix: every start fails with "file snapshot is corrupt", until a technician empties the data directory.
"""

from carried_release import CHARGER, install_by_phone, start_with_retries
from format_5 import VERSION, activate_format, create_mixed_cooperative, fill_journal
from operator_cooperative import IS_CONTROL, flip_bit, report_result, require_condition, wait_until

cooperative, release_file = create_mixed_cooperative()
cooperative.run_office(f"publish-release {release_file} --keys release-keys")
require_condition(install_by_phone(cooperative, VERSION), f"charger={CHARGER} has not installed version={VERSION}")
if not IS_CONTROL:
    activate_format(cooperative)
cooperative.plug_in("M2", "office")
cooperative.buy_energy("M2", "alder")
cooperative.relay_until_booked("M2", 1)
if IS_CONTROL:
    activate_format(cooperative)
fill_journal(cooperative)

cooperative.stop_server(CHARGER)
flip_bit(f"{CHARGER}/data/builds/a", 3)
is_running = start_with_retries(cooperative)
if not is_running:
    print(cooperative.read_log(CHARGER).splitlines()[-1][:300])


def sell_after_relay():
    cooperative.relay_updates(1)
    return cooperative.plug_in("M1", CHARGER, 1, check=False).returncode == 0


is_selling = is_running and bool(wait_until(sell_after_relay, 300, is_required=False))
report_result({"is_running": True, "is_selling": True}, {"is_running": is_running, "is_selling": is_selling})
