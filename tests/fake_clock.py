"""Runs processes with a wrong clock."""

import shutil
import subprocess

import pytest
from tooling import report_missing_tool


def shift_clock(monkeypatch: pytest.MonkeyPatch, offset_s: int) -> None:
    """Shift the wall clock of every process that starts while `monkeypatch` is in effect."""
    if not shutil.which("faketime"):
        report_missing_tool("faketime on PATH")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    monkeypatch.setenv("LD_PRELOAD", library)
    monkeypatch.setenv("FAKETIME", f"{offset_s:+}")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
