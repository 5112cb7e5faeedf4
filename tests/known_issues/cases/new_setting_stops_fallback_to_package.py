"""A charger that has a setting of release 0.5.0 never starts again once its carried build is lost.

Steps: a charger with the package of 0.4.0 installs the current release by phone. After the trial has passed, its owner
sets `disk_budget_bytes`, as the changelog permits ("only after the release's trial has passed") and the service list
advises ("lower disk_budget_bytes"). It restarts and sells. Then its data directory is lost. `--damaged-slot` flips one
bit of the slot instead. The control does not set the key.

Expected: it starts, and sells once phones have brought its log back.
Actual: every start fails with "unknown field `disk_budget_bytes`", until a technician edits the file on site. The
changelog lists six more such keys.

A fix may refuse the key while the package cannot read it, if the charger then sells without it and after the fault. It
must accept the setting in some documented way; adapt `set_disk_budget` to that.
"""

import shutil
import sys

from carried_release import CHARGER, create_upgraded_cooperative, start_with_retries
from operator_cooperative import IS_CONTROL, flip_bit, report_result, wait_until


def set_disk_budget(cooperative):
    cooperative.prepend_settings(CHARGER, "disk_budget_bytes = 1000000000\n")


cooperative, version, _ = create_upgraded_cooperative()
cooperative.stop_server(CHARGER)
if not IS_CONTROL:
    set_disk_budget(cooperative)
cooperative.start_server(CHARGER)
cooperative.buy_energy("M1", CHARGER)
cooperative.relay_updates(4)

cooperative.stop_server(CHARGER)
if "--damaged-slot" in sys.argv:
    flip_bit(f"{CHARGER}/data/builds/a", 3)
else:
    shutil.rmtree(f"{CHARGER}/data")
is_running = start_with_retries(cooperative)
if not is_running:
    print(cooperative.read_log(CHARGER).splitlines()[-1][:120])


def sell_after_relay():
    cooperative.relay_updates(1)
    return cooperative.plug_in("M1", CHARGER, 1, check=False).returncode == 0


is_selling = is_running and bool(wait_until(sell_after_relay, 30, is_required=False))
report_result({"is_running": True, "is_selling": True}, {"is_running": is_running, "is_selling": is_selling})
