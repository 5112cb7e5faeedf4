//! Keeps the relay cache across restarts of the app.
//!
//! A few small files hold what a sale needs, and each is written when it changes. The bulk lies in *partitions*: append-only files of checksummed frames,
//! one frame per save, each with the changes since the frame before. A partition is rewritten when half of it is
//! obsolete, and loaded only when gossip needs it. Damage loses at most the rest of one partition.

mod chain_changes;
mod interest_changes;
mod partition;
mod public_records;
mod version_1;
mod version_2;
mod visit_changes;

use std::collections::VecDeque;
use std::sync::Arc;

use cowbridge_protocol::{Record, Segment, SegmentReader, SegmentWriter};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{StorageError, load_or_default, load_value, save_value};
use cowbridge_sync::{DecisionCache, RequestedHead, StatementPosition};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::partition::{Baseline, PARTITION_COUNT, Partition};
use self::public_records::PublicRecordFiles;
use crate::evidence_cache::EvidenceCache;
use crate::visits::Visits;
use crate::{Phone, PhoneError, Region};

const RELAY_VERSION: u16 = 3;
const RELAY_FILE: &str = "relay";
const EVIDENCE_VERSION: u16 = 1;
/// The evidence, and the branches that chargers have requested.
const EVIDENCE_FILE: &str = "carried-evidence";
const DECISIONS_VERSION: u16 = 1;
const DECISIONS_FILE: &str = "carried-decisions";
/// Fewer obsolete bytes are not worth a rewrite.
const MIN_COMPACTION_BYTES: usize = 32 * 1_024;

#[derive(Deserialize, Serialize)]
struct RelayRegister {
    time: i64,
    requested_heads: Vec<RequestedHead>,
}

/// What the registers of versions 1 and 2 have in common.
struct OldRegister {
    time: i64,
    public_records: Vec<Arc<Record>>,
    branches: ByteBuf,
    requested_heads: Vec<RequestedHead>,
    interest: Vec<StatementPosition>,
    evidence: EvidenceCache,
    visits: Visits,
}

#[derive(Default)]
pub(crate) struct RelayStore {
    /// The file size of each partition loaded so far. `None` if the file may end in an invalid frame.
    file_sizes: Vec<Option<usize>>,
    baseline: Baseline,
    save_time: i64,
    public_records: PublicRecordFiles,
    /// The contents of [`EVIDENCE_FILE`].
    saved_evidence: (EvidenceCache, VecDeque<Segment>),
    /// The contents of [`DECISIONS_FILE`].
    saved_decisions: DecisionCache,
}

/// Other phones and chargers bring the content of a damaged file again.
fn ignore_damage(result: Result<(), StorageError>) -> Result<(), StorageError> {
    match result {
        Err(StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. }) => Ok(()),
        result => result,
    }
}

impl Phone {
    /// The name of every file that holds bulk of the relay cache starts with this. [`Phone::open`] reads none of them,
    /// and an app may delete them while the phone is closed.
    pub const CACHE_FILE_PREFIX: &str = "relay-";

    /// Writes what the relay cache has gained and lost. Call it after a contact, or before the app is suspended.
    pub fn save_relay(&mut self, time: i64) -> Result<(), PhoneError> {
        self.finish_loading_relay()?;
        self.relay.store.save_time = time;
        self.save_public_records()?;
        self.save_evidence()?;
        self.save_decisions()?;
        self.save_register()?;
        // The partitions fill at the same rate. Without a limit, one contact would rewrite them all.
        let mut remaining_compaction_count = 4;
        for index in 0..PARTITION_COUNT {
            remaining_compaction_count -= i32::from(self.save_partition(index, remaining_compaction_count > 0)?);
        }
        Ok(())
    }

    /// Frees the disk space of the partitions. The next save rewrites what has been loaded.
    pub(crate) fn empty_relay_files(&mut self) -> Result<(), StorageError> {
        self.relay.store.file_sizes.fill(None);
        (0..PARTITION_COUNT).try_for_each(|index| {
            // Unlike a truncation, this also frees what a failed rewrite has left.
            let file = Partition::from_index(index).format_file_name();
            self.disk.replace(&file, &[]).map_err(|error| StorageError::from_io(&file, error))
        })
    }

    /// Makes the public records durable, without loading the partitions.
    pub(crate) fn save_public_records(&mut self) -> Result<(), StorageError> {
        self.relay.store.public_records.save_records(&self.region.directory, &mut *self.disk)
    }

    /// It must follow the public records and the evidence, of which the register of an earlier version may be the only copy.
    fn save_register(&mut self) -> Result<(), StorageError> {
        let (time, requested_heads) = (self.relay.store.save_time, self.relay.requested_heads.clone());
        save_value(&mut *self.disk, RELAY_FILE, RELAY_VERSION, &RelayRegister { time, requested_heads })
    }

    fn save_evidence(&mut self) -> Result<(), StorageError> {
        let (relay, disk) = (&mut self.relay, &mut *self.disk);
        if relay.store.saved_evidence.0 != relay.evidence || relay.store.saved_evidence.1 != relay.branches {
            let branches = ByteBuf::from(SegmentWriter::encode_all(&relay.branches));
            save_value(disk, EVIDENCE_FILE, EVIDENCE_VERSION, &(&relay.evidence, branches))?;
            relay.store.saved_evidence = (relay.evidence.clone(), relay.branches.clone());
        }
        Ok(())
    }

