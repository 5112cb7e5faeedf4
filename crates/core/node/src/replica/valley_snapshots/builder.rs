//! Computes a valley's snapshot in short steps, by a replay from the previous one.
//!
//! The checked states are of no use here: they are ahead of the snapshot's lengths, and sales go on between the steps.

use std::collections::{BTreeMap, VecDeque};

use cowbridge_ledger::{Dependency, LogState, PostingKind, Rejection, Transfer};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, FileDigest, Hash, KeyId, MAX_VALLEY_SNAPSHOT_BYTES, PieceTree, Record, RecordNumber, ReleasePiece,
    SnapshotDescriptor, SnapshotScope, ValleyIndex,
};
use cowbridge_sync::RecordSet;

use super::coverage::{collect_runs, subtract_records};
use super::format::{
    DatedRequest, Header, LogExports, SnapshotReader, join_sections, list_anchor_lengths, seal_section,
};
use super::live_records::LiveRecords;
use crate::replica::Replayer;
use crate::{AppliedEntry, Replica};

const ENTRIES_PER_STEP: u32 = 2_048;
const RECORDS_PER_STEP: usize = 1_024;
/// Part of the format.
const RECORDS_PER_SECTION: usize = 1_024;
/// Part of the format. Far longer than a wallet waits before it repeats a request.
const MAX_REQUEST_AGE_MINUTES: u32 = 14 * 24 * 60;

/// Why the node cannot build a snapshot now.
#[derive(Debug)]
pub(super) enum BuildFailure {
    /// This record is or may be live, and the node has pruned it.
    MissingRecord(RecordNumber),
    /// Entries, records or the previous snapshot are missing or damaged.
    MissingData,
    Oversized,
}

/// A log whose replay has passed the length of its state in the snapshot.
struct EncodedLog {
    anchor_hashes: Vec<Hash>,
    state_section: Vec<u8>,
    key_id: Option<KeyId>,
    exports: LogExports,
    transfer_ends: BTreeMap<ChargerId, u32>,
}

enum Stage {
    /// Before the log with the index `logs.len()`.
    BeginLog,
    ReplayToStart(Box<LogState>, LogExports),
    ReplayLastBlock(Box<LogState>),
    /// The records that are yet to be read.
    SelectRecords(RecordSet),
    EncodeRecords(VecDeque<RecordNumber>),
}

pub(super) struct SnapshotBuilder {
    pub valley: ValleyIndex,
    pub scope: SnapshotScope,
    covered_records: RecordSet,
    /// The covered records that the node may have pruned without a change to the result.
    omissible_records: RecordSet,
    stage: Stage,
    logs: Vec<EncodedLog>,
    live_records: LiveRecords,
    record_sections: Vec<Vec<u8>>,
}

pub(super) enum BuildProgress {
    Incomplete(Box<SnapshotBuilder>),
    Complete(SnapshotDescriptor, Vec<ReleasePiece>),
}

