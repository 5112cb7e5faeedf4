"""A host whose name is corrected has no bank account, so the next payment file leaves their payout out.

Steps: Host01 has a bank account, and earns 10.00 at c1. The treasurer corrects the name with `takes_earnings` and
`is_renamed`, closes the period, and writes a payment file. With `--control` the name stays.

Expected: the file pays the account of Host01.
Actual: there is nothing to pay until the account is set again.
"""

import sys
from pathlib import Path

from bank_helpers import create_office, format_iban, run_office

create_office()
run_office("correct-payout c1 --amount-minor 1000 --reference R1 --reason sales")
if "--control" not in sys.argv:
    Path("hosts.csv").write_text("charger_id,payee,takes_earnings,is_renamed\nc1,Mountain Inn,yes,yes\n")
    run_office("import-chargers hosts.csv")
run_office("close-period --allow-stale")
run_office("bank pay payments.xml", check=False)
path = Path("payments.xml")
is_paid = path.exists() and format_iban(101) in path.read_text()
print(f"expected: is_paid=True; actual: is_paid={is_paid}")
sys.exit(not is_paid)
