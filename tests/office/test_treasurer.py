"""The treasurer's commands."""

import csv
import json
import os
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest
from cooperative import MEMBERS, PAYMENTS, SITES, Cooperative

pytest_plugins = ["office_fixtures"]


def test_repeated_imports_and_requests_change_nothing(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    cooperative.set_price(50)
    for kind, text in [
        ("members", MEMBERS.replace("Änna ", "A\u0308nna\u00a0")),
        ("chargers", SITES),
        ("payments", PAYMENTS),
    ]:
        assert cooperative.run_office(f"import-{kind}", cooperative.write_file("again.csv", text))["changed_count"] == 0
    saved = "\ufeffMarch;;\r\nReference;Member ID;Amount\r\n;;\r\nbank-1;m1;20,00\r\n0077;M1;0,05\r\n"
    summary = cooperative.import_payments(saved)
    assert (summary["changed_count"], summary["unchanged_count"], summary["total_minor"]) == (1, 1, 2_005)
    assert cooperative.import_payments("reference,member_id,amount\n77.0,M1,0.05\n")["changed_count"] == 0
    assert [cooperative.answer_request("phone", "collect")["amount_wh"] for _ in range(2)] == [100, 0]
    assert cooperative.get_terms_wh() == [50_100, 0, 50_100, 0, 0]


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("B,M9,1,", 'row 3, column member_id: value "M9" is not a member'),
        ("B,M1,-5,", 'column amount: value "-5" must buy between'),
        ("B,M1,1.2345,", "more than 2 decimal places"),
        ("B,M1,1,EUR", "differs from the books' currency CHF"),
        ("BANK-1,M1,21,", "is already recorded as 20.00 CHF"),
        ("BANK-1,M1,20,", "is in row 2 too"),
        ("1.23E+15,M1,1,", "scientific notation"),
    ],
)
def test_rejects_the_whole_file_for_one_bad_row(cooperative: Cooperative, row: str, expected_message: str) -> None:
    path = cooperative.write_file("bad.csv", f"reference,member_id,amount,currency\nBANK-1,M1,20,chf\n{row}\n")
    assert expected_message in cooperative.get_office_error("import-payments", path)
    assert cooperative.run_office("statement", "M1")["payments"] == []


