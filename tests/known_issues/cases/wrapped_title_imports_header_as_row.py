"""A line break in any column's title makes the header a data row: it becomes a member, or the file is refused.

Steps: import members, and then chargers, from files in which one title is wrapped within its cell, as a spreadsheet
saves it. `--control` has a space in place of each line break.

Expected: one new member, and the chargers' file is imported.
Actual: there is also a member MEMBER_ID, named "name". The chargers' file is refused with "row 1, column charger_id:
value "charger_id" is not in the roster". A payment list is refused with "value "amount" is not an amount".
"""

import re
from pathlib import Path

from bank_helpers import create_office, run_office
from connector_results import IS_CONTROL, report_result

SEPARATOR = " " if IS_CONTROL else "\n"

create_office()
Path("new-members.csv").write_text(f'member_id,name,"Year of{SEPARATOR}joining"\r\nM4,Member Four,2020\r\n', newline="")
run_office("import-members new-members.csv", check=False)
member_ids = sorted(re.findall(r'"member_id": "([^"]+)"', run_office("members --json").stdout))
Path("sites.csv").write_text(f'charger_id,payee,"Postal{SEPARATOR}code"\r\nc1,Host01,7000\r\n', newline="")
exit_code = run_office("import-chargers sites.csv", check=False).returncode
report_result(
    (member_ids, exit_code) == (["M1", "M2", "M3", "M4"], 0),
    "member_ids=['M1', 'M2', 'M3', 'M4'] exit_code=0",
    f"member_ids={member_ids} exit_code={exit_code}",
)
