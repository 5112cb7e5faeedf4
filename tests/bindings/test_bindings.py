"""Runs the same small app on the Python and the Kotlin bindings, against a real office and `cowbridge charger run`."""

import csv
import json
import os
import random
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest
from cooperative import Cooperative
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

TEST_DIRECTORY = Path(__file__).parent
JNA_JAR = Path(os.environ.get("JNA_JAR", "/usr/share/java/jna.jar"))
COMMAND_TIMEOUT_S = 120


@dataclass
class App:
    """The app with the wallet `wallet` in the directory of `cooperative`."""

    cooperative: Cooperative
    command: list[str]

    def run_command(self, *arguments: object) -> list[str]:
        command, directory = [*self.command, "wallet", *map(str, arguments)], self.cooperative.directory
        return subprocess.check_output(command, cwd=directory, text=True, timeout=COMMAND_TIMEOUT_S).splitlines()

    def get_port(self, name: str) -> str:
        return self.cooperative.addresses[name].rpartition(":")[2]


@pytest.fixture(scope="session")
def bindings(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("bindings")
    subprocess.run([TEST_DIRECTORY.parents[1] / "scripts/generate-bindings", directory], check=True)
    return directory


@pytest.fixture(scope="session", params=["python", "kotlin"])
def app_command(request: pytest.FixtureRequest, bindings: Path) -> list[str]:
    if request.param == "python":
        return ["env", f"PYTHONPATH={bindings / 'python'}", sys.executable, str(TEST_DIRECTORY / "app.py")]
    if not (shutil.which("kotlinc") and JNA_JAR.exists()):
        report_missing_tool(f"kotlinc on PATH and JNA_JAR={JNA_JAR}")
    sources, jar = [*(bindings / "kotlin").rglob("*.kt"), TEST_DIRECTORY / "App.kt"], bindings / "app.jar"
    subprocess.run(["kotlinc", *sources, "-classpath", JNA_JAR, "-include-runtime", "-nowarn", "-d", jar], check=True)
    return ["java", f"-Djna.library.path={bindings}", "-classpath", f"{jar}:{JNA_JAR}", "AppKt"]


@pytest.fixture
def app(cooperative: Cooperative, app_command: list[str]) -> App:
    """A wallet without credit. The chargers C0 and C1 run."""
    app = App(cooperative, app_command)
    assert app.run_command("create", "office/roster", "Upper") == []
    for name in ("C0", "C1"):
        cooperative.start_process(name, "charger", "run", f"--config={name}/charger.toml")
        cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]
    return app


def top_up_at_first_charger(cooperative: Cooperative, app: App) -> list[str]:
    """A planned stop is funded first, so all 20 kWh go to `C0`. Returns the app's balance."""
    assert app.run_command("plan", "C0", 20_000) == []
    assert app.run_command("request", 20_000, "request") == []
    cooperative.run_office("enroll-driver", "request")
    cooperative.run_office("top-up", "request", "--kwh=20", "--reference", "invoice-1", "--output", "answer")
    return app.run_command("apply", "answer")


def test_tops_up_pays_and_verifies_the_receipt(cooperative: Cooperative, app: App) -> None:
    expected_receipt = "C0 paid_wh=7500 advanced_wh=0"
    assert top_up_at_first_charger(cooperative, app) == ["C0 20000"]
    assert app.run_command("plug-in", app.get_port("C0"), 7_500, "receipt") == [expected_receipt]
    assert app.run_command("verify", "receipt") == [expected_receipt]
    assert app.run_command("receipts") == [f"{expected_receipt} PENDING"]
    listing = cooperative.run_command("phone", "-d", "wallet", "receipts", "--json")
    assert [receipt["paid_wh"] for receipt in json.loads(listing)] == [7_500]
    assert app.run_command("stop", app.get_port("C0")) == ["7500 STOPPING"]

    altered_receipt = bytearray((cooperative.directory / "receipt").read_bytes())
    altered_receipt[10] ^= 1
    (cooperative.directory / "receipt").write_bytes(altered_receipt)
    assert app.run_command("verify", "receipt") == ["InvalidInput"]


