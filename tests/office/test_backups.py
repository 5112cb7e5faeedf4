"""Backups are encrypted, no command changes one, and those of earlier releases restore."""

import json
import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from cooperative import Cooperative
from record_old_backups import FIXTURE_PATH, SOURCES

pytest_plugins = ["office_fixtures"]

COMMANDS = [
    "reconcile",
    "payouts",
    "prices",
    "statement M1",
    "export-journal journal.csv",
    "staff audit-log",
    "alarms",
    "run-duties",
    "mirror --stop",
    "backup second",
    "init roster.csv",
    "restore --empty-treasury",
    "restore backup --passphrase-file=passphrase",
]


def read_files(directory: Path) -> dict[Path, bytes | None]:
    return {path: path.read_bytes() if path.is_file() else None for path in directory.rglob("*")}


def restore_credit_wh(cooperative: Cooperative, source: str, passphrase_file: str = "passphrase") -> int:
    """Restore `source` into a new directory, and return M1's credit there."""
    shutil.rmtree(cooperative.directory / "new", ignore_errors=True)
    files = read_files(cooperative.directory / source)
    report = cooperative.run_office("-d", "new", "restore", source, f"--passphrase-file={passphrase_file}")
    assert report["is_ledger_restored"]
    assert report["damaged_files"] == []
    if not report["mirror"]:
        assert read_files(cooperative.directory / source) == files
    cooperative.run_office("-d", "new", "run-duties")
    granted_wh: int = cooperative.run_office("-d", "new", "statement", "M1")["balance"]["granted_wh"]
    return granted_wh


def extract_release(cooperative: Cooperative, release: str) -> None:
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(cooperative.directory, [member for member in archive if member.name.startswith(release)])


