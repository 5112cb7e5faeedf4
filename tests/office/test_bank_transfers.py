"""What becomes of the transfers of a payment file."""

import subprocess

import pytest
from bank_files import (
    HOST_IBAN,
    PAYER_IBAN,
    format_details,
    format_element,
    format_entry,
    format_statement,
    list_transfers,
)
from bank_office import (
    create_payment_file,
    format_id,
    get_balances,
    import_entries,
    import_file,
    import_rows,
    list_unmatched,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]


def write_payouts(cooperative: Cooperative) -> str:
    """Write a file that pays 9.00 to Dairy and 5.00 to Inn, and return its ID."""
    cooperative.run_office("import-chargers", cooperative.write_file("sites", "charger_id,payee\nC0,Dairy\nC1,Inn\n"))
    for name, payee, iban, amount_minor in [("C0", "Dairy", HOST_IBAN, 900), ("C1", "Inn", PAYER_IBAN, 500)]:
        options = [f"--amount-minor={amount_minor}", f"--reference={name}", "--reason=rent"]
        cooperative.run_office("correct-payout", name, *options)
        cooperative.run_office("bank", "set-account", iban, f"--payee={payee}")
    cooperative.run_office("close-period")
    create_payment_file(cooperative, "first.xml")
    return str(cooperative.run_office("bank", "files")["rows"][0]["file_id"])


def list_states(cooperative: Cooperative, file_id: str) -> list[str]:
    return [transfer["state"] for transfer in cooperative.run_office("bank", "file", file_id)]


