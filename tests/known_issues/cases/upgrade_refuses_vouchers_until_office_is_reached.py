"""A charger that has started from a snapshot under 0.5.0 refuses older vouchers from its upgrade on.

Steps. The cooperative has two valleys. Nothing fails, and no charger lies:
1. Under 0.5.0 the validators prune. `alp` starts from their snapshot, recovers completely, and redeems a voucher.
2. All parties are upgraded. For five days a courier visits every charger four times a day, but not the office.
3. A guest scans a voucher of the same batch.
With `--control`, the courier also visits the office.

Expected: redeemed. Actual: "the charger is recovering its history after a disk fault". A snapshot of 0.5.0 may omit the
voucher's block, and only the office still has the records that show whether it does.
"""

import json
import os

from old_ledger import NORTH, found_cooperative, issue_vouchers, pass_snapshot_interval, sell_sessions
from pruning_cooperative import EXECUTABLE, OFFICE, Cooperative, require_condition, run_script
from pruning_rounds import run_round

CHARGERS = [*NORTH, "alp"]


def redeem_voucher(cooperative: Cooperative, phone: str, voucher: dict) -> bool:
    cooperative.create_phone(phone)
    cooperative.require_command("phone", "-d", phone, "voucher", "add", voucher["url"])
    output = json.loads(cooperative.plug_in(phone, "alp", "--kwh=1").stdout)
    print(f"{phone}: the voucher {output['vouchers'][0]['message']}; {cooperative.format_status('alp')}")
    return bool(output["receipt"])


def check_redemption(cooperative: Cooperative, is_control: bool):
    cooperative.executable = os.environ["COWBRIDGE_0_5_0"]
    found_cooperative(cooperative, {"north": CHARGERS, "south": ["lake"]}, NORTH)
    result = cooperative.publish_plan({"north": NORTH, "south": NORTH})
    require_condition(result.returncode == 0, "the plan is refused")
    vouchers = issue_vouchers(cooperative, "alp")
    sell_sessions(cooperative, 100)
    pass_snapshot_interval(cooperative)
    cooperative.empty_data_directory("alp")
    cooperative.create_phone("courier")
    for _ in range(4):
        cooperative.carry_updates("courier", NORTH)
        cooperative.delete_cached_entries("courier")
        cooperative.require_plug_in("courier", "alp")
    for _ in range(20):
        run_round(cooperative, "courier", CHARGERS)
    require_condition(redeem_voucher(cooperative, "first_guest", vouchers[0]), "release 0.5.0 refuses the voucher")

    cooperative.executable = EXECUTABLE
    cooperative.restart_server(OFFICE, *CHARGERS)
    for _ in range(10):
        run_round(cooperative, "courier", CHARGERS + [OFFICE] * is_control)
    return {"is_redeemed": True}, {"is_redeemed": redeem_voucher(cooperative, "second_guest", vouchers[1])}


run_script(check_redemption)
