"""Checks certificates, pruning, restores and successor logs together, under load and faults.

`ROBUSTNESS_SEED` selects the loss of validators and the office's fault; 20 consecutive seeds cover all pairs.
`ROBUSTNESS_DIRECTORY` keeps the files.
"""

import os
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
from deployment import Deployment
from fake_clock import read_clock_from_file
from history import PAYOUT_MINOR_PER_KWH
from ledger_run import LedgerRun

pytest_plugins = ["office_fixtures"]


@pytest.fixture(scope="module")
def run(cowbridge_executable: str) -> Iterator[LedgerRun]:
    # The paths of `tmp_path` can be too long for a Unix socket.
    with tempfile.TemporaryDirectory() as temporary_directory, pytest.MonkeyPatch.context() as monkeypatch:
        directory = Path(os.environ.get("ROBUSTNESS_DIRECTORY", temporary_directory), LedgerRun.__name__).absolute()
        directory.mkdir(parents=True)
        run = LedgerRun(Deployment(cowbridge_executable, directory), int(os.environ.get("ROBUSTNESS_SEED", "1")))
        read_clock_from_file(monkeypatch, directory / "clock")
        try:
            run.start_cooperative()
            run.prune_and_recover()
            run.abandon_logs()
            run.spend_all_credit()
            yield run
        finally:
            run.executor.shutdown()
            run.deployment.stop_servers()
        assert run.history.failures == []


def test_no_position_has_two_final_entries(run: LedgerRun) -> None:
    for name in run.chargers:
        run.wait_for_export(name)
    assert run.final_hashes
    assert [position for position, hashes in run.final_hashes.items() if len(hashes) > 1] == []


def test_no_receipt_loses_finality_or_is_disputed(run: LedgerRun) -> None:
    sequences = [statuses for receipts in run.history.receipt_statuses.values() for statuses in receipts.values()]
    assert any("final" in statuses for statuses in sequences)
    assert [statuses for statuses in sequences if "final" in statuses[:-1] or "disputed" in statuses] == []


def test_nobody_is_convicted(run: LedgerRun) -> None:
    assert [name for name in run.chargers if run.wait_for_status(name)["convicted"]] == []


def test_every_receipt_is_booked_once(run: LedgerRun) -> None:
    counts = Counter((session["charger"], session["sequence"]) for session in run.list_sessions())
    print(f"\n{run.loss=} {run.office_fault=} session_count={len(counts)} fault_count={len(run.history.faults)}")
    assert run.has_remote_receipts()
    assert run.list_unbooked_receipts() == []
    assert set(counts.values()) == {1}


def test_each_driver_has_spent_exactly_what_they_bought(run: LedgerRun) -> None:
    for phone in run.phones:
        statement = run.require_office("statement", f"#{phone.driver}")
        bought_wh = sum(top_up.amount_wh for top_up in run.history.top_ups if top_up.driver == phone.driver)
        assert (sum(session["spent_wh"] for session in statement["sessions"]), statement["owed_wh"]) == (bought_wh, 0)


def test_hosts_are_paid_for_the_booked_sessions(run: LedgerRun) -> None:
    sold_wh: Counter[str] = Counter()
    for session in run.list_sessions():
        sold_wh[session["charger"]] += session["spent_wh"]
    payouts = run.require_office("payouts")
    assert Counter({payout["charger"]: payout["sold_wh"] for payout in payouts}) == sold_wh
    for payout in payouts:
        assert payout["payable_minor"] == pytest.approx(payout["sold_wh"] * PAYOUT_MINOR_PER_KWH / 1_000, abs=1)
    assert run.deployment.run_office("reconcile")["is_balanced"]
