"""Once a valley's only charger is convicted, no charger that applies that valley prunes a later record.

Promise: CHANGELOG.md, "A valley without a charger in service stops no pruning".

Steps: `alp`, the only charger of `south`, is copied, forks its log, is convicted, and is switched off. `north` goes on
selling for four intervals of snapshots with 12 top-ups each. The control also retires `alp`.

Expected: `mill` prunes the deposited grants, and ends with fewer than 36 records.
Before the fix: it keeps every record since the last snapshot of `south`. No alarm asks the treasurer to retire `alp`.
"""

import json
import shutil

from old_ledger import NORTH, found_cooperative, list_running_chargers
from pruning_cooperative import OFFICE, require_condition, run_script
from pruning_rounds import run_round, sign_watermark

TOP_UP_COUNT = 12


def run_interval(cooperative, sellers):
    for _ in range(TOP_UP_COUNT):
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


def convict_charger(cooperative):
    cooperative.kill_server("alp")
    ignored = shutil.ignore_patterns("*.sock", "socket", "binding*")
    shutil.copytree(cooperative.directory / "alp", cooperative.directory / "copy", ignore=ignored)
    cooperative.start_server("alp", "copy")
    cooperative.create_driver("eva", "alp", 20)
    cooperative.buy_energy("eva", "copy")
    cooperative.buy_energy("ben", "alp")
    cooperative.carry_updates("eva", NORTH)
    cooperative.kill_server("copy", "alp")
    run_round(cooperative, "ben")
    require_condition(cooperative.get_status("mill")["convicted"] == ["alp"], "mill has not convicted alp")


def check_behaviour(cooperative, is_control):
    found_cooperative(cooperative, {"north": NORTH, "south": ["alp"]}, NORTH)
    cooperative.publish_plan({"north": NORTH, "south": NORTH})
    cooperative.top_up_phone("ben", "alp", 50)
    run_interval(cooperative, ["inn", "alp"])
    convict_charger(cooperative)
    if is_control:
        cooperative.require_command("office", "retire", "alp", "--destroyed", "--grace-days=3")
    record_counts = []
    for _ in range(4):
        run_interval(cooperative, ["inn"])
        record_counts.append(cooperative.get_status("mill")["record_count"])
    alarms = json.loads(cooperative.run_command("office", "alarms", "--json").stdout)["alarms"]
    print(f"record_counts={record_counts} alarms={[alarm['kind'] for alarm in alarms]}")
    return {"is_bounded": True}, {"is_bounded": record_counts[-1] < 3 * TOP_UP_COUNT}


run_script(check_behaviour)
