"""Phones keep a withdrawn version of the app, after the office has gone back to the previous package.

Promise, docs/app.md#serve-it-from-the-office: phones download the version that the office serves, and switch at the next start.
Steps: the office serves a newer app, which differs from the built one only by a marker in index.html and its revision in
sw.js, as in app/tests/faults.spec.ts. A phone joins. The office installs the previous files again, with their own modification
times, as dpkg does, and restarts. The phone restarts the app four times. With --control those files get a new time.
Expected: the phone runs the served version. Actual: it runs the withdrawn one; each check of sw.js is answered with 304.
Cause: `ServeDir` (crates/office/member-api/src/routes.rs) sends no ETag, and answers `If-Modified-Since` with 304 for any
older file.
"""

import os
import shutil
import time

from app_helpers import App
from cooperative import require_condition, run_main


def run_case(cooperative, is_control):
    app = App(cooperative)
    for name, old, new in [
        ("index.html", "<html", '<html data-release="next"'),
        ("sw.js", 'url:"index.html",revision:"', 'url:"index.html",revision:"next'),
    ]:
        path = app.app_directory / name
        path.write_text(path.read_text().replace(old, new))

    def get_release():
        return app.page.locator("html").get_attribute("data-release") or "previous"

    app.join_cooperative()
    require_condition(get_release() == "next", "the phone does not run the newer app")
    time.sleep(1.1)
    shutil.copytree(
        os.environ["COWBRIDGE_APP"],
        app.app_directory,
        dirs_exist_ok=True,
        copy_function=shutil.copy if is_control else shutil.copy2,
    )
    app.restart_office()
    for _ in range(4):
        app.restart_browser()
        app.open_route("/")
        app.require_text("200 kWh")
        app.page.evaluate("navigator.serviceWorker.ready.then((registration) => registration.update()).then(() => 0)")
        if app.wait_for_text("A new version is ready", timeout_s=3):
            app.tap_control("Update now")
            app.page.wait_for_timeout(2_000)
    return {"release": "previous"}, {"release": get_release()}


run_main(run_case)
