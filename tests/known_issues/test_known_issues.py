"""Runs the reproduction of each open bug in cases.txt, on real processes, as a strict expected failure.

A script exits with 1 while its bug is there, with 0 once the product is right, and with 2 if its set-up fails.
`--control` leaves its trigger out. Whoever fixes a bug replaces its script by a test in the project's own fixtures.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from tooling import find_cowbridge, report_missing_tool

DIRECTORY = Path(__file__).parent
APP_DIRECTORY = DIRECTORY.parents[1] / "app/dist"
ROWS = [line for line in (DIRECTORY / "cases.txt").read_text().splitlines() if line and not line.startswith("#")]
HELPER_MODULES = {"cooperative.py", "scenarios.py"}
TIMEOUT_S = 900
# Each script gets a loopback interface, a /dev/shm and process IDs of its own.
ISOLATION_COMMAND = [
    *("env", "--default-signal", "unshare"),
    *([] if os.geteuid() == 0 else ["--user", "--map-root-user"]),
    *("--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("sh", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "sh"),
]


class BugReproducedError(Exception):
    """The only exception that counts as the expected failure."""


@pytest.fixture(scope="session")
def environment() -> dict[str, str]:
    if not all(map(shutil.which, ["faketime", "ip", "openssl", "strace", "unshare"])):
        report_missing_tool("faketime, ip, openssl, strace and unshare on PATH")
    if subprocess.run([*ISOLATION_COMMAND, "true"], check=False).returncode:
        report_missing_tool("permission to create namespaces")
    return {**os.environ, "COWBRIDGE": find_cowbridge(), "COWBRIDGE_APP": str(APP_DIRECTORY)}


def is_available(requirement: str) -> bool:
    return {
        "app": APP_DIRECTORY.is_dir() and shutil.which("chromium") is not None,
        "root": os.geteuid() == 0,
        "COWBRIDGE_0_4_0": "COWBRIDGE_0_4_0" in os.environ,
    }[requirement]


def test_cases_list_every_script() -> None:
    paths = (DIRECTORY / "scripts").glob("*/*.py")
    scripts = {f"{path.parent.name}/{path.name}" for path in paths if path.name not in HELPER_MODULES}
    assert {row.split()[0] for row in ROWS} == scripts


def run_case(environment: dict[str, str], row: str) -> None:
    case, _, requirement = row.partition(" needs ")
    if requirement and not is_available(requirement):
        report_missing_tool(requirement)
    script, *options = case.split()
    command = [*ISOLATION_COMMAND, sys.executable, "-B", str(DIRECTORY / "scripts" / script), *options]
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, errors="replace", timeout=TIMEOUT_S, check=False
    )
    # An exception exits with 1 too, but then the script has printed no verdict.
    if result.returncode == 1 and "expected" in result.stdout.strip().rpartition("\n")[2]:
        raise BugReproducedError(result.stdout)
    assert result.returncode == 0, f"the set-up has failed: {result.stdout}{result.stderr}"


# pytest reports a test without parameters as skipped.
if ROWS:

    @pytest.mark.xfail(strict=True, raises=BugReproducedError, reason="listed in docs/known-issues.md")
    @pytest.mark.parametrize("row", ROWS)
    def test_known_issue(environment: dict[str, str], row: str) -> None:
        run_case(environment, row)
