"""The manual's `apt` commands, on empty packages with the real dependencies."""

import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

from tooling import report_missing_tool

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def format_control(package: str, version: str) -> str:
    """Return the control file of an empty package, with the dependency on cowbridge that the real one has."""
    script = (REPOSITORY_DIRECTORY / "packaging/build-deb.sh").read_text()
    dependencies = re.findall(r"^Depends: cowbridge \(.*?\)", script, re.MULTILINE) if package != "cowbridge" else []
    fields = [
        f"Package: {package}",
        f"Version: {version}",
        "Architecture: all",
        "Maintainer: Test",
        "Description: Test",
    ]
    return "".join(f"{line}\n" for line in [*fields, *dependencies]).replace("$version", version)


def test_documented_upgrade_keeps_the_office_package(tmp_path: Path) -> None:
    if not shutil.which("apt-get"):
        report_missing_tool("apt-get on PATH")
    options: Any = {"cwd": tmp_path, "check": True, "capture_output": True, "text": True}
    packages = ["cowbridge", "cowbridge-office"]
    for package in packages:
        (tmp_path / package / "DEBIAN").mkdir(0o755, parents=True)
        (tmp_path / package / "DEBIAN/control").write_text(format_control(package, "2"))
        subprocess.run(["dpkg-deb", "--build", "--nocheck", package, f"{package}_2_all.deb"], **options)
    status_path = tmp_path / "status"
    status_path.write_text("".join(format_control(name, "1") + "Status: install ok installed\n\n" for name in packages))

    def simulate_installation(arguments: str) -> str:
        settings = [f"State::status={status_path}", f"State={tmp_path}", f"Cache={tmp_path}", f"Etc={tmp_path}"]
        command = " ".join(
            ["apt-get --simulate", *(f"-o Dir::{setting}" for setting in settings), "install", arguments]
        )
        return str(subprocess.run(command, shell=True, **options | {"check": False}).stdout)

    assert "Inst cowbridge-office" in simulate_installation("./*.deb")
    guide_directory = REPOSITORY_DIRECTORY / "docs" / "guides"
    manual = "".join((guide_directory / page).read_text() for page in ["installation.md", "upgrading.md"])
    lines = re.findall(r"^ *sudo apt install (.*\.deb)", manual.replace(" hostapd ", " "), re.MULTILINE)
    outputs = [simulate_installation(line.replace("VERSION", "2").replace("ARCHITECTURE", "all")) for line in lines]
    assert "Inst cowbridge " in outputs[-1]
    assert [output for output in outputs if "Remv cowbridge-office" in output] == []
