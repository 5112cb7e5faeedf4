"""Runs processes with a wrong clock."""

import shutil
from pathlib import Path

import pytest
from tooling import report_missing_tool


def preload_faketime(monkeypatch: pytest.MonkeyPatch) -> None:
    if not shutil.which("faketime"):
        report_missing_tool("faketime on PATH")
    # The `faketime` command fails if a killed process with its pid has left a semaphore. The library does not.
    monkeypatch.setenv("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


def shift_clock(monkeypatch: pytest.MonkeyPatch, offset_s: int) -> None:
    """Shift the wall clock of every process that starts while `monkeypatch` is in effect."""
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", f"{offset_s:+}")


def read_clock_from_file(monkeypatch: pytest.MonkeyPatch, path: Path) -> None:
    """Like `shift_clock`, by the offset in seconds that `path` holds whenever a process reads its clock."""
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(path))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
