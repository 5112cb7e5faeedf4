//! The deadline for equal ledgers assumes that the ledger stops growing early in the drain. A tampered charger can
//! break that: it releases a transfer whenever it likes, and the honest destination appends a `TransferIn` once that is
//! final.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Operation};
use cowbridge_scenario::{Contact, Scenario};
use parking_lot::Mutex;

use crate::replay::{FailedChecks, Replay};

#[derive(Default)]
struct Observations {
    /// Per honest charger: the greatest length of its own log so far.
    own_lengths: BTreeMap<ChargerId, u32>,
    /// Per honest log: the first entry that was appended in the drain and takes in a tampered charger's transfer.
    late_sequences: BTreeMap<ChargerId, u32>,
    /// Per honest charger: the latest final length of each log.
    final_lengths: BTreeMap<ChargerId, Vec<u32>>,
}

impl Observations {
    fn record_node(&mut self, scenario: &Scenario, charger: ChargerId, node: &Node, is_drain: bool) {
        let replica = node.get_replica();
        let is_from_liar = |operation: &Operation| matches!(*operation, Operation::TransferIn { source, .. } if scenario.is_tampered(source));
        let is_late = |&sequence: &u32| {
            is_drain
                && replica.read_entry(charger, sequence).is_some_and(|entry| entry.operations.iter().any(is_from_liar))
        };
        let (own_length, held_length) =
            (self.own_lengths.entry(charger).or_default(), replica.get_held_length(charger));
        if let Some(sequence) = (*own_length..held_length).find(is_late) {
            self.late_sequences.entry(charger).or_insert(sequence);
        }
        *own_length = held_length.max(*own_length);
        self.final_lengths
            .insert(charger, (0..replica.count_logs()).map(|log| replica.get_final_length(log)).collect());
    }

    /// Returns whether the `survivors` have finalized the same entries, apart from late ones. False if none is late.
    fn differ_only_in_late_entries(&self, survivors: &[ChargerId]) -> bool {
        let list_lengths = |charger| {
            let get_limit = |log| self.late_sequences.get(&log).copied().unwrap_or(u32::MAX);
            (0..).zip(&self.final_lengths[charger]).map(move |(log, &length)| length.min(get_limit(log)))
        };
        !self.late_sequences.is_empty()
            && survivors.iter().all(|charger| list_lengths(charger).eq(list_lengths(&survivors[0])))
    }
}

/// Like [`Replay::run_checked`], but late entries have a deadline of their own. All other entries, and all other
/// checks, must pass at the end of the drain. If only late entries differ then, every check must pass after a second
/// drain.
pub fn run_with_late_transfers(replay: &Replay, drain_start_time: i64) -> anyhow::Result<()> {
    let observations = Arc::new(Mutex::new(Observations::default()));
    let (scenario, shared) = (replay.scenario.clone(), observations.clone());
    let inspect =
        move |charger, time, node: &Node| shared.lock().record_node(&scenario, charger, node, time >= drain_start_time);
    let Err(error) = replay.run_checked(inspect) else { return Ok(()) };
    let is_only_unequal = error.downcast_ref().is_some_and(|FailedChecks(checks)| checks.keys().eq(&["equal_ledgers"]));
    let survivors = replay.scenario.list_surviving_honest_chargers();
    if !(is_only_unequal && observations.lock().differ_only_in_late_entries(&survivors)) {
        return Err(error);
    }
    let drain_duration_s = replay.scenario.get_end_time() - drain_start_time;
    let drain = replay.scenario.contacts.iter().filter(|contact| contact.time > drain_start_time);
    let mut extended = replay.clone();
    extended
        .scenario
        .contacts
        .extend(drain.map(|contact| Contact { time: contact.time + drain_duration_s, ..*contact }));
    extended.run_checked(|_, _, _| {}).map(drop).context("after a second drain")
}
