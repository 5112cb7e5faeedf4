"""A charger that has started from snapshots counts a repaid advance as a debt, and refuses the driver's own escrow.

Steps, with a rescue allowance. `alp`, in `south`, follows `north`, as a charger does with all but its nearest valleys:
1. `anna` has 36 kWh at `alp`. She borrows 30 kWh at `inn`, in `north`. Her next top-up repays it, and `inn` deposits
   the repayment. After four more top-ups she has 40 kWh at `alp`, and owes nothing.
2. Five weeks later both valleys have certified snapshots. `alp` loses its data directory, and starts from them, as
   every new or emptied charger of the full region does once the ledger is ten weeks old.
3. She asks `alp` for 40 kWh.
With `--control` the charger has the default disk budget, and so gets all entries and records back.

Expected: a payment of 40 kWh. Actual: 10 kWh. The charger withholds the rest for the repaid debt.
"""

import json

from pruning_cooperative import OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_round, run_rounds_until, sign_watermark

NORTH = ["inn", "mill", "ford", "school"]
# A wallet hands its latest grants to the charger.
LATER_TOP_UP_COUNT = 4


def check_payment(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": NORTH})
    cooperative.enroll_charger("alp", "--valley=south")
    cooperative.set_configuration("alp", "valley_states", '{ north = "followed" }')
    if not is_control:
        cooperative.set_configuration("alp", "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.start_server(*NORTH, "alp", OFFICE)
    cooperative.create_phone("courier")
    run_round(cooperative, "courier")
    cooperative.require_command("office", "allowance", "sign", "--kwh=100")
    cooperative.create_driver("anna", "alp", 40 - LATER_TOP_UP_COUNT)
    cooperative.create_driver("ben", "alp", 50)
    cooperative.top_up_phone("ben", "inn", 50)
    for _ in range(3):
        cooperative.buy_energy("ben", "alp", 50)
        cooperative.buy_energy("ben", "inn", 25)
        run_round(cooperative, "courier")
    receipt = cooperative.require_plug_in("anna", "inn", "--kwh=30")["receipt"]
    require_condition(receipt["advanced_wh"] == 30_000, f"inn has not lent: {receipt}")
    run_round(cooperative, "courier")
    cooperative.top_up_phone("anna", "inn", 30)
    for _ in range(LATER_TOP_UP_COUNT):
        cooperative.top_up_phone("anna", "alp", 1)
    for _ in range(2):
        run_round(cooperative, "courier")
    cooperative.require_plug_in("anna", "inn")
    balance = cooperative.require_json("phone", "-d", "anna", "balance")
    require_condition((balance["total_wh"], balance["debts"]) == (40_000, []), f"the debt is not repaid: {balance}")
    sign_watermark(cooperative, "courier")
    for _ in range(12):
        for name in ["alp", "inn"]:
            cooperative.buy_energy("ben", name)
        run_round(cooperative, "courier")

    cooperative.empty_data_directory("alp")
    for _ in range(3):
        cooperative.carry_updates("courier", NORTH)
        cooperative.delete_cached_entries("courier")
        cooperative.delete_cached_records("courier")
        cooperative.require_plug_in("courier", "alp")
    run_rounds_until(cooperative, "courier", "alp sells again", lambda: cooperative.get_status("alp")["is_selling"])
    for _ in range(4):
        run_round(cooperative, "courier")
    print("alp:", cooperative.format_status("alp"))
    require_condition(is_control or cooperative.count_pruned_entries("alp"), "alp has not started from the snapshots")
    contact = json.loads(cooperative.plug_in("anna", "alp", "--kwh=40").stdout)
    return {"paid_wh": 40_000}, {"paid_wh": contact["receipt"]["paid_wh"] if contact["receipt"] else 0}


run_script(check_payment)
