//! The journal of what has arrived since the snapshot.

use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, Evidence, Record, RecordNumber, Segment, SegmentReader, SegmentWriter};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{encode_frame, read_next_frame};
use serde::{Deserialize, Serialize};

use super::compaction::Compaction;
use super::snapshot::{SNAPSHOT_FILE, STAGED_SNAPSHOT_FILE};
use super::store_version::{decode_frame_payload, read_version, select_store_version};
use super::{Convictions, Store};
use crate::consensus::COUNTED_SIGNATURES_FILE;
use crate::replica::{ArchiveUpdate, Archiver};
use crate::{NodeError, Replica};

pub(super) const NETWORK_PREFIX_BYTES: usize = 8;
pub const JOURNAL_FILE: &str = "journal";

/// The files of the data directory that a node with an undeferred compaction reads only in [`Node::open`].
pub const WRITE_ONLY_FILES: [&str; 4] = [SNAPSHOT_FILE, JOURNAL_FILE, STAGED_SNAPSHOT_FILE, COUNTED_SIGNATURES_FILE];

#[derive(Default)]
pub(super) struct StoreJournal {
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
    /// `None` without a snapshot.
    pub snapshot_version: Option<u16>,
    /// The records before it have been applied again for the snapshot that replaces an outdated one.
    pub reapplied_end: RecordNumber,
    /// The journal has a torn or damaged end, which the next write removes.
    has_invalid_suffix: bool,
}

impl StoreJournal {
    pub fn new(snapshot_bytes: u64, snapshot_version: Option<u16>, journal_bytes: u64) -> Self {
        Self { snapshot_bytes, snapshot_version, journal_bytes, ..Self::default() }
    }

    pub fn is_snapshot_outdated(&self, replica: &Replica) -> bool {
        self.snapshot_version.is_some_and(|version| version < select_store_version(replica))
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

/// Returns the encoded segments in a frame of the journal.
pub(super) fn decode_journal_chains(payload: &[u8]) -> Result<Vec<Vec<u8>>, StorageError> {
    Ok(vec![decode_batch(payload)?.segments])
}

pub(super) fn decode_batch(payload: &[u8]) -> Result<Batch, StorageError> {
    decode_frame_payload::<Batch, Batch>(JOURNAL_FILE, read_version(JOURNAL_FILE, payload)?, payload)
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
        replica.load_valley_snapshots()?;
        let mut convictions = Convictions::new();
        let (mut snapshot_bytes, mut journal_bytes, mut archiving_offset) = (0, 0, 0);
        let snapshot_version = self.restore_snapshot(&mut snapshot_bytes, replica, &mut convictions)?;
        while let Some(payload) = read_next_frame(replica.get_data_disk(), JOURNAL_FILE, &mut journal_bytes)? {
            let batch = decode_batch(&payload)?;
            if !batch.archive_updates.is_empty() {
                archiving_offset = journal_bytes;
            }
            self.replay_batch(batch, replica, &mut convictions)?;
        }
        // The next snapshot removes the damaged frames from the journal.
        let is_salvaged = self.salvage_journal(&mut journal_bytes, replica, &mut convictions)?;
        replica.load_examined_records()?;
        let is_upgrade = snapshot_version.is_some_and(|version| version < select_store_version(replica));
        if is_upgrade {
            replica.reapply_records(0);
        }
        let get_size =
            |file| replica.get_data_disk().get_size(file).map_err(|error| StorageError::from_io(file, error));
        if snapshot_bytes < get_size(SNAPSHOT_FILE)? {
            tracing::warn!(offset = snapshot_bytes, "the snapshot is damaged; fetching what it has lost from phones");
        }
        let has_invalid_suffix = journal_bytes < get_size(JOURNAL_FILE)?;
        self.journal = StoreJournal {
            is_snapshot_due: is_salvaged || is_upgrade,
            reapplied_end: if is_upgrade { RecordNumber::MAX } else { 0 },
            archiving_offset,
            has_invalid_suffix,
            ..StoreJournal::new(snapshot_bytes, snapshot_version, journal_bytes)
        };
        Ok(convictions)
    }

    pub(super) fn write_journal(&mut self, replica: &mut Replica) -> Result<(), NodeError> {
        let (version, journal, disk) = (select_store_version(replica), &mut self.journal, replica.get_data_disk_mut());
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
            version,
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
                let id = segment.get_log();
                replica.extend_chain(segment);
                replica.drop_distant_hashes(id);
            } else if segment.get_start() > replica.get_held_length(segment.get_log()) {
                self.detached_segments.insert(segment);
            } else if replica.get_hash(segment.get_log(), segment.get_end()) == Some(segment.get_head().value.hash) {
                replica.restore_authorizations(&segment);
            }
        }
    }

    /// Returns the size of the data directory's files.
    pub fn measure_data_bytes(&self, replica: &Replica) -> u64 {
        let replica_bytes = replica.measure_archive() + replica.measure_valley_snapshots();
        self.journal.journal_bytes + self.journal.snapshot_bytes + replica_bytes
    }
}
