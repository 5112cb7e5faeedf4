//! Promise 6, per log: final prefixes extend one another, and an entry that is final at one honest charger becomes final
//! at all.
//!
//! An honest log stops growing with the sales, so it must end equal everywhere. A tampered charger can release an entry
//! at the last contact, so only those of its entries that were final somewhere by the middle of the drain are due.
//!
//! An abandoned log has lost the validators that would spread its last decisions, so its final lengths may differ. A
//! shorter prefix must still be the ledger's, and a sampled entry that was final a week before the first loss is due.
//!
//! A charger whose windows add up to less than twice the ledger may lack entries. It must have the certified heads.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{DAY_S, FaultKind};

use super::Findings;
use crate::record::{Difference, Finality, LedgerRow, LogEnd, Replica};
use crate::run::Run;

/// The counters of `metrics.json` that add up to the ledger's size.
const LEDGER_COUNTERS: [&str; 2] = ["ledger_bytes.operations", "ledger_bytes.records"];
const MIN_WINDOWS_PER_LEDGER: u64 = 2;
/// An entry of an abandoned log is due everywhere if it was final anywhere this long before the first destruction.
const MAX_PROPAGATION_S: i64 = 7 * DAY_S;

pub fn check_convergence(run: &Run, findings: &mut Findings) {
    let may_lack_entries = &mark_short_windows(run);
    check_replicas(run, may_lack_entries, findings);
    check_sampled_entries(run, may_lack_entries, findings);
    check_tampered_logs(run, may_lack_entries, findings);
    check_abandoned_prefixes(run, findings);
    check_ledger(run, findings);
}

fn check_abandoned_prefixes(run: &Run, findings: &mut Findings) {
    for row in run.record.differences.iter().filter(|row| run.is_survivor[row.observer]) {
        let Some((hash, sequence)) = row.final_hash.zip(row.final_length.checked_sub(1)) else { continue };
        findings.require(run.find_final_hash(row.charger, sequence) == Some(hash), || {
            let (entry, observer) = (run.describe_entry(row.charger, sequence), run.get_charger_id(row.observer));
            format!("the final prefix of an abandoned log at observer_id={observer} differs from ledger.csv at {entry}")
        });
    }
}

/// Returns, per charger, whether its windows are too few for the ledger and the record has its certified heads. The first
/// charger supplies the ledger, so it must have every entry.
fn mark_short_windows(run: &Run) -> Vec<bool> {
    let read_counter = |name: &str| run.record.metrics.as_ref()?.counters.get(name).copied();
    let ledger_bytes = LEDGER_COUNTERS.into_iter().filter_map(read_counter).fold(0, u64::saturating_add);
    let mut window_bytes = vec![0_u64; run.logs.len()];
    run.scenario.contacts.iter().for_each(|contact| window_bytes[contact.charger] += u64::from(contact.window_bytes));
    let mut is_short = vec![false; run.logs.len()];
    for replica in run.record.replicas.iter().filter(|replica| replica.charger != ChargerId(0)) {
        is_short[replica.charger] =
            replica.certified_digest.is_some() && window_bytes[replica.charger] / MIN_WINDOWS_PER_LEDGER < ledger_bytes;
    }
    is_short
}

/// The first charger must have what was final at any honest charger, and the same debits as the office.
fn check_ledger(run: &Run, findings: &mut Findings) {
    for row in run.iterate_due_finality().chain(run.iterate_certified_heads()) {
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
fn check_replicas(run: &Run, may_lack_entries: &[bool], findings: &mut Findings) {
    let replicas = || run.record.replicas.iter().filter(|replica| run.is_survivor[replica.charger]);
    let Some(reference) = replicas().min_by_key(|replica| replica.charger) else { return };
    let mut differing_lengths = vec![BTreeMap::new(); run.logs.len()];
    for end in iterate_differing_ends(run).filter(|end| !run.has_no_log(end.charger)) {
        differing_lengths[end.observer].insert(end.charger, end.final_length.max(run.find_current_start(end.charger)));
    }
    let count_current_entries = |(charger, rows): (ChargerId, &Vec<&LedgerRow>)| {
        let start = rows.partition_point(|row| row.sequence < run.find_current_start(charger));
        rows[start..].chunk_by(|a, b| a.sequence == b.sequence).count() as u64
    };
    let entry_count: u64 = ChargerId::enumerate(&run.logs).map(count_current_entries).sum();
    let differences =
        run.record.differences.iter().filter(|row| row.final_length < run.find_current_start(row.charger));
    let unequal_count = BTreeSet::from_iter(differences.map(|row| row.charger)).len();
    findings.notes.extend((unequal_count > 0).then(|| format!("abandoned logs with unequal ends: {unequal_count}")));
    let mut replicas_by_lengths = HashMap::new();
    for replica in replicas() {
        check_certified_heads(run, replica, reference, findings);
        if may_lack_entries[replica.charger] {
            findings.notes.extend((replica.honest_digest != reference.honest_digest).then(|| {
                format!(
                    "charger_id={} has {} of {entry_count} entries; its windows add up to less than twice the ledger",
                    run.get_charger_id(replica.charger),
                    replica.final_entry_count
                )
            }));
            continue;
        }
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

fn check_certified_heads(run: &Run, replica: &Replica, reference: &Replica, findings: &mut Findings) {
    if replica.certified_digest.is_some() {
        findings.require(replica.certified_digest == reference.honest_digest, || {
            let (id, reference_id) = (run.get_charger_id(replica.charger), run.get_charger_id(reference.charger));
            format!("the certified_digest of charger_id={id} is not the honest_digest of charger_id={reference_id}")
        });
    }
}

fn check_sampled_entries(run: &Run, may_lack_entries: &[bool], findings: &mut Findings) {
    let destructions = run.scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Destroy);
    let due_time = destructions.map(|fault| fault.time - MAX_PROPAGATION_S).min();
    for session in &run.sampled_sessions {
        let is_due = session.final_times.iter().flatten().any(|&time| Some(time) <= due_time);
        let (charger, sequence) = (session.plug_in.charger, session.receipt.sequence);
        if run.find_final_hash(charger, sequence) == Some(session.receipt.entry_hash)
            && (is_due || !run.is_booked(charger, sequence))
        {
            for (index, &observer) in run.survivors.iter().enumerate() {
                let (times, file_name) = match may_lack_entries[observer] {
                    true => (&session.certified_times, "certified.csv"),
                    false => (&session.final_times, "finality.csv"),
                };
                findings.require(times[index].is_some(), || {
                    let entry = run.describe_entry(charger, sequence);
                    format!("{file_name} has no row of observer_id={} for {entry}", run.get_charger_id(observer))
                });
            }
        }
    }
}

fn check_tampered_logs(run: &Run, may_lack_entries: &[bool], findings: &mut Findings) {
    let mut last_due_entries: HashMap<ChargerId, &Finality> = HashMap::new();
    for row in run.iterate_tampered_finality().filter(|row| row.time <= run.drain_midpoint_time) {
        let last = last_due_entries.entry(row.charger).or_insert(row);
        *last = std::cmp::max_by_key(*last, row, |row| row.sequence);
    }
    for end in run.iterate_surviving_log_ends() {
        let Some(due) = last_due_entries.get(&end.charger) else { continue };
        let length = if may_lack_entries[end.observer] { end.certified_length } else { end.final_length };
        findings.require(due.sequence < length, || {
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
