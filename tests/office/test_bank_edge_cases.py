"""Bank files whose plain reading would pay or keep money twice."""

import pytest
from bank_files import (
    COOPERATIVE_IBAN,
    format_balances,
    format_element,
    format_entry,
    format_item,
    format_statement,
    list_transfers,
)
from bank_office import (
    create_payment_file,
    format_id,
    get_balances,
    get_uncollected_minor,
    import_entries,
    import_file,
    import_rows,
    list_unmatched,
)
from cooperative import Cooperative
from test_bank_transfers import list_states, write_payouts

pytest_plugins = ["office_fixtures"]


def format_rejection(file_id: str, reason_code: str, message_id: str = "R1") -> str:
    status = f"<OrgnlMsgId>{file_id}</OrgnlMsgId><GrpSts>RJCT</GrpSts>"
    group = format_element("OrgnlGrpInfAndSts", status + format_element("StsRsnInf/Rsn/Cd", reason_code))
    return format_element("Document/CstmrPmtStsRpt", format_element("GrpHdr/MsgId", message_id) + group)


@pytest.mark.parametrize("reason_code", ["DU01", "AM05"])
def test_rejection_of_a_second_upload_makes_nothing_payable(cooperative: Cooperative, reason_code: str) -> None:
    file_id = write_payouts(cooperative)
    import_file(cooperative, format_rejection(file_id, reason_code))
    assert list_states(cooperative, file_id) == ["written", "written"]
    assert cooperative.run_office("bank", "transfers") == []


def test_repeated_status_report_does_not_undo_a_confirmation(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    import_file(cooperative, format_rejection(file_id, "AM04"))
    cooperative.run_office("bank", "confirm", file_id)
    import_file(cooperative, format_rejection(file_id, "AM04") + "\n")
    assert list_states(cooperative, file_id) == ["executed", "executed"]
    import_file(cooperative, format_rejection(file_id, "AM04", message_id="R2"))
    assert list_states(cooperative, file_id) == ["rejected", "rejected"]


@pytest.mark.parametrize("charges", ["", "<Chrgs><Amt Ccy='CHF'>3</Amt></Chrgs>"])
def test_rest_of_a_partly_itemized_reversal_is_not_taken_as_charges(cooperative: Cooperative, charges: str) -> None:
    import_entries(cooperative, format_entry("B1", "100", format_item("M1", "40") + format_item("M2", "60")))
    details = format_item("M1", "40").replace("<RltdPties>", charges + "<RltdPties>")
    reversal = format_entry("B2", "-103", details, is_reversal=True)
    assert import_entries(cooperative, reversal) == {"charged_back": -4_000, "unmatched": -6_300}
    cooperative.run_office("bank", "assign", list_unmatched(cooperative)[0]["id"], "M2")
    assert get_uncollected_minor(cooperative) == [0, 0]


def test_gross_booking_of_a_rejected_transfer_pays_once(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", f"{file_id}-2", "--reason=closed account")
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "InstdAmt") == [["5.00"]]
    debit = format_entry("B1", "-14", format_element("Btch/MsgId", file_id))
    credit = format_entry("B2", "5", format_element("TxDtls/Refs/EndToEndId", f"{file_id}-2"), is_reversal=True)
    import_entries(cooperative, debit, credit)
    cooperative.run_office("bank", "return", format_id("B2"))
    assert cooperative.run_office("bank", "transfers") == []
    assert get_balances(cooperative)["bank"] == -900


def test_reconcile_fails_until_a_wrong_separation_is_undone(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_balances(0, 40), format_entry("B1", "40", format_item("M1", "40")))
    import_rows(cooperative, "40;RF51M1;")
    [row] = list_unmatched(cooperative)
    cooperative.run_office("bank", "separate", row["id"])
    cooperative.get_office_error("reconcile")
    cooperative.run_office("bank", "undo", row["id"])
    cooperative.run_office("bank", "merge", row["id"], "--into", format_id("B1"))
    assert import_rows(cooperative, "40;RF51M1;") == {"already_imported": 4_000}
    assert get_balances(cooperative) == {"bank": 4_000, "uncollected_credit": -4_000}


@pytest.mark.parametrize("last_age_days", [0, 1])
def test_download_in_the_middle_of_a_day_reconciles(cooperative: Cooperative, last_age_days: int) -> None:
    morning = format_entry("B1", "50", format_item("M1", "50"), age_days=1)
    import_entries(cooperative, format_balances(0, 50, 1), morning)
    import_entries(cooperative, format_balances(0, 30, last_age_days), morning, format_entry("B2", "-20", age_days=1))
    balance = cooperative.run_office("bank", "balance")
    assert (balance["closing_minor"], balance["differences"]) == (3_000, [])


def test_statement_in_pages_reconciles_once_it_is_complete(cooperative: Cooperative) -> None:
    def import_page(index: int) -> None:
        entries = [format_entry(f"B{index}{offset}", "10", age_days=5 - index - offset) for offset in range(2)]
        import_entries(cooperative, format_balances(20 * index, 20 * index + 20), *entries)

    import_page(0)
    import_page(2)
    cooperative.get_office_error("reconcile")
    import_page(1)
    assert get_balances(cooperative)["bank"] == 6_000


def test_national_account_number_must_be_the_cooperatives(cooperative: Cooperative) -> None:
    def format_file(account: str) -> str:
        entry = format_entry("B1", "40", format_item("M1", "40"))
        return format_statement(format_element("Acct/Id/Othr/Id", account), entry)

    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN)
    path = cooperative.write_file("other.xml", format_file("999888777"))
    assert "999888777" in cooperative.get_office_error("bank", "import", path)
    assert import_file(cooperative, format_file("0762-1162385.2957")) == {"credited": 4_000}
    path = cooperative.write_file("savings.xml", format_file("SAVINGS"))
    assert "SAVINGS" in cooperative.get_office_error("bank", "import", path)


