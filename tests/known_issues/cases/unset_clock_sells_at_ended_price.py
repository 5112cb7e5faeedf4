"""A charger without a clock battery bills its only member a price that has ended during a power cut.

Steps: A is off for 9 days. On the fourth of them its price falls from 1.00 to 0.50 by a scheduled change that A knows
(with `--rise` it rises from 0.50 to 1.00). A restarts with a clock before the founding. Nine honest phones without an
account visit it. Its one member then buys 10 kWh on three days in a row. In the control the clock stays right.

Expected: three sessions at the current price. Actual: all three are billed at the ended price.

Cause: crates/core/node/src/node/clock.rs cannot tell this member from one who claims a later date after a short outage.
"""

import sys

from tampering_cooperative import DAY_S, run_main


def set_tariff(cooperative, price_minor, *options):
    rates = [f"--price-minor-per-kwh={price_minor}", f"--payout-minor-per-kwh={price_minor // 2}"]
    cooperative.run_office("tariff", "set", "village", *rates, *options)


def run_case(cooperative, is_control):
    old_price, new_price = (50, 100) if "--rise" in sys.argv else (100, 50)
    cooperative.found_cooperative({"north": list("ABCD")})
    set_tariff(cooperative, old_price)
    cooperative.run_office("tariff", "assign", "village", "A")
    set_tariff(cooperative, new_price, f"--effective={cooperative.format_date(14)}")
    cooperative.top_up("member", "A", 100)
    cooperative.run_days(10)
    cooperative.stop_server("A")
    cooperative.advance_clock(9)
    cooperative.clock_errors_s["A"] = 0 if is_control else -3_650 * DAY_S
    cooperative.advance_clock(0)
    cooperative.start_server("A")
    for index in range(9):
        cooperative.create_phone(f"visitor-{index}")
        cooperative.plug_in(f"visitor-{index}", "A")
    for _ in range(3):
        result = cooperative.plug_in("member", "A", "--kwh=10", "--max-price-minor-per-kwh=100")
        print("sold" if result.get("receipt") else result)
        cooperative.run_days(1, 1)
    cooperative.run_days(4)
    costs_minor = [it["cost_minor"] for it in cooperative.get_statement("member")["sessions"]]
    print(f"alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    return {"costs_minor": [10 * new_price] * 3}, {"costs_minor": costs_minor}


run_main(run_case)
