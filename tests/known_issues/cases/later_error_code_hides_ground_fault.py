"""OCPP 1.6: a second error code of a faulted connector replaces its ground fault, so no hazard is listed or alarmed.

Steps: the station sends `GroundFailure` with an unchanged status, and then `Faulted` with `OtherError`. EVerest reports
each blocking error in this order (`InoperativeErrorMappingV16` in
lib/everest/ocpp_module_common/src/error_mapping.cpp). A phone carries the report to the office. The connector then
recovers, and a phone carries that too.
`--reported` first carries `Faulted` with `GroundFailure`, and then sends `Faulted` with `WeakSignal`, as libocpp does
for any further error. `--control` sends `Faulted` with `GroundFailure` only.

Expected: a hazard with the cause `GroundFailure` and an alarm after two hours, and neither after the recovery.
Actual: "connector down" with `OtherError`, and no alarm. With `--reported`, a raised alarm ends without a repair.
"""

import sys

from connector_results import IS_CONTROL, report_result, require_condition, wait_until
from station_helpers import Site, Station

site = Site()
station = Station(site)
if IS_CONTROL:
    station.send_status(1, "Faulted", "GroundFailure")
elif "--reported" in sys.argv:
    station.send_status(1, "Faulted", "GroundFailure")
    site.wait_for_state("faulted")
    site.carry_report()
    require_condition(site.list_fault_alarms, "the first alarm")
    station.send_status(1, "Faulted", "WeakSignal")
    wait_until(lambda: any(cause == "WeakSignal" for _, cause, _ in site.list_local_faults()), 5)
else:
    station.send_status(1, "Available", "GroundFailure", vendorErrorCode="CX002")
    station.send_status(1, "Faulted", "OtherError", vendorErrorCode="Inoperative")
site.wait_for_state("faulted")
site.carry_report()
items, alarm_count = site.list_service_items(), len(site.list_fault_alarms())

station.send_status(1, "Available")
site.wait_for_state("available")
site.carry_report()
later_items = site.list_service_items()
report_result(
    ("hazard", 1, "GroundFailure") in items and alarm_count == 1 and not later_items,
    "a hazard with GroundFailure, alarm_count=1, and no item after the recovery",
    f"items={items} alarm_count={alarm_count} items_after_recovery={later_items}",
)
