"""`restore --replace-treasury` keeps a treasury that `reconcile` has found damaged, although the mirror is intact.

Steps: one bit of a payment's amount flips in the office's `treasury.sqlite`. `reconcile` fails, and says "restore the
treasury". The treasurer restores from the backup and the mirror, with `--replace-treasury`. In the control the bit
flips in the page's header, which SQLite notices.

Expected: the payment has its 123.45 again, and `reconcile` passes.
Actual: "Kept the treasury database, which is at least as new as the backup's", with exit code 0. The payment has
126.01, `reconcile` still gives the same advice, and no period closes. `office backup` copies the damage without a word.
Only moving the `treasury` directory away helps, which neither message says.
"""

import sqlite3
from contextlib import closing
from pathlib import Path

from operator_cooperative import IS_CONTROL, Cooperative, flip_bit, report_result, require_condition

AMOUNT_MINOR = 12_345
DATABASE_PATH = Path("office/treasury/treasury.sqlite")

cooperative = Cooperative()
cooperative.create_office()
cooperative.run_office("mirror mirror")
cooperative.import_payment("P1", "M1", AMOUNT_MINOR / 100, cooperative.format_date())
cooperative.run_office("run-duties")
cooperative.run_office("backup backup")
cooperative.run_office("reconcile")

with closing(sqlite3.connect(DATABASE_PATH)) as connection:
    page_bytes = connection.execute("PRAGMA page_size").fetchone()[0]
    root_page = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'payments'").fetchone()[0]
page_offset = (root_page - 1) * page_bytes
amount_offset = DATABASE_PATH.read_bytes().index(AMOUNT_MINOR.to_bytes(2, "big"), page_offset, page_offset + page_bytes)
flip_bit(DATABASE_PATH, page_offset if IS_CONTROL else amount_offset)
reconciliation = cooperative.run_office("reconcile", check=False)
require_condition(reconciliation.returncode != 0, "reconcile has not noticed the damage")
print(*[line for line in reconciliation.output.splitlines() if "NOT" in line or "error" in line])

print(cooperative.restore_office("backup mirror --replace-treasury").output.splitlines()[1])
cooperative.run_office("run-duties", check=False)
report_result(
    {"amount_minor": AMOUNT_MINOR, "reconciles": True},
    {
        "amount_minor": cooperative.read_json("office statement M1")["payments"][0]["amount_minor"],
        "reconciles": cooperative.run_office("reconcile", check=False).returncode == 0,
    },
)
