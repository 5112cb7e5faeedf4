"""Outages that are declared five weeks ahead stop finality in every valley for the whole season.

Steps: twelve chargers in three valleys, with automatic plans. By docs/guides/retirement.md, the treasurer declares the
winter outage of the five highest, from day 37 to day 210. Phones visit every charger and the office daily. On that day
the five are switched off, and a member goes on charging in the lowest valley. The control declares and switches off
two.

Expected: the office hands the logs over before the outage, as it does before a declared road closes, and sales become
final.
Actual: `outage declare` gives no warning, `validators status` shows the full slack on the last day, and there is no
alarm. From then on no sale becomes final in any valley. No plan can help any more, hosts are not paid and transfers do
not arrive until the season ends, and `log_blocked` advises repairing the five chargers or `abandon-log --blocked`. A
manual `validators publish` a week before the outage avoids it, which no guide says.
"""

import datetime

from calendar_cooperative import require_condition, run_main
from start_time import START_DATE

VALLEYS = {valley: [f"{valley}-{index}" for index in range(4)] for valley in ["low", "middle", "high"]}
FIRST_DAY, LAST_DAY = 37, 210


def run_days(cooperative, day_count):
    for _ in range(day_count):
        cooperative.advance_clock(1)
        cooperative.buy_energy("member", "low-0")
        cooperative.exchange_updates(1)


def run_case(cooperative, is_control):
    cooperative.found_cooperative(VALLEYS)
    for name in sum(VALLEYS.values(), []):
        cooperative.install_charger(name)
    cooperative.top_up("member", "low-0", 500)
    run_days(cooperative, 2)
    seasonal = VALLEYS["high"][:2] if is_control else [*VALLEYS["high"], "middle-3"]
    first_day, last_day = (START_DATE + datetime.timedelta(days=count) for count in [FIRST_DAY, LAST_DAY])
    for name in seasonal:
        cooperative.run_office("outage", "declare", name, f"--from={first_day}", f"--to={last_day}")
    run_days(cooperative, FIRST_DAY - 2)
    print(cooperative.run_command("office", "validators", "status", check=False).stdout, end="")
    require_condition(cooperative.run_office("reconcile")["closing"]["spent_wh"] > 0, "no sale has become final")

    for name in seasonal:
        cooperative.stop_server(name)
    cooperative.advance_clock(1)
    sequence = cooperative.buy_energy("member", "low-0")["sequence"]
    run_days(cooperative, 21)
    for name in ["office", "low-1", "low-0"]:
        cooperative.plug_in("member", name)
    print(cooperative.run_command("office", "validators", "status", check=False).stdout, end="")
    status = next(
        receipt["status"] for receipt in cooperative.list_receipts("member") if receipt["sequence"] == sequence
    )
    return "the season's first sale is final after 21 days", f"the season's first sale is {status} after 21 days"


run_main(run_case)
