"""Runs scripts/check_links.py on small repositories."""

import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts" / "check_links.py"
# Interpolated, so that the script does not take the paths in this file for mentions.
DOCS = "docs"
JOURNAL = "journal"


def check_links(root: Path, files: dict[str, str]) -> list[str]:
    """Tracks `files` in a new repository at `root`, and returns the script's errors."""
    for path, text in files.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(text, encoding="utf-8")
    subprocess.run(["git", "init", "--quiet"], cwd=root, check=True)
    subprocess.run(["git", "add", *files], cwd=root, check=True)
    result = subprocess.run([sys.executable, SCRIPT_PATH, root], capture_output=True, text=True)
    assert result.stderr == ""
    assert result.returncode == (1 if result.stdout else 0)
    return result.stdout.splitlines()


def test_accepts_valid_links_and_ignores_code_and_external_urls(tmp_path: Path) -> None:
    files = {
        "README.md": "# Top\n[a](#top) [b](guide) [c](guide/a%20b.md#the---csv-options-café) [d](guide/a%20b.md#fix-1)"
        " [e](https://example.invalid/x.md) [f](guide/a%20b.md#manual) `[g](no.md)`\n```\n[h](no.md)\n```\n",
        "guide/a b.md": '# The `--csv` option\'s *café*\n## Fix\n## Fix\n<a id="manual"></a> [a](../README.md#top)\n',
    }
    assert check_links(tmp_path, files) == []


def test_reports_missing_and_untracked_targets(tmp_path: Path) -> None:
    (tmp_path / "untracked.md").touch()
    text = "[a](untracked.md)\n\n| A |\n| - |\n| ![b](b.png) |\n\n[c][label]\n\n[label]: ../c.md\n"
    assert check_links(tmp_path, {"README.md": text}) == [
        "README.md:1: untracked.md is not a tracked file or directory",
        "README.md:5: b.png is not a tracked file or directory",
        "README.md:7: ../c.md is not a tracked file or directory",
    ]


def test_reports_missing_anchors(tmp_path: Path) -> None:
    files = {"a.md": "[a](#fix) [b](b.md#fix-1) [c](b.md#comment)\n", "b.md": "# Fix\n```\n# Comment\n```\n"}
    assert check_links(tmp_path, files) == [
        "a.md:1: a.md has no anchor #fix",
        "a.md:1: b.md has no anchor #fix-1",
        "a.md:1: b.md has no anchor #comment",
    ]


def test_reports_broken_mentions_in_source_files(tmp_path: Path) -> None:
    source = (
        f"// See {DOCS}/a.md#top, and https://example.invalid/{DOCS}/external.md.\n"
        f"// See `{DOCS}/a.md#bottom`.\n"
        f'include_str!("../../{JOURNAL}/b.md");\n'
    )
    assert check_links(tmp_path, {f"{DOCS}/a.md": "# Top\n", "src/lib.rs": source}) == [
        f"src/lib.rs:2: {DOCS}/a.md has no anchor #bottom",
        f"src/lib.rs:3: {JOURNAL}/b.md is not a tracked file or directory",
    ]


def test_reports_decision_missing_from_index(tmp_path: Path) -> None:
    files = {
        f"{JOURNAL}/README.md": "[A](decisions/area/a.md)\n",
        f"{JOURNAL}/decisions/area/a.md": "[B](b.md)\n",
        f"{JOURNAL}/decisions/area/b.md": "# B\n",
    }
    assert check_links(tmp_path, files) == [
        f"{JOURNAL}/README.md: no link to the decision {JOURNAL}/decisions/area/b.md"
    ]
