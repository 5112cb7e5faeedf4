"""An OCPP 2.0.1 station that counts its transaction IDs from 1 after each boot charges for free.

Promises S7 and S9: delivered energy is billed, or at least stopped and counted. The specification requires unique IDs,
so this is a station fault; it is not in docs/stations.md#faults.

Steps: a session runs as transaction `1` and ends. The station reboots. A driver pays for 1 kWh, and the station starts
it as transaction `1` again, with the new session's token and `remoteStartId`, and `seqNo` 0. With --control it is `2`.

Cause: `apply_report` (crates/charger/stations/src/transactions.rs:155) drops every event of a stopped transaction as a
replay, even one that names an open session, and `create_outcome` answers `Accepted` with the old session's authorization.
The session closes as `never_started` with a full refund, no stop is sent, and the status shows no fault.
"""

from station_helpers import *


class CountingStation(Station):
    next_transaction_id = "1"

    def queue_event(self, event_type, *arguments, **options):
        if event_type == "Started":
            self.transaction["id"] = self.next_transaction_id
        super().queue_event(event_type, *arguments, **options)


site = Site()
station = CountingStation(site, "2.0.1", car_power_w=MAXIMUM_POWER_W * 9 // 10)
station.plug_in()
site.send_payment(400)
site.wait_for_close(timeout_s=20) or fail_setup("the first session did not close")
first_wh, station.next_transaction_id = station.get_delivered_wh(), "2" if IS_CONTROL else "1"
station.reboot()
require_condition(lambda: station.connection and not station.notifications, "the boot")
site.send_payment(1_000)
time.sleep(15)
station.unplug()
billed_wh, delivered_wh = site.wait_for_close(1), station.get_delivered_wh() - first_wh
report_result(
    billed_wh is not None and billed_wh >= min(delivered_wh, 1_000) - 100,
    f"billed_wh={min(delivered_wh, 1_000)}",
    f"billed_wh={billed_wh} delivered_wh={delivered_wh} {site.describe_losses()}",
)
