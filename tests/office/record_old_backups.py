"""Writes `old-backups.tar.xz` for `test_backups.py`. The arguments are the executables of 0.1.0 and later releases.

Run it with PYTHONPATH=tests/stations.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from cooperative import MEMBERS, PAYMENTS, ROSTER, Cooperative

FIXTURE_PATH = Path(__file__).with_name("old-backups.tar.xz")
SOURCES = ["backup", "stopped-mirror", "mirror"]


def record_first_release(archive: tarfile.TarFile, executable: str, directory: Path) -> None:
    """Release 0.1.0 has no mirror, and its backup has no key, so add the office's secure directory too."""
    for name, text in [("roster.csv", ROSTER), ("members.csv", MEMBERS), ("payments.csv", PAYMENTS)]:
        (directory / name).write_text(text, encoding="utf-8")
    for command in [
        "office init roster.csv",
        "office set-price --currency=CHF --price-minor-per-kwh=40 --payout-minor-per-kwh=30",
        "office import-members members.csv",
        "office import-payments payments.csv",
        "phone -d phone init office/roster",
        "phone -d phone top-up request --kwh=1 --charger=C0 --output=request",
        "office collect --member=M1 request --output=answer",
        "office backup backup",
    ]:
        subprocess.run([executable, *command.split()], cwd=directory, check=True, capture_output=True)
    for name in ["backup", "office/secure"]:
        archive.add(directory / name, f"0.1.0/{name}")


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
        with tempfile.TemporaryDirectory() as root:
            record_first_release(fixture, sys.argv[1], Path(root))
        for old_executable in sys.argv[2:]:
            with tempfile.TemporaryDirectory() as root:
                record_release(fixture, old_executable, sys.argv[-1], Path(root))
