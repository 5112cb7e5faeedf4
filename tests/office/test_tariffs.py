"""Tariffs on real processes: the command line, the console, a station and the label."""

import json
from datetime import UTC, date, datetime, timedelta
from zipfile import ZipFile

import pytest
from console_page import confirm_preview, expect_texts, follow_links, log_in, search_console, submit_form
from cooperative import STATION_PASSWORD, Cooperative
from playwright.sync_api import Page
from station import TIMEOUT_S, Station, Version, deliver_energy

pytest_plugins = ["office_fixtures"]

PHONE = ["phone", "--directory=phone"]


def format_window(start_hours: int, end_hours: int) -> str:
    """Return the UTC times that are that many hours from now."""
    now = datetime.now(UTC)
    return "-".join(f"{now + timedelta(hours=hours):%H:%M}" for hours in [start_hours, end_hours])


def set_tariff(cooperative: Cooperative, price_minor: int, *options: str) -> None:
    prices = [f"--price-minor-per-kwh={price_minor}", "--payout-minor-per-kwh=45"]
    cooperative.run_office("tariff", "set", "fast", *prices, "--time-zone=UTC", *options)


@pytest.mark.parametrize("version", ["1.6", "2.0.1"])
def test_every_report_has_the_energy_the_price_and_the_amount(
    cooperative: Cooperative, page: Page, version: Version
) -> None:
    console = cooperative.start_all(has_station=True)
    window = format_window(-2, 2)
    set_tariff(cooperative, 90, f"--window={window},60,40")
    cooperative.run_office("tariff", "assign", "fast", "C0", "--connector=1")
    cooperative.fund_phone()
    price = cooperative.run_command(*PHONE, "price", "C0", "--kwh=20")
    assert f"Connector 1: 0.60 CHF per kWh (tariff fast: 0.90 CHF per kWh, {window} 0.60 CHF)" in price
    assert "At most 20 kWh at 0.60 CHF per kWh (12.00 CHF, 30 kWh of credit)" in price
    assert "Other connectors: 0.40 CHF per kWh (the base price)" in price

    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", version, STATION_PASSWORD)
    station.connect()
    station.send_boot()
    receipt = cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")["receipt"]
    assert (receipt["paid_wh"], receipt["limit_wh"]) == (30_000, 20_000)
    assert deliver_energy(station, 7_350, step_wh=1_000, step_interval_s=1, timeout_s=TIMEOUT_S) == 7_350
    station.close()
    cooperative.spread_updates()

    assert cooperative.get_terms_wh() == [50_000, 11_025, 38_975, 0, 0]
    [session] = cooperative.run_office("statement", "M1")["sessions"]
    assert (session["energy_wh"], session["price_minor_per_kwh"], session["cost_minor"]) == (7_350, 60, 441)
    assert cooperative.run_command("office", "statement", "M1").split("entry 0")[1].split()[:4] == [
        *["-11.025", "-4.41", "7.350", "0.60"]
    ]
    [cdr] = cooperative.export_cdrs()
    assert (cdr["total_energy"], cdr["total_cost"]["incl_vat"]) == (7.35, 4.41)
    [tariff] = cdr["tariffs"]
    assert tariff["id"] == cdr["charging_periods"][0]["tariff_id"]
    assert tariff["elements"][0]["price_components"] == [{"type": "ENERGY", "price": 0.48, "vat": 25, "step_size": 1}]
    [payout] = cooperative.run_office("payouts")
    assert (payout["sold_wh"], payout["payable_minor"]) == (7_350, 294)
    cooperative.plug_in("phone", "C0", "--refresh")
    receipts = cooperative.run_command(*PHONE, "receipts")
    assert "7.35 kWh at 0.60 CHF per kWh (4.41 CHF, 11.025 kWh of credit) delivered" in receipts

    log_in(page, console)
    search_console(page, f"C0, entry {receipt['sequence']}")
    expect_texts(page, "7.350 kWh in", "0.60 CHF per kWh, paid with 11.025 kWh of credit", "4.41 CHF")
    cooperative.run_office("close-period")
    cooperative.run_office("export-statements", "statements.zip", "--period=1", "--printable")
    with ZipFile(cooperative.directory / "statements.zip") as archive:
        statements = "".join(archive.read(name).decode() for name in archive.namelist())
    assert "at 0.60 CHF per kWh (11.025 kWh of credit)" in statements.replace("\xa0", " ")
    cooperative.run_command("charger", "--config=C0/charger.toml", "labels", "--app-url=https://app.example.org")
    assert f"0.90 CHF per kWh, {window} 0.60 CHF" in (cooperative.directory / "labels.html").read_text()


