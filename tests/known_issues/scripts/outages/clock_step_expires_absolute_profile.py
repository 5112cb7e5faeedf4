"""A forward step of a 1.6 station's clock ends the charging for good, without a flag, now that renewals are absolute.

S4. Steps: the station sends samples only while power flows, and omits the optional timestamp of a status. Its clock is stepped by an hour
during a session. The absolute profile expires, and the station reports `SuspendedEVSE`. With --control its statuses have timestamps.

Cause: `Link::poll_profile` (crates/charger/stations/src/link.rs:411) dates renewals by the old clock offset. It requests a
sample only after an outage, so no timestamp shows the step.
"""

from datetime import datetime

import station_helpers
from station_helpers import *


class SteppedStation(Station):
    clock_offset_s = 0

    def queue_sample(self):
        if self.get_charging_state() == "Charging":
            super().queue_sample()

    def answer_call(self, action, payload):
        if action == "TriggerMessage" and payload["requestedMessage"] == "MeterValues":
            super().queue_sample()
        return super().answer_call(action, payload)

    def send_frame(self, frame):
        if frame[2] == "StatusNotification" and not IS_CONTROL:
            frame[3].pop("timestamp", None)
        super().send_frame(frame)

    def apply_profile(self, profile):
        super().apply_profile(profile)
        if profile:
            self.transaction["is_absolute"] = profile["chargingProfileKind"] == "Absolute"
            if self.transaction["is_absolute"]:
                start_time = datetime.fromisoformat(profile["chargingSchedule"]["startSchedule"]).timestamp()
                age_s = time.time() + self.clock_offset_s - start_time
                self.transaction["cutoff_s"] += time.monotonic() - age_s - self.transaction["started_at"]

    def step_clock(self, step_s):
        with self.lock:
            self.clock_offset_s = step_s
            station_helpers.format_timestamp = lambda: time.strftime(
                "%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + step_s)
            )
            if self.transaction.get("is_absolute"):
                self.transaction["cutoff_s"] -= step_s


site = Site()
station = SteppedStation(site, car_power_w=90_000)
station.plug_in()
site.send_payment(1_000)
require_condition(lambda: station.get_delivered_wh() > 140, "140 Wh")
station.step_clock(3_600)
wait_until(lambda: station.get_delivered_wh() > 500, 45)
report_result(
    station.get_delivered_wh() > 500,
    "delivered_wh>500 of 1000",
    f"delivered_wh={station.get_delivered_wh()} state={station.get_charging_state()} {site.describe_losses()}",
)
