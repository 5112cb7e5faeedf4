"""Runs each line of cases.txt as a strict expected failure, in its own network, mount and PID namespaces.

A script in cases/ shows one open bug on unchanged programs. Its last line of output has the expected and the actual
value, and it exits with 1 if they differ. Any other outcome, such as a failed set-up, fails the test.
With KNOWN_ISSUES_CONTROL=1 each script leaves its trigger out, and must pass. So must a line that starts with `fixed`.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from tooling import find_cowbridge, report_missing_tool

TEST_DIRECTORY = Path(__file__).parent
IS_CONTROL = bool(os.environ.get("KNOWN_ISSUES_CONTROL"))
CASE_TIMEOUT_S = 1_800
RESULT_PATTERN = re.compile(r"expected: .*; actual: ", re.DOTALL)
# A background job inherits SIGINT as ignored, and would pass that on to the commands that a case interrupts.
ISOLATION_COMMAND = [
    *("env", "--default-signal=INT", "unshare", *(["--map-root-user"] if os.geteuid() else [])),
    *("--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("sh", "-c", 'PATH=$PATH:/usr/sbin ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "sh"),
]


class OpenBugError(Exception):
    """A script has completed its set-up, and the actual value differs from the expected one."""


@dataclass
class Case:
    script: str
    options: list[str]
    requirements: list[str]
    is_fixed: bool

    def __str__(self) -> str:
        return "".join([self.script, *self.options])


def read_cases() -> list[Case]:
    cases = []
    for line in (TEST_DIRECTORY / "cases.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            command, _, requirements = line.removeprefix("fixed ").partition(" needs ")
            script, *options = command.split()
            cases.append(Case(script, options, requirements.split(), line.startswith("fixed ")))
    return cases


@pytest.fixture(scope="session")
def environment() -> dict[str, str]:
    if not shutil.which("faketime"):
        report_missing_tool("faketime")
    if subprocess.run([*ISOLATION_COMMAND, "true"], check=False).returncode:
        report_missing_tool("iproute2, and root or user namespaces")
    return {
        **os.environ,
        "COWBRIDGE": find_cowbridge(),
        "COWBRIDGE_NO_MIRROR": "true",
        "PYTHONPATH": str(TEST_DIRECTORY / "fixtures"),
        "TZ": "UTC",
    }


def mark_case(case: Case) -> Any:
    is_open = not (IS_CONTROL or case.is_fixed)
    return pytest.param(case, marks=pytest.mark.xfail(is_open, reason="open bug", raises=OpenBugError, strict=True))


@pytest.mark.parametrize("case", [mark_case(case) for case in read_cases()], ids=str)
def test_case(case: Case, environment: dict[str, str]) -> None:
    for requirement in case.requirements:
        if not (shutil.which(requirement) or os.environ.get(requirement)):
            report_missing_tool(requirement)
    script_path = TEST_DIRECTORY / "cases" / case.script
    command = [*ISOLATION_COMMAND, sys.executable, "-B", str(script_path), *case.options, *["--control"] * IS_CONTROL]
    # The paths of the programs' Unix sockets would be too long below `tmp_path`.
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run(
            command,
            env=environment | {"TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            text=True,
            errors="replace",
            timeout=CASE_TIMEOUT_S,
            check=False,
        )
    print(result.stdout)
    # An uncaught exception exits with 1 too, but prints no result.
    assert result.returncode in (0, 1), f"the set-up has failed with exit_code={result.returncode}"
    assert RESULT_PATTERN.search(result.stdout), "the script has printed no result"
    if result.returncode:
        raise OpenBugError(result.stdout)


def test_every_script_is_listed() -> None:
    assert {case.script for case in read_cases()} == {path.name for path in TEST_DIRECTORY.glob("cases/*.py")}
