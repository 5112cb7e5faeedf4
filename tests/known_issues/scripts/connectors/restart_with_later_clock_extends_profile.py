"""If the clock is later after a restart in mid-session, the profile no longer bounds the loss.

Promise S4: an accepted charging profile bounds the loss if the charger or the link fails. It assumes no correct clock.

Steps: a driver pays for 2 kWh. The charger restarts at once with its clock 5 minutes later, as after a correction that
was made while it ran. Then the link fails for 55 s. With --control the clock is unchanged.

Cause: `convert_time` (crates/charger/stations/src/central_system.rs:147) takes the step for downtime, and `poll_profile`
(link.rs:261) adds it to the cutoff, which the station counts on its own clock. With a step of an hour, the session is
instead stopped early as `meter_frozen`.
"""

from station_helpers import *

PAID_WH, BOUND_WH = 2_000, 500
site = Site()
station = Station(site)
station.plug_in()
site.send_payment(PAID_WH)
require_condition(lambda: station.get_delivered_wh() > 200, "the start")
site.kill_charger()
site.start_charger(None if IS_CONTROL else "+5m") or fail_setup(site.read_log())
time.sleep(4)
cutoff_s = station.transaction and station.transaction["cutoff_s"]
station.set_link(False)
time.sleep(55)
delivered_wh = station.get_delivered_wh()
report_result(
    delivered_wh <= PAID_WH + BOUND_WH,
    f"delivered_wh <= {PAID_WH + BOUND_WH}",
    f"delivered_wh={delivered_wh} and rising, cutoff_s={cutoff_s}"
    if delivered_wh > PAID_WH + BOUND_WH
    else f"delivered_wh={delivered_wh} cutoff_s={cutoff_s}",
)
