"""A running cooperative of release 0.5.0 is upgraded party by party, and then activates ledger format 5."""

import csv
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from cooperative import CHARGERS, Cooperative
from test_activation import ROLLING_UPGRADE_SCRIPT, restart_upgraded
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]


@pytest.fixture
def old_executable() -> str:
    if "COWBRIDGE_0_5_0" not in os.environ:
        report_missing_tool("an executable of release 0.5.0 in COWBRIDGE_0_5_0")
    return os.environ["COWBRIDGE_0_5_0"]


@pytest.fixture
def old_cooperative(old_executable: str, tmp_path: Path) -> Iterator[Cooperative]:
    """Everybody runs 0.5.0, and knows that a kWh at C0 costs 0.60, of which its host gets 0.45."""
    cooperative = Cooperative(old_executable, tmp_path)
    try:
        cooperative.run_office("tariff", "set", "fast", "--price-minor-per-kwh=60", "--payout-minor-per-kwh=45")
        cooperative.run_office("tariff", "assign", "fast", "C0")
        cooperative.fund_phone()
        cooperative.import_payments("reference,member_id,amount\nBANK-2,M2,20.00\n")
        cooperative.create_phone("old")
        cooperative.answer_request("old", "collect", "--member=M2")
        cooperative.start_all()
        cooperative.carry_updates()
        yield cooperative
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


def test_every_sale_succeeds_and_becomes_final_during_a_rolling_upgrade(
    old_executable: str, cowbridge_executable: str
) -> None:
    command = [sys.executable, str(ROLLING_UPGRADE_SCRIPT), old_executable, cowbridge_executable]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "ledger format 5 is active" in result.stdout


def test_wallet_signs_its_rate_from_the_activation_on_and_an_old_one_keeps_paying(
    old_executable: str, cowbridge_executable: str, old_cooperative: Cooperative
) -> None:
    cooperative = old_cooperative

    def sell_with_both_wallets() -> list[int]:
        """Return the final payments at a validator, and how many of them a signature authorizes."""
        for phone, executable in [("old", old_executable), ("phone", cowbridge_executable)]:
            cooperative.executable = executable
            cooperative.plug_in(phone, "office")
            assert cooperative.plug_in(phone, "C0", "--kwh=1")["receipt"]["paid_wh"] == 1_500
        cooperative.executable = old_executable
        cooperative.carry_updates()
        cooperative.executable = cowbridge_executable
        cooperative.run_command("charger", "--config=C1/charger.toml", "export", "--ledger=ledger.csv")
        rows = csv.DictReader((cooperative.directory / "ledger.csv").read_text().splitlines())
        operations = [row["operation"] for row in rows]
        return [operations.count("payment"), operations.count("sign_payment")]

    for name in ["office", "C1", "C2"]:
        restart_upgraded(cooperative, name, cowbridge_executable)
    assert sell_with_both_wallets() == [2, 0]
    restart_upgraded(cooperative, "C0", cowbridge_executable)
    assert sell_with_both_wallets() == [4, 0]
    assert "1 chargers have not reported" in cooperative.get_office_error("activate-format")
    restart_upgraded(cooperative, "C3", cowbridge_executable)
    assert sell_with_both_wallets() == [6, 0]
    assert cooperative.run_office("activate-format")["active_format"] == 5
    assert sell_with_both_wallets() == [8, 1]
    for name in ["office", *CHARGERS]:
        restart_upgraded(cooperative, name, cowbridge_executable)
    assert sell_with_both_wallets() == [10, 2]

    cooperative.spread_updates()
    [payout] = cooperative.run_office("payouts")
    assert (payout["sold_wh"], payout["payable_minor"]) == (10_000, 450)
    assert [cooperative.get_terms_wh(member)[:2] for member in ["M1", "M2"]] == 2 * [[50_000, 7_500]]


def test_charger_that_is_left_behind_gets_no_link_from_a_new_wallet(
    old_executable: str, cowbridge_executable: str, old_cooperative: Cooperative
) -> None:
    cooperative = old_cooperative
    cooperative.enable_app()
    restart_upgraded(cooperative, "office", cowbridge_executable)
    cooperative.run_office("vouchers", "issue", "C0", "--seller=Inn", "--count=1", "--value=10", "--output=codes.csv")
    [voucher] = csv.DictReader((cooperative.directory / "codes.csv").read_text(encoding="utf-8-sig").splitlines())
    cooperative.run_office("activate-format", "--force")
    cooperative.plug_in("phone", "office")
    cooperative.run_command("phone", "-d", "guest", "init", "office/roster")
    cooperative.run_command("phone", "-d", "guest", "voucher", "add", voucher["url"])
    for phone in ["guest", "phone"]:
        purchase = ["phone", "-d", phone, "plug-in", cooperative.addresses["C0"], "--kwh=1"]
        assert "out of service" in cooperative.run_command(*purchase, is_failure_expected=True)
    cooperative.executable = old_executable
    cooperative.plug_in("old", "office")
    assert cooperative.plug_in("old", "C0", "--kwh=1")["receipt"]["paid_wh"] == 1_500


def test_old_wallet_pays_and_is_topped_up_during_a_signing_period(
    old_executable: str, cowbridge_executable: str, tmp_path: Path
) -> None:
    cooperative = Cooperative(old_executable, tmp_path)
    try:
        cooperative.fund_phone()
        cooperative.start_all()
        cooperative.carry_updates()
        for name in ["office", "C0", "C1", "C2"]:
            restart_upgraded(cooperative, name, cowbridge_executable)
        cooperative.run_office("activate-format", "--force")
        cooperative.run_office("set-price", "--currency=CHF", "--price-minor-per-kwh=40", "--payout-minor-per-kwh=25")
        cooperative.import_payments("reference,member_id,amount\nBANK-2,M2,20.00\n")
        cooperative.executable = old_executable
        cooperative.create_phone("old")
        cooperative.executable = cowbridge_executable
        cooperative.run_office("collect", "--member=M2", "old.request", "--output=old.answer")
        cooperative.executable = old_executable
        cooperative.run_command("phone", "-d", "old", "top-up", "apply", "old.answer")
        for phone, executable in [("old", old_executable), ("phone", cowbridge_executable)]:
            cooperative.executable = executable
            cooperative.plug_in(phone, "office")
            assert cooperative.plug_in(phone, "C0", "--kwh=1")["receipt"]["paid_wh"] == 1_000
        cooperative.carry_updates()
        cooperative.run_command("charger", "--config=C1/charger.toml", "export", "--ledger=ledger.csv")
        rows = csv.DictReader((cooperative.directory / "ledger.csv").read_text().splitlines())
        operations = [row["operation"] for row in rows]
        assert [operations.count("payment"), operations.count("sign_payment")] == [2, 1]
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
