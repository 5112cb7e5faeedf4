"""Connections that a visitor holds open neither use up a server's descriptors nor keep its users out."""

import hmac
import resource
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from cooperative import ANY_PORT, STATION_PASSWORD, Cooperative
from station import Station

pytest_plugins = ["office_fixtures"]

FILE_LIMIT = 1_024
CONNECTION_COUNT = 1_100


@pytest.fixture
def connections(cooperative: Cooperative) -> Iterator[ExitStack]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cooperative.wrap_executable(f"ulimit -n {FILE_LIMIT}")
    with ExitStack() as stack:
        yield stack


def hold_connections(connections: ExitStack, address: str, first_bytes: bytes = b"") -> None:
    host, port = address.split(":")
    for _ in range(CONNECTION_COUNT):
        connections.enter_context(socket.create_connection((host, int(port)), timeout=60)).sendall(first_bytes)


def count_open_files(cooperative: Cooperative, name: str) -> int:
    return len(list(Path(f"/proc/{cooperative.processes[name].pid}/fd").iterdir()))


@pytest.mark.parametrize("first_bytes", [b"", b"G"])
def test_office_serves_everyone_during_a_flood_of_each_listener(
    cooperative: Cooperative, connections: ExitStack, first_bytes: bytes
) -> None:
    console = cooperative.start_office(f"--metrics-listen={ANY_PORT}")
    metrics_address = cooperative.wait_for_event("office", "serving metrics")["address"]
    for address in [cooperative.addresses["office"], urlsplit(console.url).netloc, metrics_address]:
        hold_connections(connections, address, first_bytes)
    cooperative.plug_in("courier", "office")
    for url in [console.url + "login", f"http://{metrics_address}/metrics"]:
        assert urlopen(url, timeout=60).status == 200
    assert count_open_files(cooperative, "office") < FILE_LIMIT // 2


def test_charger_admits_station_and_driver_during_a_flood(cooperative: Cooperative, connections: ExitStack) -> None:
    cooperative.start_charger("C0", has_station=True)
    cooperative.fund_phone()
    station_address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    for address in [cooperative.addresses["C0"], station_address]:
        hold_connections(connections, address)
    station = Station(f"ws://{station_address}/ocpp/north", "1.6", STATION_PASSWORD)
    station.connect()
    connections.callback(station.close)
    station.send_boot()
    assert cooperative.plug_in("phone", "C0", "--kwh=5", "--connector=1")["receipt"]["paid_wh"] == 5_000
    assert count_open_files(cooperative, "C0") < 600


def read_peak_memory_mib(cooperative: Cooperative) -> int:
    status = Path(f"/proc/{cooperative.processes['office'].pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1_024


def test_abandoned_logins_are_hashed_one_at_a_time(cooperative: Cooperative) -> None:
    console = urlsplit(cooperative.start_office().url)
    initial_mib = read_peak_memory_mib(cooperative)
    for index in range(300):
        body = f"login=guest{index}&password=wrong"
        headers = f"Host: {console.netloc}\r\nContent-Length: {len(body)}\r\n"
        headers += "Content-Type: application/x-www-form-urlencoded"
        with socket.create_connection((console.hostname, console.port or 0)) as connection:
            connection.sendall(f"POST /login HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
            connection.settimeout(0.002)
            with suppress(TimeoutError):
                connection.recv(1)
    # One hash takes 19 MiB.
    assert read_peak_memory_mib(cooperative) - initial_mib < 150


def encode_binding_request(extra_attributes: bytes) -> bytes:
    """Return a STUN request with USERNAME, PRIORITY, `extra_attributes` and MESSAGE-INTEGRITY."""
    attributes = struct.pack(">HH16sHHI", 6, 16, b"cowbridge:driver", 0x24, 4, 1) + extra_attributes
    message = struct.pack(">HHI12x", 1, len(attributes) + 24, 0x2112A442) + attributes
    return message + struct.pack(">HH", 8, 20) + hmac.digest(b"cowbridge" * 3, message, "sha1")


def test_odd_datagrams_write_nothing_to_the_chargers_log(cooperative: Cooperative) -> None:
    cooperative.start_charger("C0")
    host, port = cooperative.addresses["C0"].split(":")
    mapped_address = struct.pack(">HH", 1, 0)
    with socket.socket(type=socket.SOCK_DGRAM) as visitor:
        visitor.settimeout(60)
        visitor.sendto(encode_binding_request(mapped_address * 100), (host, int(port)))
        assert visitor.recv(2_000).startswith(b"\x01\x01")
    assert "STUN" not in (cooperative.directory / "C0.log").read_text()
