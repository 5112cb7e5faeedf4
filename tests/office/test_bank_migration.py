"""The bank transactions and payment files of release 0.2.0."""

import fcntl
import gzip
import os
import socket
import sqlite3
from contextlib import closing
from pathlib import Path

from bank_files import format_details, format_entry
from bank_office import get_balances, get_uncollected_minor, import_file, save_mapping
from cooperative import Cooperative
from record_old_bank_books import FIXTURE_PATH, OLD_DATE, STATEMENT, format_old_statement

pytest_plugins = ["office_fixtures"]


def install_old_database(cooperative: Cooperative) -> Path:
    path = cooperative.directory / "office/treasury/treasury.sqlite"
    path.unlink()
    with closing(sqlite3.connect(path)) as database:
        database.executescript(gzip.decompress(FIXTURE_PATH.read_bytes()).decode())
        database.executescript("UPDATE status SET ledger_time = NULL; PRAGMA user_version = 2")
    return path


def test_report_does_not_migrate_under_a_running_server(cooperative: Cooperative) -> None:
    path = install_old_database(cooperative)
    lock = os.open(cooperative.directory / "office/secure", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(path.with_name("socket")))
        server.listen()
        assert "stop `office serve`" in cooperative.get_office_error("statement", "M1")
    with closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA user_version").fetchone() == (2,)
    os.close(lock)
    assert cooperative.run_office("statement", "M1")["member"]["member_id"] == "M1"


def test_knows_old_transactions_and_corrects_old_bookings(cooperative: Cooperative) -> None:
    install_old_database(cooperative)
    expected = {"bank": 8_100, "suspense": -2_300, "uncollected_credit": -6_500, "host_costs": 700}
    assert get_balances(cooperative) == expected
    assert list(import_file(cooperative, STATEMENT)) == ["already_imported"]
    listed = format_entry("L1", "30", format_details("M1"))
    reversal = format_entry("R2", "-13", format_details("M2"), is_reversal=True)
    summary = import_file(cooperative, format_old_statement(listed, reversal))
    assert (summary, get_balances(cooperative)) == ({"already_imported": 3_000, "charged_back": -1_300}, expected)

    cooperative.run_office("bank", "undo", f"{OLD_DATE}/D/R1")
    assert get_uncollected_minor(cooperative) == [6_300, 1_200]
    [file] = cooperative.run_office("bank", "files")["rows"]
    for transfer in cooperative.run_office("bank", "file", file["file_id"]):
        expected_minor = get_balances(cooperative)["bank"] + transfer["amount_minor"]
        cooperative.run_office("bank", "reject", transfer["end_to_end_id"], "--reason=no town")
        assert get_balances(cooperative)["bank"] == expected_minor
    assert sorted(row["amount_minor"] for row in cooperative.run_office("bank", "transfers")) == [700, 1_200, 2_000]


def test_knows_an_old_row_that_is_dated_in_utc(cooperative: Cooperative) -> None:
    with closing(sqlite3.connect(install_old_database(cooperative))) as database, database:
        database.execute("UPDATE bank_transactions SET source = 'csv local' WHERE id = ?", [f"{OLD_DATE}/C/B22"])
    cooperative.wrap_executable("export TZ=Europe/Zurich")
    save_mapping(cooperative, "date", "amount", "id")
    assert import_file(cooperative, f"date;amount;id\n{OLD_DATE}T23:30:00Z;22;B22\n") == {"already_imported": 2_200}
