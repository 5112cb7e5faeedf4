"""Faults aimed at registers and at the archive index, whose formats this module parses independently."""

import random
import re
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from deployment import Server
from history import HONEST_CHARGERS, OFFICE, DamagedOpen

FRAME_HEADER_BYTES = 8
DAMAGE_KINDS = ["flip_bit", "truncate_file", "remove_file"]
REWRITTEN_REGISTERS = ["own-guard", "vote-guard"]
SECURE_REGISTERS = [*REWRITTEN_REGISTERS, "block-guard", "identity"]
REGISTER_FAULTS = ["damage_pointer", "damage_current_slot", "interrupt_register_write"]
INDEX_FAULTS = ["flip_index_bit", "truncate_index_page"]
# A frame header, then 64 optional varints.
INDEX_PAGE_PATTERN = re.compile(rb"(..)\0\0....(\x40(?:\0|\x01[\x80-\xff]*[\0-\x7f]){64})", re.DOTALL)
# A frame header, the slot's generation and the checksum of its value. Matches may overlap.
TRAILER_PATTERN = re.compile(rb"(?=(\x0c\0\0\0.{16}))", re.DOTALL)
POLL_INTERVAL_S = 0.0001
# Ends the wait for a write that the load does not cause.
WRITE_TIMEOUT_S = 20


def damage_file(path: Path, kind: str, generator: random.Random, byte_range: range | None = None) -> None:
    """Damage `path` at an offset in `byte_range`, which defaults to the whole file."""
    content = bytearray(path.read_bytes())
    offsets = byte_range or range(len(content))
    offset = offsets[int(generator.random() * len(offsets))]
    content[offset] ^= 1 << generator.randrange(8)
    if kind == "remove_file":
        path.unlink()
    else:
        path.write_bytes(content if kind == "flip_bit" else content[:offset])


def read_pointer(register: Path) -> tuple[Path, Path, int]:
    """Return the current slot, the spare slot, and the length of the current value."""
    payload = register.read_bytes()[FRAME_HEADER_BYTES:]
    current_slot, spare_slot = (Path(f"{register}.{index}") for index in [payload[0], 1 - payload[0]])
    return current_slot, spare_slot, int.from_bytes(payload[1:], "little")


def has_valid_checksum(frame: bytes) -> bool:
    return frame[4:FRAME_HEADER_BYTES] == zlib.crc32(frame[:4] + frame[FRAME_HEADER_BYTES:]).to_bytes(4, "little")


def is_frame_intact(path: Path, length: int | None = None) -> bool:
    return path.exists() and has_valid_checksum(path.read_bytes()[:length])


def is_register_intact(register: Path) -> bool:
    if not is_frame_intact(register):
        return False
    current_slot, _, value_length = read_pointer(register)
    return is_frame_intact(current_slot, value_length)


def damage_register(register: Path, fault: str, generator: random.Random) -> tuple[Path, bytes]:
    """Damage the pointer or the current value. Return the damaged file and its previous content."""
    current_slot, _, value_length = read_pointer(register)
    path, byte_range = (register, None) if fault == "damage_pointer" else (current_slot, range(value_length))
    content = path.read_bytes()
    damage_file(path, generator.choice(DAMAGE_KINDS), generator, byte_range)
    return path, content


@contextmanager
def damage_register_temporarily(register: Path, fault: str, generator: random.Random) -> Iterator[None]:
    """The product cannot repair a damaged value, so the test restores the file in order to continue."""
    path, content = damage_register(register, fault, generator)
    yield
    path.write_bytes(content)


def read_files(paths: list[Path]) -> list[bytes]:
    return [path.read_bytes() if path.exists() else b"" for path in paths]


def find_max_generation(slots: list[bytes]) -> int:
    frames = [frame for slot in slots for frame in TRAILER_PATTERN.findall(slot) if has_valid_checksum(frame)]
    return max((int.from_bytes(frame[FRAME_HEADER_BYTES:-4], "little") for frame in frames), default=0)


def has_kept_newest_value(before: list[bytes], after: list[bytes]) -> bool:
    """`before` and `after` are the pointer, the slot that was current and the one that was spare.

    A process that has opened the newest value writes the spare slot first. After a fallback it writes the other first.
    From the third write after a fallback, the files no longer show it.
    """
    if after[2] == before[2]:
        return after == before
    return after[1] == before[1] or find_max_generation(after[1:]) >= find_max_generation(before[1:]) + 2


