"""After five idle weeks, a healthy valley's next sale waits weeks or months for its certificate.

Promise: a valley that sells gets a checkpoint about twice a day (docs/reference/finality.md).

Steps: `north` sells in its first days, and all of that is certified within a round. `home` holds `north` as
certified, and gets no statements. Nothing is sold until `SALE_ROUND`, while a phone visits every charger once a
week. Then `inn` sells once, and the phone visits in every round. In the control it always does, so the first
snapshot is certified in round 72, before the pacing starts.

Expected: the sale is final at `home` within four rounds.
"""

from old_ledger import NORTH
from pruning_cooperative import OFFICE, ROUND_S, require_condition, run_script
from pruning_rounds import run_round

SALE_ROUND = 86
VISIT_INTERVAL_ROUNDS = 14
MAX_DELAY_ROUNDS = 4


def check_behaviour(cooperative, is_control):
    north = NORTH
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
    for _ in range(2):
        run_round(cooperative, "ben")
    while cooperative.clock_offset_s < SALE_ROUND * ROUND_S:
        cooperative.advance_clock(
            ROUND_S
            if is_control
            else min(VISIT_INTERVAL_ROUNDS * ROUND_S, SALE_ROUND * ROUND_S - cooperative.clock_offset_s)
        )
        cooperative.carry_updates("ben", [name for name in cooperative.processes if name != OFFICE])
    delay_rounds = measure_delay_rounds()
    require_condition(cooperative.get_valley_status("home", "north")["state"] == "certified", "home has promoted north")
    print(f"first_delay_rounds={first_delay_rounds} delay_rounds={delay_rounds}")
    return {"is_timely": True}, {"is_timely": delay_rounds <= MAX_DELAY_ROUNDS}


run_script(check_behaviour)
