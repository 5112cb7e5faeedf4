"""The intact bundle of a charger that has pruned only office records fails verification, and recovers nothing.

Steps:
1. `late` joins after the founding, and a plan makes it a validator. Five weeks pass with sales and two backups.
2. `mill` reaches its disk budget. It prunes office records, and no entry.
3. `ford` loses its data directory, and imports the bundle of the running `mill`.
`--control` gives `mill` the default budget.

Expected: exit code 0. Actual: "items of mill.bundle failed verification and were ignored", exit code 1, and 0 final
entries. The export does warn that old records are missing, but not that the bundle is useless, and nothing has damaged
it.
"""

import shutil

from pruning_cooperative import OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round, run_rounds_until, sign_watermark

FOUNDERS = ["inn", "mill", "ford", "school"]


def check_import(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": FOUNDERS})
    cooperative.enroll_charger("late", "--valley=north")
    if not is_control:
        cooperative.set_configuration("mill", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*FOUNDERS, "late", OFFICE)
    cooperative.create_driver("ben", "inn", 100)
    for _ in range(2):
        run_round(cooperative, "ben")
    result = cooperative.publish_plan({"north": ["inn", "mill", "ford", "late"]})
    require_condition(result.returncode == 0, f"the plan is refused: {result.stderr}")
    for _ in range(3):
        cooperative.top_up_phone("ben", "inn", 10)
        cooperative.buy_energy("ben", "inn", 45)
        run_round(cooperative, "ben")
    record_count = cooperative.get_status("mill")["record_count"]
    sign_watermark(cooperative, "ben")

    def has_pruned():
        return is_control or cooperative.get_status("mill")["record_count"] < record_count

    run_rounds_until(
        cooperative, "ben", "mill has pruned", has_pruned, lambda: cooperative.buy_energy("ben", "inn", 10)
    )
    run_round(cooperative, "ben")
    require_condition(cooperative.count_pruned_entries("mill") == 0, "mill has pruned entries")

    cooperative.require_command("charger", "--config=mill/charger.toml", "export", "--bundle=mill.bundle")
    cooperative.kill_server("ford")
    shutil.rmtree(cooperative.directory / "ford/data")
    result = cooperative.run_command("charger", "--config=ford/charger.toml", "import", "mill.bundle")
    print(result.stdout + result.stderr)
    return {"exit_code": 0}, {"exit_code": result.returncode}


run_script(check_import)
