"""A seasonal charger must refuse a voucher that was blocked while it was off, although its neighbours prune.

Steps: `alp`, the only charger of `south`, knows a batch of vouchers, and is switched off. The office blocks the
batch, and every other charger receives that. After three intervals of snapshots `alp` is switched on, and a phone
makes five trips between it and its validators, but none to the office. A guest presents a blocked voucher. With
`--control` no charger has a small disk budget, so none prunes.

Expected: the voucher is refused.
"""

import json

from old_ledger import NORTH, found_cooperative, issue_vouchers, list_running_chargers
from pruning_cooperative import OFFICE, run_script
from pruning_rounds import run_round, sign_watermark


def run_interval(cooperative, sellers):
    for _ in range(12):
        cooperative.top_up_phone("ben", "inn", 1)
        cooperative.buy_energy("ben", "inn")
    cooperative.carry_updates("ben", [OFFICE])
    sign_watermark(cooperative, "ben")
    for index in range(20):
        for name in sellers:
            cooperative.buy_energy("ben", name)
        if index >= 17:
            cooperative.restart_server(*list_running_chargers(cooperative))
        run_round(cooperative, "ben")


def check_behaviour(cooperative, is_control):
    found_cooperative(cooperative, {"north": NORTH, "south": ["alp"]}, [] if is_control else NORTH)
    cooperative.publish_plan({"north": NORTH, "south": NORTH})
    cooperative.top_up_phone("ben", "alp", 50)
    voucher = issue_vouchers(cooperative, "alp")[0]
    run_interval(cooperative, ["inn", "alp"])
    cooperative.kill_server("alp")
    cooperative.require_command("office", "vouchers", "block", voucher["serial"].split("-")[0])
    cooperative.create_driver("eva", "alp", 20)
    for _ in range(3):
        run_interval(cooperative, ["inn"])
    cooperative.start_server("alp")
    cooperative.create_phone("local")
    for _ in range(5):
        run_round(cooperative, "local", [*NORTH, "alp"])
    cooperative.create_phone("guest")
    cooperative.require_command("phone", "-d", "guest", "voucher", "add", voucher["url"])
    output = json.loads(cooperative.plug_in("guest", "alp", "--kwh=1").stdout or "{}")
    return {"is_redeemed": False}, {"is_redeemed": bool(output.get("receipt"))}


run_script(check_behaviour)
