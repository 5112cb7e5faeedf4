//! Each kind of evidence arises from the misbehaviour that it covers, and reaches every honest charger.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_node::Node;
use cowbridge_protocol::{Accusation, Attestation, BLOCK_LENGTH, ChargerId, Evidence, Proof};
use cowbridge_scenario::{DAY_S, FaultKind};
use parking_lot::Mutex;

use crate::traces::{BACKBONE, CHARGER_COUNT, Trace, equivocate_to_remote_valley};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum EvidenceKind {
    Heads,
    ReceiptAgainstHead,
    DoubleVote,
    ReusedCounter,
    InvalidEntry,
    FalseReceipt,
}

fn classify_evidence(evidence: &Evidence) -> EvidenceKind {
    match evidence {
        Evidence::Proof(Proof::Conflict { shorter, .. })
        | Evidence::Accusation(Accusation::DoubleVote { shorter, .. }) => match **shorter {
            Attestation::Head(_) => EvidenceKind::Heads,
            Attestation::Receipt(_) => EvidenceKind::ReceiptAgainstHead,
            Attestation::Statement { .. }
            | Attestation::ImpliedVote { .. }
            | Attestation::ImpliedEcho { .. }
            | Attestation::Checkpoint { .. } => EvidenceKind::DoubleVote,
        },
        Evidence::Proof(Proof::ReusedCounter(..)) => EvidenceKind::ReusedCounter,
        Evidence::Accusation(Accusation::InvalidEntry { .. }) => EvidenceKind::InvalidEntry,
        Evidence::Accusation(Accusation::FalseReceipt { .. }) => EvidenceKind::FalseReceipt,
    }
}

fn assert_convicted_everywhere(trace: &mut Trace, byzantine_node: ChargerId, expected: EvidenceKind) {
    let replay = trace.add_drain(10..20).build_replay();
    let kinds = Arc::new(Mutex::new(BTreeMap::new()));
    let shared = kinds.clone();
    let inspect = move |charger, _, node: &Node| {
        shared
            .lock()
            .insert(charger, node.get_evidence().get(&byzantine_node).map(|evidence| classify_evidence(evidence)));
    };
    replay.run_checked(inspect).unwrap();
    let honest = replay.scenario.list_surviving_honest_chargers();
    assert_eq!(*kinds.lock(), honest.into_iter().map(|charger| (charger, Some(expected))).collect());
}

/// Drivers 0 and 2 buy at every charger for three days.
fn build_busy_trace(kind: FaultKind, byzantine_node: ChargerId) -> Trace {
    let (mut trace, route) = (Trace::new(), Vec::from_iter(ChargerId::range(0..CHARGER_COUNT)));
    trace.add_tours(0, 0..3, &route, 1_000).add_tours(2, 0..3, &route, 2_000).add_fault(kind, byzantine_node.0, 1..99);
    trace
}

#[test]
fn two_histories_yield_conflicting_heads() {
    let mut trace = Trace::new();
    trace.add_fault(equivocate_to_remote_valley(), 7, 0..99);
    trace.add_tours(1, 0..1, &[ChargerId(7), ChargerId(6)], 1_000).add_tours(
        2,
        0..1,
        &[ChargerId(7), ChargerId(0)],
        2_000,
    );
    assert_convicted_everywhere(&mut trace, ChargerId(7), EvidenceKind::Heads);
}

#[test]
fn receipt_from_a_withheld_history_conflicts_with_a_head() {
    let mut trace = Trace::new();
    trace.add_fault(equivocate_to_remote_valley(), 7, 0..1).add_fault(FaultKind::Withhold, 7, 0..1);
    trace
        .add_tours(1, 0..1, &[ChargerId(7)], 1_000)
        .add_tours(2, 1..2, &[ChargerId(7), ChargerId(0)], 2_000)
        .add_tours(1, 2..3, &[ChargerId(0)], 0);
    assert_convicted_everywhere(&mut trace, ChargerId(7), EvidenceKind::ReceiptAgainstHead);
}

