"""Each movement counts once, whichever files report it."""

import zipfile
from datetime import timedelta

import pytest
from bank_files import (
    BOOKING_DATE,
    COOPERATIVE_IBAN,
    HOST_IBAN,
    format_balances,
    format_details,
    format_element,
    format_entry,
    format_item,
    format_notification,
    format_reference,
    format_statement,
)
from bank_office import (
    format_id,
    get_balances,
    get_uncollected_minor,
    import_entries,
    import_file,
    import_listed_payment,
    import_rows,
    list_unmatched,
    save_mapping,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]


PAYMENT = format_entry("B1", "40", format_details("M1"))


def test_counts_a_batch_once_with_and_without_transaction_references(cooperative: Cooperative) -> None:
    items = format_item("M1", "40", "T1") + format_item("M2", "60", "T2")
    import_file(cooperative, format_notification(format_entry("B1", "100", items)))
    entry = format_entry("B1", "100", format_item("M2", "60") + format_item("M1", "40"))
    assert import_entries(cooperative, entry) == {"already_imported": 10_000}


def test_matches_one_of_two_equal_payments_by_its_end_to_end_id(cooperative: Cooperative) -> None:
    details = format_details("M1", extra=format_element("Refs/EndToEndId", "E1"))
    import_file(cooperative, format_notification(format_entry("", "40", details)))
    entries = [format_entry(bank_id, "40", details) for bank_id in ["B1", "B2"]]
    assert import_entries(cooperative, *entries) == {"already_imported": 4_000, "credited": 4_000}


def test_credits_two_members_whose_payments_share_a_bank_reference(cooperative: Cooperative) -> None:
    for member_id in 2 * ["M1", "M2"]:
        import_entries(cooperative, format_entry("B1", "40", format_details(member_id)))
    assert get_uncollected_minor(cooperative) == [4_000, 4_000]


def test_list_of_payments_shares_identities_with_bank_files(cooperative: Cooperative) -> None:
    import_entries(cooperative, PAYMENT, format_entry("B2", "7"), format_entry("B3", "5", format_details("M1")))
    assert import_listed_payment(cooperative, "B1", "M1", "40")["changed_count"] == 0
    assert import_listed_payment(cooperative, "B2", "M2", "7")["new_minor"] == 700
    assert [import_listed_payment(cooperative, "OWN", "M1", "5")["doubtful_count"] for _ in range(2)] == [1, 0]
    import_listed_payment(cooperative, "B4", "M2", "1")
    assert import_entries(cooperative, format_entry("B4", "1", format_details("M2"))) == {"already_imported": 100}
    assert get_balances(cooperative) == {"bank": 5_300, "uncollected_credit": -5_300}


def test_clerk_decides_whether_an_assigned_payment_has_come_back(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "30", format_details(text="for charging")))
    cooperative.run_office("bank", "assign", format_id("B1"), "M1")
    import_rows(cooperative, "30;Credit for charging;")
    [row] = list_unmatched(cooperative)
    assert format_id("B1") in row["note"]
    assert "merge or separate it first" in cooperative.get_office_error("bank", "assign", row["id"], "M1")
    cooperative.run_office("bank", "merge", row["id"])
    assert import_rows(cooperative, "30;Credit for charging;") == {"already_imported": 3_000}
    assert get_balances(cooperative)["bank"] == 3_000
    for command in ["undo", "separate"]:
        cooperative.run_office("bank", command, row["id"])
    assert get_balances(cooperative) == {"bank": 6_000, "suspense": -3_000, "uncollected_credit": -3_000}


