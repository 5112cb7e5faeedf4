"""The console's open bugs, as strict expected failures. Only `check_behavior` raises the expected exception."""

import re
import shutil
from pathlib import Path
from urllib.parse import urlencode

import pytest
from bank_files import BOOKING_DATE, format_reference
from console_page import (
    JOB_TIMEOUT_MS,
    confirm_preview,
    expect_texts,
    log_in,
    open_preview,
    submit_form,
    wait_for_result,
)
from cooperative import STATION_PASSWORD, Console, Cooperative
from fake_clock import shift_clock
from playwright.sync_api import Page, expect
from station import Station, wait_until
from test_console_stopped_chargers import fund_second_member
from test_outages import list_days
from test_phones import share_payment
from test_tariffs import set_tariff
from test_vouchers import read_vouchers, redeem_voucher

pytest_plugins = ["office_fixtures"]


class OpenBugError(Exception):
    """The set-up has succeeded, and the console's behavior differs from the expected one."""


pytestmark = pytest.mark.xfail(reason="open bug", raises=OpenBugError, strict=True)


def check_behavior(is_correct: object, actual: object) -> None:
    if not is_correct:
        raise OpenBugError(actual)


def read_text(page: Page, selector: str = "main") -> str:
    return " ".join(page.locator(selector).inner_text().split())


def open_console(page: Page, console: Console, login: str = "treasurer") -> Console:
    log_in(page, console, login)
    expect_texts(page, "Today", selector="h1")
    return console


def submit_and_read(page: Page, url: str, **values: str | Path) -> str:
    """Submit the form at `url`, and return the text of its preview or of its refusal."""
    page.goto(url)
    submit_form(page, **values)
    outcome = page.locator("#preview, [role=alert]").first
    expect(outcome).to_be_visible(timeout=JOB_TIMEOUT_MS)
    return " ".join(outcome.inner_text().split())


def issue_voucher(cooperative: Cooperative) -> dict[str, str]:
    """Issue one voucher of 20.00 for C0, and return its row of the CSV file with its `batch`."""
    cooperative.enable_app()
    options = ["--seller=Inn", "--count=1", "--value=20", "--output=codes.csv"]
    batch = cooperative.run_office("vouchers", "issue", "C0", *options)["batch"]
    return read_vouchers(cooperative.directory / "codes.csv")[0] | {"batch": batch}


def declare_outage(cooperative: Cooperative, first_day_offset: int, last_day_offset: int) -> None:
    first_day, last_day = list_days(first_day_offset, last_day_offset)
    cooperative.run_office("outage", "declare", "C0", f"--from={first_day}", f"--to={last_day}")


def test_finds_the_billed_receipt_of_a_further_phone_at_a_convicted_charger(
    cooperative: Cooperative, page: Page
) -> None:
    directory = cooperative.directory
    shutil.copytree(directory / "C0", directory / "twin", ignore=shutil.ignore_patterns("binding"))
    console = cooperative.start_all()
    share_payment(cooperative)
    fund_second_member(cooperative)
    sequence = cooperative.plug_in("van", "C0", "--kwh=5")["receipt"]["sequence"]
    cooperative.spread_updates()
    cooperative.start_charger("twin")
    assert cooperative.plug_in("second", "twin", "--kwh=5")["receipt"]["sequence"] == sequence
    for name in ["C1", "C2", "C3", "office"]:
        cooperative.plug_in("second", name)
    cooperative.spread_updates()
    assert [row["cost_minor"] for row in cooperative.run_office("statement", "M1")["sessions"]] == [200]
    open_console(page, console)
    page.goto(f"{console.url}search?q=C0+{sequence}&member=M1")
    text = read_text(page, "#receipt")
    check_behavior("2.00 CHF" in text, text)


