"""A running cooperative of release 0.4.0 is upgraded party by party, and then activates the newest ledger format."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from cooperative import CHARGERS, Cooperative
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

ROLLING_UPGRADE_SCRIPT = Path(__file__).parents[1] / "robustness/rolling_upgrade.py"


@pytest.fixture
def old_executable() -> str:
    if "COWBRIDGE_0_4_0" not in os.environ:
        report_missing_tool("an executable of release 0.4.0 in COWBRIDGE_0_4_0")
    return os.environ["COWBRIDGE_0_4_0"]


def restart_upgraded(cooperative: Cooperative, name: str, executable: str) -> None:
    cooperative.stop_process(name)
    cooperative.executable = executable
    if name == "office":
        cooperative.start_office()
    else:
        cooperative.start_process(name, "charger", "run", f"--config={name}/charger.toml")
        cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]


def test_every_sale_succeeds_and_becomes_final_during_a_rolling_upgrade(
    old_executable: str, cowbridge_executable: str
) -> None:
    command = [sys.executable, str(ROLLING_UPGRADE_SCRIPT), old_executable, cowbridge_executable]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "ledger format 5 is active" in result.stdout


def test_activation_waits_for_old_chargers_and_not_for_old_phones(
    old_executable: str, cowbridge_executable: str, tmp_path: Path
) -> None:
    cooperative = Cooperative(old_executable, tmp_path)

    def sell_with_old_phones_and_count_final_payments() -> int:
        cooperative.executable = old_executable
        cooperative.plug_in("courier", "office")
        assert cooperative.plug_in("phone", "C0", "--kwh=1")["receipt"]
        cooperative.carry_updates()
        cooperative.executable = cowbridge_executable
        cooperative.run_office("run-duties")
        cooperative.run_command("charger", "--config=C0/charger.toml", "export", "--ledger=ledger.csv")
        return (tmp_path / "ledger.csv").read_text().count(",payment,")

    try:
        cooperative.fund_phone()
        cooperative.start_all()
        for name in ["office", *CHARGERS[:-1]]:
            restart_upgraded(cooperative, name, cowbridge_executable)
        assert sell_with_old_phones_and_count_final_payments() == 1
        assert "1 chargers have not reported" in cooperative.get_office_error("activate-format")
        cooperative.stop_process("office")
        assert "1 chargers have not reported" in cooperative.get_office_error("activate-format")
        cooperative.start_office()
        assert "1 chargers have not reported" in cooperative.get_office_error("activate-format")

        restart_upgraded(cooperative, CHARGERS[-1], cowbridge_executable)
        assert sell_with_old_phones_and_count_final_payments() == 2
        assert cooperative.run_office("activate-format")["active_format"] == 5
        assert sell_with_old_phones_and_count_final_payments() == 3
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


def test_tariff_applies_to_upgraded_books_logs_and_wallets(
    old_executable: str, cowbridge_executable: str, tmp_path: Path
) -> None:
    cooperative = Cooperative(old_executable, tmp_path)
    tariff = ["tariff", "set", "fast", "--price-minor-per-kwh=60", "--payout-minor-per-kwh=45"]
    try:
        cooperative.fund_phone()
        cooperative.start_all()
        cooperative.plug_in("phone", "C0", "--kwh=1")
        cooperative.spread_updates()
        for name in ["office", *CHARGERS]:
            restart_upgraded(cooperative, name, cowbridge_executable)
        assert "format" in cooperative.get_office_error(*tariff)
        cooperative.spread_updates()
        cooperative.run_office("activate-format")
        cooperative.run_office(*tariff)
        cooperative.run_office("tariff", "assign", "fast", "--default")
        # The wallet caches the records while it is still of release 0.4.0.
        cooperative.executable = old_executable
        cooperative.plug_in("phone", "office")
        cooperative.executable = cowbridge_executable
        for name in ["office", "C0"]:
            cooperative.plug_in("courier", name)
        receipt = cooperative.plug_in("phone", "C0", "--kwh=2", "--max-price-minor-per-kwh=60")["receipt"]
        assert (receipt["paid_wh"], receipt["limit_wh"]) == (3_000, 2_000)
        cooperative.spread_updates()
        sessions = cooperative.run_office("statement", "M1")["sessions"]
        assert [(row["price_minor_per_kwh"], row["cost_minor"]) for row in sessions] == [(40, 40), (60, 120)]
        [payout] = cooperative.run_office("payouts")
        assert (payout["sold_wh"], payout["payable_minor"]) == (3_000, 30 + 90)
        assert cooperative.get_terms_wh()[:2] == [50_000, 4_000]
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


def test_old_phone_is_refused_above_the_base_price_and_served_below(
    old_executable: str, cowbridge_executable: str, cooperative: Cooperative
) -> None:
    def run_old_phone(*arguments: str, is_failure_expected: bool = False) -> str:
        cooperative.executable = old_executable
        try:
            return cooperative.run_command("phone", "-d", "old", *arguments, is_failure_expected=is_failure_expected)
        finally:
            cooperative.executable = cowbridge_executable

    cooperative.start_all()
    cooperative.import_payments()
    run_old_phone("init", "office/roster")
    run_old_phone("top-up", "request", "--kwh=1", "--charger=C0", "--output=old.request")
    cooperative.run_office("collect", "--member=M1", "old.request", "--output=old.answer")
    run_old_phone("top-up", "apply", "old.answer")
    for price_minor, expected_text in [(20, "Paid 2 kWh"), (60, "out of service")]:
        prices = [f"--price-minor-per-kwh={price_minor}", "--payout-minor-per-kwh=10"]
        cooperative.run_office("tariff", "set", "village", *prices)
        cooperative.run_office("tariff", "assign", "village", "C0")
        for name in ["office", "C0"]:
            cooperative.plug_in("courier", name)
        output = run_old_phone("plug-in", cooperative.addresses["C0"], "--kwh=2", is_failure_expected=price_minor > 40)
        assert expected_text in output
    cooperative.spread_updates()
    [session] = cooperative.run_office("statement", "M1")["sessions"]
    assert (session["energy_wh"], session["cost_minor"]) == (4_000, 80)
