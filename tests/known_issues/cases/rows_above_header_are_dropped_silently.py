"""Payments that a sort has moved above the header are taken for title rows, and dropped with no message.

Steps: a list is sorted by its first column together with its header, so two payments precede the header. Import it.
Then import a list that has two real title rows. `--control` has the header first.

Expected: all three payments are credited, or none and the exit code is 1. The list with title rows is imported.
Actual: only the payment below the header is credited, the exit code is 0, and nothing mentions the other rows. Up to 99
rows are lost so, in every kind of import.
"""

from pathlib import Path

from bank_helpers import create_office, run_office, sum_payments
from connector_results import IS_CONTROL, report_result

HEADER = "reference,member_id,amount"
lines = [HEADER, "Jan-1,M1,40.00", "Jan-2,M2,60.00", "Sep-1,M3,25.00"]

create_office()
Path("payments.csv").write_text("\n".join(lines if IS_CONTROL else sorted(lines, key=str.lower)) + "\n")
exit_code, payments = run_office("import-payments payments.csv", check=False).returncode, sum_payments()
Path("titled.csv").write_text(f"Payments,,\nExported by the treasurer,,\n{HEADER}\nOct-1,M1,10.00\n")
titled_exit_code = run_office("import-payments titled.csv", check=False).returncode
is_atomic = (exit_code, payments) in [(0, {"M1": 40, "M2": 60, "M3": 25}), (1, {})]
report_result(
    is_atomic and titled_exit_code == 0,
    "all three payments or a refusal, and titled_exit_code=0",
    f"exit_code={exit_code} payments={payments} titled_exit_code={titled_exit_code}",
)
