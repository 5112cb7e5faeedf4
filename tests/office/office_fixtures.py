import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from cooperative import Cooperative
from playwright.sync_api import Browser, Page, sync_playwright
from tooling import find_cowbridge, report_missing_tool


@pytest.fixture(scope="session")
def cowbridge_executable() -> str:
    return find_cowbridge()


@pytest.fixture
def cooperative(cowbridge_executable: str, request: pytest.FixtureRequest) -> Iterator[Cooperative]:
    """An indirect parameter gives keyword arguments of `Cooperative`."""
    # The paths of `tmp_path` can be too long for a Unix socket.
    with tempfile.TemporaryDirectory() as directory:
        cooperative = Cooperative(cowbridge_executable, Path(directory), **getattr(request, "param", {}))
        yield cooperative
        for name in list(cooperative.processes):
            cooperative.stop_process(name)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    executable = shutil.which("chromium")
    if not executable:
        report_missing_tool("chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A page that fails the test if it requests anything beyond loopback or violates its content security policy."""
    page = browser.new_page()
    urls: list[str] = []
    messages: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    yield page
    page.close()
    assert [url for url in urls if not url.startswith("http://127.0.0.1:")] == []
    assert [message for message in messages if "Content Security Policy" in message] == []
