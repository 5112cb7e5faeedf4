"""Link and message faults on a real process."""

import time
from dataclasses import replace

import pytest
from central_process import CentralProcess
from station import Station, wait_until
from websockets.protocol import State


def test_link_loss_never_bills_above_the_payment(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    station.send_reading(transaction, 2000)
    station.connection.close()
    central.wait_for_connector("offline", is_available=False)
    assert central.find_close() is None
    central.advance_clocks(station, 5)
    station.connect()
    station.send_reading(transaction, 8000)
    wait_until(lambda: station.has_remote_stop(transaction))
    station.send_stop(transaction, 8100)
    assert central.wait_for_billed_wh() == 5000
    assert central.wait_for_losses(station) == (2100, 0, 0)


def test_first_of_repeated_stops_stands(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    station.send_stop(transaction, 3000)
    close = wait_until(central.find_close)
    station.send_stop(transaction, 3000)
    station.connect()
    station.send_boot()
    station.send_stop(transaction, 3500, reason="PowerLoss")
    central.kill()
    # As if the process had died between storing the stop and writing the close.
    (central.directory / "closes" / "1.json").unlink()
    central.restart(station)
    station.send_stop(transaction, 9000, reason="Reboot")
    assert wait_until(central.find_close) == close
    assert close["delivered_wh"] == 2000
    assert central.wait_for_losses(station) == (0, 0, 0)


def test_repeated_start_gets_the_same_id_and_status(central: CentralProcess, station: Station) -> None:
    paid = central.start_session(station)
    unpaid = station.send_start(replace(paid, connector_id=2, tag="UNKNOWN", id="other"))
    assert unpaid.status == "Invalid"
    central.restart(station)
    for original in (paid, unpaid):
        copy = station.send_start(replace(original, event_count=0))
        assert (copy.id, copy.status) == (original.id, original.status)
    station.send_stop(paid, 1500)
    copy = station.send_start(replace(paid, event_count=0))
    assert (copy.id, copy.status) == (paid.id, "Accepted")
    assert central.wait_for_billed_wh() == 500


@pytest.mark.parametrize("version", ["1.6"])
@pytest.mark.parametrize("transaction_id", [-1, 2_000_000_000])
def test_stop_with_unknown_id_needs_matching_tag_and_reading(
    central: CentralProcess, station: Station, transaction_id: int
) -> None:
    transaction = central.start_session(station)
    station.send_reading(transaction, 2000)
    station.send_stop(replace(transaction, id=-1, tag="OTHER"), 2500)
    station.send_stop(replace(transaction, id=-1), 1500)
    assert central.wait_for_losses(station) == (0, 0, 2)
    assert central.find_close() is None
    for _ in range(2):
        station.send_stop(replace(transaction, id=transaction_id, tag=transaction.tag.lower()), 2600)
    assert central.wait_for_billed_wh() == 1600
    assert central.wait_for_losses(station) == (0, 0, 2)
    assert central.list_flags() == ["unknown_transaction_id"]


def test_stop_of_unknown_transaction_is_unattributed_once(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    timestamp = station.get_timestamp()
    for _ in range(2):
        if station.version == "1.6":
            begin = {"timestamp": timestamp, "sampledValue": [{"value": "100", "context": "Transaction.Begin"}]}
            stop = {"transactionId": -1, "meterStop": 800, "timestamp": timestamp, "transactionData": [begin]}
            station.send_call("StopTransaction", stop)
        else:
            samples = [{"value": 100, "context": "Transaction.Begin"}, {"value": 800, "context": "Transaction.End"}]
            fields = {"meterValue": [{"timestamp": timestamp, "sampledValue": samples}]}
            station.send_event(replace(transaction, id="unknown"), "Ended", 800, fields)
    assert central.wait_for_losses(station) == (0, 700, 1)
    assert central.find_close() is None


def test_meter_reset_at_reboot_keeps_the_last_valid_reading(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station, start_wh=90_000)
    station.send_reading(transaction, 91_200)
    station.connect()
    station.send_boot()
    station.send_stop(transaction, 0, reason="PowerLoss")
    assert central.wait_for_billed_wh() == 1200
    wait_until(lambda: central.list_flags() == ["meter_reset"])


def test_meter_reset_at_each_transaction(central: CentralProcess, station: Station) -> None:
    # The third start reports the register from before the reset.
    for sequence, start_wh, stop_wh, expected_wh in [(1, 0, 2400, 2400), (2, 0, 2000, 2000), (3, 2000, 900, 0)]:
        station.send_stop(central.start_session(station, sequence, start_wh), stop_wh)
        assert central.wait_for_billed_wh(sequence) == expected_wh
    wait_until(lambda: central.list_flags(3) == ["meter_reset"])


def test_timestamps_from_1970_do_not_affect_billing(central: CentralProcess, station: Station) -> None:
    test_start_time = int(time.time())
    transaction = central.start_session(station)
    station.fixed_timestamp = "1970-01-01T00:00:00Z"
    station.send_reading(transaction, 1700)
    station.send_stop(transaction, 2400)
    station.send_stop(central.start_session(station, 2, start_wh=2400), 2500)
    assert [central.wait_for_billed_wh(sequence) for sequence in (1, 2)] == [1400, 100]
    assert wait_until(central.find_close)["time"] >= test_start_time


def test_simultaneous_starts_get_distinct_ids(central: CentralProcess, station: Station) -> None:
    station.fixed_timestamp = station.get_timestamp()
    central.add_payment(1, connector=11)
    central.add_payment(2, connector=12)
    transactions = [station.send_start(station.wait_for_remote_start()) for _ in range(2)]
    central.restart(station)
    for transaction in transactions:
        station.send_stop(transaction, 1000 + 100 * transaction.connector_id)
    assert [central.wait_for_billed_wh(sequence) for sequence in (1, 2)] == [100, 200]
    transactions.append(central.start_session(station, 3))
    assert len({transaction.id for transaction in transactions}) == 3


@pytest.mark.parametrize("sends_boot", [True, False])
def test_new_connection_replaces_the_old(central: CentralProcess, station: Station, sends_boot: bool) -> None:
    transaction = central.start_session(station)
    old_connection = station.connection
    station.connect()
    if sends_boot:
        station.send_boot()
    wait_until(lambda: old_connection.state is State.CLOSED)
    central.advance_clocks(station, 3)
    station.send_reading(transaction, 5950)
    wait_until(lambda: station.has_remote_stop(transaction))
    station.send_stop(transaction, 5990)
    assert central.wait_for_billed_wh() == 4990
    assert len(station.list_calls("StartTransaction")) == 1


@pytest.mark.parametrize("version", ["2.0.1"])
def test_replayed_events_never_reopen_or_lower_energy(central: CentralProcess, station: Station) -> None:
    transaction = central.start_session(station)
    for event_type, number, register_wh in [
        ("Updated", 5, 3000),
        ("Updated", 2, 1500),
        ("Ended", 9, 3200),
        ("Updated", 7, 3100),
        ("Started", 0, 1000),
        ("Updated", 10, 4000),
    ]:
        station.send_event(transaction, event_type, register_wh, {"seqNo": number, "offline": True})
    assert central.wait_for_billed_wh() == 2200
    assert central.wait_for_losses(station) == (0, 0, 0)
    assert central.list_flags() == ["events_missing"]
    central.wait_for_connector("available", is_available=True)


def test_payment_returns_if_the_station_never_starts(central: CentralProcess, station: Station) -> None:
    central.add_payment()
    transaction = station.wait_for_remote_start()
    central.restart(station, report_timeout_s=2)
    assert central.wait_for_billed_wh() == 0
    wait_until(lambda: central.list_flags() == ["never_started"])
    assert station.send_start(transaction).status == "Invalid"
    wait_until(lambda: station.has_remote_stop(transaction))
