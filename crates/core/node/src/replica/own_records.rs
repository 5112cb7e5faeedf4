//! The office records that a charger needs for its own sales. It keeps them whatever a snapshot lists.
//!
//! A sparse record is *examined* if the charger has indexed it, and has then pruned under that rule. Any other one may be a
//! grant, a recall or a voucher's block for this charger, unless a complete snapshot of its valley accounts for it.

use std::collections::BTreeSet;
use std::ops::Range;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{PrivateRecord, RecordNumber, ValleyIndex};
use cowbridge_storage::{StorageError, load_or_default, save_value};
use cowbridge_sync::RecordSet;

use super::RecordLookup;
use super::valley_snapshots::{collect_runs, subtract_records};
use crate::Replica;

/// Release 0.5.0 does not write it, so nothing that it has pruned counts as examined.
const EXAMINED_RECORDS_FILE: &str = "examined-records";
const EXAMINED_RECORDS_VERSION: u16 = 1;

#[derive(Default)]
pub(crate) struct ExaminedRecords {
    numbers: RecordSet,
    is_dirty: bool,
}

impl ExaminedRecords {
    pub fn insert_records(&mut self, numbers: &RecordSet) {
        self.numbers.extend(numbers.iter().cloned());
        self.is_dirty = true;
    }
}

impl Replica {
    /// Follows the loading of the records. Those that are no longer sparse have been lost along with the indexes.
    pub(crate) fn load_examined_records(&mut self) -> Result<(), StorageError> {
        let bytes = load_or_default::<Vec<u8>>(self.get_data_disk(), EXAMINED_RECORDS_FILE, EXAMINED_RECORDS_VERSION)?;
        let runs = self.store_cipher.decrypt(&bytes).and_then(|bytes| decode::<Vec<Range<RecordNumber>>>(&bytes).ok());
        let stored = collect_runs(runs.into_iter().flatten());
        let numbers = &stored & &self.records.sparse;
        self.records.examined = ExaminedRecords { is_dirty: numbers != stored, numbers };
        Ok(())
    }

    /// Must precede the installation of a snapshot's records, which makes further ones sparse.
    pub(super) fn save_examined_records(&mut self) -> Result<(), StorageError> {
        if !std::mem::take(&mut self.records.examined.is_dirty) {
            return Ok(());
        }
        let bytes = self.store_cipher.encrypt(&encode(&Vec::from_iter(self.records.examined.numbers.iter())));
        save_value(&mut *self.archive.disk, EXAMINED_RECORDS_FILE, EXAMINED_RECORDS_VERSION, &bytes)
    }

    fn find_own_valley(&self) -> Option<ValleyIndex> {
        self.directory.get_valleys().find_valley(self.own_log?)
    }

    /// Returns the sparse records from the own log's enrolment on that the charger has not examined.
    fn collect_unexamined_records(&self) -> RecordSet {
        let first_number = self.own_log.map_or(RecordNumber::MAX, |log| self.find_enrollment_number(log));
        let runs = self.records.sparse.iter().map(|run| run.start.max(first_number)..run.end);
        subtract_records(&collect_runs(runs), &self.records.examined.numbers)
    }

    /// Returns the sparse records that may concern this charger. It requests them.
    pub(super) fn collect_unavailable_records(&self) -> RecordSet {
        self.collect_unaccounted_records(true)
    }

    /// Returns the unexamined records that the own valley's snapshot does not cover. With `requires_complete`, only a
    /// complete snapshot counts.
    fn collect_unaccounted_records(&self, requires_complete: bool) -> RecordSet {
        let accounted = self.find_own_valley().map(|valley| self.collect_accounted_records(valley, requires_complete));
        subtract_records(&self.collect_unexamined_records(), &accounted.unwrap_or_default())
    }

    /// Returns the sparse records that may block a voucher of this charger. Release 0.5.0 omitted a block from a snapshot
    /// only if another valley's snapshot had made it sparse, so every snapshot of the only valley lists all blocks.
    pub(super) fn collect_awaited_records(&self) -> RecordSet {
        match self.find_own_valley().and_then(|valley| self.find_base_snapshot(valley)) {
            Some(_) => self.collect_unaccounted_records(self.directory.get_valleys().list_valleys().len() > 1),
            None => self.collect_unexamined_records(),
        }
    }

    /// Returns whether pruning or a snapshot may hide a record after `number` that concerns this charger.
    pub(super) fn has_unavailable_record_after(&self, number: RecordNumber) -> bool {
        let is_installed = self.find_own_valley().is_some_and(|valley| self.has_installed_records(valley));
        let numbers = if is_installed { self.collect_unavailable_records() } else { self.collect_unexamined_records() };
        numbers.last().is_some_and(|run| run.end > number + 1) || self.is_installing_first_records()
    }

    /// Lists the records that the charger reads in a sale, beyond those that every snapshot lists.
    pub(super) fn list_own_records(&self) -> BTreeSet<RecordNumber> {
        let lookup = RecordLookup::new(self);
        let mut numbers = BTreeSet::from_iter(self.records.index.grants.values().copied());
        numbers.extend(self.records.vouchers.list_pages().chain(lookup.find_allowance().map(|(number, _)| number)));
        for number in lookup.list_recalls() {
            numbers.insert(number);
            if let Some(PrivateRecord::Recall(recall)) = self.read_private_record(number) {
                numbers.extend(lookup.find_later_top_up(recall.driver, number));
            }
        }
        if let Some(state) = self.own_log.and_then(|log| self.get_checked_state(log)) {
            let accounts = (0..state.count_accounts()).filter_map(|index| state.get_resident_account(index));
            numbers.extend(accounts.filter_map(|account| account.get_key_record()));
        }
        numbers
    }
}
