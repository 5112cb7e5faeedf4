"""The console while finality is held back, which is the normal state of the last two days' sessions."""

from console_page import confirm_preview, expect_texts, follow_links, log_in, search_console, submit_form
from cooperative import STATION_PASSWORD, Console, Cooperative
from playwright.sync_api import Page, expect
from station import TIMEOUT_S, Station, deliver_energy, wait_until
from test_console_access import PAGE_PATHS

pytest_plugins = ["office_fixtures"]


def carry_close_to_office(cooperative: Cooperative, page: Page, console: Console) -> None:
    """No other charger hears of the close, so it does not become final. Ends on the member's page."""

    def has_close_arrived() -> bool:
        for name in ["C0", "office"]:
            cooperative.plug_in("courier", name)
        page.goto(console.url + "member?q=M1")
        return page.locator("#sessions [data-label=State]").all_inner_texts() == ["pending"]

    wait_until(has_close_arrived)


def test_session_is_complete_only_once_its_close_is_final(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all(has_station=True)
    cooperative.fund_phone()
    log_in(page, console)
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", "1.6", STATION_PASSWORD)
    station.connect()
    station.send_boot()
    sequence = cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")["receipt"]["sequence"]
    cooperative.spread_updates()
    search_console(page, f"1.7 kWh at C0, entry {sequence}")
    expect_texts(page, "Pending. The payment is booked", "Cost at most 8.00 CHF")
    expect(page.locator("main .alert")).to_have_count(0)
    follow_links(page, "Record a dispute")
    submit_form(page, complaint="It stopped early")
    follow_links(page, "Continue", "Decide the dispute")
    submit_form(page, energy="20", reason="Fault")
    expect_texts(page, "give credit back once it is final", selector="[role=alert]")

    assert deliver_energy(station, 1_657, step_wh=1_000, step_interval_s=1, timeout_s=TIMEOUT_S) == 1_657
    station.close()
    carry_close_to_office(cooperative, page, console)
    expect_texts(page, "pending 1.657 kWh 0.66 CHF", "Credit left 48.343 kWh worth 19.34 CHF", "C0 48.343 kWh")
    expect_texts(page, "It stopped early Open", selector="#disputes")

    cooperative.spread_updates()
    follow_links(page, "Decide the dispute")
    submit_form(page, energy="20", reason="Fault")
    expect_texts(page, "The member is billed 1.657 kWh for this session")
    submit_form(page, energy="1.657")
    confirm_preview(page, "State final", "Cost to the cooperative 0.66 CHF")

    cooperative.run_office("void-payment", f"dispute C0, entry {sequence}")
    follow_links(page, "Continue")
    expect_texts(page, "The credit for it was voided")
    follow_links(page, "Decide the dispute")
    submit_form(page, energy="1.657", reason="Fault")
    confirm_preview(page)
    assert cooperative.run_office("statement", "M1")["closing"]["uncollected_minor"] == 66


def test_every_page_works_before_anything_is_final(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    sequence = cooperative.plug_in("phone", "C0", "--kwh=3.2")["receipt"]["sequence"]
    log_in(page, console)
    carry_close_to_office(cooperative, page, console)
    for energy, alert_count in [("3.2 kWh", 0), ("3\xa0kWh", 0), ("3,0 kWh", 1), ("5 kWh", 1)]:
        search_console(page, f"{energy} at C0, entry {sequence}.")
        expect_texts(page, energy, "Pending.", "1.28 CHF")
        expect(page.locator("main .alert")).to_have_count(alert_count)
        expect(page.locator("main")).not_to_contain_text("never be billed")
    follow_links(page, "Record a dispute")
    submit_form(page, complaint="Too slow")
    follow_links(page, "Continue")
    cooperative.run_office("block", "M1")
    cooperative.run_office("close-period")
    cooperative.enable_app()
    order = ["C0", "--seller=Inn", "--count=1", "--value=10", "--output=codes.csv"]
    batch = cooperative.run_office("vouchers", "issue", *order)["batch"]

    for path in set(PAGE_PATHS) - {"payouts/file", "payouts/transfers"}:
        assert page.request.get(f"{console.url}{path}?q=M1&name=C0&period=1&batch={batch}").status == 200, path
    for path, expected in [
        ("books/close", "Pending sessions are not on these statements"),
        ("member/close?member=M1&waiting_days=0", "Pending sessions will change the credit by -3.200 kWh"),
        ("charger/retire?charger=C0&is_destroyed=on", "Pending sessions 1"),
    ]:
        page.goto(console.url + path)
        submit_form(page)
        expect_texts(page, expected)
    assert cooperative.get_terms_wh()[:2] == [50_000, 0]
    assert cooperative.run_office("statement", "M1")["sessions"] == []
