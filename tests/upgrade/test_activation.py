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


def test_every_sale_succeeds_and_becomes_final_during_a_rolling_upgrade(
    old_executable: str, cowbridge_executable: str
) -> None:
    command = [sys.executable, str(ROLLING_UPGRADE_SCRIPT), old_executable, cowbridge_executable]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "ledger format 4 is active" in result.stdout


def test_activation_waits_for_old_chargers_and_not_for_old_phones(
    old_executable: str, cowbridge_executable: str, tmp_path: Path
) -> None:
    cooperative = Cooperative(old_executable, tmp_path)

    def restart_upgraded(name: str) -> None:
        cooperative.stop_process(name)
        cooperative.executable = cowbridge_executable
        if name == "office":
            cooperative.start_office()
        else:
            cooperative.start_process(name, "charger", "run", f"--config={name}/charger.toml")
            cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]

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
            restart_upgraded(name)
        assert sell_with_old_phones_and_count_final_payments() == 1
        assert "1 chargers have not reported" in cooperative.get_office_error("activate-format")

        restart_upgraded(CHARGERS[-1])
        assert sell_with_old_phones_and_count_final_payments() == 2
        assert cooperative.run_office("activate-format")["active_format"] == 4
        assert sell_with_old_phones_and_count_final_payments() == 3
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
