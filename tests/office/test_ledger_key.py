"""The ledger key changes after a retirement or a theft, and the remaining chargers follow."""

import csv
import json
import shutil
from typing import Any

import pytest
from console_page import confirm_preview, log_in, open_preview
from cooperative import ANY_PORT, CHARGERS, Cooperative
from fake_clock import shift_clock
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]

DAY_S = 86_400


def add_chargers(cooperative: Cooperative, valley: str, *names: str) -> None:
    for name in names:
        options = [f"--valley={valley}", f"--output-directory={name}", f"--listen={ANY_PORT}"]
        cooperative.run_office("enroll-charger", name, *options)
        cooperative.start_charger(name)


def restart_charger(cooperative: Cooperative, name: str) -> None:
    if name in cooperative.processes:
        cooperative.stop_process(name)
    cooperative.start_process(name, "charger", f"--config={name}/charger.toml", "run")
    cooperative.addresses[name] = cooperative.wait_for_event(name, "listening for phones")["address"]


def carry_updates(cooperative: Cooperative, *further_names: str) -> None:
    for name in 4 * ["office", *CHARGERS, *further_names]:
        cooperative.plug_in("courier", name)


def run_charger(cooperative: Cooperative, name: str, *arguments: str) -> Any:
    return json.loads(cooperative.run_command("charger", f"--config={name}/charger.toml", *arguments, "--json"))


def list_payments_wh(cooperative: Cooperative, name: str, *options: str) -> list[int]:
    run_charger(cooperative, name, "export", "--ledger=ledger.csv", *options)
    rows = csv.DictReader((cooperative.directory / "ledger.csv").read_text().splitlines())
    return sorted(int(row["debit_wh"]) for row in rows if row["operation"] == "payment")


def list_readable_payments_wh(cooperative: Cooperative, name: str) -> list[int]:
    """An excluded charger can hold a certificate for entries that it cannot read."""
    return list_payments_wh(cooperative, name, "--allow-incomplete")


def test_retired_charger_receives_later_entries_and_reads_none(cooperative: Cooperative) -> None:
    add_chargers(cooperative, "Upper", "retired")
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=1")
    carry_updates(cooperative, "retired")
    cooperative.run_office("retire", "retired", "--destroyed", "--grace-days=0")
    cooperative.run_office("run-duties")
    for name in ["office", "retired", "C0"]:
        cooperative.plug_in("courier", name)
    cooperative.plug_in("phone", "C0", "--kwh=2")
    cooperative.plug_in("phone", "retired")
    carry_updates(cooperative, "retired")

    assert list_payments_wh(cooperative, "C1") == [1_000, 2_000]
    assert list_readable_payments_wh(cooperative, "retired") == [1_000]
    status, expected_status = (run_charger(cooperative, name, "status") for name in ["retired", "C1"])
    assert (status["held_entry_count"], status["convicted"]) == (expected_status["held_entry_count"], [])
    assert (status["ledger_key_absence"], expected_status["ledger_key_absence"]) == ("excluded", None)
    cooperative.run_office("run-duties")
    assert cooperative.get_terms_wh()[:2] == [50_000, 3_000]

    run_charger(cooperative, "C1", "export", "--bundle=history")
    cooperative.stop_process("retired")
    run_charger(cooperative, "retired", "import", "history")
    assert list_readable_payments_wh(cooperative, "retired") == [1_000]


def test_isolated_valley_and_empty_disk_catch_up_across_two_changes(
    cooperative: Cooperative, monkeypatch: pytest.MonkeyPatch
) -> None:
    add_chargers(cooperative, "Upper", "stolen1", "stolen2")
    add_chargers(cooperative, "Remote", "remote", "unvisited")
    cooperative.start_all()
    cooperative.fund_phone()
    carry_updates(cooperative, "stolen1", "stolen2", "remote", "unvisited")
    for index in [1, 2]:
        assert "The ledger key has changed" in cooperative.run_command("office", "retire", f"stolen{index}", "--stolen")
        carry_updates(cooperative, "stolen1", "stolen2")
        cooperative.plug_in("phone", "C0", f"--kwh={index}")
        carry_updates(cooperative, "stolen1", "stolen2")
        shift_clock(monkeypatch, 16 * index * DAY_S)
        cooperative.stop_process("office")
        for name in list(cooperative.processes):
            restart_charger(cooperative, name)
        cooperative.start_office()
    assert "Not yet confirmed by: remote, unvisited" in cooperative.run_command("office", "fleet")
    assert "reported stolen" in cooperative.get_office_error("retire", "stolen2", "--cancel")
    cooperative.import_payments("reference,member_id,amount\nBANK-2,M2,20.00\n")
    cooperative.create_phone("resident", "remote")
    cooperative.answer_request("resident", "collect", "--member=M2")
    cooperative.plug_in("resident", "remote", "--kwh=3")

    cooperative.stop_process("C0")
    shutil.rmtree(cooperative.directory / "C0" / "data")
    restart_charger(cooperative, "C0")
    carry_updates(cooperative, "remote")
    cooperative.plug_in("phone", "C0", "--kwh=4")
    cooperative.plug_in("resident", "remote", "--kwh=5")
    carry_updates(cooperative, "remote", "stolen1", "stolen2")
    run_charger(cooperative, "C1", "export", "--bundle=history")
    cooperative.stop_process("unvisited")
    run_charger(cooperative, "unvisited", "import", "history")

    for name in [*CHARGERS, "remote", "unvisited"]:
        assert list_payments_wh(cooperative, name) == [1_000, 2_000, 3_000, 4_000, 5_000], name
    # The remote charger made its first sale before either key had reached it.
    assert list_readable_payments_wh(cooperative, "stolen1") == [3_000]
    assert list_readable_payments_wh(cooperative, "stolen2") == [1_000, 3_000]


def test_console_changes_the_key_only_after_the_confirmation(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, console)
    open_preview(page, console.url + "charger/retire?charger=C0&is_stolen=on")
    expect(page.locator("main")).to_contain_text("The ledger key changes at once")
    assert cooperative.run_office("fleet")["ledger_key"] is None
    confirm_preview(page)
    page.goto(console.url + "chargers")
    expect(page.locator("main")).to_contain_text("Not yet confirmed by: C1, C2, C3")
    assert cooperative.run_office("fleet")["ledger_key"]["excluded_chargers"] == ["C0"]
