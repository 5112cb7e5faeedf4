"""A CSV file is read only as its confirmed mapping says, and whatever that does not classify waits."""

import sqlite3
import zipfile
from contextlib import closing
from datetime import timedelta
from typing import Any

import pytest
from bank_files import BOOKING_DATE, COOPERATIVE_IBAN, HOST_IBAN, format_reference
from bank_office import (
    confirm_mapping,
    get_balances,
    get_import_error,
    get_list_error,
    get_uncollected_minor,
    import_file,
    list_unmatched,
    save_mapping,
    suggest_mapping,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]

FIRST, SECOND = map(format_reference, ["M1", "M2"])
SWISS_DATE = f"{BOOKING_DATE:%d.%m.%Y}"
# What release 0.4.0 computes for the mapping `local` of the columns date, amount and text.
LEGACY_MAPPING_DIGEST = "134269a2c8e575b56c4a"
BATCH_HEADER = "date;amount;detail_amount;id;text\n"
LAYOUTS = {
    "footer": f'\ufeffDatum von:;="{SWISS_DATE}"\n\n'
    "Datum;Bewegungstyp;Avisierungstext;Gutschrift in CHF;Lastschrift in CHF;Label;Kategorie\n\n"
    f"{SWISS_DATE};Buchung;GUTSCHRIFT {FIRST};40;;;Einkommen\n\nDisclaimer:\nOhne Gewähr.\n",
    "own_account_and_details": "IBAN;Booked At;Text;Credit/Debit Amount;Balance;Valuta Date\n"
    f"{COOPERATIVE_IBAN};{BOOKING_DATE} 00:00:00.0;Gutschrift;40;140;{BOOKING_DATE} 00:00:00.0\n"
    f";;{FIRST} CHF 40.00;;;\n"
    "Disclaimer:\nOhne Gewähr.\n",
    "collective_order": "Buchungsdatum;Währung;Belastung;Gutschrift;Einzelbetrag;Saldo;Transaktions-Nr.;Beschreibung1\n"
    f"{BOOKING_DATE};CHF;;40.00;;140.00;T2;{FIRST}\n{BOOKING_DATE};CHF;-9.00;;;100.00;T1;Sammelauftrag\n"
    ";CHF;;;-5.00;;T1;Dairy\n;CHF;;;-4.00;;T1;Inn\n",
    "fee_column": "Completed Date,Description,Amount,Fee,Currency,State,Balance\n"
    f"{BOOKING_DATE} 09:00:00,{FIRST},40.00,0.50,CHF,COMPLETED,139.50\n"
    f"{BOOKING_DATE} 10:00:00,Monthly plan,0.00,9.99,CHF,COMPLETED,129.51\n",
    "status_phrase": "Buchungstag;Valutadatum;Verwendungszweck;BIC (SWIFT-Code);Betrag;Waehrung;Info\n"
    f"{SWISS_DATE};{SWISS_DATE};{FIRST};COBADEFF;40,00;CHF;Umsatz gebucht\n"
    f"{SWISS_DATE};{SWISS_DATE};{SECOND};COBADEFF;7,00;CHF;Umsatz vorgemerkt\n",
    "negative_fees": "Datum,Status,Brutto,Gebühr,Hinweis,Saldo\n"
    f'{SWISS_DATE},Abgeschlossen,"40,00","-1,50",{FIRST},"138,50"\n'
    f'{SWISS_DATE},Abgeschlossen,"-8,00","0,00",Shop,"130,50"\n',
    "dated_direction": "Gutschrift / Belastung;Datum;Mitteilung / Referenz;Betrag\n"
    f"Gutschrift per {SWISS_DATE};{SWISS_DATE};{FIRST};40.00\nBelastung per {SWISS_DATE};{SWISS_DATE};Miete;-15.00\n",
    "total_row": f"Datum;Text;Betrag\n{BOOKING_DATE:%d.%m.%y};{FIRST};40\nUmsatz Januar;;40\n",
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_suggested_mapping_reads_an_export_once_it_is_confirmed(cooperative: Cooperative, layout: str) -> None:
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    mapping = suggest_mapping(cooperative, LAYOUTS[layout])
    assert "needs a saved CSV mapping" in get_import_error(cooperative, LAYOUTS[layout])
    confirm_mapping(cooperative, "local", mapping)
    summary = cooperative.run_office("bank", "import", "bank.csv")
    assert all("is skipped" in warning for warning in summary["warnings"])
    assert (get_uncollected_minor(cooperative), list_unmatched(cooperative)) == ([4_000, 0], [])
    assert cooperative.run_office("reconcile")["is_balanced"]
    assert get_balances(cooperative)["bank"] == 4_000
    assert set(import_file(cooperative, LAYOUTS[layout])) == {"already_imported"}


def test_suggestion_extends_the_saved_mapping_that_fits_the_file_of_an_archive(cooperative: Cooperative) -> None:
    confirm_mapping(cooperative, "another", {"date_column": "Datum", "amount_column": "Betrag"})
    save_mapping(cooperative, "date", "amount", "text")
    with zipfile.ZipFile(cooperative.directory / "bank.zip", "w") as archive:
        archive.writestr("first.csv", f"date;amount;text\n{BOOKING_DATE};4;{FIRST}\n")
        archive.writestr("second.csv", f"date;amount;text;Status\n{BOOKING_DATE};5;{FIRST};Pending\n")
    suggestion = cooperative.run_office("bank", "suggest-mapping", "bank.zip")
    assert (suggestion["name"], suggestion["mapping"]["values"]) == ("local", {"Status": {"Pending": "skipped"}})


def test_refunded_fee_is_no_members_payment(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "fee", has_negative_fees=True)
    assert import_file(cooperative, f"date;amount;text;fee\n{BOOKING_DATE};0;{FIRST};0.20\n") == {"unmatched": 20}


def test_status_of_an_address_does_not_refuse_an_export(cooperative: Cooperative) -> None:
    save_mapping(
        cooperative, "date", "amount", "text", "status", booked_value="Done", ignored_columns=["Adress-Status"]
    )
    export = f"date,amount,text,status,Adress-Status\n{BOOKING_DATE},40,{FIRST},Done,Nicht bestätigt\n"
    assert import_file(cooperative, export) == {"credited": 4_000}


def test_direction_may_name_a_date(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text", "direction", credit_value="Gutschrift", debit_value="Belastung")
    export = "date;amount;text;direction\n"
    for age_days, row in enumerate([f"40;{FIRST};Gutschrift", "15;Rent;Belastung", f"60;{SECOND};Gutschrift"]):
        date = f"{BOOKING_DATE - timedelta(age_days):%d.%m.%Y}"
        export += f"{date};{row} per {date}\n"
    assert "is not classified" in get_import_error(cooperative, export.replace("t per", "t storniert"))
    assert import_file(cooperative, export) == {"credited": 10_000, "outgoing": -1_500}


def test_pending_row_is_credited_once_when_it_is_booked(cooperative: Cooperative) -> None:
    classes = {"Umsatz vorgemerkt": "skipped", "Umsatz gebucht": "booked"}
    save_mapping(cooperative, "date", "amount", "text", values={"Info": classes})
    for age_days, value, expected in [(1, "vorgemerkt", {}), (0, "gebucht", {"credited": 5_000})]:
        export = f"date;amount;text;Info\n{BOOKING_DATE - timedelta(age_days)};50;{FIRST};Umsatz {value}\n"
        assert import_file(cooperative, export) == expected
    assert "has no column Info" in get_import_error(cooperative, f"date;amount;text\n{BOOKING_DATE};7;{FIRST}\n")


def format_batch(*details: str) -> str:
    return f"{BATCH_HEADER}{BOOKING_DATE};100;;B17;{FIRST}\n" + "".join(f";;{detail}\n" for detail in details)


@pytest.mark.parametrize(
    ("details", "expected_minor"),
    [
        ([f"40;B17;{FIRST}", f"60;B17;{SECOND}"], [4_000, 6_000]),
        ([f"40;;{FIRST}", "35;;Unknown"], [4_000, 0]),
        ([f"60;B17;{SECOND}"], [0, 6_000]),
        ([f"100;B17;{SECOND}"], [0, 0]),
        ([f"70;B17;{FIRST}", f"60;B17;{SECOND}"], [0, 0]),
        ([";;Ann", ";;Bob"], [0, 0]),
    ],
)
def test_total_of_a_batch_is_not_credited_to_the_member_whom_it_names(
    cooperative: Cooperative, details: list[str], expected_minor: list[int]
) -> None:
    save_mapping(cooperative, "date", "amount", "id", "text", "detail_amount")
    for _ in range(2):
        import_file(cooperative, format_batch(*details))
        assert (get_uncollected_minor(cooperative), get_balances(cooperative)["bank"]) == (expected_minor, 10_000)


def test_batch_waits_until_the_mapping_names_its_amounts(cooperative: Cooperative) -> None:
    export = format_batch(f"40;B17;{FIRST}", f"60;B17;{SECOND}")
    save_mapping(cooperative, "date", "amount", "id", "text", ignored_columns=["detail_amount"])
    assert import_file(cooperative, export) == {"unmatched": 10_000}
    save_mapping(cooperative, "date", "amount", "id", "text", "detail_amount")
    assert import_file(cooperative, export) == {"credited": 10_000}
    assert get_balances(cooperative) == {"bank": 10_000, "uncollected_credit": -10_000}


def test_items_of_a_total_that_was_credited_whole_are_not_credited_again(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "id", "text", "detail_amount")
    import_file(cooperative, format_batch())
    assert import_file(cooperative, format_batch(f"40;B17;{FIRST}", f"60;B17;{SECOND}")) == {"already_imported": 10_000}


def test_row_that_was_a_batch_is_booked_once_after_its_class_has_changed(cooperative: Cooperative) -> None:
    for value_class, expected in [("batch", "unmatched"), ("booked", "already_imported")]:
        save_mapping(cooperative, "date", "amount", "text", values={"kind": {"Sammler": value_class}})
        assert import_file(cooperative, f"date;amount;text;kind\n{BOOKING_DATE};9;{FIRST};Sammler\n") == {expected: 900}


def test_file_stays_known_after_a_mapping_of_an_earlier_release_is_completed(cooperative: Cooperative) -> None:
    export = f"date;amount;text;Währung;Category\n{BOOKING_DATE};50;{FIRST};CHF;Transfer\n"
    save_mapping(cooperative, "date", "amount", "text", ignored_columns=["Währung", "Category"])
    import_file(cooperative, export)
    save_mapping(cooperative, "date", "amount", "text")
    # Release 0.4.0 ended a report's digest with that of the mapping's JSON, and stored no other.
    with closing(sqlite3.connect(cooperative.directory / "office/treasury/treasury.sqlite")) as database, database:
        database.execute("UPDATE bank_mappings SET digest = NULL")
        database.execute("UPDATE bank_reports SET digest = substr(digest, 1, 20) || ?", [LEGACY_MAPPING_DIGEST])
    assert "is not classified" in get_import_error(cooperative, export)
    confirm_mapping(cooperative, "local", suggest_mapping(cooperative, export))
    assert import_file(cooperative, export) == {"already_imported": 5_000}


def test_refuses_an_export_of_another_account_than_its_mapping_declares(cooperative: Cooperative) -> None:
    export = f"date;amount;text\n{BOOKING_DATE};50;{FIRST}\n"
    save_mapping(cooperative, "date", "amount", "text", account=HOST_IBAN)
    assert "the mapping is for" in get_import_error(cooperative, f"Konto;{COOPERATIVE_IBAN}\n{export}")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    assert f"is about account={HOST_IBAN}" in get_import_error(cooperative, export)


def test_only_a_column_with_many_values_is_suggested_as_free_text(cooperative: Cooperative) -> None:
    for row_count, expected in [(1, None), (30, ["remark"])]:
        rows = "".join(f"{BOOKING_DATE};5;text {index}\n" for index in range(row_count))
        assert suggest_mapping(cooperative, f"date;amount;remark\n{rows}").get("ignored_columns") == expected


def test_list_with_only_the_documented_columns_needs_no_mapping(cooperative: Cooperative) -> None:
    header = "reference,member_id,amount,transaction_id,date,currency,direction,status,\n"
    cooperative.import_payments(f"{header}A,M1,50,T1,{BOOKING_DATE},CHF,CRDT,Booked,\n")
    cooperative.import_payments(f"{header}B,M2,7,T2,,,,,\n")
    assert "row 3: is a total row" in get_list_error(cooperative, f"{header}C,M2,9,T3,,,,paid,\nTotal,,9,,,,,,\n")
    assert 'value "open" is not classified' in get_list_error(cooperative, f"{header}C,M2,9,T3,,,,open,\n")
    assert get_uncollected_minor(cooperative) == [5_000, 700]


def test_each_list_format_has_its_own_mapping(cooperative: Cooperative) -> None:
    save_mapping(cooperative, "date", "amount", "text")
    shop = "reference,member_id,amount,type\nA,M1,50,Card\nB,M1,20,Refund issued\n"
    mapping: dict[str, Any] = {
        "is_payment_list": True,
        "values": {"type": {"Card": "booked", "Refund issued": "skipped"}},
    }
    confirm_mapping(cooperative, "shop", mapping)
    confirm_mapping(cooperative, "club", {"is_payment_list": True, "ignored_columns": ["type", "name"]})
    summary = cooperative.import_payments(shop)
    assert (summary["unchanged_count"], summary["skipped_rows"]) == (0, [[3, 'its column type has "Refund issued"']])
    cooperative.import_payments("reference,member_id,amount,type,name\nC,M2,7,Junior,Bob\n")
    assert 'value "Voucher" is not classified' in get_list_error(cooperative, f"{shop}D,M2,1,Voucher\n")
    with pytest.raises(AssertionError, match="name=shop"):
        confirm_mapping(cooperative, "other", mapping)
    assert import_file(cooperative, f"date;amount;text\n{BOOKING_DATE};3;{SECOND}\n") == {"credited": 300}
    assert get_uncollected_minor(cooperative) == [5_000, 1_000]
