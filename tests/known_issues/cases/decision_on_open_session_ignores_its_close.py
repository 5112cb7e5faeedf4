"""The treasurer's decision on an open session with two dates follows that session's close.

Promise: TA6 (a host gets their rate for each kWh delivered), and docs/reference/hosts.md (what a close returns is
deducted from the host).

Steps: the payout rises from 0.50 to 0.60 on day 5. On day 10 the clock of `pass` is a week behind. A member with a
right clock pays for 100 kWh, takes 1 kWh, and carries the payment to the office. The close waits for the next visitor.
The treasurer books what `misdated_sales` states for a right driver's clock. With `--control` the close arrives first.

Expected: the host gets 0.60.
"""

import re

from station import Station, wait_until
from tampering_cooperative import DAY_S, OFFICE, require_condition, run_main

VALIDATORS = ["A", "B", "C", "D"]


def book_stated_amounts(cooperative):
    for alarm in cooperative.list_alarms():
        if match := re.search(r"(\d+)\.(\d\d) more if the drivers'.*(--reference=[\w-]+)", alarm["message"]):
            print(alarm["message"])
            amount = f"--amount-minor={int(match[1] + match[2])}"
            cooperative.run_office("correct-payout", "pass", amount, match[3], "--reason=The driver was right")


def run_case(cooperative, is_control):
    cooperative.clock_errors_s["pass"] = 0
    cooperative.advance_clock(0)
    cooperative.found_cooperative({"north": VALIDATORS})
    cooperative.install_charger("pass", "--valley=north")
    cooperative.run_office("import-chargers", cooperative.write_file("hosts.csv", "charger_id,payee\npass,Inn\n"))
    rates = ["--price-minor-per-kwh=100", "--payout-minor-per-kwh=60"]
    cooperative.run_office("set-price", "--currency=CHF", *rates, f"--effective={cooperative.format_date(5)}")
    cooperative.top_up("member", "pass", 200)
    cooperative.exchange_updates(3, phone="member")
    cooperative.run_days(10, 5)
    cooperative.clock_errors_s["pass"] = -7 * DAY_S
    cooperative.advance_clock(0)
    station = Station(cooperative, "pass")
    station.report_status("Available")
    result = cooperative.plug_in("member", "pass", "--kwh=100", "--connector=1")
    require_condition(result.get("receipt"), f"the sale has failed: {result}")
    station.start_transaction()
    station.stop_transaction(1_000)

    def is_closed():
        cooperative.plug_in("member", "pass")
        return cooperative.get_charger_status("pass")["last_entry"] > result["receipt"]["sequence"]

    if is_control:
        wait_until("the close is written", is_closed)
    cooperative.exchange_updates(4, [*VALIDATORS, OFFICE], phone="member")
    require_condition(cooperative.get_statement("member")["sessions"], "the office has not booked the payment")
    book_stated_amounts(cooperative)
    wait_until("the close is written", is_closed)
    cooperative.exchange_updates(4, phone="member")
    book_stated_amounts(cooperative)
    return {"Inn": 60}, {it["payee"]: it["payable_minor"] for it in cooperative.run_office("payouts")}


run_main(run_case)
