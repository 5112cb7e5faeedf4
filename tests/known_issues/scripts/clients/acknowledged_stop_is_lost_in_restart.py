"""A stop that the charger has acknowledged is lost if the charger dies right afterwards, and the phone never repeats it.

Promises W17 and S3 (a stop before the start returns the whole payment).
Steps: pay for 1 kWh with no car plugged in, and cancel with `phone session --stop`, which prints "stopping". The charger is
killed at once (--control: 2 s later), and restarts. The phone connects once more. Another car plugs in. Up to 6 attempts.
Expected: billed_wh=0. Actual: the cancelled payment is started, and its driver pays for the other car.
Cause: `control_sessions` (crates/charger/charger/src/session_control.rs) answers `Stopping` from memory, before the stations'
next poll stores the request. The phone takes that answer as final (phone/src/sessions.rs, `apply_statuses`).
"""

from station_helpers import *

site = Site(sample_interval_s=1, report_timeout_s=30)
station = Station(site)
for attempt in range(6):
    site.send_payment(1_000)
    require_condition(lambda: station.remote_start, "the remote start")
    time.sleep(0.3)
    output = site.request_stop().stdout
    time.sleep(2 * IS_CONTROL)
    site.kill_charger()
    "stopping" in output or "ended" in output or fail_setup(f"output={output!r}")
    site.start_charger() or fail_setup(site.read_log())
    time.sleep(3)
    site.run_command(f"phone plug-in 127.0.0.1:{site.phone_port}")
    station.plug_in()
    billed_wh = site.wait_for_close(attempt, timeout_s=40)
    if billed_wh != 0 or IS_CONTROL:
        break
    station.unplug()
report_result(billed_wh == 0, "billed_wh=0", f"billed_wh={billed_wh} attempt={attempt} output={output.strip()!r}")
