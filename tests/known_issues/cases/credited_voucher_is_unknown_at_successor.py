"""A voucher that has been credited is reported as "not known at A yet" for good, after a cut redemption and an
abandonment.

Steps: the link breaks after the charger has redeemed a guest's voucher. Its log is abandoned, and the 20 kWh are
reissued to the successor. The guest repeats the redemption, as the error message says. With `--backup` nothing is cut:
the guest restores the backup that `voucher add` has asked for. `--control` abandons no log.

Expected: the voucher has a final answer. Actual: `voucher redeem` exits with 1, and the voucher stays pending, so the
wallet presents it at every visit, and tells the buyer that a spent voucher has not arrived yet.
"""

import json
import shutil
import sys

from outage_cooperative import require_condition, run_main
from wallet_steps import enable_app, get_address, issue_vouchers, start_cutting_proxy

CLAIM_FLIGHT_NUMBER = 2


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    enable_app(cooperative)
    url = issue_vouchers(cooperative, "A", 2, 20)[0]["url"]
    cooperative.run_phone("guest", "init", "office/roster")
    if "--backup" in sys.argv:
        cooperative.run_phone("guest", "voucher", "add", url)
        cooperative.run_phone("guest", "backup", "guest.backup")
        cooperative.run_phone("guest", "voucher", "redeem", get_address(cooperative, "A"), url)
        shutil.rmtree(cooperative.directory / "guest")
        cooperative.run_phone("guest", "restore", "guest.backup")
    else:
        cooperative.run_phone(
            "guest", "voucher", "redeem", start_cutting_proxy(cooperative, "A", CLAIM_FLIGHT_NUMBER), url, check=False
        )
    cooperative.exchange_updates(3)
    if not is_control:
        cooperative.run_office("abandon-log", "A")
    cooperative.run_days(6)
    for _ in range(3):
        cooperative.plug_in("guest", "A", "--refresh")
    total_wh = cooperative.get_wallet_balance("guest")["total_wh"]
    require_condition(total_wh == 20_000, f"total_wh={total_wh}")
    [voucher] = json.loads(cooperative.run_phone("guest", "voucher", "list", "--json").stdout)
    print(f"message={voucher['message']!r}")
    return {"is_pending": False}, {"is_pending": voucher["is_pending"]}


run_main(run_case)
