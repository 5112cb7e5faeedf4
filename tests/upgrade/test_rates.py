"""Rates in a cooperative whose founding time is no whole minute, as up to release 0.3.0."""

import tempfile
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from fake_clock import shift_clock
from recording import RecordedCooperative
from test_upgrade import ARCHIVES

pytest_plugins = ["office_fixtures"]


@pytest.fixture
def upgraded(cowbridge_executable: str) -> Iterator[RecordedCooperative]:
    [archive] = [path for path in ARCHIVES if path.name.startswith("0.3.0-")]
    with tempfile.TemporaryDirectory() as directory:
        cooperative = RecordedCooperative(cowbridge_executable, Path(directory), archive)
        yield cooperative
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


def test_session_at_midnight_has_the_new_vat_rate(
    upgraded: RecordedCooperative, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_day = datetime.fromtimestamp(upgraded.state["time"], UTC).date() + timedelta(days=2)
    monkeypatch.setenv("TZ", "UTC")
    shift_clock(monkeypatch, 0)
    # An absolute time in FAKETIME stops the wall clock.
    monkeypatch.setenv("FAKETIME", f"{first_day - timedelta(days=1)} 12:00:00")
    rates = ["--price-minor-per-kwh=40", "--payout-minor-per-kwh=30", "--vat-percent=10"]
    upgraded.run_office("set-price", "--currency=CHF", *rates, f"--effective={first_day}")
    upgraded.create_phone("late", "C3")
    upgraded.run_office("enroll-driver", "late.request")
    driver = upgraded.answer_request("late", "top-up", "--kwh=1", "--reference=late")["driver"]
    monkeypatch.setenv("FAKETIME", f"{first_day} 00:00:00")
    upgraded.start_all()
    upgraded.plug_in("late", "C3", "--kwh=0.5")
    upgraded.stop_process("C3")
    monkeypatch.setenv("FAKETIME", f"{first_day} 00:02:00")
    upgraded.start_charger("C3")
    upgraded.plug_in("late", "C3", "--kwh=0.5")
    upgraded.spread_updates()
    sessions = upgraded.run_office("statement", f"#{driver}")["sessions"]
    vat_basis_points, control = (session["vat_basis_points"] for session in sessions)
    assert control == 1_000
    assert vat_basis_points == 1_000
