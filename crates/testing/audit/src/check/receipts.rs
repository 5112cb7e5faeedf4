//! Promise 1: a receipt is never lost.

use super::Findings;
use crate::record::PAYMENT_OPERATION;
use crate::run::Run;

pub fn check_durability(run: &Run, findings: &mut Findings) {
    let mut held_lengths = vec![0; run.logs.len()];
    for end in run.iterate_surviving_log_ends() {
        held_lengths[end.charger] = end.held_length.max(held_lengths[end.charger]);
    }
    // No copy of a destroyed charger's last entries may have reached another charger, and a tampered log may stall.
    let (mut destroyed_count, mut tampered_count, mut undecided_count) = (0, 0, 0);
    for (plug_in, is_relayed) in run.record.plug_ins.iter().zip(run.mark_relayed_plug_ins()) {
        let Some(receipt) = plug_in.get_receipt() else { continue };
        let held_length = held_lengths[plug_in.charger];
        let has_surviving_copy = run.is_survivor[plug_in.charger] || is_relayed || receipt.sequence < held_length;
        let entry = run.find_entry(plug_in.charger, receipt.sequence);
        let is_recorded = entry.iter().any(|row| {
            row.entry_hash == receipt.entry_hash
                && row.operation == PAYMENT_OPERATION
                && row.driver == Some(plug_in.driver)
                && row.debit_wh == i64::from(receipt.paid_wh)
        });
        if run.is_tampered[plug_in.charger] {
            tampered_count += u64::from(!is_recorded);
        } else if entry.is_empty() && !has_surviving_copy {
            destroyed_count += 1;
        } else if entry.is_empty() && !run.is_survivor[plug_in.charger] && run.has_no_log(plug_in.charger) {
            undecided_count += 1;
            findings.require(receipt.sequence < held_length, || {
                format!("no surviving charger holds the entry of receipt {}", run.describe_plug_in(plug_in))
            });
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
    if undecided_count > 0 {
        findings.notes.push(format!("receipts in abandoned logs that are left to the treasurer: {undecided_count}"));
    }
    for (count, state) in [(destroyed_count, "destroyed"), (tampered_count, "tampered")] {
        if count > 0 {
            findings.notes.push(format!("receipts of {state} chargers that are not in the final ledger: {count}"));
        }
    }
}
