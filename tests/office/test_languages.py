"""Statements, voucher sheets and labels in other languages, and a cooperative's own message file."""

import re
import zipfile

import pytest
from console_page import expect_texts, follow_links, log_in, submit_form, wait_for_result
from cooperative import Cooperative
from playwright.sync_api import Page, expect

pytest_plugins = ["office_fixtures"]

ROMANSH = "language-name = Rumantsch\nstatement-title = Quint { $number }\nlabel-pay-title = 2. Pajar <subit>\n"


def add_language(cooperative: Cooperative, messages: str) -> None:
    (cooperative.directory / "office/languages").mkdir(exist_ok=True)
    (cooperative.directory / "office/languages/rm.ftl").write_text(messages, encoding="utf-8")


def import_language(cooperative: Cooperative, language: str, is_failure_expected: bool = False) -> str:
    (cooperative.directory / "languages.csv").write_text(f"member_id,name,language\nM1,Anna,{language}\n", "utf-8")
    return cooperative.run_command("office", "import-members", "languages.csv", is_failure_expected=is_failure_expected)


def print_statement(cooperative: Cooperative) -> str:
    path = cooperative.directory / "statements.zip"
    path.unlink(missing_ok=True)
    cooperative.run_office("export-statements", "--period=1", "--printable", path.name)
    with zipfile.ZipFile(path) as archive:
        return archive.read(next(name for name in archive.namelist() if name.endswith("M1.html"))).decode()


def test_statement_has_the_language_of_its_member(cooperative: Cooperative) -> None:
    cooperative.fund_phone()
    cooperative.run_office("set-organization", "--name=Uplands", "--address=1 Bridge Street")
    cooperative.run_office("close-period")
    assert '<html lang="en">' in print_statement(cooperative)
    cooperative.run_office("languages", "set", "de_ch")
    assert re.search(
        r'lang="de-CH".*Abrechnung 1.*vom \d\d\.\d\d\.\d{4}.*gutgeschrieben', print_statement(cooperative), re.S
    )
    import_language(cooperative, "Français")
    import_language(cooperative, "")
    assert re.search(r'lang="fr".*Relevé 1.*\d,000\xa0kWh.*crédité', print_statement(cooperative), re.S)

    assert "is not one of the languages de, de-CH" in import_language(cooperative, "rm", is_failure_expected=True)
    add_language(cooperative, ROMANSH)
    cooperative.run_office("languages", "set", "rm", "--member=M1")
    assert re.search(r"Quint 1.*Payments", print_statement(cooperative), re.S)
    assert cooperative.run_office("languages", "set", "default", "--member=M1") == {"language": "de-CH"}

    add_language(cooperative, ROMANSH + "statement-member = Commember\n")
    error = cooperative.run_command("office", "languages", "list", is_failure_expected=True)
    assert "rm.ftl: line 4, message statement-member: it has the variables [], and must have [$member]" in error
    add_language(cooperative, cooperative.run_command("office", "languages", "template"))
    assert cooperative.run_office("languages", "list")["default"] == "de-CH"


def test_labels_and_voucher_sheets_take_several_languages(cooperative: Cooperative) -> None:
    cooperative.enable_app()
    add_language(cooperative, ROMANSH)
    cooperative.run_office("languages", "set", "it")
    order = ["vouchers", "issue", "C0", "--seller=Shop", "--count=1", "--value=10"]
    batch = cooperative.run_office(*order, "--output=default.html")["batch"]
    assert "Buono di ricarica, 10,00\xa0" in (cooperative.directory / "default.html").read_text("utf-8")
    cooperative.run_office("vouchers", "print", batch, "--language=de,fr", "--output=two.html")
    sheet = (cooperative.directory / "two.html").read_text("utf-8")
    assert re.search(r'lang="de"><h1>Ladegutschein.*lang="fr"><h1>Bon de recharge', sheet)

    labels = ["charger", "labels", "--config=C0/charger.toml", "--app-url=https://app.example.org"]
    labels.append("--language=de-CH,rm")
    assert 'language="rm" is not one of' in cooperative.run_command(*labels, is_failure_expected=True)
    cooperative.run_command(*labels, "--language-directory=office/languages")
    page = (cooperative.directory / "labels.html").read_text("utf-8")
    assert re.search(r'2\. Bezahlen</b>Auto anschliessen.*lang="rm"><b>2\. Pajar &lt;subit&gt;', page)


@pytest.mark.parametrize(("value", "expected_kwh"), [("20", "50"), ("5", "12.5"), ("4.01", "10.02")])
def test_voucher_sheet_has_no_decimals_that_read_as_thousands(
    cooperative: Cooperative, value: str, expected_kwh: str
) -> None:
    cooperative.enable_app()
    order = ["vouchers", "issue", "C0", "--seller=Shop", "--count=1", f"--value={value}", "--output=default.html"]
    batch = cooperative.run_office(*order)["batch"]
    cooperative.run_office("vouchers", "print", batch, "--language=en,de", "--output=two.html")
    sheet = (cooperative.directory / "two.html").read_text("utf-8")
    assert re.findall(r"([\d.,]+)\xa0kWh", sheet) == [expected_kwh, expected_kwh.replace(".", ",")]


def test_console_sets_the_languages(cooperative: Cooperative, page: Page) -> None:
    cooperative.fund_phone()
    console = cooperative.start_all()
    log_in(page, console, path="members")
    follow_links(page, "Set the default language")
    page.get_by_label("New language").select_option(label="Italiano (it)")
    submit_form(page)
    wait_for_result(page)
    page.goto(f"{console.url}member/language?member=M1")
    expect(page.locator("dt:text-is('Current language') + dd")).to_have_text("it")
    page.get_by_label("New language").select_option("fr-CH")
    submit_form(page)
    wait_for_result(page)
    follow_links(page, "Continue")
    expect(page.locator("dt:text-is('Language') + dd")).to_have_text("fr-CH")
    cooperative.run_office("set-organization", "--name=Uplands", "--address=1 Bridge Street")
    cooperative.run_office("close-period")
    page.goto(f"{console.url}statements/print?period=1&member=M1")
    expect_texts(page, "Relevé 1", "Total et TVA", selector="article")


def test_backup_restores_the_message_files(cooperative: Cooperative) -> None:
    add_language(cooperative, ROMANSH)
    cooperative.run_office("languages", "set", "Rumantsch")
    option = f"--passphrase-file={cooperative.write_file('passphrase', 'correct horse battery staple')}"
    cooperative.run_office("backup", "backup", option)
    cooperative.run_office("-d", "new", "restore", "backup", option)
    assert (cooperative.directory / "new/languages/rm.ftl").read_text("utf-8") == ROMANSH
    assert cooperative.run_office("-d", "new", "languages", "list")["default"] == "rm"
