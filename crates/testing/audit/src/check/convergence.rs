//! Promise 6, per log: final prefixes extend one another, and an entry that is final at one honest charger becomes final
//! at all.
//!
//! An honest log stops growing with the sales, so it must end equal everywhere. A tampered charger can release an entry
//! at the last contact, so only those of its entries that were final somewhere by the middle of the drain are due.
//!
//! Both hold for abandoned logs too.
//!
//! Prefixes are always required. Equality is required after a [`Drain`] that has lasted until nothing changes; a difference
//! after a shorter one is inconclusive.

use std::collections::{BTreeMap, HashMap};

use cowbridge_ids::ChargerId;

use super::Findings;
use super::drain::Drain;
use crate::record::{Difference, Finality, LedgerRow, LogEnd};
use crate::run::{Run, SampledSession};

pub fn check_convergence(run: &Run, findings: &mut Findings) {
    let drain = &Drain::new(run);
    check_replicas(run, drain, findings);
    check_sampled_entries(run, drain, findings);
    check_tampered_logs(run, drain, findings);
    check_abandoned_prefixes(run, drain, findings);
    check_prefixes(run, findings);
    check_ledger(run, drain, findings);
}

/// `log_ends.csv` has only the last log of a tampered charger, so `differences.csv` shows what its earlier ones lack.
fn check_abandoned_prefixes(run: &Run, drain: &Drain, findings: &mut Findings) {
    for row in run.record.differences.iter().filter(|row| run.is_survivor[row.observer]) {
        let mut logs = run.record.abandoned_logs.iter();
        let log = logs.find(|log| log.charger == row.charger && row.final_length < log.length);
        if let Some(log) = log.filter(|_| run.is_tampered[row.charger]) {
            let mut due_entries = run.iterate_tampered_finality().filter(|due| due.time <= run.drain_midpoint_time);
            let is_missing = due_entries
                .any(|due| due.charger == row.charger && (row.final_length..log.length).contains(&due.sequence));
            findings.require_after_drain(drain.find_entry_reason(row.observer), !is_missing, || {
                let (entry, observer) = (run.describe_entry(row.charger, row.final_length), run.get_charger_id(row.observer));
                format!("{entry} of an abandoned log was final by the middle of the drain, but not at observer_id={observer}")
            });
        }
        let Some((hash, sequence)) = row.final_hash.zip(row.final_length.checked_sub(1)) else { continue };
        findings.require(run.find_final_hash(row.charger, sequence) == Some(hash), || {
            let (entry, observer) = (run.describe_entry(row.charger, sequence), run.get_charger_id(row.observer));
            format!("the final prefix of an abandoned log at observer_id={observer} differs from ledger.csv at {entry}")
        });
    }
}

fn check_prefixes(run: &Run, findings: &mut Findings) {
    for row in run.record.differences.iter().filter(|row| run.is_survivor[row.observer]) {
        let Some((prefix, sequence)) = row.final_hash_prefix.zip(row.final_length.checked_sub(1)) else { continue };
        let Some(hash) = run.find_extended_hash(row.charger, sequence) else { continue };
        findings.require(hash.starts_with(&prefix), || {
            let (entry, observer) = (run.describe_entry(row.charger, sequence), run.get_charger_id(row.observer));
            format!("the final prefix at observer_id={observer} ends with another hash than the ledger has for {entry}")
        });
    }
}

/// The first charger must have what was final at any honest charger, and the same debits as the office.
fn check_ledger(run: &Run, drain: &Drain, findings: &mut Findings) {
    let reason = drain.find_entry_reason(ChargerId(0));
    for row in run.iterate_due_finality().chain(run.iterate_certified_heads()) {
        findings.require_after_drain(reason, run.find_final_hash(row.charger, row.sequence).is_some(), || {
            let (entry, observer) = (run.describe_entry(row.charger, row.sequence), run.get_charger_id(row.observer));
            format!("{entry} was final at observer_id={observer} at time={}, but ledger.csv lacks it", row.time)
        });
    }
    for ((id, spent_wh), office_wh) in run.scenario.driver_ids.iter().zip(&run.spent_wh).zip(&run.office_spent_wh) {
        findings.require_after_drain(reason, spent_wh == office_wh, || {
            format!("driver_id={id} has spent_wh={spent_wh} in ledger.csv and {office_wh} in office_ledger.csv")
        });
    }
}

