"""OCPP 2.0.1: a ground fault with the code CX002 of the Minimum Required Error Codes (MREC) is not listed as a hazard.

Steps: the station sends `NotifyEvent` for `EVSE.Problem` with techCode=CX002, and the status `Faulted`. EVerest reports
a ground fault so, and names no `RCD` component (https://github.com/EVerest/EVerest/pull/824). CX003 to CX005 are
overheating, overcurrent and overvoltage. `--control` sends techCode=GroundFailure.

Expected: a hazard with the cause `GroundFailure`, and an alarm after two hours.
Actual: "connector down" with `OtherError`, and no alarm.
"""

from connector_results import IS_CONTROL, report_result
from station_helpers import Site, Station

site = Site()
station = Station(site, "2.0.1")
station.send_event("EVSE", "Problem", techCode="GroundFailure" if IS_CONTROL else "CX002")
station.send_status(1, "Faulted")
site.wait_for_state("faulted")
site.carry_report()
items, alarm_count = site.list_service_items(), len(site.list_fault_alarms())
report_result(
    ("hazard", 1, "GroundFailure") in items and alarm_count == 1,
    "a hazard with GroundFailure, alarm_count=1",
    f"items={items} alarm_count={alarm_count}",
)
