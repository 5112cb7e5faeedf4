"""`cowbridge audit` on real processes: for an auditor with a copy of the treasury, and for a host at their charger."""

import json
import os
import sqlite3
import subprocess
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Any

from console_page import download_result, follow_links, log_in, submit_form
from cooperative import Console, Cooperative
from playwright.sync_api import Page
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

OTHER_HOST = "Mountain Inn"
AUDITOR_OPTIONS = ["--treasury=copy.sqlite", "--ledger=ledger.audit", "--roster=office/roster"]


def close_period(cooperative: Cooperative, other_kwh: list[int]) -> tuple[Console, list[int]]:
    """Sell 1 and 2 kWh at C0, and `other_kwh` at the other host's C1. Return the sequence numbers at C0 too."""
    cooperative.run_office(
        "import-chargers", cooperative.write_file("hosts.csv", f"charger_id,payee\nC1,{OTHER_HOST}\n")
    )
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.import_payments("reference,member_id,amount\nBANK-2,M2,20.00\n")
    cooperative.create_phone("other", "C1")
    cooperative.answer_request("other", "collect", "--member=M2")
    sequences = [cooperative.plug_in("phone", "C0", f"--kwh={kwh}")["receipt"]["sequence"] for kwh in [1, 2]]
    for kwh in other_kwh:
        cooperative.plug_in("other", "C1", f"--kwh={kwh}")
    cooperative.spread_updates()
    cooperative.run_office("close-period")
    return console, sequences


def run_audit(cooperative: Cooperative, *options: str, expected_status: int = 0) -> str:
    command = [cooperative.executable, "audit", *options]
    result = subprocess.run(command, cwd=cooperative.directory, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stderr) == (expected_status, ""), result.stdout
    return result.stdout


def copy_treasury(cooperative: Cooperative, sql: str = "") -> None:
    source_path, target_path = [
        cooperative.directory / name for name in ["office/treasury/treasury.sqlite", "copy.sqlite"]
    ]
    with closing(sqlite3.connect(source_path)) as source, closing(sqlite3.connect(target_path)) as target:
        source.backup(target)
        target.executescript(f"DROP TRIGGER refuse_update_payouts; {sql}")


def list_payouts(report: Any) -> list[tuple[str, str, int]]:
    return [(payout["host"], payout["charger"], payout["sales_minor"]) for payout in report["payouts"]]


def test_auditor_finds_a_changed_total_rate_or_session(cooperative: Cooperative) -> None:
    _, [first, second] = close_period(cooperative, [7])
    cooperative.run_office("export-audit-ledger", "ledger.audit")
    copy_treasury(cooperative)
    changes = {
        "UPDATE payouts SET payable_minor = 80 WHERE charger = 0": ": the payout has payable_minor=80 for 90",
        "UPDATE tariffs SET payout_minor_per_kwh = 29": (
            f", entries {first} {second}: base price 1 has payout_minor_per_kwh=29, but the close has signed 30"
        ),
        "UPDATE sessions SET paid_wh = 1900 WHERE paid_wh = 2000": (
            f", entry {second}: it is booked with paid_wh=1900, but the log has 2000"
        ),
        "DELETE FROM sessions WHERE paid_wh = 1000": f", entry {first}: no payout has this sale",
    }
    for name in list(cooperative.processes):
        cooperative.stop_process(name)
    (cooperative.directory / "office/secure").rename(cooperative.directory / "removed-keys")
    report = json.loads(run_audit(cooperative, *AUDITOR_OPTIONS, "--json"))
    assert list_payouts(report) == [("=Dairy", "C0", 90), (OTHER_HOST, "C1", 210)]
    assert (report["verified_session_count"], report["assertions"], report["discrepancies"]) == (3, [], [])
    for sql, expected_text in changes.items():
        copy_treasury(cooperative, sql)
        output = run_audit(cooperative, *AUDITOR_OPTIONS, expected_status=1)
        assert f'- period 1, host "=Dairy", charger C0{expected_text}' in output
        assert "The audit has failed" in output


