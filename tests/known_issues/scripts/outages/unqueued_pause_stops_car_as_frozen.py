"""A car that pauses during a link outage is stopped as `meter_frozen`, if its 1.6 station queues no samples but sends them in a pause.

S4, S9. Steps: the register counts in steps of 100 Wh. The link fails, and the car pauses before the next step. After 22 s the station
reconnects and reports `SuspendedEV` at once. With --control the station sends no periodic samples in the pause.

Cause: `Meter::remove_silent_time` (crates/charger/stations/src/meter.rs:238) measures the silence from `received_at`,
which the first sample of the new connection has moved past `connected_at` before link.rs:259 calls it. The outage stays charging time.
"""

from station_helpers import *


class UnqueuedStation(Station):
    def queue_sample(self):
        if self.connection and not (IS_CONTROL and self.is_car_paused):
            super().queue_sample()

    def build_meter_values(self, context):
        values = super().build_meter_values(context)
        values[0]["sampledValue"][0]["value"] = str(int(self.register_wh) // 100 * 100)
        return values


site = Site()
station = UnqueuedStation(site, car_power_w=72_000)
station.register_wh = 4_321_900.0
station.plug_in()
site.send_payment(1_000)
require_condition(lambda: station.get_delivered_wh() > 140, "140 Wh")
station.set_link(False)
station.is_car_paused = True
station.get_delivered_wh() < 200 or fail_setup("the register has reached its next step")
time.sleep(22)  # The outage: longer than the rest of the payment takes at the rated power.
station.set_link(True)
require_condition(lambda: station.connection, "the reconnection")
is_stopped = bool(wait_until(lambda: not station.transaction, 12))
report_result(
    not is_stopped,
    "is_stopped=False",
    f"is_stopped={is_stopped} delivered_wh={station.get_delivered_wh()} of 1000 {site.describe_losses()}",
)
