//! The office records that a node holds: a set with holes.
//!
//! A record without its signature is followed by held records up to a signed one, so the node can pass it on. Damage to
//! the archive breaks this only until phones have filled the hole. Meanwhile the records before the hole stay usable
//! here, and go only to peers that can verify them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{
    Directory, DriverId, Epoch, FOUNDING_NUMBERS, Grant, KeyId, PrivateRecord, Record, RecordMap, RecordNumber,
};
use cowbridge_sync::RecordSet;
use serde::{Deserialize, Serialize};

use super::RecordLookup;
use super::allowances::AllowanceIndex;
use super::archive::Damage;
use super::archive_index::ArchiveIndex;
use super::own_records::ExaminedRecords;
use super::voucher_index::VoucherIndex;
use crate::Replica;

/// Older arrivals go to a phone only if it asks for them.
pub(crate) const HORIZON_S: i64 = 96 * 3_600;
/// Five times the usual arrivals within the horizon. A node that catches up receives a year's records within it.
const MAX_ARRIVAL_COUNT: usize = 50_000;

/// The part of [`Records`] that a snapshot stores.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct RecordIndex {
    pub archived: ArchiveIndex,
    /// Each driver's latest key record.
    pub keys: BTreeMap<DriverId, RecordNumber>,
    /// Each driver's grant with the greatest total at this node's charger.
    pub grants: BTreeMap<DriverId, RecordNumber>,
    pub allowances: AllowanceIndex,
}

/// What version 4 of a snapshot stores of [`Records`] in addition.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct RecordRetention {
    sparse: Vec<std::ops::Range<RecordNumber>>,
    watermark: Option<RecordNumber>,
    vouchers: VoucherIndex,
}

#[derive(Default)]
pub(crate) struct Records {
    pub held: RecordSet,
    /// Disjoint from `held`. See [`super::sparse_records`].
    pub sparse: RecordSet,
    pub examined: ExaminedRecords,
    /// The newest [`PrivateRecord::BackupWatermark`].
    pub watermark: Option<RecordNumber>,
    pub vouchers: VoucherIndex,
    pub index: RecordIndex,
    pub unarchived: BTreeSet<RecordNumber>,
    /// The records in `unarchived` and in `arrivals`.
    pub in_memory: RecordMap,
    /// Recent arrivals with their times, oldest first.
    pub arrivals: VecDeque<(i64, RecordNumber)>,
    /// The [urgent](cowbridge_protocol::RecordContent::is_urgent) records in `in_memory`.
    urgent: BTreeSet<RecordNumber>,
    /// The records that the journal held at the start, until the next snapshot.
    replayed: RecordSet,
}

pub(super) fn decode_record(bytes: &[u8], number: RecordNumber) -> Option<Arc<Record>> {
    decode::<Arc<Record>>(bytes).ok().filter(|record| record.value.number == number)
}

impl Records {
    /// Keeps only the recent arrivals in memory. All records must be archived.
    pub fn evict_old_arrivals(&mut self, time: i64, directory: &Directory) {
        self.arrivals.retain(|&(arrival_time, _)| time.abs_diff(arrival_time) <= HORIZON_S as u64);
        self.arrivals.drain(..self.arrivals.len().saturating_sub(MAX_ARRIVAL_COUNT));
        self.replayed.clear();
        let previous = std::mem::take(&mut self.in_memory);
        let recent = self.arrivals.iter().filter_map(|&(_, number)| previous.get_record(number));
        recent.for_each(|record| _ = self.in_memory.insert_record(record, directory));
        self.urgent.retain(|&number| self.in_memory.get_record(number).is_some());
    }

    fn cache_record(&mut self, record: &Arc<Record>, directory: &Directory) {
        self.in_memory.insert_record(record, directory);
        self.urgent.extend(record.value.is_urgent().then_some(record.value.number));
    }

