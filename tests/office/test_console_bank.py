"""A clerk's decisions about bank transactions and transfers, in the browser."""

from urllib.parse import urlencode

import pytest
from bank_files import BOOKING_DATE, PAYER_IBAN, format_balances, format_details, format_entry, format_reference
from bank_office import create_payment_file, format_id, get_uncollected_minor, import_entries, import_rows
from console_page import (
    JOB_TIMEOUT_MS,
    confirm_preview,
    expect_texts,
    follow_links,
    log_in,
    submit_form,
    wait_for_result,
)
from cooperative import Cooperative
from playwright.sync_api import Page, expect
from test_console_access import add_account

pytest_plugins = ["office_fixtures"]


def test_merges_undoes_and_separates_a_doubtful_payment(cooperative: Cooperative, page: Page) -> None:
    import_entries(cooperative, format_balances(0, 40), format_entry("B1", "40", format_details("M1")))
    import_rows(cooperative, f"40;{format_reference('M1')};")
    log_in(page, cooperative.start_office(), path="payments")
    expect(page.locator("main")).to_contain_text("agrees with the imported transactions")
    follow_links(page, "Duplicate")
    expect(page.locator("tbody tr")).to_have_count(2)
    submit_form(page)
    confirm_preview(page, f"Repeats {format_id('B1')}")
    follow_links(page, "Transactions")
    page.locator("tr", has_text="Repeats").get_by_role("link", name="Undo").click()
    submit_form(page)
    confirm_preview(page, "may be a duplicate")
    follow_links(page, "Continue", "Separate")
    submit_form(page)
    confirm_preview(page, "M1")
    assert get_uncollected_minor(cooperative) == [8_000, 0]
    follow_links(page, "Continue")
    expect(page.locator("main")).to_contain_text("the imported transactions add up to 80.00 CHF")


def test_rejects_a_transfer(cooperative: Cooperative, page: Page) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1", iban=PAYER_IBAN)))
    cooperative.run_office("refund-payment", format_id("B1"))
    create_payment_file(cooperative, "refund.xml")
    log_in(page, cooperative.start_office(), path="payouts")
    follow_links(page, "1 written", "Rejected")
    submit_form(page, reason="No town")
    confirm_preview(page, "Payable again 40.00 CHF")
    follow_links(page, "Continue")
    expect(page.locator("#transfers")).to_contain_text("40.00 CHF")
    expect(page.locator("#files")).to_contain_text("1 rejected")


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        ("assign", {"id": format_id("B3", "D"), "member": "M1"}),
        ("merge", {"ids": format_id("B2")}),
        ("merge", {"ids": format_id("B3", "D")}),
    ],
)
def test_desk_takes_no_money_out_of_the_books(
    cooperative: Cooperative, page: Page, path: str, fields: dict[str, str]
) -> None:
    payment = format_entry("B1", "40", format_details("M1"))
    import_entries(cooperative, payment, format_entry("B2", "33"), format_entry("B3", "-40"))
    log_in(page, add_account(cooperative, cooperative.start_office(), "desk"), "desk", "payments")
    expect(page.locator("#unmatched .button")).to_have_text(["Assign"])
    page.goto(f"{page.url}/{path}?{urlencode(fields)}")
    submit_form(page)
    expect_texts(page, "needs the role treasurer")


def test_desk_merges_a_doubtful_payment(cooperative: Cooperative, page: Page) -> None:
    import_entries(cooperative, format_entry("B1", "40", format_details("M1")))
    import_rows(cooperative, f"40;{format_reference('M1')};")
    log_in(page, add_account(cooperative, cooperative.start_office(), "desk"), "desk", "payments")
    follow_links(page, "Duplicate")
    submit_form(page)
    confirm_preview(page, f"Repeats {format_id('B1')}")


def test_treasurer_confirms_a_suggested_format(cooperative: Cooperative, page: Page) -> None:
    rows = [f"{BOOKING_DATE};{row};{format_reference('M1')}\n" for row in ["40;Done;Ann", "7;<b>Held</b>;Bob"]]
    path = cooperative.directory / cooperative.write_file("a.csv", "Datum;Betrag;Status;Kunde;Text\n" + "".join(rows))
    log_in(page, cooperative.start_office(), path="payments/import")
    submit_form(page, file=path)
    expect(page.get_by_label("Amount column").first).to_have_value("Betrag", timeout=JOB_TIMEOUT_MS)
    page.get_by_label("Name of the format").fill("Local")
    page.get_by_label("Use of “Kunde”").select_option("ignored")
    # The value that is left undecided refuses the next import.
    for value, option, expected in [
        ("Done", "booked", "is not classified"),
        ("<b>Held</b>", "skipped", "is a preview"),
    ]:
        page.get_by_label(f"Status is “{value}”").select_option(option)
        page.get_by_role("button", name="Confirm the format").click()
        wait_for_result(page)
        assert get_uncollected_minor(cooperative) == [0, 0]
        follow_links(page, "Continue")
        submit_form(page, file=path)
        expect_texts(page, expected)
    confirm_preview(page, "Credited to members 1 40.00 CHF", "Kunde")
    assert get_uncollected_minor(cooperative) == [4_000, 0]
