"""A station's fault on its way to the office, and the technician's commands on site."""

import csv
import io
import json
import socket
import stat
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest
from console_page import expect_texts, follow_links, log_in
from cooperative import STATION_PASSWORD, Cooperative
from fake_clock import shift_clock
from playwright.sync_api import Page
from station import Station, wait_until

pytest_plugins = ["office_fixtures"]

CHARGER = ("charger", "--config=C0/charger.toml")
VENDOR_CODE = "=1+1<b>&\x1b[2J"
SHOWN_VENDOR_CODE = "=1+1<b>&?[2J"


@pytest.fixture(params=["1.6", "2.0.1"])
def station(cooperative: Cooperative, request: pytest.FixtureRequest) -> Iterator[Station]:
    """The booted station of the running charger C0, at which the wallet `phone` has credit."""
    cooperative.fund_phone()
    cooperative.start_charger("C0", has_station=True)
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/north", request.param, STATION_PASSWORD)
    station.connect()
    station.send_boot()
    wait_for_connector(cooperative, "available", [])
    yield station
    station.close()


def get_station_status(cooperative: Cooperative) -> Any:
    return json.loads(cooperative.run_command(*CHARGER, "status", "--json"))["stations"]


def wait_for_connector(cooperative: Cooperative, state: str, causes: list[str]) -> None:
    def is_reached() -> bool:
        status = get_station_status(cooperative)
        actual_causes = [observed["fault"]["cause"] for observed in status["faults"]]
        return (status["stations"][0]["connectors"][0]["state"], actual_causes) == (state, causes)

    wait_until(is_reached)


def send_ground_fault(station: Station) -> None:
    if station.version == "1.6":
        fields = {"errorCode": "GroundFailure", "vendorErrorCode": VENDOR_CODE}
        station.send_call("StatusNotification", {"connectorId": 1, "status": "Faulted"} | fields)
        return
    event = {
        "eventId": 1,
        "timestamp": station.get_timestamp(),
        "trigger": "Alerting",
        "actualValue": "true",
        "techCode": VENDOR_CODE,
        "eventNotificationType": "HardWiredNotification",
        "component": {"name": "RCD", "evse": {"id": 1}},
        "variable": {"name": "Tripped"},
    }
    station.send_call("NotifyEvent", {"generatedAt": station.get_timestamp(), "seqNo": 0, "eventData": [event]})
    station.send_status(1, "Faulted")


def carry_report(cooperative: Cooperative) -> None:
    for name in ["C0", "office"]:
        cooperative.plug_in("courier", name)


def list_fault_alarms(cooperative: Cooperative) -> list[str]:
    # The office has no mirror, so there is always an alarm.
    command = [cooperative.executable, "office", "alarms", "--json"]
    output = subprocess.run(command, cwd=cooperative.directory, capture_output=True, timeout=120).stdout
    return [alarm["message"] for alarm in json.loads(output)["alarms"] if alarm["kind"] == "charger_fault"]


def download_file(page: Page, name: str) -> str:
    with page.expect_download() as download:
        page.get_by_role("link", name=name).click()
    return download.value.path().read_text()


