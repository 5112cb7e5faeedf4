"""A pending row without a booking date cannot be skipped by its status, and the suggested mapping skips booked credits.

Steps: an export in Revolut's layout has two completed credits, and a pending one whose `Completed Date` is empty, as in
tests/samples/2022-january.csv of https://github.com/mlaitinen/ofxstatement-revolut. One office imports it with the
suggested mapping, in which the treasurer only decides the `undecided` values. Another has a mapping written by hand,
which classifies PENDING as `skipped`. `--control` gives the pending row a date.

Expected: both offices credit M1 with 40 and M2 with 60.
Actual: the suggestion has summary_labels=["TOPUP"], so the import skips every credit as "a balance or a sum", in this
and all later files, and exits with 0. The other office refuses the file, and advises to add that label.
"""

from pathlib import Path

from bank_helpers import create_office, format_date, import_bank_file, run_office, sum_payments
from connector_results import IS_CONTROL, report_result

pending_date = f"{format_date(1)} 10:00:05" if IS_CONTROL else ""
EXPORT = f"""Type,Product,Started Date,Completed Date,Description,Amount,Fee,Currency,State,Balance
TOPUP,Current,{format_date(2)} 10:00:00,{format_date(2)} 10:00:05,RF51M1,40.00,0.00,CHF,COMPLETED,140.00
TOPUP,Current,{format_date(2)} 11:00:00,{format_date(2)} 11:00:05,RF24M2,60.00,0.00,CHF,COMPLETED,200.00
TOPUP,Current,{format_date(1)} 10:00:00,{pending_date},RF94M3,25.00,0.00,CHF,PENDING,
"""
WRITTEN_MAPPING = """date_column = "Completed Date"
amount_column = "Amount"
text_column = "Description"
currency_column = "Currency"
fee_column = "Fee"
ignored_columns = ["Type", "Product", "Started Date"]
[values.State]
COMPLETED = "booked"
PENDING = "skipped"
"""


def import_export(is_suggested):
    """Returns the exit code and the members' payments."""
    create_office()
    Path("export.csv").write_text(EXPORT)
    mapping = run_office("bank suggest-mapping export.csv").stdout if is_suggested else WRITTEN_MAPPING
    Path("mapping.toml").write_text(
        mapping.replace('PENDING = "undecided"', 'PENDING = "skipped"').replace('"undecided"', '"booked"')
    )
    run_office("bank save-mapping bank mapping.toml")
    return import_bank_file(EXPORT).returncode, sum_payments()


expected = (0, {"M1": 40, "M2": 60})
suggested, written = import_export(is_suggested=True), import_export(is_suggested=False)
report_result(
    suggested == written == expected,
    f"(exit code, payments)={expected} with both mappings",
    f"suggested={suggested} written={written}",
)