/// A charger's index selects its first forgery.
#[test]
fn forged_debits_are_invalid_entries() {
    for byzantine_node in [8, 9, 10].map(ChargerId) {
        assert_convicted_everywhere(
            &mut build_busy_trace(FaultKind::ForgeDebit, byzantine_node),
            byzantine_node,
            EvidenceKind::InvalidEntry,
        );
    }
}

#[test]
fn receipt_that_names_another_entry_is_false() {
    assert_convicted_everywhere(
        &mut build_busy_trace(FaultKind::ForgeDebit, ChargerId(7)),
        ChargerId(7),
        EvidenceKind::FalseReceipt,
    );
}

#[test]
fn flood_beyond_the_write_budget_is_an_invalid_entry() {
    let mut trace = build_busy_trace(FaultKind::Flood, ChargerId(7));
    assert_convicted_everywhere(
        trace.add_tours(2, 3..9, &[ChargerId(7), ChargerId(0)], 100),
        ChargerId(7),
        EvidenceKind::InvalidEntry,
    );
}

/// Driver 2 brings the flood to charger 0 in one piece. Driver 0 never meets the flooder.
#[test]
fn entries_after_an_invalid_one_are_not_relayed() {
    let mut trace = Trace::new();
    trace.add_fault(FaultKind::Flood, 7, 0..99).add_tours(2, 0..1, &[ChargerId(7); 10], 100).add_tours(
        2,
        1..2,
        &[ChargerId(0)],
        0,
    );
    trace.add_tours(0, 2..8, &[0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 11].map(ChargerId), 0);
    let inspect = |charger, time, node: &Node| {
        let held_length = node.get_replica().get_held_length(ChargerId(7));
        let checked_length = node.get_replica().get_checked_state(ChargerId(7)).unwrap().get_length();
        if time > 2 * DAY_S {
            let has_tail = held_length > checked_length + BLOCK_LENGTH;
            assert_eq!(has_tail, charger == ChargerId(0), "charger={charger} held_length={held_length}");
        }
    };
    trace.build_replay().run_checked(inspect).unwrap();
}

#[test]
fn different_statements_under_one_counter_are_a_proof() {
    let mut trace = build_busy_trace(FaultKind::DoubleVote, ChargerId(3));
    trace.add_tours(1, 3..6, &[ChargerId(3), ChargerId(4)], 1_000).add_tours(
        2,
        3..6,
        &[ChargerId(3), ChargerId(4)],
        1_000,
    );
    assert_convicted_everywhere(&mut trace, ChargerId(3), EvidenceKind::ReusedCounter);
}

#[test]
fn backing_both_branches_is_a_double_vote() {
    let mut trace = Trace::new();
    trace.add_fault(equivocate_to_remote_valley(), 7, 0..99).add_fault(FaultKind::DoubleVote, 3, 0..99);
    trace.add_tours(1, 0..1, &[7, 3, 4, 5, 6].map(ChargerId), 1_000).add_tours(
        2,
        0..1,
        &[7, 0, 1, 2].map(ChargerId),
        2_000,
    );
    trace.add_tours(2, 1..10, &[BACKBONE, BACKBONE].concat(), 500);
    assert_convicted_everywhere(&mut trace, ChargerId(3), EvidenceKind::DoubleVote);
}

#[test]
fn conflicting_receipts_convict_a_charger_that_releases_neither_entry() {
    let mut trace = Trace::new();
    trace.add_fault(equivocate_to_remote_valley(), 7, 0..99).add_fault(FaultKind::Withhold, 7, 0..99);
    trace.add_tours(1, 0..1, &[ChargerId(7)], 1_000).add_tours(2, 1..2, &[ChargerId(7)], 2_000);
    trace.add_tours(2, 2..3, &[ChargerId(0)], 0).add_tours(1, 3..4, &[ChargerId(0)], 0).add_drain(4..10);
    let record = trace.build_replay().run_checked(|_, _, _| {}).unwrap();
    assert!(record.ledger.iter().all(|row| row.charger != ChargerId(7)));
    assert!(record.convictions.iter().any(|row| (row.observer, row.charger) == (ChargerId(0), ChargerId(7))));
}
