"""A cooperative that an earlier release left in the middle of everything continues after all parties upgrade."""

import json
import sqlite3
import tomllib
from collections.abc import Iterator
from contextlib import closing

import pytest
from cooperative import CHARGERS
from recording import ARCHIVE_DIRECTORY, RecordedCooperative, open_recording
from station import Station, Transaction

pytest_plugins = ["office_fixtures"]

ARCHIVES = sorted(ARCHIVE_DIRECTORY.glob("*-unfinished.tar.gz"))


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name)
def upgraded(
    request: pytest.FixtureRequest, cowbridge_executable: str, monkeypatch: pytest.MonkeyPatch
) -> Iterator[RecordedCooperative]:
    yield from open_recording(cowbridge_executable, request.param, monkeypatch)


def stop_open_session(cooperative: RecordedCooperative, delivered_wh: int) -> None:
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    config = tomllib.loads((cooperative.directory / "C0/charger.toml").read_text())
    station = Station(f"ws://{address}/ocpp/north", "1.6", config["ocpp"]["stations"][0]["password"])
    station.connect()
    transaction = Transaction(**cooperative.state["transaction"])
    station.send_stop(transaction, transaction.start_wh + delivered_wh)
    cooperative.wait_for_event("C0", "session closed")
    station.close()


def test_unfinished_business_completes_after_the_upgrade(upgraded: RecordedCooperative) -> None:
    upgraded.start_all()
    assert ",payment," not in upgraded.export_ledger("C1")
    stop_open_session(upgraded, delivered_wh=1_500)
    for _ in range(3):
        upgraded.spread_updates()
    if upgraded.release != "0.1.0":
        # Only 0.1.0 left a repayment order. Any other debt is settled from the driver's next top-up.
        upgraded.answer_request("debtor", "top-up", "--kwh=40", "--reference=settlement")
        for _ in range(3):
            upgraded.spread_updates()

    assert upgraded.get_terms_wh("M1") == [50_000, 1_500, 48_500, 0, 0]
    ledger = upgraded.export_ledger("C0")
    assert [upgraded.export_ledger(name) for name in CHARGERS] == 4 * [ledger]
    rows = [row.split(",") for row in ledger.splitlines()]
    assert sum(row[0] == "C1" and row[3] == "payment" for row in rows) == upgraded.state["sale_count"] + 1
    assert sum(int(row[5]) for row in rows if row[3] == "repayment") == 8_000

    receipt = upgraded.plug_in("traveller", "C1", "--kwh=20")["receipt"]
    assert (receipt["paid_wh"], receipt["advanced_wh"]) == (20_000, 0)

    upgraded.run_command("proof", "verify", "proof", "--roster=office/roster")
    for name in CHARGERS:
        status = json.loads(upgraded.run_command("charger", "status", f"--config={name}/charger.toml", "--json"))
        assert status["convicted"] == ["C4"]

    # The request file is the earlier release's too.
    upgraded.import_payments("reference,member_id,amount\nBANK-2,M1,4.00\n")
    assert upgraded.answer_request("phone", "collect", "--member=M1")["amount_wh"] == 10_000
    upgraded.answer_request("traveller", "top-up", "--kwh=20", "--reference=after-upgrade")
    receipt = upgraded.plug_in("traveller", "C3", "--kwh=5")["receipt"]
    assert (receipt["paid_wh"], receipt["advanced_wh"]) == (5_000, 0)
    upgraded.spread_updates()
    assert upgraded.get_terms_wh("M1") == [60_000, 1_500, 58_500, 0, 0]

    assert upgraded.run_office("activate-format")["active_format"] == 5
    upgraded.spread_updates()
    payment_count = upgraded.export_ledger("C0").count(",payment,")
    assert upgraded.plug_in("traveller", "C3", "--kwh=1")["receipt"]["paid_wh"] == 1_000
    upgraded.spread_updates()
    assert upgraded.export_ledger("C0").count(",payment,") == payment_count + 1


@pytest.mark.parametrize(
    "upgraded", [archive for archive in ARCHIVES if archive.name.startswith("0.3.0")], indirect=True
)
def test_upgrade_keeps_a_long_grace_period(upgraded: RecordedCooperative) -> None:
    path, due_time = upgraded.directory / "office/treasury/treasury.sqlite", upgraded.state["time"] + 120 * 86_400
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("REPLACE INTO retirements VALUES (3, ?, NULL, 1)", [due_time])
    upgraded.run_office("run-duties")
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("SELECT due_time FROM retirements WHERE charger = 3").fetchall() == [(due_time,)]
