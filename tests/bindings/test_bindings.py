"""Runs the same small app on the Python and the Kotlin bindings, against a real office and `cowbridge charger run`."""

import csv
import json
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from tooling import find_cowbridge, report_missing_tool

TEST_DIRECTORY = Path(__file__).parent
JNA_JAR = Path(os.environ.get("JNA_JAR", "/usr/share/java/jna.jar"))
COMMAND_TIMEOUT_S = 120


@dataclass
class Cooperative:
    """An office and a wallet in `directory`, and the ports of the running chargers."""

    directory: Path
    executable: str
    app_command: list[str]
    ports: dict[str, int]

    def run_program(self, *command: object) -> list[str]:
        arguments = [str(argument) for argument in command]
        return subprocess.check_output(arguments, cwd=self.directory, text=True, timeout=COMMAND_TIMEOUT_S).splitlines()

    def run_office(self, *arguments: object) -> list[str]:
        return self.run_program(self.executable, "office", *arguments)

    def run_app(self, *arguments: object) -> list[str]:
        return self.run_program(*self.app_command, "wallet", *arguments)


@pytest.fixture(scope="session")
def executable() -> str:
    return find_cowbridge()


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
def cooperative(executable: str, app_command: list[str], tmp_path: Path) -> Iterator[Cooperative]:
    """Four chargers, of which `mill` and `pass` run, and a wallet without credit."""
    cooperative = Cooperative(tmp_path, executable, app_command, {})
    (tmp_path / "roster.csv").write_text("charger_id,valley\nmill,north\npass,north\nford,south\nweir,south\n")
    cooperative.run_office("init", "roster.csv")
    assert cooperative.run_app("create", "office/roster", "north") == []
    processes = []
    try:
        for name in ("mill", "pass"):
            cooperative.run_office("enroll-charger", name, "--output-directory", name, "--listen", "127.0.0.1:0")
            command = [executable, "charger", "run", "--config", f"{name}/charger.toml", "--json"]
            process = subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
            processes.append(process)
            assert process.stderr
            events = map(json.loads, process.stderr)
            address = next(event["address"] for event in events if event["message"] == "listening for phones")
            cooperative.ports[name] = int(address.rpartition(":")[2])
        yield cooperative
    finally:
        for process in processes:
            process.kill()
            process.communicate()


def top_up_at_mill(cooperative: Cooperative) -> list[str]:
    """A planned stop is funded first, so all 20 kWh go to `mill`. Returns the app's balance."""
    assert cooperative.run_app("plan", "mill", 20_000) == []
    assert cooperative.run_app("request", 20_000, "request") == []
    cooperative.run_office("enroll-driver", "request")
    cooperative.run_office("top-up", "request", "--kwh", 20, "--reference", "invoice-1", "--output", "answer")
    return cooperative.run_app("apply", "answer")


def test_tops_up_pays_and_verifies_the_receipt(cooperative: Cooperative) -> None:
    expected_receipt = "mill paid_wh=7500 advanced_wh=0"
    assert top_up_at_mill(cooperative) == ["mill 20000"]
    assert cooperative.run_app("plug-in", cooperative.ports["mill"], 7_500, "receipt") == [expected_receipt]
    assert cooperative.run_app("verify", "receipt") == [expected_receipt]
    assert cooperative.run_app("receipts") == [f"{expected_receipt} PENDING"]
    listing = cooperative.run_program(cooperative.executable, "phone", "-d", "wallet", "receipts", "--json")
    assert [receipt["paid_wh"] for receipt in json.loads("".join(listing))] == [7_500]
    assert cooperative.run_app("stop", cooperative.ports["mill"]) == ["7500 STOPPING"]

    altered_receipt = bytearray((cooperative.directory / "receipt").read_bytes())
    altered_receipt[10] ^= 1
    (cooperative.directory / "receipt").write_bytes(altered_receipt)
    assert cooperative.run_app("verify", "receipt") == ["InvalidInput"]


def test_refusal_names_its_cause_and_the_nearest_credit(cooperative: Cooperative) -> None:
    assert cooperative.run_app("plug-in", cooperative.ports["pass"], 5_000, "receipt") == ["UNKNOWN_KEY"]
    top_up_at_mill(cooperative)
    assert cooperative.run_app("plug-in", cooperative.ports["pass"], 5_000, "receipt") == ["NO_ESCROW mill"]


