"""If the office is killed while a phone joins, the repeated request succeeds, but the recovery code is never set.

Steps: a further phone joins with its invitation and a recovery code. The office is killed at its first write to the
treasury database after it has stored the key record (strace injects SIGKILL), and is restarted. The phone repeats the
same request, and gets its account. The member then pays 40.00, and later uses the recovery code for a lock-out. In the
control, the office is killed after its reply.

Expected: `POST key` answers 200, the invitation is used up, and each of the two phones gets 20.00.
Actual: `POST key` answers 403 for the code that the app has told the member to write down. The used invitation is still
listed, and keeps a third of the payment until it expires.
"""

import atexit
import http.client
import subprocess
import time
from pathlib import Path

from member_api import MemberClient
from wallet_cooperative import IS_CONTROL, Cooperative, fail_setup, report_result, require_setup

cooperative = Cooperative(["home", "work", "lake", "pass"], has_app=True)
cooperative.enroll_member("first", "M1", "home")
code = cooperative.run_json("office phones invite M1 Van")["code"]
van = MemberClient(cooperative, "van")
require_setup(van.send_request("cooperative")[0] == 200, "the member server does not answer")
office, [wal_path] = cooperative.processes["office"], Path("office").resolve().glob("treasury/*-wal")


def wait_for_idle_database():
    """Waits until the duties that the last command has scheduled have ended."""
    modification_time = None
    while modification_time != (modification_time := wal_path.stat().st_mtime_ns):
        time.sleep(2)


wait_for_idle_database()
if IS_CONTROL:
    require_setup(van.send_request("account", van.sign_member_request(code), "RECOVERY")[0] == 200, "cannot join")
else:
    options = [
        "-f",
        "-p",
        str(office.pid),
        "-P",
        str(wal_path),
        "-e",
        "trace=pwrite64",
        "-e",
        "inject=pwrite64:signal=KILL",
    ]
    tracer = subprocess.Popen(["strace", "-o", "/dev/null", *options], stderr=subprocess.PIPE, text=True)
    atexit.register(tracer.kill)
    require_setup("attached" in tracer.stderr.readline(), "strace has not attached")
    try:
        fail_setup(
            f"the office has answered: {van.send_request('account', van.sign_member_request(code), 'RECOVERY')[0]}"
        )
    except (OSError, http.client.HTTPException):
        tracer.wait(600)
cooperative.stop_server("office")
cooperative.start_server("office")
cooperative.relay_updates(1)
require_setup(van.send_request("cooperative")[0] == 200, "the member server does not answer")

status, reply = van.request_account(code, "RECOVERY")
require_setup(status == 200, f"repeated request: status={status} body={reply}")
cooperative.import_payment("M1", 4_000)
cooperative.answer_request("first", "collect", charger="home")
van.request_account(parts_wh=[(1, 1_000)])
print(cooperative.run_command("office phones list M1").stdout)
account = cooperative.run_json("office phones list M1")
key_status, _ = van.rotate_key(MemberClient(cooperative, "next").key, "RECOVERY")
actual = (key_status, len(account["invitations"]), account["balance_minor"])
report_result(
    actual == (200, 0, 0),
    "key_status=200 invitation_count=0 waiting_minor=0",
    "key_status={} invitation_count={} waiting_minor={}".format(*actual),
)
