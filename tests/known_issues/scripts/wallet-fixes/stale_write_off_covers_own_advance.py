"""The write-off for a session that then delivers nothing makes the member's own next advance free.

Promises W4 and W13; docs/credit.md#a-stolen-phone forgives only advances under revoked keys.

Steps: the driver limit is 1 kWh. The old phone borrows 1 kWh at `pass`, and 1 kWh at `inn`, where no car is plugged in.
The phone is replaced. The payment becomes final before its close, so the office writes it off. The payment at `inn`
then returns in full, and the member's new phone borrows and charges there. In the control, a courier brings the close to
the office before that.

Cause: f248224. `assess_debts` (crates/office/office/src/debts.rs) lets a signed write-off stand for any debt at its
charger, without the bound `revoked_wh`. `forgive_debts` (settlement.rs) signs it while the session is open, and then
repays it with a grant.
"""

import types

from cooperative import *
from station_helpers import DEFAULT_SETTINGS, MAXIMUM_POWER_W, Site, Station, require_condition

cooperative = Cooperative(["home", "pass", "mill", "inn"], has_fake_clock=True)


def get_station_status():
    return cooperative.run_json("charger status --config inn/charger.toml")["stations"]


site = types.SimpleNamespace(
    settings=DEFAULT_SETTINGS | {"report_timeout_s": 30},
    station_port=find_free_port(),
    maximum_power_w=MAXIMUM_POWER_W,
    is_connector_available=lambda: get_station_status()["stations"][0]["connectors"][0]["is_available"],
)
cooperative.stop_server("inn")
config_path = Path("inn/charger.toml")
lines = [line for line in config_path.read_text().splitlines() if not line.startswith(("meter", "session_duration_s"))]
config_path.write_text("\n".join(lines) + Site.format_ocpp_section(site))
cooperative.start_server("inn")
station = Station(site, car_power_w=MAXIMUM_POWER_W)

cooperative.run_command("office allowance sign --kwh 500 --driver-limit-kwh 1")
cooperative.enroll_member("old", "M1")
cooperative.top_up("old", 100, "home")
cooperative.relay_updates()
require_setup(cooperative.buy_energy("old", "pass", 1)["advanced_wh"] == 1_000, "no advance at pass")
require_setup(cooperative.plug_in("old", "inn", 1, "--connector 1")["receipt"], "no advance at inn")
cooperative.replace_phone("new", "M1")
cooperative.top_up("new", 1, "pass")
cooperative.relay_updates()
require_setup(not site.is_connector_available(), "the session at inn has closed before the payment was final")
require_condition(site.is_connector_available, "the return of the payment", 45)
require_setup(station.get_delivered_wh() == 0, "the first session has delivered energy")
if IS_CONTROL:
    cooperative.relay_updates()
    cooperative.relay_updates()
cooperative.refresh_from_office("new")

station.plug_in()
outcome = cooperative.plug_in("new", "inn", 1, "--connector 1")
require_setup(outcome["receipt"] and outcome["receipt"]["advanced_wh"] == 1_000, f"outcome={outcome}")
require_condition(lambda: station.get_delivered_wh() > 500 and not station.transaction, "the member's session", 30)
station.unplug()
time.sleep(2)
for _ in range(3):
    cooperative.advance_clock(DAY_S)
    cooperative.relay_updates()
print(cooperative.run_command("office statement M1").stdout)
expected_wh = 100_000 - station.get_delivered_wh()
credit_wh = cooperative.run_json("office statement M1")["closing"]["credit_wh"]
report_result(abs(credit_wh - expected_wh) <= 5, f"credit_wh={expected_wh}", f"credit_wh={credit_wh}")
