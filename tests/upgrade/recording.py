"""Writes the archives of a release's stores, and opens them."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from cooperative import Cooperative
from fake_clock import shift_clock

ARCHIVE_DIRECTORY = Path(__file__).parents[2] / "crates/cli/tests/releases"
UPGRADE_DURATION_S = 600


def record_cooperative(run_scenario: Callable[[Cooperative], None]) -> None:
    """Takes the executable and the archive from the command line."""
    parser = argparse.ArgumentParser()
    parser.add_argument("executable", type=Path)
    parser.add_argument("archive", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cooperative = Cooperative(str(arguments.executable.resolve()), Path(directory))
        try:
            run_scenario(cooperative)
        finally:
            for name in list(cooperative.processes):
                cooperative.stop_process(name)
        options = ["--create", "--gzip", "--owner=0", "--group=0", "--exclude=*.log", "--warning=no-file-ignored"]
        # A charger with a binding would refuse to run from the extracted copy.
        options.append("--exclude=binding")
        subprocess.run(["tar", *options, "--file", arguments.archive.resolve(), "."], cwd=directory, check=True)


class RecordedCooperative(Cooperative):
    """The files that `record_cooperative` archived, with their configuration unchanged."""

    def __init__(self, executable: str, directory: Path, archive: Path) -> None:
        self.executable, self.directory, self.processes, self.addresses = executable, directory, {}, {}
        subprocess.run(["tar", "-xzf", archive], cwd=directory, check=True)
        self.release = archive.name.split("-")[0]
        self.state: Any = json.loads((directory / "state.json").read_text())

    def start_charger(self, name: str, has_station: bool = False) -> None:
        self.start_process(name, "charger", "run", f"--config={name}/charger.toml")
        self.addresses[name] = self.wait_for_event(name, "listening for phones")["address"]

    def export_ledger(self, name: str) -> str:
        return export_ledger(self, name)


def export_ledger(cooperative: Cooperative, name: str, *options: str) -> str:
    cooperative.run_command("charger", "export", f"--config={name}/charger.toml", "--ledger=ledger.csv", *options)
    return (cooperative.directory / "ledger.csv").read_text()


def open_recording(executable: str, archive: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[RecordedCooperative]:
    """The body of a fixture. The clocks continue from the recording, so that no open session has timed out."""
    with tempfile.TemporaryDirectory() as directory:
        cooperative = RecordedCooperative(executable, Path(directory), archive)
        shift_clock(monkeypatch, cooperative.state["time"] + UPGRADE_DURATION_S - int(time.time()))
        yield cooperative
        for name in list(cooperative.processes):
            cooperative.stop_process(name)
