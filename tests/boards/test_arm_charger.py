"""An ARM charger under QEMU, among native ones. BOARD_ARCHITECTURE selects armhf, the default, or arm64."""

import json
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
from cooperative import CHARGERS, Cooperative
from station import wait_until
from tooling import report_missing_tool

pytest_plugins = ["office_fixtures"]

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
ARCHITECTURE = os.environ.get("BOARD_ARCHITECTURE", "armhf")
# The emulator, the GNU and the Rust target, and the target in a release's manifest.
EMULATOR, GNU_TARGET, RUST_TARGET, RELEASE_TARGET = {
    "armhf": ("qemu-arm", "arm-linux-gnueabihf", "armv7-unknown-linux-gnueabihf", "arm"),
    "arm64": ("qemu-aarch64", "aarch64-linux-gnu", "aarch64-unknown-linux-gnu", "aarch64"),
}[ARCHITECTURE]
EMULATOR_COMMAND = [EMULATOR, "-L", f"/usr/{GNU_TARGET}"]
NEW_VERSION = "9.0.0"
# An unoptimized build under QEMU needs a minute for the self-test of a release.
EMULATION_TIMEOUT_S = 600


@dataclass
class ArmBuild:
    cowbridge: str
    wire_vectors: str


@pytest.fixture(scope="session")
def arm_build() -> ArmBuild:
    library = subprocess.check_output(["rustc", "--print=target-libdir", f"--target={RUST_TARGET}"], text=True).strip()
    has_library = "CROSS_TOOLCHAIN" in os.environ or Path(library).is_dir()
    if not (has_library and shutil.which(EMULATOR) and shutil.which(f"{GNU_TARGET}-gcc")):
        report_missing_tool(f"{EMULATOR}, {GNU_TARGET}-gcc and the Rust target {RUST_TARGET}")
    command = ["scripts/build-emulated", ARCHITECTURE, "--message-format=json-render-diagnostics"]
    output = subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, text=True)
    artifacts = [artifact for line in output.splitlines() if (artifact := json.loads(line)).get("executable")]
    return ArmBuild(**{artifact["target"]["name"]: artifact["executable"] for artifact in artifacts})


def format_script(command: list[str], version: str = "") -> str:
    override = f"COWBRIDGE_VERSION_OVERRIDE={version} " if version else ""
    return f'#!/bin/sh\n{override}exec {subprocess.list2cmdline(command)} "$@"\n'


def start_charger(cooperative: Cooperative, name: str, command: list[str]) -> None:
    with (cooperative.directory / f"{name}.log").open("wb") as log:
        arguments = [*command, "charger", f"--config={name}/charger.toml", "run", "--json"]
        cooperative.processes[name] = subprocess.Popen(arguments, cwd=cooperative.directory, stdout=log, stderr=log)
    cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]


def run_charger_command(cooperative: Cooperative, command: list[str], name: str, *arguments: str) -> str:
    command = [*command, "charger", f"--config={name}/charger.toml", *arguments]
    return subprocess.check_output(command, cwd=cooperative.directory, text=True, timeout=EMULATION_TIMEOUT_S)


def test_vectors_match(arm_build: ArmBuild) -> None:
    output = subprocess.run([*EMULATOR_COMMAND, arm_build.wire_vectors], stdout=subprocess.PIPE, text=True).stdout
    assert "test published_vectors_match_the_encodings ... ok" in output
    assert "test result: ok" in output