def test_asks_about_one_equal_row_and_not_about_an_overlap(cooperative: Cooperative) -> None:
    payment = f"40;{format_reference('M1')};"
    import_rows(cooperative, "-1;Fee;", payment)
    assert import_rows(cooperative, payment, "-2;Rent;") == {"unmatched": 4_000, "outgoing": -200}
    [row] = list_unmatched(cooperative)
    rows = [(-1, "-3;Tax;"), (0, "-1;Fee;"), (0, payment), (0, payment), (0, "-2;Rent;"), (1, "-4;Tax;")]
    text = "date;amount;text;iban\n" + "".join(f"{BOOKING_DATE + timedelta(days)};{row}\n" for days, row in rows)
    assert import_file(cooperative, text) == {"already_imported": 7_700, "outgoing": -700}
    assert "one statement lists both" in cooperative.get_office_error("bank", "merge", row["id"])
    cooperative.run_office("bank", "separate", row["id"])
    assert get_uncollected_minor(cooperative) == [8_000, 0]


def test_keeps_the_part_of_a_batch_that_is_not_itemized(cooperative: Cooperative) -> None:
    batch = format_element("Btch/NbOfTxs", "3")
    first_page = format_entry("B1", "150", batch + format_item("M1", "50", "T1"))
    assert import_entries(cooperative, first_page) == {"credited": 5_000, "unmatched": 10_000}
    items = format_item("M2", "60", "T2") + format_item("M2", "40", "T3")
    import_entries(cooperative, format_entry("B1", "150", batch + items))
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([5_000, 10_000], [])


def test_clerk_splits_the_foreign_part_of_a_batch(cooperative: Cooperative) -> None:
    items = format_item("M1", "40") + format_item("M1", "10", currency="EUR") + format_item("M2", "20", currency="EUR")
    assert import_entries(cooperative, format_entry("B1", "67", items)) == {"credited": 4_000, "unmatched": 2_700}
    assert f"{format_reference('M2')} 20 EUR" in list_unmatched(cooperative)[0]["text"]
    mistake = cooperative.run_office("bank", "split", format_id("B1"), "--amount-minor=2000")
    cooperative.run_office("bank", "undo", mistake["id"])
    part = cooperative.run_office("bank", "split", format_id("B1"), "--amount-minor=1800")
    cooperative.run_office("bank", "assign", part["id"], "M2")
    cooperative.run_office("bank", "assign", format_id("B1"), "M1")
    assert import_entries(cooperative, format_entry("B1", "67", items)) == {"already_imported": 6_700}
    assert get_uncollected_minor(cooperative) == [4_900, 1_800]
    assert get_balances(cooperative) == {"bank": 6_700, "uncollected_credit": -6_700}


def test_holds_the_items_of_a_total_that_was_assigned(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "30"))
    cooperative.run_office("bank", "assign", format_id("B1"), "M1")
    entry = format_entry("B1", "30", format_item("M1", "10") + format_item("M2", "20"))
    assert import_entries(cooperative, entry) == {"unmatched": 3_000}
    ids = [row["id"] for row in list_unmatched(cooperative)]
    cooperative.run_office("bank", "undo", format_id("B1"))
    cooperative.run_office("bank", "separate", *ids)
    assert get_uncollected_minor(cooperative) == [1_000, 2_000]
    assert get_balances(cooperative) == {"bank": 3_000, "uncollected_credit": -3_000}


def test_ignores_statements_of_other_accounts(cooperative: Cooperative) -> None:
    own = format_element("Acct/Id/IBAN", COOPERATIVE_IBAN) + PAYMENT
    other = format_element("Acct/Id/IBAN", HOST_IBAN) + format_entry("B2", "5000", format_details("M2"))
    both = format_statement(own, "</Stmt><Stmt>", other)
    assert "account first" in cooperative.get_office_error("bank", "import", cooperative.write_file("both", both))
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    assert import_file(cooperative, both) == {"credited": 4_000}
    name = cooperative.write_file("other", format_statement(other))
    assert f"is about account={HOST_IBAN}" in cooperative.get_office_error("bank", "import", name)