def test_refusal_names_its_cause_and_the_nearest_credit(cooperative: Cooperative, app: App) -> None:
    assert app.run_command("plug-in", app.get_port("C1"), 5_000, "receipt") == ["UNKNOWN_KEY"]
    top_up_at_first_charger(cooperative, app)
    assert app.run_command("plug-in", app.get_port("C1"), 5_000, "receipt") == ["NO_ESCROW C0"]


def test_sends_credit_from_the_reserve_to_a_stop(cooperative: Cooperative, app: App) -> None:
    assert app.run_command("keep", 20_000) == app.run_command("request", 20_000, "request") == []
    cooperative.run_office("enroll-driver", "request")
    cooperative.run_office("top-up", "request", "--kwh=20", "--reference", "invoice-1", "--output", "answer")
    assert app.run_command("apply", "answer") == []
    assert app.run_command("plan", "C1", 15_000) == app.run_command("draw", "draw") == []
    cooperative.run_office("grant-reserve", "draw", "--output", "answer")
    assert app.run_command("apply", "answer") == ["C1 15000"]
    expected_receipt = "C1 paid_wh=15000 advanced_wh=0"
    assert app.run_command("plug-in", app.get_port("C1"), 20_000, "receipt") == [expected_receipt]


def test_bad_input_gives_a_typed_error_and_keeps_the_wallet(cooperative: Cooperative, app: App) -> None:
    top_up_at_first_charger(cooperative, app)
    assert app.run_command("create", "office/roster", "Upper") == ["WalletExists"]
    assert app.run_command("apply", "request") == ["InvalidInput"]
    assert app.run_command("plan", "nowhere", 1_000) == ["UnusableCharger"]
    assert app.run_command("apply", "answer") == ["C0 20000"]
    assert app.run_command("back-up", "second-wallet") == ["0"]


def test_carries_a_release_from_the_office_to_a_charger(cooperative: Cooperative, app: App) -> None:
    directory, keys = cooperative.directory, ["key-1", "key-2", "key-3"]
    (directory / "build").write_bytes(random.Random(1).randbytes(200_000))
    cooperative.run_command("release", "create", "build", "--version=9.0.0", "--output=release.tar")
    for key in keys:
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / key], check=True)
        cooperative.run_command("release", "sign", "release.tar", "--executable=build", "--key", key)
    (directory / "keys").write_text("".join((directory / f"{key}.pub").read_text() for key in keys))
    cooperative.run_office("publish-release", "release.tar", "--keys=keys")
    cooperative.start_office()
    for name in ("office", "C0"):
        assert app.run_command("plug-in", app.get_port(name), 0) == []
    office_size, charger_size = ((directory / name / "data/release-0").stat().st_size for name in ("office", "C0"))
    assert charger_size == office_size > 200_000


def test_guest_redeems_a_voucher_and_pays_with_it(cooperative: Cooperative, app: App) -> None:
    (cooperative.directory / "office/app.toml").write_text('url = "https://app.example.org"\nlisten = "127.0.0.1:0"')
    cooperative.run_office("vouchers", "issue", "C0", "--seller=Inn", "--count=2", "--value=10", "--output=codes.csv")
    first, second = csv.DictReader((cooperative.directory / "codes.csv").read_text(encoding="utf-8-sig").splitlines())
    port = app.get_port("C0")
    assert app.run_command("redeem", port, first["code"][:-1]) == ["InvalidInput"]
    assert app.run_command("redeem", port, first["url"]) == ["C0 25000"]
    assert app.run_command("redeem", port, second["url"]) == ["C0 25000"]
    assert app.run_command("forget", first["code"]) == ["1 guest"]
    assert app.run_command("plug-in", port, 60_000, "receipt") == ["C0 paid_wh=50000 advanced_wh=0"]
    assert app.run_command("request", 1_000, "request") == ["InvalidInput"]


def test_generates_swift_bindings(bindings: Path) -> None:
    assert "func beginContact(plugIn: PlugIn)" in (bindings / "swift/CowbridgePhone.swift").read_text()