def test_second_outage_keeps_or_names_the_first(cooperative: Cooperative, page: Page) -> None:
    first_day, overlap_day, last_day, end_day = list_days(20, 30, 120, 121)
    declare_outage(cooperative, 30, 120)
    console = open_console(page, cooperative.start_office())
    text = submit_and_read(page, console.url + "charger/outage?charger=C0", first_day=first_day, last_day=overlap_day)
    if last_day not in text and end_day not in text and page.locator("#preview").count():
        confirm_preview(page)
        outages = cooperative.run_command("office", "outage", "list")
        check_behavior(f"until {end_day}" in outages, outages)


def test_warns_of_vouchers_for_an_unavailable_charger(cooperative: Cooperative, page: Page) -> None:
    cooperative.enable_app()
    declare_outage(cooperative, 0, 60)
    console = open_console(page, cooperative.start_office())
    text = submit_and_read(page, console.url + "vouchers/issue", charger="C0", seller="Inn", value="10")
    is_outage_named = re.search("unavailable|outage", text, re.IGNORECASE)
    assert is_outage_named or "25.000 kWh" in text
    check_behavior(is_outage_named, text)


def test_sold_energy_is_not_the_spent_credit(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    set_tariff(cooperative, 60)
    cooperative.run_office("tariff", "assign", "fast", "C0")
    cooperative.fund_phone()
    assert cooperative.plug_in("phone", "C0", "--kwh=10")["receipt"]["paid_wh"] == 15_000
    cooperative.spread_updates()
    assert cooperative.get_terms_wh()[1] == 15_000
    open_console(page, console)
    texts = [read_text(page, ".tiles")]
    page.goto(console.url + "books")
    texts += [read_text(page, ".tiles"), submit_and_read(page, console.url + "books/close")]
    check_behavior(all("10.000 kWh" in text or "15.000 kWh of credit" in text for text in texts), texts)


def test_retirement_preview_names_sold_vouchers(cooperative: Cooperative, page: Page) -> None:
    cooperative.run_office("vouchers", "sell", issue_voucher(cooperative)["batch"])
    console = open_console(page, cooperative.start_office())
    open_preview(page, console.url + "charger/retire?charger=C0&is_destroyed=on")
    text = read_text(page, "#preview")
    check_behavior("voucher" in text.lower(), text)


def test_search_reads_every_wording_of_a_receipt(cooperative: Cooperative, page: Page) -> None:
    console = open_console(page, cooperative.start_office())

    def is_recognized(query: str) -> bool:
        page.goto(f"{console.url}search?{urlencode({'q': query})}")
        return page.locator("#receipt").count() > 0

    assert is_recognized("C0, entry 2")
    queries = ["C0, Eintrag 2", "C0, écriture 2", "C0, registrazione 2"]
    queries.append("2 kWh at 0.20 CHF per kWh (0.40 CHF, 1 kWh of credit) at C0, entry 2")
    unrecognized_queries = [query for query in queries if not is_recognized(query)]
    check_behavior(not unrecognized_queries, unrecognized_queries)


def test_import_chooses_the_csv_format_that_fits(cooperative: Cooperative, page: Page) -> None:
    console = open_console(page, cooperative.start_office())
    for name, date_column, amount_column in [("A", "Datum", "Betrag"), ("B", "Date", "Sum")]:
        page.goto(console.url + "payments/mapping")
        submit_form(page, name=name, date_column=date_column, amount_column=amount_column, text_column="Text")
        wait_for_result(page)
    path = cooperative.directory / "b.csv"
    path.write_text(f"Date;Sum;Text\n{BOOKING_DATE};5.00;{format_reference('M1')}\n")
    assert "Credited to members 1" in submit_and_read(page, console.url + "payments/import?mapping=B", file=path)
    text = submit_and_read(page, console.url + "payments/import", file=path)
    check_behavior("Credited to members 1" in text, text)


def test_refunds_on_the_statement_of_several_phones_add_up(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    share_payment(cooperative)
    cooperative.run_office("block", "M1")
    cooperative.spread_updates()
    cooperative.run_office("close-account", "M1", "--waiting-days=0")
    cooperative.spread_updates()
    cooperative.run_office("refund", "M1")
    assert [payable["amount_minor"] for payable in cooperative.run_office("payables")] == [3_000]
    cooperative.run_office("close-period", "--allow-stale")
    open_console(page, console)
    page.goto(console.url + "statements/print?period=1&member=M1")
    rows = page.locator("article tr", has=page.get_by_role("cell", name=re.compile("^Refund"))).all_inner_texts()
    amounts = [float(re.findall(r"(-?[\d.]+)\sCHF", row)[-1]) for row in rows]
    assert amounts
    check_behavior(abs(sum(amounts)) == 30, rows)


def test_audit_log_describes_actions_in_the_terms_of_their_forms(cooperative: Cooperative, page: Page) -> None:
    set_tariff(cooperative, 90, "--window=22:00-06:00,60,40")
    console = open_console(page, cooperative.start_office())
    page.goto(console.url + "members/add")
    submit_form(page, member="M3", name="Gian Caduff")
    wait_for_result(page)
    page.goto(console.url + "audit")
    text = " ".join(page.locator("tbody").all_text_contents())
    assert "Gian Caduff" in text
    check_behavior("add member" in text.lower() and "22:00" in text, text)


def test_invitation_of_a_further_phone_names_its_member(cooperative: Cooperative, page: Page) -> None:
    share_payment(cooperative)
    cooperative.enable_app()
    console = open_console(page, cooperative.start_office())
    open_preview(page, console.url + "invitations/replace-phone?member=M1/Van+2")
    confirm_preview(page)
    page.goto(console.url + "invitations")
    text = read_text(page, "tbody")
    check_behavior(re.search("M1|Änna|Van 2", text), text)


def test_unavailable_charger_is_not_listed_as_in_service(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    declare_outage(cooperative, 0, 60)
    open_console(page, console)
    page.goto(console.url + "chargers")
    text = read_text(page, "tr:has(a:text-is('C0'))")
    check_behavior(re.search("unavailable|outage", text, re.IGNORECASE), text)


def test_today_shows_a_hazard_among_other_faults(
    cooperative: Cooperative, page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    stations = []
    for name, error_code in [("C0", "InternalError"), ("C1", "GroundFailure")]:
        cooperative.start_charger(name, has_station=True)
        address = cooperative.wait_for_event(name, "listening for stations")["address"]
        station = Station(f"ws://{address}/north", "1.6", STATION_PASSWORD)
        station.connect()
        station.send_boot()
        station.send_call("StatusNotification", {"connectorId": 1, "status": "Faulted", "errorCode": error_code})
        stations.append(station)
    cooperative.start_office()

    def are_faults_reported() -> bool:
        for name in ["C0", "C1", "office"]:
            cooperative.plug_in("courier", name)
        causes = {row["cause"] for row in cooperative.run_office("fleet")["service_list"]}
        return causes >= {"InternalError", "GroundFailure"}

    wait_until(are_faults_reported)
    cooperative.stop_process("office")
    for station in stations:
        station.close()
    with monkeypatch.context() as office_environment:
        shift_clock(office_environment, 2 * 86_400)
        console = cooperative.start_office()
    open_console(page, console)
    expect_texts(page, "lasting fault", selector="#tasks")
    text = read_text(page, "#tasks")
    check_behavior("ground fault" in text.lower(), text)


def test_refused_close_says_what_to_do_with_a_redeemed_blocked_voucher(cooperative: Cooperative, page: Page) -> None:
    voucher = issue_voucher(cooperative)
    console = cooperative.start_all()
    cooperative.run_office("vouchers", "block", voucher["batch"])
    redeem_voucher(cooperative, "courier", voucher["url"])
    cooperative.spread_updates()
    open_console(page, console)
    text = submit_and_read(page, console.url + "books/close")
    assert "blocked voucher" in text
    check_behavior(re.search(r"writ\w+ (\w+ )?off", text, re.IGNORECASE), text)


def test_retirement_preview_warns_of_the_lost_tolerance(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=1")
    cooperative.spread_updates()
    open_console(page, console)
    open_preview(page, console.url + "charger/retire?charger=C0&is_destroyed=on")
    text = read_text(page, "#preview")
    check_behavior(re.search("tolera|liar", text, re.IGNORECASE), text)


def test_assignment_keeps_or_names_the_tariff_of_a_connector(cooperative: Cooperative, page: Page) -> None:
    set_tariff(cooperative, 60)
    cooperative.run_office("tariff", "set", "slow", "--price-minor-per-kwh=50", "--payout-minor-per-kwh=30")
    cooperative.run_office("tariff", "assign", "fast", "C0", "--connector=2")
    assert "C0 connector 2" in cooperative.run_command("office", "tariff", "list")
    console = open_console(page, cooperative.start_office())
    open_preview(page, console.url + "prices/tariff/assign?name=slow", chargers="C0")
    text = read_text(page, "#preview")
    confirm_preview(page, "slow")
    is_kept = "C0 connector 2" in cooperative.run_command("office", "tariff", "list")
    check_behavior(is_kept or re.search("fast|connector 2", text, re.IGNORECASE), text)


def test_search_finds_a_voucher_by_its_serial(cooperative: Cooperative, page: Page) -> None:
    serial = issue_voucher(cooperative)["serial"]
    console = open_console(page, cooperative.start_office())
    page.goto(f"{console.url}search?q={serial}")
    text = read_text(page)
    assert serial in text
    check_behavior("Nothing matches" not in text, text)


def test_demoted_treasurer_cannot_download_voucher_codes(cooperative: Cooperative, page: Page) -> None:
    voucher = issue_voucher(cooperative)
    console = cooperative.start_office()
    password = cooperative.run_office("staff", "add", "anna", "--role=treasurer")["password"]
    open_console(page, Console(console.url, password), "anna")
    page.goto(f"{console.url}vouchers/print?batch={voucher['batch']}")
    submit_form(page)
    wait_for_result(page)
    download_url = page.url + "/download"
    assert voucher["code"] in page.request.get(download_url).text()
    cooperative.run_office("staff", "set-role", "anna", "viewer")
    response = page.request.get(download_url)
    check_behavior(voucher["code"] not in response.text(), response.status)


def test_confirmation_of_a_format_mentions_its_undecided_values(cooperative: Cooperative, page: Page) -> None:
    path = cooperative.directory / "a.csv"
    path.write_text(f"Datum;Betrag;Status;Text\n{BOOKING_DATE};7;Held;{format_reference('M1')}\n")
    console = open_console(page, cooperative.start_office())
    submit_and_read(page, console.url + "payments/import", file=path)
    page.get_by_label("Status is “Held”").select_option("undecided")
    with page.expect_navigation():
        page.get_by_role("button", name="Confirm the format").click()
    outcome = page.locator("#result, [role=alert]").first
    expect(outcome).to_be_visible(timeout=JOB_TIMEOUT_MS)
    text = outcome.inner_text()
    check_behavior(re.search("undecided|wait|held", text, re.IGNORECASE), text)


def test_refusals_of_vouchers_and_roads_have_no_internal_terms(cooperative: Cooperative, page: Page) -> None:
    cooperative.enable_app()
    cooperative.run_office("retire", "C3", "--destroyed")
    console = open_console(page, cooperative.start_office())
    messages = []
    for path in [
        "vouchers/issue?seller=Inn&charger=C0&value=10&commission=150",
        "vouchers/issue?seller=Inn&charger=C0&value=0",
        "vouchers/issue?seller=Inn&charger=C3&value=10",
        "validators/roads/declare?road=Furka&valleys=Uper",
    ]:
        messages.append(submit_and_read(page, console.url + path))
        assert page.locator("#preview").count() == 0
    pattern = re.compile("basis points|10000000|charger 3|row 2", re.IGNORECASE)
    check_behavior(not any(pattern.search(message) for message in messages), messages)
