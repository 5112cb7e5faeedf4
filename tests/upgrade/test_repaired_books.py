"""The first refresh after an upgrade repairs the members' books of release 0.5.0, in the open period."""

from collections.abc import Iterator

import pytest
from recording import ARCHIVE_DIRECTORY, RecordedCooperative, open_recording
from test_recorded_features import remove_new_fields

pytest_plugins = ["office_fixtures"]

SURPLUS_TEXT = "Credit that was issued twice, and is owed"


@pytest.fixture
def upgraded(cowbridge_executable: str, monkeypatch: pytest.MonkeyPatch) -> Iterator[RecordedCooperative]:
    yield from open_recording(cowbridge_executable, ARCHIVE_DIRECTORY / "0.5.0-wrong-books.tar.gz", monkeypatch)


@pytest.mark.parametrize(
    ("member", "net_minor", "forgiven_wh", "expected_lines"),
    [
        ("M1", 2_400, 0, [(SURPLUS_TEXT, 4_000)]),
        ("M2", 2_500, 0, [("Adjustment of the credit's value for earlier sessions", 500)]),
        ("M3", 2_400, 0, [(SURPLUS_TEXT, 1_600), ("Credit in doubt", 1_600)]),
        ("M4", 2_800, 50_000, []),
    ],
)
def test_statement_lists_the_repair_once(
    upgraded: RecordedCooperative, member: str, net_minor: int, forgiven_wh: int, expected_lines: list[tuple[str, int]]
) -> None:
    for _ in range(2):
        upgraded.run_office("run-duties")
        assert upgraded.run_office("reconcile")["is_balanced"]
        statement = upgraded.run_office("statement", member, "--period=2")
        closing = statement["closing"]
        assert closing["credit_minor"] + closing["uncollected_minor"] - closing["debt_minor"] == net_minor
        assert statement["forgiven_wh"] == forgiven_wh
        lines = [(row["text"], row["amount_minor"]) for row in statement.get("account_lines", [])]
        assert lines == expected_lines
        closed = upgraded.state["statements"][member]
        assert remove_new_fields(upgraded.run_office("statement", member, "--period=1"), closed) == closed
