"""OCPP 2.0.1: a restart of the charger ends the reported ground fault of a connector whose status is `Unavailable`.

Steps: the station sends `NotifyEvent` for `RCD.Tripped`, and takes the connector out of service as `Unavailable`. A
phone carries the report, and the office alarms. The charger restarts. The station reconnects and repeats its status,
but not the event. A phone carries the next report. `--control` omits the restart.

Expected: the hazard and its alarm stay, and end with the recovery.
Actual: "connector down" with `Unavailable`, and no alarm.
"""

from connector_results import IS_CONTROL, report_result, require_condition
from station_helpers import Site, Station

site = Site()
station = Station(site, "2.0.1")
station.send_event("RCD", "Tripped")
station.send_status(1, "Unavailable")
site.wait_for_state("unavailable")
site.carry_report()
require_condition(site.list_fault_alarms, "the first alarm")
if not IS_CONTROL:
    site.stop_process("charger")
    site.start_charger()
    station.connect()
    site.wait_for_state("unavailable")
site.carry_report()
items, alarm_count = site.list_service_items(), len(site.list_fault_alarms())

station.send_event("RCD", "Tripped", is_active=False)
station.send_status(1, "Available")
site.wait_for_state("available")
site.carry_report()
later_items = site.list_service_items()
report_result(
    ("hazard", 1, "GroundFailure") in items and alarm_count == 1 and not later_items,
    "a hazard with GroundFailure, alarm_count=1, and no item after the recovery",
    f"items={items} alarm_count={alarm_count} items_after_recovery={later_items}",
)
