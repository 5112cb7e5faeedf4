"""The treasurer abandons logs whose validators are destroyed, on the command line and in the console."""

import json
import shutil
import subprocess
from urllib.parse import urljoin

import pytest
from console_page import confirm_preview, follow_links, log_in, submit_form
from cooperative import ANY_PORT, STATION_PASSWORD, Cooperative
from playwright.sync_api import Page
from station import TIMEOUT_S, Station, deliver_energy

pytest_plugins = ["office_fixtures"]


def spread_among_survivors(cooperative: Cooperative) -> None:
    for name in 4 * ["office", "C0", "C1"] + ["office"]:
        cooperative.plug_in("phone", name)
    cooperative.run_office("run-duties")


@pytest.mark.parametrize("uses_console", [False, True])
def test_charger_continues_in_successor_log(cooperative: Cooperative, page: Page, uses_console: bool) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    cooperative.run_office("activate-format", "--force")
    assert "no log is blocked" in cooperative.get_office_error("abandon-log", "--blocked")
    for name in ["C2", "C3"]:
        cooperative.stop_process(name)
        cooperative.run_office("retire", name, "--destroyed")
    cooperative.plug_in("phone", "C0", "--kwh=20")
    spread_among_survivors(cooperative)
    assert cooperative.get_terms_wh() == [50_000, 0, 50_000, 0, 0]

    if uses_console:
        log_in(page, console)
        follow_links(page, "Chargers", "Validators", "Abandon the blocked logs")
        submit_form(page)
        confirm_preview(page, "This cannot be undone", "continue in a successor log: 2")
    else:
        preview = cooperative.run_office("abandon-log", "--blocked", "--dry-run")
        assert [log["charger"] for log in preview["logs"] if log["has_successor"]] == ["C0", "C1"]
        assert cooperative.run_office("abandon-log", "--blocked")["logs"] == preview["logs"]
    spread_among_survivors(cooperative)
    cooperative.stop_process("C0")
    cooperative.start_process("C0", "charger", "--config", "C0/charger.toml", "run")
    cooperative.addresses["C0"] = cooperative.wait_for_event("C0", "listening for phones")["address"]
    spread_among_survivors(cooperative)
    assert cooperative.get_terms_wh() == [50_000, 20_000, 30_000, 0, 0]

    cooperative.plug_in("phone", "C0", "--kwh=30")
    spread_among_survivors(cooperative)
    assert cooperative.get_terms_wh() == [50_000, 50_000, 0, 0, 0]
    assert sorted(payout["payable_minor"] for payout in cooperative.run_office("payouts")) == [600, 900]


@pytest.mark.parametrize("uses_console", [False, True])
def test_credit_at_a_destroyed_charger_is_returned(cooperative: Cooperative, page: Page, uses_console: bool) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    cooperative.run_office("activate-format", "--force")
    for name in ["C0", "C1"]:
        cooperative.stop_process(name)
        cooperative.run_office("retire", name, "--destroyed")
    cooperative.run_office("abandon-log", "--blocked")
    assert cooperative.run_office("make-good-all", "--reason=Flood", "--dry-run")["compensated_wh"] == 50_000

    if uses_console:
        log_in(page, console)
        page.goto(urljoin(page.url, "/proofs"))
        follow_links(page, "Return all credit in doubt")
        page.get_by_label("Reason").fill("Flood")
        submit_form(page)
        confirm_preview(page, "50.000 kWh")
    else:
        cooperative.run_office("make-good-all", "--reason=Flood")
    assert [row["amount_wh"] for row in cooperative.run_office("make-goods")] == [50_000]
    assert cooperative.run_office("make-good-all", "--reason=Flood")["compensated_wh"] == 0


def test_awaited_validator_keeps_its_name_after_an_abandonment(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.run_office("activate-format", "--force")
    cooperative.run_office("abandon-log", "C1")
    cooperative.spread_updates()
    cooperative.plug_in("phone", "C0", "--kwh=20")
    cooperative.plug_in("phone", "office")
    cooperative.run_office("run-duties")
    # Its exit code is 1, because the office has no mirror.
    command = [cooperative.executable, "office", "--json", "alarms"]
    alarms = json.loads(subprocess.run(command, cwd=cooperative.directory, capture_output=True).stdout)
    assert alarms["valleys"][0]["oldest_entry"]["awaited_validators"] == ["C1", "C2", "C3"]


def restart_office(cooperative: Cooperative) -> None:
    """A restored office has no password file."""
    cooperative.start_process("office", "office", "serve", f"--listen={ANY_PORT}", f"--console-listen={ANY_PORT}")
    cooperative.addresses["office"] = cooperative.wait_for_event("office", '"address"')["address"]


def test_office_opens_with_only_the_later_of_two_abandonments(cooperative: Cooperative) -> None:
    cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    cooperative.run_office("activate-format", "--force")
    cooperative.run_office("backup", "backup")
    cooperative.run_office("abandon-log", "C0")
    cooperative.spread_updates()
    cooperative.stop_process("office")
    cooperative.write_file("passphrase", cooperative.run_command("office", "passphrase"))
    shutil.rmtree(cooperative.directory / "office")
    cooperative.run_office("restore", "backup", "--passphrase-file=passphrase")
    restart_office(cooperative)
    cooperative.carry_updates()
    cooperative.run_office("resume")
    cooperative.run_office("abandon-log", "C0", "--only-office")
    cooperative.stop_process("office")
    # The secure directory keeps only the records that the restored office has signed.
    shutil.rmtree(cooperative.directory / "office/data")
    restart_office(cooperative)
    for _ in range(3):
        cooperative.spread_updates()
    assert cooperative.get_terms_wh() == [50_000, 0, 50_000, 0, 0]


def test_station_meters_sessions_of_both_logs(cooperative: Cooperative) -> None:
    cooperative.start_all(has_station=True)
    cooperative.fund_phone()
    cooperative.spread_updates()
    cooperative.run_office("activate-format", "--force")
    address = cooperative.wait_for_event("C0", "listening for stations")["address"]
    station = Station(f"ws://{address}/ocpp/north", "1.6", STATION_PASSWORD)
    station.connect()
    station.send_boot()
    for is_abandoned, spent_wh in [(True, 7_000), (False, 14_000)]:
        assert cooperative.plug_in("phone", "C0", "--kwh=20", "--connector=1")["receipt"]["paid_wh"] == 20_000
        assert deliver_energy(station, 7_000, step_wh=1_000, step_interval_s=1, timeout_s=TIMEOUT_S) == 7_000
        if is_abandoned:
            cooperative.run_office("abandon-log", "C0")
        for _ in range(2):
            cooperative.spread_updates()
        assert cooperative.get_terms_wh() == [50_000, spent_wh, 50_000 - spent_wh, 0, 0]
    station.close()
