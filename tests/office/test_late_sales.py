"""Sales that reach the office after their charger's retirement, on the command line and in the console."""

import json

from console_page import confirm_preview, expect_texts, follow_links, log_in, search_console, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]


def test_treasurer_decides_late_sales(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.spread_updates()
    sequences = [cooperative.plug_in("phone", "C0", f"--kwh={kwh}")["receipt"]["sequence"] for kwh in [20, 5]]
    cooperative.stop_process("C0")
    cooperative.run_office("retire", "C0", "--destroyed", "--grace-days=0")
    cooperative.run_office("run-duties")
    for phone in ["courier", "phone"]:
        for name in 4 * ["office", "C1", "C2", "C3"]:
            cooperative.plug_in(phone, name)
    cooperative.run_office("run-duties")
    receipts = json.loads(cooperative.run_command("phone", "-d", "phone", "receipts", "--json"))
    assert [receipt["status"] for receipt in receipts] == ["late", "late"]
    assert [(sale["sequence"], sale["state"]) for sale in cooperative.run_office("late-sales")] == [
        (sequence, "open") for sequence in sequences
    ]
    assert cooperative.run_office("stranded")[0]["late_wh"] == 25_000
    assert "no late sale" in cooperative.get_office_error("late-sales", "accept", "C1")
    assert cooperative.run_office("late-sales", "accept", "C0", str(sequences[0]))[0]["state"] == "accepted"

    log_in(page, console)
    search_console(page, f"C0, entry {sequences[1]}")
    expect_texts(page, "billed only if the treasurer accepts it")
    follow_links(page, "C0", "Decide the late sale")
    submit_form(page)
    confirm_preview(page, "5.000 kWh", "accepted")
    assert cooperative.get_terms_wh() == [75_000, 25_000, 50_000, 0, 0]
    assert [payout["payable_minor"] for payout in cooperative.run_office("payouts")] == [750]
