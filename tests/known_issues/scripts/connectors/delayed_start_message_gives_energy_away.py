"""If a start is delayed on a connection that survives, the energy of the delay is not billed.

Promises S6 and S9 (docs/stations.md#metering): plausibility allows for "the length of an outage after which the station
sends its queue". The lost energy is not
counted as unattributed either.

Steps, with samples every 5 s: a driver pays for 8 kWh, and the station accepts the remote start. The charger is
paused (SIGSTOP) for 50 s, as by a stalled disk or cable, and the car is plugged in at the beginning of the pause. The
station's `StartTransaction` and its samples arrive in order afterwards, on the same connection. With --control the
pause begins 2 s later, after the start has arrived.

Cause: `create_transaction` (crates/charger/stations/src/transactions.rs:40-42) dates a start back to the remote start
only if the station has reconnected since. Otherwise no energy may have flowed more than two sampling intervals before
the message was read, so true readings are dropped as a jump, and the profile is moved back by the delay.
"""

import signal

from station_helpers import *

PAID_WH = 8_000
site = Site(sample_interval_s=5, stop_latency_s=5, report_timeout_s=180)
station = Station(site, car_power_w=MAXIMUM_POWER_W * 9 // 10)
site.send_payment(PAID_WH)
require_condition(lambda: station.remote_start, "the remote start")
time.sleep(0.5)
if IS_CONTROL:
    station.plug_in()
    time.sleep(2)
site.process.send_signal(signal.SIGSTOP)
station.plug_in()
time.sleep(50)
site.process.send_signal(signal.SIGCONT)
time.sleep(12)
station.unplug()
billed_wh, delivered_wh = site.wait_for_close(), station.get_delivered_wh()
report_result(
    billed_wh is not None and abs(billed_wh - min(delivered_wh, PAID_WH)) <= 5,
    f"billed_wh={delivered_wh}",
    f"billed_wh={billed_wh} {site.describe_losses()}",
)
