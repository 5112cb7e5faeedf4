"""Validators certify the first snapshot of a new valley without its live records, and its charger then prunes them.

Steps. Nothing fails, and no charger lies:
1. The office enrols `lake` in the new valley `east`, and issues two batches of vouchers for it.
2. Before `lake` is installed, five weeks pass with backups, and the chargers of `north` prune.
3. `lake` starts, gets every record from the office, and sells. A guest redeems a voucher of the first batch by its
   typed code.
4. `east` gets its first snapshot. Further weeks pass with backups, and `lake` prunes.
5. A second guest types a code of the second batch.
With `--control`, the chargers of `north`, which validate `east`, have the default disk budget.

Expected: both guests buy 20 kWh. Actual: the second is refused. `lake` has logged "a checkpoint names another snapshot
than the ledger gives". Undeposited grants, recalls and allowances are lost in the same way.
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
from pruning_cooperative import OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round


def buy_with_voucher(cooperative: Cooperative, phone: str, code: str) -> int:
    """Return the Wh that a new guest can pay at `lake`."""
    cooperative.create_phone(phone)
    cooperative.require_command("phone", "-d", phone, "voucher", "add", code)
    output = json.loads(cooperative.plug_in(phone, "lake", "--kwh=20").stdout)
    print(f"{phone}: the voucher {output['vouchers'][0]['message']}")
    return output["receipt"]["paid_wh"] if output["receipt"] else 0


def check_vouchers(cooperative: Cooperative, is_control: bool):
    found_cooperative(cooperative, {"north": NORTH}, [] if is_control else NORTH)
    cooperative.enroll_charger("lake", "--valley=east")
    first_batch = issue_vouchers(cooperative, "lake")
    cooperative.advance_clock(60)
    second_batch = issue_vouchers(cooperative, "lake")
    sell_sessions(cooperative)
    pass_snapshot_interval(cooperative)

    cooperative.start_server("lake")
    cooperative.create_phone("courier")
    cooperative.carry_updates("courier", ["lake", OFFICE], 4)
    cooperative.top_up_phone("ben", "lake", 50)
    for _ in range(12):
        try_purchase(cooperative, "ben", "lake", 0.2)
        run_round(cooperative, "ben")
    require_condition(
        buy_with_voucher(cooperative, "first-guest", first_batch[0]["code"]) == 20_000, "lake lacks its vouchers"
    )
    cooperative.set_configuration("lake", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    for _ in range(2):
        pass_snapshot_interval(cooperative)
    print_statuses(cooperative, "lake")
    print("mismatch_count:", (cooperative.directory / "lake.log").read_text().count("names another snapshot"))
    return {"paid_wh": 20_000}, {"paid_wh": buy_with_voucher(cooperative, "second-guest", second_batch[0]["code"])}


run_script(check_vouchers)
