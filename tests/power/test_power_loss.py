"""Power cuts, failed syncs and unreadable sectors at a charger, the office and a phone."""

import functools
import itertools
import json
import os
import resource
import subprocess
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from cooperative import CHARGERS, Cooperative
from disk_model import PAGE_BYTES, Machine
from station import wait_until

pytest_plugins = ["office_fixtures"]

MachineFactory = Callable[[str], Machine]


@pytest.fixture
def create_machine(cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch) -> Iterator[MachineFactory]:
    """Returns a function that puts one directory on a modelled disk, for all processes that start afterwards."""
    machines: list[Machine] = []

    def model_directory(name: str) -> Machine:
        machines.append(Machine(cooperative.directory / name))
        for variable, value in machines[-1].environment.items():
            monkeypatch.setenv(variable, value)
        return machines[-1]

    yield model_directory
    for machine in machines:
        machine.close()


def try_command(cooperative: Cooperative, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cooperative.executable, *arguments]
    return subprocess.run(command, cwd=cooperative.directory, capture_output=True, text=True, timeout=120)


def try_plug_in(cooperative: Cooperative, phone: str, *options: str) -> subprocess.CompletedProcess[str]:
    return try_command(cooperative, "phone", "-d", phone, "plug-in", cooperative.addresses["C0"], "--json", *options)


def start_seller(cooperative: Cooperative) -> None:
    """Start C0, whose sessions stay open for a minute."""
    cooperative.start_process("C0", "charger", "--config=C0/charger.toml", "run")
    cooperative.addresses["C0"] = cooperative.wait_for_event("C0", "listening for phones")["address"]


def has_reached_index(indexes: Iterator[int], first_index: int, _path: str) -> bool:
    return next(indexes) >= first_index


def list_payment_references(cooperative: Cooperative) -> list[str]:
    return sorted(payment["reference"] for payment in cooperative.run_office("statement", "M1")["payments"])


def assert_receipts_become_final(cooperative: Cooperative, receipts: list[Any]) -> None:
    for name in CHARGERS[1:]:
        cooperative.start_charger(name)
    for name in 5 * CHARGERS:
        cooperative.plug_in("courier", name)
    cooperative.run_command("charger", "--config=C1/charger.toml", "export", "--ledger=ledger.csv")
    ledger = (cooperative.directory / "ledger.csv").read_text()
    assert [receipt for receipt in receipts if receipt["entry_hash"] not in ledger] == []
    assert json.loads(cooperative.run_command("charger", "--config=C0/charger.toml", "status", "--json"))["is_selling"]


@pytest.mark.parametrize("path", ["secure/own-guard", "secure/block-guard", "data/journal"])
def test_charger_keeps_a_receipt_after_a_failed_sync(
    cooperative: Cooperative, create_machine: MachineFactory, path: str
) -> None:
    cooperative.fund_phone()
    machine = create_machine("C0")
    start_seller(cooperative)
    machine.fail_next_sync(path)
    assert try_plug_in(cooperative, "phone", "--kwh=5").returncode != 0
    assert cooperative.processes["C0"].wait(60) == 1
    assert machine.failed_paths == [path]
    start_seller(cooperative)
    receipt = cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]
    cooperative.stop_process("C0")
    readable_bytes = (machine.root / path).read_bytes()
    machine.cut_power()

    durable_bytes = (machine.root / path).read_bytes()
    # The kill may interrupt an append, whose bytes are then readable but not durable.
    assert durable_bytes
    assert readable_bytes.startswith(durable_bytes)
    start_seller(cooperative)
    assert_receipts_become_final(cooperative, [receipt])


def test_charger_gives_no_receipt_after_a_failed_writeback(
    cooperative: Cooperative, create_machine: MachineFactory
) -> None:
    cooperative.fund_phone()
    machine = create_machine("C0")
    start_seller(cooperative)
    machine.failing_writeback_path = "data/journal"
    assert try_plug_in(cooperative, "phone", "--kwh=5").returncode != 0
    assert cooperative.processes["C0"].wait(60) == 1
    assert machine.failed_paths == ["data/journal"]