def test_sales_survive_a_crash_and_become_final_with_its_votes(cooperative: Cooperative, arm_build: ArmBuild) -> None:
    arm, native = [*EMULATOR_COMMAND, arm_build.cowbridge], [cooperative.executable]
    cooperative.fund_phone()
    start_charger(cooperative, "C0", arm)
    receipts = [cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]]
    cooperative.stop_process("C0")
    start_charger(cooperative, "C0", arm)
    cooperative.run_command("phone", "-d", "phone", "session", cooperative.addresses["C0"], "--stop")
    receipts.append(cooperative.plug_in("phone", "C0", "--kwh=7")["receipt"])
    assert [receipt["paid_wh"] for receipt in receipts] == [5_000, 7_000]

    # Without C3, no quorum can do without the ARM charger.
    running = CHARGERS[:3]
    for name in running[1:]:
        cooperative.start_charger(name)

    def export_ledger(command: list[str], name: str) -> str:
        run_charger_command(cooperative, command, name, "export", "--ledger=ledger.csv")
        return (cooperative.directory / "ledger.csv").read_text()

    def find_common_ledger() -> str | None:
        for name in running:
            cooperative.plug_in("courier", name)
        ledgers = {export_ledger(arm if name == "C0" else native, name) for name in running}
        return ledger if (ledger := ledgers.pop()).count(",close,") == 2 and not ledgers else None

    cooperative.run_command("phone", "-d", "phone", "session", cooperative.addresses["C0"], "--stop")
    ledger = wait_until(find_common_ledger, EMULATION_TIMEOUT_S)
    assert ledger.count(",payment,") == 2
    # A new board of another architecture takes over the old disk.
    cooperative.stop_process("C0")
    assert export_ledger(native, "C0") == ledger


def publish_release(cooperative: Cooperative, commands: dict[str, list[str]]) -> None:
    """Publish one file per target. Its build is a script that runs the command with a newer version."""
    for key in ["key-1", "key-2", "key-3"]:
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", cooperative.directory / key], check=True)
    keys = "".join(path.read_text() for path in cooperative.directory.glob("key-*.pub"))
    for name in ["release-keys", "A/release-keys", "N/release-keys"]:
        cooperative.write_file(name, keys)
    for target, command in commands.items():
        cooperative.write_file(target, format_script(command, NEW_VERSION))
        options = [f"--version={NEW_VERSION}", f"--target={target}", f"--output={target}.tar"]
        cooperative.run_command("release", "create", target, *options)
        for key in ["key-1", "key-2"]:
            cooperative.run_command("release", "sign", f"{target}.tar", f"--executable={target}", f"--key={key}")
    cooperative.run_office("publish-release", *(f"{target}.tar" for target in commands), "--keys=release-keys")


def test_each_charger_of_a_mixed_fleet_tries_its_own_build(cooperative: Cooperative, arm_build: ArmBuild) -> None:
    builds = {"A": [*EMULATOR_COMMAND, arm_build.cowbridge], "N": [cooperative.executable]}
    for name in builds:
        cooperative.run_office(
            "enroll-charger", name, "--valley=Upper", "--output-directory", name, "--listen=127.0.0.1:0"
        )
    publish_release(cooperative, {RELEASE_TARGET: builds["A"], os.uname().machine: builds["N"]})
    # The self-test executes the charger's own path. Without binfmt_misc, a script has to take the executable's place.
    package = cooperative.directory / "package"
    shutil.copy(arm_build.cowbridge, package)
    start_charger(cooperative, "A", [*EMULATOR_COMMAND, str(package)])
    script = cooperative.directory / cooperative.write_file("script", format_script(builds["A"]))
    script.chmod(0o700)
    script.replace(package)
    start_charger(cooperative, "N", builds["N"])
    cooperative.start_office()

    # The ARM charger gets its file from a phone that has only met the native one.
    cooperative.create_phone("second")
    for phone, name in [("courier", "office"), ("courier", "N"), ("second", "N"), ("second", "A")]:
        cooperative.plug_in(phone, name)
    for name, command in builds.items():

        def is_on_trial(name: str = name) -> bool:
            output = (cooperative.directory / f"{name}.log").read_text()
            assert "self-test:" not in output
            return '"state":"on trial' in output

        wait_until(is_on_trial, EMULATION_TIMEOUT_S)
        slots = [
            path.read_bytes() for path in (cooperative.directory / name / "data/builds").iterdir() if path.is_file()
        ]
        assert [slot for slot in slots if slot.startswith(b"#!")] == [format_script(command, NEW_VERSION).encode()]