/// A replica may differ from the ledger only as far as its rows of `log_ends.csv` explain.
fn check_replicas(run: &Run, drain: &Drain, findings: &mut Findings) {
    let replicas = || run.record.replicas.iter().filter(|replica| run.is_survivor[replica.charger]);
    let Some(reference) = replicas().min_by_key(|replica| replica.charger) else { return };
    let mut differing_lengths = vec![BTreeMap::new(); run.logs.len()];
    for end in iterate_differing_ends(run).filter(|end| !run.has_no_log(end.charger)) {
        differing_lengths[end.observer].insert(end.charger, end.final_length.max(run.find_current_start(end.charger)));
    }
    let count_digested_entries = |(charger, rows): (ChargerId, &Vec<&LedgerRow>)| {
        let start = if run.is_tampered[charger] { run.find_current_start(charger) } else { 0 };
        let sequences = rows.chunk_by(|a, b| a.sequence == b.sequence).map(|entry| entry[0].sequence);
        sequences.filter(|&sequence| sequence >= start && !run.is_booked(charger, sequence)).count() as u64
    };
    let entry_count: u64 = ChargerId::enumerate(&run.logs).map(count_digested_entries).sum();
    let mut replicas_by_lengths = HashMap::new();
    for replica in replicas() {
        let (id, lengths) = (run.get_charger_id(replica.charger), &differing_lengths[replica.charger]);
        let expected_count = lengths.iter().fold(entry_count, |count, (&charger, &length)| {
            count.saturating_add(length).saturating_sub(run.get_final_length(charger))
        });
        let reason = drain.find_entry_reason(replica.charger);
        // A charger that lacks entries is no reference for others.
        let is_complete =
            replica.final_entry_count == expected_count && replica.honest_digest == reference.honest_digest;
        let peer = if is_complete { *replicas_by_lengths.entry(lengths).or_insert(replica) } else { replica };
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
        findings.require_after_drain(reason.filter(|_| !is_complete), violation.is_none(), || {
            violation.into_iter().chain(describe_first_difference(run, replica.charger)).collect()
        });
    }
}

/// Returns the sampled sessions that must become final everywhere.
pub(super) fn iterate_due_sessions<'a>(run: &'a Run) -> impl Iterator<Item = &'a SampledSession<'a>> {
    run.sampled_sessions.iter().filter(move |session| {
        let is_due = session.final_times.iter().any(Option::is_some);
        let (charger, sequence) = (session.plug_in.charger, session.receipt.sequence);
        run.find_final_hash(charger, sequence) == Some(session.receipt.entry_hash)
            && (is_due || !run.is_booked(charger, sequence))
    })
}

fn check_sampled_entries(run: &Run, drain: &Drain, findings: &mut Findings) {
    for session in iterate_due_sessions(run) {
        for (&observer, time) in run.survivors.iter().zip(&session.final_times) {
            findings.require_after_drain(drain.find_entry_reason(observer), time.is_some(), || {
                let entry = run.describe_entry(session.plug_in.charger, session.receipt.sequence);
                format!("finality.csv has no row of observer_id={} for {entry}", run.get_charger_id(observer))
            });
        }
    }
}

/// Returns the last entry of each tampered log that was final somewhere by the middle of the drain.
pub(super) fn find_due_entries<'a>(run: &Run<'a>) -> HashMap<ChargerId, &'a Finality> {
    let mut last_due_entries: HashMap<ChargerId, &Finality> = HashMap::new();
    for row in run.iterate_tampered_finality().filter(|row| row.time <= run.drain_midpoint_time) {
        let last = last_due_entries.entry(row.charger).or_insert(row);
        *last = std::cmp::max_by_key(*last, row, |row| row.sequence);
    }
    last_due_entries
}

fn check_tampered_logs(run: &Run, drain: &Drain, findings: &mut Findings) {
    let last_due_entries = find_due_entries(run);
    for end in run.iterate_surviving_log_ends() {
        let Some(due) = last_due_entries.get(&end.charger) else { continue };
        findings.require_after_drain(drain.find_entry_reason(end.observer), due.sequence < end.final_length, || {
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
