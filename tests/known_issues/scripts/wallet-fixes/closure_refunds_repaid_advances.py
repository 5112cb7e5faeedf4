"""A member who leaves is refunded their own advances, long repaid, for each earlier "Lock out other phones".

Promises W13 ("a debt survives a replaced phone, a block and a closure") and W4. Nobody reports a theft.

Steps: each cap and the driver limit are 30 kWh. Five times, a member borrows 30 kWh, sends `POST key` as the app's
lock-out does, and repays the advance with a top-up. Two months later the member leaves, for which the clerk must run
`block`. The control keeps its key.

Cause: f248224. `Member::find_decision` (crates/office/office/src/registry.rs) takes any later block or replacement for
a confirmation of all earlier key changes, however old. `sum_forgiven_wh` (debts.rs) adds their advances under one
limit, although the member never owed more than one limit at a time, and `forgive_debts` returns the excess.
"""

import urllib.request

from cooperative import *
from wallet_signatures import derive_scalar, multiply_base_point, sign_file

cooperative = Cooperative(["home", "pass", "mill", "inn"], has_fake_clock=True)
port = find_free_port()
Path("app").mkdir()
Path("app/index.html").write_text("")
Path("office/app.toml").write_text(
    f'url = "http://127.0.0.1:{port}"\nlisten = "127.0.0.1:{port}"\napp_directory = "{Path("app").resolve()}"\n'
)
cooperative.run_command("office bank set-account CH9300762011623852957 --town Town")
cooperative.stop_server("office")
cooperative.start_server("office")


def read_scalar(phone):
    cooperative.write_request(phone, 1)
    network = Path(f"{phone}.request").read_bytes().split(b"\n", 1)[1][8:40]
    Path(f"{phone}.backup").unlink(missing_ok=True)
    cooperative.run_command(f"phone -d {phone} backup {phone}.backup")
    return network, derive_scalar(Path(f"{phone}.backup").read_bytes().rpartition(network)[2][:32])


def rotate_key(old_phone, new_phone):
    (network, old_scalar), (_, new_scalar) = read_scalar(old_phone), read_scalar(new_phone)
    opener, url = urllib.request.build_opener(urllib.request.ProxyHandler({})), f"http://127.0.0.1:{port}/api/v1/"
    challenge = opener.open(url + "challenge").read()
    content = bytes([len(challenge)]) + challenge + multiply_base_point(old_scalar) + multiply_base_point(new_scalar)
    opener.open(url + "key", sign_file(b"key-rotation", b"cowbridge key rotation v1", network, old_scalar, content))
    cooperative.refresh_from_office(new_phone)


cooperative.run_command("office allowance sign --kwh 30 --driver-limit-kwh 30")
phone = "phone"
cooperative.enroll_member(phone, "M1")
cooperative.top_up(phone, 100, "home")
cooperative.relay_updates()
for index in range(5):
    require_setup(cooperative.buy_energy(phone, "pass", 30)["advanced_wh"] == 30_000, f"no advance at index={index}")
    if not IS_CONTROL:
        rotate_key(phone, f"phone-{index}")
        phone = f"phone-{index}"
    cooperative.top_up(phone, 30, "pass")
    cooperative.advance_clock(DAY_S)
    cooperative.relay_updates(3)
    cooperative.refresh_from_office(phone)

cooperative.advance_clock(60 * DAY_S)
cooperative.relay_updates()
require_setup(cooperative.run_json("office statement M1")["closing"]["credit_wh"] == 100_000, "credit before the block")
print(cooperative.run_command("office block M1").stdout)
for duration_s in [DAY_S, DAY_S, 30 * DAY_S]:
    cooperative.advance_clock(duration_s)
    cooperative.relay_updates()
refund_minor = cooperative.run_json("office close-account M1 --waiting-days 0")["refund_minor"]
print(f"reconcile: exit_code={cooperative.run_command('office reconcile', check=False).returncode}")
report_result(refund_minor == 4_000, "refund_minor=4000 for 100 kWh", f"refund_minor={refund_minor}")
