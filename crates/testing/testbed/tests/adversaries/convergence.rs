//! The deadline by which ledgers must be equal.
//!
//! An honest charger's entries must be final everywhere when the trace ends. A tampered charger chooses when its own
//! entries first become final, by withholding them or a vote, and may choose the trace's last contact. So their deadline
//! counts from that moment. So does that of a deposit which repays a debt from a replacement grant, because the office signs
//! such grants in the drain. A tampered charger also chooses when the first proof against it can be found.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, ensure};
use cowbridge_audit::{GrantKind, PAYMENT_OPERATION, Status, check_record};
use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Operation};
use cowbridge_scenario::{Contact, DAY_S, FaultKind};
use parking_lot::Mutex;

use crate::replay::Replay;
use crate::swarm::simulate_without_wall_times;
use crate::traces::{BACKBONE, Trace};

const CONVERGENCE_CHECKS: [&str; 2] = ["equal_ledgers", "certified_heads_everywhere"];
const PROOF_CHECK: &str = "proofs_everywhere";
/// In the drain, updates pass between any two chargers within this time.
const DELIVERY_TIMEOUT_S: i64 = 2 * DAY_S;
/// After an entry is final at one honest charger, one such pass makes all others accept it, and a second makes it final.
const PROPAGATION_TIMEOUT_S: i64 = 2 * DELIVERY_TIMEOUT_S;
/// As much as the swarm leaves after the last delivery of an honest entry.
const CONTINUATION_S: i64 = 8 * DAY_S;

#[derive(Default)]
struct FinalityHistory {
    /// By log and sequence number: when the entry first became final at an honest charger.
    first_final_times: BTreeMap<ChargerId, Vec<i64>>,
    /// By observer and log.
    final_lengths: BTreeMap<(ChargerId, ChargerId), usize>,
    /// By honest log and sequence number: when its charger wrote an entry that has only deposits.
    deposit_times: BTreeMap<(ChargerId, u32), i64>,
    /// By convicted charger: when an honest charger first held a proof.
    first_conviction_times: BTreeMap<ChargerId, i64>,
    /// By observer.
    convictions: BTreeMap<ChargerId, BTreeSet<ChargerId>>,
}

impl FinalityHistory {
    fn observe_node(&mut self, observer: ChargerId, time: i64, node: &Node) {
        let is_deposit =
            |operation: &Operation| matches!(operation, Operation::Deposit { .. } | Operation::RelativeDeposit { .. });
        if let Some(sequence) = node.get_replica().get_held_length(observer).checked_sub(1)
            && let Some(entry) = node.get_replica().read_entry(observer, sequence)
            && entry.operations.iter().all(is_deposit)
        {
            self.deposit_times.entry((observer, sequence)).or_insert(time);
        }
        node.get_evidence().keys().for_each(|&log| _ = self.first_conviction_times.entry(log).or_insert(time));
        self.convictions.insert(observer, node.get_evidence().keys().copied().collect());
        for log in node.get_replica().list_log_ids() {
            let length = node.get_replica().get_final_length(log) as usize;
            let times = self.first_final_times.entry(log).or_default();
            times.resize(length.max(times.len()), time);
            self.final_lengths.insert((observer, log), length);
        }
    }
}

/// Like [`Replay::run_checked`], except for entries of tampered chargers that first became final in the trace's last
/// [`PROPAGATION_TIMEOUT_S`], for deposits after a replacement grant of its last [`CONTINUATION_S`], and for proofs
/// that were first found in its last [`DELIVERY_TIMEOUT_S`]. If only those differ, the trace continues without the
/// tampered chargers, and must then pass every check. Returns whether it had to.
pub fn run_to_convergence(replay: &Replay) -> anyhow::Result<bool> {
    let history = Arc::new(Mutex::new(FinalityHistory::default()));
    let observed = history.clone();
    let (record, failures) =
        replay.run_inspected(move |charger, time, node| observed.lock().observe_node(charger, time, node))?;
    if failures.is_empty() {
        return Ok(false);
    }
    let is_deferrable = |name| CONVERGENCE_CHECKS.contains(name) || *name == PROOF_CHECK;
    ensure!(failures.keys().all(is_deferrable), "failed checks: {failures:?}");
    let (scenario, history, end_time) = (&replay.scenario, history.lock(), replay.scenario.get_end_time());
    let follows_late_replacement = |&deposit_time: &i64| {
        let times = end_time - CONTINUATION_S..=deposit_time;
        record.grants.iter().any(|grant| grant.kind == GrantKind::Replacement && times.contains(&grant.time))
    };
    let mut late_entry_count = 0;
    for (&(observer, log), &length) in history.final_lengths.iter().filter(|(key, _)| !scenario.is_destroyed(key.0)) {
        if let Some(&time) = history.first_final_times[&log].get(length) {
            let is_late_deposit =
                history.deposit_times.get(&(log, length as u32)).is_some_and(follows_late_replacement);
            ensure!(
                (scenario.is_tampered(log) || is_late_deposit) && time > end_time - PROPAGATION_TIMEOUT_S,
                "sequence={length} of log={log} was final at time={time}, but not at observer={observer} by end_time={end_time}"
            );
            late_entry_count += 1;
        }
    }
    let mut late_proof_count = 0;
    for (&observer, logs) in &history.convictions {
        let is_required = failures.contains_key(PROOF_CHECK) && !scenario.is_destroyed(observer);
        for (log, &time) in history.first_conviction_times.iter().filter(|(log, _)| is_required && !logs.contains(log))
        {
            ensure!(
                time > end_time - DELIVERY_TIMEOUT_S,
                "charger={log} was convicted at time={time}, but not at observer={observer} by end_time={end_time}"
            );
            late_proof_count += 1;
        }
    }
    let is_explained = |&name: &&str| if name == PROOF_CHECK { late_proof_count > 0 } else { late_entry_count > 0 };
    ensure!(failures.keys().all(is_explained), "failed checks: {failures:?}");
    let mut continued = replay.clone();
    let recent = scenario.contacts.iter().filter(|contact| contact.time > end_time - CONTINUATION_S);
    let repeat = |contact: &Contact| Contact {
        time: contact.time + CONTINUATION_S,
        requested_wh: 0,
        delivered_wh: 0,
        ..*contact
    };
    continued.scenario.contacts.extend(recent.filter(|contact| !scenario.is_tampered(contact.charger)).map(repeat));
    continued.run_checked(|_, _, _| {}).context("after the tampered chargers fell silent").map(|_| true)
}

