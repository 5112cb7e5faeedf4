//! Journals what a host's chargers observe, without the rows that the merge would drop.
//!
//! Every charger sees every tampered log grow. Journaling each step would take (chargers × tampered logs × contacts) rows.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use cowbridge_audit::{self as audit, Finality};
use cowbridge_protocol::ChargerId;
use parking_lot::Mutex;

use super::journal::{Entry, HostJournal};
use crate::{Observation, ObservationScope};

/// The pairs of a charger and a tampered log whose every step is journaled, and so survives a power loss of the host. Of
/// the other pairs, the journal gets the last step before the middle of the drain or before the charger's process ends.
const MAX_LIVE_PAIR_COUNT: usize = 50_000;

pub(super) struct Recorder {
    journal: Arc<HostJournal>,
    drain_midpoint_time: i64,
    /// One in this many pairs is journaled at every step.
    live_pair_stride: u32,
    rows: Mutex<JournaledRows>,
}

/// Rows are stored with time 0, unless noted.
#[derive(Default)]
struct JournaledRows {
    /// Final, applied and certified entries.
    entries: [HashSet<Finality>; 3],
    updates: HashSet<audit::Update>,
    convictions: HashSet<audit::Conviction>,
    /// By log, sequence number and hash: the earliest time, with its observer.
    tampered_entries: HashMap<(ChargerId, u64, audit::Hash), (i64, ChargerId)>,
}

/// By tampered log: the last entry that one process has reported as final, if that row is not journaled yet.
#[derive(Default)]
pub(super) struct DeferredRows(BTreeMap<ChargerId, Finality>);

impl Recorder {
    pub fn new(journal: Arc<HostJournal>, scope: &ObservationScope, charger_count: usize) -> Self {
        let pair_count = charger_count * scope.tampered_logs.len();
        Self {
            journal,
            drain_midpoint_time: scope.drain_midpoint_time,
            live_pair_stride: pair_count.div_ceil(MAX_LIVE_PAIR_COUNT) as u32,
            rows: Mutex::default(),
        }
    }

    /// Journals what a process has observed at `time`, apart from what it moves to `deferred`.
    pub fn record_step(&self, mut observation: Observation, time: i64, deferred: &mut DeferredRows) {
        let is_deferred =
            |_: &_, row: &mut Finality| !(row.charger.0 + row.observer.0).is_multiple_of(self.live_pair_stride);
        deferred.0.extend(observation.due_entries.extract_if(.., is_deferred));
        if time > self.drain_midpoint_time {
            observation.due_entries.append(&mut deferred.0);
        }
        self.record_observation(observation);
    }

    pub fn record_deferred_rows(&self, deferred: DeferredRows) {
        self.record_observation(Observation { due_entries: deferred.0, ..Observation::default() });
    }

    pub fn record_observation(&self, mut observation: Observation) {
        self.rows.lock().retain_new_rows(&mut observation);
        if observation != Observation::default() {
            self.journal.append(&Entry::Observed(observation));
        }
    }
}

impl JournaledRows {
    fn retain_new_rows(&mut self, observation: &mut Observation) {
        let tables = [&mut observation.finality, &mut observation.applied, &mut observation.certified];
        for (rows, journaled) in tables.into_iter().zip(&mut self.entries) {
            rows.retain(|&row| journaled.insert(Finality { time: 0, ..row }));
        }
        observation.updates.retain(|&row| self.updates.insert(audit::Update { time: 0, ..row }));
        observation.convictions.retain(|&row| self.convictions.insert(audit::Conviction { time: 0, ..row }));
        let mut is_earliest = |row: &Finality| {
            let key = (row.charger, row.sequence, row.entry_hash);
            let earliest = self.tampered_entries.entry(key).or_insert((i64::MAX, row.observer));
            let is_earlier = (row.time, row.observer) < *earliest;
            *earliest = (row.time, row.observer).min(*earliest);
            is_earlier
        };
        observation.due_entries.retain(|_, row| is_earliest(row));
        observation.late_entries.retain(is_earliest);
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_scenario::Scenario;

    use super::*;
    use crate::cluster::journal::read_entries;

    #[test]
    fn journals_the_last_due_entry_of_each_pair_and_every_conflict_but_no_repetition() {
        let directory = tempfile::tempdir().unwrap();
        let journal = Arc::new(HostJournal::open(directory.path(), 0).unwrap());
        let mut scope = ObservationScope::new(&Scenario::default());
        (scope.tampered_logs, scope.drain_midpoint_time) = ([ChargerId(0)].into(), 100);
        let recorder = Recorder::new(journal.clone(), &scope, 10 * MAX_LIVE_PAIR_COUNT);
        let create_row = |observer: u32, time: i64| Finality {
            time,
            observer: ChargerId(observer),
            charger: ChargerId(0),
            sequence: time as u64,
            entry_hash: [u8::from(observer == 3); 32],
        };
        for observer in [1, 2, 3, 10] {
            let mut deferred = DeferredRows::default();
            for time in 1..=3 {
                let due_entries = [(ChargerId(0), create_row(observer, time))].into();
                recorder.record_step(Observation { due_entries, ..Observation::default() }, time, &mut deferred);
            }
            match observer {
                1 => recorder.record_step(Observation::default(), 101, &mut deferred),
                _ => recorder.record_deferred_rows(deferred),
            }
        }
        journal.sync().unwrap();
        let mut record = audit::RunRecord::default();
        for entry in read_entries(directory.path(), 0).unwrap() {
            let Entry::Observed(observation) = entry else { panic!("the journal has another kind of entry") };
            observation.add_to_record(&mut record);
        }
        let expected = [(1, 3), (3, 3), (10, 1), (10, 2)].map(|(observer, time)| create_row(observer, time));
        assert_eq!(record.tampered_finality, expected);
    }
}