def test_every_file_of_a_backup_is_encrypted(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    cooperative.run_office("backup", "backup")
    passphrase = cooperative.run_office("passphrase")["passphrase"]
    files = {path: data for path, data in read_files(cooperative.directory / "backup").items() if data is not None}
    assert [path.name for path, data in files.items() if not data.startswith(b"age-encryption.org/v1")] == ["manifest"]
    for text in ["Beispiel", "BANK-1", "Dorfstrasse", "SQLite format", passphrase]:
        assert [path for path, data in files.items() if text.encode() in data] == [], text
    assert passphrase not in cooperative.run_command("office", "staff", "audit-log")
    assert not list((cooperative.directory / "office/treasury").glob("backup*"))
    shutil.rmtree(cooperative.directory / "office")
    assert restore_credit_wh(cooperative, "backup", cooperative.write_file("passphrase", passphrase)) == 50_000


def run_on_terminal(cooperative: Cooperative, *arguments: str) -> str:
    controller, terminal = os.openpty()
    with open(controller, "rb", buffering=0) as reader, open(terminal, "wb", buffering=0) as writer:
        command = [cooperative.executable, "office", *arguments]
        subprocess.run(command, cwd=cooperative.directory, stdout=writer, check=True, timeout=120)
        writer.write(b"end\n")
        return b"".join(iter(reader.readline, b"end\r\n")).decode()


def has_passphrase_alarm(cooperative: Cooperative) -> bool:
    command = [cooperative.executable, "office", "alarms", "--json"]
    output = subprocess.run(command, cwd=cooperative.directory, capture_output=True, timeout=120).stdout
    return any(alarm["kind"] == "passphrase_unseen" for alarm in json.loads(output)["alarms"])


@pytest.mark.parametrize("command", ["backup", "mirror"])
def test_unseen_passphrase_raises_an_alarm_and_reaches_only_a_terminal(cooperative: Cooperative, command: str) -> None:
    assert not has_passphrase_alarm(cooperative)
    redirected = [cooperative.run_command("office", command, *options) for options in [["a"], ["b", "--json"]]]
    assert "Run `office passphrase` now" in redirected[0]
    chosen_option = f"--passphrase-file={cooperative.write_file('chosen', 'seven brown cows')}"
    before = [run_on_terminal(cooperative, command, *options) for options in [["c"], ["d"], ["e", chosen_option]]]
    assert has_passphrase_alarm(cooperative)
    passphrase = cooperative.run_office("passphrase")["passphrase"]
    assert not has_passphrase_alarm(cooperative)
    outputs = [*redirected, *before, run_on_terminal(cooperative, command, "f")]
    assert [passphrase in output for output in outputs] == [False, False, True, True, False, False]


def test_chosen_passphrase_opens_its_backup_beside_a_newer_one(cooperative: Cooperative) -> None:
    option = f"--passphrase-file={cooperative.write_file('chosen', 'seven brown cows')}"
    cooperative.run_office("backup", "first", option)
    cooperative.fund_phone()
    cooperative.run_office("backup", "second")
    shutil.rmtree(cooperative.directory / "office")
    assert "does not open" in cooperative.get_office_error("restore", "second", option)
    cooperative.run_office("restore", "second", "first", option)
    assert cooperative.run_office("statement", "M1")["payments"]


@pytest.mark.parametrize("source", [*SOURCES, *(f"0.4.0/{name}" for name in SOURCES), "0.2.0/backup-reported"])
def test_no_command_changes_a_backup_or_a_mirror(cooperative: Cooperative, source: str) -> None:
    extract_release(cooperative, source.split("/")[0])
    cooperative.write_file("passphrase", cooperative.run_command("office", "passphrase"))
    for name in SOURCES:
        cooperative.run_office(name.split("-")[-1], name)
    files = read_files(cooperative.directory / source)
    for command in COMMANDS:
        arguments = [cooperative.executable, "office", "-d", source, *command.split()]
        result = subprocess.run(arguments, cwd=cooperative.directory, capture_output=True, timeout=120)
        assert result.returncode == 1, result
        assert read_files(cooperative.directory / source) == files, command


def test_stop_does_not_mark_a_backup_at_the_path_of_the_mirror(cooperative: Cooperative) -> None:
    cooperative.run_office("backup", "backup")
    cooperative.run_office("mirror", "mirror")
    shutil.rmtree(cooperative.directory / "mirror")
    files = read_files(shutil.copytree(cooperative.directory / "backup", cooperative.directory / "mirror"))
    assert cooperative.run_office("mirror", "--stop")["unmarked_mirror"]
    assert read_files(cooperative.directory / "mirror") == files


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
@pytest.mark.parametrize("name", SOURCES)
def test_source_of_an_earlier_release_restores_even_after_a_report(
    cooperative: Cooperative, release: str, name: str
) -> None:
    extract_release(cooperative, release)
    for source in [name, f"{name}-reported"]:
        assert restore_credit_wh(cooperative, f"{release}/{source}", f"{release}/passphrase") == 50_000


def test_backup_of_the_first_release_restores_beside_the_secure_directory(cooperative: Cooperative) -> None:
    extract_release(cooperative, "0.1.0")
    files = read_files(cooperative.directory / "0.1.0/backup")
    assert "has an intact key" in cooperative.get_office_error("-d", "new", "restore", "0.1.0/backup")
    assert cooperative.run_office("-d", "0.1.0/office", "restore", "0.1.0/backup")["is_ledger_restored"]
    cooperative.run_office("-d", "0.1.0/office", "run-duties")
    assert cooperative.run_office("-d", "0.1.0/office", "statement", "M1")["balance"]["granted_wh"] == 50_000
    assert read_files(cooperative.directory / "0.1.0/backup") == files


@pytest.mark.parametrize("name", ["backup-reported", "stopped-mirror-reported"])
def test_report_does_not_hide_other_damage(cooperative: Cooperative, name: str) -> None:
    extract_release(cooperative, "0.4.0")
    path = cooperative.directory / "0.4.0" / name / "treasury/treasury.sqlite"
    path.write_bytes(path.read_bytes().replace(b"Beispiel", b"Beispial"))
    error = cooperative.get_office_error("-d", "new", "restore", f"0.4.0/{name}", "--passphrase-file=0.4.0/passphrase")
    assert "treasury.sqlite is damaged" in error


@pytest.mark.parametrize("kind", ["backup", "mirror"])
def test_output_path_inside_a_backup_or_a_mirror_is_refused(cooperative: Cooperative, kind: str) -> None:
    cooperative.run_office(kind, "copy")
    cooperative.run_office("mirror", "--stop")
    (cooperative.directory / "link").symlink_to("copy/treasury")
    files = read_files(cooperative.directory / "copy")
    for path in ["copy/key.age", "copy/treasury/new.csv", "link/new.csv", "link/../key.age"]:
        for command in [["export-journal", path], ["bank", "transactions", f"--csv={path}"]]:
            assert "is inside the backup or mirror" in cooperative.get_office_error(*command)
    assert read_files(cooperative.directory / "copy") == files
    cooperative.write_file("manifest", "an unrelated file")
    cooperative.run_office("export-journal", "copy/../journal.csv")
    assert (cooperative.directory / "journal.csv").exists()
