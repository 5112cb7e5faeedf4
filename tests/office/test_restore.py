"""The treasurer's steps after a restore, on the command line and in the console."""

import shutil

import pytest
from bank_files import COOPERATIVE_IBAN, PAYER_IBAN, format_details, format_element, format_entry
from bank_office import import_entries
from console_page import confirm_preview, follow_links, log_in, submit_form
from cooperative import ANY_PORT, Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


@pytest.fixture
def lost_file_id(cooperative: Cooperative) -> str:
    """Refund 20.00 to M1 after the last backup, and restore that backup."""
    cooperative.run_office("set-organization", "--name=Cooperative", "--address=Street 1")
    cooperative.run_office("bank", "set-account", COOPERATIVE_IBAN, "--town=Town")
    cooperative.run_office("bank", "set-account", PAYER_IBAN, "--member=M1", "--town=Town")
    cooperative.run_office("staff", "add", "anna", "--role=treasurer")
    cooperative.import_payments("reference,member_id,amount\nA,M1,20\nB,M1,5\n")
    cooperative.run_office("backup", "backup")
    cooperative.run_office("refund-payment", "A")
    file_id: str = cooperative.run_office("bank", "pay", "first.xml")["file_id"]
    shutil.rmtree(cooperative.directory / "office/treasury")
    assert "office staff set-role anna treasurer" in cooperative.run_command("office", "restore", "backup")
    return file_id


def test_lost_transfer_is_deducted_from_the_next_file(cooperative: Cooperative, lost_file_id: str) -> None:
    cooperative.run_office("resume")
    for reference in "AB":
        cooperative.run_office("refund-payment", reference)
    assert "confirm-payouts" in cooperative.get_office_error("bank", "pay", "refused.xml")
    cooperative.run_office("lost-transfer", lost_file_id, "--member=M1", "--amount-minor=2000")
    cooperative.run_office("confirm-payouts")
    assert cooperative.run_office("bank", "pay", "second.xml")["total_minor"] == 500


@pytest.mark.parametrize("is_itemized", [True, False])
def test_charges_of_a_lost_file_are_deducted_from_no_payee(
    cooperative: Cooperative, lost_file_id: str, is_itemized: bool
) -> None:
    amount = '<AmtDtls><InstdAmt><Amt Ccy="CHF">20.00</Amt></InstdAmt></AmtDtls>' if is_itemized else ""
    details = format_details(extra=format_element("Refs/EndToEndId", f"{lost_file_id}-1") + amount)
    import_entries(cooperative, format_entry("B1", "-22", details))
    assert f"has paid {20 if is_itemized else 22}.00" in cooperative.get_office_error("resume")
    cooperative.run_office("lost-transfer", lost_file_id, "--member=M1", "--amount-minor=2000")
    if not is_itemized:
        assert "--charges" in cooperative.get_office_error("resume")
        cooperative.run_office("lost-transfer", lost_file_id, "--charges", "--amount-minor=200")
    cooperative.run_office("resume")
    for reference in "AB":
        cooperative.run_office("refund-payment", reference)
    cooperative.run_office("confirm-payouts")
    assert cooperative.run_office("bank", "pay", "second.xml")["total_minor"] == 500


def test_treasurer_releases_single_held_payments(cooperative: Cooperative, lost_file_id: str, page: Page) -> None:
    cooperative.run_office("release-payments", "B")
    assert [(row["reference"], row["reason"]) for row in cooperative.run_office("held-payments")] == [("A", "restore")]
    log_in(page, cooperative.start_office(), path="books")
    follow_links(page, "Decide")
    submit_form(page)
    confirm_preview(page, "The member can collect it")
    assert cooperative.run_office("held-payments") == []


def test_console_ends_both_holds(cooperative: Cooperative, lost_file_id: str, page: Page) -> None:
    log_in(page, cooperative.start_office(), path="books")
    follow_links(page, "Book a lost transfer")
    page.get_by_label("Paid to").select_option("member")
    submit_form(page, file=lost_file_id, holder="M1", amount="20.00")
    confirm_preview(page, "Änna Beispiel", "20.00 CHF")
    follow_links(page, "Continue", "Finish the restore")
    submit_form(page)
    confirm_preview(page)
    for reference in "AB":
        cooperative.run_office("refund-payment", reference)
    follow_links(page, "Continue", "Allow payment files again")
    submit_form(page)
    confirm_preview(page, "lost file 5.00 CHF")
    assert cooperative.run_office("bank", "pay", "second.xml")["total_minor"] == 500