/// Charger 10 sells to a phone that is never seen again, and gets its next visit on `release_day`. From then on, the
/// drain reaches charger 11 only if `is_connected`, and then only before the backbone.
fn build_late_release(release_day: i64, is_tampered: bool, is_connected: bool) -> Replay {
    build_late_release_trace(release_day, is_tampered, is_connected).build_replay()
}

fn build_late_release_trace(release_day: i64, is_tampered: bool, is_connected: bool) -> Trace {
    let mut trace = Trace::new();
    trace.add_tours(1, 0..1, &[ChargerId(10)], 1_000).add_tours(0, release_day..release_day + 1, &[ChargerId(10)], 0);
    trace.add_tours(2, 1..if is_connected { 12 } else { release_day }, &[0, 7, 8, 9, 11].map(ChargerId), 0);
    trace.add_tours(0, release_day..12, &BACKBONE.repeat(4), 0);
    if is_tampered {
        trace.add_fault(FaultKind::Withhold, 10, 1..release_day);
    }
    trace
}

#[test]
fn entry_that_a_tampered_charger_releases_on_the_last_day_converges_after_it() {
    assert!(run_to_convergence(&build_late_release(11, true, true)).unwrap());
}

#[test]
fn late_honest_entry_and_overdue_tampered_entry_fail_the_check() {
    for replay in [build_late_release(11, false, true), build_late_release(6, true, false)] {
        let error = run_to_convergence(&replay).unwrap_err().to_string();
        assert!(error.contains("of log=10 was final"), "{error}");
    }
}

#[test]
fn slowly_released_log_is_reported_and_fails_no_check() {
    let mut trace = Trace::new();
    trace.add_tours(1, 0..2, &[ChargerId(9), ChargerId(10)], 1_000).add_drain(0..16).add_fault(
        FaultKind::SlowRelease,
        10,
        0..16,
    );
    let replay = trace.build_replay();
    let mut record = simulate_without_wall_times(&replay, 1);
    let verdicts = check_record(&replay.scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
    assert!(verdicts.to_string().contains("tampered charger_id=C10 ends with final lengths"), "{verdicts}");
    record.late_ledger.clear();
    assert_eq!(check_record(&replay.scenario, &record).list_failed_checks(), ["record_complete"]);
    assert!(run_to_convergence(&replay).unwrap());
}

#[test]
fn check_requires_a_tampered_entry_from_the_first_half_of_the_drain() {
    for (release_day, expected_checks) in [(2, &CONVERGENCE_CHECKS[..]), (8, &[])] {
        let replay = build_late_release(release_day, true, false);
        let verdicts = check_record(&replay.scenario, &simulate_without_wall_times(&replay, 1));
        // No phone visits the chargers that lack the entry.
        assert_eq!(verdicts.list_checks(Status::Inconclusive), expected_checks, "{verdicts}");
        assert!(
            verdicts.list_failed_checks().is_empty() && verdicts.passed == expected_checks.is_empty(),
            "{verdicts}"
        );
    }
}

#[test]
fn check_fails_if_visited_chargers_lack_a_tampered_entry_from_the_first_half_of_the_drain() {
    for (release_day, expected_checks) in [(2, &CONVERGENCE_CHECKS[..]), (8, &[])] {
        let mut trace = build_late_release_trace(release_day, true, false);
        trace.add_tours(3, release_day..12, &[7, 8, 9, 11].map(ChargerId).repeat(4), 0);
        let replay = trace.build_replay();
        let verdicts = check_record(&replay.scenario, &simulate_without_wall_times(&replay, 1));
        assert_eq!(verdicts.list_failed_checks(), expected_checks, "{verdicts}");
        assert_eq!(verdicts.passed, expected_checks.is_empty(), "{verdicts}");
    }
}

#[test]
fn late_payment_that_the_first_charger_lacks_is_recorded_with_its_driver() {
    let mut replay = build_late_release(8, true, true);
    replay.scenario.contacts.retain(|contact| contact.charger != ChargerId(0) || contact.time < 8 * DAY_S);
    let record = simulate_without_wall_times(&replay, 1);
    let verdicts = check_record(&replay.scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
    let payments = record.late_ledger.iter().filter(|row| row.operation == PAYMENT_OPERATION);
    assert_eq!(
        Vec::from_iter(payments.map(|row| (row.charger, row.driver, row.debit_wh))),
        [(ChargerId(10), Some(1), 1_000)]
    );
}
