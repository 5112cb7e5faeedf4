"""Vouchers on the command line and in the console, with charger processes."""

import csv
import json
from pathlib import Path

from console_page import confirm_preview, download_result, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]


def read_vouchers(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))


def redeem_voucher(cooperative: Cooperative, phone: str, text: str, is_failure_expected: bool = False) -> str:
    arguments = ["phone", "-d", phone, "voucher", "redeem", cooperative.addresses["C0"], text]
    return cooperative.run_command(*arguments, is_failure_expected=is_failure_expected)


def test_guest_and_member_redeem_vouchers_and_the_books_balance(cooperative: Cooperative) -> None:
    cooperative.enable_app()
    cooperative.fund_phone()
    cooperative.run_command("phone", "-d", "guest", "init", "office/roster")
    order = ["vouchers", "issue", "C0", "--seller=Village Shop", "--count=4", "--value=10", "--commission-percent=5"]
    assert cooperative.run_office("--dry-run", *order)["batch"] is None
    batch = cooperative.run_office(*order, "--output=codes.csv")["batch"]
    assert (cooperative.directory / "codes.csv").stat().st_mode & 0o077 == 0
    first, second, third, _ = read_vouchers(cooperative.directory / "codes.csv")
    assert (first["serial"], first["kwh"], first["value"]) == (f"{batch}-001", "25.000", "10.00")
    cooperative.start_all()

    assert "is not known at C0" in redeem_voucher(cooperative, "phone", second["code"], is_failure_expected=True)
    cooperative.run_command("phone", "-d", "guest", "voucher", "add", first["url"])
    assert cooperative.plug_in("guest", "C0", "--kwh=10")["receipt"]["paid_wh"] == 10_000
    assert json.loads(cooperative.run_command("phone", "-d", "guest", "balance", "--json"))["total_wh"] == 15_000
    assert "has added 25 kWh at C0" in redeem_voucher(cooperative, "phone", second["code"].lower())
    assert "by somebody else" in redeem_voucher(cooperative, "phone", first["code"], is_failure_expected=True)
    mistyped_code = ("3" if third["code"][0] == "2" else "2") + third["code"][1:]
    assert "check digit" in redeem_voucher(cooperative, "phone", mistyped_code, is_failure_expected=True)
    top_up = ["phone", "-d", "guest", "top-up", "request", "--kwh=1", "--output=request"]
    assert "a guest's wallet" in cooperative.run_command(*top_up, is_failure_expected=True)

    cooperative.spread_updates()
    assert cooperative.get_terms_wh() == [75_000, 0, 75_000, 0, 0]
    assert "voucher redeemed" in cooperative.run_command("office", "statement", "M1")
    assert len(cooperative.run_office("vouchers", "block", batch, "--numbers=3")) == 1
    cooperative.spread_updates()
    assert "blocked by the office" in redeem_voucher(cooperative, "guest", third["url"], is_failure_expected=True)
    (row,) = cooperative.run_office("vouchers", "list")
    assert [row[f"{state}_count"] for state in ["unsold", "sold", "redeemed", "blocked"]] == [1, 0, 2, 1]
    settlement = ["vouchers", "settle", "Village Shop", "--amount=19.00", "--reference=R1"]
    assert cooperative.run_office(*settlement)["owed_minor"] == 0
    assert cooperative.run_office("reconcile")["is_balanced"]
    audit_log = cooperative.run_command("office", "--json", "staff", "audit-log")
    assert "PrintVouchers" in audit_log
    assert first["code"] not in audit_log


def test_clerk_blocks_the_lost_phone_of_a_guest_and_moves_its_credit(cooperative: Cooperative) -> None:
    cooperative.enable_app()
    order = ["vouchers", "issue", "C0", "--seller=Inn", "--count=1", "--value=10", "--output=codes.csv"]
    batch = cooperative.run_office(*order)["batch"]
    cooperative.start_all()
    cooperative.run_command("phone", "-d", "lost", "init", "office/roster")
    redeem_voucher(cooperative, "lost", read_vouchers(cooperative.directory / "codes.csv")[0]["url"])
    cooperative.plug_in("lost", "C0", "--kwh=10")
    cooperative.spread_updates()

    guest = cooperative.run_office("vouchers", "list", batch)[0]["redeemer"]
    assert cooperative.run_office("statement", guest)["closing"]["credit_minor"] == 600
    assert cooperative.run_office("block", guest)["credit_wh"] == 15_000
    cooperative.create_phone("new")
    cooperative.answer_request("new", "replace-phone", guest)
    assert cooperative.plug_in("new", "C0", "--kwh=5")["receipt"]["paid_wh"] == 5_000
    lost_plug_in = ["phone", "-d", "lost", "plug-in", cooperative.addresses["C0"], "--kwh=1"]
    cooperative.run_command(*lost_plug_in, is_failure_expected=True)
    cooperative.spread_updates()
    assert cooperative.get_terms_wh(guest) == [25_000, 15_000, 10_000, 0, 0]


def test_console_issues_prints_blocks_and_settles_a_batch(cooperative: Cooperative, page: Page) -> None:
    cooperative.enable_app()
    log_in(page, cooperative.start_all(), path="vouchers")
    follow_links(page, "Issue vouchers")
    submit_form(page, charger="C0", seller="<Inn>", count="3", value="20,00", commission="10")
    confirm_preview(page, "50.000 kWh", "2.00")
    follow_links(page, "Continue", "Print vouchers")
    batch = cooperative.run_office("vouchers", "list")[0]["batch"]
    submit_form(page)
    sheet = download_result(page).read_text()
    follow_links(page, "Continue", "Print vouchers")
    page.get_by_label("Format").select_option("csv")
    submit_form(page)
    vouchers = read_vouchers(download_result(page))
    assert sheet.count("<svg") == len(vouchers) == 3
    assert all(voucher["code"] in sheet for voucher in vouchers)

    follow_links(page, "Continue", "Record as sold")
    submit_form(page, numbers="1")
    confirm_preview(page, f"{batch}-001")
    follow_links(page, "Continue", "Block vouchers")
    submit_form(page)
    confirm_preview(page, f"{batch}-002", f"{batch}-003")
    redeem_voucher(cooperative, "courier", vouchers[1]["url"])
    cooperative.spread_updates()
    follow_links(page, "Today")
    expect_texts(page, "1 blocked vouchers have been redeemed")
    follow_links(page, "Books", "Vouchers")
    expect_texts(page, "1 in doubt", "<Inn>", selector="#batches")
    follow_links(page, batch, "Write off vouchers")
    submit_form(page)
    confirm_preview(page, "written off")
    follow_links(page, "Continue", "Vouchers", "Record a payment")
    submit_form(page, amount="18", reference="R1")
    confirm_preview(page, "Still owed")
    assert cooperative.run_office("vouchers", "sellers")[0]["owed_minor"] == 0
    assert cooperative.run_office("reconcile")["is_balanced"]
