"""What a treasurer does in the browser."""

from cooperative import Console
from playwright.sync_api import Page


def log_in(page: Page, console: Console) -> None:
    page.goto(console.url)
    page.get_by_label("Password").fill(console.password)
    page.get_by_role("button", name="Log in").click()


def search_console(page: Page, text: str) -> None:
    page.get_by_role("searchbox").fill(text)
    page.get_by_role("button", name="Search").click()
