//! Promise 1: a receipt is never lost.

use super::Findings;
use crate::record::PAYMENT_OPERATION;
use crate::run::Run;

pub fn check_durability(run: &Run, findings: &mut Findings) {
    // A destroyed charger's last entries may never have left it, and a tampered charger's log may stall.
    let (mut destroyed_count, mut tampered_count) = (0, 0);
    for (plug_in, receipt) in run.record.iterate_receipts() {
        let entry = run.find_entry(plug_in.charger, receipt.sequence);
        let is_recorded = entry.iter().any(|row| {
            row.entry_hash == receipt.entry_hash
                && row.operation == PAYMENT_OPERATION
                && row.driver == Some(plug_in.driver)
                && row.debit_wh == i64::from(receipt.paid_wh)
        });
        if run.is_tampered[plug_in.charger as usize] {
            tampered_count += u64::from(!is_recorded);
        } else if entry.is_empty() && !run.is_survivor[plug_in.charger as usize] {
            destroyed_count += 1;
        } else {
            findings.require(is_recorded, || {
                let reason = match entry.first() {
                    None => "is not in ledger.csv: lost, or not final by the end of the run",
                    Some(row) if row.entry_hash != receipt.entry_hash => "has another entry_hash in ledger.csv",
                    Some(_) => "has no payment of that driver and amount in ledger.csv",
                };
                let contact = run.describe_plug_in(plug_in);
                format!("receipt {contact} sequence={} paid_wh={} {reason}", receipt.sequence, receipt.paid_wh)
            });
        }
    }
    for (count, state) in [(destroyed_count, "destroyed"), (tampered_count, "tampered")] {
        if count > 0 {
            findings.notes.push(format!("receipts of {state} chargers that are not in the final ledger: {count}"));
        }
    }
}
