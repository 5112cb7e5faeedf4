//! Reads the run record's rows off a node. Nothing here flows back into the node.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_audit::{self as audit, Metrics};
use cowbridge_ledger::LogState;
use cowbridge_node::{AppliedEntry, Node, Replica, ValleyState};
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, DriverId, Hash};
use cowbridge_scenario::{DAY_S, Scenario};
use cowbridge_sync::{RecordSet, pack_records};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::successor_logs::join_charger_logs;
use crate::update_observer::UpdateObserver;

/// Of all observers together: every pair of 2,000 chargers. Before the drain has ended, nearly every log differs.
const MAX_DIFFERENCE_COUNT: usize = 4_000_000;

/// The entry of a sampled receipt.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Sample {
    pub charger: ChargerId,
    pub sequence: u32,
}

/// The logs that the record follows one by one.
#[derive(Clone, Deserialize, Serialize)]
pub struct ObservationScope {
    pub(crate) tampered_logs: BTreeSet<ChargerId>,
    destroyed_logs: BTreeSet<ChargerId>,
    pub(crate) drain_midpoint_time: i64,
    head_probes: audit::HeadProbes,
}

impl ObservationScope {
    pub fn new(scenario: &Scenario) -> Self {
        let chargers = ChargerId::range(0..scenario.chargers.len() as u32);
        Self {
            tampered_logs: chargers.clone().filter(|&charger| scenario.is_tampered(charger)).collect(),
            destroyed_logs: chargers.filter(|&charger| scenario.is_destroyed(charger)).collect(),
            drain_midpoint_time: scenario.get_drain_midpoint_time(),
            head_probes: audit::HeadProbes::select(scenario),
        }
    }

    /// Includes successor logs.
    fn list_tampered_logs(&self, replica: &Replica) -> BTreeSet<ChargerId> {
        self.tampered_logs.iter().flat_map(|&log| replica.get_directory().list_charger_logs(log)).collect()
    }
}

/// Rows that one observer has yet to add to the record.
#[derive(Default, Deserialize, PartialEq, Serialize)]
pub struct Observation {
    pub(crate) finality: Vec<audit::Finality>,
    pub(crate) applied: Vec<audit::Finality>,
    pub(crate) certified: Vec<audit::Finality>,
    pub(crate) progress: Vec<audit::Progress>,
    pub(crate) updates: Vec<audit::Update>,
    pub(crate) convictions: Vec<audit::Conviction>,
    /// By tampered log: its last entry that was final by the middle of the drain.
    pub(crate) due_entries: BTreeMap<ChargerId, audit::Finality>,
    /// The entries of tampered logs that became final later.
    pub(crate) late_entries: Vec<audit::Finality>,
}

impl Observation {
    pub fn add_to_record(self, record: &mut audit::RunRecord) {
        record.finality.extend(self.finality);
        record.applied.extend(self.applied);
        record.certified.extend(self.certified);
        record.progress.extend(self.progress);
        record.updates.extend(self.updates);
        record.convictions.extend(self.convictions);
        record.tampered_finality.extend(self.due_entries.into_values().chain(self.late_entries));
    }
}

/// Notes when one honest charger first reports sampled entries and those of tampered logs as final, and each conviction.
#[derive(Default)]
pub struct Observer {
    reported_samples: BTreeMap<Sample, Hash>,
    /// The reported samples that are not applied yet.
    unapplied_samples: Vec<audit::Finality>,
    /// By log: the length of the last reported certified head.
    reported_heads: BTreeMap<ChargerId, u32>,
    reported_day: Option<i64>,
    update_observer: UpdateObserver,
    reported_convictions: BTreeSet<ChargerId>,
    /// By tampered log: the greatest final length so far.
    reported_lengths: BTreeMap<ChargerId, u32>,
    observation: Observation,
}

