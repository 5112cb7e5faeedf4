"""A treasury database of release 0.1.0."""

import json
import sqlite3
from contextlib import closing
from typing import Any

from cooperative import Cooperative
from record_old_treasury import FIXTURE_PATH, export_closed_periods

pytest_plugins = ["office_fixtures"]


def select_fields(actual: Any, expected: Any) -> Any:
    """Drop the fields that a later release has added."""
    if isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected, strict=True)]
    return {key: actual[key] for key in expected}


def test_keeps_closed_periods_and_values_the_open_one_at_purchase_prices(cooperative: Cooperative) -> None:
    fixture, path = json.loads(FIXTURE_PATH.read_text()), cooperative.directory / "office/treasury/treasury.sqlite"
    path.unlink()
    with closing(sqlite3.connect(path)) as database:
        updates = "UPDATE status SET refresh_time = CAST(strftime('%s') AS INTEGER); PRAGMA user_version = 1"
        database.executescript("\n".join([*fixture["dump"], updates]))

    assert select_fields(export_closed_periods(cooperative), fixture["reports"]) == fixture["reports"]
    statement = cooperative.run_office("statement", "M1")
    assert sorted(session["cost_minor"] for session in statement["sessions"]) == [80, 120, 120, 200, 300]
    # Of 50 kWh at 0.40, 17 are used. The top-up had no price, and gets the last one.
    balances = {row["account"]: row["closing_minor"] for row in cooperative.run_office("reconcile")["accounts"]}
    assert (balances["bank"], balances["prepaid_credit"]) == (5_000, -(33 * 40 + 70))
    assert cooperative.import_payments("reference,member_id,amount\nRF180001,M2,30\n")["changed_count"] == 0
    assert cooperative.run_office("release-payout", "C0")["amount_minor"] == 9 * 30 - 25
    assert select_fields(export_closed_periods(cooperative), fixture["reports"]) == fixture["reports"]
