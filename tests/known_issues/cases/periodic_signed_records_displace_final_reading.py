"""The driver's export has an intermediate reading as the session's end, if periodic signed records have an end reading.

Steps: each of six samples with context=Sample.Periodic has an OCMF record with the readings B and E, as in
https://github.com/solidstudiosh/ocpp-virtual-charge-point/pull/63. The stop has the final record, of 350 Wh.
`--control` marks the periodic readings as C.

Expected: the receipt and the export's `Transaction.End` both show 350 Wh.
Actual: the receipt shows 350 Wh, and the export 200 Wh. The final record was acknowledged and dropped, with no log
line.
"""

import time

from connector_results import IS_CONTROL, fail_setup, report_result
from station_helpers import Site, Station, format_ocmf, list_ocmf_readings

START_WH = 4_321_000


def build_signed_sample(reason, energy_wh, context):
    return {
        "value": format_ocmf(("B", START_WH), (reason, START_WH + energy_wh)),
        "format": "SignedData",
        "context": context,
    }


site = Site()
station = Station(site)
transaction_id = station.start_transaction(5_000, START_WH)
for energy_wh in range(50, 350, 50):
    # The register must rise at a possible rate.
    time.sleep(0.5)
    signed_sample = build_signed_sample("C" if IS_CONTROL else "E", energy_wh, "Sample.Periodic")
    station.send_samples(transaction_id, {"value": str(START_WH + energy_wh)}, signed_sample)
station.stop_transaction(transaction_id, START_WH + 350, build_signed_sample("E", 350, "Transaction.End"))
if (billed_wh := site.wait_for_close()) != 350:
    fail_setup(f"billed_wh={billed_wh}")
signed_wh = [
    list_ocmf_readings(ocmf)[-1][1] - START_WH
    for context, ocmf in site.list_phone_records()
    if context == "Transaction.End"
]
report_result(signed_wh == [350], "billed_wh=350 signed_wh=[350]", f"billed_wh={billed_wh} signed_wh={signed_wh}")
