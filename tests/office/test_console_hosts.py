"""The log position of a host's handover, in the console."""

from console_page import confirm_preview, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]


def test_first_entry_divides_the_sales_between_two_hosts(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    sequences = [cooperative.plug_in("phone", "C0", f"--kwh={kwh}")["receipt"]["sequence"] for kwh in [1, 2, 4]]
    cooperative.spread_updates()
    log_in(page, console, path="charger?name=C0")
    follow_links(page, "Set the host")
    submit_form(page, payee="Inn", first_entry=str(sequences[2]))
    confirm_preview(page, "Inn 0.90 CHF", f"ends before entry {sequences[2]}.")
    follow_links(page, "Continue")
    expect_texts(page, f"{sequences[2]} read at the charger", selector="#tenures")

    follow_links(page, "Enter the handover's entry")
    submit_form(page, first_entry="third")
    expect_texts(page, "third", selector="[role=alert]")
    submit_form(page, first_entry=str(sequences[1]))
    confirm_preview(page, "It has earned in this period 0.30 CHF")
    payouts_minor = {row["payee"]: row["payable_minor"] for row in cooperative.run_office("payouts")}
    assert (payouts_minor["Inn"], sum(payouts_minor.values())) == (180, 210)