def test_gives_payments_only_to_their_members_phone(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    cooperative.create_phone("other")
    for arguments, expected_message in [
        (["other.request"], "not enrolled"),
        (["other.request", "--member=M2", "--name=Änna Beispiel"], "not --name"),
        (["other.request", "--member=M1"], "already has another phone"),
        (["phone.request", "--member=M2"], 'belongs to member="M1"'),
    ]:
        assert expected_message in cooperative.get_office_error("collect", "--output=answer", *arguments)


def test_confirms_a_first_phone_by_name(cooperative: Cooperative) -> None:
    cooperative.create_phone("phone")
    arguments = ["office", "collect", "phone.request", "--output=answer", "--member=M1"]
    controller, terminal = os.openpty()
    os.write(controller, b"n\n")
    command = [cooperative.executable, *arguments]
    assert subprocess.run(command, cwd=cooperative.directory, stdin=terminal, stderr=terminal).returncode == 1
    os.close(terminal)
    os.close(controller)
    assert cooperative.run_office("statement", "M1")["member"]["driver"] is None
    assert "to Änna Beispiel" in cooperative.run_command(*arguments, "--name=beispiel, änna")


def test_enrols_a_charger_and_moves_to_a_new_machine_as_documented(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.write_file("passphrase", cooperative.run_command("office", "passphrase"))
    cooperative.run_office("mirror", "mirror")
    cooperative.run_office("enroll-charger", "C4", "--valley=Upper", "--output-directory=C4")
    cooperative.fund_phone()
    expected_accounts = cooperative.run_office("reconcile")["accounts"]
    cooperative.stop_process("office")
    shutil.rmtree(cooperative.directory / "office")
    assert not cooperative.run_office("restore", "mirror", "--passphrase-file=passphrase")["is_held"]
    assert cooperative.run_office("reconcile")["accounts"] == expected_accounts
    cooperative.answer_request("phone", "top-up", "--kwh=1", "--reference=DESK")
    assert cooperative.plug_in("phone", "C0", "--kwh=51")["receipt"]["paid_wh"] == 51_000


@pytest.mark.parametrize("zone", ["EST5", "CET-1"])
def test_prices_a_payment_by_its_local_date(
    cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch, zone: str
) -> None:
    monkeypatch.setenv("TZ", zone)
    for price_minor, effective_date in [(40, "2020-01-01"), (50, "2020-04-01")]:
        prices = ["--currency=CHF", f"--price-minor-per-kwh={price_minor}", "--payout-minor-per-kwh=30"]
        cooperative.run_office("set-price", *prices, f"--effective={effective_date}")
    cooperative.import_payments("reference,member_id,amount,date\nA,M1,10,2020-03-31\nB,M1,10,2020-04-01\n")
    assert [row["amount_wh"] for row in cooperative.run_office("statement", "M1")["payments"]] == [25_000, 20_000]


def test_first_price_values_earlier_top_ups_and_sessions(cooperative: Cooperative) -> None:
    shutil.rmtree(cooperative.directory / "office/treasury")
    cooperative.run_office("restore", "--empty-treasury")
    cooperative.run_office("resume")
    cooperative.start_all()
    cooperative.create_phone("phone")
    cooperative.run_office("enroll-driver", "phone.request")
    cooperative.answer_request("phone", "top-up", "--kwh=1", "--reference=DESK")
    cooperative.plug_in("phone", "C0", "--kwh=0.5")
    cooperative.spread_updates()
    cooperative.set_price(40)
    balances = {row["account"]: row["closing_minor"] for row in cooperative.run_office("reconcile")["accounts"]}
    assert [balances[name] for name in ["cash", "prepaid_credit", "revenue", "owed_to_hosts"]] == [40, -20, -20, -15]


def test_books_late_entries_and_corrections_in_the_next_period(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.spread_updates()
    cooperative.plug_in("phone", "C0", "--kwh=3")
    closed = cooperative.run_office("close-period")
    assert (closed["period"], closed["sold_wh"], closed["received_minor"]) == (1, 5_000, 2_000)
    cdrs = cooperative.export_cdrs("--period=1")
    cooperative.set_price(90)
    cooperative.spread_updates()
    for _ in range(2):
        cooperative.run_office("correct-payout", "C0", "--amount-minor=-25", "--reference=K1", "--reason=meter")
        cooperative.run_office("make-good", "M1", "--kwh=2", "--reference=K2", "--reason=outage")
    assert "new reference" in cooperative.get_office_error("make-good", "M1", "--kwh=3", "--reference=K2", "--reason=x")

    assert cooperative.run_office("reconcile", "--period=1") == closed
    assert cooperative.export_cdrs("--period=1") == cdrs
    assert [cdr["total_cost"]["incl_vat"] for cdr in cdrs + cooperative.export_cdrs()] == [2.0, 1.2]
    current = cooperative.run_office("reconcile")
    assert (current["opening"], current["sold_wh"], current["made_good_wh"]) == (closed["closing"], 3_000, 2_000)
    cooperative.run_office("payouts", "--csv=payouts.csv")
    [row] = csv.DictReader((cooperative.directory / "payouts.csv").read_text().splitlines())
    assert (row["payee"], row["kwh"], row["corrections"], row["payable"]) == ("'=Dairy", "3.000", "-0.25", "0.65")
    assert cooperative.answer_request("phone", "collect")["amount_wh"] == 2_000


def test_refuses_to_close_a_period_that_does_not_balance(cooperative: Cooperative) -> None:
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database, database:
        database.execute("INSERT INTO charger_totals VALUES (1, 0, 1, 1, 1, 1)")
    cooperative.get_office_error("reconcile")
    assert "period=1 does not balance" in cooperative.get_office_error("close-period")


def test_counts_an_advance_as_spent_once_it_is_repaid(cooperative: Cooperative) -> None:
    cooperative.run_office("allowance", "sign", "--kwh=100")
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    assert cooperative.plug_in("phone", "C1", "--kwh=4")["receipt"]["paid_wh"] == 4_000
    cooperative.spread_updates()
    statement = cooperative.run_office("statement", "M1")
    assert statement["owed_wh"] + cooperative.get_terms_wh()[1] == statement["sessions"][0]["spent_wh"] == 4_000


def test_replaces_a_lost_phone_and_closes_the_account(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone("lost")
    assert "must be blocked" in cooperative.get_office_error("close-account", "M1")
    assert cooperative.run_office("block", "M1")["credit_wh"] == 50_000
    cooperative.create_phone("new")
    cooperative.answer_request("new", "replace-phone", "M1")
    cooperative.plug_in("new", "C0", "--kwh=10")
    cooperative.run_command(
        "phone", "-dlost", "plug-in", cooperative.addresses["C0"], "--kwh=1", is_failure_expected=True
    )
    cooperative.spread_updates()

    cooperative.run_office("block", "#0")
    assert "0 of waiting_days=30" in cooperative.get_office_error("close-account", "M1")
    cooperative.import_payments("reference,member_id,amount\nLATE,M1,4\n")
    assert "uncollected payments" in cooperative.get_office_error("close-account", "M1", "--waiting-days=0")
    assert "no uncollected payment" in cooperative.get_office_error("void-payment", "BANK-1")
    cooperative.run_office("void-payment", "LATE")
    assert cooperative.run_office("close-account", "M1", "--waiting-days=0")["credit_wh"] == 40_000
    assert cooperative.get_terms_wh() == [50_000, 10_000, 0, 0, 40_000]
    assert cooperative.run_office("reconcile")["received_minor"] == 2_000


def test_retires_a_charger_only_with_a_cause_and_after_the_grace_period(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.spread_updates()
    assert "--destroyed" in cooperative.get_office_error("retire", "C0")
    assert "not the last entry" in cooperative.get_office_error("retire", "C0", "--last-entry=0")
    for options in [["--destroyed"], ["--last-entry=99", "--grace-days=0"]]:
        assert cooperative.run_office("retire", "C0", *options)["credit_wh"] == 45_000
        cooperative.spread_updates()
        assert len(cooperative.run_office("statement", "M1")["grants"]) == 1
    cooperative.run_office("retire", "C0", "--destroyed", "--grace-days=0")
    cooperative.run_office("run-duties")
    assert cooperative.run_office("stranded")[0]["waiting_wh"] == 45_000
    cooperative.spread_updates()
    assert cooperative.run_office("stranded") == []
    cooperative.answer_request("phone", "collect")
    assert cooperative.plug_in("phone", "C3", "--kwh=60")["receipt"]["paid_wh"] == 45_000


@pytest.mark.parametrize("has_backup", [True, False])
def test_credits_no_payment_twice_after_an_old_or_empty_disk(cooperative: Cooperative, has_backup: bool) -> None:
    cooperative.start_all()
    cooperative.import_payments()
    cooperative.run_office("backup", "backup")
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.spread_updates()
    assert "stop `office serve`" in cooperative.get_office_error("restore", "backup")
    cooperative.stop_process("office")
    for name in ["data", "treasury"]:
        shutil.rmtree(cooperative.directory / "office" / name)
    if has_backup:
        cooperative.run_office("restore", "backup")
    else:
        assert "run `office restore`" in cooperative.get_office_error("reconcile")
        cooperative.run_office("restore", "--empty-treasury")
        cooperative.set_price(80)
        cooperative.run_office("import-members", "members.csv")
        cooperative.import_payments()

    cooperative.start_office()
    assert "lacks final entries" in cooperative.get_office_error("close-period")
    assert "lacks final entries" in cooperative.run_office("statement", "M1")["status"]["problem"]
    assert cooperative.answer_request("phone", "collect", "--member=M1")["amount_wh"] == 0
    cooperative.spread_updates()
    cooperative.run_office("resume")
    assert cooperative.get_terms_wh() == [50_000, 5_000, 45_000, 0, 0]


def test_restore_keeps_a_newer_database_and_rejects_a_damaged_backup(cooperative: Cooperative) -> None:
    cooperative.run_office("backup", "backup")
    cooperative.fund_phone()
    assert not cooperative.run_office("restore", "backup")["is_treasury_restored"]
    cooperative.run_office("run-duties")
    assert cooperative.get_terms_wh() == [50_000, 0, 50_000, 0, 0]
    with (cooperative.directory / "backup/treasury/treasury.sqlite.age").open("ab") as database:
        database.write(b"x")
    assert "is damaged" in cooperative.get_office_error("restore", "backup", "--replace-treasury")


def test_charger_status_prints_the_last_entry(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    cooperative.start_charger("C0")
    sequence = cooperative.plug_in("phone", "C0", "--kwh=1")["receipt"]["sequence"]
    arguments = ["charger", "--config=C0/charger.toml", "status"]
    status = json.loads(cooperative.run_command(*arguments, "--json"))
    # It holds no other log, and the wallet's transfers may follow the sale.
    assert sequence <= status["last_entry"] == status["held_entry_count"] - 1
    assert f"Last entry: {status['last_entry']}\n" in cooperative.run_command(*arguments)
