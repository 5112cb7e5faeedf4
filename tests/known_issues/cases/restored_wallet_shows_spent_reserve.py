"""A wallet that lacks more than 256 of its grants shows a reserve that its driver has spent, whatever chargers it
visits.

Steps, with four chargers that hold every record and every final entry:
1. A driver writes a backup. On each of five days they buy 100 kWh, of which the wallet keeps 90 in the reserve, draw
   the reserve to the charger `a`, and charge 100 kWh there.
2. They buy 1 kWh at `a` 256 times and charge it, and then buy another 100 kWh with a reserve of 90.
3. They restore the backup, and visit all chargers three times, but not the office.
With --control step 2 has 200 top-ups of 1 kWh.

Expected: the restored wallet shows the 100 kWh that the books have.
Actual: it shows 550 kWh, with a reserve of 540 kWh. Only an answer of the office corrects that.
"""

import datetime

from limit_cooperative import require_condition, run_main

CHARGERS = ["a", "b", "c", "d"]
DAILY_KWH, RESERVE_KWH = 100, 90


def buy_credit(cooperative):
    cooperative.reference_count += 1
    cooperative.run_phone("phone", "reserve", "keep", f"--kwh={RESERVE_KWH}")
    cooperative.run_phone("phone", "top-up", "request", f"--kwh={DAILY_KWH}", "--output=request")
    options = [f"--kwh={DAILY_KWH}", f"--reference=R{cooperative.reference_count}", "--output=answer"]
    cooperative.run_office("top-up", "request", *options)
    cooperative.run_phone("phone", "top-up", "apply", "answer")
    balance = cooperative.get_balance("phone")
    require_condition(balance["total_wh"] == 1_000 * DAILY_KWH and balance["reserve_wh"] > 0, f"balance={balance}")


def spend_credit(cooperative):
    stop_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=4, seconds=cooperative.clock_offset_s)
    cooperative.run_phone("phone", "plan", "a", f"--kwh={DAILY_KWH}", f"--date={stop_time:%Y-%m-%dT%H:%M}", check=False)
    cooperative.run_phone("phone", "reserve", "request", "--output=request")
    cooperative.run_office("grant-reserve", "request", "--output=answer")
    cooperative.run_phone("phone", "reserve", "apply", "answer")
    require_condition(
        cooperative.buy_energy("phone", "a", DAILY_KWH)["paid_wh"] == 1_000 * DAILY_KWH, "the draw has failed"
    )
    cooperative.run_phone("phone", "plan", "a", "--cancel", check=False)


def run_case(cooperative, is_control):
    cooperative.use_fake_clock()
    cooperative.found_cooperative({"north": CHARGERS})
    cooperative.run_office("mirror", "mirror")
    for name in CHARGERS:
        cooperative.install_charger(name)
    cooperative.top_up("phone", "a", 1)
    cooperative.run_phone("phone", "usual-chargers", "a")
    cooperative.buy_energy("phone", "a", 1)
    cooperative.run_phone("phone", "backup", "backup")
    for _ in range(5):
        cooperative.advance_clock(1)
        buy_credit(cooperative)
        spend_credit(cooperative)
    top_up_count = 200 if is_control else 256
    for _ in range(top_up_count):
        cooperative.top_up("phone", "a", 1)
    require_condition(
        cooperative.buy_energy("phone", "a", top_up_count)["paid_wh"] == 1_000 * top_up_count, "a top-up is missing"
    )
    buy_credit(cooperative)
    cooperative.exchange_updates(5)
    cooperative.run_phone("restored", "restore", "backup")
    for _ in range(3):
        for name in CHARGERS:
            require_condition(
                cooperative.plug_in("restored", name, "--refresh").get("is_synced"),
                f"the contact with {name} has failed",
            )
    balance = cooperative.get_balance("restored")
    print(f"balance={balance}")
    return f"total_wh={1_000 * DAILY_KWH}", f"total_wh={balance['total_wh']}"


run_main(run_case)
