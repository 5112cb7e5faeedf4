"""Compares the definitions of the serialized types with those of the last release, which a charger may fall back to.

That release must read each file, or else find a newer version in it. It reports any other change as corruption.
"""

import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
RELEASE_COMMIT = "d73ef92a"
# The crates whose types reach a charger's files. Those of `sync` are messages, which the wire vectors cover.
SOURCE_PATTERNS = [
    "crates/charger/*/src/*",
    *(f"crates/core/{crate}/src/*" for crate in ["fba", "ledger", "node", "protocol", "runtime", "storage"]),
]
DEFINITION_PATTERN = re.compile(
    r"^#\[derive\([^)]*Deserialize[^)]*\)\]\n(?:#.*\n)*(?:pub\S* )?(?:struct|enum) (\w+)"
    r"(?:.*[;}]\n|(?:.*\n)*?[})];?\n)",
    re.MULTILINE,
)
# Each type that may differ, and what keeps its new encoding from the release.
GUARDS = {
    "PublicRecord": "a record's body is stored as bytes, and an unknown kind is skipped",
    "PrivateRecord": "a record's body is stored as bytes, and an unknown kind is skipped",
    "QuorumRule": "no file holds it",
    "Reports": "only a valley snapshot holds it, and one that cannot be decoded is not used",
    "StoredDeclarations": "`LogState::compute_stored_format` names the store version of each variant",
}


def run_git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=REPOSITORY, capture_output=True, text=True, check=True).stdout


def parse_layouts(source: str) -> dict[str, str]:
    """Return each deserializable type's definition, without the parts that do not affect its encoding."""
    ignored_pattern = re.compile(r"//.*|#\[derive\([^)]*\)\]|#\[serde\(skip\)\]\n.*|\bpub\b(\(\w+\))?|[\s,]")
    return {match[1]: ignored_pattern.sub("", match[0]) for match in DEFINITION_PATTERN.finditer(source)}


def test_layout_changes_with_a_variant_or_a_field_but_not_with_a_skipped_field() -> None:
    def parse_type(body: str) -> dict[str, str]:
        return parse_layouts(f"#[derive(Deserialize)]\nstruct Stored {{\n    length: u32,\n{body}}}\n")

    assert parse_type("    /// A cache.\n    #[serde(skip)]\n    pub hash: u64,\n") == parse_type("")
    assert parse_type("    hash: u64,\n") != parse_type("")


def test_every_changed_type_has_a_guard() -> None:
    paths = run_git("grep", "--untracked", "-l", "Deserialize", "--", *SOURCE_PATTERNS).split()
    layouts = {layout for path in paths for layout in parse_layouts((REPOSITORY / path).read_text()).values()}
    objects = run_git("grep", "-l", "Deserialize", RELEASE_COMMIT, "--", *SOURCE_PATTERNS).split()
    released = [item for name in objects for item in parse_layouts(run_git("show", name)).items()]
    changed = {name for name, layout in released if layout not in layouts}
    assert "StoredDeclarations" in changed
    assert sorted(changed - GUARDS.keys()) == []
