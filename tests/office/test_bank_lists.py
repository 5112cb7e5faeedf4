"""Each row of `import-payments` is at most one stored payment, and none is dropped."""

import os
import sqlite3
import subprocess
import zipfile
from contextlib import closing
from datetime import UTC, datetime
from typing import Any

import pytest
from bank_files import BOOKING_DATE, format_details, format_entry, format_reference
from bank_office import (
    format_id,
    get_balances,
    get_uncollected_minor,
    import_entries,
    import_file,
    import_listed_payment,
    list_unmatched,
    save_mapping,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

HEADER = "reference,member_id,amount"


def import_standing_order(cooperative: Cooperative, *transaction_ids: str) -> Any:
    rows = "".join(f"RENT,M1,50,{transaction_id}\n" for transaction_id in transaction_ids)
    return cooperative.import_payments(f"{HEADER},transaction_id\n{rows}")


def test_only_one_transaction_id_is_the_payment_that_had_none(cooperative: Cooperative) -> None:
    cooperative.import_payments(f"{HEADER}\nRENT,M1,50\n")
    assert import_standing_order(cooperative, "T1", "T2")["doubtful_count"] == 2
    cooperative.run_office("bank", "merge", "T1")
    assert "one statement lists both" in cooperative.get_office_error("bank", "merge", "T2")
    cooperative.run_office("bank", "separate", "T2")
    assert import_standing_order(cooperative, "T1", "T2", "T3", "T4")["new_minor"] == 10_000
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([20_000, 0], [])


def test_recognizes_a_row_that_an_earlier_release_has_dated_in_utc(cooperative: Cooperative) -> None:
    rows = f"{HEADER},transaction_id,date\nA,M1,50,T1,{BOOKING_DATE}T00:00:00+01:00\n"
    cooperative.import_payments(rows)
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database, database:
        database.execute("UPDATE payments SET time = time - 3600")
    assert cooperative.import_payments(f"{rows}B,M2,7,T2,{BOOKING_DATE}\n")["new_minor"] == 700
    assert get_uncollected_minor(cooperative) == [5_000, 700]


def test_dated_payment_without_an_id_takes_only_the_first_id(cooperative: Cooperative) -> None:
    cooperative.import_payments(f"{HEADER},date\ntop-up,M1,50,{BOOKING_DATE}\n")
    summaries = [import_listed_payment(cooperative, name, "M1", "50") for name in ["T1", "T1", "T2"]]
    assert [summary["changed_count"] for summary in summaries] == [0, 0, 1]


def test_list_without_ids_after_one_with_ids_credits_nothing_again(cooperative: Cooperative) -> None:
    import_standing_order(cooperative, "T1")
    assert cooperative.import_payments(f"{HEADER}\nRENT,M1,50\n")["doubtful_count"] == 1
    cooperative.run_office("bank", "merge", "RENT")
    assert get_uncollected_minor(cooperative) == [5_000, 0]


def test_clerk_decides_about_an_undated_row_that_another_list_repeats(cooperative: Cooperative) -> None:
    january, february = (f"{HEADER}\nRENT,M1,50\n{reference},M2,7\n" for reference in ["A", "B"])
    lists = [january, january + "C,M2,1\n", february, february, january]
    doubtful_counts = []
    for text in lists:
        # A repeated list keeps its modification time.
        path, modification_time = cooperative.write_file("payments.csv", text), lists.index(text)
        os.utime(cooperative.directory / path, (modification_time, modification_time))
        doubtful_counts.append(cooperative.run_office("import-payments", path)["doubtful_count"])
    assert doubtful_counts == [0, 2, 1, 0, 0]
    cooperative.run_office("bank", "merge", "RENT#2", "A#2")
    cooperative.run_office("bank", "separate", *(row["id"] for row in list_unmatched(cooperative)))
    assert get_uncollected_minor(cooperative) == [10_000, 1_500]


def test_date_corrects_a_void_row(cooperative: Cooperative) -> None:
    cooperative.import_payments(f"{HEADER}\nA,M1,50\n")
    cooperative.run_office("void-payment", "A")
    for _ in range(2):
        cooperative.import_payments(f"{HEADER},date\nA,M1,50,{BOOKING_DATE}\n")
        assert get_uncollected_minor(cooperative) == [5_000, 0]


@pytest.mark.parametrize("transaction_id", ["B1", "OWN"])
@pytest.mark.parametrize("decision", ["assign", "undo"])
def test_list_does_not_repeat_a_payment_that_a_clerk_has_moved(
    cooperative: Cooperative, transaction_id: str, decision: str
) -> None:
    import_entries(cooperative, format_entry("B1", "50", format_details("M1")))
    cooperative.run_office("bank", decision, format_id("B1"), *(["M2"] if decision == "assign" else []))
    assert import_listed_payment(cooperative, transaction_id, "M2", "50")["doubtful_count"] == 1
    cooperative.run_office("bank", "merge", transaction_id)
    assert get_balances(cooperative)["bank"] == 5_000


def test_bank_file_does_not_repeat_a_listed_payment_under_the_quoted_member(cooperative: Cooperative) -> None:
    import_listed_payment(cooperative, "B1", "M2", "50")
    assert import_entries(cooperative, format_entry("B1", "50", format_details("M1"))) == {"unmatched": 5_000}
    cooperative.run_office("bank", "merge", format_id("B1"))
    assert get_uncollected_minor(cooperative) == [0, 5_000]


def test_list_does_not_repeat_the_remainder_of_a_split_payment(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "100", format_details(name="Dorn Ltd")))
    part = cooperative.run_office("bank", "split", format_id("B1"), "--amount-minor=7000")
    for transaction_id, member_id in [(part["id"], "M1"), (format_id("B1"), "M2")]:
        cooperative.run_office("bank", "assign", transaction_id, member_id)
    assert import_listed_payment(cooperative, "L1", "M2", "30")["doubtful_count"] == 1
    cooperative.run_office("bank", "merge", "L1")
    assert import_listed_payment(cooperative, "L1", "M2", "30")["changed_count"] == 0
    assert get_uncollected_minor(cooperative) == [7_000, 3_000]


