"""Who can see and change what in the console."""

import re
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from console_page import (
    JOB_TIMEOUT_MS,
    confirm_preview,
    download_result,
    follow_links,
    log_in,
    submit_form,
    wait_for_result,
)
from cooperative import Console, Cooperative
from playwright.sync_api import Browser, Page, expect

pytest_plugins = ["office_fixtures"]

SOURCE_DIRECTORY = Path(__file__).parents[2] / "crates/office/console/src"
# The paths come from the source, so that a new page or operation is covered too.
PAGE_PATHS = re.findall(r'\("/(.*)", ', (SOURCE_DIRECTORY / "pages/mod.rs").read_text())
OPERATION_PATHS = [
    path for file in SOURCE_DIRECTORY.glob("operations/*") for path in re.findall(r' path: "/(.*)"', file.read_text())
]


def add_account(cooperative: Cooperative, console: Console, role: str) -> Console:
    """The login is the role's name."""
    return Console(console.url, cooperative.run_office("staff", "add", role, f"--role={role}")["password"])


def list_audit_records(cooperative: Cooperative) -> Any:
    return cooperative.run_office("staff", "audit-log")["rows"]


def test_requires_a_login_for_every_address(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, Console(console.url, "incorrect"))
    expect(page.get_by_role("alert")).to_have_text("The login or password is incorrect.")
    log_in(page, console, path="member?q=M1")
    expect(page.locator("h1")).to_have_text("Änna Beispiel")
    [cookie] = page.context.cookies()
    page.get_by_role("button", name="Log out").click()
    expect(page.get_by_label("Password")).to_be_visible()
    headers = {"Cookie": f"{cookie['name']}={cookie['value']}"}
    assert min(len(PAGE_PATHS), len(OPERATION_PATHS)) >= 20
    for method, paths in [("GET", PAGE_PATHS + OPERATION_PATHS), ("POST", OPERATION_PATHS)]:
        for path in [*paths, "jobs/1"]:
            response = page.request.fetch(console.url + path, method=method, max_redirects=0, headers=headers)
            assert response.headers["location"].startswith("/login"), path


