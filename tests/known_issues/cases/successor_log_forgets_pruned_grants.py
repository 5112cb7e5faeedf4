"""A pruned charger in a successor log forgets its live grants for good, if it starts once without that log's state.

Steps:
1. `eva` has 25 kWh at `alp`. The treasurer abandons the log of `alp`, and the office reissues them at its successor
   log.
2. Five weeks pass with backups, and `alp` prunes. It keeps the grant, which is live.
3. One bit of `data/snapshot` flips, and `alp` restarts. Phones bring its logs back, and it reports that it lacks
   nothing.
4. A further snapshot and restarts follow. `eva` asks for 25 kWh.
With `--control`, `alp` restarts without the damage.

Expected: she buys 25 kWh. Actual: `NoEscrow`, for good. The allowance and the recalls of `alp` are lost likewise.
"""

from old_ledger import NORTH, found_cooperative, pass_snapshot_interval, print_statuses, sell_sessions, try_purchase
from pruning_cooperative import Cooperative, require_condition, run_script
from pruning_rounds import run_round


def check_purchase(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": [*NORTH, "alp"]}, ["alp"])
    cooperative.create_driver("eva", "alp", 30)
    cooperative.buy_energy("eva", "alp", kwh=5)
    run_round(cooperative, "ben")
    cooperative.require_command("office", "abandon-log", "alp")
    for _ in range(12):
        run_round(cooperative, "ben")
    cooperative.top_up_phone("ben", "alp", 50)
    cooperative.buy_energy("ben", "alp", 3)
    sell_sessions(cooperative)
    pass_snapshot_interval(cooperative)
    record_counts = [cooperative.get_status(name)["record_count"] for name in ["alp", "inn"]]
    require_condition(record_counts[0] < record_counts[1], f"alp has pruned no record: record_counts={record_counts}")

    cooperative.kill_server("alp")
    if not is_control:
        path = cooperative.directory / "alp/data/snapshot"
        content = bytearray(path.read_bytes())
        content[-40] ^= 1
        path.write_bytes(content)
    cooperative.start_server("alp")
    pass_snapshot_interval(cooperative)
    print_statuses(cooperative, "alp")
    return {"paid_wh": 25_000}, {"paid_wh": try_purchase(cooperative, "eva", "alp", 25)}


run_script(check_purchase)
