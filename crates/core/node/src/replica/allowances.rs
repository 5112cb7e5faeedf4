//! The indexes over office records that a charger needs to report an account and to decide on an advance.

use std::collections::BTreeMap;

use cowbridge_protocol::{
    AllowanceTerms, ChargerId, DriverId, Grant, GrantKind, GrantList, MAX_LISTED_GRANT_COUNT, PrivateRecord,
    RecordNumber,
};
use serde::{Deserialize, Serialize};

use crate::Replica;

const PAGE_LENGTH: u64 = 1_024;
/// 2 MB, which cover about 100 days of a cooperative with 40,000 drivers.
const MAX_PAGE_COUNT: usize = 1_024;
/// Per query: records that the index does not cover, and that are therefore read from the archive.
const MAX_UNINDEXED_READ_COUNT: usize = 4_096;

/// Says whose grant a record may be, in two bytes.
type OwnerTag = u16;
const UNINDEXED_TAG: OwnerTag = 0;
const NO_GRANT_TAG: OwnerTag = 1;

fn compute_tag(driver: DriverId) -> OwnerTag {
    (driver.0 % u32::from(OwnerTag::MAX - NO_GRANT_TAG)) as OwnerTag + NO_GRANT_TAG + 1
}

#[derive(Clone, Default, Deserialize, Serialize)]
struct Indexes {
    own_allowance: Option<(RecordNumber, AllowanceTerms)>,
    /// Each driver's latest recall that names this node's charger.
    own_recalls: BTreeMap<DriverId, RecordNumber>,
    /// Each driver's latest write-off.
    write_offs: BTreeMap<DriverId, RecordNumber>,
    /// A tag per record, by record number / `PAGE_LENGTH`.
    pages: BTreeMap<u64, Vec<OwnerTag>>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(from = "StoredIndex")]
pub(crate) struct AllowanceIndex(Indexes);

/// Version 1 starts with a boolean, whose two values decode as the first two variants.
#[derive(Deserialize)]
enum StoredIndex {
    V1WithoutAllowances(IndexesV1),
    V1WithAllowances(IndexesV1),
    V2(Indexes),
}

#[derive(Deserialize)]
struct IndexesV1 {
    own_allowance: Option<(RecordNumber, AllowanceTerms)>,
    _recent_grants: BTreeMap<DriverId, Vec<RecordNumber>>,
}

impl From<StoredIndex> for AllowanceIndex {
    fn from(stored: StoredIndex) -> Self {
        match stored {
            StoredIndex::V1WithoutAllowances(v1) | StoredIndex::V1WithAllowances(v1) => {
                Self(Indexes { own_allowance: v1.own_allowance, ..Indexes::default() })
            }
            StoredIndex::V2(indexes) => Self(indexes),
        }
    }
}

impl Serialize for AllowanceIndex {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_variant("StoredIndex", 2, "V2", &self.0)
    }
}

impl AllowanceIndex {
    pub fn clear_own_records(&mut self) {
        (self.0.own_allowance, self.0.own_recalls) = Default::default();
    }

    pub fn insert_record(&mut self, number: RecordNumber, record: Option<&PrivateRecord>, own_log: Option<ChargerId>) {
        let Indexes { own_allowance, own_recalls, write_offs, pages } = &mut self.0;
        let page = pages.entry(number / PAGE_LENGTH).or_insert_with(|| vec![UNINDEXED_TAG; PAGE_LENGTH as usize]);
        page[(number % PAGE_LENGTH) as usize] = match record {
            Some(PrivateRecord::Grant(grant)) => compute_tag(grant.driver),
            _ => NO_GRANT_TAG,
        };
        if pages.len() > MAX_PAGE_COUNT {
            pages.pop_first();
        }
        if let Some(&PrivateRecord::WriteOff { driver, .. }) = record {
            write_offs.entry(driver).and_modify(|latest| *latest = number.max(*latest)).or_insert(number);
        }
        if let Some(PrivateRecord::Recall(recall)) = record
            && own_log.and_then(|log| recall.find_limit_wh(log)).is_some()
        {
            own_recalls.entry(recall.driver).and_modify(|latest| *latest = number.max(*latest)).or_insert(number);
        }
        if let Some(PrivateRecord::Allowance(allowance)) = record
            && own_allowance.is_none_or(|(latest, _)| latest < number)
            && let Some(terms) = own_log.and_then(|log| allowance.find_terms(log))
        {
            *own_allowance = Some((number, terms));
        }
    }
}

/// Finds the records that concern a driver, or this node's charger.
#[derive(Clone, Copy)]
pub struct RecordLookup<'a> {
    replica: &'a Replica,
}

