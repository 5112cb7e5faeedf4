"""An office that knows its ledger to be too old blames the validators, and its books pass with no sale booked.

Steps:
1. All chargers prune office records below the watermark. Every sale is final and booked.
2. The office is restored from a backup older than the watermark. Phones visit for 12 days, and bring `backup_too_old`.
3. The treasurer runs `resume --write-off-unmatched`, which nothing refuses. Phones visit for 4 more days.
`--control` restores the latest backup.

Expected: no `log_blocked`, because the sales are final at every charger, and `reconcile` fails while they are not
booked.
Actual: "their validators run, and do not accept them ... run `office abandon-log --blocked`", which is irreversible.
`reconcile` prints "The books balance" and exits with 0, with none of the sessions booked.
"""

import json
import shutil

from pruning_cooperative import OFFICE, Cooperative, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round, run_rounds_until, sign_watermark

CHARGERS = ["inn", "mill", "ford", "school"]
MAX_PRUNED_RECORD_COUNT = 8


def check_reports(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": CHARGERS})
    for name in CHARGERS:
        cooperative.set_configuration(name, "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*CHARGERS, OFFICE)
    cooperative.create_driver("ben", "inn", 100)
    (cooperative.directory / "passphrase").write_text(cooperative.require_command("office", "passphrase"))
    cooperative.require_command("office", "backup", "old-backup")
    for _ in range(3):
        cooperative.top_up_phone("ben", "inn", 10)
        cooperative.buy_energy("ben", "inn", 50)
        run_round(cooperative, "ben")
    sign_watermark(cooperative, "ben")
    backup = f"backup-{cooperative.clock_offset_s}" if is_control else "old-backup"

    def have_pruned():
        return all(cooperative.get_status(it)["record_count"] <= MAX_PRUNED_RECORD_COUNT for it in CHARGERS)

    run_rounds_until(
        cooperative, "ben", "all have pruned", have_pruned, lambda: cooperative.buy_energy("ben", "inn", 10)
    )

    def count_booked():
        return len(cooperative.require_json("office", "statement", "#0")["sessions"])

    booked_count = count_booked()

    cooperative.kill_server(OFFICE)
    shutil.rmtree(cooperative.directory / "office")
    cooperative.require_command("office", "restore", backup, "--passphrase-file=passphrase")
    cooperative.start_server(OFFICE)
    cooperative.create_phone("courier")
    for _ in range(24):
        run_round(cooperative, "courier")
    cooperative.run_command("office", "resume", "--write-off-unmatched")
    for _ in range(8):
        run_round(cooperative, "courier")
    cooperative.run_command("office", "run-duties")
    alarms = json.loads(cooperative.run_command("office", "alarms", "--json").stdout)["alarms"]
    kinds = sorted({alarm["kind"] for alarm in alarms})
    is_reconciled = cooperative.run_command("office", "reconcile").returncode == 0
    print(f"alarms={kinds}, booked_count={count_booked()} of {booked_count}")
    actual = {
        "log_blocked": "log_blocked" in kinds,
        "passes_incomplete": is_reconciled and count_booked() < booked_count,
    }
    return {"log_blocked": False, "passes_incomplete": False}, actual


run_script(check_reports)
