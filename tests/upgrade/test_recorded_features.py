"""Certificates, pruned logs, tariffs, vouchers, successor logs and further phones survive an upgrade."""

import shutil
from collections.abc import Iterator
from typing import Any

import pytest
from cooperative import CHARGERS
from record_features import PRUNING_CHARGER, count_pruned_entries, list_voucher_links, run_report
from recording import ARCHIVE_DIRECTORY, RecordedCooperative, export_ledger, open_recording

pytest_plugins = ["office_fixtures"]


@pytest.fixture(params=sorted(ARCHIVE_DIRECTORY.glob("*-features.tar.gz")), ids=lambda archive: archive.name)
def upgraded(
    request: pytest.FixtureRequest, cowbridge_executable: str, monkeypatch: pytest.MonkeyPatch
) -> Iterator[RecordedCooperative]:
    yield from open_recording(cowbridge_executable, request.param, monkeypatch)


def remove_new_fields(actual: Any, expected: Any) -> Any:
    """A later release may add fields to an object."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: remove_new_fields(value, expected[key]) for key, value in actual.items() if key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(remove_new_fields, actual, expected))
    return actual


def test_stores_give_the_recorded_outputs(upgraded: RecordedCooperative) -> None:
    for command, expected in upgraded.state["reports"].items():
        assert expected
        assert remove_new_fields(run_report(upgraded, command), expected) == expected, command
    assert [upgraded.export_ledger(name) for name in CHARGERS] == 4 * [upgraded.state["ledger"]]
    assert export_ledger(upgraded, PRUNING_CHARGER, "--allow-incomplete") == upgraded.state["pruned_ledger"]
    assert count_pruned_entries(upgraded) == upgraded.state["pruned_entry_count"] > 0
    audit = run_report(upgraded, "audit host.audit --charger=C0/charger.toml")
    assert (audit["discrepancies"], len(audit["payouts"])) == ([], 1)


def test_backups_restore(upgraded: RecordedCooperative) -> None:
    for name in ["office", "van"]:
        shutil.rmtree(upgraded.directory / name)
    assert upgraded.run_office("restore", "backup", "--passphrase-file=passphrase")["is_ledger_restored"]
    upgraded.run_command("phone", "-d", "van", "restore", "wallet-backup")
    reports = upgraded.state["reports"]
    for command in ["office tariff list", "office vouchers list", "office payouts --period=1"]:
        assert remove_new_fields(run_report(upgraded, command), reports[command]) == reports[command], command
    assert len(upgraded.run_office("statement", "M1")["sessions"]) == len(reports["office statement M1"]["sessions"])
    receipts = reports["phone -d van receipts"]
    assert remove_new_fields(run_report(upgraded, "phone -d van receipts"), receipts) == receipts


def test_cooperative_continues(upgraded: RecordedCooperative) -> None:
    upgraded.start_all()
    upgraded.start_charger(PRUNING_CHARGER)
    spent_wh, pruned_ledger = upgraded.get_terms_wh()[1], upgraded.state["pruned_ledger"]
    receipt = upgraded.plug_in("van", "C1", "--kwh=2", "--max-price-minor-per-kwh=60")["receipt"]
    assert (receipt["paid_wh"], receipt["limit_wh"]) == (3_000, 2_000)

    used_link, unused_link = list_voucher_links(upgraded)
    redeem = ["voucher", "redeem", upgraded.addresses["C0"]]
    assert "by somebody else" in upgraded.run_command("phone", *redeem, used_link, is_failure_expected=True)
    assert "has added 25 kWh" in upgraded.run_command("phone", "-d", "guest", *redeem, unused_link)

    upgraded.spread_updates()
    for name in 2 * [PRUNING_CHARGER, "C0"]:
        upgraded.plug_in("courier", name)
    assert upgraded.get_terms_wh()[1] == spent_wh + 3_000
    new_ledger = export_ledger(upgraded, PRUNING_CHARGER, "--allow-incomplete")
    assert new_ledger.count(",payment,") == pruned_ledger.count(",payment,") + 1