pub(super) fn digest_records(numbers: &RecordSet) -> [u8; 8] {
    let hash = blake3::hash(&encode(&Vec::from_iter(numbers.iter())));
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn collect_exports(entry: &AppliedEntry, exports: &mut LogExports) {
    let (sequence, minute) = (entry.sequence, entry.state.get_minute());
    for posting in entry.postings {
        match posting.kind {
            PostingKind::TransferOut { destination, amount_wh } => {
                exports.transfers.push((sequence, Transfer { driver: posting.driver, destination, amount_wh }));
            }
            PostingKind::TransferRequest(ref order) => {
                exports.requests.push_back(DatedRequest { sequence, minute, order: *order.clone() });
            }
            _ => {}
        }
    }
    // After each entry, so that a clock that is set back gives the same result from every earlier snapshot.
    while exports.requests.pop_front_if(|request| request.minute.abs_diff(minute) > MAX_REQUEST_AGE_MINUTES).is_some() {
    }
}

/// Applies up to [`ENTRIES_PER_STEP`] final entries before `end`. Returns whether it has reached `end`.
fn replay_entries(
    replica: &Replica,
    state: &mut LogState,
    end: u32,
    visit: impl FnMut(AppliedEntry),
) -> Result<bool, BuildFailure> {
    let (log, step_end) = (replica.get_log(state.get_log()), end.min(state.get_length() + ENTRIES_PER_STEP));
    (end <= log.get_finalized()).then_some(()).ok_or(BuildFailure::MissingData)?;
    match Replayer::new(replica).advance_state(state, log.get_chain(), (step_end, step_end), visit) {
        Err(Rejection::Pending(Dependency::Record(number))) => Err(BuildFailure::MissingRecord(number)),
        _ if state.get_length() == step_end => Ok(step_end == end),
        _ => Err(BuildFailure::MissingData),
    }
}

impl SnapshotBuilder {
    /// Returns `None` unless the node has applied the entries of `scope`, and has received exactly its records.
    pub fn new(valley: ValleyIndex, scope: &SnapshotScope, replica: &Replica) -> Option<Self> {
        scope.lengths.iter().all(|&(log, length)| length <= replica.get_applied_length(log)).then_some(())?;
        let covered_records = replica.collect_buildable_records(valley, scope.record_end);
        (digest_records(&covered_records) == scope.records_digest).then(|| Self {
            valley,
            scope: scope.clone(),
            live_records: LiveRecords::new(replica.is_complete_coverage(&covered_records)),
            covered_records,
            omissible_records: RecordSet::new(),
            stage: Stage::BeginLog,
            logs: Vec::new(),
            record_sections: Vec::new(),
        })
    }

    pub fn run_step(mut self: Box<Self>, replica: &Replica) -> Result<BuildProgress, BuildFailure> {
        self.stage = match std::mem::replace(&mut self.stage, Stage::BeginLog) {
            Stage::BeginLog => match self.scope.lengths.get(self.logs.len()) {
                Some(&(log, _)) => self.begin_log(log, replica).ok_or(BuildFailure::MissingData)?,
                None => Stage::SelectRecords(self.list_candidate_records(replica)),
            },
            Stage::ReplayToStart(mut state, mut exports) => {
                let start = self.scope.get_start(state.get_log());
                if replay_entries(replica, &mut state, start, |entry| collect_exports(&entry, &mut exports))? {
                    self.encode_log(&state, exports, replica).ok_or(BuildFailure::MissingData)?;
                    Stage::ReplayLastBlock(state)
                } else {
                    Stage::ReplayToStart(state, exports)
                }
            }
            Stage::ReplayLastBlock(mut state) => {
                let length = self.scope.get_length(state.get_log());
                replay_entries(replica, &mut state, length, |entry| self.live_records.add_citations(&entry))?;
                self.live_records.add_deposits(&state);
                Stage::BeginLog
            }
            Stage::SelectRecords(remaining) => self.select_records(remaining, replica)?,
            Stage::EncodeRecords(numbers) if numbers.is_empty() => return self.finish_file(replica),
            Stage::EncodeRecords(mut numbers) => {
                self.encode_records(numbers.drain(..numbers.len().min(RECORDS_PER_SECTION)), replica)?;
                Stage::EncodeRecords(numbers)
            }
        };
        Ok(BuildProgress::Incomplete(self))
    }

    fn begin_log(&self, log: ChargerId, replica: &Replica) -> Option<Stage> {
        // The exports of `log` omit what the other logs have passed, so the base must be no later in any of them.
        let base = replica.open_base_snapshot(log).filter(|base| {
            let scope = &base.descriptor.scope;
            scope.get_start(log) > 0 && scope.list_starts().all(|(id, start)| start <= self.scope.get_start(id))
        });
        Some(match base {
            Some(base) => Stage::ReplayToStart(base.read_state(log)?.into(), base.read_exports(log)?),
            None => Stage::ReplayToStart(LogState::new(log).into(), LogExports::default()),
        })
    }

    fn encode_log(&mut self, state: &LogState, exports: LogExports, replica: &Replica) -> Option<()> {
        let (log, key_id) = (state.get_log(), state.get_key_id(state.get_length()));
        let base = replica.open_base_snapshot(log);
        let find_hash =
            |length| replica.get_hash(log, length).or_else(|| Some(base.as_ref()?.find_anchor(log, length)?.hash));
        self.live_records.add_bound_keys(state);
        self.logs.push(EncodedLog {
            anchor_hashes: list_anchor_lengths(state.get_length()).into_iter().map(find_hash).collect::<Option<_>>()?,
            state_section: seal_section(state.encode_canonical(replica).ok()?, key_id, replica.get_ledger_keys()),
            key_id,
            exports,
            transfer_ends: state.list_transfer_ends().collect(),
        });
        Some(())
    }

    /// Returns the records that `base` has found dead. If only the new snapshot is complete, that counts only for those
    /// that cannot name the valley.
    fn read_dead_records(&self, base: &SnapshotReader, replica: &Replica) -> Option<RecordSet> {
        let mut dead = collect_runs(base.header.covered_records.iter().cloned());
        if replica.is_complete_coverage(&self.covered_records) && !replica.is_complete_coverage(&dead) {
            dead = &dead & &self.collect_earlier_records(replica);
        }
        for section in 0..base.count_record_sections() {
            base.read_records(section)?.iter().for_each(|it| dead.remove(it.value.number..it.value.number + 1));
        }
        Some(dead)
    }

    /// Returns the numbers before the valley's first enrolment.
    fn collect_earlier_records(&self, replica: &Replica) -> RecordSet {
        collect_runs(std::iter::once(0..replica.find_first_valley_record(self.valley)))
    }

    /// Returns the covered records, without those that an earlier base has found dead. Sets `omissible_records`.
    fn list_candidate_records(&mut self, replica: &Replica) -> RecordSet {
        let base = replica.open_base(self.valley);
        let dead = base.as_ref().and_then(|base| self.read_dead_records(base, replica));
        let is_earlier = base.is_some_and(|base| {
            let scope = &base.descriptor.scope;
            scope.record_end <= self.scope.record_end
                && scope.lengths.iter().all(|&(log, length)| length <= self.scope.get_length(log))
        });
        match dead {
            Some(dead) if is_earlier => return subtract_records(&self.covered_records, &dead),
            Some(dead) => self.omissible_records = dead,
            // Every other valley's snapshot lists those of them that are live here.
            None => self.omissible_records = self.collect_earlier_records(replica),
        }
        self.covered_records.clone()
    }

    fn select_records(&mut self, mut remaining: RecordSet, replica: &Replica) -> Result<Stage, BuildFailure> {
        let (directory, mut end) = (replica.get_directory(), 0);
        let is_in_valley = |charger| directory.get_valleys().find_valley(charger) == Some(self.valley);
        for number in remaining.iter().cloned().flatten().take(RECORDS_PER_STEP) {
            match replica.read_record(number) {
                Some(record) => {
                    let content = record.value.read_private(directory.get_network(), replica.get_ledger_keys());
                    self.live_records.add_record(number, content, is_in_valley);
                }
                None if replica.has_damage() || !replica.is_sparse_record(number) => {
                    return Err(BuildFailure::MissingData);
                }
                None if self.omissible_records.contains(&number) => {}
                None => return Err(BuildFailure::MissingRecord(number)),
            }
            end = number + 1;
        }
        if end > 0 {
            remaining.remove(0..end);
            return Ok(Stage::SelectRecords(remaining));
        }
        // A record that arrives later, in a gap or at the end, is verified against its neighbours.
        let edges = self.covered_records.iter().flat_map(|run| [run.start, run.end - 1]);
        edges.for_each(|number| self.live_records.keep_record(number));
        Ok(Stage::EncodeRecords(std::mem::take(&mut self.live_records).into_numbers(self.scope.record_end).into()))
    }

    fn encode_records(
        &mut self,
        numbers: impl Iterator<Item = RecordNumber>,
        replica: &Replica,
    ) -> Result<(), BuildFailure> {
        let read_record = |number| {
            let record = replica.read_record(number).ok_or(BuildFailure::MissingRecord(number))?;
            // Whether a node holds the signature of a linkable record depends on how it arrived.
            Ok(Record {
                signature: record.signature.filter(|_| !record.value.is_linkable()),
                value: record.value.clone(),
            })
        };
        let records = numbers.map(read_record).collect::<Result<Vec<_>, _>>()?;
        self.record_sections.push(seal_section(encode(&records), None, replica.get_ledger_keys()));
        Ok(())
    }

    fn finish_file(mut self: Box<Self>, replica: &Replica) -> Result<BuildProgress, BuildFailure> {
        let covered_records = self.covered_records.iter().cloned().collect();
        let (mut header, mut sections) =
            (Header { round: self.scope.round, covered_records, ..Header::default() }, Vec::new());
        let transfer_ends = Vec::from_iter(self.logs.iter_mut().map(|log| std::mem::take(&mut log.transfer_ends)));
        for (&(source, _), mut log) in self.scope.lengths.iter().zip(self.logs) {
            log.exports.transfers.retain(|&(sequence, Transfer { destination, .. })| {
                let end = self.scope.find_log_index(destination).and_then(|index| transfer_ends[index].get(&source));
                end.is_none_or(|&end| end <= sequence)
            });
            header.anchor_hashes.push(log.anchor_hashes);
            sections
                .extend([log.state_section, seal_section(encode(&log.exports), log.key_id, replica.get_ledger_keys())]);
        }
        sections.extend(self.record_sections);
        let (bytes, log_bytes) = join_sections(header, &sections);
        drop(sections);
        let size = u32::try_from(bytes.len()).ok().filter(|&size| size <= MAX_VALLEY_SNAPSHOT_BYTES);
        let tree = PieceTree::new(&bytes);
        let file = FileDigest { size: size.ok_or(BuildFailure::Oversized)?, root: tree.get_root() };
        let descriptor = SnapshotDescriptor { scope: self.scope, log_bytes: log_bytes as u32, file };
        Ok(BuildProgress::Complete(descriptor, tree.list_pieces().collect()))
    }
}
