"""`first_entry` moves a sale with two dates to the new host together with its deduction.

Promise: O6 and TA6: a former host keeps only the entries before `first_entry`, and each host gets the sale's payout.

Steps: the payout rises from 0.50 to 0.60 on day 5. On day 10 A changes hands, and a member whose phone is a week behind
buys 100 kWh. The office deducts 10.00. The treasurer then enters the handover with `first_entry`, books the 10.00 that
`misdated_sales` states for a right charger clock, and closes the period. With `--control` the handover is entered
before the sale.

Expected: the new host gets 60.00, and the former one nothing.
"""

import re

from tampering_cooperative import DAY_S, run_main


def run_case(cooperative, is_control):
    def import_host():
        path = cooperative.write_file("hosts.csv", "charger_id,payee,first_entry\nA,new-host,0\n")
        cooperative.run_office("import-chargers", path)

    cooperative.found_cooperative({"north": list("ABCD")})
    rates = ["--price-minor-per-kwh=100", "--payout-minor-per-kwh=60"]
    cooperative.run_office("set-price", "--currency=CHF", *rates, f"--effective={cooperative.format_date(5)}")
    cooperative.top_up("member", "A", 200)
    cooperative.exchange_updates(3, phone="member")
    cooperative.run_days(10, 5)
    if is_control:
        import_host()
    cooperative.clock_errors_s["member"] = -7 * DAY_S
    cooperative.advance_clock(0.1)
    cooperative.buy_energy("member", "A", 100)
    cooperative.run_days(2, 1, 3)
    if not is_control:
        import_host()
    for alarm in cooperative.list_alarms():
        print(alarm["message"])
        if match := re.search(r"due (\d+)\.(\d\d) more if the charger's.*(--reference=[\w-]+)", alarm["message"]):
            amount = f"--amount-minor={int(match[1] + match[2])}"
            cooperative.run_office("correct-payout", "A", amount, match[3], "--reason=The charger was right")
    cooperative.run_office("close-period")
    payouts = cooperative.run_office("payouts", "--period=1")
    return {"new-host": 6_000}, {it["payee"]: it["payable_minor"] for it in payouts if it["payable_minor"]}


run_main(run_case)
