//! The data directory: a snapshot, a journal of what has arrived since, and the archive.
//!
//! Flash wears by the byte, so everything is written in batches. A snapshot is taken when the journal has outgrown the
//! last one, which bounds the bytes written to about twice the bytes learned, and bounds the time to restart.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Evidence, Hash, Record, Segment, SegmentReader, SegmentWriter};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use crate::archive::{ARCHIVE_FILE, Location};
use crate::arrivals::HORIZON_S;
use crate::log::Notice;
use crate::records::RecordIndex;
use crate::{Node, NodeError};

const STORE_VERSION: u16 = 1;
const SNAPSHOT_FILE: &str = "snapshot";
const JOURNAL_FILE: &str = "journal";
const MIN_JOURNAL_BYTES: u64 = 256 * 1_024;

/// The files of the data directory that only [`Node::open`] reads.
pub const WRITE_ONLY_FILES: [&str; 2] = [SNAPSHOT_FILE, JOURNAL_FILE];

#[derive(Default)]
pub(crate) struct Store {
    /// What has arrived since the last journal write.
    pub records: Vec<Arc<Record>>,
    pub segments: SegmentWriter,
    pub evidence: Vec<(ChargerId, Arc<Evidence>)>,
    /// The state has changed in a way that the journal cannot express: a branch switch or a repair.
    pub is_snapshot_due: bool,
    journal_bytes: u64,
    snapshot_bytes: u64,
    /// The journal has a torn or damaged end, which the next write removes.
    has_invalid_suffix: bool,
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
}

#[derive(Deserialize, Serialize)]
struct Snapshot<'a> {
    network: Hash,
    /// Notices and the grant index are specific to one charger.
    owner: Option<ChargerId>,
    public_records: Vec<Arc<Record>>,
    record_index: Cow<'a, RecordIndex>,
    evidence: Cow<'a, BTreeMap<ChargerId, Arc<Evidence>>>,
    logs: Vec<LogSnapshot<'a>>,
}

#[derive(Deserialize, Serialize)]
struct LogSnapshot<'a> {
    archived: Cow<'a, [Location]>,
    state: Cow<'a, LogState>,
    notices: Cow<'a, [Notice]>,
    #[serde(with = "serde_bytes")]
    chain: Vec<u8>,
}

/// Encodes consecutive segments, without the authorizations below `final_length`.
fn encode_chain(segments: &[Segment], final_length: u32) -> Vec<u8> {
    let mut writer = SegmentWriter::default();
    for (index, segment) in segments.iter().enumerate() {
        writer.write(segment, 0, final_length, index == 0);
    }
    writer.take_bytes()
}

fn name_journal(error: std::io::Error) -> StorageError {
    StorageError::from_io(JOURNAL_FILE, error)
}

impl Node {
    /// Reads what is intact. Anything else counts as never received: the guard knows what must be fetched again.
    pub(crate) fn load_store(&mut self) -> Result<(), NodeError> {
        let disk = &*self.replica.archive.disk;
        self.store.snapshot_bytes =
            disk.get_size(SNAPSHOT_FILE).map_err(|error| StorageError::from_io(SNAPSHOT_FILE, error))?;
        match load_value(disk, SNAPSHOT_FILE, STORE_VERSION) {
            Ok(Some(snapshot)) => self.restore_snapshot(snapshot)?,
            Ok(None) => {}
            Err(error @ StorageError::Corrupt { .. }) => tracing::warn!(%error, "ignoring the snapshot"),
            Err(error) => return Err(error.into()),
        }
        let journal = self.replica.archive.disk.read(JOURNAL_FILE).map_err(name_journal)?;
        let (payloads, valid_bytes) = read_frames(&journal);
        for payload in payloads {
            let batch: Batch = decode(payload).map_err(|_| StorageError::Corrupt { file: JOURNAL_FILE.into() })?;
            if batch.version != STORE_VERSION {
                let (file, found) = (JOURNAL_FILE.into(), batch.version);
                return Err(StorageError::UnsupportedVersion { file, found, supported: STORE_VERSION }.into());
            }
            self.replay_batch(batch)?;
        }
        self.store = Store {
            journal_bytes: valid_bytes as u64,
            snapshot_bytes: self.store.snapshot_bytes,
            has_invalid_suffix: valid_bytes < journal.len(),
            ..Store::default()
        };
        self.statistics = Default::default();
        Ok(())
    }

