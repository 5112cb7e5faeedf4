//! The data directory: a snapshot, a journal of what has arrived since, and the archive.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{ChargerId, Evidence, Hash, Record, RecordNumber, Segment, SegmentReader, SegmentWriter};
use cowbridge_storage::frames::{encode_frame, read_next_frame};
use cowbridge_storage::{StorageError, decode_migrated};
use serde::{Deserialize, Serialize};

use crate::archive::ARCHIVE_FILE;
use crate::archiving::{ArchiveUpdate, ArchivedBlocks};
use crate::compaction::Compaction;
use crate::log::Notice;
use crate::records::RecordIndex;
use crate::{Node, NodeError};

const STORE_VERSION: u16 = 2;
pub(crate) const LOGS_PER_FRAME: usize = 32;
pub const SNAPSHOT_FILE: &str = "snapshot";
pub const JOURNAL_FILE: &str = "journal";
/// The next snapshot, until it is complete.
pub(crate) const STAGED_SNAPSHOT_FILE: &str = "snapshot.new";

/// The files of the data directory that a node with an undeferred compaction reads only in [`Node::open`].
pub const WRITE_ONLY_FILES: [&str; 3] = [SNAPSHOT_FILE, JOURNAL_FILE, STAGED_SNAPSHOT_FILE];

#[derive(Default)]
pub(crate) struct Store {
    /// What has arrived since the last journal write.
    pub records: Vec<Arc<Record>>,
    pub segments: SegmentWriter,
    pub evidence: Vec<(ChargerId, Arc<Evidence>)>,
    pub archive_updates: Vec<ArchiveUpdate>,
    /// The state has changed in a way that the journal cannot express: a branch switch or a repair.
    pub is_snapshot_due: bool,
    pub compaction: Option<Compaction>,
    pub journal_bytes: u64,
    /// The value of `journal_bytes` when final blocks were last archived.
    pub archiving_offset: u64,
    pub snapshot_bytes: u64,
    /// The journal has a torn or damaged end, which the next write removes.
    has_invalid_suffix: bool,
}

impl Store {
    pub fn new(snapshot_bytes: u64, journal_bytes: u64) -> Self {
        Self { snapshot_bytes, journal_bytes, ..Self::default() }
    }
}

#[derive(Deserialize, Serialize)]
struct Batch {
    version: u16,
    /// Replaying checks no signature, so a batch names its cooperative by a prefix of the network identifier.
    network: [u8; 8],
    records: Vec<Arc<Record>>,
    #[serde(with = "serde_bytes")]
    segments: Vec<u8>,
    evidence: Vec<(ChargerId, Arc<Evidence>)>,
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
    notices: Cow<'a, [Notice]>,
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
            notices: notices.into(),
            chain: chain.into_vec(),
        })))
    }
}

/// Encodes consecutive segments, without the authorizations below `final_length`.
pub(crate) fn encode_chain(segments: &[Segment], final_length: u32) -> Vec<u8> {
    let mut writer = SegmentWriter::default();
    for (index, segment) in segments.iter().enumerate() {
        writer.write(segment, 0, final_length, index == 0);
    }
    writer.take_bytes()
}

/// Returns the version that `payload` starts with.
fn read_version(file: &str, payload: &[u8]) -> Result<u16, StorageError> {
    Reader::new(payload).read_value().map_err(|_| StorageError::Corrupt { file: file.into() })
}

pub(crate) fn name_journal(error: std::io::Error) -> StorageError {
    StorageError::from_io(JOURNAL_FILE, error)
}

impl Node {
    /// Reads what is intact. Anything else counts as never received: the guard knows what must be fetched again.
    pub(crate) fn load_store(&mut self) -> Result<(), NodeError> {
        let (mut snapshot_bytes, mut journal_bytes, mut archiving_offset) = (0, 0, 0);
        self.restore_snapshot(&mut snapshot_bytes)?;
        while let Some(payload) = read_next_frame(&*self.replica.archive.disk, JOURNAL_FILE, &mut journal_bytes)? {
            let batch = decode_migrated::<Batch, Batch>(JOURNAL_FILE, read_version(JOURNAL_FILE, &payload)?, &payload)?;
            if !batch.archive_updates.is_empty() {
                archiving_offset = journal_bytes;
            }
            self.replay_batch(batch)?;
        }
        let get_size =
            |file| self.replica.archive.disk.get_size(file).map_err(|error| StorageError::from_io(file, error));
        if snapshot_bytes < get_size(SNAPSHOT_FILE)? {
            tracing::warn!(offset = snapshot_bytes, "the snapshot is damaged; fetching the rest again from phones");
        }
        let has_invalid_suffix = journal_bytes < get_size(JOURNAL_FILE)?;
        self.store = Store { archiving_offset, has_invalid_suffix, ..Store::new(snapshot_bytes, journal_bytes) };
        self.statistics = Default::default();
        Ok(())
    }

