//! Promises 2, 5, 6 and 7: one gapless, irreversible ledger everywhere.

use std::collections::HashMap;

use super::Findings;
use crate::record::{Difference, Hash, LedgerRow};
use crate::run::Run;

/// The ledger counts as the first charger's observation.
pub fn check_conflicts(run: &Run, findings: &mut Findings) {
    for entry in run.logs.iter().flat_map(|log| log.chunk_by(|a, b| a.sequence == b.sequence)) {
        findings.require(entry.iter().all(|row| row.entry_hash == entry[0].entry_hash), || {
            format!("ledger.csv has two hashes for {}", run.describe_entry(entry[0].charger, entry[0].sequence))
        });
    }
    let mut first_observations: HashMap<(u32, u64), (u32, Hash)> = HashMap::new();
    for row in run.iterate_honest_finality() {
        let (observer, hash) = *first_observations.entry((row.charger, row.sequence)).or_insert_with(|| {
            run.find_final_hash(row.charger, row.sequence).map_or((row.observer, row.entry_hash), |hash| (0, hash))
        });
        findings.require(hash == row.entry_hash, || {
            let (first, second) = (run.get_charger_id(observer), run.get_charger_id(row.observer));
            let entry = run.describe_entry(row.charger, row.sequence);
            format!("observers {first} and {second} finalized different entries for {entry}")
        });
    }
}

pub fn check_sequences(run: &Run, findings: &mut Findings) {
    let mut previous_rows: Vec<Option<&LedgerRow>> = vec![None; run.logs.len()];
    for row in &run.record.ledger {
        let previous = previous_rows[row.charger as usize].replace(row).map(|previous| previous.sequence);
        let is_gapless =
            previous.map_or(row.sequence == 0, |previous| matches!(row.sequence.checked_sub(previous), Some(0 | 1)));
        findings.require(is_gapless, || {
            let position = previous.map_or("starts its log".into(), |previous| format!("follows sequence={previous}"));
            format!("{} {position} in ledger.csv", run.describe_entry(row.charger, row.sequence))
        });
    }
    // A charger that restarts from an old disk could issue a sequence number twice before either entry is final.
    let mut hashes: HashMap<(u32, u64), &Hash> = HashMap::new();
    for (plug_in, receipt) in run.record.iterate_receipts() {
        if !run.is_tampered[plug_in.charger as usize] {
            let hash = hashes.entry((plug_in.charger, receipt.sequence)).or_insert(&receipt.entry_hash);
            findings.require(**hash == receipt.entry_hash, || {
                format!(
                    "honest {} names two entries in receipts",
                    run.describe_entry(plug_in.charger, receipt.sequence)
                )
            });
        }
    }
}

pub fn check_convergence(run: &Run, findings: &mut Findings) {
    let replicas = || run.record.replicas.iter().filter(|replica| run.is_survivor[replica.charger as usize]);
    let Some(reference) = replicas().min_by_key(|replica| replica.charger) else { return };
    let entry_count = run.count_final_entries();
    for replica in replicas() {
        let id = run.get_charger_id(replica.charger);
        let has_every_entry = replica.final_entry_count == entry_count;
        findings.require(has_every_entry && replica.ledger_digest == reference.ledger_digest, || {
            let violation = if has_every_entry {
                format!(
                    "charger_id={id} and charger_id={} differ in ledger_digest",
                    run.get_charger_id(reference.charger)
                )
            } else {
                format!(
                    "charger_id={id} has final_entry_count={}; ledger.csv has {entry_count}",
                    replica.final_entry_count
                )
            };
            violation + &describe_first_difference(run, replica.charger).unwrap_or_default()
        });
    }
    for session in &run.sampled_sessions {
        let (charger, sequence) = (session.plug_in.charger, session.receipt.sequence);
        if run.find_final_hash(charger, sequence) == Some(session.receipt.entry_hash) {
            for (&observer, time) in run.survivors.iter().zip(&session.final_times) {
                findings.require(time.is_some(), || {
                    let entry = run.describe_entry(charger, sequence);
                    format!("finality.csv has no row of observer_id={} for {entry}", run.get_charger_id(observer))
                });
            }
        }
    }
}

fn describe_first_difference(run: &Run, observer: u32) -> Option<String> {
    let &Difference { charger, final_length, held_length, .. } =
        run.record.differences.iter().find(|difference| difference.observer == observer)?;
    let entry_count = run.logs[charger as usize].last().map_or(0, |row| row.sequence.saturating_add(1));
    Some(format!(
        "; the log of {} has final_length={final_length} and held_length={held_length} there, and {entry_count} \
         entries in ledger.csv (see differences.csv)",
        run.get_charger_id(charger)
    ))
}

pub fn check_reversals(run: &Run, findings: &mut Findings) {
    for row in run.iterate_honest_finality() {
        let final_hash = run.find_final_hash(row.charger, row.sequence);
        findings.require(final_hash == Some(row.entry_hash), || {
            let (entry, observer) = (run.describe_entry(row.charger, row.sequence), run.get_charger_id(row.observer));
            let state = if final_hash.is_some() { "has another entry" } else { "lacks it" };
            format!("{entry} was final at observer_id={observer} at time={}, but ledger.csv {state}", row.time)
        });
    }
}
