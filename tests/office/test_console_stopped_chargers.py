"""Whom the console names for a charger that is convicted or about to be retired."""

import shutil

from console_page import confirm_preview, expect_texts, follow_links, log_in, search_console, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def fund_second_member(cooperative: Cooperative) -> None:
    """Give member M2 the phone `second`, with credit at C0."""
    cooperative.import_payments("reference,member_id,amount\nSECOND,M2,10.00\n")
    cooperative.create_phone("second")
    cooperative.answer_request("second", "collect", "--member=M2")


def test_receipt_of_a_losing_branch_shows_its_own_member(cooperative: Cooperative, page: Page) -> None:
    directory = cooperative.directory
    shutil.copytree(directory / "C0", directory / "twin", ignore=shutil.ignore_patterns("binding"))
    console = cooperative.start_all()
    cooperative.fund_phone()
    fund_second_member(cooperative)
    sequence = cooperative.plug_in("phone", "C0", "--kwh=5")["receipt"]["sequence"]
    cooperative.spread_updates()
    cooperative.start_charger("twin")
    assert cooperative.plug_in("second", "twin", "--kwh=5")["receipt"]["sequence"] == sequence
    for name in ["C1", "C2", "C3", "office"]:
        cooperative.plug_in("second", name)
    cooperative.spread_updates()

    log_in(page, console)
    search_console(page, f"5 kWh at C0, entry {sequence}")
    expect_texts(page, "Whose receipt is it?")
    expect(page.locator("#receipt")).not_to_contain_text("M1")
    submit_form(page, member="M2")
    expect_texts(page, "This receipt will never be billed", "(M2)", selector="#receipt")
    expect(page.locator("#receipt")).not_to_contain_text("M1")
    expect(page.get_by_role("link", name="Record a dispute")).to_have_count(0)
    for parameters, refusal in [("", "enter its member"), ("&member=M2", "(M2), who is not billed for it")]:
        page.goto(f"{console.url}disputes/open?charger=C0&sequence={sequence}{parameters}")
        expect_texts(page, refusal, selector="[role=alert]")
        expect(page.locator("[name=complaint]")).to_have_count(0)

    page.goto(console.url + "member?q=M1")
    follow_links(page, f"C0, entry {sequence}", "Record a dispute")
    submit_form(page, complaint="Too slow")
    follow_links(page, "Continue")
    expect_texts(page, "Member Änna Beispiel (M1)", "Complaint Too slow")


def test_retirement_counts_and_lists_only_open_accounts(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    fund_second_member(cooperative)
    cooperative.run_office("block", "M2")
    cooperative.run_office("close-account", "M2", "--waiting-days=0")
    console = cooperative.start_all()
    log_in(page, console, path="charger/retire?charger=C0&is_destroyed=on")
    submit_form(page)
    expect_texts(page, "Members' credit there 50.000 kWh", "Änna Beispiel (M1) 50.000 kWh")
    expect(page.locator("main")).not_to_contain_text("M2")
    confirm_preview(page)
    follow_links(page, "Continue")
    expect_texts(page, "50.000 kWh of 1 member", "Änna Beispiel (M1) 50.000 kWh", selector="#affected")
    expect(page.locator("#affected tbody tr")).to_have_count(1)


def test_audit_log_shows_an_import_without_its_file_metadata(cooperative: Cooperative, page: Page) -> None:
    log_in(page, cooperative.start_all())
    follow_links(page, "Office", "Audit log")
    expect(page.locator("tr", has_text="Import hosts")).to_contain_text("name: sites.csv")
    for text in ["nanos", "epoch", "canonical"]:
        expect(page.locator("tbody")).not_to_contain_text(text)
