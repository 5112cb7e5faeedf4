"""On a nearly full phone the app joins and collects credit without a warning, and then does not open without internet.

Promises A1 (the app pays without internet), A4 and A10 (a browser that cannot pay leaves the invitation unused).
Steps: the origin's quota is 1 MB (--control: 50 MB). Join, collect 200 kWh, and wait 8 s. Stop the office, restart the
browser, and open a charger's label.
Expected: the payment form, or a warning while the phone was online. Actual: Home says "Ready to use at mill 200 kWh" with no
warning, and the label then opens the browser's error page.
Cause: the service worker's installation fails, because the precache does not fit. `registerSW` (app/src/installation.ts)
handles no failure, and `requireBrowserFeatures` checks only that the browser has service workers.
"""

from app_helpers import App
from cooperative import OFFICE, run_main
from playwright.sync_api import Error


def run_case(cooperative, is_control):
    app = App(cooperative)
    app.limit_storage(50_000_000 if is_control else 1_000_000)
    app.join_cooperative(waits_for_service_worker=False)
    has_warning = app.wait_for_text("full", "storage", "without internet", "offline", timeout_s=8) is not None
    print(f"screen={app.get_text()!r}")
    cooperative.stop_server(OFFICE)
    app.restart_browser()
    try:
        app.open_route("/charge?charger=mill&connector=1")
        can_pay = app.wait_for_text("Pay and start") is not None
    except Error as error:
        print(error.message.splitlines()[0])
        can_pay = False
    return {"can_pay_or_was_warned": True}, {"can_pay_or_was_warned": can_pay or has_warning}


run_main(run_case)