def test_throttles_wrong_passwords(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    forms: list[Any] = [{"login": "treasurer", "password": text} for text in [*5 * ["wrong"], console.password]]
    assert [page.request.post(console.url + "login", form=form).status for form in forms] == [*5 * [403], 429]


def test_viewer_can_change_nothing(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, add_account(cooperative, console, "viewer"), "viewer", "member?q=M1")
    expect(page.locator("#credit")).to_be_visible()
    expect(page.locator("main .button")).to_have_count(0)
    records = list_audit_records(cooperative)
    fields: Any = {"member": "M3", "name": "New"}
    statuses = {path: page.request.post(console.url + path, multipart=fields).status for path in OPERATION_PATHS}
    allowed_paths = {path for path, status in statuses.items() if status != 403}
    assert allowed_paths == {"statements/export", "statements/host-file", "staff/change-password"}
    assert list_audit_records(cooperative) == records


def test_viewer_downloads_a_host_file_and_changes_nothing(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_all()
    cooperative.fund_phone()
    cooperative.plug_in("phone", "C0", "--kwh=1")
    cooperative.spread_updates()
    cooperative.run_office("close-period")
    cooperative.run_office("export-host-file", "=Dairy", "dairy.audit")
    log_in(page, add_account(cooperative, console, "viewer"), "viewer", "statements")
    records = list_audit_records(cooperative)
    follow_links(page, "Export a host's audit file")
    submit_form(page, payee="=Dairy")
    assert download_result(page).read_bytes() == (cooperative.directory / "dairy.audit").read_bytes()
    assert [row for row in list_audit_records(cooperative) if row["actor"] == "viewer" and row not in records] == []


def test_service_checks_the_current_role_at_the_confirmation(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    cooperative.fund_phone()
    log_in(page, add_account(cooperative, console, "desk"), "desk", "member/block?member=M1")
    expect(page.locator("h1")).to_have_text("Block the account")
    assert page.request.get(console.url + "books/close").status == 403
    submit_form(page)
    page.locator("#preview").wait_for()
    cooperative.run_office("staff", "set-role", "desk", "viewer")
    page.get_by_role("button", name="Confirm").click()
    expect(page.locator("h1")).to_have_text("Not allowed")
    assert cooperative.run_office("statement", "M1")["member"]["block_time"] is None
    cooperative.run_office("staff", "disable", "desk")
    page.reload()
    expect(page.get_by_label("Password")).to_be_visible()


def test_session_of_a_disabled_account_stays_ended_once_it_is_enabled(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    account = add_account(cooperative, console, "viewer")
    log_in(page, account, "viewer")
    expect(page.locator("h1")).to_have_text("Today")
    cooperative.run_office("staff", "disable", "viewer")
    cooperative.run_office("staff", "set-role", "viewer", "treasurer")
    page.reload()
    expect(page.get_by_label("Password")).to_be_visible()
    log_in(page, account, "viewer")
    expect(page.locator("h1")).to_have_text("Today")


def test_another_site_can_change_nothing(cooperative: Cooperative, browser: Browser) -> None:
    console, page = cooperative.start_office(), browser.new_page()
    form = (
        f'<form method="post" action="{console.url}members/add" enctype="multipart/form-data">'
        '<input name="member" value="M3"><input name="name" value="New"><button>Send</button></form>'
    )
    cooperative.write_file("index.html", form)
    log_in(page, console)
    expect(page.locator("h1")).to_have_text("Today")
    handler = partial(SimpleHTTPRequestHandler, directory=cooperative.directory)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        # Another port is the same site for cookies, so only the check of the origin rejects the first one.
        for host in ["127.0.0.1", "localhost"]:
            page.goto(f"http://{host}:{server.server_port}/")
            with page.expect_response(console.url + "members/add") as response:
                page.get_by_role("button").click()
            assert response.value.status == 403
        server.shutdown()
    assert "M3" in cooperative.get_office_error("statement", "M3")

    page.goto(console.url)
    page.set_content(form)
    page.get_by_role("button").click()
    expect(wait_for_result(page)).to_contain_text("New (M3)")
    page.close()


def test_runs_a_confirmed_preview_once(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, console)
    preview_urls = []
    for _ in range(2):
        follow_links(page, "Books", "Close the period")
        submit_form(page)
        page.locator("#preview").wait_for()
        preview_urls.append(page.url)
    confirm_preview(page)
    assert "is already closed" in page.request.post(preview_urls[0], form={"revision": 0}).text()
    assert "Done." in page.request.post(preview_urls[1], form={"revision": 0}).text()
    assert cooperative.run_office("reconcile")["period"] == 2


def test_new_password_ends_sessions_and_no_secret_is_logged(cooperative: Cooperative, page: Page) -> None:
    console, password = cooperative.start_office(), "a new long password"
    log_in(page, console)
    follow_links(page, "treasurer", "Change my password")
    submit_form(page, current_password=console.password, password=password, repetition=password)
    page.get_by_role("button", name="Log in").wait_for()
    log_in(page, Console(console.url, password))
    expect(page.locator("h1")).to_have_text("Today")
    assert "last treasurer" in cooperative.get_office_error("staff", "disable", "treasurer")
    records = list_audit_records(cooperative)
    assert (records[0]["actor"], records[0]["action"]) == ("treasurer", "ChangePassword")
    assert "argon2" not in str(records)


def test_password_change_throttles_wrong_passwords(cooperative: Cooperative, page: Page) -> None:
    console = cooperative.start_office()
    log_in(page, console)
    messages = []
    # The login refuses the sixth attempt.
    for _ in range(6):
        page.goto(console.url + "staff/change-password")
        submit_form(page, current_password="wrong", password="a long password", repetition="a long password")
        messages.append(page.get_by_role("alert").inner_text(timeout=JOB_TIMEOUT_MS))
    assert "current password is incorrect" in messages[0]
    assert "Too many attempts" in messages[-1]