    fn restore_snapshot(&mut self, snapshot: Snapshot) -> Result<(), NodeError> {
        if snapshot.network != self.identity.network {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        if snapshot.owner != self.replica.own_log {
            return Err(NodeError::ForeignDataDirectory);
        }
        let replica = &mut self.replica;
        snapshot.public_records.iter().for_each(|record| replica.apply_public_record(record));
        replica.records.index = snapshot.record_index.into_owned();
        for number in 0..replica.records.index.archived.len() as u32 {
            if replica.records.get_location(number).is_some() {
                replica.records.held.insert(number..number + 1);
            }
        }
        self.evidence = snapshot.evidence.into_owned();
        replica.extend_logs(snapshot.logs.len());
        for (id, stored) in snapshot.logs.into_iter().enumerate() {
            let segments = SegmentReader::new(&replica.directory).read_stored(&stored.chain, |_, _| None);
            let segments = segments.map_err(|_| StorageError::Corrupt { file: SNAPSHOT_FILE.into() })?;
            let log = &mut replica.logs[id];
            (log.archived, log.state, log.notices) =
                (stored.archived.into_owned(), stored.state.into_owned(), stored.notices.into_owned());
            segments.into_iter().for_each(|segment| replica.extend_chain(segment));
        }
        Ok(())
    }

    /// Replaying is idempotent, so a crash between a snapshot and the truncation of the journal is harmless.
    fn replay_batch(&mut self, batch: Batch) -> Result<(), NodeError> {
        if !self.identity.network.starts_with(&batch.network) {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        batch.records.iter().for_each(|record| _ = self.replica.insert_record(record));
        let segments = SegmentReader::new(&self.replica.directory).read_stored(&batch.segments, |_, _| None);
        for segment in segments.map_err(|_| StorageError::Corrupt { file: JOURNAL_FILE.into() })? {
            if self.continues_chain(&segment) {
                self.replica.extend_chain(segment);
            }
        }
        self.evidence.extend(batch.evidence);
        Ok(())
    }

    pub(crate) fn write_journal(&mut self) -> Result<(), NodeError> {
        let (store, disk) = (&mut self.store, &mut self.replica.archive.disk);
        if store.records.is_empty() && store.segments.count_bytes() == 0 && store.evidence.is_empty() {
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
        }));
        disk.append(JOURNAL_FILE, &frame).and_then(|_| disk.sync(JOURNAL_FILE)).map_err(name_journal)?;
        store.journal_bytes += frame.len() as u64;
        Ok(())
    }

    /// If a snapshot is due, moves final blocks and records to the archive, writes it, and empties the journal.
    pub(crate) fn compact_store(&mut self, time: i64) -> Result<(), NodeError> {
        if !self.store.is_snapshot_due && self.store.journal_bytes < self.store.snapshot_bytes.max(MIN_JOURNAL_BYTES) {
            return Ok(());
        }
        self.archive_blocks()?;
        self.archive_records(time)?;
        let replica = &mut self.replica;
        let snapshot = Snapshot {
            network: self.identity.network,
            owner: replica.own_log,
            public_records: replica.directory.list_public_records().cloned().collect(),
            record_index: Cow::Borrowed(&replica.records.index),
            evidence: Cow::Borrowed(&self.evidence),
            logs: Vec::from_iter(replica.logs.iter().map(|log| LogSnapshot {
                archived: Cow::Borrowed(&log.archived),
                state: Cow::Borrowed(&log.state),
                notices: Cow::Borrowed(&log.notices),
                chain: encode_chain(log.chain.list_segments(), log.get_finalized()),
            })),
        };
        let disk = &mut *replica.archive.disk;
        save_value(disk, SNAPSHOT_FILE, STORE_VERSION, &snapshot)?;
        disk.truncate(JOURNAL_FILE, 0).map_err(name_journal)?;
        let snapshot_bytes =
            disk.get_size(SNAPSHOT_FILE).map_err(|error| StorageError::from_io(SNAPSHOT_FILE, error))?;
        self.store = Store { snapshot_bytes, ..Store::default() };
        Ok(())
    }

    /// The block that ends at or holds the final length stays in memory, because agreement goes on from there.
    fn archive_blocks(&mut self) -> Result<(), StorageError> {
        let replica = &mut self.replica;
        let blocks: Vec<Segment> = replica
            .logs
            .iter()
            .flat_map(|log| {
                log.chain.list_segments().iter().take_while(|segment| segment.get_end() < log.get_finalized())
            })
            .cloned()
            .collect();
        let payloads = blocks.iter().map(|block| encode_chain(std::slice::from_ref(block), u32::MAX));
        for (block, location) in blocks.iter().zip(replica.archive.append(payloads)?) {
            let log = &mut replica.logs[block.get_log() as usize];
            log.archived.push(location);
            log.chain.drain_until(block.get_end());
        }
        Ok(())
    }

    fn archive_records(&mut self, time: i64) -> Result<(), StorageError> {
        let records = &mut self.replica.records;
        let mut numbers: Vec<_> =
            records.in_memory.keys().copied().filter(|&number| records.get_location(number).is_none()).collect();
        numbers.sort_unstable();
        let locations = self.replica.archive.append(numbers.iter().map(|number| encode(&records.in_memory[number])))?;
        for (&number, location) in numbers.iter().zip(locations) {
            let archived = &mut records.index.archived;
            archived.resize(archived.len().max(number as usize + 1), Location::default());
            archived[number as usize] = location;
        }
        records.arrivals.retain(|&(arrival_time, _)| time.abs_diff(arrival_time) <= HORIZON_S as u64);
        let recent: HashSet<_> = records.arrivals.iter().map(|&(_, number)| number).collect();
        records.in_memory.retain(|number, _| recent.contains(number));
        Ok(())
    }

    /// Returns the size of the data directory's files.
    pub(crate) fn measure_store(&self) -> u64 {
        let archive_bytes = self.replica.archive.disk.get_size(ARCHIVE_FILE).unwrap_or(0);
        self.store.journal_bytes + self.store.snapshot_bytes + archive_bytes
    }
}
