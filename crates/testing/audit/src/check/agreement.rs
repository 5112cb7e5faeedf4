//! Promises 2, 5 and 7: one gapless, irreversible ledger.

use std::collections::{HashMap, HashSet};

use cowbridge_ids::ChargerId;

use super::Findings;
use crate::record::{Finality, Hash, LedgerRow};
use crate::run::Run;

/// The ledger counts as the first charger's observation.
pub fn check_conflicts(run: &Run, findings: &mut Findings) {
    for entry in run.extended_logs.iter().flat_map(|log| log.chunk_by(|a, b| a.sequence == b.sequence)) {
        findings.require(entry.iter().all(|row| row.entry_hash == entry[0].entry_hash), || {
            format!("the ledger has two hashes for {}", run.describe_entry(entry[0].charger, entry[0].sequence))
        });
    }
    for row in run.record.office_ledger.iter().flatten() {
        let is_equal = run.find_extended_hash(row.charger, row.sequence).is_none_or(|hash| hash == row.entry_hash);
        findings.require(is_equal, || {
            format!("office_ledger.csv has another entry for {}", run.describe_entry(row.charger, row.sequence))
        });
    }
    let mut first_observations: HashMap<(ChargerId, u64), (ChargerId, Hash)> = HashMap::new();
    let last_entries = run.iterate_surviving_log_ends().filter_map(|end| {
        let (time, sequence) = (run.scenario.get_end_time(), end.final_length.checked_sub(1)?);
        Some(Finality { time, observer: end.observer, charger: end.charger, sequence, entry_hash: end.final_hash? })
    });
    let rows = run.iterate_honest_finality().chain(run.iterate_certified_heads());
    for row in rows.chain(run.iterate_tampered_finality()).copied().chain(last_entries) {
        let (observer, hash) = *first_observations.entry((row.charger, row.sequence)).or_insert_with(|| {
            run.find_final_hash(row.charger, row.sequence)
                .map_or((row.observer, row.entry_hash), |hash| (ChargerId(0), hash))
        });
        findings.require(hash == row.entry_hash, || {
            let (first, second) = (run.get_charger_id(observer), run.get_charger_id(row.observer));
            let entry = run.describe_entry(row.charger, row.sequence);
            format!("observers {first} and {second} finalized different entries for {entry}")
        });
        if row.sequence >= run.get_final_length(row.charger)
            && let Some(late_hash) = run.find_extended_hash(row.charger, row.sequence)
        {
            findings.require(late_hash == row.entry_hash, || {
                let (observer, entry) =
                    (run.get_charger_id(row.observer), run.describe_entry(row.charger, row.sequence));
                format!("observer_id={observer} and late_ledger.csv have different entries for {entry}")
            });
        }
    }
}

pub fn check_sequences(run: &Run, findings: &mut Findings) {
    let mut previous_rows: Vec<Option<&LedgerRow>> = vec![None; run.logs.len()];
    for row in run.iterate_extended_ledger() {
        let previous = previous_rows[row.charger].replace(row).map(|previous| previous.sequence);
        let is_gapless =
            previous.map_or(row.sequence == 0, |previous| matches!(row.sequence.checked_sub(previous), Some(0 | 1)));
        findings.require(is_gapless, || {
            let position = previous.map_or("starts its log".into(), |previous| format!("follows sequence={previous}"));
            format!("{} {position} in the ledger", run.describe_entry(row.charger, row.sequence))
        });
    }
    // A charger that restarts from an old disk could issue a sequence number twice before either entry is final.
    let mut hashes: HashMap<(ChargerId, u64), &Hash> = HashMap::new();
    for (plug_in, receipt) in run.record.iterate_receipts() {
        if !run.is_tampered[plug_in.charger] {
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

pub fn check_reversals(run: &Run, findings: &mut Findings) {
    let late_rows = run.iterate_tampered_finality().filter(|row| row.time > run.drain_midpoint_time);
    // A late entry need not have reached the first charger, but its observer must still hold it as final.
    let late_pairs = HashSet::<_>::from_iter(late_rows.clone().map(|row| (row.observer, row.charger)));
    let final_lengths: HashMap<_, _> = run
        .iterate_surviving_log_ends()
        .filter(|end| late_pairs.contains(&(end.observer, end.charger)))
        .map(|end| ((end.observer, end.charger), end.final_length.saturating_add(end.unapplied_count)))
        .collect();
    for row in late_rows {
        let Some(&final_length) = final_lengths.get(&(row.observer, row.charger)) else { continue };
        findings.require(row.sequence < final_length, || {
            let (entry, observer) = (run.describe_entry(row.charger, row.sequence), run.get_charger_id(row.observer));
            format!("{entry} was final at observer_id={observer}, which ends with final_length={final_length}")
        });
    }
    // An entry that the first charger has yet to apply fails `equal_ledgers`. It is not reversed while its observer holds
    // it as final, or for a destroyed observer, while any surviving one does.
    let mut late_lengths: HashMap<(Option<ChargerId>, ChargerId), u64> = HashMap::new();
    for end in run.record.late_lengths.iter().filter(|end| run.is_survivor[end.observer]) {
        for observer in [Some(end.observer), None] {
            let length = late_lengths.entry((observer, end.charger)).or_default();
            *length = end.final_length.max(*length);
        }
    }
    let mut late_hashes = HashMap::new();
    let mut is_still_final = |row: &Finality| {
        let observer = run.is_survivor[row.observer].then_some(row.observer);
        late_lengths.get(&(observer, row.charger)).is_some_and(|&length| row.sequence < length)
            && *late_hashes.entry((row.observer, row.charger, row.sequence)).or_insert(row.entry_hash) == row.entry_hash
    };
    for row in run.iterate_due_finality() {
        let final_hash = run.find_final_hash(row.charger, row.sequence);
        findings.require(final_hash.map_or_else(|| is_still_final(row), |hash| hash == row.entry_hash), || {
            let (entry, observer) = (run.describe_entry(row.charger, row.sequence), run.get_charger_id(row.observer));
            let state = if final_hash.is_some() { "has another entry" } else { "lacks it" };
            format!("{entry} was final at observer_id={observer} at time={}, but ledger.csv {state}", row.time)
        });
    }
}