def test_ground_fault_reaches_the_console_and_its_alarm_ends_after_the_repair(
    cooperative: Cooperative, station: Station, page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    send_ground_fault(station)
    wait_for_connector(cooperative, "faulted", ["GroundFailure"])
    description = f"Ground fault (GroundFailure, vendor code {SHOWN_VENDOR_CODE})"
    assert description in cooperative.run_command(*CHARGER, "status")
    cooperative.start_office()
    carry_report(cooperative)
    assert description in cooperative.run_command("office", "fleet").splitlines()[1]
    assert list_fault_alarms(cooperative) == []

    cooperative.stop_process("office")
    with monkeypatch.context() as office_environment:
        shift_clock(office_environment, 2 * 3_600)
        console = cooperative.start_office()
    message = f"Connector 1 of C0 has a lasting fault: {description}"
    assert list_fault_alarms(cooperative) == [message]
    cooperative.wait_for_event("office", '"alarm raised","kind":"charger_fault"')
    log_in(page, console)
    follow_links(page, message)
    texts = ["hazard", description, "C0, connector 1", "Dorfstrasse 1, Upper", "Have an electrician"]
    expect_texts(page, *texts, selector="#service tbody")

    csv_text, gpx_text = download_file(page, "Download CSV"), download_file(page, "Download GPX")
    [row] = csv.DictReader(io.StringIO(csv_text))
    cells = [row[column] for column in ["charger_id", "connector", "cause", "vendor_code", "host"]]
    assert cells == ["C0", "1", "GroundFailure", f"'{SHOWN_VENDOR_CODE}", "'=Dairy"]
    [waypoint] = ElementTree.fromstring(gpx_text).findall("{http://www.topografix.com/GPX/1/1}wpt")
    assert [round(float(waypoint.attrib[name]), 4) for name in ["lat", "lon"]] == [46.8, 9.31]
    assert description in waypoint.findtext("{*}desc", "")
    cooperative.run_office("fleet", "--valley=Upper", "--csv=list.csv", "--gpx=list.gpx")
    assert [(cooperative.directory / name).read_text() for name in ["list.csv", "list.gpx"]] == [csv_text, gpx_text]
    assert '--valley="Lower" has no charger' in cooperative.get_office_error("fleet", "--valley=Lower")
    follow_links(page, "C0")
    expect_texts(page, description, selector="#service")

    cooperative.run_command(*CHARGER, "reset-station", "north")
    station.connector_states[1] = "Available"
    station.send_boot()
    wait_for_connector(cooperative, "available", [])
    carry_report(cooperative)
    assert (list_fault_alarms(cooperative), cooperative.run_office("fleet")["service_list"]) == ([], [])
    follow_links(page, "Service list")
    expect_texts(page, "Nothing needs a technician")


def test_ground_fault_that_cuts_the_stations_power_before_any_visit_keeps_its_cause(
    cooperative: Cooperative, station: Station
) -> None:
    send_ground_fault(station)
    station.close()
    wait_for_connector(cooperative, "offline", ["GroundFailure", "Offline"])
    cooperative.start_office()
    carry_report(cooperative)
    assert [item["cause"] for item in cooperative.run_office("fleet")["service_list"]] == ["GroundFailure"]


def test_crash_of_the_charger_during_a_command_is_reported(
    cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(cooperative.directory)
    Path("C0/data").mkdir(exist_ok=True)
    with socket.create_server("C0/data/manage.sock", family=socket.AF_UNIX) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(120)
        error = pool.submit(cooperative.run_command, *CHARGER, "reset-station", "north", is_failure_expected=True)
        listener.accept()[0].close()
        assert "the charger has not answered" in error.result()


@pytest.mark.parametrize(
    ("arguments", "action"), [(["reset-station", "north"], "Reset"), (["unlock-connector", "1"], "UnlockConnector")]
)
def test_command_first_closes_the_paid_session_at_its_final_reading(
    cooperative: Cooperative, station: Station, arguments: list[str], action: str
) -> None:
    cooperative.plug_in("phone", "C0", "--kwh=50", "--connector=1")
    transaction = station.send_start(station.wait_for_remote_start())
    station.send_reading(transaction, 1_100)
    with subprocess.Popen([cooperative.executable, *CHARGER, *arguments], cwd=cooperative.directory) as process:
        wait_until(lambda: station.has_remote_stop(transaction))
        assert station.list_calls(action) == []
        station.send_stop(transaction, 1_150, "Remote")
    assert process.returncode == 0
    assert len(wait_until(lambda: station.list_calls(action))) == 1
    assert cooperative.wait_for_event("C0", "session closed")["delivered_wh"] == 150


def test_commands_name_what_is_wrong_and_need_the_chargers_user(cooperative: Cooperative, station: Station) -> None:
    def get_error(*arguments: str) -> str:
        return cooperative.run_command(*CHARGER, *arguments, is_failure_expected=True)

    assert stat.S_IMODE((cooperative.directory / "C0/data/manage.sock").stat().st_mode) == 0o600
    assert 'station="south" is not in the configuration, which has ["north"]' in get_error("reset-station", "south")
    assert "connector=2 is not in the configuration" in get_error("unlock-connector", "2")
    station.close()
    wait_for_connector(cooperative, "offline", ["Offline"])
    assert "station=north is not connected" in get_error("unlock-connector", "1")
    cooperative.stop_process("C0")
    assert "no charger is running" in get_error("reset-station", "north")