def test_corrected_member_of_a_doubtful_row_is_credited(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "50", format_details(name="Dorn Ltd")))
    assert [import_listed_payment(cooperative, "A7", member, "50")["changed_count"] for member in ["M1", "M2"]] == [
        1,
        1,
    ]
    cooperative.run_office("bank", "merge", "A7")
    assert get_uncollected_minor(cooperative) == [0, 5_000]


def test_joined_files_with_byte_order_marks_add_no_member(cooperative: Cooperative) -> None:
    text = "".join(f"\ufeffmember_id,name\n{member_id},Name\n" for member_id in ["M3", "M4"])
    assert cooperative.run_office("import-members", cooperative.write_file("joined.csv", text))["row_count"] == 2


@pytest.mark.parametrize(
    ("time_zone", "date_text", "expected_date", "expected_wh"),
    [
        ("Europe/Zurich", "2020-03-31 23:10", "2020-03-31", 250_000),
        ("Europe/Zurich", "2020-03-31T22:30:00Z", "2020-04-01", 200_000),
        ("America/Denver", "2020-04-01 05:30", "2020-04-01", 200_000),
        ("America/Denver", "2020-04-01", "2020-04-01", 200_000),
        ("Pacific/Auckland", "2020-03-31", "2020-03-31", 250_000),
        ("UTC", "2020-04-01T00:00:00+02:00", "2020-04-01", 200_000),
    ],
)
@pytest.mark.parametrize("cooperative", [{"has_price": False}], indirect=True)
def test_payment_has_the_cooperatives_day_and_its_price(
    cooperative: Cooperative, time_zone: str, date_text: str, expected_date: str, expected_wh: int
) -> None:
    cooperative.wrap_executable(f"export TZ={time_zone}")
    for price_minor, effective_date in [(40, "2020-01-01"), (50, "2020-04-01")]:
        prices = [f"--price-minor-per-kwh={price_minor}", "--payout-minor-per-kwh=30"]
        cooperative.run_office("set-price", "--currency=CHF", *prices, f"--effective={effective_date}")
    cooperative.import_payments(f"{HEADER},date\nR1,M1,100,{date_text}\n")
    save_mapping(cooperative, "date", "amount", "text")
    import_file(cooperative, f"date;amount;text\n{date_text};100;{format_reference('M2')}\n")
    for member_id in ["M1", "M2"]:
        assert cooperative.run_office("statement", member_id)["payments"][0]["amount_wh"] == expected_wh
        lines = cooperative.run_command("office", "statement", member_id).splitlines()
        assert [line.split()[0] for line in lines if "payment, uncollected" in line] == [expected_date]