def test_imports_a_zip_archive(cooperative: Cooperative) -> None:
    with zipfile.ZipFile(cooperative.directory / "bank.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("camt/053.xml", format_statement(PAYMENT))
        archive.writestr("camt/054.xml", format_notification(PAYMENT))
        archive.writestr("statement.pdf", "%PDF")
    summary = cooperative.run_office("bank", "import", "bank.zip")
    assert summary["warnings"] == ["statement.pdf is skipped: it is neither XML nor CSV"]
    assert get_uncollected_minor(cooperative) == [4_000, 0]


def test_missing_statement_fails_the_reconciliation(cooperative: Cooperative) -> None:
    def import_day(index: int) -> None:
        entry = format_entry(f"B{index}", "10", format_details("M1"), age_days=2 - index)
        import_entries(cooperative, format_balances(500 + 10 * index, 510 + 10 * index, 2 - index), entry)

    import_day(0)
    import_day(2)
    assert "does not balance" in cooperative.get_office_error("close-period")
    [difference] = cooperative.run_office("bank", "balance")["differences"]
    assert difference["amount_minor"] == 1_000
    accepted = cooperative.run_office("bank", "accept-difference", difference["last_date"], "--reason=lost")
    assert get_balances(cooperative)["bank"] == 2_000
    cooperative.run_office("bank", "undo", accepted["id"])
    import_day(1)
    assert get_balances(cooperative)["bank"] == 3_000


def test_merges_rows_of_one_file_that_two_mappings_have_read(cooperative: Cooperative) -> None:
    text = f"date;amount;text;id\n{BOOKING_DATE};40;{format_reference('M1')};T1\n"
    for names in [["date", "amount", "text"], ["date", "amount", "text", "id"]]:
        save_mapping(cooperative, *names, ignored_columns=["id"])
        import_file(cooperative, text)
    cooperative.run_office("bank", "merge", format_id("T1"))
    assert get_uncollected_minor(cooperative) == [4_000, 0]


def test_separates_items_from_an_assigned_payment_that_only_equals_their_total(cooperative: Cooperative) -> None:
    import_rows(cooperative, "30;for charging;")
    cooperative.run_office("bank", "assign", list_unmatched(cooperative)[0]["id"], "M1")
    import_entries(cooperative, format_entry("B1", "30", format_item("M1", "10") + format_item("M2", "20")))
    cooperative.run_office("bank", "separate", *(row["id"] for row in list_unmatched(cooperative)))
    assert get_uncollected_minor(cooperative) == [4_000, 2_000]


def decide_all(cooperative: Cooperative, command: str) -> None:
    rows = list_unmatched(cooperative)
    assert {row["state"] for row in rows} == {"doubtful"}
    cooperative.run_office("bank", command, *(row["id"] for row in rows))


@pytest.mark.parametrize(("command", "expected_minor"), [("merge", [4_000, 6_000]), ("separate", [8_000, 12_000])])
def test_clerk_decides_about_renumbered_bank_references(
    cooperative: Cooperative, command: str, expected_minor: list[int]
) -> None:
    def import_numbered(first_id: str, second_id: str) -> dict[str, int]:
        first = format_entry(first_id, "40", format_details("M1"))
        return import_entries(cooperative, first, format_entry(second_id, "60", format_details("M2")))

    import_numbered("B1", "B2")
    assert import_numbered("B2", "B3") == {"unmatched": 10_000}
    decide_all(cooperative, command)
    assert get_uncollected_minor(cooperative) == expected_minor
    for ids in [("B1", "B2"), ("B2", "B3")]:
        assert import_numbered(*ids) == {"already_imported": 10_000}


def test_clerk_decides_about_renumbered_rows(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "id")
    for bank_id, expected in [("T1", "credited"), ("T7", "unmatched")]:
        text = f"date;amount;text;id\n{BOOKING_DATE};40;{format_reference('M1')};{bank_id}\n"
        assert import_file(cooperative, text) == {expected: 4_000}
    assert [import_listed_payment(cooperative, name, "M2", "5")["doubtful_count"] for name in ["L1", "L2"]] == [0, 1]


def test_balances_show_that_an_equal_payment_is_another_one(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_balances(500, 540), PAYMENT)
    other = format_entry("B2", "40", format_details("M1"))
    assert import_entries(cooperative, format_balances(540, 580), other) == {"credited": 4_000}
    assert import_entries(cooperative, format_balances(580, 620), other) == {"unmatched": 4_000}
    decide_all(cooperative, "separate")
    assert get_balances(cooperative)["bank"] == 12_000


def test_clerk_decides_about_equal_entries_if_each_file_restarts_its_references(cooperative: Cooperative) -> None:
    import_file(cooperative, format_notification(PAYMENT, format_entry("B2", "7", format_details("M2"))))
    text = format_notification(PAYMENT, format_entry("B2", "9", format_details("M1")))
    assert import_file(cooperative, text) == {"unmatched": 4_000, "credited": 900}


def test_clerk_decides_about_several_equal_rows_of_two_partial_files(cooperative: Cooperative) -> None:
    payments = [f"40;{format_reference(member_id)};" for member_id in ["M1", "M2"]]
    import_rows(cooperative, *payments)
    assert import_rows(cooperative, *payments, "-1;Fee;") == {"unmatched": 8_000, "outgoing": -100}
    decide_all(cooperative, "separate")
    assert get_uncollected_minor(cooperative) == [8_000, 8_000]


def import_days(cooperative: Cooperative, ages_days: list[int], has_balances: bool = False) -> dict[str, int]:
    """Import a payment of 10 for each of `ages_days`."""
    save_mapping(cooperative, "date", "amount", "text", ignored_columns=["other"])
    rows = [
        f"{BOOKING_DATE - timedelta(age_days)};10;{format_reference('M1')};{1_000 - 10 * age_days}\n"
        for age_days in ages_days
    ]
    return import_file(cooperative, f"date;amount;text;{'Saldo CHF' if has_balances else 'other'}\n{''.join(rows)}")


def test_rows_without_references_overlap_if_a_file_has_their_whole_day(cooperative: Cooperative) -> None:
    import_days(cooperative, [6, 5, 4])
    assert import_days(cooperative, [5]) == {"already_imported": 1_000}
    assert import_days(cooperative, [5, 4, 3]) == {"already_imported": 2_000, "credited": 1_000}
    assert import_days(cooperative, [3, 2]) == {"unmatched": 1_000, "credited": 1_000}


@pytest.mark.parametrize("step", [1, -1])
def test_checks_the_balance_column_of_csv_files(cooperative: Cooperative, step: int) -> None:
    for ages_days in [[6, 5], [2, 1]]:
        import_days(cooperative, ages_days[::step], has_balances=True)
    assert "does not balance" in cooperative.get_office_error("close-period")
    [difference] = cooperative.run_office("bank", "balance")["differences"]
    assert difference["amount_minor"] == 2_000
    assert import_days(cooperative, [5, 4, 3][::step], has_balances=True) == {
        "already_imported": 1_000,
        "credited": 2_000,
    }
    assert get_balances(cooperative)["bank"] == 6_000


def test_checks_the_balance_rows_of_csv_files(cooperative: Cooperative) -> None:
    import_rows(cooperative, "500;Opening balance;", f"40;{format_reference('M1')};", "600;Closing balance;")
    [difference] = cooperative.run_office("bank", "balance")["differences"]
    assert difference["amount_minor"] == 6_000


@pytest.mark.parametrize(
    ("bank_id", "second_id", "second_text"), [("1", "N1", ""), ("B1", "N2", ""), ("1", "N1", "Second top-up")]
)
def test_clerk_decides_about_equal_payments_of_two_notifications(
    cooperative: Cooperative, bank_id: str, second_id: str, second_text: str
) -> None:
    first, second = (
        format_notification(format_entry(bank_id, "50", format_details("M1", text=text))).replace("S1", name)
        for name, text in [("N1", ""), (second_id, second_text)]
    )
    import_file(cooperative, first)
    assert import_file(cooperative, second + "\n") == {"unmatched": 5_000}
    decide_all(cooperative, "separate")
    assert [import_file(cooperative, text) for text in [first, second + "\n"]] == 2 * [{"already_imported": 5_000}]
    assert get_uncollected_minor(cooperative) == [10_000, 0]


def test_renumbered_entry_with_another_amount_blocks_no_file(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("1", "50", format_details("M1")))
    entries = [format_entry("1", "80", format_details("M1")), format_entry("2", "20", format_details("M2"))]
    assert import_entries(cooperative, *entries) == {"unmatched": 8_000, "credited": 2_000}


def test_undoing_a_payment_lets_in_the_file_that_contradicts_it(cooperative: Cooperative) -> None:
    import_entries(cooperative, PAYMENT)
    text = format_statement(format_entry("B1", "80", format_details("M1")))
    assert "undo that" in cooperative.get_office_error("bank", "import", cooperative.write_file("changed", text))
    cooperative.run_office("bank", "undo", format_id("B1"))
    assert import_file(cooperative, text) == {"unmatched": 8_000}


def test_holds_the_items_of_a_batch_that_a_clerk_has_split(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "100", format_element("Btch/NbOfTxs", "3")))
    part = cooperative.run_office("bank", "split", format_id("B1"), "--amount-minor=7000")
    cooperative.run_office("bank", "assign", part["id"], "M1")
    items = format_item("M1", "30", "T1") + format_item("M1", "40", "T2") + format_item("M2", "30", "T3")
    text = format_notification(format_entry("B1", "100", items))
    assert import_file(cooperative, text) == {"unmatched": 10_000}
    assert "exceeds what is left" in cooperative.get_office_error("bank", "separate", format_id("T2"))
    cooperative.run_office("bank", "merge", format_id("T1"))
    cooperative.run_office("bank", "merge", format_id("T2"), "--into", part["id"])
    import_file(cooperative, text)
    cooperative.run_office("bank", "separate", format_id("T3"))
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([7_000, 3_000], [])
    assert get_balances(cooperative)["bank"] == 10_000