def test_treasurer_finishes_the_restore_on_the_command_line(cooperative: Cooperative, lost_file_id: str) -> None:
    steps = cooperative.run_command("office", "restore-status")
    assert "1. Blocks and replacements of lost phones" in steps
    assert "which now would release 2 payments" in steps
    assert "date=2001-01-01 must be from" in cooperative.get_office_error("confirm-restore-date", "2001-01-01")
    assert "office resume" in cooperative.get_office_error("release-payments", "--all")
    assert cooperative.run_office("match-grant", "--suggested")["payment_count"] == 0
    assert cooperative.run_office("resume")["held_payment_count"] == 2
    cooperative.run_office("refund-payment", "A")
    cooperative.run_office("confirm-decisions", "retirements", "prices", "parties", "payments")
    assert "confirm-decisions blocks" in cooperative.get_office_error("release-payments", "--all")
    cooperative.run_office("confirm-decisions", "blocks")
    expected = {"released_payment_count": 1, "released_minor": 500, "held_payment_count": 0}
    assert cooperative.run_office("release-payments", "--all", "--dry-run") == expected
    assert cooperative.run_office("release-payments", "--all") == expected
    cooperative.run_office("confirm-payouts")
    assert "No step is left" in cooperative.run_command("office", "restore-status")
    assert cooperative.run_office("owed-grants") == []


def test_console_releases_all_held_payments(cooperative: Cooperative, lost_file_id: str, page: Page) -> None:
    cooperative.run_office("resume")
    log_in(page, cooperative.start_office())
    expect(page.get_by_text("Enter again what the restore may have lost. Next: Blocks")).to_be_visible()
    follow_links(page, "Decide 2 held payments from before the restore", "Confirm the repeated decisions")
    for checkbox in page.get_by_role("checkbox").all():
        checkbox.check()
    submit_form(page)
    confirm_preview(page, "Still to enter Nothing")
    follow_links(page, "Continue", "Correct the restore date")
    submit_form(page)
    confirm_preview(page, "wait afterwards 2")
    follow_links(page, "Continue", "Release the held payments")
    submit_form(page)
    confirm_preview(page, "Released payments 2", "25.00 CHF")
    assert cooperative.run_office("held-payments") == []


@pytest.mark.parametrize("action", ["Accept the suggested matches", "Name the payment"])
def test_console_matches_a_grant_whose_payment_has_another_reference(
    cooperative: Cooperative, page: Page, action: str
) -> None:
    cooperative.run_office("backup", "backup")
    cooperative.import_payments("reference,member_id,amount\nLOST,M1,7\n")
    cooperative.create_phone("phone")
    cooperative.answer_request("phone", "collect", "--member=M1")
    shutil.rmtree(cooperative.directory / "office/treasury")
    cooperative.run_office("restore", "backup")
    cooperative.import_payments("reference,member_id,amount\nRENAMED,M1,7\n")
    log_in(page, cooperative.start_office(), path="books")
    follow_links(page, action)
    if action == "Name the payment":
        submit_form(page, reference="RENAMED")
        confirm_preview(page, "It pays for 17.5")
    else:
        submit_form(page)
        confirm_preview(page, "Matched payments 1", "7.00 CHF")
    assert cooperative.run_office("unmatched-grants") == []
    assert cooperative.run_office("held-payments") == []


def test_server_of_a_restored_office_names_no_missing_password_file(cooperative: Cooperative) -> None:
    cooperative.start_office()
    cooperative.run_office("backup", "backup")
    passphrase_file = cooperative.write_file("passphrase", cooperative.run_office("passphrase")["passphrase"])
    cooperative.stop_process("office")
    shutil.rmtree(cooperative.directory / "office")
    cooperative.run_office("restore", "backup", f"--passphrase-file={passphrase_file}")
    cooperative.start_process("office", "office", "serve", f"--listen={ANY_PORT}", f"--console-listen={ANY_PORT}")
    assert cooperative.wait_for_event("office", "password_file")["password_file"] is None
