"""Pages and previews that must say what the office does."""

import pytest
from bank_files import PAYER_IBAN, format_details, format_entry
from bank_office import format_id, import_entries
from console_page import JOB_TIMEOUT_MS, confirm_preview, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def test_preview_for_a_lost_phone_promises_no_revocation(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    log_in(page, cooperative.start_office(), path="invitations/replace-phone?member=M1")
    submit_form(page)
    expect_texts(page, "Largest possible loss 50.000 kWh")
    expect(page.locator("main")).not_to_contain_text("revoked")


def test_filters_transactions_and_shows_a_doubtful_one_to_its_member(cooperative: Cooperative, page: Page) -> None:
    for bank_id, member_id in [("B1", "M1"), ("B2", "M2"), ("B3", "M2")]:
        import_entries(cooperative, format_entry(bank_id, "30", format_details(member_id, iban=PAYER_IBAN)))
    console = cooperative.start_office()
    log_in(page, console, path="transactions")
    page.get_by_label("Filter").fill("M1")
    page.get_by_label("Filter").press("Enter")
    expect(page.locator("tbody tr")).to_have_count(1)
    page.goto(console.url + "member?q=M2")
    expect(page.locator("#transactions")).to_contain_text(format_id("B3"))


def test_shows_an_allowance_plan_and_announces_its_end(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=50")
    cooperative.spread_updates()
    log_in(page, console, path="allowances/plan")
    submit_form(page, days="2")
    confirm_preview(page)
    follow_links(page, "Continue")
    budget_wh = cooperative.run_office("allowance", "show")["budget_wh"]
    expect(page.locator("main")).to_contain_text(f"Total of the plan {budget_wh / 1000:.3f} kWh", use_inner_text=True)
    follow_links(page, "Set allowances")
    submit_form(page, cap="40", chargers="C3")
    confirm_preview(page, "This ends the plan for all chargers")


@pytest.mark.parametrize(("cap_kwh", "charger"), [("100", "C3"), ("4000000", "C0")], ids=["retired", "excessive"])
def test_allowance_preview_refuses_what_the_confirmation_refuses(
    cooperative: Cooperative, page: Page, cap_kwh: str, charger: str
) -> None:
    cooperative.run_office("retire", "C3", "--stolen", "--grace-days=0")
    cooperative.run_office("run-duties")
    cooperative.run_office("allowance", "sign", "--kwh=100", "--charger=C0")
    cooperative.get_office_error("allowance", "sign", f"--kwh={cap_kwh}", f"--charger={charger}")
    log_in(page, cooperative.start_office(), path="allowances")
    page.get_by_role("link", name="Set allowances").click()
    submit_form(page, cap=cap_kwh, chargers=charger)
    expect(page.locator("#preview, [role=alert]").first).to_be_visible(timeout=JOB_TIMEOUT_MS)
    preview_count = page.locator("#preview").count()
    assert preview_count == 0
