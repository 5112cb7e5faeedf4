"""The published figures are reproducible only while a workload's name and seed give the same files."""

import hashlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

GENERATOR = Path(__file__).parents[2] / "scripts" / "generate_scenario.py"
# SHA-256 prefixes with --chargers 20 --seed 2.
EXPECTED_DIGESTS = {
    "busy-liars": "d86e63e78789b4bf",
    "closure": "f8b61b8d04dae536",
    "full-roaming": "9d3dd4981f99d0d0",
    "medium": "100bdd4a99f3cde4",
    "rural": "c0b8c5ded917d861",
    "uneven": "b5e4ddbbff0bcb09",
    "valley-liars": "56852f7def033e3b",
}


def run_generator(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, GENERATOR, *map(str, arguments)], capture_output=True, text=True)


def compute_digest(directory: Path) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in sorted(directory.iterdir()))).hexdigest()[:16]


@pytest.mark.parametrize("workload", EXPECTED_DIGESTS)
def test_workload_and_seed_determine_files(workload: str, tmp_path: Path) -> None:
    run_generator(workload, tmp_path, "--chargers", 20, "--seed", 2).check_returncode()
    assert compute_digest(tmp_path) == EXPECTED_DIGESTS[workload]


def test_seed_determines_low_traffic_chargers_and_online_contacts(tmp_path: Path) -> None:
    options = ["--chargers", 60, "--seed", 2, "--online-interval-days", 14]
    run_generator("low-traffic", tmp_path, *options).check_returncode()
    assert compute_digest(tmp_path) == "afb5d6e2f10e9eb4"


def test_declared_road_adds_only_its_file(tmp_path: Path) -> None:
    run_generator("closure", tmp_path, "--chargers", 20, "--seed", 2, "--declare-road", "seasonal").check_returncode()
    assert re.fullmatch(
        r"road,valley,closes,opens\n(pass,V\d+,172800,1987200\n)+", (tmp_path / "roads.csv").read_text()
    )
    (tmp_path / "roads.csv").unlink()
    assert compute_digest(tmp_path) == EXPECTED_DIGESTS["closure"]


def test_rejects_value_out_of_range(tmp_path: Path) -> None:
    assert "--chargers: 3 is not between 16" in run_generator("small", tmp_path, "--chargers", 3).stderr


def test_keeps_existing_files(tmp_path: Path) -> None:
    (tmp_path / "chargers.csv").write_text("roster")
    assert "must be a new or empty directory" in run_generator("small", tmp_path).stderr
    assert (tmp_path / "chargers.csv").read_text() == "roster"
