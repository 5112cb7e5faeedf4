//! The data directory: a snapshot, a journal of what has arrived since, and the archive.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{ChargerId, Evidence, Hash, Record, RecordNumber, Segment, SegmentReader, SegmentWriter};
use cowbridge_storage::frames::{encode_frame, read_next_frame, skip_frame};
use cowbridge_storage::{StorageError, decode_migrated};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::compaction::Compaction;
use super::guard_files::GuardFile;
use super::{Convictions, Store};
use crate::replica::{ArchiveUpdate, ArchivedBlocks, Archiver, KeyGuard, Notices, RecordIndex, encode_chain};
use crate::{ARCHIVE_FILE, NodeError, Notice, Replica};

/// It rises with each release that decodes a new kind of record, so that an upgrade applies the archived ones.
const STORE_VERSION: u16 = 3;
pub(super) const NETWORK_PREFIX_BYTES: usize = 8;
pub(super) const LOGS_PER_FRAME: usize = 32;
pub const SNAPSHOT_FILE: &str = "snapshot";
pub const JOURNAL_FILE: &str = "journal";
/// The next snapshot, until it is complete.
pub(super) const STAGED_SNAPSHOT_FILE: &str = "snapshot.new";

/// The files of the data directory that a node with an undeferred compaction reads only in [`Node::open`].
pub const WRITE_ONLY_FILES: [&str; 3] = [SNAPSHOT_FILE, JOURNAL_FILE, STAGED_SNAPSHOT_FILE];

#[derive(Default)]
pub(super) struct Journal {
    /// What has arrived since the last journal write.
    pub records: Vec<Arc<Record>>,
    pub segments: SegmentWriter,
    pub evidence: Vec<(ChargerId, Arc<Evidence>)>,
    pub archive_updates: Vec<ArchiveUpdate>,
    /// The state has changed in a way that the journal cannot express: a branch switch, a repair or an upgrade.
    pub is_snapshot_due: bool,
    pub compaction: Option<Compaction>,
    pub journal_bytes: u64,
    /// The value of `journal_bytes` when final blocks were last archived.
    pub archiving_offset: u64,
    pub snapshot_bytes: u64,
    /// The journal has a torn or damaged end, which the next write removes.
    has_invalid_suffix: bool,
}

impl Journal {
    pub fn new(snapshot_bytes: u64, journal_bytes: u64) -> Self {
        Self { snapshot_bytes, journal_bytes, ..Self::default() }
    }
}

#[derive(Deserialize, Serialize)]
pub(super) struct Batch {
    version: u16,
    /// Replaying checks no signature, so a batch names its cooperative by a prefix of the network identifier.
    network: [u8; NETWORK_PREFIX_BYTES],
    pub records: Vec<Arc<Record>>,
    #[serde(with = "serde_bytes")]
    pub segments: Vec<u8>,
    pub evidence: Vec<(ChargerId, Arc<Evidence>)>,
    archive_updates: Vec<ArchiveUpdate>,
}

/// The first frame of a snapshot. One frame per group of logs follows, so that a snapshot is never in memory as a
/// whole.
#[derive(Deserialize, Serialize)]
struct SnapshotHeader<'a> {
    version: u16,
    network: Hash,
    /// Notices and the grant index are specific to one charger.
    owner: Option<ChargerId>,
    public_records: Vec<Arc<Record>>,
    held_records: Vec<Range<RecordNumber>>,
    record_index: Cow<'a, RecordIndex>,
    evidence: Cow<'a, BTreeMap<ChargerId, Arc<Evidence>>>,
    log_count: usize,
}

/// A later frame of a snapshot. It has the version of the first.
#[derive(Deserialize)]
struct LogGroup<'a>(Vec<LogSnapshot<'a>>);

#[derive(Deserialize, Serialize)]
struct LogSnapshot<'a> {
    archived: Cow<'a, ArchivedBlocks>,
    state: Cow<'a, LogState>,
    notices: Cow<'a, Notices>,
    #[serde(with = "serde_bytes")]
    chain: Vec<u8>,
}

/// A [`LogGroup`] as release 0.1.0 wrote it.
#[derive(Deserialize)]
struct LogGroupV1(Vec<(ArchivedBlocks, cowbridge_ledger::v1::LogState, Vec<Notice>, serde_bytes::ByteBuf)>);