impl Observer {
    /// Call it after each contact, with the samples sold so far.
    pub fn observe(
        &mut self,
        (observer, node): (ChargerId, &Node),
        scope: &ObservationScope,
        samples: impl Iterator<Item = Sample>,
        time: i64,
    ) {
        let (replica, observation) = (node.get_replica(), &mut self.observation);
        if node.require_storage().is_err() {
            return;
        }
        let tampered_logs = scope.list_tampered_logs(replica);
        let describe_entry = |charger, sequence: u32| {
            let entry_hash = replica.get_hash(charger, sequence + 1)?;
            Some(audit::Finality { time, observer, charger, sequence: sequence.into(), entry_hash })
        };
        // Reports the certified head of a log if it is the first to cover `sequence`, or with `None`, if it is new.
        let mut report_head = |charger, sequence: Option<u32>| {
            let reported_length = self.reported_heads.entry(charger).or_default();
            let sequence = sequence.unwrap_or(*reported_length);
            if *reported_length <= sequence
                && sequence < replica.get_certified_length(charger)
                && let Some(Claim { length, hash: entry_hash }) = replica.get_certified_claim(charger)
            {
                *reported_length = length;
                let sequence = (length - 1).into();
                observation.certified.push(audit::Finality { time, observer, charger, sequence, entry_hash });
            }
        };
        if scope.head_probes.observers.contains(&observer) {
            scope.head_probes.logs.iter().for_each(|&log| report_head(log, None));
        }
        for sample @ Sample { charger, sequence } in samples {
            if sequence >= replica.get_final_length(charger) {
                report_head(charger, Some(sequence));
            }
            if sequence < replica.get_final_length(charger)
                && !self.reported_samples.contains_key(&sample)
                && let Some(row) = describe_entry(charger, sequence)
            {
                self.reported_samples.insert(sample, row.entry_hash);
                observation.finality.push(row);
                self.unapplied_samples.push(row);
            }
        }
        let applied = self.unapplied_samples.extract_if(.., |row| {
            replica.get_prefix(row.charger).is_some_and(|prefix| row.sequence < prefix.get_length().into())
        });
        observation.applied.extend(applied.map(|row| audit::Finality { time, ..row }));
        if self.reported_day.replace(time / DAY_S) != Some(time / DAY_S) {
            let [held_entry_count, final_entry_count] =
                [Replica::get_held_length, Replica::get_final_length].map(|get_length| {
                    let logs = replica.list_log_ids().filter(|log| !tampered_logs.contains(log));
                    logs.map(|log| u64::from(get_length(replica, log))).sum()
                });
            observation.progress.push(audit::Progress { time, observer, held_entry_count, final_entry_count });
        }
        self.update_observer.observe_updates(observer, node, time, &mut observation.updates);
        for &log in &tampered_logs {
            let final_length = replica.get_final_length(log);
            // A restarted process repeats only the last entry of what it has reported before.
            let reported_length = self.reported_lengths.entry(log).or_insert(final_length.saturating_sub(1));
            let mut rows = (*reported_length..final_length).filter_map(|sequence| describe_entry(log, sequence));
            *reported_length = final_length.max(*reported_length);
            if time <= scope.drain_midpoint_time {
                observation.due_entries.extend(rows.next_back().map(|row| (log, row)));
            } else {
                observation.late_entries.extend(rows);
            }
        }
        let convicted = node.get_evidence().keys().filter(|&&charger| self.reported_convictions.insert(charger));
        observation.convictions.extend(convicted.map(|&charger| audit::Conviction { time, observer, charger }));
    }

    /// Returns the rows since the previous call.
    pub fn take_observation(&mut self) -> Observation {
        std::mem::take(&mut self.observation)
    }
}

/// Orders the rows that observers have added, and keeps only the earliest one for each entry of a tampered log. It drops
/// those about chargers that the office has enrolled during the run, for which `scenario` has no identifier.
pub(crate) fn sort_observations(record: &mut audit::RunRecord, scenario: &Scenario) {
    join_charger_logs(record);
    let is_in_scenario = |charger: ChargerId| charger.to_index() < scenario.chargers.len();
    record.updates.retain(|row| row.peer.is_none_or(is_in_scenario));
    record.differences.retain(|row| is_in_scenario(row.charger));
    for rows in [&mut record.finality, &mut record.applied, &mut record.certified, &mut record.tampered_finality] {
        rows.par_sort_by_key(|row| (row.time, row.observer, row.charger, row.sequence));
    }
    record.progress.sort_by_key(|row| (row.time, row.observer));
    record.updates.par_sort_by_key(|row| (row.time, row.observer));
    record.convictions.par_sort_by_key(|row| (row.time, row.observer, row.charger));
    record.log_ends.par_sort_by_key(|end| (end.observer, end.charger));
    let mut seen_entries = BTreeSet::new();
    record.tampered_finality.retain(|row| seen_entries.insert((row.charger, row.sequence, row.entry_hash)));
}

