"""Chargers that are unavailable for a time, on the command line and in the console."""

import json
from datetime import date, timedelta

from console_page import confirm_preview, expect_texts, follow_links, log_in, submit_form, wait_for_result
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]

PHONE = ["phone", "--directory=phone"]


def list_days(*day_counts: int) -> list[str]:
    today = date.today()
    return [str(today + timedelta(days=day_count)) for day_count in day_counts]


def test_wallet_and_office_avoid_a_declared_outage_and_say_why(cooperative: Cooperative) -> None:
    first_day, stop_day, last_day, end_day = list_days(0, 5, 40, 41)
    declaration = ["outage", "declare", "C0", f"--from={first_day}", f"--to={last_day}"]
    cooperative.run_office("--dry-run", *declaration)
    assert cooperative.run_office("outage", "list") == []
    period = f"C0 is unavailable from {first_day} 00:00"
    assert period in cooperative.run_command("office", *declaration)
    assert f"until {end_day} 00:00" in cooperative.run_command("office", "outage", "list")

    cooperative.fund_phone()
    balance = json.loads(cooperative.run_command(*PHONE, "balance", "--json"))
    assert balance["total_wh"] == 50_000
    assert "C0" not in [credit["charger"] for credit in balance["available"]]
    plan = [*PHONE, "plan", "C0", "--kwh=1", f"--date={stop_day}"]
    assert period in cooperative.run_command(*plan, is_failure_expected=True)
    assert "No plans" in cooperative.run_command(*PHONE, "plan", "--list")

    cooperative.run_office("outage", "cancel", "C0")
    assert cooperative.run_office("outage", "list") == []
    cooperative.answer_request("phone", "top-up", "--kwh=1", "--reference=DESK")
    assert "C0 already holds 1 kWh" in cooperative.run_command(*plan)


def test_refuses_an_impossible_outage(cooperative: Cooperative) -> None:
    earlier_day, past_day, first_day, last_day, distant_day = list_days(-9, -3, 3, 9, 4000)
    for arguments, expected_text in [
        (["declare", "C0", f"--from={last_day}", f"--to={first_day}"], "its end must follow its start"),
        (["declare", "C0", f"--from={earlier_day}", f"--to={past_day}"], "its end must be in the future"),
        (["declare", "C0", f"--to={distant_day}"], "its end must be within 5 years"),
        (["declare", "C0", "--to=spring"], "expected a date"),
        (["declare", "C9", f"--to={last_day}"], "C9"),
        (["cancel", "C0"], "no such outage is declared"),
    ]:
        assert expected_text in cooperative.get_office_error("outage", *arguments)
    assert cooperative.run_office("outage", "list") == []


def test_console_declares_and_cancels_an_outage(cooperative: Cooperative, page: Page) -> None:
    first_day, last_day, end_day = list_days(30, 60, 61)
    cooperative.fund_phone()
    log_in(page, cooperative.start_office(), path="charger?name=C0")
    follow_links(page, "Declare an outage")
    submit_form(page, first_day=first_day, last_day=last_day)
    period = f"unavailable from {first_day} 00:00 until {end_day} 00:00"
    confirm_preview(page, period, "50.000 kWh of 1 member", "its credit is recalled")
    follow_links(page, "Continue", "Chargers")
    expect_texts(page, f"C0 is {period}", selector="#outages")
    follow_links(page, "Cancel the outage")
    submit_form(page)
    wait_for_result(page)
    assert cooperative.run_office("outage", "list") == []
