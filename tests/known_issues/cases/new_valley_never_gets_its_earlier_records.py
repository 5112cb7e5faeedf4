"""In an old ledger, the first charger of a new valley never gets the records that were signed for it before it ran.

Steps. Nothing fails, and no charger lies:
1. The office enrols `lake` in the new valley `east`, issues two batches of vouchers for it, and blocks the first.
2. Before `lake` is installed, five weeks pass with backups. `north` gets its next snapshot, and its chargers prune.
3. `lake` starts. For a week its visitors come from `north` only. It starts from the snapshot of `north`.
4. For 30 days `lake` sells, and a phone goes between it, `north` and the office four times a day.
5. A guest types the code of a sold voucher. Another phone scans a voucher of the blocked batch.
With `--control`, `lake` is enrolled in `north`.

Expected: the guest buys 20 kWh, and the other phone nothing. Actual: the sold voucher "is not known at lake", and the
voucher that was blocked 83 days earlier buys 20 kWh. The status of `lake` lacks nothing, and the office has no alarm.
Grants that no wallet hands over, recalls and allowances are lost in the same way.
"""

import json

from old_ledger import (
    NORTH,
    found_cooperative,
    issue_vouchers,
    pass_snapshot_interval,
    print_statuses,
    sell_sessions,
    try_purchase,
)
from pruning_cooperative import Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round


def buy_with_voucher(cooperative: Cooperative, phone: str, voucher_text: str) -> int:
    """Return the Wh that a new guest can pay at `lake`."""
    cooperative.create_phone(phone)
    cooperative.require_command("phone", "-d", phone, "voucher", "add", voucher_text)
    output = json.loads(cooperative.plug_in(phone, "lake", "--kwh=20").stdout)
    print(f"{phone}: the voucher {output['vouchers'][0]['message']}")
    return output["receipt"]["paid_wh"] if output["receipt"] else 0


def check_vouchers(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": NORTH}, NORTH)
    cooperative.enroll_charger("lake", "--valley=north" if is_control else "--valley=east")
    cooperative.set_configuration("lake", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    blocked_vouchers = issue_vouchers(cooperative, "lake")
    cooperative.require_command("office", "vouchers", "block", blocked_vouchers[0]["serial"].split("-")[0])
    cooperative.advance_clock(60)
    sold_vouchers = issue_vouchers(cooperative, "lake")
    sell_sessions(cooperative)
    pass_snapshot_interval(cooperative)

    cooperative.start_server("lake")
    cooperative.create_phone("courier")
    for _ in range(4):
        cooperative.carry_updates("courier", NORTH)
        cooperative.delete_cached_entries("courier")
        cooperative.require_plug_in("courier", "lake")
    for _ in range(14):
        run_round(cooperative, "courier", [*NORTH, "lake"])
    require_condition(cooperative.count_pruned_entries("lake"), "lake has not started from the snapshot")
    cooperative.top_up_phone("ben", "lake", 50)
    for _ in range(60):
        try_purchase(cooperative, "ben", "lake", 0.2)
        run_round(cooperative, "ben")
    print_statuses(cooperative, "lake")
    actual = {
        "sold_voucher_wh": buy_with_voucher(cooperative, "guest", sold_vouchers[0]["code"]),
        "blocked_voucher_wh": buy_with_voucher(cooperative, "finder", blocked_vouchers[0]["url"]),
    }
    return {"sold_voucher_wh": 20_000, "blocked_voucher_wh": 0}, actual


run_script(check_vouchers)
