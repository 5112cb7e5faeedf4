"""A retirement whose last entry never reaches the office waits for good, and raises no alarm.

Steps, by docs/guides/retirement.md: a phone visits the charger, the technician stops it and reads its last entry, and
the treasurer runs `retire --last-entry`. Between the visit and the stop one more phone has plugged in and bought 1 kWh,
and that phone meets no charger again. (`--typo`: there is no such sale, and the treasurer enters the number plus one,
as the guide for a change of host requires.) `retire` warns that the office lacks entries, as it does in every
retirement whose last visit is still on its way. Phones then visit all other chargers and the office for 120 days. The
control has no sale after the visit.

Expected: after 120 days the member's 99 kWh are replaced, or an alarm names the charger.
Actual: the 99 kWh are still stranded. No alarm names the charger, and `office fleet` prints "Nothing needs a
technician". The console has only the note that it has for every pending retirement.
"""

import sys
import time

from calendar_cooperative import OFFICE, require_condition, run_main

CHARGERS = ["bridge", "mill", "inn", "quarry", "dairy", "pass"]


def run_case(cooperative, is_control):
    is_typo = "--typo" in sys.argv and not is_control
    cooperative.found_cooperative({"north": CHARGERS})
    for name in CHARGERS:
        cooperative.install_charger(name)
    for phone, charger in [("member", "pass"), ("visitor", "pass"), ("regular", "bridge")]:
        cooperative.top_up(phone, charger, 100)
    cooperative.buy_energy("member", "pass")
    deadline = time.monotonic() + 600
    while cooperative.get_charger_status("pass")["open_session_count"] > 0:
        require_condition(time.monotonic() < deadline, "the session at charger=pass has no close")
        cooperative.plug_in("courier", "pass")
    cooperative.exchange_updates(3)

    if not is_control and not is_typo:
        cooperative.buy_energy("visitor", "pass")
    cooperative.stop_server("pass")
    last_entry = cooperative.get_charger_status("pass")["last_entry"]
    cooperative.run_office("retire", "pass", f"--last-entry={last_entry + is_typo}")

    for _ in range(40):
        cooperative.advance_clock(3)
        cooperative.buy_energy("regular", "bridge")
        cooperative.exchange_updates(2)
    cooperative.plug_in("member", OFFICE)
    for name in ["bridge", "mill"]:
        cooperative.plug_in("member", name, "--refresh")
    available = cooperative.get_balance("member")["available"]
    usable_wh = sum(row["amount_wh"] for row in available if row["charger"] != "pass")
    alarms = [alarm for alarm in cooperative.list_alarms() if alarm["subject"] == "pass"]
    print(f"day={cooperative.get_day()} usable_wh={usable_wh} alarms={alarms}")
    print(cooperative.run_command("office", "fleet", "--service-list").stdout, end="")
    expected = "the credit is replaced, or an alarm names the charger"
    return expected, expected if usable_wh == 99_000 or alarms else f"usable_wh={usable_wh} of 99000, and no alarm"


run_main(run_case)