def test_payment_with_the_references_of_two_members_is_unmatched(cooperative: Cooperative) -> None:
    second = format_element("Strd/CdtrRefInf/Ref", format_reference("M2"))
    details = format_details("M1").replace("</RmtInf>", f"{second}</RmtInf>")
    assert import_entries(cooperative, format_entry("B1", "100", details)) == {"unmatched": 10_000}


def test_reference_in_groups_may_start_with_that_of_another_member(cooperative: Cooperative) -> None:
    cooperative.run_office("import-members", cooperative.write_file("more.csv", "member_id,name\n1002,A\n10023,B\n"))
    texts = [("B1", "50", "RF13 1002 3"), ("B2", "7", "RF13 1002 3 months")]
    entries = [format_entry(bank_id, amount, format_details(text=text)) for bank_id, amount, text in texts]
    assert import_entries(cooperative, *entries) == {"credited": 5_000, "unmatched": 700}
    assert cooperative.run_office("statement", "10023")["closing"]["uncollected_minor"] == 5_000


def test_ranks_the_named_payer_first_and_says_that_candidates_are_omitted(cooperative: Cooperative) -> None:
    entries = [format_entry(f"B{number}", "50", format_details(name=f"Surname{number}")) for number in range(60)]
    import_entries(cooperative, *entries)
    import_rows(cooperative, "50;Credit from Surname59;")
    rows = [row for page in "12" for row in cooperative.run_office("bank", "unmatched", "--page", page)["rows"]]
    [row] = [row for row in rows if row["state"] == "doubtful"]
    assert row["candidate_ids"].split()[0] == format_id("B59")
    assert "more than 48 others" in row["note"]


