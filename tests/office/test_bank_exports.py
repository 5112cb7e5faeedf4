"""CSV exports as banks write them: every row is booked rightly, or reported."""

import sqlite3
from contextlib import closing

import pytest
from bank_files import BOOKING_DATE, COOPERATIVE_IBAN, HOST_IBAN, PAYER_IBAN, format_reference
from bank_office import (
    confirm_mapping,
    get_import_error,
    get_list_error,
    get_uncollected_minor,
    import_file,
    import_rows,
    list_unmatched,
    save_mapping,
    suggest_mapping,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

REFERENCE = format_reference("M1")
QR_IBAN = "CH4431999123000889012"
MARKERS = [
    ("Soll/Haben", "S"),
    ("Soll/Haben", "?"),
    ("", "S"),
    ("Type", "DR"),
    ("Art", "Lastschrift"),
    ("Art", "SEPA-Lastschrift"),
    ("State", "REVERTED"),
    ("State", "Canceled"),
    ("Buchungsstatus", "in Arbeit"),
    ("Status", "To be paid"),
    ("Status", "Wird ausgeführt"),
    ("Status", "Refund completed"),
    ("Status", "Paid back"),
    ("Info", "Umsatz vorgemerkt"),
    ("Info", "nicht gebucht"),
    ("Pending", "true"),
    ("Waehrung", "EUR"),
    ("Whrg.", "EUR"),
    ("Unit", "€"),
]
CONFIRMATIONS = [
    ("Soll/Haben", "H"),
    ("Info", "Umsatz gebucht"),
    ("State", "COMPLETED"),
    ("Status", "Payment received"),
    ("State", "GR"),
    ("Whrg.", "Fr."),
    ("Original currency", "EUR"),
    ("Title", "Dr."),
]


def test_refuses_a_credit_that_another_column_contradicts(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    for title, value in MARKERS:
        expected = f'column {title or "without a title"}: value "{value}"'
        export = f"date;amount;text;{title}\n{BOOKING_DATE};50;{REFERENCE};{value}\n"
        assert expected in get_import_error(cooperative, export)
        assert expected in get_list_error(cooperative, f"reference;member_id;amount;{title}\nA;M1;50;{value}\n")
    assert "column of €" in get_list_error(cooperative, "reference;member_id;Amount (€)\nA;M1;50\n")
    assert get_uncollected_minor(cooperative) == [0, 0]


def test_suggestion_books_no_marked_row(cooperative: Cooperative) -> None:
    for title, value in MARKERS:
        confirm_mapping(cooperative, "local", {"date_column": "date", "amount_column": "amount", "text_column": "text"})
        suggestion = suggest_mapping(cooperative, f"date;amount;text;{title}\n{BOOKING_DATE};50;{REFERENCE};{value}\n")
        is_currency = suggestion.get("currency_column") == title
        assert is_currency or suggestion["values"][title or "column 4"][value] != "booked"


@pytest.mark.parametrize(
    ("title", "paid_text", "marked_text"),
    [
        ("Af Bij", "Bij", "Af"),
        ("+/-", "+", "-"),
        ("Zahlung", "erhalten", "gemahnt"),
        ("Statut", "Exécuté", "En attente"),
        ("Erhalten am", "2020-01-05", ""),
        ("Quittung", "Nr. {index}", ""),
        ("Valuta", "2020-01-05", ""),
        ("Annullato il", "", "2020-01-05"),
        ("Rückerstattet", "0.00", "20.00"),
        ("Refund status", "Failed", "Completed"),
        ("Info", "Umsatz gebucht", "Umsatz angekündigt"),
        ("Bemerkung", "Danke {index}", "bar zurückbezahlt"),
    ],
)
def test_accepted_suggestion_credits_no_marked_row(
    cooperative: Cooperative, title: str, paid_text: str, marked_text: str
) -> None:
    texts = [*(paid_text.format(index=index) for index in range(120)), marked_text]
    export = f"date;amount;text;{title}\n"
    export += "".join(f"{BOOKING_DATE};{1 + index};{REFERENCE};{text}\n" for index, text in enumerate(texts))
    confirm_mapping(cooperative, "local", suggest_mapping(cooperative, export))
    assert "is not classified" in get_import_error(cooperative, export)
    payment_list = f"reference;member_id;amount;{title}\n"
    payment_list += "".join(f"R{index};M1;5;{text}\n" for index, text in enumerate(texts))
    confirm_mapping(cooperative, "list", suggest_mapping(cooperative, payment_list))
    assert "is not classified" in get_list_error(cooperative, payment_list)
    assert get_uncollected_minor(cooperative) == [0, 0]


def test_word_that_seems_to_confirm_a_credit_waits_until_it_is_classified(cooperative: Cooperative) -> None:
    for index, (title, value) in enumerate(CONFIRMATIONS):
        export = f"date;amount;text;{title}\n{BOOKING_DATE};{10 + index};{REFERENCE};{value}\n"
        save_mapping(cooperative, "date", "amount", "text")
        assert f'column {title}: value "{value}" is not classified' in get_import_error(cooperative, export)
        save_mapping(cooperative, "date", "amount", "text", values={title: {value: "booked"}})
        assert import_file(cooperative, export) == {"credited": 1_000 + 100 * index}


@pytest.mark.parametrize(("title", "value"), CONFIRMATIONS)
def test_word_that_seems_to_confirm_a_listed_payment_waits_until_it_is_classified(
    cooperative: Cooperative, title: str, value: str
) -> None:
    payment_list = f"reference;member_id;amount;{title}\nA;M2;7;{value}\n"
    assert f'column {title}: value "{value}" is not classified' in get_list_error(cooperative, payment_list)
    assert get_uncollected_minor(cooperative) == [0, 0]
    mapping = suggest_mapping(cooperative, payment_list) | {"currency_column": None}
    confirm_mapping(cooperative, "list", mapping | {"values": {title: {value: "booked"}}})
    cooperative.import_payments(payment_list)
    assert get_uncollected_minor(cooperative) == [0, 700]


def test_negative_amount_does_not_hide_unsigned_debits(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    export = f"date;amount;text;code\n{BOOKING_DATE};40;{REFERENCE};S\n{BOOKING_DATE};-2;Fee;S\n"
    assert 'column code: value "S"' in get_import_error(cooperative, f"{export}{BOOKING_DATE};30;{REFERENCE};H\n")
    assert get_uncollected_minor(cooperative) == [0, 0]


def test_refuses_a_year_of_two_digits_under_a_format_of_four(cooperative: Cooperative) -> None:
    mapping = 'date_column = "date"\namount_column = "amount"\ndate_format = "%d.%m.%Y"\n'
    cooperative.run_office("bank", "save-mapping", "local", cooperative.write_file("mapping.toml", mapping))
    assert "does not match date_format" in get_import_error(cooperative, "date;amount\n07.01.27;50\n")


@pytest.mark.parametrize("row", ["07.01.27;50;Rent;Umsatz gebucht", "31.02.2027;50;total;", f";50;total {REFERENCE};"])
def test_payment_with_an_invalid_date_is_no_sum(cooperative: Cooperative, row: str) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    assert "row 2, column date" in get_import_error(cooperative, f"date;amount;text;Info\n{row}\n")


@pytest.mark.parametrize("rows", ["\nDisclaimer:\nOhne Gewähr, 2027.", ";;Dorfweg 1 CHF 50.00;\n", ";;Inn;-20.00\n"])
def test_skips_footers_and_detail_rows(cooperative: Cooperative, rows: str) -> None:
    save_mapping(cooperative, "date", "amount", "text", ignored_columns=["Einzelbetrag"])
    path = cooperative.write_file("bank.csv", f"date;amount;text;Einzelbetrag\n{BOOKING_DATE};50;{REFERENCE};\n{rows}")
    summary = cooperative.run_office("bank", "import", path)
    assert summary["credited"]["amount_minor"] == 5_000
    assert "neither a date nor an amount" in summary["warnings"][0]


@pytest.mark.parametrize("last_field", ["", ";other"])
def test_refuses_a_download_that_ends_within_an_amount(cooperative: Cooperative, last_field: str) -> None:
    save_mapping(cooperative, "date", "amount", "text", ignored_columns=["other"])
    text = f"date;text;amount{last_field}\n{BOOKING_DATE};Fee;-5.00{last_field}\n{BOOKING_DATE};{REFERENCE};15"
    assert "may be truncated" in get_import_error(cooperative, text)
    assert import_file(cooperative, f"{text}0.00{last_field}")["credited"] == 15_000
    assert "may be truncated" in get_list_error(cooperative, "reference,member_id,amount,date\nA,M1,15")


def test_refuses_the_export_of_another_account(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", account_column="IBAN")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    text = f"IBAN;date;amount;text\n{COOPERATIVE_IBAN};{BOOKING_DATE};50;{REFERENCE}\n"
    assert f"is about account={HOST_IBAN}" in get_import_error(cooperative, text.replace(COOPERATIVE_IBAN, HOST_IBAN))
    assert import_file(cooperative, text) == {"credited": 5_000}


def test_signed_export_may_have_a_credit_that_undoes_a_debit(cooperative: Cooperative) -> None:
    classes = {"Lastschrift": "debit", "Storno Lastschrift": "booked"}
    save_mapping(cooperative, "date", "amount", "text", values={"Art": classes})
    rows = "".join(f"{BOOKING_DATE};{row}\n" for row in ["-9;Power;Lastschrift", "9;Power;Storno Lastschrift"])
    assert import_file(cooperative, f"date;amount;text;Art\n{rows}") == {"outgoing": -900, "unmatched": 900}


def test_row_that_an_earlier_release_has_dated_in_utc_is_known(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "id")
    text = f"date;amount;text;id\n2020-03-31T22:30:00Z;50;{REFERENCE};T1\n"
    executable = cooperative.executable
    cooperative.wrap_executable("export TZ=UTC")
    import_file(cooperative, text)
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database, database:
        database.execute("UPDATE bank_reports SET has_utc_date = 1")
    cooperative.executable = executable
    cooperative.wrap_executable("export TZ=Europe/Zurich")
    assert import_file(cooperative, text + "\n") == {"already_imported": 5_000}


def test_filtered_export_neither_fails_nor_proves_a_balance(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", is_filtered=True)
    rows = "".join(f"{BOOKING_DATE};{amount};{REFERENCE};{balance}\n" for amount, balance in [(50, 150), (20, 165)])
    assert import_file(cooperative, f"date;amount;text;Saldo\n{rows}") == {"credited": 7_000}
    assert "no statement with balances" in cooperative.get_office_error("bank", "balance")
    cooperative.run_office("close-period")


def test_undeclared_export_of_only_the_credits_blocks_the_close_until_the_whole_export(
    cooperative: Cooperative,
) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    rows = [f"{BOOKING_DATE};{row}\n" for row in [f"50;{REFERENCE};150", "-5;Fee;145", f"20;{REFERENCE};165"]]
    assert import_file(cooperative, f"date;amount;text;Saldo\n{rows[0]}{rows[2]}") == {"credited": 7_000}
    assert [row["amount_minor"] for row in cooperative.run_office("bank", "balance")["differences"]] == [-500]
    assert "period=1 does not balance" in cooperative.get_office_error("close-period")
    summary = import_file(cooperative, "date;amount;text;Saldo\n" + "".join(rows))
    assert summary == {"already_imported": 7_000, "outgoing": -500}
    assert cooperative.run_office("bank", "balance")["differences"] == []
    cooperative.run_office("close-period")


def test_tables_of_the_bank_can_be_saved(cooperative: Cooperative) -> None:
    import_rows(cooperative, "7;Unknown payer;")
    for command, expected in [("references", f"M1,{REFERENCE}"), ("unmatched", "Unknown payer")]:
        cooperative.run_office("bank", command, "--csv=table.csv")
        assert expected in (cooperative.directory / "table.csv").read_text()


def test_saved_table_has_all_pages(cooperative: Cooperative) -> None:
    import_rows(cooperative, *(f"{amount};Unknown payer;" for amount in range(1, 121)))
    for command in ["transactions", "unmatched"]:
        assert len(cooperative.run_office("bank", command, "--csv=table.csv")["rows"]) == 50
        assert len(set((cooperative.directory / "table.csv").read_text().splitlines())) == 121


@pytest.mark.parametrize(("keys", "classes"), [(["debit"], "CDCD"), ([], "ACDB")])
def test_column_of_classes_is_no_direction(cooperative: Cooperative, keys: list[str], classes: str) -> None:
    save_mapping(cooperative, "date", "amount", "text", *keys, ignored_columns=["class", "debit"])
    rows = "".join(f"{BOOKING_DATE};{10 + index};;{REFERENCE};{letter}\n" for index, letter in enumerate(classes))
    export = f"date;amount;debit;text;class\n{rows}{BOOKING_DATE};-2;;Fee;\n"
    assert import_file(cooperative, export) == {"credited": 4_600, "outgoing": -200}


@pytest.mark.parametrize("letter", ["A", "F"])
def test_one_other_letter_does_not_hide_unsigned_debits(cooperative: Cooperative, letter: str) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    rows = [f"40;{REFERENCE};C", f"25;{REFERENCE};D", f"-3;Fee;{letter}"]
    export = "date;amount;text;type\n" + "".join(f"{BOOKING_DATE};{row}\n" for row in rows)
    assert 'column type: value "D"' in get_import_error(cooperative, export)


@pytest.mark.parametrize("letters", ["ACD", "DCA"])
def test_direction_column_with_the_values_a_c_and_d_is_refused(cooperative: Cooperative, letters: str) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    rows = "".join(f"{BOOKING_DATE};{10 + index};{REFERENCE};{letter}\n" for index, letter in enumerate(letters))
    # The signed fee leaves only the letters to show that `D` is a debit.
    export = f"date;amount;text;class\n{rows}{BOOKING_DATE};-2;Fee;\n"
    assert 'column class: value "D"' in get_import_error(cooperative, export)
    assert cooperative.run_office("bank", "transactions")["rows"] == []


def test_export_of_only_the_credits_cannot_hide_a_reversal(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    rows = [
        f"{BOOKING_DATE};{amount};{REFERENCE};{balance}\n" for amount, balance in [(50, 150), (-50, 100), (20, 120)]
    ]
    import_file(cooperative, f"date;amount;text;Saldo\n{rows[0]}{rows[2]}")
    [difference] = cooperative.run_office("bank", "balance")["differences"]
    assert difference["amount_minor"] == -5_000


@pytest.mark.parametrize(
    ("title", "paid_text", "unpaid_text"),
    [
        ("status", "paid", ""),
        ("D/C", "C", ""),
        ("paid", "x", ""),
        ("paid", "2020-01-05", ""),
        ("paid", "1", "0"),
        ("bezahlt", "ja", "offen"),
        ("bezahlt", "ja", "gemahnt"),
        ("cancelled", "0", "1"),
        ("paid", "1.0", "0.0"),
        ("paid", "2020-01-05", "-"),
        ("paid", "✓", "✗"),
        ("paid", "✓", "☒"),
        ("paid", "x", "n/a"),
        ("paid", "2020-01-05", "NULL"),
        ("paid", "2020-01-05", "1900-01-01"),
        ("paid", "05.01.20", "00.00.00"),
        ("paid", "CHF 7.00", "CHF 0.00"),
        ("code", "1", "2"),
        ("remark", "Thank you", "Refund issued"),
        ("cancelled", "0000-00-00", "2020-01-05"),
        ("bezahlt am", "05.01.2020", ""),
        ("payé", "oui", "non"),
        ("cancelled", "", "2020-01-05"),
        ("refunded", "0.00", "20.00"),
    ],
)
def test_refuses_a_row_that_lacks_the_confirmation_of_the_others(
    cooperative: Cooperative, title: str, paid_text: str, unpaid_text: str
) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    list_header, export_header = f"reference;member_id;amount;{title}\n", f"date;amount;text;{title}\n"
    error = get_list_error(cooperative, f"{list_header}A;M1;20;{unpaid_text}\nB;M2;7;{paid_text}\n")
    assert f"row 2, column {title}" in error
    rows = [f"{BOOKING_DATE};{amount};{REFERENCE};{text}\n" for amount, text in [(20, unpaid_text), (50, paid_text)]]
    assert f"row 2, column {title}" in get_import_error(cooperative, export_header + "".join(rows))
    # The treasurer confirms a sample that has only the paid row.
    for name, sample in [("list", f"{list_header}B;M2;7;{paid_text}\n"), ("local", export_header + rows[1])]:
        mapping = suggest_mapping(cooperative, sample)
        classes = dict.fromkeys(mapping.get("values", {}).get(title, {}), "booked")
        confirm_mapping(cooperative, name, mapping | {"values": {title: classes}})
    assert f"row 2, column {title}" in get_list_error(cooperative, f"{list_header}A;M1;20;{unpaid_text}\n")
    assert f"row 2, column {title}" in get_import_error(cooperative, export_header + "".join(rows))
    cooperative.import_payments(f"{list_header}B;M2;7;{paid_text}\n")
    import_file(cooperative, export_header + rows[1])
    assert get_uncollected_minor(cooperative) == [5_000, 700]


def test_status_of_only_the_debits_refuses_no_credit(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", values={"Status": {"Executed": "booked", "": "booked"}})
    export = f"date;amount;text;Status\n{BOOKING_DATE};-9;Power;Executed\n{BOOKING_DATE};50;{REFERENCE};\n"
    assert import_file(cooperative, export) == {"credited": 5_000, "outgoing": -900}


def test_refund_is_refused_in_a_list_but_not_in_an_export(cooperative: Cooperative) -> None:
    for word in ["Refund", "Reversal", "Payout", "Rückerstattung", "Rückzahlung", "Remboursement", "Rimborso"]:
        text = f"reference;member_id;amount;type\nA;M1;50;Payment\nB;M2;20;{word}\n"
        assert f'column type: value "{word}"' in get_list_error(cooperative, text)
    save_mapping(cooperative, "date", "amount", "text", values={"type": {"Refund": "booked"}})
    assert import_file(cooperative, f"date;amount;text;type\n{BOOKING_DATE};9;Power;Refund\n") == {"unmatched": 900}


@pytest.mark.parametrize("template", ["IBAN:;{};\n", "Konto: {} / Verein, CHF\nQR-IBAN;" + QR_IBAN + "\n\n"])
def test_refuses_an_export_whose_title_rows_name_another_account(cooperative: Cooperative, template: str) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    table = f"date;amount;text\n{BOOKING_DATE};50;{REFERENCE}\n"
    other_export = template.format("CH56 0483 5012 3456 7800 9") + table
    assert f"is about account={HOST_IBAN}" in get_import_error(cooperative, other_export)
    assert import_file(cooperative, template.format(COOPERATIVE_IBAN) + table) == {"credited": 5_000}


def test_qr_iban_alone_refuses_no_export(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    cooperative.run_office("bank", "set-account", QR_IBAN, "--qr")
    export = f"IBAN:;{COOPERATIVE_IBAN}\ndate;amount;text\n{BOOKING_DATE};50;{REFERENCE}\n"
    assert import_file(cooperative, export) == {"credited": 5_000}


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_saved_first", [False, True])
def test_reference_that_a_spreadsheet_has_rounded_makes_no_second_payment(
    cooperative: Cooperative, has_ids: bool, is_saved_first: bool
) -> None:
    save_mapping(
        cooperative, "date", "amount", "reference", "iban", *(["id"] if has_ids else []), ignored_columns=["id"]
    )
    cooperative.run_office("bank", "set-account", PAYER_IBAN, "--member=M1")
    template = f"date;amount;iban;id;reference\n{BOOKING_DATE};50;{PAYER_IBAN};ZV4711;{{}}\n"
    references = ["000000513019482736451928374", "513019482736451000000"]
    for reference in reversed(references) if is_saved_first else references:
        import_file(cooperative, template.format(reference))
    assert "scientific notation" in get_import_error(cooperative, template.format("5.13019E+20"))
    assert (get_uncollected_minor(cooperative), len(list_unmatched(cooperative))) == ([5_000, 0], 0 if has_ids else 1)


@pytest.mark.parametrize(
    "saved_reference", ["513019482736451000000.00", "513'019'482'736'451'000'000,00", "5.13019482736451e20"]
)
def test_reference_in_a_number_format_makes_no_second_payment(cooperative: Cooperative, saved_reference: str) -> None:
    save_mapping(cooperative, "date", "amount", "reference", "iban", "id")
    cooperative.run_office("bank", "set-account", PAYER_IBAN, "--member=M1")
    for reference in ["000000513019482736451928374", saved_reference]:
        import_file(cooperative, f"date;amount;iban;id;reference\n{BOOKING_DATE};50;{PAYER_IBAN};ZV4711;{reference}\n")
    assert get_uncollected_minor(cooperative) == [5_000, 0]


@pytest.mark.parametrize(
    "cells",
    [
        ("note", "", "Rückzahlung Schuld"),
        ("bank", "Raiffeisen", "Payout Stripe"),
        ("paid", "x", "TWINT"),
        ("paid", "x", "05.01.2020"),
        ("reconciled", "x", ""),
        ("payout", "1", "2"),
        ("newsletter_status", "ok", ""),
    ],
)
def test_imports_a_list_whose_other_column_marks_no_row(cooperative: Cooperative, cells: tuple[str, str, str]) -> None:
    confirm_mapping(cooperative, "list", {"is_payment_list": True, "ignored_columns": [cells[0]]})
    cooperative.import_payments("reference;member_id;amount;{}\nA;M1;50;{}\nB;M2;7;{}\n".format(*cells))
    assert get_uncollected_minor(cooperative) == [5_000, 700]


def test_iban_of_a_search_filter_is_not_the_exported_account(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "iban")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    export = f"Suchbegriff;{PAYER_IBAN}\ndate;amount;text;iban\n{BOOKING_DATE};50;{REFERENCE};{PAYER_IBAN}\n"
    assert f"is about account={PAYER_IBAN}" in get_import_error(cooperative, export)
    confirm_mapping(cooperative, "local", suggest_mapping(cooperative, export))
    assert import_file(cooperative, export) == {"credited": 5_000}
    assert f"is about account={PAYER_IBAN}" in get_import_error(
        cooperative, export.replace("Suchbegriff", "Filterkonto")
    )


def test_iban_of_another_account_is_no_search_filter(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "iban")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    export = f"Konto;{PAYER_IBAN}\ndate;amount;text;iban\n{BOOKING_DATE};50;{REFERENCE};{PAYER_IBAN}\n"
    with pytest.raises(AssertionError, match=PAYER_IBAN):
        import_file(cooperative, export)
    assert get_uncollected_minor(cooperative) == [0, 0]


@pytest.mark.parametrize("title", ["action", "operation", "Transaction", "Buchung"])
def test_list_refuses_a_refund_phrase_in_a_column_of_kinds(cooperative: Cooperative, title: str) -> None:
    with pytest.raises(AssertionError, match="Partial refund"):
        cooperative.import_payments(f"reference;member_id;amount;{title}\nA;M1;50;Card\nB;M2;7;Partial refund\n")
    assert get_uncollected_minor(cooperative) == [0, 0]


def test_debit_may_have_a_reference_in_scientific_notation(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "reference")
    assert import_file(cooperative, f"date;amount;reference\n{BOOKING_DATE};-9;2.1E+26\n") == {"outgoing": -900}


@pytest.mark.parametrize("title", ["Währung:;EUR", "Umsätze in €", "Kontowährung;Euro", "Currency: TRY"])
def test_refuses_a_file_whose_title_rows_name_another_currency(cooperative: Cooperative, title: str) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    table = f"date;amount;text\n{BOOKING_DATE};50;{REFERENCE}\n"
    assert "but the currency is CHF" in get_import_error(cooperative, f"{title}\n{table}")
    assert "but the currency is CHF" in get_list_error(cooperative, f"{title}\nreference;member_id;amount\nA;M1;50\n")
    assert get_uncollected_minor(cooperative) == [0, 0]
    assert import_file(cooperative, f"Währung:;CHF\n{table}") == {"credited": 5_000}


def test_currency_column_overrides_the_title_rows(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "currency")
    rows = f"{BOOKING_DATE};50;{REFERENCE};CHF\n{BOOKING_DATE};7;{REFERENCE};EUR\n"
    assert import_file(cooperative, f"Accounts: CHF EUR\ndate;amount;text;currency\n{rows}") == {"credited": 5_000}
