"""A running cooperative of release 0.4.0 installs this build from its phones, and activates the newest format."""

import os
import subprocess
import sys
from pathlib import Path

from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

ROLLING_UPGRADE_SCRIPT = Path(__file__).parents[1] / "robustness/rolling_upgrade.py"


def test_every_promise_holds_during_an_upgrade_by_phone(cowbridge_executable: str) -> None:
    if "COWBRIDGE_0_4_0" not in os.environ:
        report_missing_tool("an executable of release 0.4.0 in COWBRIDGE_0_4_0")
    executables = [os.environ["COWBRIDGE_0_4_0"], cowbridge_executable]
    command = [sys.executable, str(ROLLING_UPGRADE_SCRIPT), *executables, "--by-phone"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "at C0 C2 C3 C4 C5" in result.stdout
    assert "ledger format 5 is active" in result.stdout
    for phone in ["old", "new"]:
        for charger in ["old", "new"]:
            assert f"{phone} phone at {charger} charger" in result.stdout