@pytest.mark.parametrize("step", [1, -1])
def test_bare_total_of_entries_that_another_file_lists_is_not_booked(cooperative: Cooperative, step: int) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    rows = [f"{BOOKING_DATE};{amount};{format_reference(member)}\n" for amount, member in [(40, "M1"), (60, "M2")]]
    total = format_statement(format_balances(0, 100), format_entry("B1", "100", format_element("Btch/NbOfTxs", "2")))
    for text in [f"date;amount;text\n{''.join(rows)}", total][::step]:
        import_file(cooperative, text)
    assert get_balances(cooperative) == {"bank": 10_000, "uncollected_credit": -10_000}
    cooperative.run_office("bank", "separate", format_id("B1"))
    import_file(cooperative, total)
    assert [row["state"] for row in list_unmatched(cooperative)] == ["unmatched"]
    cooperative.run_office("bank", "merge", format_id("B1"))
    assert get_balances(cooperative)["bank"] == 10_000


def format_page(number: int, is_last: bool, element: str, statement_id: str = "S1") -> str:
    """Return a page of a camt.053 with a payment of ten times `number`."""
    pagination = format_element(element, f"<PgNb>{number}</PgNb><LastPgInd>{str(is_last).lower()}</LastPgInd>")
    header = f"<MsgId>{statement_id}-{number}</MsgId><CreDtTm>{BOOKING_DATE}T02:00:0{number}+01:00</CreDtTm>"
    entry = format_entry(
        f"B{statement_id}{number}", f"{number}0", format_details("M1" if statement_id == "S1" else "M2")
    )
    header, entry = (header + pagination, entry) if element == "MsgPgntn" else (header, pagination + entry)
    return format_statement(entry).replace("<Stmt><Id>S1", f"<GrpHdr>{header}</GrpHdr><Stmt><Id>{statement_id}")


