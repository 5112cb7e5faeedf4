"""A correct meter gets the flag `meter_reset` and a fault, if its samples in kWh are coarser than `meterStart` in Wh.

Steps: meterStart=4321987. The samples are in kWh with two decimal places, truncated. The car has not drawn power by the
first one, which is therefore 4321.98. `--control` sends three decimal places.

Expected: 100 Wh billed, no flag and no fault. A fall of 5 kWh in a second session is flagged.
Actual: 100 Wh billed, flags=['meter_reset'], and the fault `ImplausibleReadings`.
"""

from connector_results import IS_CONTROL, report_result, wait_until
from station_helpers import Site, Station

START_WH = 4_321_987
STEP_WH = 1 if IS_CONTROL else 10


def run_session(index, start_wh, rises_wh):
    """Returns the billed Wh."""
    transaction_id = station.start_transaction(5_000, start_wh)
    for rise_wh in rises_wh:
        station.send_samples(
            transaction_id, {"value": str((start_wh + rise_wh) // STEP_WH * STEP_WH / 1000), "unit": "kWh"}
        )
    station.stop_transaction(transaction_id, start_wh + 100)
    return site.wait_for_close(index)


def list_flags():
    return [flag for session in site.get_status()["sessions"] for flag in session["flags"]]


site = Site()
station = Station(site)
billed_wh = run_session(0, START_WH, [0, 30, 60])
flags, faults = list_flags(), site.list_local_faults()
run_session(1, START_WH + 100, [30, -5_000, 60])
is_fall_flagged = bool(wait_until(lambda: len(list_flags()) > len(flags)))
report_result(
    (billed_wh, flags, faults, is_fall_flagged) == (100, [], [], True),
    "billed_wh=100 flags=[] faults=[] is_fall_flagged=True",
    f"billed_wh={billed_wh} flags={flags} faults={faults} is_fall_flagged={is_fall_flagged}",
)
