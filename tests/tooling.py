"""The programs that the tests build or need installed."""

import json
import os
import subprocess
from pathlib import Path
from typing import NoReturn

import pytest


def build_executable(*cargo_options: str) -> str:
    """Returns the path of the one executable that `cargo build` makes with `cargo_options`."""
    command = ["cargo", "build", *cargo_options, "--message-format=json-render-diagnostics"]
    output = subprocess.check_output(command, cwd=Path(__file__).parent, text=True)
    return next(str(path) for line in output.splitlines() if (path := json.loads(line).get("executable")))


def find_cowbridge() -> str:
    """Returns the executable that the environment variable COWBRIDGE names, or else builds one."""
    path = os.environ.get("COWBRIDGE")
    return str(Path(path).resolve()) if path else build_executable("-p", "cowbridge")


def report_missing_tool(requirement: str) -> NoReturn:
    """Skips the test, or fails it if the environment variable CI is set."""
    reason = f"needs {requirement}; .ci/run has the installation commands"
    if os.environ.get("CI"):
        pytest.fail(reason)
    pytest.skip(reason)