def start_with_damaged_register(server: Server, register: Path, fault: str, generator: random.Random) -> DamagedOpen:
    """Leave `server` stopped, and `register` readable."""
    paths = [register, *read_pointer(register)[:2]]
    before = read_files(paths)
    path, content = damage_register(register, fault, generator)
    exit_code, output = server.try_start_process()
    server.kill_process()
    is_recovered = fault == "damage_pointer" and exit_code is None and has_kept_newest_value(before, read_files(paths))
    # A server that has started may have written since, so the old pointer would be a rollback.
    if not is_recovered:
        path.write_bytes(content)
    return DamagedOpen(server.name, register.name, exit_code, output, is_recovered)


def tear_spare_slot(register: Path, generator: random.Random) -> None:
    """Leave what a power loss during a write may leave: any bytes in the slot that the pointer does not name."""
    _, spare_slot, value_length = read_pointer(register)
    spare_slot.write_bytes(generator.randbytes(generator.randrange(2 * value_length)))


def wait_for_write(is_written: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + WRITE_TIMEOUT_S
    while not is_written():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


def interrupt_register_write(server: Server, generator: random.Random) -> None:
    """Kill `server` as soon as it has overwritten a spare slot, and tear that slot."""
    register = server.directory / "secure" / generator.choice(REWRITTEN_REGISTERS)
    pointer, (_, spare_slot, _) = register.read_bytes(), read_pointer(register)
    slot_content = spare_slot.read_bytes()
    is_written = wait_for_write(lambda: spare_slot.read_bytes() != slot_content)
    server.kill_process()
    with server.lock_directory():
        if is_written and register.read_bytes() == pointer:
            server.deployment.record_fault("killed_between_slot_and_pointer", server.name)
        tear_spare_slot(register, generator)
        server.start_process()


def plan_register_faults(generator: random.Random) -> list[tuple[str, str]]:
    pairs = [(fault, name) for fault in REGISTER_FAULTS for name in [*HONEST_CHARGERS, OFFICE]]
    return generator.sample(pairs, len(pairs))


def inject_register_fault(server: Server, fault: str, generator: random.Random) -> None:
    server.deployment.record_fault(fault, server.name)
    if fault == "interrupt_register_write":
        interrupt_register_write(server, generator)
        return
    register = server.directory / "secure" / generator.choice(SECURE_REGISTERS)
    server.kill_process()
    with server.lock_directory():
        server.deployment.history.damaged_opens.append(start_with_damaged_register(server, register, fault, generator))
        server.start_process()


def list_index_pages(server: Server) -> list[range]:
    """Return the byte range of each index page in the archive, superseded ones included."""
    archive = server.directory / "data/archive"
    matches = INDEX_PAGE_PATTERN.finditer(archive.read_bytes() if archive.exists() else b"")
    return [range(*match.span()) for match in matches if int.from_bytes(match[1], "little") == len(match[2])]


def inject_index_fault(server: Server, fault: str, generator: random.Random) -> None:
    """The archive of `server` must have an index page."""
    server.deployment.record_fault(fault, server.name)
    server.kill_process()
    with server.lock_directory():
        kind = "flip_bit" if fault == "flip_index_bit" else "truncate_file"
        damage_file(server.directory / "data/archive", kind, generator, generator.choice(list_index_pages(server)))
        server.start_process()


def interrupt_archiving(servers: list[Server]) -> None:
    """Kill the first of `servers` that appends to its archive, before or just after it has recorded the append."""

    def get_archive_size(server: Server) -> int:
        return sum(path.stat().st_size for path in server.directory.glob("data/archive"))

    sizes = [get_archive_size(server) for server in servers]

    def find_writer() -> Server | None:
        return next((item for item, size in zip(servers, sizes, strict=True) if get_archive_size(item) > size), None)

    if wait_for_write(lambda: find_writer() is not None) and (server := find_writer()):
        server.kill_process()
        server.deployment.record_fault("interrupt_archiving", server.name)
        with server.lock_directory():
            server.start_process()