    fn save_decisions(&mut self) -> Result<(), StorageError> {
        if self.relay.store.saved_decisions != self.relay.decisions {
            save_value(&mut *self.disk, DECISIONS_FILE, DECISIONS_VERSION, &self.relay.decisions)?;
            self.relay.store.saved_decisions = self.relay.decisions.clone();
        }
        Ok(())
    }

    /// Returns whether it has rewritten the partition.
    fn save_partition(&mut self, index: usize, may_compact: bool) -> Result<bool, StorageError> {
        let partition = Partition::from_index(index);
        if self.relay.store.file_sizes[index].is_some() && partition.is_saved(&self.relay) {
            return Ok(false);
        }
        let needs_compaction = |size| may_compact && size > 2 * partition.measure(&self.relay) + MIN_COMPACTION_BYTES;
        let kept_size = self.relay.store.file_sizes[index].filter(|&size| !needs_compaction(size));
        // After a failed write the baseline is ahead of the file, so the next save must rewrite it.
        self.relay.store.file_sizes[index] = None;
        let changes = partition.take_changes(&mut self.relay, kept_size.is_none());
        let (file, frame) = (partition.format_file_name(), changes.map_or(Vec::new(), |bytes| encode_frame(&bytes)));
        let result = match kept_size {
            Some(_) if frame.is_empty() => Ok(()),
            // Not synced: a power loss may cost the last frames, which chargers send again.
            Some(_) => self.disk.append(&file, &frame).map(drop),
            None => self.disk.replace(&file, &frame),
        };
        result.map_err(|error| StorageError::from_io(&file, error))?;
        self.relay.store.file_sizes[index] = Some(kept_size.unwrap_or(0) + frame.len());
        Ok(kept_size.is_none())
    }

    /// Loads the register. The partitions follow on demand.
    pub(crate) fn load_relay(&mut self) -> Result<(), PhoneError> {
        let records = self.relay.store.public_records.load_records(&*self.disk)?;
        self.apply_public_records(&records);
        let stored = load_value::<(EvidenceCache, ByteBuf)>(&*self.disk, EVIDENCE_FILE, EVIDENCE_VERSION);
        ignore_damage(stored.map(Option::unwrap_or_default).map(|(evidence, branches)| {
            self.apply_evidence(evidence, &branches);
            self.relay.store.saved_evidence = (self.relay.evidence.clone(), self.relay.branches.clone());
        }))?;
        ignore_damage(load_or_default(&*self.disk, DECISIONS_FILE, DECISIONS_VERSION).map(
            |decisions: DecisionCache| {
                (self.relay.store.saved_decisions, self.relay.decisions) = (decisions.clone(), decisions);
            },
        ))?;
        let result = match load_value(&*self.disk, RELAY_FILE, RELAY_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => self.load_relay_version_1(),
            Err(StorageError::UnsupportedVersion { found: 2, .. }) => self.load_relay_version_2(),
            result => result.map(|register| {
                if let Some(RelayRegister { time, requested_heads }) = register {
                    (self.relay.store.save_time, self.relay.requested_heads) = (time, requested_heads);
                }
            }),
        };
        Ok(ignore_damage(result)?)
    }

    fn apply_public_records(&mut self, records: &[Arc<Record>]) {
        if !records.is_empty() {
            records.iter().for_each(|record| _ = self.region.directory.apply_record(record));
            self.region = Region::new(self.region.directory.clone());
        }
    }

    fn apply_evidence(&mut self, evidence: EvidenceCache, branches: &[u8]) {
        let branches = SegmentReader::new(&self.region.directory).read_stored(branches, |_, _| None);
        (self.relay.evidence, self.relay.branches) = (evidence, branches.unwrap_or_default().into());
    }

    fn apply_old_register(&mut self, register: OldRegister) {
        self.apply_public_records(&register.public_records);
        self.apply_evidence(register.evidence, &register.branches);
        let relay = &mut self.relay;
        relay.statements.merge_interest(&register.interest, register.time);
        (relay.requested_heads, relay.store.save_time) = (register.requested_heads, register.time);
        relay.visits = register.visits;
    }

    /// Returns the file that [`Self::load_relay_partition`] reads next, or `None` if the whole cache is loaded.
    pub fn get_next_relay_file(&self) -> Option<String> {
        let index = self.relay.store.file_sizes.len();
        (index < PARTITION_COUNT).then(|| Partition::from_index(index).format_file_name())
    }

    /// Loads one more partition of the relay cache. An app may call it while idle. Otherwise a contact loads the cache
    /// after its sale.
    pub fn load_relay_partition(&mut self) -> Result<(), PhoneError> {
        let Some(file) = self.get_next_relay_file() else { return Ok(()) };
        let bytes = self.disk.read(&file).map_err(|error| StorageError::from_io(&file, error))?;
        let (frames, valid_size) = read_frames(&bytes);
        let is_decoded = Partition::from_index(self.relay.store.file_sizes.len()).replay_frames(self, &frames);
        self.relay.store.file_sizes.push((is_decoded && valid_size == bytes.len()).then_some(valid_size));
        Ok(())
    }

    pub(crate) fn finish_loading_relay(&mut self) -> Result<(), PhoneError> {
        (self.relay.store.file_sizes.len()..PARTITION_COUNT).try_for_each(|_| self.load_relay_partition())
    }
}
