"""A member with several phones, on the command line and in the console."""

from console_page import confirm_preview, expect_texts, follow_links, log_in, search_console, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]


def share_payment(cooperative: Cooperative) -> None:
    """Give M1 a first phone and a van with a limit of 8.00, and share a payment of 30.00 between them."""
    for phone in ["first", "van"]:
        cooperative.create_phone(phone)
    cooperative.answer_request("first", "collect", "--member=M1")
    cooperative.answer_request("van", "phones", "add", "M1", "Van 2", "--monthly-limit=8,00")
    cooperative.import_payments("reference,member_id,amount\nR1,M1,30.00\n")
    assert [cooperative.answer_request(phone, "collect")["amount_wh"] for phone in ["van", "first"]] == [20_000, 55_000]


def test_each_phone_pays_with_its_own_key_and_is_blocked_alone(cooperative: Cooperative) -> None:
    share_payment(cooperative)
    cooperative.start_all()
    cooperative.plug_in("van", "C0", "--kwh=5")
    cooperative.spread_updates()
    phones = cooperative.run_office("statement", "M1")["phones"]
    assert [(phone["name"], phone["cost_minor"]) for phone in phones] == [("First phone", 0), ("Van 2", 200)]
    assert "(Van 2)" in cooperative.run_command("office", "statement", "M1")
    cooperative.run_office("block", "m1/van 2")
    cooperative.spread_updates()
    assert [phone["state"] for phone in cooperative.run_office("phones", "list", "M1")["phones"]] == [
        "active",
        "blocked",
    ]
    cooperative.plug_in("first", "C0", "--kwh=5")
    cooperative.spread_updates()
    assert [phone["cost_minor"] for phone in cooperative.run_office("statement", "M1")["phones"]] == [200, 200]
    assert cooperative.run_office("reconcile")["is_balanced"]


def test_refuses_invalid_phones_and_names_the_value(cooperative: Cooperative) -> None:
    share_payment(cooperative)
    cooperative.enable_app()
    for arguments, expected in [
        (["invite", "M1", "van 2"], 'already has a phone or an invitation with phone_name="van 2"'),
        (["invite", "M1", "a/b"], 'phone_name="a/b"'),
        (["invite", "M1", "Van 3", "--monthly-limit=ten"], '--monthly-limit="ten"'),
        (["invite", "M9", "Van 3"], 'member="M9" is unknown'),
        (["set", "M1", "--no-limit"], 'member="M1" has several phones'),
        (["remove", "M1/Van 9"], 'member="M1/Van 9" is unknown'),
        (["revoke-invitation", "M1", "Van 3"], "no unused invitation"),
    ]:
        assert expected in cooperative.get_office_error("phones", *arguments)
    assert "Van 2" in cooperative.run_command("office", "phones", "list", "M1")
    assert cooperative.run_office("phones", "list", "M1")["invitations"] == []


def test_console_invites_limits_and_removes_phones(cooperative: Cooperative, page: Page) -> None:
    share_payment(cooperative)
    cooperative.enable_app()
    log_in(page, cooperative.start_office())
    search_console(page, "M1/Van 2")
    page.get_by_role("link", name="(M1)").click()
    expect_texts(page, "First phone", "Van 2", "8.00 CHF", "Shared balance: 0.00 CHF", selector="#phones")
    follow_links(page, "Invite a further phone")
    submit_form(page, name="<b>Van 3<b>", monthly_limit="50")
    expect(page.locator("#code")).not_to_be_empty()
    follow_links(page, "Continue")
    expect_texts(page, "<b>Van 3<b> invited", "50.00 CHF", selector="#phones")

    van = page.locator("#phones tr", has_text="Van 2")
    van.get_by_role("link", name="Change").click()
    expect(page.locator("[name=monthly_limit]")).to_have_value("8.00")
    submit_form(page, monthly_limit="12.50")
    follow_links(page, "Continue")
    expect(van).to_contain_text("12.50 CHF")
    van.get_by_role("link", name="Remove").click()
    submit_form(page)
    confirm_preview(page, "Van 2", "worth 8.00 CHF")
    follow_links(page, "Continue")
    expect(van).to_contain_text("removed")
    expect_texts(page, "active", selector="#account")

    cooperative.run_office("close-period", "--allow-stale")
    page.reload()
    follow_links(page, "Period 1")
    expect_texts(page, "Charging sessions of First phone", "Van 2 12.50 CHF 8.00 CHF", selector="article")
