"""A negative amount in a column of positive debits, which cancels a debit, is read as another debit.

Steps: write a payment file of 900. The export's column `Debit` has two positive amounts, one of them that transfer, and
-900.00 for its reversal (https://github.com/firefly-iii/firefly-iii/issues/1650). `--control` has the reversal in
`Credit`.

Expected: the file's total is -15 and the transfer is returned, or the file is refused. A second export, whose debits
are all negative, still has only debits.
Actual: the total is -1,815. The transfer stays executed, and the clerk is told that the bank may have paid it twice.
"""

import json

from bank_helpers import (
    create_office,
    format_date,
    import_bank_file,
    make_payouts_due,
    run_office,
    save_mapping,
    write_payment_file,
)
from connector_results import IS_CONTROL, report_result


def import_rows(rows):
    """Returns the file's total in major units, or None if it is refused."""
    result = import_bank_file("Date,Text,Debit,Credit\n" + "".join(f"{row}\n" for row in rows), options="--json")
    return None if result.returncode else json.loads(result.stdout)["total"]["amount_minor"] / 100


create_office()
make_payouts_due({"c1": 900})
file_id, [(transfer_id, _, _)] = write_payment_file()
save_mapping(date_column="Date", amount_column="Credit", debit_column="Debit", text_column="Text")
reversal = ",900.00" if IS_CONTROL else "-900.00,"
total = import_rows(
    [
        f"{format_date(1)},Fee,15.00,",
        f"{format_date(1)},{transfer_id},900.00,",
        f"{format_date()},Reversal {transfer_id},{reversal}",
    ]
)
is_returned = '"returned"' in run_office(f"bank file {file_id} --json").stdout
create_office()
save_mapping(date_column="Date", amount_column="Credit", debit_column="Debit", text_column="Text")
signed_total = import_rows([f"{format_date(1)},Fee,-15.00,", f"{format_date(1)},Rent,-20.00,"])
report_result(
    (total is None or (total, is_returned) == (-15, True)) and signed_total == -35,
    "total=-15 and is_returned=True, or a refusal; signed_total=-35",
    f"total={total} is_returned={is_returned} signed_total={signed_total}",
)