    /// Drops the archived copy. One that is still in memory is archived again with the next snapshot.
    pub fn forget(&mut self, number: RecordNumber) {
        if self.in_memory.get_record(number).is_some() {
            self.unarchived.insert(number);
        } else {
            self.held.remove(number..number + 1);
        }
    }
}

impl Replica {
    pub fn get_held_records(&self) -> &RecordSet {
        &self.records.held
    }

    /// Returns whether the node still offers the record `number` to every phone.
    pub(crate) fn is_recent_record(&self, number: RecordNumber) -> bool {
        self.records.in_memory.get_record(number).is_some()
    }

    /// Lists the urgent records among the recent arrivals, newest first.
    pub(crate) fn list_urgent_records(&self) -> impl Iterator<Item = RecordNumber> {
        self.records.urgent.iter().rev().copied()
    }

    /// Returns the records to offer a phone that has `phone_records`, the last arrival first. A restart forgets the
    /// order of arrival, so the journal's records follow. The office offers all of its own: one may never have left it.
    /// Key changes never expire: a node whose logs wait for one does not know its number, and cannot request it.
    pub(crate) fn list_latest_records(&self, phone_records: &RecordSet) -> impl Iterator<Item = RecordNumber> {
        let earlier = if self.own_log.is_some() { &self.records.replayed } else { &self.records.held };
        let lacking = Vec::from_iter(earlier.iter().flat_map(|run| phone_records.gaps(run)));
        let key_changes = self.directory.get_key_changes().list_records().map(|record| record.value.number);
        let arrivals = self.records.arrivals.iter().map(|&(_, number)| number).rev();
        key_changes.chain(arrivals).chain(lacking.into_iter().flatten().rev())
    }

    /// Adds a verified record that has just arrived. Returns whether it is new.
    pub(crate) fn receive_record(&mut self, record: &Arc<Record>, time: i64) -> bool {
        let is_new = self.insert_record(record);
        let arrivals = &mut self.records.arrivals;
        if arrivals.len() == arrivals.capacity() {
            // Doubling would waste hundreds of megabytes across a simulation.
            arrivals.reserve_exact(1 + arrivals.len() / 8);
        }
        arrivals.extend(is_new.then_some((time, record.value.number)));
        is_new
    }

    /// Treats the last `count` archived records as arrivals at `time`, which keeps them in memory.
    pub(crate) fn cache_latest_records(&mut self, count: usize, time: i64) {
        for number in Vec::from_iter(self.records.held.iter().cloned().flatten().rev().take(count)) {
            if self.records.in_memory.get_record(number).is_none()
                && let Some(record) = self.read_archived_record(number)
            {
                self.records.cache_record(&record, &self.directory);
                self.records.arrivals.push_front((time, number));
            }
        }
    }

    pub(crate) fn get_record_index(&self) -> &RecordIndex {
        &self.records.index
    }

    pub(crate) fn describe_record_retention(&self) -> RecordRetention {
        RecordRetention {
            sparse: self.records.sparse.iter().cloned().collect(),
            watermark: self.records.watermark,
            vouchers: self.records.vouchers.clone(),
        }
    }

    /// Adds the archived records of a snapshot.
    pub(crate) fn restore_records(
        &mut self,
        index: RecordIndex,
        held_runs: Vec<std::ops::Range<RecordNumber>>,
        RecordRetention { sparse, watermark, vouchers }: RecordRetention,
    ) {
        (self.records.index, self.records.watermark, self.records.vouchers) = (index, watermark, vouchers);
        self.records.sparse.extend(sparse);
        self.records.held.extend(held_runs);
        // Release 0.3.0 took them from any visitor.
        self.records.held.remove(FOUNDING_NUMBERS);
    }

    /// See [`Records::forget`].
    pub(crate) fn forget_record(&mut self, number: RecordNumber) {
        self.records.forget(number);
        if self.is_sparse_record(number) {
            self.request_pruned_record(number);
            self.reinstall_snapshot_records();
        }
    }

