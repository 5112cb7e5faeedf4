"""OCPP 2.0.1: a restart between the plug-in and the payment loses the acknowledged signed start reading.

Steps: the transaction starts at plug-in, and its `Started` event has the signed start reading. The charger acknowledges
it, and restarts. The driver pays and charges. The `Ended` event has the signed end reading. `--control` omits the
restart.

Expected: the driver's export has both records.
Actual: it has only the end, so the Transparenzsoftware cannot verify the session's energy.
"""

import base64
import itertools

from connector_results import IS_CONTROL, fail_setup, report_result, require_condition
from station_helpers import Site, Station, format_ocmf, format_timestamp

START_WH = 4_321_000
event_numbers = itertools.count()


def send_transaction_event(event_type, trigger_reason, sample, information, **fields):
    station.send_call(
        "TransactionEvent",
        {
            "eventType": event_type,
            "triggerReason": trigger_reason,
            "timestamp": format_timestamp(),
            "seqNo": next(event_numbers),
            "transactionInfo": {"transactionId": "T1"} | information,
            "evse": {"id": 1, "connectorId": 1},
            "meterValue": [{"timestamp": format_timestamp(), "sampledValue": [sample]}],
            **fields,
        },
    )


def build_signed_sample(reason, register_wh, context):
    data = base64.b64encode(format_ocmf((reason, register_wh)).encode()).decode()
    signed_value = {"signedMeterData": data, "signingMethod": "", "encodingMethod": "OCMF", "publicKey": ""}
    return {"value": register_wh, "context": context, "signedMeterValue": signed_value}


site = Site()
station = Station(site, "2.0.1")
station.send_status(1, "Occupied")
send_transaction_event(
    "Started",
    "CablePluggedIn",
    build_signed_sample("B", START_WH, "Transaction.Begin"),
    {"chargingState": "EVConnected"},
)
if not IS_CONTROL:
    site.stop_process("charger")
    site.start_charger()
    station.connect()
site.send_payment(5_000)
request = require_condition(lambda: station.list_calls("StartTransaction"), "the remote start")[0]
information = {"chargingState": "Charging", "remoteStartId": request["remoteStartId"]}
send_transaction_event("Updated", "RemoteStart", {"value": START_WH}, information, idToken=request["idToken"])
send_transaction_event("Ended", "EVCommunicationLost", build_signed_sample("E", START_WH + 100, "Transaction.End"), {})
if (billed_wh := site.wait_for_close()) != 100:
    fail_setup(f"billed_wh={billed_wh}")
expected, contexts = ["Transaction.Begin", "Transaction.End"], [context for context, _ in site.list_phone_records()]
report_result(contexts == expected, expected, contexts)
