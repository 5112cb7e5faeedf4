"""Models a disk that honours fsync, below unchanged processes, so that a test can cut the power.

A failed fsync behaves as on Linux: it returns EIO, and its dirty pages become clean without reaching the disk. They
stay readable until the cut or `POSIX_FADV_DONTNEED`, and become durable only if they are written and synced again.
A read with `O_DIRECT` returns what the disk holds.
"""

import errno
import os
import shutil
import socket
import stat
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tooling import report_missing_tool

PAGE_BYTES = 4096


@dataclass
class Inode:
    is_directory: bool
    durable_bytes: bytes = b""
    dirty_pages: set[int] = field(default_factory=set)
    # A writeback has failed. The next fsync reports it, unless the writer closes the file first.
    has_unreported_error: bool = False
    unreadable_pages: set[int] = field(default_factory=set)
    durable_entries: dict[str, int] = field(default_factory=dict)


def list_pages(offset: int, length: int) -> range:
    return range(offset // PAGE_BYTES, (offset + length - 1) // PAGE_BYTES + 1)


class Machine:
    """Everything in `root` when this is created is durable. Paths are relative to `root`."""

    def __init__(self, root: Path) -> None:
        if not shutil.which("cc"):
            report_missing_tool("cc on PATH")
        self.root = root.resolve()
        self.root.mkdir(exist_ok=True)
        self.model_directory = self.root.with_name(f"{self.root.name}.model")
        self.model_directory.mkdir()
        library, source = self.model_directory / "library.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
        self.environment = {"LD_PRELOAD": str(library), "DISK_MODEL_SOCKET": str(self.model_directory / "socket")}
        self.inodes: dict[int, Inode] = {}
        self.directory_handles: list[int] = []
        self.lock = threading.RLock()
        # Takes the path of an fsync that has something to write.
        self.should_fail: Callable[[str], bool] = lambda path: False
        self.failed_paths: list[str] = []
        self.failing_writeback_path: str | None = None
        # Linux keeps pages that are mapped or otherwise in use, despite `POSIX_FADV_DONTNEED`.
        self.ignores_eviction = False
        self.write_back()
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind(self.environment["DISK_MODEL_SOCKET"])
        self.listener.listen(64)
        self.server = threading.Thread(target=self.serve_calls)
        self.server.start()

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.server.join()
        self.listener.close()
        for handle in self.directory_handles:
            os.close(handle)

    def fail_next_sync(self, path: str) -> None:
        failure_count = len(self.failed_paths)
        self.should_fail = lambda synced_path: synced_path == path and len(self.failed_paths) == failure_count

    def make_page_unreadable(self, path: str, index: int) -> None:
        self.inodes[self.track_inode(self.root / path)].unreadable_pages.add(index)

    def write_back(self) -> None:
        """Make everything durable, including what processes without the library have written."""
        with self.lock:
            for path in [self.root, *self.root.rglob("*")]:
                if path.is_dir():
                    self.sync_directory(path)
                elif path.is_file():
                    self.inodes[self.track_inode(path)].durable_bytes = path.read_bytes()

    def cut_power(self) -> None:
        """Keep only synced contents and directory entries. No process may be running. Inode numbers stay."""
        with self.lock:
            stash = self.model_directory / "stash"
            stash.mkdir()
            self.detach_entries(self.root, stash)
            self.attach_entries(self.root, stash)
            shutil.rmtree(stash)
            self.should_fail = lambda path: False

    def track_inode(self, path: Path) -> int:
        """A hard link or an open handle keeps the inode, and so its number."""
        status = path.stat()
        if status.st_ino not in self.inodes:
            if stat.S_ISDIR(status.st_mode):
                self.directory_handles.append(os.open(path, os.O_RDONLY))
            else:
                os.link(path, self.model_directory / str(status.st_ino))
            self.inodes[status.st_ino] = Inode(stat.S_ISDIR(status.st_mode))
        return status.st_ino

    def sync_directory(self, path: Path) -> None:
        entries = {}
        for entry in path.iterdir():
            with suppress(FileNotFoundError):
                if entry.is_dir() or entry.is_file():
                    entries[entry.name] = self.track_inode(entry)
        self.inodes[self.track_inode(path)].durable_entries = entries

    def merge_dirty_pages(self, number: int) -> bytes:
        inode, cached = self.inodes[number], (self.model_directory / str(number)).read_bytes()
        merged = bytearray(inode.durable_bytes[: len(cached)].ljust(len(cached), b"\0"))
        for start in (index * PAGE_BYTES for index in inode.dirty_pages):
            merged[start : start + PAGE_BYTES] = cached[start : start + PAGE_BYTES]
        return bytes(merged)

    def overwrite_inode(self, number: int, contents: bytes) -> None:
        with (self.model_directory / str(number)).open("r+b") as file:
            file.write(contents)
            file.truncate()

    def serve_calls(self) -> None:
        while True:
            try:
                connection, _ = self.listener.accept()
            except OSError:
                return
            # The caller may have been killed, or its file deleted.
            with connection, self.lock, suppress(OSError):
                if message := connection.recv(128).decode():
                    operation, *numbers = message.split()
                    connection.send(bytes([self.handle_call(operation, *map(int, numbers))]))

    def handle_call(self, operation: str, process_id: int, fd: int, offset: int, length: int) -> int:
        path = Path(f"/proc/{process_id}/fd/{fd}").readlink()
        if not path.is_relative_to(self.root):
            return 0
        number = self.track_inode(path)
        inode, relative_path = self.inodes[number], str(path.relative_to(self.root))
        if operation == "read":
            return errno.EIO if inode.unreadable_pages.intersection(list_pages(offset, length)) else 0
        if operation == "read_direct":
            (self.model_directory / f"socket.medium-{process_id}").write_bytes(self.merge_dirty_pages(number))
            return errno.ESTALE
        if operation == "write":
            inode.dirty_pages.update(list_pages(offset, length))
            inode.unreadable_pages -= inode.dirty_pages
            if relative_path == self.failing_writeback_path:
                self.failing_writeback_path, inode.has_unreported_error = None, True
                self.failed_paths.append(relative_path)
                inode.dirty_pages.clear()
        elif operation == "close":
            inode.has_unreported_error = False
        elif operation == "evict":
            if not self.ignores_eviction:
                self.overwrite_inode(number, self.merge_dirty_pages(number))
        elif inode.has_unreported_error:
            inode.has_unreported_error = False
            return errno.EIO
        elif (inode.is_directory or inode.dirty_pages) and self.should_fail(relative_path):
            self.failed_paths.append(relative_path)
            inode.dirty_pages.clear()
            return errno.EIO
        elif inode.is_directory:
            self.sync_directory(path)
        else:
            inode.durable_bytes = self.merge_dirty_pages(number)
            inode.dirty_pages.clear()
        return 0

    def detach_entries(self, directory: Path, stash: Path) -> None:
        for path in list(directory.iterdir()):
            if path.is_dir():
                self.detach_entries(path, stash)
                path.rename(stash / str(self.track_inode(path)))
            else:
                path.unlink()

    def attach_entries(self, directory: Path, stash: Path) -> None:
        for name, number in self.inodes[self.track_inode(directory)].durable_entries.items():
            inode = self.inodes[number]
            if not inode.is_directory:
                inode.dirty_pages.clear()
                self.overwrite_inode(number, inode.durable_bytes)
                os.link(self.model_directory / str(number), directory / name)
            elif (stash / str(number)).exists():
                (stash / str(number)).rename(directory / name)
                self.attach_entries(directory / name, stash)
