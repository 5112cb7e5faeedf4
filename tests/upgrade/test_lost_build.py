"""A charger with the package of release 0.4.0 loses the build that phones have brought, and gets it again."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from cooperative import CHARGERS, Cooperative
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

# No validator, so it waits for no wave.
CHARGER = "C4"
VERSION = "9.0.0"
KEY_HOLDERS = ["alice", "bob", "carol"]
MAX_ROUND_COUNT = 300


class UpgradedCooperative(Cooperative):
    """The office, the validators and the phones run `executable`. `CHARGER` has `package`, and a release is signed."""

    def __init__(self, package: str, executable: str, directory: Path) -> None:
        super().__init__(package, directory)
        self.package = package
        self.run_office(
            "enroll-charger", CHARGER, "--valley=Upper", f"--output-directory={CHARGER}", "--listen=127.0.0.1:0"
        )
        self.import_payments()
        self.create_phone("phone", CHARGER)
        self.answer_request("phone", "collect", "--member=M1")
        config_path = directory / CHARGER / "charger.toml"
        config_path.write_text("session_duration_s = 0\ntrial_duration_s = 0\n" + config_path.read_text())
        self.executable = executable
        self.sign_release()

    def sign_release(self) -> None:
        for name in KEY_HOLDERS:
            subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", name], cwd=self.directory, check=True)
        self.write_file(
            f"{CHARGER}/release-keys", "".join((self.directory / f"{name}.pub").read_text() for name in KEY_HOLDERS)
        )
        self.write_file("build", f'#!/bin/sh\nCOWBRIDGE_VERSION_OVERRIDE={VERSION} exec "{self.executable}" "$@"\n')
        self.run_command("release", "create", "build", f"--version={VERSION}", "--output=release.tar")
        for name in KEY_HOLDERS[:2]:
            self.run_command("release", "sign", "release.tar", "--executable=build", f"--key={name}")

    def start_package(self) -> None:
        executable, self.executable = self.executable, self.package
        self.start_process(CHARGER, "charger", f"--config={CHARGER}/charger.toml", "run")
        self.executable = executable
        self.wait_for_event(CHARGER, "listening for phones")

    def try_command(self, *arguments: str) -> Any:
        """Return the JSON output, or `None` if the command fails, as it does while the charger restarts."""
        result = subprocess.run(
            [self.executable, *arguments, "--json"], cwd=self.directory, capture_output=True, check=False
        )
        return json.loads(result.stdout) if result.returncode == 0 else None

    def visit_charger(self, phone: str, *options: str) -> Any:
        lines = (self.directory / f"{CHARGER}.log").read_text().split("\n")[:-1]
        address = json.loads([line for line in lines if "listening for phones" in line][-1])["address"]
        return self.try_command("phone", "-d", phone, "plug-in", address, *options)

    def relay_until(self, get_result: Callable[[], Any]) -> Any:
        for _ in range(MAX_ROUND_COUNT):
            for name in ["office", *CHARGERS]:
                self.plug_in("courier", name)
            self.visit_charger("courier")
            if result := get_result():
                return result
        raise AssertionError((self.directory / f"{CHARGER}.log").read_text()[-2_000:])

    def publish_release(self) -> None:
        self.run_office("publish-release", "release.tar", f"--keys={CHARGER}/release-keys")
        self.run_office("run-duties")

    def get_status(self) -> Any:
        return self.try_command("charger", f"--config={CHARGER}/charger.toml", "status")

    def is_log_final(self) -> bool:
        status = self.get_status()
        return bool(status and status["final_entry_count"] == status["held_entry_count"] and not status["update"])

    def runs_release(self) -> bool:
        status = self.get_status()
        return bool(status and status["is_running"] and status["software_version"] == VERSION)

    def activate_tariff(self) -> None:
        """Give `CHARGER` a price below the base price, which phones then insist on."""
        self.run_office("activate-format", "--force")
        self.run_office("tariff", "set", "valley", "--price-minor-per-kwh=32", "--payout-minor-per-kwh=20")
        self.run_office("tariff", "assign", "valley", CHARGER)
        self.plug_in("phone", "office")

    def buy_at_tariff(self) -> None:
        outcome = self.relay_until(lambda: self.runs_release() and self.visit_charger("phone", "--kwh=1"))
        assert outcome["receipt"]["paid_wh"] == 800


@pytest.fixture
def upgraded(cowbridge_executable: str) -> Iterator[UpgradedCooperative]:
    if "COWBRIDGE_0_4_0" not in os.environ:
        report_missing_tool("an executable of release 0.4.0 in COWBRIDGE_0_4_0")
    # The paths of `tmp_path` can be too long for a Unix socket.
    with tempfile.TemporaryDirectory() as directory:
        cooperative = UpgradedCooperative(os.environ["COWBRIDGE_0_4_0"], cowbridge_executable, Path(directory))
        try:
            cooperative.start_all()
            cooperative.start_package()
            yield cooperative
        finally:
            for name in list(cooperative.processes):
                cooperative.stop_process(name)


def test_charger_gets_its_lost_build_again_and_sells_at_its_tariff(upgraded: UpgradedCooperative) -> None:
    upgraded.publish_release()
    upgraded.relay_until(lambda: upgraded.visit_charger("phone", "--kwh=0.1") and upgraded.runs_release())
    upgraded.activate_tariff()
    upgraded.buy_at_tariff()
    upgraded.run_office("withdraw-release")
    upgraded.relay_until(upgraded.is_log_final)

    upgraded.stop_process(CHARGER)
    shutil.rmtree(upgraded.directory / CHARGER / "data")
    upgraded.start_package()
    upgraded.publish_release()
    upgraded.buy_at_tariff()


def test_charger_that_has_missed_the_activation_passes_a_trial_although_phones_refuse_its_price(
    upgraded: UpgradedCooperative,
) -> None:
    upgraded.activate_tariff()
    upgraded.publish_release()
    upgraded.buy_at_tariff()
