"""A charger whose own log has started from a snapshot reissues no receipt at all, not even of sales that it holds.

Steps, with four chargers in one valley:
1. Two drivers get credit. `anna` backs her wallet up. Only `ben` buys at `inn`, 200 times.
2. Five weeks later the valley has a certified snapshot. `inn` loses its data directory, and starts from the snapshot,
   as every emptied charger of the full region does once the ledger is ten weeks old.
3. After that recovery `anna` buys five sessions at `inn`, her first ones.
4. She loses her phone, restores the backup, and plugs in at `inn` five times.
With `--control` the charger has the default disk budget, and so gets its whole log back.

Expected: her five receipts. Actual: none, at any visit.
"""

from pruning_cooperative import OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import (
    SMALL_DISK_BUDGET_BYTES,
    has_snapshot_file,
    run_round,
    run_rounds_until,
    sign_watermark,
    start_from_snapshot,
)

CHARGERS = ["inn", "mill", "ford", "school"]
RECEIPT_COUNT = 5


def check_receipts(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": CHARGERS})
    if not is_control:
        cooperative.set_configuration("inn", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*CHARGERS, OFFICE)
    for phone in ["anna", "ben"]:
        cooperative.create_driver(phone, "inn", 100)
    cooperative.require_command("phone", "-d", "anna", "backup", "anna.backup")
    for _ in range(4):
        cooperative.buy_energy("ben", "inn", 50)
        run_round(cooperative, "ben")
    sign_watermark(cooperative, "ben")
    for _ in range(12):
        cooperative.buy_energy("ben", "inn")
        run_round(cooperative, "ben")
    require_condition(has_snapshot_file(cooperative, "mill"), "no snapshot has been built")

    cooperative.empty_data_directory("inn")
    cooperative.create_phone("courier")
    start_from_snapshot(cooperative, "courier", "inn")
    run_rounds_until(cooperative, "ben", "inn sells again", lambda: cooperative.get_status("inn")["is_selling"])
    print("inn:", cooperative.format_status("inn"))
    require_condition(is_control or cooperative.count_pruned_entries("inn"), "inn has not started from the snapshot")
    cooperative.buy_energy("anna", "inn", RECEIPT_COUNT)
    run_round(cooperative, "anna")

    cooperative.require_command("phone", "-d", "restored", "restore", "anna.backup")
    for _ in range(5):
        cooperative.require_plug_in("restored", "inn", "--refresh")
    receipts = cooperative.require_json("phone", "-d", "restored", "receipts")
    return {"receipt_count": RECEIPT_COUNT}, {"receipt_count": len(receipts)}


run_script(check_receipts)
