"""After `takes_earnings`, the deduction of a sale with two dates follows from the new host's rate.

Promise: TA6, and docs/reference/prices.md: `takes_earnings` moves rates with the sales, and a sale with two dates earns
the lower of their payouts.

Steps: the host of A and B gets an own rate of 0.90 on day 5. On day 10 a member whose phone is a week behind buys 100
kWh at A, and the office deducts 40.00. The treasurer finds that A belongs to Inn, which has the base payout of 0.50 at
both dates, and imports that with `takes_earnings`. With `--control` the phone's clock is right.

Expected: Inn earns 50.00.
"""

from tampering_cooperative import DAY_S, run_main


def run_case(cooperative, is_control):
    def import_host(row):
        path = cooperative.write_file("hosts.csv", f"charger_id,payee,takes_earnings\n{row}\n")
        cooperative.run_office("import-chargers", path)

    cooperative.found_cooperative({"north": list("ABCD")})
    import_host("B,host-A,")
    cooperative.top_up("member", "A", 200)
    cooperative.run_days(5, 5)
    cooperative.run_office("tariff", "set-host-rate", "host-A", "--payout-minor-per-kwh=90")
    cooperative.run_days(5, 5, phone="member")
    cooperative.clock_errors_s["member"] = 0 if is_control else -7 * DAY_S
    cooperative.advance_clock(0.1)
    cooperative.buy_energy("member", "A", 100)
    cooperative.run_days(2, 1, 3)
    import_host("A,Inn,yes")
    print([alarm["message"] for alarm in cooperative.list_alarms()])
    cooperative.run_office("close-period")
    payouts = cooperative.run_office("payouts", "--period=1")
    return {"Inn": 5_000}, {it["payee"]: it["payable_minor"] for it in payouts if it["payable_minor"]}


run_main(run_case)