def test_archive_may_have_a_web_page(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    with zipfile.ZipFile(cooperative.directory / "bank.zip", "w") as archive:
        archive.writestr("index.html", "<html><br></html>")
        archive.writestr("rows.csv", f"date;amount;text\n{BOOKING_DATE};40;{format_reference('M1')}\n")
    assert cooperative.run_office("bank", "import", "bank.zip")["credited"]["amount_minor"] == 4_000


def test_equal_undated_lists_of_two_months_that_are_imported_together_both_count(cooperative: Cooperative) -> None:
    for _ in range(2):
        cooperative.import_payments(f"{HEADER}\nRENT,M1,50\n")
    assert get_uncollected_minor(cooperative)[0] + 5_000 * len(list_unmatched(cooperative)) == 10_000


def test_only_the_same_file_repeats_an_undated_list(cooperative: Cooperative) -> None:
    paths = [cooperative.write_file(f"{month}.csv", f"{HEADER}\nRENT,M1,50\n") for month in ["jan", "feb", "mar"]]
    summaries = [cooperative.run_office("import-payments", path) for path in 2 * paths]
    assert [summary["doubtful_count"] for summary in summaries] == [0, 1, 1, 0, 0, 0]
    cooperative.run_office("bank", "merge", "RENT#2", "RENT#3")
    path = cooperative.write_file("apr.csv", f"{HEADER}\nRENT,M1,50\nNEW,M2,7\n")
    assert cooperative.run_office("import-payments", path)["doubtful_count"] == 1
    cooperative.run_office("bank", "separate", "RENT#4")
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([10_000, 700], [])


def test_lists_with_one_name_in_two_directories_are_different_files(cooperative: Cooperative) -> None:
    for month, rows in [("january", "RENT,M1,50\n"), ("february", "RENT,M1,50\nNEW,M2,7\n")]:
        directory = cooperative.directory / month
        directory.mkdir()
        (directory / "payments.csv").write_text(f"{HEADER}\n{rows}")
        command = [cooperative.executable, "office", "--directory=../office", "import-payments", "payments.csv"]
        subprocess.run(command, cwd=directory, check=True, timeout=120)
    assert (get_uncollected_minor(cooperative), len(list_unmatched(cooperative))) == ([5_000, 700], 1)


def test_imports_a_list_whose_path_is_not_utf8(cooperative: Cooperative) -> None:
    cooperative.start_office()
    name = os.fsdecode("März".encode("latin-1"))
    (cooperative.directory / name).mkdir()
    path = cooperative.write_file(f"{name}/{name}.csv", f"{HEADER}\nRENT,M1,50\n")
    assert [cooperative.run_office("import-payments", path)["doubtful_count"] for _ in range(2)] == [0, 0]
    assert get_uncollected_minor(cooperative) == [5_000, 0]


def test_cumulative_list_with_transaction_ids_raises_no_doubt(cooperative: Cooperative) -> None:
    for rows in ["A,M1,50,A\n", "A,M1,50,A\nB,M2,7,B\n", "A,M1,50,A\nB,M2,7,B\n"]:
        cooperative.import_payments(f"{HEADER},transaction_id\n{rows}")
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([5_000, 700], [])


@pytest.mark.parametrize(("decision", "expected_minor"), [("merge", 5_000), ("separate", 10_000)])
def test_clerk_decides_about_the_repeated_rows_of_an_overwritten_list(
    cooperative: Cooperative, decision: str, expected_minor: int
) -> None:
    for rows in ["RENT,M1,50\n", "RENT,M1,50\nNEW,M2,7\n"]:
        cooperative.import_payments(f"{HEADER}\n{rows}")
    assert get_uncollected_minor(cooperative) == [5_000, 700]
    cooperative.run_office("bank", decision, "RENT#2")
    cooperative.run_office("import-payments", "payments.csv")
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([expected_minor, 700], [])


def test_next_list_that_overwrites_the_last_one_and_has_a_further_row_counts(cooperative: Cooperative) -> None:
    for rows in ["RENT,M1,50\n", "RENT,M1,50\nNEW,M2,7\n"]:
        cooperative.import_payments(f"{HEADER}\n{rows}")
    assert get_uncollected_minor(cooperative)[0] + 5_000 * len(list_unmatched(cooperative)) == 10_000


@pytest.mark.parametrize(("year_count", "expected"), [(-100, "20 years ago"), (45, "in the future")])
def test_refuses_a_payment_with_an_implausible_date(cooperative: Cooperative, year_count: int, expected: str) -> None:
    date = f"{datetime.now(UTC).year + year_count}-01-05"
    path = cooperative.write_file("dated.csv", f"{HEADER},date\nA,M1,20.00,{date}\n")
    error = cooperative.get_office_error("import-payments", path)
    assert date in error
    assert expected in error