/// What the record needs of a surviving honest charger's storage at the end of the run. An entry counts as
/// final here only if it is applied too.
#[derive(Deserialize, Serialize)]
pub struct ReplicaReport {
    replica: audit::Replica,
    cost: audit::ChargerCost,
    /// Of every log.
    compact_ends: Vec<LogEnd>,
    /// The hash of the last final entry of each abandoned log that has one.
    abandoned_hashes: BTreeMap<ChargerId, audit::Hash>,
    /// Of the logs of tampered and destroyed chargers.
    log_ends: Vec<audit::LogEnd>,
    /// The entries of tampered logs that the first charger may lack. They have driver numbers instead of indexes.
    late_rows: Vec<audit::LedgerRow>,
}

impl ReplicaReport {
    /// `claim_entry` gets each applied entry of a tampered log that the charger can read back, and returns whether this
    /// report must list it.
    pub fn new(
        observer: ChargerId,
        replica: &Replica,
        scope: &ObservationScope,
        claim_entry: impl Fn(ChargerId, u32) -> bool,
    ) -> Self {
        let (tampered_logs, mut late_rows) = (scope.list_tampered_logs(replica), Vec::new());
        for &log in tampered_logs.iter().filter(|&&log| replica.get_processed_length(log) > 0) {
            let mut state = replica.find_replay_start(log);
            let sequences = state.get_length()..replica.get_processed_length(log);
            let sequences = BTreeSet::from_iter(sequences.filter(|&sequence| claim_entry(log, sequence)));
            if sequences.is_empty() {
                continue;
            }
            // If the archive is damaged, `check` reports the missing rows.
            replica.replay_final_entries(&mut state, |entry| {
                if sequences.contains(&entry.sequence) {
                    late_rows.extend(list_ledger_rows(&entry, |driver| Some(driver.0)));
                }
            });
        }
        let (mut hasher, mut honest_hasher, mut final_entry_count) = (blake3::Hasher::new(), blake3::Hasher::new(), 0);
        // A tampered log may end at any time, and `log_ends` has only its charger's last log.
        let is_omitted = |log| replica.get_directory().is_abandoned(log) && tampered_logs.contains(&log);
        let list_logs = || replica.list_log_ids().filter(|&log| !is_omitted(log));
        for (log, claim) in list_logs().filter_map(|log| Some((log, replica.get_processed_claim(log)?))) {
            hasher.update(&claim.hash);
            if !tampered_logs.contains(&log) {
                honest_hasher.update(&claim.hash);
            }
            final_entry_count += u64::from(claim.length);
        }
        let find_last_log = |&charger: &ChargerId| {
            let logs = replica.get_directory().list_charger_logs(charger);
            logs.filter(|&log| replica.get_processed_length(log) > 0).last().unwrap_or(charger)
        };
        let describe_log = |charger| audit::LogEnd {
            observer,
            charger,
            final_length: replica.get_processed_length(charger).into(),
            final_hash: replica.get_processed_claim(charger).filter(|claim| claim.length > 0).map(|claim| claim.hash),
            held_length: replica.get_held_length(charger).into(),
            applied_length: replica.get_applied_length(charger).into(),
            certified_length: replica.get_certified_length(charger).into(),
            unapplied_count: (replica.get_final_length(charger) - replica.get_processed_length(charger)).into(),
        };
        let (ledger_digest, honest_digest) = (hasher.finalize().into(), Some(honest_hasher.finalize().into()));
        let honest_logs = list_logs().filter(|log| !tampered_logs.contains(log));
        let mut certified_hasher = blake3::Hasher::new();
        for head in honest_logs.filter_map(|log| replica.get_certified_claim(log)) {
            certified_hasher.update(&head.hash);
        }
        let certified_digest = Some(certified_hasher.finalize().into());
        Self {
            replica: audit::Replica {
                charger: observer,
                final_entry_count,
                ledger_digest,
                honest_digest,
                certified_digest,
            },
            cost: count_valley_states(observer, replica),
            compact_ends: list_log_ends(replica),
            abandoned_hashes: (replica.list_log_ids())
                .filter(|&log| replica.get_directory().is_abandoned(log) && replica.get_processed_length(log) > 0)
                .filter_map(|log| Some((log, replica.get_processed_claim(log)?.hash)))
                .collect(),
            log_ends: scope.tampered_logs.union(&scope.destroyed_logs).map(find_last_log).map(describe_log).collect(),
            late_rows,
        }
    }

