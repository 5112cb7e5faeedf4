"""Open bugs of the console, the commands and the manual. Remove `expect_failure` together with the bug."""

import re

import pytest
from console_page import JOB_TIMEOUT_MS, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def expect_failure(request: pytest.FixtureRequest, reason: str) -> None:
    """Call this just before the last assertion, so that a failed set-up still fails the test."""
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(("cap_kwh", "charger"), [("100", "C3"), ("4000000", "C0")], ids=["retired", "excessive"])
def test_allowance_preview_refuses_what_the_confirmation_refuses(
    cooperative: Cooperative, page: Page, request: pytest.FixtureRequest, cap_kwh: str, charger: str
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
    expect_failure(request, "the preview does not validate allowances")
    assert preview_count == 0


def test_password_change_throttles_wrong_passwords(
    cooperative: Cooperative, page: Page, request: pytest.FixtureRequest
) -> None:
    console = cooperative.start_office()
    log_in(page, console)
    messages = []
    # The login refuses the sixth attempt.
    for _ in range(6):
        page.goto(console.url + "staff/change-password")
        submit_form(page, current_password="wrong", password="a long password", repetition="a long password")
        messages.append(page.get_by_role("alert").inner_text(timeout=JOB_TIMEOUT_MS))
    assert "current password is incorrect" in messages[0]
    expect_failure(request, "the password change has no throttle")
    assert "current password is incorrect" not in messages[-1]


def test_charger_status_prints_the_last_entry(cooperative: Cooperative, request: pytest.FixtureRequest) -> None:
    cooperative.fund_phone()
    cooperative.start_charger("C0")
    cooperative.plug_in("phone", "C0", "--kwh=1")
    status = cooperative.run_command("charger", "--config=C0/charger.toml", "status")
    assert "entries final" in status
    expect_failure(request, "`charger status` omits the argument of `retire --last-entry`")
    assert re.search(r"last entry\D*\d", status, re.IGNORECASE)