impl From<LogGroupV1> for LogGroup<'_> {
    fn from(LogGroupV1(logs): LogGroupV1) -> Self {
        Self(Vec::from_iter(logs.into_iter().map(|(archived, state, notices, chain)| LogSnapshot {
            archived: Cow::Owned(archived),
            state: Cow::Owned(state.into()),
            notices: Cow::Owned(notices.into()),
            chain: chain.into_vec(),
        })))
    }
}

/// Returns the version that `payload` starts with.
fn read_version(file: &str, payload: &[u8]) -> Result<u16, StorageError> {
    Reader::new(payload).read_value().map_err(|_| StorageError::Corrupt { file: file.into() })
}

/// Version 3 only adds variants to the types of version 2.
fn decode_frame_payload<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
    file: &str,
    version: u16,
    payload: &[u8],
) -> Result<T, StorageError> {
    match version {
        1..=STORE_VERSION => decode_migrated::<T, V1>(file, version.min(2), payload),
        found => Err(StorageError::UnsupportedVersion { file: file.into(), found, supported: STORE_VERSION }),
    }
}

/// Returns the encoded segments in a frame of the journal.
pub(super) fn decode_journal_chains(payload: &[u8]) -> Result<Vec<Vec<u8>>, StorageError> {
    Ok(vec![decode_batch(payload)?.segments])
}

/// Likewise for a frame of the snapshot. The first frame sets `version`.
pub(super) fn decode_snapshot_chains(payload: &[u8], version: &mut Option<u16>) -> Result<Vec<Vec<u8>>, StorageError> {
    let Some(version) = *version else {
        *version = Some(decode_snapshot_header(payload)?.version);
        return Ok(Vec::new());
    };
    let LogGroup(group) = decode_frame_payload::<LogGroup, LogGroupV1>(SNAPSHOT_FILE, version, payload)?;
    Ok(group.into_iter().map(|log| log.chain).collect())
}

pub(super) fn decode_batch(payload: &[u8]) -> Result<Batch, StorageError> {
    decode_frame_payload::<Batch, Batch>(JOURNAL_FILE, read_version(JOURNAL_FILE, payload)?, payload)
}

fn decode_snapshot_header(payload: &[u8]) -> Result<SnapshotHeader<'static>, StorageError> {
    decode_frame_payload::<SnapshotHeader, SnapshotHeader>(
        SNAPSHOT_FILE,
        read_version(SNAPSHOT_FILE, payload)?,
        payload,
    )
}

pub(super) fn name_journal(error: std::io::Error) -> StorageError {
    StorageError::from_io(JOURNAL_FILE, error)
}

/// Returns the first entry that `segment` may authorize, and whose authorizations the replica lacks.
fn find_unauthorized_start(segment: &Segment, replica: &Replica) -> u32 {
    replica.get_log(segment.get_log()).get_chain().find_authorized_end(segment.get_authorized_start())
}

impl Store {
    pub fn count_guarded_logs(&self) -> usize {
        self.vote_guard.ballots.len()
    }

    /// Appends `segment`, which must go beyond the tip of its log, to the replica and to the journal's next batch.
    pub fn append_segment(&mut self, segment: &Segment, replica: &mut Replica) {
        let held = replica.get_held_length(segment.get_log());
        assert!(segment.get_start() <= held && held < segment.get_end(), "the segment does not continue held={held}");
        self.statistics.learned_segment_bytes += SegmentWriter::measure(segment, held, 0, false) as u64;
        let start = find_unauthorized_start(segment, replica).min(held);
        self.journal.segments.write(segment, start, 0, true);
        replica.extend_chain(segment.clone());
    }

    /// Adds the authorizations in `segment` to entries that came without them. They are journaled, because the origin
    /// may be destroyed and the phone may not return.
    pub fn restore_authorizations(&mut self, segment: &Segment, replica: &mut Replica) {
        let start = find_unauthorized_start(segment, replica);
        replica.restore_authorizations(segment);
        if start < segment.get_end() && find_unauthorized_start(segment, replica) > start {
            self.journal.segments.write(segment, start, 0, true);
        }
    }

    pub fn append_record(&mut self, record: Arc<Record>) {
        let signature_bytes = record.signature.map_or(0, |signature| signature.as_bytes().len());
        self.statistics.learned_record_bytes += (record.value.measure_body_bytes() + signature_bytes) as u64;
        self.note_urgent_record(&record);
        self.journal.records.push(record);
    }

    pub fn append_evidence(&mut self, charger: ChargerId, evidence: Arc<Evidence>) {
        self.journal.evidence.push((charger, evidence));
    }