    /// Adds the ends of logs whose chargers turn out to be destroyed. Only `honest_digest` has their whole hashes.
    pub fn add_log_ends(&mut self, chargers: &[ChargerId]) {
        let listed_logs = BTreeSet::from_iter(self.log_ends.iter().map(|end| end.charger));
        for &charger in chargers.iter().filter(|charger| !listed_logs.contains(charger)) {
            let (observer, end) = (self.replica.charger, &self.compact_ends[charger]);
            let final_length = end.final_length.into();
            let held_length = final_length + u64::from(end.pending_count);
            self.log_ends.push(audit::LogEnd {
                observer,
                charger,
                final_length,
                final_hash: None,
                held_length,
                unapplied_count: 0,
                applied_length: final_length,
                certified_length: final_length,
            });
        }
    }

    /// Call it after the observations have been added. `ledger_ends` are those of the first charger. `driver_indexes` is as in [`read_ledger`].
    pub fn add_all_to_record(
        reports: impl IntoIterator<Item = Self>,
        record: &mut audit::RunRecord,
        ledger_ends: &[LogEnd],
        driver_indexes: &BTreeMap<DriverId, u32>,
    ) {
        let is_late = |log: ChargerId, sequence: u64| sequence >= ledger_ends[log].final_length.into();
        let mut late_entries = BTreeSet::new();
        let late_logs: BTreeSet<_> = (record.finality.iter().chain(&record.tampered_finality))
            .filter(|row| is_late(row.charger, row.sequence))
            .map(|row| row.charger)
            .collect();
        for report in reports {
            for &charger in &late_logs {
                let (observer, end) = (report.replica.charger, &report.compact_ends[charger]);
                let final_length = end.final_length + end.unapplied_count;
                if final_length > ledger_ends[charger].final_length {
                    record.late_lengths.push(audit::LateLength {
                        observer,
                        charger,
                        final_length: final_length.into(),
                    });
                }
            }
            for entry in report.late_rows.chunk_by(|a, b| (a.charger, a.sequence) == (b.charger, b.sequence)) {
                let (log, sequence) = (entry[0].charger, entry[0].sequence);
                if is_late(log, sequence) && late_entries.insert((log, sequence)) {
                    record.late_ledger.extend(entry.iter().map(|row| audit::LedgerRow {
                        driver: row.driver.and_then(|number| driver_indexes.get(&DriverId(number)).copied()),
                        ..row.clone()
                    }));
                }
            }
            record.differences.extend(list_differences(&report, ledger_ends));
            record.log_ends.extend(report.log_ends);
            record.replicas.push(report.replica);
            record.charger_costs.push(report.cost);
        }
        record.late_ledger.sort_by_key(|row| (row.charger, row.sequence));
        record.late_lengths.sort_by_key(|end| (end.observer, end.charger));
    }
}

fn count_valley_states(charger: ChargerId, replica: &Replica) -> audit::ChargerCost {
    let count_valleys = |state| {
        let valleys = replica.get_directory().get_valleys().list_valleys();
        valleys.filter(|&(valley, _)| replica.get_valley_state(valley) == state).count() as u32
    };
    audit::ChargerCost {
        charger,
        applied_valley_count: count_valleys(ValleyState::Applied),
        followed_valley_count: count_valleys(ValleyState::Followed),
        certified_valley_count: count_valleys(ValleyState::Certified),
        peak_memory_bytes: None,
        cpu_us: None,
    }
}

/// Where one log stands at one node, in about eight bytes: a cluster collects one per pair of chargers.
#[derive(Deserialize, Serialize)]
pub struct LogEnd {
    final_length: u32,
    final_hash_prefix: Option<[u8; 3]>,
    pending_count: u32,
    /// The pending entries that are final.
    unapplied_count: u32,
}

pub fn list_log_ends(replica: &Replica) -> Vec<LogEnd> {
    let describe_log = |log| LogEnd {
        final_length: replica.get_processed_length(log),
        final_hash_prefix: replica.get_processed_claim(log).and_then(|claim| claim.hash.first_chunk().copied()),
        pending_count: replica.get_held_length(log).saturating_sub(replica.get_processed_length(log)),
        unapplied_count: replica.get_final_length(log) - replica.get_processed_length(log),
    };
    replica.list_log_ids().map(describe_log).collect()
}

