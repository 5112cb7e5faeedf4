"""One entry under a fast clock makes an idle valley's validators fetch all pruned records again, and prune none.

Promise: a charger stays within `disk_budget_bytes`, given backups (docs/reference/charger-configuration.md).

Steps: under 0.5.0, 40 grants are deposited and pruned. All parties are upgraded. `alp`, the only charger of `south`,
makes its last sale with a clock that is a year ahead, which is then corrected. Format 5 is activated. Two intervals
of six weeks pass with backups, and with sales only in `north`. In the control the clock stays right.

Expected, as in 0.5.0: `mill` holds under 30 records. With the bug: it holds every record since the founding.
"""

import os
import time

from old_ledger import NORTH, found_cooperative, pass_snapshot_interval, print_statuses, sell_sessions
from pruning_cooperative import DAY_S, EXECUTABLE, OFFICE, TIMEOUT_S, Cooperative, require_condition, run_script
from pruning_rounds import run_round

MAX_RECORD_COUNT = 30


def sell_under_clock_error(cooperative: Cooperative, charger: str, error_s: int) -> None:
    path, environment = cooperative.directory / "wrong-clock", cooperative.environment
    path.write_text(f"{cooperative.clock_offset_s + error_s:+}\n")
    cooperative.environment = environment | {"FAKETIME_TIMESTAMP_FILE": str(path)}
    cooperative.restart_server(charger)
    cooperative.environment = environment
    cooperative.buy_energy("ben", charger)
    deadline = time.monotonic() + TIMEOUT_S
    while cooperative.get_status(charger)["open_session_count"]:
        require_condition(time.monotonic() < deadline, f"a session is open after timeout_s={TIMEOUT_S}")
        time.sleep(0.05)
    # A close is written with the next contact.
    cooperative.require_plug_in("ben", charger)
    cooperative.restart_server(charger)


def check_pruning(cooperative: Cooperative, is_control: bool):
    cooperative.executable = old_executable = os.environ["COWBRIDGE_0_5_0"]
    found_cooperative(cooperative, {"north": NORTH, "south": ["alp"]}, NORTH)
    result = cooperative.publish_plan({"north": NORTH, "south": NORTH})
    require_condition(result.returncode == 0, "the plan is refused")
    cooperative.top_up_phone("ben", "alp", 50)
    cooperative.buy_energy("ben", "alp", 3)
    for _ in range(40):
        cooperative.top_up_phone("ben", "inn", 1)
        cooperative.buy_energy("ben", "inn")
    for _ in range(2):
        cooperative.buy_energy("ben", "alp", 30)
        sell_sessions(cooperative, 50)
        pass_snapshot_interval(cooperative)
    print_statuses(cooperative, "mill")
    require_condition(cooperative.get_status("mill")["record_count"] < MAX_RECORD_COUNT, "release 0.5.0 has not pruned")

    cooperative.executable = EXECUTABLE
    cooperative.restart_server(OFFICE, *NORTH, "alp")
    for _ in range(4):
        run_round(cooperative, "ben")
    sell_under_clock_error(cooperative, "alp", 0 if is_control else 365 * DAY_S)
    for _ in range(4):
        run_round(cooperative, "ben")
    result = cooperative.run_command("office", "activate-format")
    require_condition(result.returncode == 0 or old_executable == EXECUTABLE, "the activation is refused")
    for _ in range(2):
        cooperative.buy_energy("ben", "inn", 30)
        pass_snapshot_interval(cooperative)
        print_statuses(cooperative, "mill")
    return {"has_pruned": True}, {"has_pruned": cooperative.get_status("mill")["record_count"] < MAX_RECORD_COUNT}


run_script(check_pruning)
