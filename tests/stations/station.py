"""An independent OCPP 1.6J and 2.0.1 station, built on the `ocpp` package.

Every frame from the central system is validated against the official schemas. As a script, it waits for one remote
start, delivers up to --energy-wh and obeys a remote stop. It prints {"booted": true}, then {"delivered_wh": N}.
"""

import argparse
import base64
import json
import queue
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Any, Literal, TypeVar, cast
from urllib.parse import unquote

from ocpp.messages import Call, CallResult, get_validator, unpack
from websockets.exceptions import ConnectionClosed, InvalidMessage
from websockets.sync.client import ClientConnection, connect
from websockets.typing import Subprotocol

Payload = dict[str, Any]
Version = Literal["1.6", "2.0.1"]
T = TypeVar("T")

TIMEOUT_S = 30.0


def wait_until(get_value: Callable[[], T | None], timeout_s: float = TIMEOUT_S) -> T:
    """Return the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition not met within timeout_s={timeout_s}")
        time.sleep(0.01)
    return value


@dataclass
class Transaction:
    connector_id: int
    tag: str
    start_wh: int
    start_timestamp: str
    id: int | str = field(default_factory=lambda: str(uuid.uuid4()))
    status: str = ""
    event_count: int = 0


class Station:
    """A station whose messages are sent one by one by the caller. It accepts every call that it receives."""

    def __init__(self, url: str, version: Version, password: str, connector_count: int = 1) -> None:
        self.url = url
        self.version = version
        self.password = password
        self.connector_states = dict.fromkeys(range(1, connector_count + 1), "Available")
        self.fixed_timestamp: str | None = None
        self.clock_offset_s = 0
        self.calls: list[Call] = []
        self.errors: list[Exception] = []
        self.connection: ClientConnection
        self._responses: queue.Queue[Any] = queue.Queue()
        self._used_tags: set[str] = set()

    def open_connection(self) -> ClientConnection:
        station_id = unquote(self.url.rsplit("/", 1)[1])
        credentials = base64.b64encode(f"{station_id}:{self.password}".encode()).decode()
        return connect(
            self.url,
            subprotocols=[Subprotocol(f"ocpp{self.version}")],
            additional_headers={"Authorization": f"Basic {credentials}"},
            proxy=None,
        )

    def connect(self) -> None:
        """Open a new connection. An earlier one stays open."""
        self.connection = self.open_connection().__enter__()
        self._responses = queue.Queue()
        threading.Thread(target=self._receive_frames, args=(self.connection, self._responses), daemon=True).start()

    def close(self) -> None:
        """Close the connection, and raise if any received frame violated its schema."""
        self.connection.close()
        if self.errors:
            raise ExceptionGroup("invalid frames from the central system", self.errors)

    def send_frame(self, text: str) -> Any:
        """Send `text` without validation and return the CallResult or CallError."""
        self.connection.send(text)
        response = self._responses.get(timeout=TIMEOUT_S)
        if response is None:
            raise ConnectionError("the connection closed before the response")
        return response

    def send_call(self, action: str, payload: Payload, validate_request: bool = True) -> Payload:
        call = Call(str(uuid.uuid4()), action, payload)
        if validate_request:
            get_validator(Call.message_type_id, action, self.version).validate(payload)
        response = self.send_frame(call.to_json())
        if not isinstance(response, CallResult) or response.unique_id != call.unique_id:
            raise ValueError(f"expected the result of {call}, received {response}")
        get_validator(CallResult.message_type_id, action, self.version).validate(response.payload)
        return cast(Payload, response.payload)

    def send_boot(self) -> Payload:
        payload: Payload = {"chargePointVendor": "Test", "chargePointModel": "Test"}
        if self.version == "2.0.1":
            payload = {"chargingStation": {"vendorName": "Test", "model": "Test"}, "reason": "PowerUp"}
        response = self.send_call("BootNotification", payload)
        for connector_id, state in self.connector_states.items():
            self.send_status(connector_id, state)
        return response

    def send_status(self, connector_id: int, state: str) -> None:
        """`state` is an OCPP 1.6 status."""
        self.connector_states[connector_id] = state
        payload: Payload = {"connectorId": connector_id, "status": state, "errorCode": "NoError"}
        if self.version == "2.0.1":
            state = "Occupied" if state in ("Preparing", "Charging") else state
            payload = {"evseId": connector_id, "connectorId": 1, "connectorStatus": state}
        self.send_call("StatusNotification", payload | {"timestamp": self.get_timestamp()})

    def list_calls(self, name: str) -> list[Payload]:
        """Return the payloads of the received calls whose action contains `name`."""
        return [cast(Payload, call.payload) for call in self.calls if name in call.action]

    def wait_for_remote_start(self, start_wh: int = 1000, timeout_s: float = TIMEOUT_S) -> Transaction:
        """Return the transaction for the next remote start with an unused tag. It is not reported yet."""

        def find_transaction() -> Transaction | None:
            for request in self.list_calls("StartTransaction"):
                tag = request.get("idTag") or request["idToken"]["idToken"]
                if tag not in self._used_tags:
                    self._used_tags.add(tag)
                    connector_id = request.get("connectorId") or request["evseId"]
                    return Transaction(connector_id, tag, start_wh, self.get_timestamp())
            return None

        return wait_until(find_transaction, timeout_s)

    def has_remote_stop(self, transaction: Transaction) -> bool:
        return {"transactionId": transaction.id} in self.list_calls("StopTransaction")

    def send_start(self, transaction: Transaction) -> Transaction:
        if self.version == "2.0.1":
            fields = {
                "evse": {"id": transaction.connector_id, "connectorId": 1},
                "idToken": {"idToken": transaction.tag, "type": "Central"},
            }
            response = self.send_event(transaction, "Started", transaction.start_wh, fields)
            transaction.status = response["idTokenInfo"]["status"]
            return transaction
        payload = {
            "connectorId": transaction.connector_id,
            "idTag": transaction.tag,
            "meterStart": transaction.start_wh,
            "timestamp": transaction.start_timestamp,
        }
        response = self.send_call("StartTransaction", payload)
        transaction.id, transaction.status = response["transactionId"], response["idTagInfo"]["status"]
        return transaction

    def send_reading(self, transaction: Transaction, register_wh: int) -> None:
        if self.version == "2.0.1":
            self.send_event(transaction, "Updated", register_wh)
            return
        sample = {"value": f"{register_wh / 1000:.3f}", "unit": "kWh"}
        meter_value = {"timestamp": self.get_timestamp(), "sampledValue": [sample]}
        payload = {"connectorId": transaction.connector_id, "transactionId": transaction.id}
        self.send_call("MeterValues", payload | {"meterValue": [meter_value]})

    def send_stop(self, transaction: Transaction, register_wh: int, reason: str = "Local") -> None:
        if self.version == "2.0.1":
            information = {"transactionId": transaction.id, "stoppedReason": reason}
            self.send_event(transaction, "Ended", register_wh, {"transactionInfo": information})
            return
        payload = {"transactionId": transaction.id, "idTag": transaction.tag, "meterStop": register_wh}
        self.send_call("StopTransaction", payload | {"reason": reason, "timestamp": self.get_timestamp()})

    def send_event(
        self, transaction: Transaction, event_type: str, register_wh: int, fields: Payload | None = None
    ) -> Payload:
        """Send an OCPP 2.0.1 TransactionEvent. `fields` replace the defaults."""
        trigger, context = {
            "Started": ("RemoteStart", "Transaction.Begin"),
            "Updated": ("MeterValuePeriodic", "Sample.Periodic"),
            "Ended": ("StopAuthorized", "Transaction.End"),
        }[event_type]
        sample = {"value": register_wh, "context": context, "unitOfMeasure": {"unit": "kWh", "multiplier": -3}}
        payload = {
            "eventType": event_type,
            "timestamp": self.get_timestamp(),
            "triggerReason": trigger,
            "seqNo": transaction.event_count,
            "transactionInfo": {"transactionId": transaction.id},
            "meterValue": [{"timestamp": self.get_timestamp(), "sampledValue": [sample]}],
        }
        transaction.event_count += 1
        return self.send_call("TransactionEvent", payload | (fields or {}))

    def get_timestamp(self) -> str:
        return self.fixed_timestamp or (datetime.now(UTC) + timedelta(seconds=self.clock_offset_s)).isoformat()

    def _receive_frames(self, connection: ClientConnection, responses: queue.Queue[Any]) -> None:
        with suppress(ConnectionClosed):
            for text in connection:
                try:
                    message = unpack(text)
                    if isinstance(message, Call):
                        get_validator(Call.message_type_id, message.action, self.version).validate(message.payload)
                        connection.send(message.create_call_result(create_acceptance(message)).to_json())
                        self.calls.append(message)
                    else:
                        responses.put(message)
                except ConnectionClosed:
                    break
                except Exception as error:
                    self.errors.append(error)
        responses.put(None)


def create_acceptance(call: Call) -> Payload:
    if call.action == "UnlockConnector":
        return {"status": "Unlocked"}
    if call.action != "SetVariables":
        return {"status": "Accepted"}
    results = [
        {"attributeStatus": "Accepted", "component": data["component"], "variable": data["variable"]}
        for data in cast(Payload, call.payload)["setVariableData"]
    ]
    return {"setVariableResult": results}


def send_with_retry(station: Station, send: Callable[[], object], timeout_s: float) -> None:
    """Call `send` until it is acknowledged, reconnecting without a boot notification after each failure."""

    def try_send() -> bool:
        try:
            send()
        except (ConnectionClosed, ConnectionError):
            with suppress(OSError, ConnectionClosed, InvalidMessage):
                station.connect()
            return False
        return True

    wait_until(try_send, timeout_s)


def deliver_energy(station: Station, energy_wh: int, step_wh: int, step_interval_s: float, timeout_s: float) -> int:
    """Run one session and return the delivered energy in Wh."""
    transaction = station.wait_for_remote_start(timeout_s=timeout_s)
    send_with_retry(station, lambda: station.send_start(transaction), timeout_s)
    send_with_retry(station, lambda: station.send_status(transaction.connector_id, "Charging"), timeout_s)
    register_wh, final_wh = transaction.start_wh, transaction.start_wh + energy_wh

    def send_reading() -> None:
        station.send_reading(transaction, register_wh)

    while transaction.status == "Accepted" and register_wh < final_wh and not station.has_remote_stop(transaction):
        register_wh = min(register_wh + step_wh, final_wh)
        time.sleep(step_interval_s)
        send_with_retry(station, send_reading, timeout_s)
    reason = "Remote" if station.has_remote_stop(transaction) else "EVDisconnected"
    send_with_retry(station, lambda: station.send_stop(transaction, register_wh, reason), timeout_s)
    send_with_retry(station, lambda: station.send_status(transaction.connector_id, "Available"), timeout_s)
    return register_wh - transaction.start_wh


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="ws://HOST:PORT/STATION_ID")
    parser.add_argument("--version", required=True, choices=["1.6", "2.0.1"])
    parser.add_argument("--password", required=True)
    parser.add_argument("--energy-wh", required=True, type=int, help="energy that the car takes unless it is stopped")
    parser.add_argument("--step-wh", type=int, default=3, help="energy per meter sample")
    parser.add_argument("--step-interval-s", type=float, default=1, help="time between meter samples")
    parser.add_argument("--connector-count", type=int, default=1)
    parser.add_argument("--timeout-s", type=float, default=120, help="limit for the remote start and each reconnection")
    arguments = parser.parse_args()

    station = Station(arguments.url, arguments.version, arguments.password, arguments.connector_count)
    station.connect()
    station.send_boot()
    print(json.dumps({"booted": True}), flush=True)
    delivered_wh = deliver_energy(
        station, arguments.energy_wh, arguments.step_wh, arguments.step_interval_s, arguments.timeout_s
    )
    station.close()
    print(json.dumps({"delivered_wh": delivered_wh}))


if __name__ == "__main__":
    main()
