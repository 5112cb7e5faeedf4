"""Checks that each group of crates depends only on the groups below it."""

import tomllib
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).resolve().parents[1]
ALLOWED_GROUPS = {
    "core": {"core"},
    "phone": {"core", "phone"},
    "charger": {"core", "charger"},
    # The office decodes the requests of wallets.
    "office": {"core", "phone", "office"},
    "testing": {"core", "phone", "charger", "office", "testing"},
}


def read_manifest(directory: Path) -> dict[str, Any]:
    return tomllib.loads((directory / "Cargo.toml").read_text())


def list_dependencies(crate: Path, kinds: list[str]) -> list[Path]:
    """Returns the directories of the workspace's crates that `crate` names in the tables `kinds`, for any target."""
    manifest, shared = read_manifest(crate), read_manifest(ROOT)["workspace"]["dependencies"]
    directories = []
    for table in [manifest, *manifest.get("target", {}).values()]:
        for name, dependency in (item for kind in kinds for item in table.get(kind, {}).items()):
            is_shared = isinstance(dependency, dict) and "workspace" in dependency
            base, source = (ROOT, shared[name]) if is_shared else (crate, dependency)
            if isinstance(source, dict) and "path" in source:
                directories.append((base / source["path"]).resolve())
    return directories


def test_every_group_has_a_rule() -> None:
    assert {path.parents[1].name for path in ROOT.glob("crates/*/*/Cargo.toml")} == set(ALLOWED_GROUPS)


@pytest.mark.parametrize("group", ALLOWED_GROUPS)
def test_group_depends_only_on_lower_groups(group: str) -> None:
    # The tests of the other groups run whole cooperatives.
    kinds = ["dependencies", "build-dependencies", *(["dev-dependencies"] if group == "core" else [])]
    crates = [path.parent for path in ROOT.glob(f"crates/{group}/*/Cargo.toml")]
    edges = [(crate, dependency) for crate in crates for dependency in list_dependencies(crate, kinds)]
    assert edges
    assert [edge for edge in edges if edge[1].parent.name not in ALLOWED_GROUPS[group]] == []
