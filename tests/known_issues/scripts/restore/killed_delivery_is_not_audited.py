"""A `deliver-payments` that is killed keeps its grants, and the audit log never shows them. Needs `strace`.

Promise O23: every change is in the audit log in the same transaction, also those of the server's duties.

Steps: a payment waits. `deliver-payments` is killed at its first fsync, then at its second, and so on, each time with
a new payment, until a run succeeds. Some killed runs have credited their payment, and have no audit record, not even
after later rounds of duties. With --control, nothing is killed.

Cause: `run_procedure` (crates/office/office-service/src/service.rs:300-310) commits each step of `DeliverPayments` and
`RunDuties` by itself, and writes the only audit record in a further transaction after the last step.
"""

from office_setup import *

if not shutil.which("strace"):
    exit_on_setup_error("strace is not installed")
create_office()
collect_credit("phone", "M1")
unaudited_indexes = []
for index in range(1, 40):
    import_payment(f"P{index}", "M1", "4.00")
    get_state = lambda: (
        read_json("statement M1")["balance"]["granted_wh"],
        run_office("staff audit-log --json").stdout,
    )
    granted_wh, audit_log = get_state()
    injection = [] if IS_CONTROL else ["-e", f"inject=fsync:signal=KILL:when={index}"]
    command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", *injection, BINARY, "office", "deliver-payments"]
    result = subprocess.run(command, capture_output=True, timeout=60)
    run_office("run-duties")
    later_granted_wh, later_audit_log = get_state()
    if later_granted_wh > granted_wh and later_audit_log == audit_log:
        unaudited_indexes.append(index)
    if not result.returncode:
        break
report_result("unaudited_indexes=[]", f"{unaudited_indexes=}")
