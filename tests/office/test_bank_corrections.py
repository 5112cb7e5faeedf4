"""Reversals by the bank, and corrections by a clerk."""

import pytest
from bank_files import PAYER_IBAN, format_details, format_entry, format_item, format_reference, list_transfers
from bank_office import (
    create_payment_file,
    format_id,
    get_balances,
    get_uncollected_minor,
    import_entries,
    import_listed_payment,
    import_rows,
    list_unmatched,
)
from cooperative import Cooperative

pytest_plugins = ["office_fixtures"]


def close_account(cooperative: Cooperative, *refund_options: str) -> None:
    cooperative.run_office("block", "M1")
    cooperative.run_office("close-account", "M1", "--waiting-days=0")
    cooperative.run_office("refund", "M1", *refund_options)


def collect_credit(cooperative: Cooperative) -> None:
    cooperative.create_phone("phone")
    cooperative.answer_request("phone", "collect", "--member=M1")


def list_owed_amounts(cooperative: Cooperative) -> list[int]:
    return [transfer["amount_minor"] for transfer in cooperative.run_office("bank", "transfers")]


@pytest.mark.parametrize("command", ["bank return", "refund-payment", "refund"])
@pytest.mark.parametrize("is_written", [False, True])
def test_reversal_cancels_a_repayment(cooperative: Cooperative, command: str, is_written: bool) -> None:
    details = format_details("" if command == "bank return" else "M1", iban=PAYER_IBAN)
    import_entries(cooperative, format_entry("B1", "40", details))
    if command == "refund":
        collect_credit(cooperative)
        close_account(cooperative)
    else:
        cooperative.run_office(*command.split(), format_id("B1"))
    order_ids = []
    if is_written and command == "refund":
        # No charger runs, so no recall becomes final and no payment file takes the refund.
        [payable] = cooperative.run_office("payables")
        assert payable["unrecalled_wh"] == 100_000
        cooperative.run_office("mark-paid", str(payable["id"]), "--reference=ORDER")
        order_ids = ["ORDER"]
    elif is_written:
        create_payment_file(cooperative, "refund.xml")
        order_ids = [row["file_id"] for row in cooperative.run_office("bank", "files")["rows"]]
    assert import_entries(cooperative, format_entry("B2", "-40", details, is_reversal=True)) == {"charged_back": -4_000}
    debt_minor = cooperative.run_office("statement", "M1")["closing"]["debt_minor"]
    expected = ([], 0) if not is_written else ([-4_000], 0) if command == "bank return" else ([], 4_000)
    assert (list_owed_amounts(cooperative), debt_minor) == expected
    for order_id in order_ids:
        cooperative.run_office("bank", "reject", order_id, "--reason=withdrawn")
    assert (list_owed_amounts(cooperative), get_balances(cooperative)) == ([], {})


