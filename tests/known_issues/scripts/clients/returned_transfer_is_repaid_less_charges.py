"""A payout that the bank returns less its charges is paid again without them, and the host's statement is never settled.

Promise O19, docs/bank.md: "Returned ... the next file pays it again"; for reversals, "the cooperative bears the bank's charges".
Steps: Host01's payout of 900 is debited. The bank returns it, and credits 885 with charges of 15 (--control: 900). The clerk
corrects the account, and runs `bank return` and `bank pay`.
Expected: 900, or a note that names the 15. Actual: 885; nothing stays payable, no output names the difference, and `reconcile` passes.
Cause: `return_credit` (treasury/src/banking/bookings.rs) makes the credit's amount payable, not the transfer's.
"""

from bank_helpers import *

create_office()
make_payouts_due({"c1": 900})
_, [(order_id, _, _)] = write_payment_file()
details = format_details(
    900, name="Host01", iban=format_iban(101), role="Cdtr", references_xml=format_element("EndToEndId", order_id)
)
charges = 0 if IS_CONTROL else 15
charges_xml = format_element("Chrgs/Rcrd", format_amount(charges) if charges else "")
credit = format_entry(
    900 - charges, "A2", details.replace("<RltdPties>", charges_xml + "<RltdPties>"), is_reversal=True
)
output = import_bank_file(format_camt(format_entry(-900, "A1", details) + credit), check=True).stdout
output += run_office("bank unmatched").stdout
run_office(f"bank set-account {format_iban(555)} --payee Host01 --town Town")
output += run_office(f"bank return {list_unmatched_ids()[0]}").stdout
[(_, _, amount)] = write_payment_file()[1]
is_named = "15.00" in output.replace("-15.00", "")
report_result(amount == 900 or is_named, "900.0", f"{amount} payables={run_json('payables')}")
