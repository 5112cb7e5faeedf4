"""After a driver's 32nd grant, chargers compute a wrong reserve. They lend to an empty account, and refuse a funded
one.

Steps, with four chargers that hold every record and every final entry:
1. The office signs an allowance. On each of 24 days a driver buys 100 kWh, of which the wallet keeps most in the
   reserve, draws the reserve to the charger `a`, and charges 100 kWh there. On the last day they also write a backup.
2. The account is now empty. A wallet restored from that backup asks the charger `b` for 100 kWh.
3. Another driver does the same on 24 days, buys another 100 kWh, and asks `b` for 100 kWh with their only wallet.
With --control the drivers do this on 14 days, which makes fewer than 32 grants.

Expected: the empty account gets nothing, and the funded account gets 100 kWh.
Actual: the empty account gets an advance of 100 kWh, which the cooperative loses. The funded one gets only what is not
in its reserve.
"""

import datetime

from limit_cooperative import require_condition, run_main

CHARGERS = ["a", "b", "c", "d"]
PHONES = ["empty", "funded"]
DAILY_KWH, RESERVE_KWH = 100, 90


def buy_credit(cooperative, phone):
    cooperative.reference_count += 1
    cooperative.run_phone(phone, "reserve", "keep", f"--kwh={RESERVE_KWH}")
    cooperative.run_phone(phone, "top-up", "request", f"--kwh={DAILY_KWH}", "--output=request")
    options = [f"--kwh={DAILY_KWH}", f"--reference=R{cooperative.reference_count}", "--output=answer"]
    cooperative.run_office("top-up", "request", *options)
    cooperative.run_phone(phone, "top-up", "apply", "answer")
    balance = cooperative.get_balance(phone)
    require_condition(balance["total_wh"] == 1_000 * DAILY_KWH and balance["reserve_wh"] > 0, f"balance={balance}")


def spend_credit(cooperative, phone):
    stop_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=4, seconds=cooperative.clock_offset_s)
    cooperative.run_phone(phone, "plan", "a", f"--kwh={DAILY_KWH}", f"--date={stop_time:%Y-%m-%dT%H:%M}", check=False)
    cooperative.run_phone(phone, "reserve", "request", "--output=request")
    cooperative.run_office("grant-reserve", "request", "--output=answer")
    cooperative.run_phone(phone, "reserve", "apply", "answer")
    receipt = cooperative.buy_energy(phone, "a", DAILY_KWH)
    require_condition((receipt["paid_wh"], receipt["advanced_wh"]) == (1_000 * DAILY_KWH, 0), f"receipt={receipt}")
    cooperative.run_phone(phone, "plan", "a", "--cancel", check=False)


def request_advance_wh(cooperative, phone):
    result = cooperative.plug_in(phone, "b", f"--kwh={DAILY_KWH}")
    require_condition(result.get("receipt") or result.get("refusal"), f"the contact has failed: {result}")
    return result["receipt"]["advanced_wh"] if result["receipt"] else 0


def run_case(cooperative, is_control):
    cooperative.use_fake_clock()
    cooperative.found_cooperative({"north": CHARGERS})
    cooperative.run_office("mirror", "mirror")
    for name in CHARGERS:
        cooperative.install_charger(name)
    cooperative.run_office("allowance", "sign", "--kwh=500")
    for phone in PHONES:
        cooperative.top_up(phone, "a", 1)
        cooperative.run_phone(phone, "usual-chargers", "a")
        cooperative.buy_energy(phone, "a", 1)
    for day in range(14 if is_control else 24):
        cooperative.advance_clock(1)
        for phone in PHONES:
            buy_credit(cooperative, phone)
            cooperative.run_phone(phone, "backup", f"{phone}-{day}.backup")
            spend_credit(cooperative, phone)
    cooperative.run_phone("restored", "restore", f"empty-{day}.backup")
    buy_credit(cooperative, "funded")
    cooperative.exchange_updates(5)
    cooperative.plug_in("empty", "a")
    require_condition(cooperative.get_balance("empty")["total_wh"] == 0, "the first account is not empty")
    statuses = {receipt["status"] for receipt in cooperative.list_receipts("empty")}
    require_condition(statuses == {"final"}, f"statuses={statuses}")
    describe = "the empty account borrows {} Wh, and the funded one {} Wh".format
    return describe(0, 1_000 * DAILY_KWH), describe(
        *[request_advance_wh(cooperative, it) for it in ("restored", "funded")]
    )


run_main(run_case)