def test_next_payment_repays_the_chargeback_of_a_paid_refund(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1", iban=PAYER_IBAN)))
    cooperative.run_office("refund-payment", format_id("B1"))
    cooperative.run_office("mark-paid", "1", "--reference=ORDER")
    cooperative.run_office("charge-back", format_id("B1"))
    assert cooperative.run_office("statement", "M1")["closing"]["debt_minor"] == 4_000
    import_entries(cooperative, format_entry("B2", "50", format_details("M1")))
    assert get_uncollected_minor(cooperative) == [1_000, 0]


def test_possible_reversal_holds_a_refund(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1", iban=PAYER_IBAN)))
    cooperative.run_office("refund-payment", format_id("B1"))
    assert import_rows(cooperative, f"-40;Storno;{PAYER_IBAN}") == {"unmatched": -4_000}
    [transfer] = cooperative.run_office("bank", "transfers")
    cooperative.run_office("bank", "link", transfer["blocking_debit_id"], format_id("B1"))
    assert get_balances(cooperative) == {}


def test_reversal_charges_the_member_whose_reference_it_quotes(cooperative: Cooperative) -> None:
    first, second = (format_details(iban=PAYER_IBAN, text=format_reference(member)) for member in ["M1", "M2"])
    import_entries(cooperative, format_entry("B1", "40", first))
    import_listed_payment(cooperative, "B2", "M2", "40")
    import_entries(cooperative, format_entry("B3", "-40", second, is_reversal=True))
    assert get_uncollected_minor(cooperative) == [4_000, 0]


@pytest.mark.parametrize(("charges", "expected_minor"), [("<Chrgs><Amt Ccy='CHF'>3</Amt></Chrgs>", []), ("", [-300])])
def test_reversal_with_charges_finds_a_payment_that_is_imported_later(
    cooperative: Cooperative, charges: str, expected_minor: list[int]
) -> None:
    details = format_item("M1", "40").replace("<RltdPties>", charges + "<RltdPties>")
    import_entries(cooperative, format_entry("B2", "-43", details, is_reversal=True))
    import_entries(cooperative, format_entry("B1", "40", format_details("M1"), age_days=1))
    assert [row["amount_minor"] for row in list_unmatched(cooperative)] == expected_minor
    assert get_balances(cooperative) == {}


def test_reversal_that_a_clerk_has_entered_is_not_charged_again(cooperative: Cooperative) -> None:
    import_entries(cooperative, *(format_entry(bank_id, "40", format_details("M1")) for bank_id in ["B1", "B2"]))
    cooperative.run_office("charge-back", format_id("B1"))
    import_entries(cooperative, format_entry("B3", "-40", format_details("M1"), is_reversal=True))
    assert get_uncollected_minor(cooperative) == [4_000, 0]


def test_voided_payment_goes_back_to_its_payer_and_attracts_no_refund(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    import_entries(cooperative, format_entry("B1", "90", format_details("M1", iban=PAYER_IBAN)))
    cooperative.run_office("void-payment", format_id("B1"))
    close_account(cooperative)
    assert [transfer["account"] for transfer in cooperative.run_office("bank", "transfers")] == [None]
    cooperative.run_office("bank", "return", format_id("B1"))
    assert list_transfers(create_payment_file(cooperative, "return.xml")) == [[PAYER_IBAN, "90.00"]]


def test_moves_a_payment_back_and_undoes_each_decision(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1", iban=PAYER_IBAN)))
    transaction_id, expected = format_id("B1"), get_balances(cooperative)
    for member_id in ["M2", "M1"]:
        cooperative.run_office("bank", "assign", transaction_id, member_id)
    for command in ["charge-back", "refund-payment", "bank return", "bank dismiss --reason=interest", "bank merge"]:
        cooperative.run_office(*command.split(), transaction_id)
        assert get_balances(cooperative) != expected
        cooperative.run_office("bank", "undo", transaction_id)
    cooperative.run_office("bank", "assign", transaction_id, "M1")
    assert (get_uncollected_minor(cooperative), get_balances(cooperative)) == ([4_000, 0], expected)


def test_undoes_bookings_of_a_collected_payment(cooperative: Cooperative) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1")))
    collect_credit(cooperative)
    import_entries(cooperative, format_entry("B2", "-40", format_details("M1"), is_reversal=True))
    cooperative.run_office("bank", "undo", format_id("B2", "D"))
    assert get_balances(cooperative) == {"bank": 4_000, "prepaid_credit": -4_000}
    cooperative.run_office("bank", "undo", format_id("B1"))
    cooperative.run_office("bank", "assign", format_id("B1"), "M2")
    assert (get_uncollected_minor(cooperative), get_balances(cooperative)["chargebacks"]) == ([0, 4_000], 4_000)


def test_refund_undoes_a_forfeit(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    close_account(cooperative, "--forfeit")
    assert [cooperative.run_office("refund", "M1")["amount_minor"] for _ in range(2)] == [2_000, 0]
    assert get_balances(cooperative) == {"bank": 2_000, "refunds_owed": -2_000}
    cooperative.run_office("refund", "M1", "--forfeit")
    assert get_balances(cooperative) == {"bank": 2_000, "forfeited_credit": -2_000}
