"""Validators that lack a valley's old entries, and restart together, never commit to a transfer list again.

Steps. `far` holds `north` as certified, and no phone has room for its entries, as in a large ledger:
1. Three chargers of `south` prune old entries of `north`. A plan then makes them three of its four validators.
2. A transfer from `inn`, in `north`, to `far` is listed by a certificate, and is spent there.
3. Another sale at `inn` becomes final. Before its certificate, a power cut restarts the three, which store no list.
4. For three days their only visitor is a new phone. It has no list either, so they certify a checkpoint without one.
5. The usual phone returns, with the earlier list. The driver moves credit from `inn` to `far` again, and for 15 days
   the phone visits every charger twice a day.
With `--control` step 4 is left out.

Expected: `far` sells the second transfer. Actual: it refuses. The transfer is final, and new certificates keep
arriving, but none has a list. That lasts until every log of `north` has grown by 8,192 entries, so for good if one is
retired.
"""

import json

from pruning_cooperative import OFFICE, ROUND_S, Cooperative, require_condition, run_script
from pruning_rounds import SMALL_DISK_BUDGET_BYTES, run_rounds_until, sign_watermark

NORTH = ["inn", "mill", "ford", "school"]
SOUTH = ["alp", "hut", "pass"]
NEAR_SERVERS = [*NORTH, *SOUTH, OFFICE]


def run_round(cooperative: Cooperative) -> None:
    cooperative.advance_clock(ROUND_S)
    cooperative.carry_updates("courier", NEAR_SERVERS, 2)
    if "far" in cooperative.processes:
        cooperative.delete_cached_entries("courier")
        cooperative.require_plug_in("courier", "far")


def move_credit(cooperative: Cooperative, phone: str, round_count: int) -> int:
    """Move 20 kWh of a new driver from `inn` to `far`, and return what `far` then sells."""
    cooperative.create_driver(phone, "inn", 20)
    cooperative.require_command("phone", "-d", phone, "usual-chargers", "inn")
    cooperative.require_command("phone", "-d", phone, "usual-chargers", "far")
    transfers = cooperative.require_plug_in(phone, "inn")["transfers"]
    require_condition([it["amount_wh"] for it in transfers] == [20_000], f"the wallet has ordered {transfers}")
    for _ in range(round_count):
        run_round(cooperative)
    cooperative.delete_cached_entries(phone)
    contact = json.loads(cooperative.plug_in(phone, "far", "--kwh=20").stdout)
    return contact["receipt"]["paid_wh"] if contact["receipt"] else 0


def check_transfer(cooperative: Cooperative, is_control: bool):
    cooperative.create_cooperative({"north": NORTH})
    for name in SOUTH:
        cooperative.enroll_charger(name, "--valley=south")
        cooperative.set_configuration(name, "disk_budget_bytes", SMALL_DISK_BUDGET_BYTES)
    cooperative.enroll_charger("far", "--valley=east")
    cooperative.set_configuration("far", "valley_states", '{ north = "certified" }')
    cooperative.start_server(*NEAR_SERVERS)
    cooperative.create_phone("courier")
    cooperative.create_driver("ben", "inn", 100)
    for _ in range(3):
        cooperative.buy_energy("ben", "inn", 50)
        run_round(cooperative)
    sign_watermark(cooperative, "courier")

    def buy_energy():
        return cooperative.buy_energy("ben", "inn", 10)

    def has_pruned():
        return all(map(cooperative.count_pruned_entries, SOUTH))

    run_rounds_until(cooperative, "courier", "south has pruned", has_pruned, buy_energy)
    result = cooperative.publish_plan({"north": ["inn", *SOUTH], "south": NORTH, "east": NORTH})
    require_condition(result.returncode == 0, result.stderr)
    cooperative.start_server("far")
    for _ in range(4):
        run_round(cooperative)
    require_condition(move_credit(cooperative, "anna", 8) == 20_000, "the first transfer has not arrived")

    # The first sales may use up the proposals of this round, so that the last ones are final and not certified.
    for _ in range(4):
        cooperative.buy_energy("ben", "inn", 2)
        cooperative.carry_updates("courier", NEAR_SERVERS, 3)
    cooperative.restart_server(*SOUTH)
    if not is_control:
        cooperative.create_phone("visitor")
        for _ in range(6):
            cooperative.advance_clock(ROUND_S)
            cooperative.carry_updates("visitor", SOUTH, 2)
    paid_wh = move_credit(cooperative, "carl", 30)
    print("far:", cooperative.format_status("far"))
    return {"paid_wh": 20_000}, {"paid_wh": paid_wh}


run_script(check_transfer)