    /// Makes the next commit write a snapshot, after a change that the journal cannot express.
    pub fn require_snapshot(&mut self) {
        self.journal.is_snapshot_due = true;
    }

    /// Returns about the bytes that wait for the journal.
    pub fn count_buffered_bytes(&self) -> usize {
        let record_bytes: usize = self.journal.records.iter().map(|record| record.value.measure_stored_bytes()).sum();
        record_bytes + self.journal.segments.count_bytes()
    }

    /// Reads what is intact. Anything else counts as never received: the guard knows what must be fetched again.
    pub fn load_data(&mut self, replica: &mut Replica) -> Result<Convictions, NodeError> {
        let mut convictions = Convictions::new();
        let (mut snapshot_bytes, mut journal_bytes, mut archiving_offset) = (0, 0, 0);
        let snapshot_version = self.restore_snapshot(&mut snapshot_bytes, replica, &mut convictions)?;
        let is_snapshot_due = snapshot_version.is_some_and(|version| version < STORE_VERSION);
        if is_snapshot_due {
            replica.reapply_records();
        }
        while let Some(payload) = read_next_frame(replica.get_data_disk(), JOURNAL_FILE, &mut journal_bytes)? {
            let batch = decode_batch(&payload)?;
            if !batch.archive_updates.is_empty() {
                archiving_offset = journal_bytes;
            }
            self.replay_batch(batch, replica, &mut convictions)?;
        }
        // The next snapshot removes the damaged frames from the journal.
        let is_snapshot_due = self.salvage_journal(&mut journal_bytes, replica, &mut convictions)? || is_snapshot_due;
        let get_size =
            |file| replica.get_data_disk().get_size(file).map_err(|error| StorageError::from_io(file, error));
        if snapshot_bytes < get_size(SNAPSHOT_FILE)? {
            tracing::warn!(offset = snapshot_bytes, "the snapshot is damaged; fetching what it has lost from phones");
        }
        let has_invalid_suffix = journal_bytes < get_size(JOURNAL_FILE)?;
        self.journal = Journal {
            is_snapshot_due,
            archiving_offset,
            has_invalid_suffix,
            ..Journal::new(snapshot_bytes, journal_bytes)
        };
        Ok(convictions)
    }

    pub(super) fn write_journal(&mut self, replica: &mut Replica) -> Result<(), NodeError> {
        let (journal, disk) = (&mut self.journal, replica.get_data_disk_mut());
        if journal.records.len()
            + journal.segments.count_bytes()
            + journal.evidence.len()
            + journal.archive_updates.len()
            == 0
        {
            return Ok(());
        }
        if std::mem::take(&mut journal.has_invalid_suffix) {
            disk.truncate(JOURNAL_FILE, journal.journal_bytes).map_err(name_journal)?;
        }
        let frame = encode_frame(&encode(&Batch {
            version: STORE_VERSION,
            network: std::array::from_fn(|index| self.network[index]),
            records: std::mem::take(&mut journal.records),
            segments: journal.segments.take_bytes(),
            evidence: std::mem::take(&mut journal.evidence),
            archive_updates: std::mem::take(&mut journal.archive_updates),
        }));
        disk.append(JOURNAL_FILE, &frame).and_then(|_| disk.sync(JOURNAL_FILE)).map_err(name_journal)?;
        journal.journal_bytes += frame.len() as u64;
        Ok(())
    }