    /// Adds a record from the journal.
    pub(crate) fn replay_record(&mut self, record: &Arc<Record>) {
        self.insert_record(record);
        self.records.replayed.extend((!record.is_founding()).then(|| record.value.number..record.value.number + 1));
    }

    /// Adds the records in a charger's genesis file. Its start and its plan then spread without a contact with the
    /// office, and survive the loss of the office.
    pub(crate) fn hold_installed_records(&mut self) {
        let is_new = |record: &&Arc<Record>| {
            !self.records.held.contains(&record.value.number) && !self.is_sparse_record(record.value.number)
        };
        for record in Vec::from_iter(self.directory.list_public_records().filter(is_new).cloned()) {
            self.replay_record(&record);
        }
    }

    /// See [`Directory::restore_closure`].
    pub(crate) fn restore_closure(&mut self, plan: RecordNumber) {
        self.directory.restore_closure(plan);
    }

    pub fn read_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        self.borrow_record(number).map(Cow::into_owned)
    }

    /// Like [`Self::read_record`]. Without an atomic operation, the cache misses of successive calls overlap.
    #[inline]
    pub(crate) fn borrow_record(&self, number: RecordNumber) -> Option<Cow<'_, Arc<Record>>> {
        self.records
            .in_memory
            .get_record(number)
            .map(Cow::Borrowed)
            .or_else(|| self.read_archived_record(number).map(Cow::Owned))
    }

    pub(crate) fn read_archived_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        let is_held = self.records.held.contains(&number);
        if !(is_held || self.is_sparse_record(number)) || self.records.unarchived.contains(&number) {
            return None;
        }
        let location = self.records.index.archived.find_location(&self.archive, number);
        let decode = |bytes: &[u8]| decode_record(bytes, number);
        (is_held || location.is_some()).then(|| self.archive.read_item(location, Damage::Record(number), decode))?
    }

    pub fn read_private_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        let read = |record: &Record| record.value.read_private(self.directory.get_network(), self.get_ledger_keys());
        self.records
            .in_memory
            .get_record(number)
            .map_or_else(|| read(&*self.read_record(number)?), |record| read(record))
    }

    /// Adds a verified record. Returns whether it is new.
    fn insert_record(&mut self, record: &Arc<Record>) -> bool {
        let number = record.value.number;
        if self.records.held.contains(&number) || record.is_founding() {
            return false;
        }
        self.records.held.insert(number..number + 1);
        self.records.sparse.remove(number..number + 1);
        self.store_record(record);
        true
    }

    /// Keeps a held or sparse record in memory until the next snapshot archives it.
    pub(super) fn store_record(&mut self, record: &Arc<Record>) {
        self.records.unarchived.insert(record.value.number);
        self.records.cache_record(record, &self.directory);
        self.apply_record(record);
    }

    /// Lists the numbers from `start` on of the held and the sparse records.
    fn list_indexed_numbers(&self, start: RecordNumber) -> impl Iterator<Item = RecordNumber> + use<> {
        self.records.collect_indexed_numbers().into_iter().flat_map(move |run| run.start.max(start)..run.end)
    }

    /// Applies every stored record from `start` on again. An earlier release archives the kinds that it cannot decode, but its snapshot
    /// has them neither among the public records nor in an index.
    pub(crate) fn reapply_records(&mut self, start: RecordNumber) {
        for number in self.list_indexed_numbers(start) {
            self.read_record(number).inspect(|record| self.apply_record(record));
        }
    }

    /// Like [`Self::reapply_records`], for the public records among about `max_bytes` of those from `next_number` on, which
    /// it advances. Returns whether none remain.
    pub(crate) fn reapply_public_records(&mut self, next_number: &mut RecordNumber, mut max_bytes: usize) -> bool {
        let start = *next_number;
        for number in self.list_indexed_numbers(start) {
            if max_bytes == 0 {
                return false;
            }
            let record = self.read_record(number).inspect(|record| self.apply_public_record(record));
            max_bytes = max_bytes.saturating_sub(record.map_or(1, |record| record.value.measure_stored_bytes()));
            *next_number = number + 1;
        }
        true
    }

    /// Applies the stored records again that are under a key which is not in `old_keys`. Returns whether there are any.
    pub(crate) fn reapply_rekeyed_records(&mut self, old_keys: &BTreeSet<KeyId>) -> bool {
        let keys = self.get_ledger_keys().get_changed_keys().keys();
        let new_keys = BTreeSet::from_iter(keys.filter(|id| !old_keys.contains(id)).copied());
        let records = new_keys.iter().filter_map(|&id| self.directory.get_key_changes().find_record(id));
        let start = records.map(|record| record.value.number).min().unwrap_or(RecordNumber::MAX);
        let mut has_applied = false;
        for number in self.list_indexed_numbers(start) {
            if let Some(record) = self
                .read_record(number)
                .filter(|record| self.read_key_id(record).is_some_and(|id| new_keys.contains(&id)))
            {
                self.apply_record(&record);
                has_applied = true;
            }
        }
        has_applied
    }

    fn read_key_id(&self, record: &Record) -> Option<KeyId> {
        record.value.read_key_id(self.directory.get_network(), self.get_ledger_keys())
    }

    /// Removes the records whose key this charger lacks, and those that only they authenticate. A held record is thus in
    /// every index, and phones bring the others again, after the key.
    pub(crate) fn remove_unreadable_records(&self, records: &mut Vec<Arc<Record>>) {
        let mut removed_numbers = BTreeSet::new();
        for record in records.iter().rev().filter(|_| self.own_log.is_some()) {
            if self.read_key_id(record).is_some_and(|id| !self.get_ledger_keys().has_key(id))
                || record.signature.is_none() && removed_numbers.contains(&(record.value.number + 1))
            {
                removed_numbers.insert(record.value.number);
            }
        }
        records.retain(|record| !removed_numbers.contains(&record.value.number));
    }

    /// Updates the directory and the indexes. It is idempotent.
    fn apply_record(&mut self, record: &Arc<Record>) {
        self.apply_public_record(record);
        let number = record.value.number;
        let private_record = record.value.read_private(self.directory.get_network(), self.get_ledger_keys());
        private_record.iter().for_each(|record| self.records.vouchers.insert_record(number, record, self.own_log));
        let index = &mut self.records.index;
        index.allowances.insert_record(number, private_record.as_ref(), self.own_log);
        match private_record {
            Some(PrivateRecord::DriverKey { driver, .. }) => {
                index.keys.entry(driver).and_modify(|latest| *latest = number.max(*latest)).or_insert(number);
            }
            Some(PrivateRecord::Grant(grant)) => _ = self.index_grant(number, &grant),
            Some(PrivateRecord::BackupWatermark(_)) => {
                self.records.watermark = self.records.watermark.max(Some(number))
            }
            _ => {}
        }
    }

    /// Totals rise with the number within an epoch, but not across epochs.
    fn index_grant(&mut self, number: RecordNumber, grant: &Grant) -> Option<()> {
        let own_log = self.own_log?;
        let total_wh = grant.find_total(own_log)?;
        let is_greatest = RecordLookup::new(self).find_grant_record(grant.driver).is_none_or(|indexed| {
            let is_same_epoch = Epoch::from_record(indexed) == Epoch::from_record(number);
            match (!is_same_epoch).then(|| self.read_private_record(indexed)) {
                Some(Some(PrivateRecord::Grant(indexed))) => indexed.find_total(own_log) < Some(total_wh),
                _ => indexed < number,
            }
        });
        is_greatest.then(|| _ = self.records.index.grants.insert(grant.driver, number))
    }
}
