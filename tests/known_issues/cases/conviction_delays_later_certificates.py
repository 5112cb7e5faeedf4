"""After one conviction, five idle weeks make a healthy valley's next sale wait weeks or months for its certificate.

Promise: a valley that sells gets a checkpoint about twice a day (docs/reference/finality.md).

Steps: `alp` forks its log, each branch reaches two validators, and it is convicted; `--retire` also retires it. All
that can be final is certified. Nothing is sold until `SALE_ROUND`, while a phone visits every charger in every
round. Then `inn` sells once. `home` holds `north` as certified, and gets no statements. The control omits the fork.

Expected: the sale is final at `home` within four rounds.
"""

import shutil
import sys

from old_ledger import NORTH
from pruning_cooperative import OFFICE, ROUND_S, require_condition, run_script
from pruning_rounds import run_round

SALE_ROUND = 170
MAX_DELAY_ROUNDS = 4


def convict_charger(cooperative):
    cooperative.kill_server("alp")
    ignored = shutil.ignore_patterns("*.sock", "socket", "binding*")
    shutil.copytree(cooperative.directory / "alp", cooperative.directory / "copy", ignore=ignored)
    cooperative.start_server("alp", "copy")
    for phone, server in [("eva", "copy"), ("ida", "alp")]:
        cooperative.create_driver(phone, "alp", 20)
        cooperative.buy_energy(phone, server)
    cooperative.kill_server("copy", "alp")
    cooperative.carry_updates("eva", NORTH[:2])
    cooperative.carry_updates("ida", NORTH[2:])
    for _ in range(2):
        run_round(cooperative, "ben")
    require_condition(cooperative.get_status("mill")["convicted"] == ["alp"], "mill has not convicted alp")
    if "--retire" in sys.argv:
        cooperative.require_command("office", "retire", "alp", "--destroyed", "--grace-days=3")
        run_round(cooperative, "ben")


def check_behaviour(cooperative, is_control):
    north = [*NORTH, "alp"]
    cooperative.create_cooperative({"north": north})
    cooperative.require_command("office", "validators", "automatic", "off")
    cooperative.start_server(*north, OFFICE)
    cooperative.create_driver("ben", "inn", 50)
    run_round(cooperative, "ben")
    cooperative.enroll_charger("home", "--valley=south", "--latitude=48", "--longitude=8")
    cooperative.set_configuration("home", "valley_states", '{ north = "certified" }')
    cooperative.start_server("home")
    for _ in range(2):
        run_round(cooperative, "ben")

    def count_final_entries(name):
        return cooperative.get_status(name)["final_entry_count"]

    def measure_delay_rounds():
        old_counts = {name: count_final_entries(name) for name in ["inn", "home"]}
        cooperative.buy_energy("ben", "inn")
        for round_count in range(1, 300):
            run_round(cooperative, "ben", [name for name in north if name in cooperative.processes])
            require_condition(
                count_final_entries("inn") > old_counts["inn"] or round_count < MAX_DELAY_ROUNDS,
                "the sale is not final at inn",
            )
            # `home` would otherwise finalize by the statements of the validators of `north`.
            for path in (cooperative.directory / "ben").glob("relay-statements*"):
                path.unlink()
            cooperative.require_plug_in("ben", "home")
            if count_final_entries("home") > old_counts["home"]:
                return round_count
        return 300

    first_delay_rounds = measure_delay_rounds()
    require_condition(first_delay_rounds <= MAX_DELAY_ROUNDS, f"first_delay_rounds={first_delay_rounds}")
    if not is_control:
        convict_charger(cooperative)
    while cooperative.clock_offset_s < SALE_ROUND * ROUND_S:
        cooperative.advance_clock(ROUND_S)
        cooperative.carry_updates("ben", [name for name in cooperative.processes if name != OFFICE])
    delay_rounds = measure_delay_rounds()
    require_condition(cooperative.get_valley_status("home", "north")["state"] == "certified", "home has promoted north")
    print(f"first_delay_rounds={first_delay_rounds} delay_rounds={delay_rounds}")
    return {"is_timely": True}, {"is_timely": delay_rounds <= MAX_DELAY_ROUNDS}


run_script(check_behaviour)
