"""A payer's message with a semicolon becomes a formula cell where a spreadsheet splits the export at semicolons.

Steps: import a credit whose message is `thanks;=2+3;`, and export it with `bank unmatched --csv`. Split the file as
Excel does in Swiss, German, French and Italian locales, whose list separator is the semicolon. No spreadsheet is run.
`--control` has the message `=2+3 thanks`.

Expected: the export has the message, and no cell starts with `=`.
Actual: one cell is `=2+3`.
"""

import csv
from pathlib import Path

from bank_helpers import create_office, format_camt, format_details, format_entry, import_bank_file, run_office
from connector_results import IS_CONTROL, report_result

MESSAGE = "=2+3 thanks" if IS_CONTROL else "thanks;=2+3;"

create_office()
import_bank_file(
    format_camt(format_entry(40, "A1", format_details(40, remittance_xml=f"<Ustrd>{MESSAGE}</Ustrd>"))), check=True
)
run_office("bank unmatched --csv unmatched.csv")
text = Path("unmatched.csv").read_text(encoding="utf-8-sig")
# Excel obeys a first line that names the separator.
separators = text[4] if text.startswith("sep=") else ",;"
cells = [cell for separator in separators for row in csv.reader(text.splitlines(), delimiter=separator) for cell in row]
formulas, has_message = [cell for cell in cells if cell.startswith("=")], "thanks" in text and "2+3" in text
report_result(
    has_message and not formulas, "has_message=True formulas=[]", f"has_message={has_message} formulas={formulas}"
)
