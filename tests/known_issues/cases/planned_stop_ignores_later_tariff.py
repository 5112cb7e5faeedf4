"""A planned stop stays `funded` after the wallet has heard of a higher price, and then sells a third less.

Steps: a member with 100 kWh at A plans 30 kWh at C in ten days. The office then gives C a tariff of 1.5 times the base
price. The wallet hears of it within two days, and visits two chargers every second day. `--control` signs the tariff,
and lets the wallet hear of it, before the plan. With `--same-day`, the tariff is known before the plan, and starts at
08:00 on the stop's day.

Expected: the stop sells 30 kWh, or its outlook is not `funded`. Actual: it is `funded`, and sells 20 kWh; 69 kWh stay
at A.
"""

import sys

from outage_cooperative import require_condition, run_main
from wallet_steps import list_plans, set_tariff


def run_case(cooperative, is_control):
    cooperative.environment["TZ"] = "UTC"
    cooperative.found_cooperative({"north": list("ABCD")})
    # The next noon in UTC, so that the stop follows the start of the tariff.
    cooperative.advance_clock(1)
    cooperative.top_up("member", "A", 100)
    cooperative.exchange_updates(2)
    cooperative.buy_energy("member", "A", 1)
    date = cooperative.format_date(10)

    def assign_tariff(*options):
        set_tariff(cooperative, "fast", 150)
        cooperative.run_office("tariff", "assign", "fast", "C", *options)

    is_same_day = "--same-day" in sys.argv and not is_control
    if is_control or is_same_day:
        assign_tariff(*([f"--effective={date}T08:00"] if is_same_day else []))
    cooperative.exchange_updates(3)
    cooperative.plug_in("member", "B", "--refresh")
    cooperative.run_phone("member", "plan", "C", "--kwh=30", f"--date={date}")
    cooperative.plug_in("member", "A")
    if not is_control and not is_same_day:
        assign_tariff()
    for _ in range(5):
        cooperative.run_days(2, round_count=3)
        cooperative.plug_in("member", "A")
        cooperative.plug_in("member", "B", "--refresh")
    require_condition(
        "1.50" in cooperative.run_phone("member", "price", "C").stdout, "the wallet does not show the tariff of C"
    )
    [stop] = list_plans(cooperative, "member")
    receipt = cooperative.plug_in("member", "C", "--kwh=30")["receipt"]
    sold_wh = receipt["limit_wh"] if receipt else 0
    print(f"outlook={stop['outlook']} sold_wh={sold_wh}")
    return 30_000, sold_wh if stop["outlook"] == "funded" or is_control else 30_000


run_main(run_case)
