"""A valley whose validators write successor logs counts as cut off although they sign daily, so a retirement there
waits.

Steps: seven validators stand in two valleys. The logs of A, B and C in `north` are abandoned, and their successors run.
D, in `north`, is destroyed. For 80 days `south` sells, and `north` is out of season, but phones visit it every other
day, and its validators sign. `--control` abandons no log.

Expected: the member's 99 kWh at D are replaced after 30 days.
Actual: D is never retired, and `retirement_delayed` says that it "waits for an update from its valley".
"""

from outage_cooperative import run_main


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD"), "south": list("EFG")})
    cooperative.top_up("commuter", "E", 200)
    cooperative.top_up("resident", "D", 100)
    cooperative.buy_energy("resident", "D")
    cooperative.exchange_updates(3)
    for name in "" if is_control else "ABC":
        cooperative.run_office("abandon-log", name)
    cooperative.run_days(4)
    cooperative.destroy_charger("D")

    replaced_wh = 0
    while cooperative.get_day() < 84 and replaced_wh == 0:
        cooperative.buy_energy("commuter", "E")
        cooperative.run_days(2, round_count=1)
        grants = cooperative.get_statement("resident")["grants"]
        replaced_wh = sum(grant["amount_wh"] for grant in grants if grant["kind"] == "replacement")
    print(
        f"day={cooperative.get_day()} "
        f"alarms={[it for it in cooperative.list_alarms() if it['kind'] == 'retirement_delayed']}"
    )
    return {"replaced_wh": 99_000}, {"replaced_wh": replaced_wh}


run_main(run_case)
