//! The office records that a charger has pruned, or that a valley's snapshot has spared it.
//!
//! Their numbers are *sparse*: the node has only those of them that some applied valley still needs. It offers none of
//! them to phones, and does not request the others, unless an entry cites one after all.

use std::sync::Arc;

use cowbridge_protocol::{BackupWatermark, PrivateRecord, RECORD_CHAIN_LENGTH, Record, RecordNumber};
use cowbridge_sync::RecordSet;

use super::records::{Records, decode_record};
use super::valley_snapshots::subtract_records;
use crate::Replica;
use crate::store::Convictions;

impl Records {
    /// Returns every number that the archive's index may have.
    pub(super) fn collect_indexed_numbers(&self) -> RecordSet {
        &self.held | &self.sparse
    }
}

impl Replica {
    pub fn has_sparse_records(&self) -> bool {
        !self.records.sparse.is_empty()
    }

    pub(super) fn is_sparse_record(&self, number: RecordNumber) -> bool {
        self.records.sparse.contains(&number)
    }

    /// Returns the records that the node does not request.
    ///
    /// One valley's snapshot says nothing of the records that another valley needs. So a sparse record counts only if it is
    /// known to be dead or kept, in every applied valley and for the charger itself.
    pub(crate) fn collect_known_records(&self, convictions: &Convictions) -> RecordSet {
        if !self.has_sparse_records() {
            return self.records.held.clone();
        }
        &self.records.held
            | &subtract_records(&self.collect_waived_records(convictions), &self.collect_unavailable_records())
    }

    /// Returns a number, at least `previous_end`, below which other validators probably hold the same records.
    pub(super) fn find_settled_record_end(&self, previous_end: RecordNumber) -> RecordNumber {
        let recent = self.records.arrivals.iter().map(|&(_, number)| number).filter(|&number| number >= previous_end);
        recent.min().or(self.records.held.last().map(|run| run.end)).unwrap_or(0).max(previous_end)
    }

    /// Returns the newest watermark that the node holds.
    pub fn read_backup_watermark(&self) -> Option<BackupWatermark> {
        match self.read_private_record(self.records.watermark?)? {
            PrivateRecord::BackupWatermark(watermark) => Some(watermark),
            _ => None,
        }
    }

    pub(super) fn lacks_record(&self, number: RecordNumber) -> bool {
        let (records, archive) = (&self.records, &self.archive);
        let is_archived = || {
            let location =
                records.index.archived.find_location(archive, number).filter(|_| self.is_sparse_record(number));
            location.and_then(|location| archive.read_frame(location, |bytes| decode_record(bytes, number))).is_some()
        };
        !(records.held.contains(&number) || records.in_memory.get_record(number).is_some() || is_archived())
    }

    /// Adds a record of a certified snapshot. Without its successors the node cannot pass it on.
    pub(super) fn insert_sparse_record(&mut self, record: &Arc<Record>) {
        self.records.sparse.insert(record.value.number..record.value.number + 1);
        self.store_record(record);
    }

    /// Makes those of `numbers` sparse that the node does not hold.
    pub(super) fn waive_records(&mut self, numbers: std::ops::Range<RecordNumber>) {
        let Records { held, sparse, .. } = &mut self.records;
        sparse.extend(held.gaps(&numbers));
    }

    /// Makes the held records below `end` sparse, after the archive has dropped some of them.
    pub(super) fn prune_records(&mut self, end: RecordNumber) {
        if end > 0 {
            let Records { held, sparse, examined, .. } = &mut self.records;
            let pruned = RecordSet::from_iter(held.overlapping(0..end).map(|run| run.start..run.end.min(end)));
            examined.insert_records(&pruned);
            sparse.extend(pruned);
            held.remove(0..end);
            self.reinstall_snapshot_records();
        }
    }

    /// Requests a sparse record that the node turns out to need, from whoever has not pruned it. The other missing ones of
    /// its chain come too, because they authenticate it.
    pub(super) fn request_pruned_record(&mut self, number: RecordNumber) {
        if self.is_sparse_record(number) && self.lacks_record(number) {
            let first_number = number - number % RECORD_CHAIN_LENGTH;
            for number in first_number..first_number + RECORD_CHAIN_LENGTH {
                if self.lacks_record(number) {
                    self.records.sparse.remove(number..number + 1);
                }
            }
        }
    }
}
