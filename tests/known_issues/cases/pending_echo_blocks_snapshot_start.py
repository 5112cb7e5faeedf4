"""A charger that returns from an outage cannot start a log from its snapshot if it had echoed a pending entry there.

Steps. `near` and `far`, in `south`, apply `north`:
1. `far` gets a sale of `inn`, in `north`, before it is final, as nearly every log has one at any time. It is switched
   off.
2. `inn` sells 200 sessions. Five weeks later `near` has pruned the old ones, and holds the valley's snapshot.
3. `far` starts again. A phone makes 40 round trips between `near` and `far` in 20 days.
With `--control` that sale is final at `far` before it is switched off.

Expected: `far` has as many final entries as `near`. Actual: it holds the snapshot, and stays at the entry at which it
was switched off. It takes no later entry or transfer of that log, until a phone brings all pruned entries from `north`.
"""

from pruning_cooperative import OFFICE, ROUND_S, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, has_snapshot_file, run_round, run_rounds_until, sign_watermark

NORTH = ["inn", "mill", "ford", "school"]


def check_recovery(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": NORTH})
    for name in ["near", "far"]:
        cooperative.enroll_charger(name, "--valley=south")
    cooperative.set_configuration("near", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*NORTH, "near", "far", OFFICE)
    cooperative.create_phone("courier")
    cooperative.create_driver("ben", "inn", 100)
    cooperative.buy_energy("ben", "inn", 5)
    for _ in range(2):
        run_round(cooperative, "courier")
    cooperative.buy_energy("ben", "inn")
    cooperative.require_plug_in("ben", "far")
    if is_control:
        run_round(cooperative, "courier")
    status = cooperative.get_status("far")
    require_condition((status["held_entry_count"] == status["final_entry_count"]) == is_control, f"far has {status}")
    cooperative.kill_server("far")

    for _ in range(4):
        cooperative.buy_energy("ben", "inn", 50)
        run_round(cooperative, "courier")
    sign_watermark(cooperative, "courier")

    def buy_energy():
        return cooperative.buy_energy("ben", "inn", 10)

    run_rounds_until(
        cooperative, "courier", "near has pruned", lambda: cooperative.count_pruned_entries("near"), buy_energy
    )
    for _ in range(4):
        run_round(cooperative, "courier")

    cooperative.start_server("far")
    cooperative.create_phone("visitor")
    for _ in range(40):
        cooperative.advance_clock(ROUND_S)
        cooperative.carry_updates("visitor", ["near", "far"])
    print("far:", cooperative.format_status("far"), f"has_snapshot_file={has_snapshot_file(cooperative, 'far')}")
    near_count, far_count = (cooperative.get_status(name)["final_entry_count"] for name in ["near", "far"])
    return {"lacking_final_entry_count": 0}, {"lacking_final_entry_count": max(near_count - far_count, 0)}


run_script(check_recovery)