@pytest.mark.parametrize("ignores_eviction", [False, True])
def test_charger_makes_its_journal_durable_after_a_failed_sync(
    cooperative: Cooperative, create_machine: MachineFactory, ignores_eviction: bool
) -> None:
    cooperative.fund_phone()
    machine = create_machine("C0")
    machine.ignores_eviction = ignores_eviction
    cooperative.import_payments("reference,member_id,amount\n" + "".join(f"R{i},M1,1.00\n" for i in range(500)))
    cooperative.run_office("deliver-payments")
    cooperative.start_office()
    cooperative.plug_in("courier", "office")
    start_seller(cooperative)
    machine.fail_next_sync("data/journal")
    assert try_plug_in(cooperative, "courier").returncode != 0
    assert cooperative.processes["C0"].wait(60) == 1
    assert (machine.root / "data/journal").stat().st_size > 2 * PAGE_BYTES
    start_seller(cooperative)
    cooperative.plug_in("courier", "C0")

    def count_records() -> Any:
        return json.loads(cooperative.run_command("charger", "--config=C0/charger.toml", "status", "--json"))[
            "record_count"
        ]

    record_count = count_records()
    cooperative.stop_process("C0")
    machine.cut_power()
    assert count_records() == record_count > 500


def test_charger_starts_with_an_unreadable_sector(cooperative: Cooperative, create_machine: MachineFactory) -> None:
    cooperative.fund_phone()
    machine = create_machine("C0")
    start_seller(cooperative)
    receipt = cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]
    cooperative.stop_process("C0")
    machine.make_page_unreadable("data/journal", 0)
    start_seller(cooperative)
    assert_receipts_become_final(cooperative, [receipt])


def test_charger_exits_if_a_write_fails_during_its_start(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    start_seller(cooperative)
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.stop_process("C0")
    config_path, journal_path = (cooperative.directory / "C0" / name for name in ["charger.toml", "data/journal"])
    # The session's close is due at once, and its write exceeds the limit. Two threads then race for the charger.
    config_path.write_text("session_duration_s = 0\n" + config_path.read_text())
    limits = (PAGE_BYTES - 1, resource.RLIM_INFINITY)
    assert journal_path.stat().st_size > 0
    for _ in range(20):
        result = subprocess.run(
            [cooperative.executable, "charger", f"--config={config_path}", "run"],
            capture_output=True,
            restore_signals=False,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limits),
            timeout=60,
        )
        assert result.returncode == 1


def test_failed_sync_of_a_release_file_does_not_stop_sales(
    cooperative: Cooperative, create_machine: MachineFactory
) -> None:
    cooperative.fund_phone()
    directory, key_names = cooperative.directory, ["first", "second", "third"]
    for name in key_names:
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / name], check=True)
    cooperative.write_file("keys", "".join((directory / f"{name}.pub").read_text() for name in key_names))
    (directory / "build").write_bytes(os.urandom(100_000))
    cooperative.run_command("release", "create", "build", "--version=9.0.0", "--output=release.tar")
    for name in key_names[:2]:
        cooperative.run_command("release", "sign", "release.tar", "--executable=build", f"--key={name}")
    cooperative.run_office("publish-release", "release.tar", "--keys=keys")
    cooperative.start_office()
    for _ in range(2):
        cooperative.plug_in("courier", "office")
    machine = create_machine("C0")
    start_seller(cooperative)
    machine.fail_next_sync("data/release-0")
    for _ in range(3):
        try_plug_in(cooperative, "courier")
    assert machine.failed_paths == ["data/release-0"]
    assert cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]["paid_wh"] == 5_000
    assert (machine.root / "data/release-0").stat().st_size == 0


