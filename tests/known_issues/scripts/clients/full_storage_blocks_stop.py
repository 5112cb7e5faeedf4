"""With full storage the app cannot stop a running session, or show its reading.

Promises: docs/app.md ("Drivers ... follow and stop a session"; the payment form says "You can stop at any time"). A4 withholds
only payments. Steps: pay for 100 kWh, fill the origin's quota, and tap "Stop charging" three times. --control fills nothing.
Expected: the session stops; a stop needs no durable state. Actual: "Your phone's storage is full ... Your credit is safe", and
the session goes on. The stop is not repeated once there is room.
Cause: `send_last_requests` (crates/phone/phone/src/sale.rs) saves the wallet before a stop, and `runTransaction`
(app/src/worker/main.ts) discards the output if that commit fails.
"""

from app_helpers import App
from cooperative import run_main
from metered import get_station_status


def run_case(cooperative, is_control):
    app = App(cooperative)
    app.limit_storage(10_000_000)
    app.join_cooperative()
    app.start_session(100)
    app.require_text("Updates exchanged")
    if not is_control:
        app.fill_storage()
    for _ in range(3):
        if "Stop charging" in app.get_text():
            app.tap_control("Stop charging")
            app.page.wait_for_timeout(3_000)
    sessions = [session for session in get_station_status(cooperative, "mill")["sessions"] if not session["is_closed"]]
    print(f"sessions={sessions} screen={app.get_text()[:200]!r}")
    return {"open_session_count": 0}, {"open_session_count": len(sessions)}


run_main(run_case)
