"""Each reboot of the office restarts the 14-day timeout of every reserve, so regular reboots withhold paid credit.

Steps: the office has a mirror. Eight drivers each have 30 kWh in the reserve, go offline, and buy energy. The office's
machine reboots every 7 days, which empties its shared memory, and another member tops up after each reboot. The control
restarts the office's process at the same times, without a reboot.

Expected: after 16 days, and so after 35, no reserve is left at the office.
Actual: all eight are left after 16 days. Each later reboot returns one, and five are left after 35 days. With a
cooperative's number of reserves, nearly none returns while reboots are less than 14 days apart.
"""

from pathlib import Path

from wallet_cooperative import DAY_S, HOUR_S, IS_CONTROL, Cooperative, report_result, require_setup

DRIVER_COUNT = 8

cooperative = Cooperative(["home", "work", "lake", "pass"], member_count=DRIVER_COUNT + 1)
Path("mirror").mkdir()
cooperative.run_command(f"office mirror {Path('mirror').resolve()}")
phones = [f"phone-{number}" for number in range(1, DRIVER_COUNT + 1)]
for number, phone in enumerate(phones, 1):
    cooperative.run_command(f"phone -d {phone} init office/roster --usual-chargers home")
    cooperative.enroll_member(phone, f"M{number}")
    cooperative.run_command(f"phone -d {phone} reserve keep --kwh 30")
    cooperative.top_up(phone, 100)
    cooperative.request_reserve(phone)
    require_setup(cooperative.get_balance(phone)["reserve_wh"] >= 30_000, f"phone={phone} has no reserve")
    cooperative.buy_energy(phone, "home", 10)
cooperative.enroll_member("other", f"M{DRIVER_COUNT + 1}")
cooperative.relay_updates()


def count_waiting_reserves():
    """Counts the wallets that still show a reserve after a charger has reported the office's latest grants."""
    cooperative.relay_updates(2)
    for phone in phones:
        cooperative.plug_in(phone, "home", options="--refresh")
    return sum(cooperative.get_balance(phone)["reserve_wh"] > 0 for phone in phones)


waiting_counts, previous_day = {}, 0
for day in [7, 14, 16, 21, 28, 35]:
    cooperative.advance_clock((day - previous_day) * DAY_S - HOUR_S * (day == 7))
    previous_day = day
    if day % 7 == 0:
        cooperative.stop_server("office")
        for path in Path("/dev/shm").glob("cowbridge-*") if not IS_CONTROL else []:
            path.unlink()
        cooperative.start_server("office")
    cooperative.run_command("office run-duties", check=False)
    cooperative.top_up("other", 10, "work")
    cooperative.relay_updates(2)
    waiting_counts[day] = count_waiting_reserves()
    print(f"day={day} waiting_reserve_count={waiting_counts[day]}")

require_setup(waiting_counts[7] == DRIVER_COUNT, "a reserve has returned before its timeout")
report_result(
    waiting_counts[16] == waiting_counts[35] == 0,
    "0 reserves at the office after 16 and 35 days",
    f"{waiting_counts[16]} after 16 days, {waiting_counts[35]} after 35 days",
)