def test_rejected_file_is_payable_again_with_corrected_addresses(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    assert get_balances(cooperative) == {"payments_in_transit": -1_400, "host_costs": 1_400}
    assert cooperative.run_office("bank", "reject", file_id, "--reason=no town")["amount_minor"] == 1_400
    assert "state=rejected" in cooperative.get_office_error("bank", "reject", file_id, "--reason=again")
    cooperative.run_office("bank", "set-account", HOST_IBAN, "--payee=Dairy", "--town=Vaduz", "--country=li")
    cooperative.run_office("bank", "set-account", PAYER_IBAN, "--payee=Inn", "--town=Chur")
    xml = create_payment_file(cooperative, "second.xml")
    assert list_transfers(xml, "InstdAmt", "TwnNm", "Ctry") == [["9.00", "Vaduz", "LI"], ["5.00", "Chur", "CH"]]


def test_status_report_rejects_one_transfer_and_the_debit_executes_the_rest(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    debit = format_entry("B1", "-9", format_element("Btch/MsgId", file_id))
    assert import_entries(cooperative, debit) == {"outgoing": -900}
    assert list_states(cooperative, file_id) == ["executed", "written"]
    status = f"<OrgnlEndToEndId>{file_id}-2</OrgnlEndToEndId><TxSts>RJCT</TxSts>"
    import_file(cooperative, format_element("Document/CstmrPmtStsRpt/OrgnlPmtInfAndSts/TxInfAndSts", status))
    assert list_states(cooperative, file_id) == ["executed", "rejected"]
    assert "state=executed" in cooperative.get_office_error("bank", "reject", file_id, "--reason=mistake")
    assert get_balances(cooperative) == {"bank": -900, "owed_to_hosts": -500, "host_costs": 1_400}


def test_execution_of_a_rejected_file_becomes_its_payees_debt(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", file_id, "--reason=mistake")
    create_payment_file(cooperative, "second.xml")
    import_rows(cooperative, f"-14;Order {file_id[:12]} {file_id[12:]};")
    assert [transfer["amount_minor"] for transfer in cooperative.run_office("bank", "transfers")] == [-900, -500]
    second_id = cooperative.run_office("bank", "files")["rows"][0]["file_id"]
    cooperative.run_office("bank", "reject", second_id, "--reason=withdrawn")
    assert get_balances(cooperative) == {"bank": -1_400, "host_costs": 1_400}


@pytest.mark.parametrize("is_quoted", [True, False])
def test_returned_payout_in_csv_is_no_members_payment(cooperative: Cooperative, is_quoted: bool) -> None:
    cooperative.run_office("bank", "set-account", HOST_IBAN, "--member=M1")
    file_id = write_payouts(cooperative)
    assert import_rows(cooperative, f"9;Return {is_quoted * f'{file_id}-1'};{HOST_IBAN}") == {"unmatched": 900}
    cooperative.run_office("bank", "return", list_unmatched(cooperative)[0]["id"])
    assert list_states(cooperative, file_id) == ["returned", "written"]
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Dairy", "9.00"]]


def test_clerk_links_a_debit_that_quotes_no_order(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    assert import_entries(cooperative, format_entry("B1", "-14")) == {"unmatched": -1_400}
    cooperative.run_office("bank", "link", format_id("B1", "D"), file_id)
    assert list_states(cooperative, file_id) == ["executed", "executed"]
    cooperative.run_office("bank", "undo", format_id("B1", "D"))
    assert get_balances(cooperative) == {"payments_in_transit": -1_400, "host_costs": 1_400}


def test_refund_has_the_payers_address_and_mark_paid_can_be_undone(cooperative: Cooperative) -> None:
    address = "<PstlAdr><TwnNm>Bludenz</TwnNm><Ctry>AT</Ctry></PstlAdr></Dbtr>"
    details = format_details("M1", iban=PAYER_IBAN).replace("</Dbtr>", address)
    import_entries(cooperative, format_entry("B1", "40", details))
    cooperative.run_office("refund-payment", format_id("B1"))
    [payable] = cooperative.run_office("payables")
    cooperative.run_office("mark-paid", str(payable["id"]), "--reference=ORDER")
    cooperative.run_office("bank", "reject", "ORDER", "--reason=mistake")
    assert list_transfers(create_payment_file(cooperative, "refund.xml"), "TwnNm", "Ctry") == [["Bludenz", "AT"]]


def format_payout(end_to_end_id: str = "") -> str:
    """Return the debit of 9.00 to Dairy."""
    details = format_details(iban=HOST_IBAN, extra=format_element("Refs/EndToEndId", end_to_end_id))
    return format_entry("B1", "-9", details.replace("Dbtr", "Cdtr"))


@pytest.mark.parametrize(("end_to_end_id", "expected"), [("HAND-7", "outgoing"), ("", "unmatched")])
def test_payment_by_hand_does_not_execute_the_rejected_transfer(
    cooperative: Cooperative, end_to_end_id: str, expected: str
) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", f"{file_id}-1", "--reason=closed account")
    [payable] = cooperative.run_office("payables")
    cooperative.run_office("mark-paid", str(payable["id"]), "--reference=HAND-7")
    assert import_entries(cooperative, format_payout(end_to_end_id)) == {expected: -900}
    assert list_states(cooperative, file_id) == ["rejected", "written"]
    assert cooperative.run_office("bank", "transfers") == []


def test_debit_with_a_foreign_end_to_end_id_executes_no_transfer(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    assert import_entries(cooperative, format_payout("INVOICE-3")) == {"unmatched": -900}
    assert list_states(cooperative, file_id) == ["written", "written"]


def test_rejected_transfer_is_not_paid_again_while_a_debit_may_have_executed_it(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", f"{file_id}-1", "--reason=mistake")
    assert import_entries(cooperative, format_entry("B1", "-9")) == {"unmatched": -900}
    assert format_id("B1", "D") in cooperative.get_office_error("bank", "pay", "second.xml")
    cooperative.run_office("bank", "link", format_id("B1", "D"), f"{file_id}-1")
    assert cooperative.run_office("bank", "transfers") == []


def test_repeated_confirmation_of_a_file_leaves_its_rejected_transfer(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", f"{file_id}-1", "--reason=closed account")
    assert cooperative.run_office("bank", "confirm", file_id)["amount_minor"] == 500
    assert "state=executed" in cooperative.get_office_error("bank", "confirm", file_id)
    assert list_states(cooperative, file_id) == ["rejected", "executed"]


def write_refunds(cooperative: Cooperative) -> str:
    """Write a file that pays from 40.00 to Payee 10 down to 29.00 to Payee 21, and return its ID."""
    numbers = range(10, 22)
    members = "member_id,name\n" + "".join(f"N{number},Payee {number}\n" for number in numbers)
    cooperative.run_office("import-members", cooperative.write_file("more.csv", members))
    accounts = "member_id,iban\n" + "".join(f"N{number},{HOST_IBAN}\n" for number in numbers[:-1])
    cooperative.run_office("bank", "import-accounts", cooperative.write_file("accounts", f"{accounts}N21,{PAYER_IBAN}"))
    cooperative.import_payments("reference,member_id,amount\n" + "".join(f"R{n},N{n},{50 - n}\n" for n in numbers))
    for number in numbers:
        cooperative.run_office("refund-payment", f"R{number}")
    create_payment_file(cooperative, "first.xml")
    return str(cooperative.run_office("bank", "files")["rows"][0]["file_id"])


@pytest.mark.parametrize(("suffix", "has_iban"), [("-1 2 CLOSED", True), ("-1 2 CLOSED", False), ("-1", True)])
def test_return_with_a_wrapped_or_truncated_id_goes_to_its_own_payee(
    cooperative: Cooperative, suffix: str, has_iban: bool
) -> None:
    file_id = write_refunds(cooperative)
    import_rows(cooperative, f"29;Return {file_id}{suffix};{has_iban * PAYER_IBAN}")
    [credit] = list_unmatched(cooperative)
    # It has the amount of the listed payment that it refunds.
    for command in ["separate", "return"]:
        cooperative.run_office("bank", command, credit["id"])
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Payee 21", "29.00"]]


def test_return_from_another_account_may_have_a_number_after_its_id(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "confirm", file_id)
    import_rows(cooperative, f"4;Return {file_id}-1 12.01.2027;GB82WEST12345698765432")
    [credit] = list_unmatched(cooperative)
    cooperative.run_office("bank", "return", credit["id"])
    assert list_states(cooperative, file_id) == ["returned", "executed"]


@pytest.mark.parametrize("suffix", ["-1 09.01.2027", "-1 2.01.2027", "-1\u00a012.01.2027"])
def test_return_less_charges_may_have_a_date_after_its_id(cooperative: Cooperative, suffix: str) -> None:
    file_id = write_refunds(cooperative)
    import_rows(cooperative, f"38.50;{file_id}{suffix};GB82WEST12345698765432")
    cooperative.run_office("bank", "return", list_unmatched(cooperative)[0]["id"])
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Payee 10", "40.00"]]


def test_clerk_links_a_return_that_matches_several_transfers(cooperative: Cooperative) -> None:
    file_id = write_refunds(cooperative)
    import_rows(cooperative, f"28.50;{file_id}-1 2 CLOSED;GB82WEST12345698765432")
    [credit] = list_unmatched(cooperative)
    assert "link it" in cooperative.get_office_error("bank", "return", credit["id"])
    assert "one transfer" in cooperative.get_office_error("bank", "link", credit["id"], file_id)
    for number in [1, 12]:
        cooperative.run_office("bank", "link", credit["id"], f"{file_id}-{number}")
    cooperative.run_office("bank", "return", credit["id"])
    assert list_states(cooperative, file_id).count("returned") == 1
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Payee 21", "29.00"]]


@pytest.mark.parametrize("correction", [["undo"], ["assign", "M1"]])
def test_corrected_link_leaves_the_transfer_to_its_real_return(cooperative: Cooperative, correction: list[str]) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "confirm", file_id)
    import_rows(cooperative, "8;Unknown payer;")
    [credit] = list_unmatched(cooperative)
    cooperative.run_office("bank", "link", credit["id"], f"{file_id}-1")
    cooperative.run_office("bank", correction[0], credit["id"], *correction[1:])
    assert list_states(cooperative, file_id) == ["executed", "executed"]
    import_rows(cooperative, f"9;Return {file_id}-1;{HOST_IBAN}")
    [return_id] = [row["id"] for row in list_unmatched(cooperative) if row["id"] != credit["id"]]
    cooperative.run_office("bank", "return", return_id)
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Dairy", "9.00"]]


def test_cooperative_bears_the_charges_of_a_returned_transfer(cooperative: Cooperative) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "confirm", file_id)
    import_rows(cooperative, f"7.50;Return {file_id}-1;")
    [credit] = list_unmatched(cooperative)
    assert "charges of 1.50" in credit["note"]
    balances = get_balances(cooperative)
    for command in ["return", "undo"]:
        cooperative.run_office("bank", command, credit["id"])
    assert get_balances(cooperative) == balances
    cooperative.run_office("bank", "return", credit["id"])
    assert get_balances(cooperative) == {"bank": -650, "host_costs": 1_400, "losses": 150, "refunds_owed": -900}
    assert list_transfers(create_payment_file(cooperative, "second.xml"), "Nm", "InstdAmt") == [["Dairy", "9.00"]]


def list_payment_alarms(cooperative: Cooperative) -> list[str]:
    command = [cooperative.executable, "office", "alarms"]
    result = subprocess.run(
        command, cwd=cooperative.directory, capture_output=True, text=True, timeout=120, check=False
    )
    return [line for line in result.stdout.splitlines() if "paid twice" in line]


@pytest.mark.parametrize("remedy", ["deduction", "repayment", "rejection"])
def test_payee_owes_a_rejected_transfer_that_the_bank_executes_after_its_replacement(
    cooperative: Cooperative, remedy: str
) -> None:
    file_id = write_payouts(cooperative)
    cooperative.run_office("bank", "reject", f"{file_id}-1", "--reason=mistake")
    create_payment_file(cooperative, "second.xml")
    second_id = cooperative.run_office("bank", "files")["rows"][0]["file_id"]
    cooperative.run_office("bank", "confirm", second_id)
    assert list_payment_alarms(cooperative) == []
    path = cooperative.write_file("bank.xml", format_statement(format_payout(f"{file_id}-1")))
    [warning], [alarm] = cooperative.run_office("bank", "import", path)["warnings"], list_payment_alarms(cooperative)
    assert "Dairy is paid twice and owes 9.00 CHF" in warning
    assert warning in alarm
    assert (get_balances(cooperative)["bank"], get_balances(cooperative)["owed_to_hosts"]) == (-1_800, 900)
    if remedy == "deduction":
        cooperative.run_office("correct-payout", "C0", "--amount-minor=1000", "--reference=next", "--reason=rent")
        cooperative.run_office("close-period")
        assert list_transfers(create_payment_file(cooperative, "third.xml"), "Nm", "InstdAmt") == [["Dairy", "1.00"]]
    elif remedy == "repayment":
        [debt] = cooperative.run_office("payables")
        cooperative.run_office("mark-paid", str(debt["id"]), "--reference=REPAID")
    else:
        cooperative.run_office("bank", "reject", second_id, "--reason=stopped")
    assert (list_payment_alarms(cooperative), get_balances(cooperative).get("owed_to_hosts")) == ([], None)
