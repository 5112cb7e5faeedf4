"""Installing and replacing chargers from the console."""

import shutil

from console_page import confirm_preview, download_result, expect_texts, follow_links, log_in, submit_form
from cooperative import Cooperative
from playwright.sync_api import Page

pytest_plugins = ["office_fixtures"]

INSTALL = ["charger", "install", ".", "--root=machine", "--no-meter", "--listen=127.0.0.1:0"]


def test_replaces_a_charger_and_repeats_the_download(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    cooperative.run_office("import-chargers", cooperative.write_file("hosts.csv", "charger_id,payee\nC0,Old Mill\n"))
    cooperative.run_office("allowance", "sign", "--kwh=500")
    cooperative.run_command(*INSTALL, is_failure_expected=True)
    [request] = cooperative.directory.glob("?????-?????.request")
    code = request.read_text().strip().lower().replace("-", " ")
    console = cooperative.start_office()
    log_in(page, console, path="charger?name=C0")
    follow_links(page, "Install the charger")
    submit_form(page, request=code[1:])
    expect_texts(page, "57 letters and digits")
    page.goto(console.url + "charger/install?charger=C0")
    submit_form(page, request=code)
    expect_texts(page, "Another machine is already “C0”")

    page.goto(console.url + "charger?name=C0")
    follow_links(page, "Replace the machine")
    page.get_by_label("Somebody has seen").check()
    submit_form(page, request=code)
    confirm_preview(page, "New name C0-2", "possible loss grows by 500.000 kWh", "Änna Beispiel (M1) 50.000 kWh")
    assert download_result(page).read_bytes().startswith(b"cowbridge installation")

    page.goto(console.url + "charger?name=C0-2")
    expect_texts(page, "Host Old Mill")
    follow_links(page, "Install the charger")
    submit_form(page, request=code)
    shutil.copy(download_result(page), request.with_suffix(".installation"))
    assert "is charger C0-2." in cooperative.run_command(*INSTALL)
