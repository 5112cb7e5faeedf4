"""Once a charger has pruned any office record, its host's audit skips the sales that it still holds, and exits with 0.

Steps, with four chargers in one valley and no fault:
1. `inn` sells 70 sessions of 1 kWh. The office closes the period, and exports the host's file.
2. A copy of that file is exported from a treasury in which two sessions have other amounts, as at a dishonest office.
3. At `inn`, the audit of the first file compares 70 sessions, and that of the second exits with 1.
4. Five weeks pass with backups and sales. `inn` reaches its disk budget, and prunes dead grants. It prunes no entry:
   its status has pruned_entry_count=0.
5. The host repeats both audits.
With `--control` the charger has the default disk budget, and prunes nothing.

Expected: the results of step 3. Actual: 0 of 70 sessions are compared, and the false file gets exit code 0 and "The
audit is incomplete, and has found no discrepancy". Every sale before the valley's newest snapshot is skipped. That is
renewed every five weeks, so from a charger's first pruning on, its host can check almost no closed period.
"""

import json
import sqlite3
from contextlib import closing

from pruning_cooperative import OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round, run_rounds_until, sign_watermark

CHARGERS = ["inn", "mill", "ford", "school"]
HOST = "Mountain Inn"
SALE_COUNT = 70


def shift_booked_energy(cooperative: Cooperative, amount_wh: int) -> None:
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database:
        rows = database.execute("SELECT sequence FROM sessions ORDER BY sequence LIMIT 2").fetchall()
        for (sequence,), change_wh in zip(rows, [-amount_wh, amount_wh], strict=True):
            database.execute("UPDATE sessions SET paid_wh = paid_wh + ? WHERE sequence = ?", [change_wh, sequence])
        database.commit()


def run_audits(cooperative: Cooperative) -> dict:
    def run_audit(file):
        return cooperative.run_command("audit", file, "--charger=inn/charger.toml", "--json")

    return {
        "verified_session_count": json.loads(run_audit("true.audit").stdout)["verified_session_count"],
        "false_file_exit_code": run_audit("false.audit").returncode,
    }


def check_audit(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": CHARGERS})
    (cooperative.directory / "hosts.csv").write_text(f"charger_id,payee\ninn,{HOST}\n")
    cooperative.require_command("office", "import-chargers", "hosts.csv")
    if not is_control:
        cooperative.set_configuration("inn", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*CHARGERS, OFFICE)
    cooperative.create_driver("anna", "inn", 100)
    for _ in range(SALE_COUNT // 10):
        cooperative.top_up_phone("anna", "inn", 10)
        cooperative.buy_energy("anna", "inn", 10, kwh=1)

    def count_booked():
        return len(cooperative.require_json("office", "statement", "#0")["sessions"])

    run_rounds_until(cooperative, "anna", "the sales are booked", lambda: count_booked() == SALE_COUNT)
    run_round(cooperative, "anna")
    cooperative.require_command("office", "close-period")
    cooperative.kill_server(OFFICE)
    cooperative.require_command("office", "export-host-file", HOST, "true.audit")
    shift_booked_energy(cooperative, 500)
    cooperative.require_command("office", "export-host-file", HOST, "false.audit")
    shift_booked_energy(cooperative, -500)
    cooperative.start_server(OFFICE)
    expected = {"verified_session_count": SALE_COUNT, "false_file_exit_code": 1}
    first_results = run_audits(cooperative)
    require_condition(first_results == expected, f"before any pruning, the audits give {first_results}")

    cooperative.buy_energy("anna", "inn", SALE_COUNT)
    record_count = cooperative.get_status("inn")["record_count"]
    sign_watermark(cooperative, "anna")
    for _ in range(12):
        cooperative.buy_energy("anna", "inn", 10)
        run_round(cooperative, "anna")

    def has_pruned():
        return is_control or cooperative.get_status("inn")["record_count"] < record_count

    def buy_energy():
        return cooperative.buy_energy("anna", "inn", 10)

    run_rounds_until(cooperative, "anna", "inn has pruned records", has_pruned, buy_energy)
    require_condition(cooperative.count_pruned_entries("inn") == 0, "inn has pruned entries")
    print("inn:", cooperative.format_status("inn"))
    return expected, run_audits(cooperative)


run_script(check_audit)
