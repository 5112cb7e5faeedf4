"""The import of a bank statement with one debit per payout is quadratic, unless the debits quote their end-to-end IDs.

docs/reference/bank-transfers.md supports a debit that "has its amount and account and no other end-to-end ID", as in a
bank's CSV export. An import is one transaction, and "an admitted collection waits for a whole import, and the app gives
up on a request after 15 s" (docs/reference/office-server.md). A cooperative pays up to 18,000 hosts each month.

Steps:
1. The office writes a payment file with 4,000 transfers of different amounts. Refunds stand in for the hosts' payouts.
2. The treasurer previews a camt.053 statement with one debit per transfer, each with its end-to-end ID, and then
   imports the same statement without those IDs.
With --control the second statement has the IDs too.

Expected: all transfers are executed, and the import takes at most five times the preview's CPU time, and one second.
Actual: it takes about 10 s instead of 0.3 s. With 600 transfers it takes 0.3 s, and with 2,400 4.2 s. By that rate
18,000 take four minutes, in which the office grants nothing. A preview in the console takes as long again.
"""

import datetime
import os
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from limit_cooperative import OFFICE, read_cpu_ms, require_condition, run_main

TRANSFER_COUNT = 4_000


def format_iban(index):
    account = f"{100 + index:05d}{index:012d}"
    return f"CH{98 - int(account + '121700') % 97:02d}{account}"


def format_statement(transfers, quotes_ids):
    entries = []
    for index, transfer in enumerate(transfers):
        end_to_end_id, iban, amount = [
            transfer.findtext(f".//{{*}}{name}") for name in ("EndToEndId", "IBAN", "InstdAmt")
        ]
        references = f"<Refs><EndToEndId>{end_to_end_id}</EndToEndId></Refs>" if quotes_ids else ""
        entries.append(
            f"<Ntry><Amt Ccy='CHF'>{amount}</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts>BOOK</Sts>"
            f"<BookgDt><Dt>{datetime.date.today()}</Dt></BookgDt><AcctSvcrRef>D{index}</AcctSvcrRef><NtryDtls><TxDtls>{references}"
            f"<RltdPties><CdtrAcct><Id><IBAN>{iban}</IBAN></Id></CdtrAcct></RltdPties></TxDtls></NtryDtls></Ntry>"
        )
    return (
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.04'>"
        f"<BkToCstmrStmt><Stmt><Id>S1</Id>{''.join(entries)}</Stmt></BkToCstmrStmt></Document>"
    )


def read_cpu_s(cooperative):
    """Return the CPU time of the office's server and of all finished commands."""
    times = os.times()
    return read_cpu_ms(cooperative.processes[OFFICE]) / 1_000 + times.children_user + times.children_system


def measure_import_s(cooperative, statement, *options):
    path, old_cpu_s = cooperative.write_file("statement.xml", statement), read_cpu_s(cooperative)
    summary = cooperative.run_office("bank", "import", path, *options)
    require_condition(summary["outgoing"]["count"] == TRANSFER_COUNT, f"summary={summary}")
    return read_cpu_s(cooperative) - old_cpu_s


def run_case(cooperative, is_control):
    def import_rows(command, header, format_row):
        rows = "".join(f"{format_row(index)}\n" for index in range(TRANSFER_COUNT))
        cooperative.run_office(*command, cooperative.write_file("rows.csv", f"{header}\n{rows}"))

    cooperative.found_cooperative({"north": ["a"]})
    cooperative.run_office("set-organization", "--name=Cooperative", "--address=Upper")
    cooperative.run_office("bank", "set-account", "CH9300762011623852957")
    import_rows(["import-members"], "member_id,name", lambda index: f"M{index},Name {index}")
    import_rows(["bank", "import-accounts"], "member_id,iban", lambda index: f"M{index},{format_iban(index)}")
    import_rows(
        ["import-payments"], "reference,member_id,amount", lambda index: f"P{index},M{index},{50 + index / 100:.2f}"
    )
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda index: cooperative.run_office("refund-payment", f"P{index}"), range(TRANSFER_COUNT)))
    cooperative.run_office("bank", "pay", "transfers.xml")
    transfers = list(ElementTree.parse(cooperative.directory / "transfers.xml").iterfind(".//{*}CdtTrfTxInf"))

    preview_s = measure_import_s(cooperative, format_statement(transfers, True), "--dry-run")
    import_s = measure_import_s(cooperative, format_statement(transfers, is_control))
    files = cooperative.run_command("office", "bank", "files").stdout
    require_condition(f"{TRANSFER_COUNT} executed" in files, f"files={files}")
    max_import_s = 5 * preview_s + 1
    print(f"preview_s={preview_s:.2f} import_s={import_s:.2f}")
    expected = f"at most {max_import_s:.1f} s"
    return expected, expected if import_s <= max_import_s else f"{import_s:.1f} s"


run_main(run_case)
