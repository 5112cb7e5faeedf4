"""If a stop of two sessions is lost, and the next contact is a purchase, only one of them is stopped.

Promise W17 (docs/app-guide.md): "Each contact with that charger repeats a stop until its session has ended."

Steps: one wallet pays for connectors 1 and 2. `phone session --stop` is cut before its request reaches the charger. The
driver then pays for connector 3. The control plugs in without a purchase.

Cause: `Sessions::prepare_stop` (crates/phone/phone/src/sessions.rs) sends one `StopRequest`, and can use `All` only if
every known session at that charger is to be stopped. The fix d99e222 covers only that case.
"""

from cooperative import *

QUERY_FLIGHT = 3

cooperative = Cooperative(["home", "pass", "mill", "inn"], session_duration_s=600)
cooperative.enroll_member("phone", "M1")
cooperative.top_up("phone", 100, "home")
for connector in [1, 2]:
    require_setup(cooperative.plug_in("phone", "home", 20, f"--connector {connector}")["receipt"], "no receipt")

proxy = LinkProxy(cooperative.ports["home"], lambda direction, count: (direction, count) == ("up", QUERY_FLIGHT))
result = cooperative.run_command(f"phone -d phone session 127.0.0.1:{proxy.port} --stop", check=False)
proxy.close()
require_setup(result.returncode, "the stop was not cut")
if IS_CONTROL:
    cooperative.plug_in("phone", "home")
else:
    require_setup(cooperative.plug_in("phone", "home", 20, "--connector 3")["receipt"], "no receipt")
time.sleep(3)
expected_count = 0 if IS_CONTROL else 1
open_count = cooperative.run_json("charger status --config home/charger.toml")["open_session_count"]
report_result(open_count == expected_count, f"open_session_count={expected_count}", f"open_session_count={open_count}")
