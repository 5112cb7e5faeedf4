"""Once a valley has no new entries, no charger that applies it prunes a later record again.

Steps:
1. `alp`, the only charger of `south`, sells and is retired. `mill`, in `north`, has a small disk budget.
2. Three times, 20 top-ups are deposited at `inn`, and then six weeks pass with backups and sales.
With `--control`, `alp` stays in service and sells once in each interval.

Expected: `mill` holds none of the second interval's 20 deposited grants, so under 35 records. Actual: it holds all of
them, about 45 records, and the count grows with each interval. There is no alarm. Records are about a quarter of the
ledger's bytes.
"""

from old_ledger import NORTH, found_cooperative, pass_snapshot_interval, print_statuses
from pruning_cooperative import Cooperative, require_condition, run_script
from pruning_rounds import run_round

MAX_RECORD_COUNT = 35


def check_pruning(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": NORTH, "south": ["alp"]}, ["mill"])
    result = cooperative.publish_plan({"north": NORTH, "south": NORTH})
    require_condition(result.returncode == 0, result.stderr)
    cooperative.top_up_phone("ben", "alp", 50)
    cooperative.buy_energy("ben", "alp", 3)
    for _ in range(3):
        run_round(cooperative, "ben")
    if not is_control:
        cooperative.require_command(
            "office", "retire", "alp", f"--last-entry={cooperative.get_status('alp')['last_entry']}"
        )
        cooperative.kill_server("alp")
    for _ in range(3):
        for _ in range(20):
            cooperative.top_up_phone("ben", "inn", 1)
            cooperative.buy_energy("ben", "inn")
        if is_control:
            cooperative.buy_energy("ben", "alp")
        pass_snapshot_interval(cooperative)
        print_statuses(cooperative, "mill")
    return {"has_pruned": True}, {"has_pruned": cooperative.get_status("mill")["record_count"] < MAX_RECORD_COUNT}


run_script(check_pruning)
