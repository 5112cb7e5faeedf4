"""The bundle of a charger that has pruned lacks the records and snapshots that its entries need, so it restores
nothing.

Steps:
1. Four chargers of one valley sell for six weeks, with backups. `mill` reaches its disk budget and prunes records. It
   still has every entry, and a certified snapshot.
2. `charger export --bundle` at `mill` exits with 0, without a warning. (`export --ledger` refuses a pruned ledger.)
3. `inn` loses its data directory, imports the bundle, and starts.
With `--control`, `mill` has the default disk budget, which the full region reaches after about a year.

Expected: `inn` sells. Actual: "0 of 217 entries are final", and it does not sell. No charger's bundle helps once all
have pruned.
"""

import shutil

from old_ledger import NORTH, found_cooperative, pass_snapshot_interval, print_statuses, sell_sessions
from pruning_cooperative import Cooperative, require_condition, run_script


def check_import(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": NORTH}, [] if is_control else ["mill"])
    sell_sessions(cooperative)
    pass_snapshot_interval(cooperative)
    record_counts = [cooperative.get_status(name)["record_count"] for name in ["mill", "inn"]]
    require_condition(
        is_control or record_counts[0] < record_counts[1], f"mill has pruned no record: record_counts={record_counts}"
    )
    print(cooperative.require_command("charger", "--config=mill/charger.toml", "export", "--bundle=bundle"))
    cooperative.kill_server("inn")
    shutil.rmtree(cooperative.directory / "inn/data")
    print(cooperative.require_command("charger", "--config=inn/charger.toml", "import", "bundle"))
    cooperative.start_server("inn")
    print_statuses(cooperative, "inn")
    return {"is_selling": True}, {"is_selling": cooperative.get_status("inn")["is_selling"]}


run_script(check_import)
