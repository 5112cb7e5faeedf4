"""Crashes, pauses and disk faults of a charger or the office."""

import random
import shutil
import signal
import time
from pathlib import Path

from deployment import Server
from history import CHARGERS, HONEST_CHARGERS, OFFICE, UNDAMAGED_CHARGER
from storage_faults import DAMAGE_KINDS, damage_file

PROCESS_FAULTS = ["kill", "pause"]
# `restore_history` is `charger import` of a bundle into an empty directory, or `office restore` of an old backup.
DISK_FAULTS = ["old_data", "empty_data", "flip_bit", "truncate_file", "restore_history"]
# The other disk faults choose among all files, and so can miss the journal in a whole round.
JOURNAL_FAULT = "flip_bit:journal"
ARCHIVE_FAULTS = ["flip_bit:archive", "truncate_file:archive", "remove_file:archive", "old_data"]
SNAPSHOT_FAULTS = ["flip_bit:snapshot", "truncate_file:snapshot", "remove_file:journal"]
# Is no fault: the load goes on until every honest server has compacted its journal into a snapshot and an archive.
AWAIT_ARCHIVES = "await_archives"
OFFICE_BACKUP = "office-backup"


def plan_general_round(generator: random.Random) -> list[tuple[str, str]]:
    """Return every pair of a fault and a server, in random order."""
    pairs = [(kind, name) for kind in [*PROCESS_FAULTS, *DISK_FAULTS, JOURNAL_FAULT] for name in [*CHARGERS, OFFICE]]
    pairs = [(kind, name) for kind, name in pairs if kind in PROCESS_FAULTS or name != UNDAMAGED_CHARGER]
    return generator.sample(pairs, len(pairs))


def plan_archive_round(generator: random.Random) -> list[tuple[str, str]]:
    """A general round empties the data directories too often for an archive to appear, so this one waits for them."""
    names = [name for name in [*HONEST_CHARGERS, OFFICE] if name != UNDAMAGED_CHARGER]
    pairs = [(kind, name) for kind in 2 * ARCHIVE_FAULTS for name in names]
    last_pairs = [(generator.choice(SNAPSHOT_FAULTS), name) for name in generator.sample(names, 2)]
    return [(AWAIT_ARCHIVES, OFFICE), *generator.sample(pairs, len(pairs)), *last_pairs]


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock"))


def damage_data_directory(server: Server, fault: str, generator: random.Random) -> None:
    """Each call may also keep the directory as it was, as the old copy for a later `old_data` fault."""
    data, old_copy, new_copy = (server.directory / name for name in ["data", "data.old", "data.new"])
    copy_directory(data, new_copy)
    kind, _, file_name = fault.partition(":")
    files = sorted(path for path in data.glob(file_name or "*") if path.is_file() and path.stat().st_size > 0)
    if kind in ("empty_data", "restore_history"):
        shutil.rmtree(data)
        data.mkdir()
    elif kind == "old_data" and old_copy.exists():
        copy_directory(old_copy, data)
    elif kind in DAMAGE_KINDS and files:
        path = generator.choice(files)
        damage_file(path, kind, generator)
        server.deployment.record_fault(f"damaged_{path.name}", server.name)
    if not old_copy.exists() or generator.random() < 0.3:
        copy_directory(new_copy, old_copy)


def restore_history(server: Server) -> None:
    deployment = server.deployment
    if server.name == OFFICE:
        deployment.require_command("office", "restore", OFFICE_BACKUP, "--replace-treasury")
        deployment.history.reconciliations.append([])
    else:
        deployment.require_command("charger", f"--config={UNDAMAGED_CHARGER}/charger.toml", "export", "--bundle=bundle")
        deployment.require_command("charger", f"--config={server.name}/charger.toml", "import", "bundle")


def inject_fault(server: Server, kind: str, generator: random.Random) -> None:
    server.deployment.record_fault(kind, server.name)
    if kind == "pause":
        server.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0.05, 0.5))
        server.send_signal(signal.SIGCONT)
        return
    server.kill_process()
    # Users meet the stopped server meanwhile; the office's commands then open its directory themselves.
    time.sleep(generator.uniform(0, 0.2))
    with server.lock_directory():
        damage_data_directory(server, kind, generator)
        if kind == "restore_history":
            restore_history(server)
        server.start_process()
