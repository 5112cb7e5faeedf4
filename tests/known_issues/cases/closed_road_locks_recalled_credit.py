"""While a declared road suspends finality, the office goes on recalling drivers' credit, which is then unusable for the
season.

Steps: seven chargers, and a road with a season, declared by the guide. Below 69 chargers a side is always too small, so
every valley waits. Two weeks into the closure, a member on the office's side buys 150 kWh. With default settings, their
phone is online daily, as the app is, and they charge 5 to 15 kWh a day at three usual chargers, topping up below 50
kWh. After 30 days they give up the reserve (`reserve keep --none`), and ask every charger of the valley for all that is
left, on three days. In the control, phones cross the road.

Expected: the member can spend all credit that is not in transit between chargers.
Actual: 35 kWh cannot be spent until the road opens, five months later. The wallet shows them as its reserve, and the
office grants none of it. In a variant of 60 closed days, 60 kWh were locked, and the member got 64% of the requested
energy instead of 100%.
"""

import datetime
import random

from calendar_cooperative import OFFICE, require_condition, run_main
from start_time import START_DATE

NORTH, SOUTH = ["home", "work", "school", "dairy"], ["inn", "quarry", "pass"]
TOP_UP_KWH = 150


def top_up_member(cooperative, is_new=False):
    cooperative.reference_count += 1
    cooperative.run_phone("member", "top-up", "request", f"--kwh={TOP_UP_KWH}", "--output=request")
    if is_new:
        cooperative.run_office("enroll-driver", "request")
    reference = f"--reference=R{cooperative.reference_count}"
    cooperative.run_office("top-up", "request", f"--kwh={TOP_UP_KWH}", reference, "--output=answer")
    cooperative.run_phone("member", "top-up", "apply", "answer")


def contact_office(cooperative):
    """Does what the app does whenever it is online."""
    for name in ["request", "answer"]:
        (cooperative.directory / name).unlink(missing_ok=True)
    cooperative.run_phone("member", "reserve", "request", "--output=request", check=False)
    if (cooperative.directory / "request").exists():
        cooperative.run_office("grant-reserve", "request", "--output=answer")
    if (cooperative.directory / "answer").exists():
        cooperative.run_phone("member", "reserve", "apply", "answer")
    cooperative.plug_in("member", OFFICE)


def request_energy(cooperative, charger, energy_kwh):
    """Returns the paid Wh."""
    return (cooperative.plug_in("member", charger, f"--kwh={energy_kwh}").get("receipt") or {}).get("paid_wh", 0)


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": NORTH, "south": SOUTH})
    for name in NORTH + SOUTH:
        cooperative.install_charger(name)
    closes, opens = (START_DATE + datetime.timedelta(days=count) for count in [2, 180])
    cooperative.write_file("roads.csv", f"road,valley,closes,opens\nFurka,south,{closes},{opens}\n")
    print(cooperative.run_command("office", "roads", "import", "roads.csv").stdout, end="")
    cooperative.top_up("neighbour", "dairy", 100)
    cooperative.buy_energy("neighbour", "dairy")
    cooperative.exchange_updates(4)
    servers = [OFFICE, *NORTH, *(SOUTH if is_control else [])]
    for _ in range(8):
        cooperative.advance_clock(2)
        cooperative.buy_energy("neighbour", "dairy")
        cooperative.exchange_updates(1, servers)

    cooperative.run_phone("member", "init", "office/roster", "--usual-chargers=home,work,school")
    top_up_member(cooperative, is_new=True)
    generator, requested_wh, spent_wh = random.Random(1), 0, 0
    for _ in range(30):
        cooperative.advance_clock(1)
        contact_office(cooperative)
        if cooperative.get_balance("member")["total_wh"] < 50_000:
            top_up_member(cooperative)
        charger, energy_kwh = generator.choice(3 * ["home"] + 2 * ["work"] + ["school"]), generator.randint(5, 15)
        requested_wh += 1000 * energy_kwh
        spent_wh += request_energy(cooperative, charger, energy_kwh)
        cooperative.exchange_updates(2 if is_control else 1, servers)
    print(f"served_wh={spent_wh} of requested_wh={requested_wh}")
    require_condition(spent_wh > 0, "the member has bought nothing")

    cooperative.run_phone("member", "reserve", "keep", "--none")
    for _ in range(3):
        cooperative.advance_clock(1)
        cooperative.exchange_updates(3, servers)
        contact_office(cooperative)
        spent_wh += sum(request_energy(cooperative, name, 500) for name in servers[1:])
    balance, bought_wh = cooperative.get_balance("member"), 1000 * TOP_UP_KWH * (cooperative.reference_count - 1)
    print(f"bought_wh={bought_wh} spent_wh={spent_wh} balance={balance}")
    locked_wh = bought_wh - spent_wh - sum(transfer["amount_wh"] for transfer in balance["in_transit"])
    return "locked_wh=0", f"locked_wh={locked_wh}"


run_main(run_case)
