"""Setup, authentication, limits and process crashes."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from typing import cast

import pytest
from central_process import PASSWORD, CentralProcess
from ocpp.messages import CallError
from station import TIMEOUT_S, Payload, Station, Version, wait_until
from websockets.exceptions import ConnectionClosed, InvalidStatus


def test_station_is_configured_at_boot(station: Station) -> None:
    wait_until(lambda: station.list_calls("TriggerMessage"))
    settings = {call["key"]: call["value"] for call in station.list_calls("ChangeConfiguration")}
    for call in station.list_calls("SetVariables"):
        settings |= {data["variable"]["name"]: data["attributeValue"] for data in call["setVariableData"]}
    names = {
        "1.6": ["MeterValueSampleInterval", "TransactionMessageAttempts", "AllowOfflineTxForUnknownId"],
        "2.0.1": ["TxUpdatedInterval", "MessageAttempts", "OfflineTxForUnknownIdEnabled"],
    }[station.version]
    assert [settings[name] for name in names] == ["1", "10", "false"]
    assert "currentTime" in station.send_call("Heartbeat", {})


@pytest.mark.parametrize(("connector", "unit", "limit"), [(11, "W", 3_600_000), (12, "A", 52)])
def test_remote_start_carries_a_profile_that_falls_to_zero(
    central: CentralProcess, station: Station, connector: int, unit: str, limit: int
) -> None:
    central.add_payment(connector=connector)
    station.send_start(station.wait_for_remote_start())
    schedule = station.list_calls("StartTransaction")[0]["chargingProfile"]["chargingSchedule"]
    schedule = schedule if station.version == "1.6" else schedule[0]
    assert schedule["chargingRateUnit"] == unit
    expected_periods = [{"startPeriod": 0, "limit": limit}, {"startPeriod": 7, "limit": 0}]
    assert schedule["chargingSchedulePeriod"] == expected_periods
    wait_until(lambda: station.list_calls("SetChargingProfile"))


def test_only_a_free_connector_is_available(central: CentralProcess, station: Station) -> None:
    station.send_status(1, "Faulted")
    central.wait_for_connector("faulted", is_available=False)
    station.send_status(1, "Preparing")
    central.wait_for_connector("plugged", is_available=True)
    central.add_payment()
    central.wait_for_connector("busy", is_available=False)


def test_tag_is_valid_for_one_transaction(central: CentralProcess, station: Station) -> None:
    def authorize_tag(tag: str) -> str:
        request = {"idTag": tag} if station.version == "1.6" else {"idToken": {"idToken": tag, "type": "Central"}}
        (information,) = station.send_call("Authorize", request).values()
        return str(information["status"])

    transaction = central.start_session(station)
    assert (authorize_tag(transaction.tag), authorize_tag("UNKNOWN")) == ("Accepted", "Invalid")
    station.send_stop(transaction, 1500)
    assert authorize_tag(transaction.tag) == "Invalid"
    assert station.send_start(replace(transaction, id="second", start_wh=1500)).status == "Invalid"


@pytest.mark.parametrize(
    ("station_id", "password", "status_code", "cause"),
    [
        ("north", "wrong", 401, "wrong password"),
        ("north", "", 401, "wrong password"),
        ("south", PASSWORD, 404, "not configured"),
    ],
)
def test_handshake_is_refused(
    central: CentralProcess, station_id: str, password: str, status_code: int, cause: str
) -> None:
    with pytest.raises(InvalidStatus) as error:
        Station(central.get_url(station_id), "1.6", password).connect()
    assert error.value.response.status_code == status_code
    wait_until(lambda: cause in central.read_log())


def test_unsupported_subprotocol_closes_the_connection(central: CentralProcess) -> None:
    station = Station(central.get_url(), cast(Version, "1.5"), PASSWORD)
    station.connect()
    wait_until(lambda: station.connection.close_code == 1002)
    assert station.connection.subprotocol is None
    wait_until(lambda: 'offered ["ocpp1.5"]' in central.read_log())


def test_station_id_may_be_percent_encoded(central: CentralProcess) -> None:
    station = Station(central.get_url("n%6Frth"), "1.6", PASSWORD)
    station.connect()
    assert station.send_boot()["status"] == "Accepted"
    station.close()


def test_heartbeats_alone_keep_a_connection_open(station: Station) -> None:
    idle_timeout_s = 60
    assert 2 * station.send_boot()["interval"] <= idle_timeout_s


def test_malformed_and_oversized_frames_lose_no_session(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    for text in ["", "{", "[2]", '{"a": 1}', "[" * 10_000, '[3, "unknown", {}]']:
        station.connection.send(text)
    response = station.send_frame('[2, "id", "NoSuchAction", {}]')
    assert isinstance(response, CallError)
    assert response.error_code == "NotImplemented"
    with pytest.raises((ConnectionClosed, ConnectionError)):
        station.send_frame(json.dumps([2, "id", "Heartbeat", {"padding": "x" * 2**26}]))
    station.connect()
    station.send_stop(transaction, 1300)
    assert central.wait_for_billed_wh() == 300


@pytest.mark.parametrize("version", ["1.6"])
def test_stop_with_a_day_of_samples_is_billed(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    samples = [{"value": "1100"}] + [{"value": "230", "measurand": "Voltage", "unit": "V"}] * 9
    history = [{"timestamp": station.get_timestamp(), "sampledValue": samples}] * 8640
    stop = {"transactionId": transaction.id, "meterStop": 1300, "timestamp": station.get_timestamp()}
    station.send_call("StopTransaction", stop | {"transactionData": history}, validate_request=False)
    assert central.wait_for_billed_wh() == 300


def test_largest_messages_take_little_memory(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    initial_bytes = central.read_peak_memory_bytes()
    response = station.send_frame(json.dumps([2, "id", "DataTransfer", {"data": "x" * 60 * 2**20}]))
    assert isinstance(response, CallError)
    history = [{"timestamp": station.get_timestamp(), "sampledValue": [{"value": 1100}] * 50}] * 70_000
    action = "StopTransaction"
    stop: Payload = {"transactionData": history, "transactionId": transaction.id, "meterStop": 1300}
    if station.version == "2.0.1":
        history.append({"sampledValue": [{"value": 1300, "context": "Transaction.End"}]})
        action, stop = "TransactionEvent", {"meterValue": history, "eventType": "Ended"}
        stop["transactionInfo"] = {"transactionId": transaction.id}
    station.send_call(action, stop, validate_request=False)
    assert central.wait_for_billed_wh() == 300
    assert central.read_peak_memory_bytes() - initial_bytes < 24 * 2**20


def test_fragmented_call_ping_and_close_are_answered(central: CentralProcess) -> None:
    with Station(central.get_url(), "1.6", PASSWORD).open_connection() as connection:
        connection.send(['[2, "id", "Heart', 'beat", {}]'])
        wait_until(lambda: json.loads(connection.recv(TIMEOUT_S))[:2] == [3, "id"])
        wait_until(connection.ping().is_set)
    assert connection.close_code == 1000


@pytest.mark.parametrize("version", ["1.6"])
def test_stop_that_violates_the_schema_is_billed(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    stop = {"transactionId": transaction.id, "meterStop": 2234.4, "timestamp": "2027-01-08 05:00", "reason": "Vendor"}
    station.send_call("StopTransaction", stop, validate_request=False)
    assert central.wait_for_billed_wh() == 1234


def test_stop_is_not_acknowledged_unless_it_is_stored(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    state_directory = central.directory / "state"
    moved_directory = state_directory.rename(central.directory / "moved")
    with pytest.raises(ConnectionError):
        station.send_stop(transaction, 1300)
    assert central.process.wait() != 0
    assert central.find_close() is None
    moved_directory.rename(state_directory)
    central.restart(station)
    station.send_stop(transaction, 1300)
    assert central.wait_for_billed_wh() == 300


def test_session_survives_kills_in_mid_delivery(central: CentralProcess, version: Version) -> None:
    def wait_for_energy(threshold_wh: int) -> None:
        wait_until(lambda: any(session["delivered_wh"] >= threshold_wh for session in central.get_status()["sessions"]))

    command = [sys.executable, str(Path(__file__).with_name("station.py")), "--url", central.get_url()]
    command += ["--version", version, "--password", PASSWORD, "--energy-wh", "3210", "--step-wh", "50"]
    command += ["--step-interval-s", "0.05"]
    with subprocess.Popen([*command, "--timeout-s", "30"], stdout=subprocess.PIPE, text=True) as script:
        central.add_payment()
        for threshold_wh in (100, 600, 1100):
            wait_for_energy(threshold_wh)
            central.kill()
            assert central.find_close() is None
            central.start()
        output, _ = script.communicate()
    assert script.returncode == 0
    assert json.loads(output.splitlines()[-1]) == {"delivered_wh": 3210}
    assert central.wait_for_billed_wh() == 3210