    /// Restores the frames before the first damaged one, and advances `offset` past them.
    fn restore_snapshot(&mut self, offset: &mut u64) -> Result<(), NodeError> {
        let Some(payload) = read_next_frame(&*self.replica.archive.disk, SNAPSHOT_FILE, offset)? else { return Ok(()) };
        let version = read_version(SNAPSHOT_FILE, &payload)?;
        let snapshot = decode_migrated::<SnapshotHeader, SnapshotHeader>(SNAPSHOT_FILE, version, &payload)?;
        if snapshot.network != self.identity.network {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        if snapshot.owner != self.replica.own_log {
            return Err(NodeError::ForeignDataDirectory);
        }
        let replica = &mut self.replica;
        snapshot.public_records.iter().for_each(|record| replica.apply_public_record(record));
        replica.records.index = snapshot.record_index.into_owned();
        replica.records.held.extend(snapshot.held_records);
        self.evidence = snapshot.evidence.into_owned();
        replica.extend_logs(snapshot.log_count);
        let report_corruption = |_| StorageError::Corrupt { file: SNAPSHOT_FILE.into() };
        for first_id in (0..snapshot.log_count).step_by(LOGS_PER_FRAME) {
            let Some(payload) = read_next_frame(&*replica.archive.disk, SNAPSHOT_FILE, offset)? else { break };
            let LogGroup(group) = decode_migrated::<LogGroup, LogGroupV1>(SNAPSHOT_FILE, version, &payload)?;
            for (id, stored) in (first_id..snapshot.log_count).zip(group) {
                let segments = SegmentReader::new(&replica.directory).read_stored(&stored.chain, |_, _| None);
                let log = &mut replica.logs[id];
                (log.archived, log.state, log.notices) =
                    (stored.archived.into_owned(), stored.state.into_owned(), stored.notices.into_owned());
                segments.map_err(report_corruption)?.into_iter().for_each(|segment| replica.extend_chain(segment));
            }
        }
        Ok(())
    }

    /// Replaying is idempotent, so a crash between a snapshot and the replacement of the journal is harmless.
    fn replay_batch(&mut self, batch: Batch) -> Result<(), NodeError> {
        if !self.identity.network.starts_with(&batch.network) {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        batch.records.iter().for_each(|record| self.replica.replay_record(record));
        let segments = SegmentReader::new(&self.replica.directory).read_stored(&batch.segments, |_, _| None);
        for segment in segments.map_err(|_| StorageError::Corrupt { file: JOURNAL_FILE.into() })? {
            if self.continues_chain(&segment) {
                self.replica.extend_chain(segment);
            }
        }
        self.evidence.extend(batch.evidence);
        batch.archive_updates.iter().for_each(|update| self.replica.apply_archive_update(update));
        Ok(())
    }

    pub(crate) fn write_journal(&mut self) -> Result<(), NodeError> {
        let (store, disk) = (&mut self.store, &mut self.replica.archive.disk);
        if store.records.len() + store.segments.count_bytes() + store.evidence.len() + store.archive_updates.len() == 0
        {
            return Ok(());
        }
        if std::mem::take(&mut store.has_invalid_suffix) {
            disk.truncate(JOURNAL_FILE, store.journal_bytes).map_err(name_journal)?;
        }
        let frame = encode_frame(&encode(&Batch {
            version: STORE_VERSION,
            network: std::array::from_fn(|index| self.identity.network[index]),
            records: std::mem::take(&mut store.records),
            segments: store.segments.take_bytes(),
            evidence: std::mem::take(&mut store.evidence),
            archive_updates: std::mem::take(&mut store.archive_updates),
        }));
        disk.append(JOURNAL_FILE, &frame).and_then(|_| disk.sync(JOURNAL_FILE)).map_err(name_journal)?;
        store.journal_bytes += frame.len() as u64;
        Ok(())
    }

    /// Calls [`Self::persist_own_log`] if about `min_bytes` or more wait for the journal.
    pub fn persist_if_buffered(&mut self, min_bytes: usize) -> Result<(), NodeError> {
        let record_bytes: usize = self.store.records.iter().map(|record| record.value.measure_stored_bytes()).sum();
        if record_bytes + self.store.segments.count_bytes() >= min_bytes { self.persist_own_log() } else { Ok(()) }
    }

    /// Returns the first frame of a snapshot. All held records must be archived.
    pub(crate) fn encode_snapshot_header(&self) -> Vec<u8> {
        let replica = &self.replica;
        encode_frame(&encode(&SnapshotHeader {
            version: STORE_VERSION,
            network: self.identity.network,
            owner: replica.own_log,
            public_records: replica.directory.list_public_records().cloned().collect(),
            held_records: replica.records.held.iter().cloned().collect(),
            record_index: Cow::Borrowed(&replica.records.index),
            evidence: Cow::Borrowed(&self.evidence),
            log_count: replica.logs.len(),
        }))
    }

    /// Returns the frame of a snapshot that holds the logs `ids`.
    pub(crate) fn encode_snapshot_group(&self, ids: Range<usize>) -> Vec<u8> {
        encode_frame(&encode(&Vec::from_iter(self.replica.logs[ids].iter().map(|log| LogSnapshot {
            archived: Cow::Borrowed(&log.archived),
            state: Cow::Borrowed(&log.state),
            notices: Cow::Borrowed(&log.notices),
            chain: encode_chain(log.chain.list_segments(), log.get_finalized()),
        }))))
    }

    /// Returns the size of the data directory's files.
    pub(crate) fn measure_store(&self) -> u64 {
        let archive_bytes = self.replica.archive.disk.get_size(ARCHIVE_FILE).unwrap_or(0);
        self.store.journal_bytes + self.store.snapshot_bytes + archive_bytes
    }
}