def test_office_keeps_commands_after_a_failed_sync_of_its_log(
    cooperative: Cooperative, create_machine: MachineFactory
) -> None:
    machine = create_machine("office")
    cooperative.start_office()
    cooperative.import_payments("reference,member_id,amount\nR1,M1,1.00\n")
    # No later commit of this process may overwrite the failed one.
    machine.should_fail = lambda path: path == "treasury/treasury.sqlite-wal"
    cooperative.write_file("failed.csv", "reference,member_id,amount\nR2,M1,1.00\n")
    cooperative.get_office_error("import-payments", "failed.csv")
    cooperative.stop_process("office")
    machine.should_fail = lambda path: False
    cooperative.start_office()
    cooperative.import_payments("reference,member_id,amount\nR2,M1,1.00\nR3,M1,1.00\n")
    cooperative.stop_process("office")
    machine.cut_power()
    assert list_payment_references(cooperative) == ["R1", "R2", "R3"]


def test_office_does_not_ignore_a_failed_sync_of_its_treasury_directory(
    cooperative: Cooperative, create_machine: MachineFactory
) -> None:
    machine = create_machine("office")
    cooperative.import_payments()
    machine.should_fail = lambda path: path == "treasury"
    assert try_command(cooperative, "office", "refund-payment", "BANK-1").returncode == 1
    machine.should_fail = lambda path: False
    cooperative.run_office("refund-payment", "BANK-1")
    machine.cut_power()
    assert cooperative.run_office("reconcile")["is_balanced"]


def test_new_office_survives_a_power_loss(cooperative: Cooperative, create_machine: MachineFactory) -> None:
    machine = create_machine("new")
    cooperative.run_office("--directory=new/office", "init", "roster.csv")
    machine.cut_power()
    assert json.loads((machine.root / "office/slices.json").read_text())
    cooperative.run_office("--directory=new/office", "run-duties")


def test_invitation_file_survives_a_power_loss(cooperative: Cooperative, create_machine: MachineFactory) -> None:
    cooperative.enable_app()
    machine = create_machine("letters")
    cooperative.run_office("invite-all", "--output=letters/codes.csv")
    machine.cut_power()
    assert len((machine.root / "codes.csv").read_text().splitlines()) == 3


def test_repeated_backup_syncs_the_directory_that_a_failed_run_has_created(
    cooperative: Cooperative, create_machine: MachineFactory
) -> None:
    machine = create_machine("disk")
    options = ["disk/backup", "--passphrase-file", cooperative.write_file("passphrase", "four chargers in one valley")]
    machine.fail_next_sync(".")
    cooperative.get_office_error("backup", *options)
    cooperative.run_office("backup", *options)
    machine.cut_power()
    assert (machine.root / "backup/genesis.age").exists()


@pytest.mark.parametrize("path", ["wallet", "receipts"])
def test_phone_keeps_a_receipt_after_a_failed_sync(
    cooperative: Cooperative, create_machine: MachineFactory, path: str
) -> None:
    cooperative.fund_phone()
    start_seller(cooperative)
    machine = create_machine("phone")
    machine.fail_next_sync(path)
    wait_until(lambda: try_plug_in(cooperative, "phone", "--kwh=1") and machine.failed_paths)
    cooperative.plug_in("phone", "C0", "--kwh=1")
    receipts = cooperative.run_command("phone", "-d", "phone", "receipts", "--json")
    machine.cut_power()
    assert cooperative.run_command("phone", "-d", "phone", "receipts", "--json") == receipts
    assert json.loads(receipts)


@pytest.mark.parametrize("command", ["init", "restore"])
def test_interrupted_wallet_creation_can_be_repeated(
    cooperative: Cooperative, create_machine: MachineFactory, command: str
) -> None:
    cooperative.fund_phone()
    cooperative.run_command("phone", "backup", "wallet.backup")
    source = {"init": "office/roster", "restore": "wallet.backup"}[command]
    machine = create_machine("phones")
    for failing_index in itertools.count():
        sync_indexes = itertools.count()
        machine.should_fail = functools.partial(has_reached_index, sync_indexes, failing_index)
        phone = ["phone", "-d", f"phones/{failing_index}"]
        is_complete = try_command(cooperative, *phone, command, source).returncode == 0
        machine.cut_power()
        if not is_complete:
            cooperative.run_command(*phone, command, source)
        balance = cooperative.run_command(*phone, "balance", "--json")
        assert ("50000" in balance) == (command == "restore")
        if is_complete:
            break
    assert failing_index > 3
