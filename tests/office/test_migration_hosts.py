"""Prices and hosts' statements in a treasury database of release 0.2.0, and payouts and compensations of 0.3.0."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path

from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

SCHEMA_DIRECTORY = Path(__file__).parents[2] / "crates/office/treasury/src/db/schema"
VERSION_2_FILES = ["office", "invitations", "ledger", "money", "periods", "banking", "disputes", "staff"]
# The second tariff is backdated to before the first, and C1 had no host at the close.
ROWS_SQL = """
INSERT INTO tariffs VALUES (1, 'CHF', 2, 40, 30, 2500, 2000), (2, 'CHF', 2, 50, 30, 2500, 1000);
INSERT INTO journal VALUES (1, 1, 3000, 'payout correction', 'host_costs', 'owed_to_hosts', 350, 0, NULL, NULL);
INSERT INTO payout_corrections VALUES ('R1', 1, 0, 100, 'Snow'), ('R2', 1, 1, 250, 'Cable');
INSERT INTO payouts VALUES (1, 0, 'C0', 'Inn', 0, 0, 100, 0, 100, 0), (1, 1, 'C1', NULL, 0, 0, 250, 0, 250, 0);
INSERT INTO host_statements VALUES (1, 1, 'Inn', 'CHE-1', 2500, 100, 20);
INSERT INTO periods VALUES (1, 4000, 0, 0, 0, 0, 0, 0);
PRAGMA user_version = 2;
"""
VERSION_3_FILES = [f"version_3/{name}" for name in ["office", "ledger", "banking", "recovery"]]
# The first price has attributed the session at C0 to Dairy twice. C1 is convicted, and M1 has got 13 kWh for credit in
# doubt there, and 5 kWh in a dispute.
VERSION_3_ROWS_SQL = """
INSERT INTO tariffs VALUES (1, 'CHF', 2, 40, 30, NULL, 0, 0, 0);
INSERT INTO chargers (charger, name, valley, standing, held_length, final_length)
VALUES (0, 'C0', 'V', 'good', 1, 1), (1, 'C1', 'V', 'convicted', 1, 1);
INSERT INTO sites (name, payee) VALUES ('C0', 'Inn');
INSERT INTO members VALUES ('M1', 'Anna', 0);
INSERT INTO balances (driver, granted_wh) VALUES (0, 63000);
INSERT INTO sessions VALUES (0, 0, 0, 100, 50000, 1, 1, 0, 1, 1, 40, 2000, 0, 0, 0, NULL);
INSERT INTO charger_totals VALUES (1, 0, 1, 1, 50000, 50000);
INSERT INTO former_hosts VALUES (1, 0, 'Dairy', 1000, 1);
INSERT INTO former_host_earnings
VALUES (1, 0, 'Dairy', 1, NULL, 1, 50000, 0, 0), (1, 0, 'Dairy', 1, NULL, 1, 50000, 0, 0);
INSERT INTO stranded_credit VALUES (0, 1, 0, 0, 13000, 0);
INSERT INTO disputes VALUES ('C0', 0, 0, 0, 'No energy', 'True', 5000);
INSERT INTO payments (kind, reference, match_key, member_id, time, is_dated, amount_minor, value_minor, amount_wh,
                      reason, period, record_time)
VALUES ('make_good', 'G', 'G', 'M1', 0, 0, 0, 520, 13000, 'Credit in doubt at C1', 1, 0),
       ('make_good', 'DISPUTE C0, ENTRY 0', 'DISPUTEC0,ENTRY0', 'M1', 0, 0, 0, 200, 5000, 'True', 1, 0);
PRAGMA user_version = 3;
"""


def replace_treasury(cooperative: Cooperative, schema_files: list[str], rows_sql: str) -> None:
    path = cooperative.directory / "office/treasury/treasury.sqlite"
    path.unlink()
    with closing(sqlite3.connect(path)) as database:
        schema = "".join((SCHEMA_DIRECTORY / f"{name}.sql").read_text() for name in schema_files)
        database.executescript(schema + rows_sql)


def test_repairs_a_former_hosts_sales_and_finds_compensations(cooperative: Cooperative) -> None:
    replace_treasury(cooperative, VERSION_2_FILES + VERSION_3_FILES, VERSION_3_ROWS_SQL)
    assert cooperative.run_office("refund-payment", "dispute C0, entry 0")["amount_minor"] == 200
    payouts = [(row["payee"], row["payable_minor"]) for row in cooperative.run_office("payouts")]
    assert payouts == [("Dairy", 1_500), ("Inn", 0)]
    assert [row["compensated_wh"] for row in cooperative.run_office("stranded")] == [13_000]


def test_keeps_prices_and_statements_and_issues_an_omitted_one(cooperative: Cooperative) -> None:
    replace_treasury(cooperative, VERSION_2_FILES, ROWS_SQL)
    prices = [(row["price_minor_per_kwh"], row["state"]) for row in cooperative.run_office("prices")]
    assert prices == [(50, "in_force"), (40, "cancelled")]
    cooperative.run_office("import-chargers", cooperative.write_file("a.csv", "charger_id,payee\nC0,Mill\nC1,Mill\n"))
    cooperative.run_office("export-statements", "statements.jsonl", "--period=1")
    statements = map(json.loads, (cooperative.directory / "statements.jsonl").read_text().splitlines())
    assert [(row["payee"], row["corrections"][0]["reason"], *row["vat_lines"]) for row in statements] == [
        ("Inn", "Snow", {"vat_basis_points": 2500, "net_minor": 80, "vat_minor": 20, "gross_minor": 100}),
        ("Mill", "Cable", {"vat_basis_points": 0, "net_minor": 250, "vat_minor": 0, "gross_minor": 250}),
    ]
