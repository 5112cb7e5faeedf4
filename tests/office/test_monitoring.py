"""Alarms in the command line, the log, the metrics and the console; and systemd's watchdog."""

import json
import os
import re
import socket
import subprocess
from pathlib import Path
from urllib.request import urlopen

import pytest
from console_page import follow_links, log_in
from cooperative import ANY_PORT, Cooperative
from fake_clock import shift_clock
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]

RULES = Path(__file__).parents[2] / "packaging/prometheus-rules.yml"


def test_stall_is_shown_everywhere_and_survives_a_restart(
    cooperative: Cooperative, page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    for name in ["C1", "C0", "C1", "C0", "office"]:
        cooperative.plug_in("phone", name)
    assert list_alarm_kinds(cooperative) == ["no_mirror"]
    assert cooperative.run_office("fleet")["chargers"][0]["free_disk_mib"] > 0
    cooperative.stop_process("office")

    # Time without traffic makes no validator silent.
    shift_clock(monkeypatch, 84 * 3_600)
    cooperative.start_office()
    cooperative.plug_in("phone", "C0", "--kwh=1")
    for name in ["C1", "C0", "office"]:
        cooperative.plug_in("phone", name)
    cooperative.stop_process("office")

    shift_clock(monkeypatch, 8 * 86_400)
    console = cooperative.start_office(f"--metrics-listen={ANY_PORT}")
    message = "Finality has stalled in Upper: entry 0 of C0 has waited 8 days for "
    assert cooperative.wait_for_event("office", "finality_stalled")["description"].startswith(message)
    for name in 3 * ["C0", "C1", "office"]:
        cooperative.plug_in("phone", name)
    assert "C2 (silent), C3 (silent)" in cooperative.wait_for_event("office", "validators_weakened")["description"]
    for arguments in (["alarms"], ["validators", "status"]):
        assert message + "C2, C3." in read_failure_output(cooperative, *arguments)
    metrics = urlopen(f"http://{cooperative.wait_for_event('office', 'serving metrics')['address']}/metrics").read()
    assert b'cowbridge_alarm_active{kind="finality_stalled",subject="Upper"} 1' in metrics
    for metric in re.findall(rb"cowbridge_\w+", RULES.read_bytes()):
        assert re.search(rb"^%b[{ ]" % metric, metrics, re.MULTILINE), metric
    log_in(page, console)
    follow_links(page, message + "C2, C3")
    expect(page.locator("#voters td:last-child a")).to_have_text(["C2", "C3"])

    cooperative.spread_updates()
    cooperative.wait_for_event("office", '"alarm cleared","kind":"finality_stalled"')
    assert list_alarm_kinds(cooperative) == ["no_mirror"]


def test_empty_connection_does_not_clear_the_alarm_no_updates(
    cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch
) -> None:
    shift_clock(monkeypatch, 20 * 86_400)
    cooperative.start_office()
    host, port = cooperative.addresses["office"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=120) as connection:
        connection.shutdown(socket.SHUT_WR)
        # The office closes its end after it has aborted the contact.
        connection.makefile("rb").read()
    assert list_alarm_kinds(cooperative) == ["no_updates", "no_mirror"]
    cooperative.plug_in("courier", "office")
    assert list_alarm_kinds(cooperative) == ["no_mirror"]


def list_alarm_kinds(cooperative: Cooperative) -> list[str]:
    return [alarm["kind"] for alarm in json.loads(read_failure_output(cooperative, "alarms", "--json"))["alarms"]]


def read_failure_output(cooperative: Cooperative, *arguments: str) -> str:
    command = [cooperative.executable, "office", *arguments]
    result = subprocess.run(command, cwd=cooperative.directory, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1, result
    return result.stdout


@pytest.fixture
def notify_socket(cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch) -> socket.socket:
    """Stands for systemd, with a watchdog timeout of 0.2 s."""
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    listener.bind(str(cooperative.directory / "notify"))
    listener.settimeout(120)
    monkeypatch.setenv("NOTIFY_SOCKET", listener.getsockname())
    monkeypatch.setenv("WATCHDOG_USEC", "200000")
    cooperative.wrap_executable("export WATCHDOG_PID=$$")
    return listener


def assert_watchdog_starts(notify_socket: socket.socket) -> None:
    """A start restores the unit's timeout, which the installation of a release extends."""
    expected = [b"READY=1\n", b"WATCHDOG_USEC=200000\n", b"WATCHDOG=1\n", b"WATCHDOG=1\n"]
    assert [notify_socket.recv(64) for _ in expected] == expected


def test_idle_charger_resets_the_watchdog(cooperative: Cooperative, notify_socket: socket.socket) -> None:
    cooperative.start_charger("C0")
    assert_watchdog_starts(notify_socket)


def test_office_resets_the_watchdog_until_it_hangs(cooperative: Cooperative, notify_socket: socket.socket) -> None:
    cooperative.start_office()
    assert_watchdog_starts(notify_socket)
    # A backup copies this file, and so blocks as on a disk that has stopped answering.
    os.mkfifo(cooperative.directory / "office/blocking.toml")
    cooperative.start_process("backup", "office", "backup", "copy")
    notify_socket.settimeout(2)
    with pytest.raises(TimeoutError):
        [notify_socket.recv(64) for _ in range(2_000)]
    assert [process.poll() for process in cooperative.processes.values()] == [None, None]