@pytest.mark.parametrize("element", ["MsgPgntn", "StmtPgntn"])
@pytest.mark.parametrize("numbers", [(1, 2, 3), (3, 1, 2), (2, 3, 1)])
def test_missing_page_fails_the_books_until_it_is_imported(
    cooperative: Cooperative, element: str, numbers: tuple[int, int, int]
) -> None:
    for number in 2 * numbers[:2]:
        path = cooperative.write_file("page.xml", format_page(number, number == 3, element))
        warnings = cooperative.run_office("bank", "import", path)["warnings"]
    assert f"page {numbers[2]} of the camt.053 S1" in warnings[0]
    assert "does not balance" in cooperative.get_office_error("close-period")
    import_file(cooperative, format_page(numbers[2], numbers[2] == 3, element))
    assert get_balances(cooperative)["bank"] == 6_000


def test_pages_of_a_message_need_share_no_id(cooperative: Cooperative) -> None:
    import_file(cooperative, format_page(1, False, "MsgPgntn"))
    import_file(cooperative, format_page(2, True, "MsgPgntn", "S2"))
    assert get_balances(cooperative)["bank"] == 3_000


def test_page_with_only_another_account_completes_its_own_message(cooperative: Cooperative) -> None:
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    import_file(cooperative, format_page(1, False, "MsgPgntn"))
    account = format_element("Acct/Id/IBAN", HOST_IBAN)
    page = format_page(2, True, "MsgPgntn", "S2").replace("<Ntry>", f"{account}<Ntry>")
    path = cooperative.write_file("other-message.xml", page)
    assert f"is about account={HOST_IBAN}" in cooperative.get_office_error("bank", "import", path)
    assert len(cooperative.run_office("bank", "balance")["differences"]) == 1
    assert import_file(cooperative, page.replace("<MsgId>S2-2", "<MsgId>S1-1")) == {}
    assert get_balances(cooperative)["bank"] == 1_000


def test_clerk_accepts_a_page_that_cannot_be_had(cooperative: Cooperative) -> None:
    for number, statement_id in [(1, "S1"), (1, "S2"), (2, "S2")]:
        import_file(cooperative, format_page(number, number == 2, "MsgPgntn", statement_id))
    assert len(cooperative.run_office("bank", "balance")["differences"]) == 1
    row = cooperative.run_office("bank", "accept-difference", str(BOOKING_DATE), "--reason=lost")
    assert get_balances(cooperative)["bank"] == 4_000
    cooperative.run_office("bank", "undo", row["id"])
    assert len(cooperative.run_office("bank", "balance")["differences"]) == 1
