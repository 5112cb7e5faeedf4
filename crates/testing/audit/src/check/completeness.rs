//! The window, and the conditions without which the other checks could pass on too little evidence.

use std::collections::HashMap;

use cowbridge_ids::ChargerId;

use super::Findings;
use crate::record::Outcome;
use crate::run::Run;

pub fn check_windows(run: &Run, findings: &mut Findings) {
    for (contact, plug_in) in run.scenario.contacts.iter().zip(&run.record.plug_ins) {
        findings.require(plug_in.count_bytes() <= contact.window_bytes.into(), || {
            let (name, size_bytes) = (run.describe_plug_in(plug_in), plug_in.count_bytes());
            format!("{name} moved {size_bytes} bytes with window_bytes={}", contact.window_bytes)
        });
    }
}

pub fn check_completeness(run: &Run, findings: &mut Findings) {
    check_plug_ins(run, findings);
    check_replicas(run, findings);
    check_log_ends(run, findings);
    check_late_ledger(run, findings);
    check_finality_times(run, findings);
    for row in run.iterate_extended_ledger().filter(|row| row.debit_wh != 0) {
        findings.require(row.driver.is_some(), || {
            format!("{} has debit_wh={} and no driver_id", run.describe_entry(row.charger, row.sequence), row.debit_wh)
        });
    }
}

fn check_plug_ins(run: &Run, findings: &mut Findings) {
    let (contacts, plug_ins) = (&run.scenario.contacts, &run.record.plug_ins);
    findings.require(contacts.len() == plug_ins.len(), || {
        format!("plug_ins.csv has {} rows and contacts.csv has {}", plug_ins.len(), contacts.len())
    });
    findings.require(plug_ins.is_empty() || plug_ins.iter().any(|plug_in| plug_in.outcome != Outcome::Failed), || {
        "every contact failed".into()
    });
    for (contact, plug_in) in contacts.iter().zip(plug_ins) {
        let is_honest = !run.is_tampered[plug_in.charger];
        let has_receipt = plug_in.get_receipt().is_some();
        let defect =
            if (contact.time, contact.driver, contact.charger) != (plug_in.time, plug_in.driver, plug_in.charger) {
                "is not the contact at the same position in contacts.csv"
            } else if has_receipt && contact.requested_wh == 0 {
                "has a receipt, but requested_wh=0"
            } else if has_receipt && (plug_in.bytes_up == 0 || plug_in.bytes_down == 0) {
                "has a receipt, but no bytes in one direction"
            } else if plug_in.delivered_wh > contact.delivered_wh {
                "has a delivered_wh above that of contacts.csv"
            } else if is_honest && !has_receipt && plug_in.delivered_wh > 0 {
                "delivered energy without a receipt"
            } else {
                ""
            };
        findings.require(defect.is_empty(), || format!("plug-in {} {defect}", run.describe_plug_in(plug_in)));
    }
}

fn check_replicas(run: &Run, findings: &mut Findings) {
    let mut row_counts = vec![0; run.logs.len()];
    run.record.replicas.iter().for_each(|replica| row_counts[replica.charger] += 1);
    for (charger, row_count) in row_counts.into_iter().enumerate() {
        let expected_count = usize::from(run.is_survivor[charger]);
        findings.require(row_count == expected_count, || {
            let id = run.get_charger_id(ChargerId::from_index(charger));
            format!("replicas.csv has {row_count} rows for charger_id={id}; expected {expected_count}")
        });
    }
}

/// A record without `log_ends.csv` is complete: it then excuses no difference between replicas.
fn check_log_ends(run: &Run, findings: &mut Findings) {
    if run.record.log_ends.is_empty() {
        return;
    }
    let mut last_sequences = vec![None; run.logs.len()];
    for row in run.iterate_tampered_finality() {
        last_sequences[row.charger] = last_sequences[row.charger].max(Some(row.sequence));
    }
    // By log, then by observer.
    let mut row_counts = vec![Vec::new(); run.logs.len()];
    for end in run.iterate_surviving_log_ends() {
        row_counts[end.charger].resize(run.logs.len(), 0_u32);
        row_counts[end.charger][end.observer] += 1;
        if let Some(sequence) = end.final_length.checked_sub(1).filter(|_| run.is_tampered[end.charger]) {
            // `honest_digest` covers the hashes of the other logs.
            findings.require(end.final_hash.is_some(), || {
                format!("log_ends.csv has no final_hash for {}", run.describe_entry(end.charger, sequence))
            });
            findings.require(Some(sequence) <= last_sequences[end.charger], || {
                format!("tampered_finality.csv ends before the final {}", run.describe_entry(end.charger, sequence))
            });
        }
    }
    for charger in run.scenario.list_chargers().filter(|&charger| !run.is_survivor[charger]) {
        for &observer in &run.survivors {
            let row_count = row_counts[charger].get(observer.to_index()).copied().unwrap_or(0);
            findings.require(row_count == 1, || {
                let (observer, charger) = (run.get_charger_id(observer), run.get_charger_id(charger));
                format!("log_ends.csv has {row_count} rows for observer_id={observer} charger_id={charger}; expected 1")
            });
        }
    }
}

/// The late ledger holds exactly the entries of tampered logs that only chargers other than the first have applied.
fn check_late_ledger(run: &Run, findings: &mut Findings) {
    let mut applied_lengths = vec![0; run.logs.len()];
    for end in run.iterate_surviving_log_ends().filter(|end| run.is_tampered[end.charger]) {
        applied_lengths[end.charger] = end.applied_length.max(applied_lengths[end.charger]);
    }
    for (charger, sequence) in
        ChargerId::enumerate(&applied_lengths).filter_map(|(log, end)| Some((log, end.checked_sub(1)?)))
    {
        findings.require(run.find_extended_hash(charger, sequence).is_some(), || {
            format!("late_ledger.csv ends before the applied {}", run.describe_entry(charger, sequence))
        });
    }
    for row in &run.record.late_ledger {
        let late_sequences = run.get_final_length(row.charger)..applied_lengths[row.charger];
        findings.require(late_sequences.contains(&row.sequence), || {
            let entry = run.describe_entry(row.charger, row.sequence);
            format!("late_ledger.csv has {entry}, which is in ledger.csv or which no charger has applied")
        });
    }
}

/// A replayed request returns an old receipt, so an entry's age counts from its first receipt.
fn check_finality_times(run: &Run, findings: &mut Findings) {
    let mut receipt_times: HashMap<(ChargerId, u64), Option<i64>> =
        run.record.finality.iter().map(|row| ((row.charger, row.sequence), None)).collect();
    // The entry may date from a contact that failed after the charger wrote it.
    let mut first_failure_times: HashMap<(u32, ChargerId), i64> = HashMap::new();
    for plug_in in &run.record.plug_ins {
        let pair = (plug_in.driver, plug_in.charger);
        if plug_in.outcome == Outcome::Failed {
            first_failure_times.entry(pair).or_insert(plug_in.time);
        } else if let Some(receipt) = plug_in.get_receipt()
            && let Some(time) = receipt_times.get_mut(&(plug_in.charger, receipt.sequence))
        {
            time.get_or_insert(first_failure_times.get(&pair).copied().unwrap_or(plug_in.time));
        }
    }
    for row in run.iterate_honest_finality() {
        let receipt_time = receipt_times[&(row.charger, row.sequence)];
        findings.require(receipt_time.is_some_and(|time| time <= row.time), || {
            let entry = run.describe_entry(row.charger, row.sequence);
            format!("finality.csv has {entry} at time={}, but no receipt names it by then", row.time)
        });
    }
}
