"""After a winter outage, the first sale ignores a tariff that the phone holds, and the honest host's whole payout is
withheld.

Steps: `pass` is declared out for 39 days, and switched off. Two days later it gets a tariff. (A change of the base
price has the same effect on every charger with a tariff.) After the outage it is switched on, and a member whose phone
shows the new price buys 10 kWh three times. The period is closed. In the control, another phone exchanges updates there
first.

Expected: nothing is withheld, and no alarm names the charger.
Actual: the first sale takes the old price, the next two the new one. The period's whole payout, 25.00, is withheld, and
`misdated_sales` says "1 of its sales have impossible dates or prices. Check its clock and the office's".
"""

import datetime

from calendar_cooperative import require_condition, run_main
from start_time import START_DATE

RUNNING = ["bridge", "mill", "school", "dairy"]


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": [*RUNNING, "pass"]})
    cooperative.write_file("payees.csv", "charger_id,payee\npass,Mountain Inn\n")
    cooperative.run_office("import-chargers", "payees.csv")
    for name in [*RUNNING, "pass"]:
        cooperative.install_charger(name)
    cooperative.top_up("regular", "bridge", 500)
    cooperative.exchange_updates(3)
    first_day, last_day = (START_DATE + datetime.timedelta(days=count) for count in [1, 39])
    cooperative.run_office("outage", "declare", "pass", f"--from={first_day}", f"--to={last_day}")
    cooperative.exchange_updates(1)
    cooperative.stop_server("pass")
    cooperative.advance_clock(2)
    cooperative.run_office("tariff", "set", "mountain", "--price-minor-per-kwh=150", "--payout-minor-per-kwh=100")
    cooperative.run_office("tariff", "assign", "mountain", "pass")
    for _ in range(10):
        cooperative.advance_clock(4)
        cooperative.buy_energy("regular", "bridge")
        cooperative.exchange_updates(2)

    cooperative.start_server("pass")
    cooperative.top_up("regular", "pass", 100)
    if is_control:
        cooperative.plug_in("courier", "pass")
    print(cooperative.run_phone("regular", "price", "pass", "--kwh=10").stdout, end="")
    paid_wh = [cooperative.buy_energy("regular", "pass", 10)["paid_wh"] for _ in range(3)]
    for _ in range(5):
        cooperative.advance_clock(0.5)
        cooperative.exchange_updates(2)

    alarms = [alarm["message"] for alarm in cooperative.list_alarms() if alarm["subject"] == "pass"]
    cooperative.run_office("close-period")
    payout = next(row for row in cooperative.run_office("payouts", "--period=1") if row["charger"] == "pass")
    print(f"paid_wh={paid_wh}", payout, *alarms, sep="\n")
    require_condition(payout["session_count"] == len(paid_wh), f"not every sale is final: payout={payout}")

    def describe_result(withheld_minor, alarm_count):
        return f"withheld_minor={withheld_minor} alarm_count={alarm_count}"

    return describe_result(0, 0), describe_result(payout["withheld_minor"], len(alarms))


run_main(run_case)
