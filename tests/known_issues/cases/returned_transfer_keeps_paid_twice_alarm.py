"""A host who has been paid once is reported as paid twice, if the bank debits a whole file and credits its rejected
transfer back.

Steps: write a file of 900 and 100. A pain.002 rejects the 900, and a second file pays it again. The statement debits
the first file with 1,000, and credits the 900 back with the transfer's end-to-end ID. The clerk decides that credit
with `bank return`, as documented. `--control` has a bank that debits only the 100.

Expected: nothing is payable, and there is no alarm `paid_twice`.
Actual: nothing is payable, but the alarm still says that the host "is paid twice and owes 900.00".
"""

import json

from bank_helpers import (
    create_office,
    format_camt,
    format_details,
    format_entry,
    format_status_report,
    import_bank_file,
    list_unmatched_ids,
    make_payouts_due,
    run_office,
    write_payment_file,
)
from connector_results import IS_CONTROL, fail_setup, report_result

REASON_XML = "<Rsn><Cd>AC01</Cd></Rsn>"

create_office()
make_payouts_due({"c1": 900, "c2": 100})
file_id, [(transfer_id, _, _), _] = write_payment_file()
status = f"<OrgnlEndToEndId>{transfer_id}</OrgnlEndToEndId><TxSts>RJCT</TxSts><StsRsnInf>{REASON_XML}</StsRsnInf>"
import_bank_file(format_status_report(file_id, "PART", f"<TxInfAndSts>{status}</TxInfAndSts>"), check=True)
if len(write_payment_file()[1]) != 1:
    fail_setup("the rejected transfer was not paid again")

entries = format_entry(-100 if IS_CONTROL else -1000, "D1", f"<Btch><MsgId>{file_id}</MsgId></Btch>")
if not IS_CONTROL:
    details = format_details(
        900, references_xml=f"<EndToEndId>{transfer_id}</EndToEndId>", remittance_xml=f"<RtrInf>{REASON_XML}</RtrInf>"
    )
    entries += format_entry(900, "C1", details)
import_bank_file(format_camt(entries), check=True)
for transaction_id in list_unmatched_ids():
    run_office(f"bank return {transaction_id}")
payable = write_payment_file()[1]
alarms = [
    alarm["message"]
    for alarm in json.loads(run_office("alarms --json", check=False).stdout)["alarms"]
    if alarm["kind"] == "paid_twice"
]
report_result(not payable and not alarms, "payable=[] alarms=[]", f"payable={payable} alarms={alarms}")
