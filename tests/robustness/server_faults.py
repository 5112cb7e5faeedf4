"""Crashes, pauses and disk faults of a charger or the office."""

import random
import shutil
import signal
import time
from pathlib import Path

from deployment import Server
from history import CHARGERS, OFFICE, UNDAMAGED_CHARGER

PROCESS_FAULTS = ["kill", "pause"]
DISK_FAULTS = ["old_data", "empty_data", "flip_bit", "truncate_file"]


def list_faults() -> list[tuple[str, str]]:
    """Return every pair of a fault and a server that the run injects."""
    pairs = [(kind, name) for kind in [*PROCESS_FAULTS, *DISK_FAULTS] for name in [*CHARGERS, OFFICE]]
    return [(kind, name) for kind, name in pairs if kind in PROCESS_FAULTS or name != UNDAMAGED_CHARGER]


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock"))


def damage_data_directory(server: Server, kind: str, generator: random.Random) -> None:
    """Each call may also keep the undamaged directory, as the old copy for a later `old_data` fault."""
    data, old_copy, new_copy = (server.directory / name for name in ["data", "data.old", "data.new"])
    copy_directory(data, new_copy)
    files = sorted(path for path in data.iterdir() if path.is_file() and path.stat().st_size > 0)
    if kind == "empty_data":
        shutil.rmtree(data)
        data.mkdir()
    elif kind == "old_data" and old_copy.exists():
        copy_directory(old_copy, data)
    elif kind in ("flip_bit", "truncate_file") and files:
        path = generator.choice(files)
        content = bytearray(path.read_bytes())
        offset = int(generator.random() * len(content))
        content[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(content if kind == "flip_bit" else content[:offset])
        server.deployment.write_transcript(damaged_file=str(path), offset=offset, size=len(content))
    if not old_copy.exists() or generator.random() < 0.3:
        copy_directory(new_copy, old_copy)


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
        server.start_process()
