"""While an abandoned log waits for a session's stop, the charger reports a disk fault, and hides that session from its
driver.

Steps: a session runs at a station that has yet to carry out a stop. The decision to abandon the log reaches the
charger.
`--control` abandons no log.

Expected: the driver sees the session, and nothing speaks of a disk fault.
Actual: `phone session` fails with "did not report on this wallet's account". `charger status` and each refusal say "the
charger is recovering its history after a disk fault", for which docs/guides/charger-recovery.md sends a technician.
"""

from outage_cooperative import require_condition, run_main
from station import Station


def run_case(cooperative, is_control):
    cooperative.found_cooperative({"north": list("ABCD")})
    station = Station(cooperative, "A")
    cooperative.top_up("member", "A", 100)
    require_condition(cooperative.plug_in("member", "A", "--kwh=30", "--connector=1")["receipt"], "A sells nothing")
    station.start_transaction()
    if not is_control:
        cooperative.run_office("abandon-log", "A")
    cooperative.exchange_updates(2)
    status = cooperative.get_charger_status("A")
    require_condition(status["open_session_count"] == 1, f"status={status}")
    session = cooperative.run_phone("member", "session", f"127.0.0.1:{cooperative.ports['A']}", check=False)
    print(f"not_selling_reason={status['not_selling_reason']!r} session={(session.stdout + session.stderr).strip()!r}")
    actual = {
        "shows_session": "30 kWh" in session.stdout,
        "reports_disk_fault": "disk" in (status["not_selling_reason"] or ""),
    }
    return {"shows_session": True, "reports_disk_fault": False}, actual


run_main(run_case)
