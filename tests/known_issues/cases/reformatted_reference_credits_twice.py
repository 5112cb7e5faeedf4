"""A payment list that a spreadsheet has saved again credits its payments twice, with no warning.

Steps: import a dated list with the references 20270105123456789 and 4711. Import it again with one more row, after a
spreadsheet has kept 15 digits of the first (20270105123456700), and has applied a number format to the second (4'711).
The first form results when the treasurer reformats the column after the refusal of 2.02701E+16, because the digits were
lost when the file was opened. `--control` keeps both references.

Expected: M1 has 40, M2 60 and M3 25. The changed rows may be doubtful or refused, but a clean list must still import.
Actual: M1 has 80 and M2 120. The import exits with 0 and no warning, and `reconcile` passes. The same change in
`transaction_id`, or in a bank export's ID, makes the row doubtful.
"""

from pathlib import Path

from bank_helpers import create_office, format_date, run_office, sum_payments
from connector_results import IS_CONTROL, report_result

ORIGINAL_REFERENCES = ["20270105123456789", "4711"]
SAVED_REFERENCES = ORIGINAL_REFERENCES if IS_CONTROL else ["20270105123456700", "4'711"]


def import_list(references, check):
    rows = zip(references, ["M1", "M2", "M3"], ["40.00", "60.00", "25.00"], strict=False)
    lines = [f"{reference},{member},{amount},{format_date(1)}\n" for reference, member, amount in rows]
    Path("payments.csv").write_text("reference,member_id,amount,date\n" + "".join(lines))
    run_office("import-payments payments.csv", check)


create_office()
import_list(ORIGINAL_REFERENCES, check=True)
import_list([*SAVED_REFERENCES, "815"], check=False)
import_list([*ORIGINAL_REFERENCES, "815"], check=False)
expected, payments = {"M1": 40, "M2": 60, "M3": 25}, sum_payments()
report_result(payments == expected, expected, payments)
