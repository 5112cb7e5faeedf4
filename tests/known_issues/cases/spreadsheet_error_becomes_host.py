"""A spreadsheet's error value in a text column is imported as data: `#N/A` replaces a charger's host.

Steps: the column `payee` is a lookup formula that has failed in one row, so the saved file has `#N/A`. Import it.
`--control` has the host's name there.

Expected: the charger keeps its host, whether the row is refused or ignored. A real change of host is still imported.
Actual: the exit code is 0, the former host's tenure ends, and `#N/A` is the payee of later sales. `#N/A` and `#REF!`
are also accepted as a member's name, a VAT number and a payment's reference. Columns of numbers refuse them.
"""

import re
from pathlib import Path

from bank_helpers import create_office, run_office
from connector_results import IS_CONTROL, report_result


def import_host(payee):
    """Returns the payee of charger c1 afterwards."""
    Path("sites.csv").write_text(f"charger_id,payee\nc1,{payee}\nc2,Host02\n")
    run_office("import-chargers sites.csv", check=False)
    run_office(f"correct-payout c1 --amount-minor 100 --reference '{payee}' --reason sales")
    return re.findall(r'"payee": "([^"]+)"', run_office("payouts --json").stdout)


create_office()
payees = import_host("Host01" if IS_CONTROL else "#N/A")
later_payees = import_host("Host03")
report_result(
    "Host01" in payees and "#N/A" not in payees and "Host03" in later_payees,
    "Host01, and Host03 after the real change",
    f"payees={payees} later_payees={later_payees}",
)
