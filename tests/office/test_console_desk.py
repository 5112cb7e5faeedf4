"""What a clerk finds and reads: search, the member's page, messages, retirements and the audit log."""

import shutil
from datetime import date

from bank_files import PAYER_IBAN, format_details, format_element, format_entry, format_statement
from bank_office import create_payment_file, format_id, import_entries
from console_page import confirm_preview, expect_texts, follow_links, log_in, open_preview, search_console, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def test_finds_a_payment_by_payer_or_amount(cooperative: Cooperative, page: Page) -> None:
    cooperative.run_office("import-members", cooperative.write_file("more.csv", "member_id,name\nM3,Hans Müller\n"))
    unmatched = format_entry("B1", "1234.50", format_details(name="MÜLLER HANS"))
    statement = format_statement(unmatched, format_entry("B2", "7.00", format_details("M1")))
    cooperative.run_office("bank", "import", cooperative.write_file("bank.xml", statement))
    log_in(page, cooperative.start_office())
    texts = ["Hans Müller", "mueller.", "1234.50", "1234,5", "CHF 1'234.50", "Müller 1234.50"]
    for text, expected in [*((text, "MÜLLER HANS") for text in texts), ("7.-", "7.00 CHF"), ("“B2”.", "7.00 CHF")]:
        search_console(page, text)
        expect_texts(page, text, selector="h1")
        expect_texts(page, expected, selector="#transactions")
    cooperative.run_office("void-payment", cooperative.run_office("statement", "M1")["payments"][0]["reference"])
    page.reload()
    expect(page.locator("#transactions .badge")).not_to_have_text("credited")
    search_console(page, "M3.")
    follow_links(page, "Hans Müller (M3)")
    expect_texts(page, "wait for a decision", "MÜLLER HANS", selector="#transactions")


def test_previews_the_refund_without_gifts_and_lists_it(cooperative: Cooperative, page: Page) -> None:
    cooperative.run_office("make-good", "M1", "--kwh=10", "--reference=R1", "--reason=Outage")
    cooperative.import_payments()
    cooperative.create_phone("phone")
    cooperative.answer_request("phone", "collect", "--member=M1")
    cooperative.run_office("block", "M1")
    log_in(page, cooperative.start_office(), path="member/close?member=M1")
    submit_form(page, waiting_days="0")
    confirm_preview(page, "To be refunded 20.00 CHF", "Credit worth 4.00 CHF was a gift")
    follow_links(page, "Continue", "Refund the credit")
    submit_form(page)
    confirm_preview(page, "20.00 CHF")
    follow_links(page, "Continue")
    expect_texts(page, "waits for the next payment file 20.00 CHF", selector="#refunds")
    cooperative.run_office("mark-paid", str(cooperative.run_office("payables")[0]["id"]), "--reference=CASH")
    page.reload()
    expect_texts(page, "paid CASH 20.00 CHF", selector="#refunds")


def test_lists_a_refund_that_the_bank_has_returned(cooperative: Cooperative, page: Page) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1", iban=PAYER_IBAN)))
    cooperative.run_office("refund-payment", format_id("B1"))
    create_payment_file(cooperative, "first.xml")
    file_id = cooperative.run_office("bank", "files")["rows"][0]["file_id"]
    import_entries(cooperative, format_entry("B2", "40", format_element("TxDtls/Refs/EndToEndId", f"{file_id}-1")))
    cooperative.run_office("bank", "return", format_id("B2"))
    log_in(page, cooperative.start_office(), path="member?q=M1")
    expect_texts(page, f"returned {file_id}", "waits for the next payment file 40.00 CHF", selector="#refunds")


def test_closes_the_account_of_a_member_without_a_phone(cooperative: Cooperative, page: Page) -> None:
    cooperative.import_payments()
    log_in(page, cooperative.start_office(), path="member?q=M1")
    follow_links(page, "Close the account")
    submit_form(page)
    expect_texts(page, "Änna Beispiel (M1) has payments whose credit is not issued")
    cooperative.run_office("refund-payment", "BANK-1")
    submit_form(page)
    confirm_preview(page)
    follow_links(page, "Continue")
    expect_texts(page, "State closed")
    cooperative.create_phone("phone")
    assert "is closed" in cooperative.get_office_error("collect", "--member=M1", "phone.request", "--output=answer")


def test_marks_payments_that_a_restore_holds(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    cooperative.import_payments("reference,member_id,amount\nBANK-2,M1,8.00\n")
    cooperative.run_office("backup", "copy")
    shutil.rmtree(cooperative.directory / "office/treasury")
    cooperative.run_office("restore", "copy")
    log_in(page, cooperative.start_office(), path="member?q=M1")
    expected = "BANK-2 held It may be from before the restore, and waits for the treasurer"
    expect_texts(page, expected, selector="#payments")


def test_explains_refusals_and_logs_the_technical_text(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    cooperative.run_office("block", "M1")
    console = cooperative.start_office()
    log_in(page, console)
    for path, expected in [
        ("member/close?member=M1", "Änna Beispiel (M1) has been blocked for 0 days"),
        ("member/close?member=M1&waiting_days=ten", "Enter a whole number"),
        ("member/make-good?member=M1&energy=0&reason=x", "Amount 0.000 kWh is out of range"),
        ("allowances/set?cap=5&chargers=C9", "No charger is named “C9”"),
        ("validators/plan", "only 0 visits in less time; wait for more sessions"),
    ]:
        page.goto(console.url + path)
        submit_form(page)
        expect_texts(page, expected, selector="[role=alert]")
        assert not set("=_`") & set(page.get_by_role("alert").inner_text())
    cooperative.wait_for_event("office", "waiting_days=30")


def test_retirement_names_members_and_conditions(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    console = cooperative.start_office()
    log_in(page, console)
    open_preview(page, console.url + "charger/retire?charger=C0&is_destroyed=on", grace_days="0")
    expect_texts(page, "no time to cancel", "Retired at once", "Änna Beispiel (M1) 50.000 kWh")
    open_preview(page, console.url + "charger/retire?charger=C0", last_entry="0")
    confirm_preview(page, "Entry 0 has not reached the office", "provided that entry 0 is final")
    for links in [["Today", "Retirement pending: 1 charger"], ["Proofs"]]:
        follow_links(page, *links)
        expect_texts(page, "C0 Upper retirement waits for entry 0")


def test_audit_log_filter_finds_what_the_log_shows(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    sequence = cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]["sequence"]
    cooperative.spread_updates()
    cooperative.run_office("make-good", "M1", "--kwh=10", "--reference=R1", "--reason=Outage")
    cooperative.run_office("close-period")
    cooperative.run_office("staff", "add", "gian", "--role=desk")
    cooperative.run_office("staff", "disable", "gian")
    log_in(page, console, path=f"disputes/open?charger=C0&sequence={sequence}")
    submit_form(page, complaint="Too slow")
    follow_links(page, "Continue", "Office", "Audit log")
    for text, expected in [
        ("Close period", "Close period"),
        ("beispiel outage", "cost: 4.00 CHF"),
        ("Anna dispute", f"member: Änna Beispiel (M1) · session: C0, entry {sequence}"),
        (f"{date.today()} set price", "price per kwh: 0.40 CHF"),
        ("gian disable", "Disable staff account"),
    ]:
        page.get_by_label("Filter").fill(text)
        page.get_by_role("button", name="Filter").click()
        expect(page.locator("tbody tr")).to_have_count(1)
        expect_texts(page, expected, selector="tbody")