    /// Restores the intact frames, and advances `offset` past those before the first damaged one. Returns their version.
    fn restore_snapshot(
        &mut self,
        offset: &mut u64,
        replica: &mut Replica,
        convictions: &mut Convictions,
    ) -> Result<Option<u16>, NodeError> {
        let Some(payload) = read_next_frame(replica.get_data_disk(), SNAPSHOT_FILE, offset)? else { return Ok(None) };
        let snapshot = decode_snapshot_header(&payload)?;
        let version = snapshot.version;
        if snapshot.network != self.network {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        if snapshot.owner != replica.get_own_log() {
            return Err(NodeError::ForeignDataDirectory);
        }
        snapshot.public_records.iter().for_each(|record| replica.apply_public_record(record));
        replica.restore_records(snapshot.record_index.into_owned(), snapshot.held_records);
        *convictions = snapshot.evidence.into_owned();
        replica.extend_logs(snapshot.log_count);
        let report_corruption = |_| StorageError::Corrupt { file: SNAPSHOT_FILE.into() };
        let mut next_offset = *offset;
        for first_id in (0..snapshot.log_count).step_by(LOGS_PER_FRAME) {
            let is_prefix_intact = next_offset == *offset;
            let Some(payload) = read_next_frame(replica.get_data_disk(), SNAPSHOT_FILE, &mut next_offset)? else {
                skip_frame(replica.get_data_disk(), SNAPSHOT_FILE, &mut next_offset)?;
                continue;
            };
            if is_prefix_intact {
                *offset = next_offset;
            }
            let LogGroup(group) = decode_frame_payload::<LogGroup, LogGroupV1>(SNAPSHOT_FILE, version, &payload)?;
            for (id, stored) in (first_id..snapshot.log_count).zip(group) {
                // A damaged length can skip more than one frame.
                if stored.state.get_log() != ChargerId::from_index(id) {
                    break;
                }
                // A snapshot is written in steps, so its header may predate the key change.
                replica.update_keyring(|keyring, _| stored.state.list_key_ids().for_each(|id| keyring.derive_key(id)));
                if !stored.state.list_key_ids().all(|key_id| replica.get_ledger_keys().has_key(key_id)) {
                    return Err(NodeError::NotProvisioned(KeyGuard::FILE));
                }
                let segments = SegmentReader::new(replica.get_directory()).read_stored(&stored.chain, |_, _| None);
                replica.restore_log(
                    ChargerId::from_index(id),
                    stored.archived.into_owned(),
                    stored.state.into_owned(),
                    stored.notices.into_owned(),
                );
                segments.map_err(report_corruption)?.into_iter().for_each(|segment| replica.extend_chain(segment));
            }
        }
        Ok(Some(version))
    }

    /// Replaying is idempotent, so a crash between a snapshot and the replacement of the journal is harmless.
    fn replay_batch(
        &mut self,
        batch: Batch,
        replica: &mut Replica,
        convictions: &mut Convictions,
    ) -> Result<(), NodeError> {
        if !self.network.starts_with(&batch.network) {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        batch.records.iter().for_each(|record| replica.replay_record(record));
        let segments = SegmentReader::new(replica.get_directory()).read_stored(&batch.segments, |_, _| None);
        self.replay_segments(segments.map_err(|_| StorageError::Corrupt { file: JOURNAL_FILE.into() })?, replica);
        convictions.extend(batch.evidence);
        batch.archive_updates.iter().for_each(|update| Archiver::new(replica).apply_archive_update(update));
        Ok(())
    }

    pub(super) fn replay_segments(&mut self, segments: Vec<Segment>, replica: &mut Replica) {
        for segment in segments {
            if replica.continues_chain(&segment) {
                replica.extend_chain(segment);
            } else if segment.get_start() > replica.get_held_length(segment.get_log()) {
                self.detached_segments.insert(segment);
            } else if replica.get_hash(segment.get_log(), segment.get_end()) == Some(segment.get_head().value.hash) {
                replica.restore_authorizations(&segment);
            }
        }
    }

    /// Returns the first frame of a snapshot. All held records must be archived.
    pub(super) fn encode_snapshot_header(&self, replica: &Replica, convictions: &Convictions) -> Vec<u8> {
        encode_frame(&encode(&SnapshotHeader {
            version: STORE_VERSION,
            network: self.network,
            owner: replica.get_own_log(),
            public_records: replica.get_directory().list_public_records().cloned().collect(),
            held_records: replica.get_held_records().iter().cloned().collect(),
            record_index: Cow::Borrowed(replica.get_record_index()),
            evidence: Cow::Borrowed(convictions),
            log_count: replica.list_logs().len(),
        }))
    }

    /// Returns the size of the data directory's files.
    pub fn measure_data_bytes(&self, replica: &Replica) -> u64 {
        let archive_bytes = replica.get_data_disk().get_size(ARCHIVE_FILE).unwrap_or(0);
        self.journal.journal_bytes + self.journal.snapshot_bytes + archive_bytes
    }
}

/// Returns the frame of a snapshot that holds the logs `ids`.
pub(super) fn encode_snapshot_group(replica: &Replica, ids: Range<usize>) -> Vec<u8> {
    encode_frame(&encode(&Vec::from_iter(replica.list_logs()[ids].iter().map(|log| LogSnapshot {
        archived: Cow::Borrowed(log.get_entries().get_archived()),
        state: Cow::Borrowed(log.get_accounts().get_state()),
        notices: Cow::Borrowed(log.get_accounts().get_notices()),
        chain: encode_chain(log.get_chain().list_segments(), log.get_finalized()),
    }))))
}
