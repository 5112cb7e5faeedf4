"""A late sale is booked at the date that its driver has signed, if the charger's is impossible.

Promise: TA6, and docs/reference/prices.md: the books use the signed date if the charger's is impossible.

Steps: the payout rises from 0.50 to 0.60 on day 5. On day 10 a member gets credit at `pass`, whose clock is a week
behind, and buys 100 kWh with a right clock. `pass` is destroyed and retired. The member brings the sale afterwards, and
the treasurer accepts it, closes the period and releases whatever is withheld. With `--control` the sale becomes final
before the retirement, under the same clocks.

Expected: the session is dated on day 10, and the host gets 60.00.
"""

from tampering_cooperative import DAY_S, OFFICE, require_condition, run_main


def run_case(cooperative, is_control):
    cooperative.clock_errors_s["pass"] = 0
    cooperative.advance_clock(0)
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.install_charger("pass", "--valley=north")
    cooperative.run_office("import-chargers", cooperative.write_file("hosts.csv", "charger_id,payee\npass,Inn\n"))
    rates = ["--price-minor-per-kwh=100", "--payout-minor-per-kwh=60"]
    cooperative.run_office("set-price", "--currency=CHF", *rates, f"--effective={cooperative.format_date(5)}")
    cooperative.run_days(10, 5)
    cooperative.clock_errors_s["pass"] = -7 * DAY_S
    cooperative.advance_clock(0)
    cooperative.top_up("member", "pass", 200)
    cooperative.buy_energy("member", "pass", 100)
    cooperative.plug_in("member", "pass")
    if is_control:
        cooperative.exchange_updates(4, phone="member")
    cooperative.stop_server("pass")
    cooperative.run_office("retire", "pass", "--destroyed", "--grace-days=0")
    cooperative.run_days(6)
    cooperative.plug_in("member", OFFICE)
    cooperative.run_days(2, phone="member")
    print(cooperative.run_office("late-sales"))
    cooperative.run_office("late-sales", "accept-all", check=False)
    require_condition(cooperative.get_statement("member")["sessions"], "the office has not booked the sale")
    print([alarm["message"] for alarm in cooperative.list_alarms()])
    cooperative.run_office("close-period")
    cooperative.run_office("release-payout", "pass", check=False)
    payouts = [it for period in [1, 2] for it in cooperative.run_office("payouts", f"--period={period}")]
    print(payouts)
    return {"payable_minor": 6_000}, {"payable_minor": sum(it["payable_minor"] for it in payouts)}


run_main(run_case)
