"""After a long closure, a lagging charger's report returns the driver's older payments to the wallet's balance.

Steps:
1. A driver has 1,000 kWh at the charger `a`, and 10 kWh at `b`. No phone leaves `a` for 110 days, in which the driver
   buys 1 kWh there three times a day.
2. Five days after the last purchase, the driver visits the chargers `b`, `c` and `d`, which have heard nothing of that.
With --control the closure lasts 40 days.

Expected: the wallet shows 679 kWh after each visit, as it did before them.
Actual: it shows 844 kWh after the first visit to each of the three, although it holds the receipts of all 330 payments.
A later contact corrects that, and the next lagging charger raises it again.
"""

from limit_cooperative import require_condition, run_main

CHARGERS = ["a", "b", "c", "d"]
DAILY_PURCHASE_COUNT = 3


def run_case(cooperative, is_control):
    cooperative.use_fake_clock()
    cooperative.found_cooperative({"north": CHARGERS})
    cooperative.run_office("mirror", "mirror")
    for name in CHARGERS:
        cooperative.install_charger(name)
    cooperative.top_up("phone", "a", 1_000)
    cooperative.run_phone("phone", "usual-chargers", "a")
    cooperative.top_up("phone", "b", 10)
    cooperative.buy_energy("phone", "a")
    cooperative.exchange_updates(4)
    for name in ("a", "b"):
        cooperative.plug_in("phone", name)
    day_count = 40 if is_control else 110
    for _ in range(day_count):
        cooperative.advance_clock(1)
        for _ in range(DAILY_PURCHASE_COUNT):
            cooperative.buy_energy("phone", "a")
    total_wh = 1_000 * (1_009 - day_count * DAILY_PURCHASE_COUNT)
    require_condition(cooperative.get_balance("phone")["total_wh"] == total_wh, "the balance is wrong at the issuer")
    cooperative.advance_clock(5)
    totals_wh = []
    for name in CHARGERS[1:]:
        require_condition(
            cooperative.plug_in("phone", name, "--refresh").get("is_synced"), f"the contact with {name} has failed"
        )
        totals_wh.append(cooperative.get_balance("phone")["total_wh"])
    return f"totals_wh={[total_wh] * 3}", f"totals_wh={totals_wh}"


run_main(run_case)
