"""A charger prunes the key record to which its own log has bound an account, and then refuses that driver's new phone.

Steps. No disk has a fault:
1. `eva` buys at `alp` for the first time, which binds her account to her key. `alp` is then switched off for six weeks,
   as in a winter closure, before any other charger has that entry. She loses her phone, and the office replaces it.
2. The valley gets its next snapshot. `alp` returns, its entries become final, and it prunes.
3. The new phone asks for 5 of her 55 kWh at `alp`.
With `--control`, `alp` has the default disk budget.

Expected: she buys 5 kWh. Actual: "the charger is recovering its history after a disk fault". That lasts until the next
snapshot (28 to 35 days here), although phones come from the office daily. The charger's status lacks nothing.
"""

from old_ledger import NORTH, found_cooperative, pass_snapshot_interval, print_statuses, sell_sessions, try_purchase
from pruning_cooperative import Cooperative, require_condition, run_script
from pruning_rounds import run_round


def check_purchase(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": [*NORTH, "alp"]}, [] if is_control else ["alp"])
    result = cooperative.publish_plan({"north": NORTH})
    require_condition(result.returncode == 0, result.stderr)
    cooperative.create_driver("eva", "alp", 60)
    sell_sessions(cooperative)
    cooperative.buy_energy("eva", "alp", kwh=5)
    cooperative.kill_server("alp")
    cooperative.create_phone("new-phone")
    cooperative.require_command("phone", "-d", "new-phone", "top-up", "request", "--kwh=1", "--output=request")
    cooperative.require_command("office", "replace-phone", "#1", "request", "--output=answer")
    cooperative.require_command("phone", "-d", "new-phone", "top-up", "apply", "answer")
    cooperative.top_up_phone("ben", "inn", 10)
    pass_snapshot_interval(cooperative)

    cooperative.start_server("alp")
    for _ in range(4):
        for _ in range(3):
            cooperative.buy_energy("ben", "inn", 4, kwh=0.2)
            run_round(cooperative, "ben")
        cooperative.restart_server("alp")
    record_counts = [cooperative.get_status(name)["record_count"] for name in ["alp", "inn"]]
    require_condition(
        is_control or record_counts[0] < record_counts[1], f"alp has pruned no record: record_counts={record_counts}"
    )
    print_statuses(cooperative, "alp")
    return {"paid_wh": 5_000}, {"paid_wh": try_purchase(cooperative, "new-phone", "alp", 5)}


run_script(check_purchase)