def test_host_verifies_the_file_from_the_console_at_their_charger(cooperative: Cooperative, page: Page) -> None:
    console, _ = close_period(cooperative, [7])
    log_in(page, console, path="statements")
    follow_links(page, "Export a host's audit file")
    submit_form(page, payee="=Dairy")
    contents = download_result(page).read_bytes()
    cooperative.run_office("export-host-file", "=Dairy", "dairy.audit")
    assert contents == (cooperative.directory / "dairy.audit").read_bytes()
    cooperative.run_office("export-host-file", OTHER_HOST, "inn.audit")
    options = ["dairy.audit", "--charger=C0/charger.toml", "--compare=inn.audit"]
    output = run_audit(cooperative, *options)
    assert "The audit has passed. Sessions compared with signed entries: 2; not compared: 0" in output
    assert OTHER_HOST not in output
    assert list_payouts(json.loads(run_audit(cooperative, *options, "--json"))) == [("=Dairy", "C0", 90)]
    assert "The audit is incomplete" in run_audit(cooperative, "dairy.audit", "--roster=office/roster")
    assert 'payee="Nobody" has no charger' in cooperative.get_office_error("export-host-file", "Nobody", "none.audit")
    (cooperative.directory / "dairy.audit").write_bytes(contents[:-3])
    assert "truncated or corrupt" in cooperative.run_command("audit", *options, is_failure_expected=True)


def test_host_file_does_not_depend_on_another_host_or_on_drivers(cooperative: Cooperative) -> None:
    close_period(cooperative, [7, 9, 11])
    cooperative.stop_process("office")

    def export_host_file() -> bytes:
        cooperative.run_office("export-host-file", "=Dairy", "dairy.audit")
        return (cooperative.directory / "dairy.audit").read_bytes()

    contents = export_host_file()
    assert b"=Dairy" in contents
    assert OTHER_HOST.encode() not in contents
    # What remains of the other host is the salted hash of its signed share.
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database:
        for (share,) in database.execute("SELECT bytes FROM period_shares").fetchall():
            assert (share[:16] in contents) == (b"=Dairy" in share)
        for table in ["payouts", "host_statement_payouts"]:
            database.execute(f"DROP TRIGGER refuse_delete_{table}")
        for table in ["sessions", "charger_totals", "payouts", "host_statement_payouts", "payables"]:
            assert database.execute(f"DELETE FROM {table} WHERE charger = 1").rowcount > 0
        database.execute("UPDATE sessions SET driver = driver + 1000")
        database.commit()
    assert export_host_file() == contents


def test_period_of_release_0_4_0_is_recomputed_and_reported_as_unsigned(cowbridge_executable: str) -> None:
    if "COWBRIDGE_0_4_0" not in os.environ:
        report_missing_tool("an executable of release 0.4.0 in COWBRIDGE_0_4_0")
    with tempfile.TemporaryDirectory() as directory:
        cooperative = Cooperative(os.environ["COWBRIDGE_0_4_0"], Path(directory))
        try:
            close_period(cooperative, [7])
            cooperative.plug_in("phone", "C0", "--kwh=4")
            cooperative.spread_updates()
        finally:
            for name in list(cooperative.processes):
                cooperative.stop_process(name)
        cooperative.executable = cowbridge_executable
        cooperative.run_office("close-period", "--allow-stale")
        cooperative.run_office("export-audit-ledger", "ledger.audit")
        cooperative.run_office("export-host-file", "=Dairy", "dairy.audit")
        copy_treasury(cooperative)
        for options in [AUDITOR_OPTIONS, ["dairy.audit", "--charger=C0/charger.toml"]]:
            report = json.loads(run_audit(cooperative, *options, "--json"))
            assert [payout[2] for payout in list_payouts(report) if payout[0] == "=Dairy"] == [90, 120]
            assert [(item["kind"], item["period"]) for item in report["assertions"]] == [("unsigned_period", 1)]
