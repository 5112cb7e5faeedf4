"""A reconnection repeats a remote start that another car uses after `report_timeout_s`, if the status is `Preparing`.

Promise S3; docs/stations.md#faults: "No remote start is sent that could begin after `report_timeout_s`, whatever the outage."

Steps: an OCPP 1.6 station reports `Preparing` while a remote start awaits the cable, as section 4.9 of OCPP 1.6 (A2)
prescribes. A driver pays and leaves. The station reconnects after 17 s, accepts the repeated start, and restarts its plug
timeout of 20 s. Another car plugs in after 34 s; `report_timeout_s` is 30. The control does not reconnect.

Cause: `find_due_start` (crates/charger/stations/src/link.rs) takes `Preparing` for a plugged-in car, which would begin at once.
"""

from station_helpers import *


class PreparingStation(Station):
    def get_charging_state(self):
        return "EVConnected" if self.remote_start and not self.transaction else super().get_charging_state()


site = Site(report_timeout_s=30)
station = PreparingStation(site, "1.6")
site.send_payment(1_000)
require_condition(lambda: station.remote_start, "the remote start")
paid_at = time.monotonic()
time.sleep(17)
if not IS_CONTROL:
    station.set_link(False)
    station.set_link(True)
time.sleep(paid_at + 34 - time.monotonic())
station.plug_in()
billed_wh = site.wait_for_close(timeout_s=40)
start_delays_s = [round(start_time - paid_at) for start_time in station.remote_start_times]
report_result(billed_wh == 0, "billed_wh=0", f"billed_wh={billed_wh} remote_start_delays_s={start_delays_s}")