def test_phone_pays_a_new_higher_price_only_when_told_to(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    assert "heard of no tariff" in cooperative.run_command(*PHONE, "price", "C0")
    set_tariff(cooperative, 60)
    cooperative.run_office("tariff", "import", cooperative.write_file("tariffs.csv", "charger_id,tariff\nC0,fast\n"))
    for name in ["office", "C0"]:
        cooperative.plug_in("courier", name)
    purchase = [*PHONE, "plug-in", cooperative.addresses["C0"], "--kwh=2"]
    for options in [[], ["--max-price-minor-per-kwh=59"]]:
        error = cooperative.run_command(*purchase, *options, is_failure_expected=True)
        assert "It asks for 0.60 CHF per kWh, and nothing is paid" in error
    assert json.loads(cooperative.run_command(*PHONE, "receipts", "--json")) == []
    output = cooperative.run_command(*purchase, "--max-price-minor-per-kwh=60")
    assert "Paid 2 kWh at 0.60 CHF per kWh (1.20 CHF, 3 kWh of credit) at C0" in output
    assert "less than requested" not in output
    stop_day = date.today() + timedelta(days=3)
    assert "15 kWh" in cooperative.run_command(*PHONE, "plan", "C0", "--kwh=10", f"--date={stop_day}")


def test_dry_run_signs_nothing_and_lists_can_be_imported_again(cooperative: Cooperative) -> None:
    prices = ["--price-minor-per-kwh=60", "--payout-minor-per-kwh=45"]
    cooperative.run_office("--dry-run", "tariff", "set", "fast", *prices)
    assert "No tariff is set" in cooperative.run_command("office", "tariff", "list")
    assert "as 22:00-06:00,30,22" in cooperative.get_office_error("tariff", "set", "fast", *prices, "--window=22-6,0.3")
    set_tariff(cooperative, 60)
    cooperative.run_office("tariff", "assign", "fast", "C0", "C1")
    cooperative.run_office("tariff", "assign", "none", "C1", "--connector=2")
    cooperative.run_office("tariff", "set-host-rate", "=Dairy", "--payout-minor-per-kwh=50")
    assert "Applies to C0, C1" in cooperative.run_command("office", "tariff", "list")
    cooperative.run_office("tariff", "chargers", "--csv=list.csv")
    summary = cooperative.run_office("tariff", "import", "list.csv")
    assert (summary["row_count"], summary["changed_count"]) == (3, 0)
    assert "0.50" in cooperative.run_command("office", "tariff", "host-rates")
    cooperative.run_office("tariff", "set-host-rate", "=Dairy", "--none")
    assert cooperative.run_office("tariff", "host-rates") == []


def test_console_sets_assigns_and_withdraws_tariffs(cooperative: Cooperative, page: Page) -> None:
    log_in(page, cooperative.start_office(), path="prices")
    follow_links(page, "Add a tariff")
    submit_form(
        page, name="<b>fast", price="0,60", payout="0.45", times_1="22:00-06:00", price_1="0.30", payout_1="0.2"
    )
    confirm_preview(page, "<b>fast", "no charger", "22:00-06:00", "0.30 CHF", "at other times")
    follow_links(page, "Continue", "Assign")
    submit_form(page, chargers="C0, C2", connector="1")
    confirm_preview(page, "C0, C2", "0.60 CHF")
    follow_links(page, "Continue", "Change")
    submit_form(page, price="0.70", effective_date=str(date.today() + timedelta(days=9)))
    confirm_preview(page, "0.60 CHF", "0.70 CHF")
    follow_links(page, "Continue", "Withdraw the scheduled prices")
    submit_form(page)
    confirm_preview(page, "0.60 CHF")
    follow_links(page, "Continue", "Import the chargers' tariffs")
    submit_form(
        page, file=cooperative.directory / cooperative.write_file("tariffs.csv", "charger_id,tariff\nC2,none\n")
    )
    confirm_preview(page, "New or changed")
    follow_links(page, "Continue", "Set a host's rate")
    submit_form(page, payee="=Dairy", payout="0.25")
    confirm_preview(page, "=Dairy, with 1 charger", "0.25 CHF")
    follow_links(page, "Continue")
    expect_texts(page, "Applies to C0 connector 1.", selector="#tariffs")
    expect_texts(page, "=Dairy", "0.25 CHF", selector="#host-rates")
    [tariff] = cooperative.run_office("tariff", "list")["tariffs"]
    assert [len(version["windows"]) for version in tariff["versions"]] == [1]
    follow_links(page, "Chargers", "C0")
    expect_texts(page, "Connector 1", "0.60 CHF per kWh, 22:00-06:00 0.30 CHF", selector="#tariff")
