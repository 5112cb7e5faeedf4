"""One forward step of a running charger's clock dates its sales weeks ahead after a later power cut.

Promise: an unset clock "continues from the last time that a phone has confirmed" (docs/reference/charger-status.md).

Steps: the price of A will rise from 0.50 to 1.00 in 30 days. While A runs, its clock steps 60 days ahead. A courier
with a right clock visits it. A then restarts with a clock before the founding. The courier visits again, and the only
member buys 10 kWh, with a right clock too. In the control the clock does not step.

Expected: the session costs 5.00, and the host's 2.50 are payable. The bug billed 10.00, and withheld the payout.
"""

from tampering_cooperative import COURIER, DAY_S, require_condition, run_main


def set_tariff(cooperative, price_minor, *options):
    rates = [f"--price-minor-per-kwh={price_minor}", f"--payout-minor-per-kwh={price_minor // 2}"]
    cooperative.run_office("tariff", "set", "village", *rates, *options)


def set_clock_error(cooperative, name, day_count):
    cooperative.clock_errors_s[name] = day_count * DAY_S
    cooperative.advance_clock(0)


def run_case(cooperative, is_control):
    set_clock_error(cooperative, "A", 0)
    cooperative.found_cooperative({"north": list("ABCD")})
    set_tariff(cooperative, 50)
    cooperative.run_office("tariff", "assign", "village", "A")
    set_tariff(cooperative, 100, f"--effective={cooperative.format_date(32)}")
    cooperative.top_up("member", "A", 100)
    cooperative.run_days(2)
    set_clock_error(cooperative, "A", 0 if is_control else 60)
    cooperative.exchange_updates(2)
    cooperative.stop_server("A")
    set_clock_error(cooperative, "A", -3_650)
    cooperative.start_server("A")
    cooperative.plug_in(COURIER, "A")
    result = cooperative.plug_in("member", "A", "--kwh=10", "--max-price-minor-per-kwh=100")
    require_condition(result.get("receipt"), f"charger=A sells nothing: {result}")
    cooperative.run_days(4)
    costs_minor = [it["cost_minor"] for it in cooperative.get_statement("member")["sessions"]]
    [payout] = [row for row in cooperative.run_office("payouts") if row["charger"] == "A"]
    print(f"payout={payout} alarms={[alarm['kind'] for alarm in cooperative.list_alarms()]}")
    actual = {"costs_minor": costs_minor, "payable_minor": payout["payable_minor"]}
    return {"costs_minor": [500], "payable_minor": 250}, actual


run_main(run_case)