impl<'a> RecordLookup<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self { replica }
    }

    fn get_indexes(self) -> &'a Indexes {
        &self.replica.records.index.allowances.0
    }

    /// Returns the newest allowance that names this node's charger.
    pub fn find_allowance(self) -> Option<(RecordNumber, AllowanceTerms)> {
        self.get_indexes().own_allowance
    }

    /// Returns each driver's latest recall that names this node's charger, executed or not.
    pub fn list_recalls(self) -> impl Iterator<Item = RecordNumber> {
        self.get_indexes().own_recalls.values().copied()
    }

    /// Returns the driver's debts that the office has written off, by ascending charger.
    pub fn list_write_offs(self, driver: DriverId) -> Vec<(ChargerId, u32)> {
        match self.get_indexes().write_offs.get(&driver).and_then(|&number| self.replica.read_private_record(number)) {
            Some(PrivateRecord::WriteOff { amounts_wh, .. }) => amounts_wh,
            _ => Vec::new(),
        }
    }

    fn read_grant(self, driver: DriverId, number: RecordNumber) -> Option<(RecordNumber, Grant)> {
        match self.replica.read_private_record(number)? {
            PrivateRecord::Grant(grant) if grant.driver == driver => Some((number, grant)),
            _ => None,
        }
    }

    /// Returns the driver's grants that the index covers, newest first.
    pub fn list_recent_grants(self, driver: DriverId) -> impl Iterator<Item = (RecordNumber, Grant)> {
        let tag = compute_tag(driver);
        let pages = self.get_indexes().pages.iter().rev().filter(move |(_, tags)| tags.contains(&tag));
        pages.flat_map(move |(&page, tags)| {
            let offsets = (0..PAGE_LENGTH).rev().filter(move |&offset| tags[offset as usize] == tag);
            offsets.filter_map(move |offset| self.read_grant(driver, page * PAGE_LENGTH + offset))
        })
    }

    /// Returns the driver's latest top-up after `record` that the node has.
    pub(super) fn find_later_top_up(self, driver: DriverId, record: RecordNumber) -> Option<RecordNumber> {
        let mut later_grants = self.list_recent_grants(driver).take_while(|&(number, _)| number > record);
        later_grants.find(|(_, grant)| matches!(grant.kind, GrantKind::TopUp { .. })).map(|(number, _)| number)
    }

    /// Returns whether a top-up of the driver has followed the recall `record`, or `None` if the node may have omitted one.
    pub fn has_later_top_up(self, driver: DriverId, record: RecordNumber) -> Option<bool> {
        let has_top_up = self.find_later_top_up(driver, record).is_some();
        let is_indexed = self.get_indexes().pages.contains_key(&(record / PAGE_LENGTH));
        (has_top_up || is_indexed && !self.replica.has_unavailable_record_after(record)).then_some(has_top_up)
    }

    /// Returns whether a snapshot has spared the node a record after `record` that may block a voucher of its charger.
    pub fn has_skipped_record_after(self, record: RecordNumber) -> bool {
        let (awaited, pages) = (self.replica.collect_awaited_records(), &self.get_indexes().pages);
        let is_unindexed = |number: RecordNumber| {
            pages.get(&(number / PAGE_LENGTH)).is_none_or(|tags| tags[(number % PAGE_LENGTH) as usize] == UNINDEXED_TAG)
        };
        awaited.iter().flat_map(|run| run.start.max(record + 1)..run.end).any(is_unindexed)
    }

    /// Returns the driver's grants from record number `start` on.
    pub fn list_grants(self, driver: DriverId, start: RecordNumber) -> GrantList {
        let (tag, pages) = (compute_tag(driver), &self.get_indexes().pages);
        let record_end = self.replica.get_held_records().get(&start).map_or(start, |run| run.end);
        let is_exhaustive = self.replica.records.sparse.last().is_none_or(|run| run.end <= start);
        let mut list = GrantList { grants: BTreeMap::new(), record_end, is_exhaustive };
        let mut unindexed_count = 0;
        for run in self.replica.get_held_records().iter().filter(|run| run.end > start) {
            let mut next = run.start.max(start);
            while next < run.end {
                let (first, offset) = (next, next % PAGE_LENGTH);
                next += (PAGE_LENGTH - offset).min(run.end - first);
                let page = pages.get(&(first / PAGE_LENGTH)).map(Vec::as_slice);
                let tags = &page.unwrap_or(&[UNINDEXED_TAG; PAGE_LENGTH as usize])[offset as usize..];
                for (number, &found) in (first..next).zip(tags) {
                    if found != tag && found != UNINDEXED_TAG {
                        continue;
                    }
                    unindexed_count += usize::from(found == UNINDEXED_TAG);
                    if found == tag || unindexed_count <= MAX_UNINDEXED_READ_COUNT {
                        list.grants.extend(self.read_grant(driver, number));
                        continue;
                    }
                    (list.record_end, list.is_exhaustive) = (list.record_end.min(number), false);
                    if page.is_none() {
                        break;
                    }
                }
            }
        }
        if !is_exhaustive {
            let grants = self.list_recent_grants(driver).take_while(|&(number, _)| number >= start);
            let own_grant = self.find_grant_record(driver).filter(|&number| number >= start);
            let grants = grants.chain(own_grant.and_then(|number| self.read_grant(driver, number)));
            list.grants.extend(grants.filter(|&(number, _)| self.replica.is_sparse_record(number)));
        }
        while list.grants.len() > MAX_LISTED_GRANT_COUNT
            && let Some((number, _)) = list.grants.pop_first()
        {
            (list.record_end, list.is_exhaustive) = (list.record_end.min(number), false);
        }
        list
    }

    pub fn find_key_record(self, driver: DriverId) -> Option<RecordNumber> {
        self.replica.records.index.keys.get(&driver).copied()
    }

    /// Returns each driver's latest key record.
    pub(crate) fn list_key_records(self) -> impl Iterator<Item = RecordNumber> {
        self.replica.records.index.keys.values().copied()
    }

    /// Returns the driver's grant with the greatest total at this node's charger.
    pub fn find_grant_record(self, driver: DriverId) -> Option<RecordNumber> {
        self.replica.records.index.grants.get(&driver).copied()
    }
}
