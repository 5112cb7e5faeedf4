"""The alarm asks for `first_entry` if a fast charger dates the former host's sale after the handover.

Promise: O6 and TA6. docs/reference/prices.md says that `misdated_sales` lets the treasurer book what is due for a sale
whose signed date has another host.

Steps: A has a tariff, and its clock is three hours ahead. A member with a right clock buys 100 kWh. An hour later the
clock is set right, and the treasurer enters a new host without `first_entry`. The sale reaches the office afterwards.
The treasurer books what the alarm states for a right driver's clock, or enters `first_entry` if an alarm asks for it,
and closes the period. With `--control` the charger's clock is always right.

Expected: the former host gets 50.00.
"""

import re

from tampering_cooperative import run_main

HOUR_S = 3_600


def run_case(cooperative, is_control):
    def import_host(first_entry, check=True):
        path = cooperative.write_file("hosts.csv", f"charger_id,payee,first_entry\nA,new-host,{first_entry}\n")
        return cooperative.run_office("import-chargers", path, check=check)

    cooperative.clock_errors_s["A"] = 0
    cooperative.advance_clock(0)
    cooperative.found_cooperative({"north": list("ABCD")})
    cooperative.run_office("tariff", "set", "village", "--price-minor-per-kwh=90", "--payout-minor-per-kwh=50")
    cooperative.run_office("tariff", "assign", "village", "A")
    cooperative.top_up("member", "A", 200)
    cooperative.exchange_updates(3, phone="member")
    cooperative.clock_errors_s["A"] = 0 if is_control else 3 * HOUR_S
    cooperative.advance_clock(1)
    first_entry = cooperative.buy_energy("member", "A", 100)["sequence"] + 2
    cooperative.clock_errors_s["A"] = 0
    cooperative.advance_clock(1 / 24)
    import_host("")
    cooperative.run_days(2, 1, 3)
    for alarm in cooperative.list_alarms():
        print(alarm["kind"], alarm["message"])
        if alarm["kind"] == "doubtful_handover" or "first_entry" in alarm["message"]:
            import_host(first_entry)
        elif match := re.search(r"(\d+)\.(\d\d) more if the drivers'.*(--reference=[\w-]+)", alarm["message"]):
            amount = f"--amount-minor={int(match[1] + match[2])}"
            cooperative.run_office("correct-payout", "A", amount, match[3], "--reason=The driver was right")
    cooperative.run_office("close-period")
    print(import_host(first_entry, check=False))
    payouts = cooperative.run_office("payouts", "--period=1")
    return {"host-A": 5_000}, {it["payee"]: it["payable_minor"] for it in payouts if it["payable_minor"]}


run_main(run_case)
