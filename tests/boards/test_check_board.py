"""`charger check-board`. The results of its timed checks depend on the machine's load."""

import json
import subprocess
from pathlib import Path

import pytest

pytest_plugins = ["office_fixtures"]


@pytest.mark.parametrize(("memory_kib", "expected"), [(245_000, False), (490_000, True)])
def test_board_needs_512_mib(cowbridge_executable: str, tmp_path: Path, memory_kib: int, expected: bool) -> None:
    (tmp_path / "proc").mkdir()
    (tmp_path / "proc/meminfo").write_text(f"MemTotal:  {memory_kib} kB\nMemFree:  1000 kB\n")
    command = [cowbridge_executable, "charger", "check-board", "--json", f"--root={tmp_path}"]
    result = subprocess.run(command, stdout=subprocess.PIPE, timeout=600)
    checks = {check["name"]: check["is_passed"] for check in json.loads(result.stdout)["checks"]}
    assert list(checks) == ["CPU", "Memory", "Disk", "Data sync", "Secure sync", "File system"]
    assert (checks["Memory"], result.returncode) == (expected, 0 if all(checks.values()) else 1)
    assert [path.name for path in tmp_path.rglob("*")] == ["proc", "meminfo"]