/// Returns the first logs whose final prefix in `report` is not the one in `reference`, and every such abandoned log.
fn list_differences(report: &ReplicaReport, reference: &[LogEnd]) -> Vec<audit::Difference> {
    let (observer, ends) = (report.replica.charger, &report.compact_ends);
    let get_prefix = |end: &LogEnd| (end.final_length, end.final_hash_prefix);
    let differing = ChargerId::enumerate(ends.iter().zip(reference))
        .filter(|(_, (end, other))| get_prefix(end) != get_prefix(other));
    let describe = |(charger, (end, other)): (ChargerId, (&LogEnd, &LogEnd))| audit::Difference {
        observer,
        charger,
        final_length: end.final_length.into(),
        held_length: u64::from(end.final_length) + u64::from(end.pending_count),
        final_hash: report.abandoned_hashes.get(&charger).copied().filter(|_| end.final_length <= other.final_length),
        final_hash_prefix: end.final_hash_prefix.filter(|_| (1..=other.final_length).contains(&end.final_length)),
    };
    let (rows, max_count) = (differing.map(describe).enumerate(), MAX_DIFFERENCE_COUNT / ends.len().max(1));
    rows.filter(|(index, row)| *index < max_count || row.final_hash.is_some()).map(|(_, row)| row).collect()
}

/// Lists at least one row. `find_driver` takes a driver's number.
pub(crate) fn list_ledger_rows(
    entry: &AppliedEntry,
    find_driver: impl Fn(DriverId) -> Option<u32>,
) -> impl Iterator<Item = audit::LedgerRow> {
    let postings = entry.postings.iter();
    let operations = postings
        .map(move |posting| (posting.kind.get_name(), find_driver(posting.driver), posting.kind.get_debit_wh()));
    let administrative = entry.postings.is_empty().then(|| (entry.get_administrative_name(), None, 0));
    operations.chain(administrative).map(|(operation, driver, debit_wh)| audit::LedgerRow {
        charger: entry.state.get_log(),
        sequence: entry.sequence.into(),
        entry_hash: *entry.hash,
        operation: operation.into(),
        driver,
        debit_wh,
    })
}

/// Replays a node's final ledger from storage, and counts what its parts cost on the wire. `driver_indexes` maps driver
/// numbers to the scenario's drivers.
pub fn read_ledger(
    replica: &Replica,
    driver_indexes: &BTreeMap<DriverId, u32>,
    metrics: &mut Metrics,
) -> anyhow::Result<Vec<audit::LedgerRow>> {
    let (mut rows, mut authorization_bytes) = (Vec::new(), 0);
    for charger in replica.list_log_ids() {
        let mut state = LogState::new(charger);
        replica.replay_final_entries(&mut state, |entry| {
            rows.extend(list_ledger_rows(&entry, |number| driver_indexes.get(&number).copied()));
            let entry_bytes = entry.postings.iter().map(|posting| posting.kind.count_authorization_bytes()).sum();
            authorization_bytes += cowbridge_protocol::estimate_authorizations_item(entry_bytes) as u64;
        });
        let (length, final_length) = (state.get_length(), replica.get_processed_length(charger));
        anyhow::ensure!(
            length == final_length,
            "only {length} of the {final_length} final entries of charger={charger} can be read back"
        );
        for segment in replica.read_segments(charger, 0, final_length) {
            let operations =
                segment.get_operations(segment.get_block_index() * BLOCK_LENGTH, segment.get_end().min(final_length));
            metrics.add("ledger_bytes.operations", operations.len() as u64);
        }
    }
    metrics.add("ledger_bytes.authorizations", authorization_bytes);
    let numbers = replica.get_held_records().iter().flat_map(Clone::clone);
    let runs = pack_records(numbers, |number| replica.read_record(number), &RecordSet::new(), usize::MAX);
    metrics
        .add("ledger_bytes.records", runs.iter().map(|run| cowbridge_protocol::codec::encode(run).len() as u64).sum());
    metrics.add(
        "ledger.session_count",
        rows.iter().filter(|row| row.operation == audit::PAYMENT_OPERATION).count() as u64,
    );
    Ok(rows)
}
