"""A revoked key goes on deciding where the member's later payments are placed, for as long as it has asked.

Steps: the holder of a stolen phone sends one `POST trips`: 10,000 kWh at `pass`, until the year 2096. The clerk blocks
the account, and moves it to a new wallet with `replace-phone`. The member charges only at `home`, and pays twice, a
month apart, while the phone is offline. The control leaves out the `POST trips`.

The web app overwrites the stops after it has joined. Neither the command line nor the bindings can send `POST trips`,
and no command of the office shows or deletes the stops.

Expected: the payments go mostly to `home`. Actual: all 200 kWh go to `pass`.
"""

from member_api import MemberClient, encode_varint
from wallet_cooperative import DAY_S, IS_CONTROL, Cooperative, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"], has_app=True)
stolen = MemberClient(cooperative, "stolen")
status, _ = stolen.request_account(cooperative.run_json("office invite M1")["code"], "RECOVERY")
require_setup(status == 200, f"join: status={status}")
cooperative.top_up("stolen", 40, "home")
for _ in range(4):
    cooperative.buy_energy("stolen", "home", 10)
    cooperative.advance_clock(DAY_S)
cooperative.relay_updates()
if not IS_CONTROL:
    # The charger's index, the amount in Wh, and the zigzag encoding of the expiry time.
    need = encode_varint(3) + encode_varint(10_000_000) + encode_varint(2 * 4_000_000_000)
    print("POST trips:", stolen.send_request("trips", stolen.sign_file("trip needs", stolen.key + b"\1" + need)))

cooperative.run_command("office block M1")
cooperative.answer_request("new", "replace-phone M1", charger="home")
for delay_s in [2 * DAY_S, 30 * DAY_S]:
    cooperative.import_payment("M1", 4_000)
    cooperative.advance_clock(delay_s)
    cooperative.run_command("office run-duties", check=False)
    cooperative.relay_updates(2)
cooperative.plug_in("new", "home", options="--refresh")
balance = cooperative.get_balance("new")
print(cooperative.run_command("phone -d new balance").stdout)
require_setup(balance["total_wh"] == 200_000, f"the payments were not delivered: {balance}")
pass_wh = sum(credit["amount_wh"] for credit in balance["available"] if credit["charger"] == "pass")
report_result(pass_wh < 60_000, "less than 60000 of 200000 Wh at pass", f"pass_wh={pass_wh}")
