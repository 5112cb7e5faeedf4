//! The office records that a node holds: a set with holes.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{DriverId, PrivateRecord, Record, RecordNumber};
use cowbridge_sync::RecordSet;
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::allowances::AllowanceIndex;
use crate::archive::{Damage, Location};

/// The part of [`Records`] that a snapshot stores.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct RecordIndex {
    /// Indexed by record number.
    pub archived: Vec<Location>,
    /// Each driver's latest key record.
    pub keys: BTreeMap<DriverId, RecordNumber>,
    /// Each driver's latest grant that names this node's charger.
    pub grants: BTreeMap<DriverId, RecordNumber>,
    pub allowances: AllowanceIndex,
}

#[derive(Default)]
pub(crate) struct Records {
    pub held: RecordSet,
    pub index: RecordIndex,
    /// Records that are not yet archived, and those in `arrivals`.
    pub in_memory: HashMap<RecordNumber, Arc<Record>>,
    /// Recent arrivals with their times, oldest first.
    pub arrivals: VecDeque<(i64, RecordNumber)>,
}

impl Records {
    pub fn get_location(&self, number: RecordNumber) -> Option<Location> {
        self.index.archived.get(number as usize).copied().filter(|&location| location != Location::default())
    }

    /// Drops the archived copy. One that is still in memory is archived again with the next snapshot.
    pub fn forget(&mut self, number: RecordNumber) {
        if !self.in_memory.contains_key(&number) {
            self.held.remove(number..number + 1);
        }
        self.index.archived[number as usize] = Location::default();
    }
}

impl Replica {
    pub fn get_held_records(&self) -> &RecordSet {
        &self.records.held
    }

    pub fn read_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        self.records.in_memory.get(&number).cloned().or_else(|| self.read_archived_record(number))
    }

    pub(crate) fn read_archived_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        // After a truncation, later appends put other records, with valid checksums, at the lost ones' offsets.
        let decode = |bytes: &[u8]| decode::<Arc<Record>>(bytes).ok().filter(|record| record.value.number == number);
        self.archive.read(self.records.get_location(number)?, Damage::Record(number), decode)
    }

    pub fn read_private_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        let read = |record: &Record| record.value.read_private(self.directory.get_network(), &self.ledger_key);
        self.records.in_memory.get(&number).map_or_else(|| read(&*self.read_record(number)?), |record| read(record))
    }

    pub fn find_key_record(&self, driver: DriverId) -> Option<RecordNumber> {
        self.records.index.keys.get(&driver).copied()
    }

    /// Returns the driver's latest grant that names this node's charger.
    pub fn find_grant_record(&self, driver: DriverId) -> Option<RecordNumber> {
        self.records.index.grants.get(&driver).copied()
    }

    /// Adds a verified record. Returns whether it is new.
    pub(crate) fn insert_record(&mut self, record: &Arc<Record>) -> bool {
        let number = record.value.number;
        if self.records.held.contains(&number) {
            return false;
        }
        self.records.held.insert(number..number + 1);
        self.records.in_memory.insert(number, record.clone());
        self.apply_public_record(record);
        let private_record = self.read_private_record(number);
        let index = &mut self.records.index;
        index.allowances.insert_record(number, private_record.as_ref(), self.own_log);
        let latest = match private_record {
            Some(PrivateRecord::DriverKey { driver, .. }) => index.keys.entry(driver),
            Some(PrivateRecord::Grant(grant)) if self.own_log.is_some_and(|log| grant.find_total(log).is_some()) => {
                index.grants.entry(grant.driver)
            }
            _ => return true,
        };
        latest.and_modify(|latest| *latest = number.max(*latest)).or_insert(number);
        true
    }
}
