"""Writes `old-backups.tar.xz` for `test_backups.py`. The arguments are executables of earlier releases, oldest first.

Run it with PYTHONPATH=tests/stations.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from cooperative import Cooperative

FIXTURE_PATH = Path(__file__).with_name("old-backups.tar.xz")
SOURCES = ["backup", "stopped-mirror", "mirror"]


def record_release(archive: tarfile.TarFile, executable: str, report_executable: str, directory: Path) -> None:
    """Add each source, and a copy `-reported` on which `report_executable` has run a report."""
    cooperative = Cooperative(executable, directory)
    release = cooperative.run_command("--version").split()[1]
    cooperative.fund_phone()
    cooperative.write_file("passphrase", cooperative.run_command("office", "passphrase"))
    cooperative.run_office("backup", "backup")
    cooperative.run_office("mirror", "stopped-mirror")
    cooperative.run_office("mirror", "mirror")
    cooperative.run_office("run-duties")
    archive.add(directory / "passphrase", f"{release}/passphrase")
    for name in SOURCES:
        copy = shutil.copytree(directory / name, directory / f"{name}-reported")
        subprocess.run([report_executable, "office", "-d", copy, "reconcile"], capture_output=True)
        for path in [directory / name, copy]:
            archive.add(path, f"{release}/{path.name}")


if __name__ == "__main__":
    with tarfile.open(FIXTURE_PATH, "w:xz") as fixture:
        for old_executable in sys.argv[1:]:
            with tempfile.TemporaryDirectory() as root:
                record_release(fixture, old_executable, sys.argv[-1], Path(root))
