"""A price change during a declared closure withholds the payouts of honest hosts behind the road, and accuses their
clocks.

Steps: all chargers have the guide's night tariff as their default. A road is declared for 100 days, and closes. A day
later the treasurer raises the base price, which makes the office sign every tariff again. (`--tariff`: the treasurer
changes the tariff instead.) No phone crosses the road, so no charger behind it can hear of that. A member there buys 10
kWh every ten days. The road opens, everything becomes final, and the period is closed. In the control no price changes.

Expected: the host behind the road is paid for the sales, and no alarm names the charger.
Actual: the whole payout of 30.00 is withheld, also for the sales of the first 30 days. `misdated_sales` says "3 of its
sales have impossible dates or prices. Check its clock and the office's". With an intact clock, the treasurer cannot
tell this from a tampered charger, and must `release-payout` each charger behind the road.
"""

import datetime
import sys

from calendar_cooperative import OFFICE, require_condition, run_main
from start_time import START_DATE

NORTH, SOUTH = ["bridge", "mill", "school"], ["inn", "quarry", "pass"]
SALE_COUNT = 6


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": NORTH, "south": SOUTH})
    cooperative.write_file("payees.csv", "charger_id,payee\ninn,Mountain Inn\n")
    cooperative.run_office("import-chargers", "payees.csv")

    def set_tariff(price_minor):
        return cooperative.run_office(
            "tariff",
            "set",
            "night",
            f"--price-minor-per-kwh={price_minor}",
            "--payout-minor-per-kwh=50",
            "--window=22:00-06:00,80,50",
        )

    set_tariff(100)
    cooperative.run_office("tariff", "assign", "night", "--default")
    for name in NORTH + SOUTH:
        cooperative.install_charger(name)
    closes, opens = (START_DATE + datetime.timedelta(days=count) for count in [2, 102])
    cooperative.write_file("roads.csv", f"road,valley,closes,opens\nFurka,south,{closes},{opens}\n")
    cooperative.run_office("roads", "import", "roads.csv")
    cooperative.top_up("southerner", "inn", 200)
    cooperative.top_up("northerner", "bridge", 200)
    cooperative.exchange_updates(3)
    cooperative.plug_in("southerner", "inn")

    cooperative.advance_clock(4)
    if "--tariff" in sys.argv and not is_control:
        set_tariff(90)
    elif not is_control:
        cooperative.run_office("set-price", "--currency=CHF", "--price-minor-per-kwh=110", "--payout-minor-per-kwh=50")
    for _ in range(SALE_COUNT):
        cooperative.exchange_updates(1, [OFFICE, *NORTH])
        cooperative.advance_clock(10)
        cooperative.buy_energy("northerner", "bridge", 10)
        cooperative.buy_energy("southerner", "inn", 10)
        cooperative.exchange_updates(1, SOUTH, phone="southerner")
    cooperative.advance_clock(40)
    for _ in range(6):
        cooperative.advance_clock(0.5)
        cooperative.exchange_updates(2)

    alarms = [alarm["message"] for alarm in cooperative.list_alarms() if alarm["subject"] == "inn"]
    cooperative.run_office("close-period")
    payout = next(row for row in cooperative.run_office("payouts", "--period=1") if row["charger"] == "inn")
    print(payout, *alarms, sep="\n")
    require_condition(payout["session_count"] == SALE_COUNT, f"not every sale is final: payout={payout}")

    def describe_result(payable_minor, alarm_count):
        return f"payable_minor={payable_minor} alarm_count={alarm_count}"

    return describe_result(SALE_COUNT * 10 * 50, 0), describe_result(payout["payable_minor"], len(alarms))


run_main(run_case)
