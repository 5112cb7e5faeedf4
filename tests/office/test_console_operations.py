"""The console's operations that the test of a month does not use."""

from bank_files import BOOKING_DATE, PAYER_IBAN, format_reference
from console_page import (
    confirm_preview,
    download_result,
    expect_texts,
    follow_links,
    log_in,
    submit_form,
    wait_for_result,
)
from cooperative import Console, Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def test_invites_members_and_logs_no_code(cooperative: Cooperative, page: Page) -> None:
    cooperative.enable_app()
    cooperative.fund_phone()
    console = cooperative.start_office()
    log_in(page, console, path="staff/add")
    page.get_by_label("Role").select_option("desk")
    submit_form(page, login="Anna", name="Anna", password="a long password", repetition="a long password")
    wait_for_result(page)
    page.context.clear_cookies()
    log_in(page, Console(console.url, "a long password"), "anna", "members/add")
    submit_form(page, member="m3", name="Gian Caduff")
    follow_links(page, "Continue", "Invite to the app")
    submit_form(page)
    expect(wait_for_result(page).locator(".qr-code svg")).to_be_visible()
    code = page.locator("#code").inner_text()
    follow_links(page, "Members", "Änna Beispiel (M1)", "Replace a lost phone")
    submit_form(page)
    confirm_preview(page, "Largest possible loss 50.000 kWh, worth 20.00 CHF")
    follow_links(page, "Invitations", "Invite all new members")
    submit_form(page)
    assert download_result(page).read_text().splitlines()[1].startswith("M2,'=1+1")
    follow_links(page, "Continue", "Revoke")
    submit_form(page)
    follow_links(page, "Continue", "Invitations")
    expect(page.locator("tbody tr")).to_have_count(2)
    assert code not in str(cooperative.run_office("staff", "audit-log"))


def test_blocks_closes_and_refunds_an_account(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    console = cooperative.start_office()
    log_in(page, console, path="member?q=M1")
    follow_links(page, "Give credit")
    submit_form(page, energy="2,5", reason="Outage")
    confirm_preview(page, "Cost to the cooperative 1.00 CHF")
    follow_links(page, "Continue")
    page.get_by_role("row", name="Outage").get_by_role("link", name="Reverse").click()
    page.get_by_label("Action").select_option("void")
    submit_form(page)
    confirm_preview(page, "Credit cancelled 2.500 kWh")
    for action, values in [
        ("Block the account", {}),
        ("Close the account", {"waiting_days": "0"}),
        ("Refund the credit", {}),
    ]:
        follow_links(page, "Continue", action)
        submit_form(page, **values)
        confirm_preview(page, "Änna Beispiel", "20.00 CHF")
    follow_links(page, "Bank", "Payments out", "Mark as paid")
    submit_form(page, reference="cash")
    confirm_preview(page, "No longer owed 20.00 CHF")
    assert cooperative.run_office("bank", "transfers") == []
    cooperative.run_office("close-period")
    page.goto(console.url + "statements/print?period=1&member=M1")
    lines = ["Account closed, with this credit left 50.000 kWh 20.00 CHF", "Refund of the credit 50.000 kWh 20.00 CHF"]
    expect_texts(page, *lines, "Refund paid 20.00 CHF", "This account is closed", selector="article")


def test_imports_csv_and_settles_unmatched_rows(cooperative: Cooperative, page: Page) -> None:
    rows = [f"{BOOKING_DATE};5.00;{PAYER_IBAN};{text}\n" for text in [format_reference("M1"), "gift", "interest"]]
    log_in(page, cooperative.start_office(), path="payments/mapping")
    submit_form(page, name="Local", date_column="Date", amount_column="Sum", iban_column="From", text_column="Text")
    follow_links(page, "Continue")
    for text, expected in [(";x\n;y\n", "2 rows are invalid"), ("".join(rows), "Nothing has been changed")]:
        submit_form(page, file=cooperative.directory / cooperative.write_file("a.csv", "Date;Sum;From;Text\n" + text))
        page.get_by_text(expected).wait_for()
    confirm_preview(page, "Unmatched 2 10.00 CHF")
    for action, values in [("Send back", {}), ("Dismiss", {"reason": "interest"})]:
        follow_links(page, "Continue", action)
        submit_form(page, **values)
        confirm_preview(page, "5.00 CHF")
    [transfer] = cooperative.run_office("bank", "transfers")
    assert (transfer["account"]["iban"], transfer["amount_minor"]) == (PAYER_IBAN, 500)
    assert cooperative.run_office("bank", "unmatched")["rows"] == []


def test_manages_chargers(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    log_in(page, cooperative.start_office(), path="charger/retire?charger=C0")
    page.get_by_label("destroyed").check()
    submit_form(page)
    confirm_preview(page, "credit there 50.000 kWh")
    follow_links(page, "Continue", "Cancel the retirement")
    submit_form(page)
    follow_links(page, "Continue", "Correct the payout")
    submit_form(page, amount="-1.50", reason="Overpaid")
    confirm_preview(page, "=Dairy", "-1.50 CHF")

    follow_links(page, "Allowances", "Set allowances")
    submit_form(page, cap="100", chargers="C1, C2")
    page.locator("#preview").wait_for()
    assert cooperative.run_office("allowance", "show")["signed_bound_wh"] == 0
    confirm_preview(page, "Largest possible loss 200.000 kWh", "price 80.00 CHF", "C2 0.000 kWh 100.000 kWh")
    follow_links(page, "Continue", "Revoke allowances")
    submit_form(page, chargers="C1")
    expect(wait_for_result(page)).to_contain_text("Chargers with an allowance 1", use_inner_text=True)

    follow_links(page, "Validators", "Plan new validators")
    submit_form(page)
    page.get_by_role("alert").filter(has_text="Planning needs a week of past plug-ins").wait_for()
