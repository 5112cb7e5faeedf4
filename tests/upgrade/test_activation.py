"""`office activate-format` waits for the phones that carry the votes."""

import os
from pathlib import Path

import pytest
from cooperative import CHARGERS, Cooperative
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]


def test_activation_waits_while_most_phones_would_carry_no_votes(cowbridge_executable: str, tmp_path: Path) -> None:
    if "COWBRIDGE_0_2_0" not in os.environ:
        report_missing_tool("an executable of release 0.2.0 in COWBRIDGE_0_2_0")
    old_executable = os.environ["COWBRIDGE_0_2_0"]
    cooperative = Cooperative(old_executable, tmp_path)
    try:
        cooperative.executable = cowbridge_executable
        cooperative.start_all()
        cooperative.executable = old_executable
        for name in 3 * [*CHARGERS, "office"]:
            cooperative.plug_in("courier", name)
        cooperative.executable = cowbridge_executable
        assert not any(row["is_blocking_activation"] for row in cooperative.run_office("fleet")["chargers"])
        assert "3 of the last 3 phones" in cooperative.get_office_error("activate-format")

        cooperative.stop_process("office")
        assert "3 of the last 3 phones" in cooperative.get_office_error("activate-format")

        cooperative.start_office()
        for _ in range(3):
            cooperative.plug_in("courier", "office")
        assert cooperative.run_office("activate-format")["active_format"] >= 3
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


class NotFinalError(Exception):
    """The only exception that counts as the expected failure."""


@pytest.mark.xfail(strict=True, raises=NotFinalError, reason="release 0.2.0 cannot decode the statements of format 3")
def test_old_phones_carry_votes_after_a_forced_activation(cowbridge_executable: str, tmp_path: Path) -> None:
    if "COWBRIDGE_0_2_0" not in os.environ:
        report_missing_tool("an executable of release 0.2.0 in COWBRIDGE_0_2_0")
    old_executable = os.environ["COWBRIDGE_0_2_0"]
    cooperative = Cooperative(old_executable, tmp_path)

    def sell_and_count_final_payments() -> int:
        cooperative.executable = old_executable
        assert cooperative.plug_in("phone", "C0", "--kwh=1")["receipt"]
        cooperative.carry_updates()
        cooperative.executable = cowbridge_executable
        cooperative.run_command("charger", "--config=C0/charger.toml", "export", "--ledger=ledger.csv")
        return (tmp_path / "ledger.csv").read_text().count(",payment,")

    try:
        cooperative.fund_phone()
        cooperative.executable = cowbridge_executable
        cooperative.start_all()
        assert sell_and_count_final_payments() == 1, "control"
        assert cooperative.run_office("activate-format", "--force")["active_format"] >= 3
        cooperative.executable = old_executable
        cooperative.carry_updates()
        final_count = sell_and_count_final_payments()
        if final_count == 1:
            raise NotFinalError
        assert final_count == 2
    finally:
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