@pytest.mark.parametrize("has_interim_balances", [True, False])
def test_missing_day_between_paginated_statements_fails(cooperative: Cooperative, has_interim_balances: bool) -> None:
    def import_day(index: int) -> None:
        for page, omitted_code in enumerate(["CLBD", "OPBD"]):
            opening = 20 * index + 10 * page
            balances = format_balances(opening, opening + 10, 2 - index)
            balances = balances.replace(omitted_code, "ITBD" if has_interim_balances else "ITAV")
            import_entries(cooperative, balances, format_entry(f"B{index}{page}", "10", age_days=2 - index))

    import_day(0)
    import_day(2)
    assert [row["amount_minor"] for row in cooperative.run_office("bank", "balance")["differences"]] == [2_000]
    import_day(1)
    assert get_balances(cooperative)["bank"] == 6_000


@pytest.mark.parametrize(
    ("group_status", "reason_codes", "expected_states"),
    [
        ("PART", ["AC04", "AM05"], ["rejected", "written"]),
        ("RJCT", ["AC04"], ["rejected", "written"]),
        ("PART", [], ["written", "written"]),
    ],
)
def test_status_report_rejects_the_transfers_that_it_names(
    cooperative: Cooperative, group_status: str, reason_codes: list[str], expected_states: list[str]
) -> None:
    file_id = write_payouts(cooperative)
    transfers = "".join(
        f"<TxInfAndSts><OrgnlEndToEndId>{file_id}-{number}</OrgnlEndToEndId><TxSts>RJCT</TxSts>"
        f"{format_element('StsRsnInf/Rsn/Cd', code)}</TxInfAndSts>"
        for number, code in enumerate(reason_codes, 1)
    )
    group = format_element("OrgnlGrpInfAndSts", f"<OrgnlMsgId>{file_id}</OrgnlMsgId><GrpSts>{group_status}</GrpSts>")
    report = format_element("Document/CstmrPmtStsRpt", group + format_element("OrgnlPmtInfAndSts", transfers))
    warnings = cooperative.run_office("bank", "import", cooperative.write_file("report.xml", report))["warnings"]
    assert list_states(cooperative, file_id) == expected_states
    assert any("yourself" in warning for warning in warnings)
