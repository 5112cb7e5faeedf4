"""The console in headless Chromium."""

import shutil

from console_page import log_in, search_console
from cooperative import Console, Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]

PATHS = ["", "chargers", "proofs", "books", "search?q=M1", "member?q=M1"]


def test_requires_a_login_for_every_page(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, Console(console.url, "incorrect"))
    expect(page.locator(".alert")).to_have_text("The password is incorrect.")
    log_in(page, console)
    for path in PATHS:
        assert page.request.get(console.url + path, max_redirects=0).status == 200
    [cookie] = page.context.cookies()
    page.get_by_role("button", name="Log out").click()
    expect(page.get_by_label("Password")).to_be_visible()
    for headers in [{"Cookie": f"{cookie['name']}={cookie['value']}"}, {"Cookie": "other=1"}]:
        for path in PATHS:
            assert page.request.get(console.url + path, max_redirects=0, headers=headers).status == 303


def test_finds_members_and_shows_their_names_as_text(cooperative: Cooperative, page: Page) -> None:
    log_in(page, cooperative.start_office())
    search_console(page, "änna")
    expect(page.locator("td")).to_have_text(["M1", "Änna Beispiel", "no phone yet"])
    search_console(page, "<b>")
    page.get_by_role("link", name="M2").click()
    expect(page.locator("h1")).to_have_text("=1+1 <b>Test</b>")
    search_console(page, "c1:9")
    expect(page.locator("main")).to_contain_text("has not reached the office yet")


def test_names_the_chargers_that_hold_up_finality(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.plug_in("phone", "office")
    cooperative.run_office("run-duties")
    log_in(page, console)
    expect(page.locator("#voters")).to_contain_text("C3")
    expect(page.locator("#map circle.age-0")).to_have_count(1)
    expect(page.locator("#map circle.age-3")).to_have_count(3)
    search_console(page, "C0 0")
    expect(page.locator("main")).to_contain_text("it is not final yet")
    cooperative.spread_news()
    page.goto(console.url)
    expect(page.locator("#voters")).to_contain_text("None.")


def test_explains_a_proof_and_withholds_the_payout(cooperative: Cooperative, page: Page) -> None:
    shutil.copytree(cooperative.directory / "C0", cooperative.directory / "twin")
    console = cooperative.start_all()
    cooperative.fund_phone()
    shutil.copytree(cooperative.directory / "phone", cooperative.directory / "clone")
    cooperative.plug_in("phone", "C0", "--kwh=5")
    cooperative.spread_news()
    cooperative.start_charger("twin")
    cooperative.plug_in("clone", "twin", "--kwh=9")
    for name in ["C1", "C2", "C3", "office"]:
        cooperative.plug_in("clone", name)
    cooperative.spread_news()

    [payout] = cooperative.run_office("payouts")
    assert (payout["payable_minor"], payout["withheld_minor"]) == (0, 150)
    assert cooperative.run_office("statement", "M1")["grants"][-1]["stranded_at"] == "C0"
    assert cooperative.get_terms_wh() == [50_000, 5_000, 45_000, 0, 0]
    log_in(page, console)
    expect(page.locator("#map circle.convicted")).to_have_count(1)
    page.get_by_role("link", name="Proofs").click()
    expect(page.locator("section")).to_contain_text("C0 in Upper: convicted")
    expect(page.locator("section")).to_contain_text("a history that contradicts that receipt")
