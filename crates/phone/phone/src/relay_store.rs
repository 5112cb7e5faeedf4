//! Keeps the relay cache across restarts of the app.
//!
//! A small register holds what a sale needs. The bulk lies in *partitions*: append-only files of checksummed frames,
//! one frame per save, each with the changes since the frame before. A partition is rewritten when half of it is
//! obsolete, and loaded only when gossip needs it. Damage loses at most the rest of one partition.

mod chain_changes;
mod partition;
mod version_1;
mod version_2;

use std::sync::Arc;

use cowbridge_protocol::{Record, RecordNumber, SegmentReader, SegmentWriter};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{StorageError, load_value, save_value};
use cowbridge_sync::{RequestedHead, Salt, StatementPosition};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::partition::{Baseline, PARTITION_COUNT, Partition};
use crate::evidence_cache::EvidenceCache;
use crate::visits::Visits;
use crate::{Phone, PhoneError, Region};

const RELAY_VERSION: u16 = 3;
const RELAY_FILE: &str = "relay";
/// A second copy of the public records. Without an enrolment the wallet takes its credit at that charger for stranded,
/// so they must outlive the cache.
const PUBLIC_RECORDS_FILE: &str = "public-records";
const PUBLIC_RECORDS_VERSION: u16 = 1;
/// Fewer obsolete bytes are not worth a rewrite.
const MIN_COMPACTION_BYTES: usize = 32 * 1_024;

#[derive(Deserialize, Serialize)]
struct RelayRegister {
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
    /// The records in [`PUBLIC_RECORDS_FILE`].
    public_record_numbers: Vec<RecordNumber>,
}

fn list_record_numbers(records: &[Arc<Record>]) -> Vec<RecordNumber> {
    records.iter().map(|record| record.value.number).collect()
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
        self.save_register(time)?;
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
        self.save_register(self.relay.store.save_time)
    }

    fn save_register(&mut self, time: i64) -> Result<(), StorageError> {
        let relay = &mut self.relay;
        relay.store.save_time = time;
        let register = RelayRegister {
            time,
            public_records: self.region.directory.list_public_records().cloned().collect(),
            branches: SegmentWriter::encode_all(&relay.branches).into(),
            requested_heads: relay.requested_heads.clone(),
            interest: relay.statements.summarize(time, &Salt::default()),
            evidence: relay.evidence.clone(),
            visits: relay.visits.clone(),
        };
        let numbers = list_record_numbers(&register.public_records);
        if numbers != relay.store.public_record_numbers {
            save_value(&mut *self.disk, PUBLIC_RECORDS_FILE, PUBLIC_RECORDS_VERSION, &register.public_records)?;
            relay.store.public_record_numbers = numbers;
        }
        save_value(&mut *self.disk, RELAY_FILE, RELAY_VERSION, &register)
    }

    /// Returns whether it has rewritten the partition.
    fn save_partition(&mut self, index: usize, may_compact: bool) -> Result<bool, StorageError> {
        let partition = Partition::from_index(index);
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
        let records = load_value::<Vec<Arc<Record>>>(&*self.disk, PUBLIC_RECORDS_FILE, PUBLIC_RECORDS_VERSION);
        ignore_damage(records.map(Option::unwrap_or_default).map(|records| {
            self.relay.store.public_record_numbers = list_record_numbers(&records);
            self.apply_public_records(&records);
        }))?;
        let result = match load_value(&*self.disk, RELAY_FILE, RELAY_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => self.load_relay_version_1(),
            Err(StorageError::UnsupportedVersion { found: 2, .. }) => self.load_relay_version_2(),
            result => result.map(|register| register.into_iter().for_each(|register| self.apply_register(register))),
        };
        Ok(ignore_damage(result)?)
    }

    fn apply_public_records(&mut self, records: &[Arc<Record>]) {
        if !records.is_empty() {
            records.iter().for_each(|record| _ = self.region.directory.apply_record(record));
            self.region = Region::new(self.region.directory.clone());
        }
    }

    fn apply_register(&mut self, register: RelayRegister) {
        if list_record_numbers(&register.public_records) != self.relay.store.public_record_numbers {
            self.apply_public_records(&register.public_records);
        }
        let (reader, relay) = (SegmentReader::new(&self.region.directory), &mut self.relay);
        relay.branches = reader.read_stored(&register.branches, |_, _| None).unwrap_or_default().into();
        relay.statements.merge_interest(&register.interest, register.time);
        (relay.requested_heads, relay.store.save_time) = (register.requested_heads, register.time);
        (relay.evidence, relay.visits) = (register.evidence, register.visits);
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
