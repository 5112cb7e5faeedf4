"""After the loss of its data directory, a charger counts the logs of a certified valley as recovering for good.

Steps. `far` holds `north` as certified, and has finalized its entries, as in a large ledger:
1. `inn`, in `north`, sells 150 sessions. Five weeks later the valley has a certified snapshot.
2. `far` loses its data directory. From then on its visitors come from `near`, which has pruned the old entries of
   `north`, and holds its snapshot and its later entries.
3. Such a phone makes 40 round trips in 20 days.
With `--control`, `far` follows `north`.

Expected: no recovering log, and a successful export with `--allow-incomplete`. Actual: one log is recovering, the
export fails with "logs are behind the rollback guard", and `far` takes no later entry of that log. At full size that is
every log of the certified valleys, unless phones bring years of their history.
"""

from pruning_cooperative import OFFICE, ROUND_S, Cooperative, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round, run_rounds_until, sign_watermark

NORTH = ["inn", "mill", "ford", "school"]


def check_recovery(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": NORTH})
    for name in ["near", "far"]:
        cooperative.enroll_charger(name, "--valley=south")
        cooperative.set_configuration(name, "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.set_configuration(
        "far", "valley_states", f'{{ north = "{"followed" if is_control else "certified"}" }}'
    )
    cooperative.start_server(*NORTH, "near", "far", OFFICE)
    cooperative.create_phone("courier")
    cooperative.create_driver("ben", "inn", 100)
    for _ in range(3):
        cooperative.buy_energy("ben", "inn", 50)
        run_round(cooperative, "courier")
    sign_watermark(cooperative, "courier")

    def buy_energy():
        return cooperative.buy_energy("ben", "inn", 10)

    def has_pruned():
        return cooperative.count_pruned_entries("near")

    run_rounds_until(cooperative, "courier", "near has pruned", has_pruned, buy_energy)
    for _ in range(4):
        run_round(cooperative, "courier")

    cooperative.empty_data_directory("far")
    cooperative.create_phone("visitor")
    for _ in range(40):
        cooperative.advance_clock(ROUND_S)
        cooperative.carry_updates("visitor", ["near", "far"])
    print("far:", cooperative.format_status("far"))
    actual = {
        "recovering_log_count": cooperative.get_status("far")["recovering_log_count"],
        "is_exported": cooperative.export_ledger("far", "--allow-incomplete") is not None,
    }
    return {"recovering_log_count": 0, "is_exported": True}, actual


run_script(check_recovery)