def test_sends_credit_from_the_reserve_to_a_stop(cooperative: Cooperative) -> None:
    assert cooperative.run_app("keep", 20_000) == cooperative.run_app("request", 20_000, "request") == []
    cooperative.run_office("enroll-driver", "request")
    cooperative.run_office("top-up", "request", "--kwh", 20, "--reference", "invoice-1", "--output", "answer")
    assert cooperative.run_app("apply", "answer") == []
    assert cooperative.run_app("plan", "pass", 15_000) == cooperative.run_app("draw", "draw") == []
    cooperative.run_office("grant-reserve", "draw", "--output", "answer")
    assert cooperative.run_app("apply", "answer") == ["pass 15000"]
    expected_receipt = "pass paid_wh=15000 advanced_wh=0"
    assert cooperative.run_app("plug-in", cooperative.ports["pass"], 20_000, "receipt") == [expected_receipt]


def test_bad_input_gives_a_typed_error_and_keeps_the_wallet(cooperative: Cooperative) -> None:
    top_up_at_mill(cooperative)
    assert cooperative.run_app("create", "office/roster", "north") == ["WalletExists"]
    assert cooperative.run_app("apply", "request") == ["InvalidInput"]
    assert cooperative.run_app("plan", "nowhere", 1_000) == ["UnusableCharger"]
    assert cooperative.run_app("apply", "answer") == ["mill 20000"]
    assert cooperative.run_app("back-up", "second-wallet") == ["0"]


def test_carries_a_release_from_the_office_to_a_charger(cooperative: Cooperative) -> None:
    directory, executable, keys = cooperative.directory, cooperative.executable, ["key-1", "key-2", "key-3"]
    (directory / "build").write_bytes(random.Random(1).randbytes(200_000))
    cooperative.run_program(executable, "release", "create", "build", "--version=9.0.0", "--output=release.tar")
    for key in keys:
        cooperative.run_program("ssh-keygen", "-t", "ed25519", "-N", "", "-f", key)
        cooperative.run_program(executable, "release", "sign", "release.tar", "--executable=build", "--key", key)
    (directory / "keys").write_text("".join((directory / f"{key}.pub").read_text() for key in keys))
    cooperative.run_office("publish-release", "release.tar", "--keys=keys")
    command = [executable, "office", "serve", "--json", "--listen=127.0.0.1:0", "--console-listen=127.0.0.1:0"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as office:
        try:
            assert office.stdout
            office_port = json.loads(office.stdout.readline())["address"].rpartition(":")[2]
            for port in (office_port, cooperative.ports["mill"]):
                assert cooperative.run_app("plug-in", port, 0) == []
        finally:
            office.kill()
    office_size, mill_size = ((directory / name / "data/release-0").stat().st_size for name in ("office", "mill"))
    assert mill_size == office_size > 200_000


def test_guest_redeems_a_voucher_and_pays_with_it(cooperative: Cooperative) -> None:
    (cooperative.directory / "office/app.toml").write_text('url = "https://app.example.org"\nlisten = "127.0.0.1:0"')
    cooperative.run_office("set-price", "--currency=CHF", "--price-minor-per-kwh=40", "--payout-minor-per-kwh=30")
    cooperative.run_office("vouchers", "issue", "mill", "--seller=Inn", "--count=2", "--value=10", "--output=codes.csv")
    first, second = csv.DictReader((cooperative.directory / "codes.csv").read_text(encoding="utf-8-sig").splitlines())
    port = cooperative.ports["mill"]
    assert cooperative.run_app("redeem", port, first["code"][:-1]) == ["InvalidInput"]
    assert cooperative.run_app("redeem", port, first["url"]) == ["mill 25000"]
    assert cooperative.run_app("redeem", port, second["url"]) == ["mill 25000"]
    assert cooperative.run_app("forget", first["code"]) == ["1 guest"]
    assert cooperative.run_app("plug-in", port, 60_000, "receipt") == ["mill paid_wh=50000 advanced_wh=0"]
    assert cooperative.run_app("request", 1_000, "request") == ["InvalidInput"]


def test_generates_swift_bindings(bindings: Path) -> None:
    assert "func beginContact(plugIn: PlugIn)" in (bindings / "swift/CowbridgePhone.swift").read_text()
