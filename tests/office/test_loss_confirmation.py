"""Each change that makes a host's rate exceed a price needs `--allow-loss`, or the console's checkbox."""

from datetime import date, timedelta
from typing import Any, NamedTuple

import pytest
from console_page import confirm_preview, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]

REFUSAL = "C0, a host would get"
FIRST_DATE, SECOND_DATE = (f"--effective={date.today() + timedelta(days=day_count)}" for day_count in [3, 6])
FILES = {"tariffs.csv": "charger_id,tariff\nC0,cheap\n", "rates.csv": "payee,payout_per_kwh\n=Dairy,0.50\n"}
SET_PRICE = "set-price --currency=CHF --payout-minor-per-kwh=10 --price-minor-per-kwh="
SET_TARIFF = "tariff set cheap --payout-minor-per-kwh=10 --price-minor-per-kwh="
SET_RATE = "tariff set-host-rate =Dairy --payout-minor-per-kwh="
USE_TARIFF = [f"{SET_TARIFF}36", "tariff assign cheap C0"]


class Change(NamedTuple):
    setup_commands: list[str]
    command: str
    # On the console's page of prices.
    link: str
    fields: dict[str, str]


# Before each, the base price is 0.40, and the host of C0 has a rate of 0.35.
CHANGES = {
    "set_price": Change([], f"{SET_PRICE}34", "Set the price", {"price": "0.34", "payout": "0.10"}),
    "withdraw_price": Change(
        [f"{SET_PRICE}60 {FIRST_DATE}", f"{SET_RATE}50 {SECOND_DATE}"], "withdraw-price 2", "Withdraw", {}
    ),
    "set_tariff": Change(USE_TARIFF, f"{SET_TARIFF}30", "Change", {"price": "0.30"}),
    "withdraw_tariff": Change(
        [*USE_TARIFF, f"{SET_TARIFF}60 {FIRST_DATE}", f"{SET_RATE}50 {SECOND_DATE}"],
        "tariff withdraw cheap",
        "Withdraw the scheduled prices",
        {},
    ),
    "assign_tariff": Change([f"{SET_TARIFF}30"], "tariff assign cheap C0", "Assign", {"chargers": "C0"}),
    "import_tariffs": Change(
        [f"{SET_TARIFF}30"], "tariff import tariffs.csv", "Import the chargers' tariffs", {"file": "tariffs.csv"}
    ),
    "set_host_rate": Change([], f"{SET_RATE}50", "Set a host's rate", {"payee": "=Dairy", "payout": "0.50"}),
    "import_host_rates": Change(
        [], "tariff import-host-rates rates.csv", "Import the hosts' rates", {"file": "rates.csv"}
    ),
}


def list_prices(cooperative: Cooperative) -> list[Any]:
    commands = ["prices", "tariff list", "tariff chargers", "tariff host-rates"]
    return [cooperative.run_office(*command.split()) for command in commands]


def prepare_change(cooperative: Cooperative, change: Change) -> list[Any]:
    for name, text in FILES.items():
        cooperative.write_file(name, text)
    for command in [f"{SET_RATE}35", *change.setup_commands]:
        cooperative.run_office(*command.split())
    return list_prices(cooperative)


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES.keys())
def test_command_needs_the_flag(cooperative: Cooperative, change: Change) -> None:
    prices, arguments = prepare_change(cooperative, change), change.command.split()
    for options in [[], ["--dry-run"]]:
        error = cooperative.get_office_error(*arguments, *options)
        assert REFUSAL in error
        assert "--allow-loss" in error
    cooperative.run_office(*arguments, "--allow-loss", "--dry-run")
    assert list_prices(cooperative) == prices
    cooperative.run_office(*arguments, "--allow-loss")
    assert list_prices(cooperative) != prices


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES.keys())
def test_console_needs_the_checkbox(cooperative: Cooperative, page: Page, change: Change) -> None:
    prices = prepare_change(cooperative, change)
    log_in(page, cooperative.start_office(), path="prices")
    follow_links(page, change.link)
    fields = {name: cooperative.directory / value if name == "file" else value for name, value in change.fields.items()}
    submit_form(page, **fields)
    expect_texts(page, REFUSAL)
    page.get_by_label("Allow a payout above the price").check()
    submit_form(page, **fields)
    expect_texts(page, "Nothing has been changed")
    assert list_prices(cooperative) == prices
    confirm_preview(page)
    assert list_prices(cooperative) != prices
