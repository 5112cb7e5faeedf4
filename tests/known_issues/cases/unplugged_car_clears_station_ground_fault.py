"""OCPP 1.6: any change of a connector's status erases a ground fault of the whole station, and the charger sells there.

Steps: a car is plugged in. The station reports connector 0 as `Faulted` with `GroundFailure`. A phone carries the
report, and the office alarms. The driver unplugs, so connector 1 becomes `Available`. OCPP 1.6 keeps the status of
connector 0 independent of the others, and libocpp has a state machine for each. The station stays faulted, and says so
whenever it is asked about connector 0. The script allows 75 s for such a request. `--control` leaves the car plugged
in.

Expected: the hazard and its alarm stay, and a payment is refused. After connector 0 recovers, the charger sells.
Actual: the service list is empty, the alarm has ended, and the payment gets a receipt. Connector 0 is never asked
again.
"""

from connector_results import IS_CONTROL, report_result, require_condition, wait_until
from station_helpers import Site, Station

site = Site()
station = Station(site)
station.send_status(1, "Finishing")
station.send_status(0, "Faulted", "GroundFailure")
site.wait_for_state("faulted")
site.carry_report()
require_condition(site.list_fault_alarms, "the first alarm")
if not IS_CONTROL:
    station.send_status(1, "Available")
    wait_until(lambda: not site.list_local_faults(), 3)
    wait_until(site.list_local_faults, 75, poll_interval_s=1)
site.carry_report()
items, alarm_count = site.list_service_items(), len(site.list_fault_alarms())
has_sold = site.try_payment(1_000) is not None

station.send_status(0, "Available")
sells_after_repair = has_sold or bool(wait_until(lambda: site.try_payment(1_000), 20, poll_interval_s=1))
report_result(
    ("hazard", 1, "GroundFailure") in items and alarm_count == 1 and not has_sold and sells_after_repair,
    "a hazard with GroundFailure, alarm_count=1, has_sold=False, sells_after_repair=True",
    f"items={items} alarm_count={alarm_count} has_sold={has_sold} sells_after_repair={sells_after_repair}",
)
