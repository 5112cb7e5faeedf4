"""While a declared road suspends finality, the wallet promises a planned stop, and moves credit that then arrives
months later.

Steps: seven chargers, and a road with a season of six months. `roads import` says that every valley waits for finality.
Three weeks into the closure, a member on the office's side tops up 40 kWh at `home`, exchanges updates with the office,
and plans 30 kWh at `work` in ten days. They follow the wallet's advice and plug in at `home`. Phones visit that side's
chargers and the office daily. In the control, phones cross the road.

Expected: the stop gets 30 kWh, or the plan fails and the credit stays usable at `home`.
Actual: the plan succeeds: "30 kWh is expected at work by" a date five days later. The stop is refused, and `home` sells
only 10 kWh. The 30 kWh are in transit until the road opens. A member who charges daily gets the same promise in the
first ten days.
"""

import datetime

from calendar_cooperative import OFFICE, run_main
from start_time import START_DATE

NORTH, SOUTH = ["home", "work", "school", "dairy"], ["inn", "quarry", "pass"]


def format_date(day_count):
    return (START_DATE + datetime.timedelta(days=day_count)).isoformat()


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": NORTH, "south": SOUTH})
    for name in NORTH + SOUTH:
        cooperative.install_charger(name)
    cooperative.write_file("roads.csv", f"road,valley,closes,opens\nFurka,south,{format_date(2)},{format_date(180)}\n")
    print(cooperative.run_command("office", "roads", "import", "roads.csv").stdout, end="")
    cooperative.top_up("neighbour", "dairy", 100)
    cooperative.buy_energy("neighbour", "dairy")
    cooperative.exchange_updates(4)
    servers = [OFFICE, *NORTH, *(SOUTH if is_control else [])]

    def run_days(step_count, step_days):
        for _ in range(step_count):
            cooperative.advance_clock(step_days)
            cooperative.buy_energy("neighbour", "dairy")
            cooperative.exchange_updates(2, servers)

    run_days(8, 3)
    cooperative.top_up("member", "home", 40)
    cooperative.plug_in("member", OFFICE)
    plan = cooperative.run_phone("member", "plan", "work", "--kwh=30", f"--date={format_date(34)}", check=False)
    print(plan.stdout + plan.stderr, end="")
    cooperative.plug_in("member", "home")
    run_days(10, 1)

    outcomes = [cooperative.plug_in("member", name, f"--kwh={kwh}") for name, kwh in [("work", 30), ("home", 40)]]
    stop_wh, home_wh = ((outcome.get("receipt") or {}).get("paid_wh", 0) for outcome in outcomes)
    print(f"refusal={outcomes[0].get('refusal')} balance={cooperative.get_balance('member')}")
    is_correct = stop_wh + home_wh == 40_000 and (stop_wh == 30_000 or plan.returncode != 0 and not is_control)
    expected = "the stop gets 30 kWh, or the plan fails and all 40 kWh stay usable"
    return expected, expected if is_correct else f"plan_exit_code={plan.returncode} stop_wh={stop_wh} home_wh={home_wh}"


run_main(run_case)
