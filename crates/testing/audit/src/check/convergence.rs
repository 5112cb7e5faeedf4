//! Promise 6, per log: final prefixes extend one another, and an entry that is final at one honest charger becomes final
//! at all.
//!
//! An honest log stops growing with the sales, so it must end equal everywhere. A tampered charger can release an entry
//! at the last contact, so only those of its entries that were final somewhere by the middle of the drain are due.

use std::collections::{BTreeMap, HashMap};

use cowbridge_ids::ChargerId;

use super::Findings;
use crate::record::{Difference, Finality, LogEnd};
use crate::run::Run;

pub fn check_convergence(run: &Run, findings: &mut Findings) {
    check_replicas(run, findings);
    check_sampled_entries(run, findings);
    check_tampered_logs(run, findings);
    check_ledger(run, findings);
}

/// The first charger must have what was final at any honest charger, and the same debits as the office.
fn check_ledger(run: &Run, findings: &mut Findings) {
    for row in run.iterate_due_finality() {
        findings.require(run.find_final_hash(row.charger, row.sequence).is_some(), || {
            let (entry, observer) = (run.describe_entry(row.charger, row.sequence), run.get_charger_id(row.observer));
            format!("{entry} was final at observer_id={observer} at time={}, but ledger.csv lacks it", row.time)
        });
    }
    for ((id, spent_wh), office_wh) in run.scenario.driver_ids.iter().zip(&run.spent_wh).zip(&run.office_spent_wh) {
        findings.require(spent_wh == office_wh, || {
            format!("driver_id={id} has spent_wh={spent_wh} in ledger.csv and {office_wh} in office_ledger.csv")
        });
    }
}

/// A replica may differ from the ledger only as far as its rows of `log_ends.csv` explain.
fn check_replicas(run: &Run, findings: &mut Findings) {
    let replicas = || run.record.replicas.iter().filter(|replica| run.is_survivor[replica.charger]);
    let Some(reference) = replicas().min_by_key(|replica| replica.charger) else { return };
    let mut differing_lengths = vec![BTreeMap::new(); run.logs.len()];
    for end in iterate_differing_ends(run) {
        differing_lengths[end.observer].insert(end.charger, end.final_length);
    }
    let entry_count = run.count_final_entries();
    let mut replicas_by_lengths = HashMap::new();
    for replica in replicas() {
        let (id, lengths) = (run.get_charger_id(replica.charger), &differing_lengths[replica.charger]);
        let expected_count = lengths.iter().fold(entry_count, |count, (&charger, &length)| {
            count.saturating_add(length).saturating_sub(run.get_final_length(charger))
        });
        let peer = *replicas_by_lengths.entry(lengths).or_insert(replica);
        let describe_mismatch = |other, column| {
            Some(format!("charger_id={id} and charger_id={} differ in {column}", run.get_charger_id(other)))
        };
        let violation = if replica.final_entry_count != expected_count {
            Some(format!(
                "charger_id={id} has final_entry_count={}; expected {expected_count}",
                replica.final_entry_count
            ))
        } else if replica.ledger_digest != peer.ledger_digest {
            describe_mismatch(peer.charger, "ledger_digest")
        } else if replica.honest_digest != reference.honest_digest {
            describe_mismatch(reference.charger, "honest_digest")
        } else if replica.honest_digest.is_none() && !lengths.is_empty() {
            Some(format!("charger_id={id} differs from ledger.csv and has no honest_digest"))
        } else {
            None
        };
        findings.require(violation.is_none(), || {
            violation.into_iter().chain(describe_first_difference(run, replica.charger)).collect()
        });
    }
}

fn check_sampled_entries(run: &Run, findings: &mut Findings) {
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

fn check_tampered_logs(run: &Run, findings: &mut Findings) {
    let mut last_due_entries: HashMap<ChargerId, &Finality> = HashMap::new();
    for row in run.iterate_tampered_finality().filter(|row| row.time <= run.drain_midpoint_time) {
        let last = last_due_entries.entry(row.charger).or_insert(row);
        *last = std::cmp::max_by_key(*last, row, |row| row.sequence);
    }
    for end in run.iterate_surviving_log_ends() {
        let Some(due) = last_due_entries.get(&end.charger) else { continue };
        findings.require(due.sequence < end.final_length, || {
            format!(
                "{} was final at observer_id={} by time={}, but observer_id={} ends with final_length={} and \
                 held_length={}",
                run.describe_entry(due.charger, due.sequence),
                run.get_charger_id(due.observer),
                due.time,
                run.get_charger_id(end.observer),
                end.final_length,
                end.held_length
            )
        });
    }
    let mut length_bounds = BTreeMap::new();
    for end in iterate_differing_ends(run) {
        let [shortest, longest] = length_bounds.entry(end.charger).or_insert([run.get_final_length(end.charger); 2]);
        (*shortest, *longest) = (end.final_length.min(*shortest), end.final_length.max(*longest));
    }
    for (charger, [shortest, longest]) in length_bounds {
        let due_count = last_due_entries.get(&charger).map_or(0, |due| due.sequence.saturating_add(1));
        findings.notes.push(format!(
            "the log of tampered charger_id={} ends with final lengths from {shortest} to {longest}; {due_count} \
             entries were final by the middle of the drain",
            run.get_charger_id(charger)
        ));
    }
}

/// Returns the ends of tampered logs whose final length is not the one in the ledger.
fn iterate_differing_ends<'a>(run: &'a Run) -> impl Iterator<Item = &'a LogEnd> {
    run.iterate_surviving_log_ends()
        .filter(|end| run.is_tampered[end.charger] && end.final_length != run.get_final_length(end.charger))
}

fn describe_first_difference(run: &Run, observer: ChargerId) -> Option<String> {
    let differences = run.record.differences.iter().filter(|difference| difference.observer == observer);
    let &Difference { charger, final_length, held_length, .. } =
        differences.min_by_key(|difference| run.is_tampered[difference.charger])?;
    Some(format!(
        "; the log of {} has final_length={final_length} and held_length={held_length} there, and {} entries in \
         ledger.csv (see differences.csv)",
        run.get_charger_id(charger),
        run.get_final_length(charger)
    ))
}
