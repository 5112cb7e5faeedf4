"""After the charger's clock was set back once, the energy of a later downtime is not billed, and the session stalls.

Promises S9 and S4, which assume no correct clock (docs/promises.md): sessions survive a restart.

Steps: the charger runs with a clock that is one hour fast. The clock is corrected, and the charger restarted. A driver
then pays for 4 kWh. The charger is killed in the session, and restarts 25 s later; its clock is correct all the time.
The station sends its whole queue, with true readings. The driver leaves when the power has stopped. With --control the
clock was never fast. A board without a battery-backed clock, which resumes at its last saved time, has this fault at
every restart.

Cause: `convert_time` (crates/charger/stations/src/central_system.rs:147) continues from max(`saved_at`, wall clock).
While `saved_at` is ahead, a downtime counts as 0 s. The queued readings then exceed `compute_total_limit_wh`, and are
dropped as a jump, which also keeps the stop reading from correcting the bill (meter.rs, `ceiling_wh`). The cutoff of
the profile is early by the downtime, so the session is never stopped.
"""

from station_helpers import *

PAID_WH = 4_000
site = Site(clock_offset=None if IS_CONTROL else "+1h")
station = Station(site, car_power_w=MAXIMUM_POWER_W * 9 // 10)
site.kill_charger()
site.start_charger() or fail_setup(site.read_log())
station.plug_in()
site.send_payment(PAID_WH)
require_condition(lambda: station.get_delivered_wh() > 200, "the start")
site.kill_charger()
time.sleep(25)
site.start_charger() or fail_setup(site.read_log())
require_condition(lambda: station.get_charging_state() != "Charging", "the end of charging", 60)
station.unplug()
billed_wh, delivered_wh = site.wait_for_close(), station.get_delivered_wh()
report_result(
    billed_wh is not None and billed_wh >= min(delivered_wh, PAID_WH) - 5,
    f"billed_wh={min(delivered_wh, PAID_WH)}",
    f"billed_wh={billed_wh} {site.describe_losses()}",
)
