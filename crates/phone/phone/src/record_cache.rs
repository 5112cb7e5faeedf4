//! The office records that a phone carries. They are evicted by whole chains, so a record without a signature never
//! outlives the successor that authenticates it. Urgent records have their own signature, and stay longer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::{Directory, RECORD_CHAIN_LENGTH, Record, RecordMap, RecordNumber, Signature};
use cowbridge_sync::RecordSet;

use crate::CacheLimits;

/// Returns an upper bound on the bytes of `record` in a file. Most records arrive in runs, without their signatures.
pub(crate) fn measure_record(record: &Record) -> usize {
    record.value.measure_stored_bytes() - if record.signature.is_some() { 0 } else { size_of::<Signature>() }
}

#[derive(Default)]
pub(crate) struct RecordCache {
    pub limits: CacheLimits,
    records: RecordMap,
    /// The first number of each chain in `records`, in order of arrival.
    arrival_order: VecDeque<RecordNumber>,
    numbers: RecordSet,
    byte_count: usize,
    /// The end of the last evicted chain. Above it, runs may rely on what the summary lists.
    evicted_end: RecordNumber,
    urgent: UrgentRecords,
}

/// The [urgent](cowbridge_protocol::RecordContent::is_urgent) records with the highest numbers, evicted or not.
#[derive(Default)]
struct UrgentRecords {
    records: BTreeMap<RecordNumber, Arc<Record>>,
    byte_count: usize,
}

impl UrgentRecords {
    fn insert_record(&mut self, record: &Arc<Record>, max_bytes: usize) {
        if self.records.insert(record.value.number, record.clone()).is_none() {
            self.byte_count += record.value.measure_stored_bytes();
        }
        while self.byte_count > max_bytes
            && let Some((_, oldest)) = self.records.pop_first()
        {
            self.byte_count -= oldest.value.measure_stored_bytes();
        }
    }
}

impl RecordCache {
    pub fn get_record(&self, number: RecordNumber) -> Option<&Arc<Record>> {
        self.records.get_record(number)
    }

    pub fn get_numbers(&self) -> &RecordSet {
        &self.numbers
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn get_evicted_end(&self) -> RecordNumber {
        self.evicted_end
    }

    pub fn get_urgent_record(&self, number: RecordNumber) -> Option<&Arc<Record>> {
        self.urgent.records.get(&number)
    }

    /// Lists the urgent records among `numbers`, newest first.
    pub fn list_urgent_numbers<'a>(&'a self, numbers: &'a RecordSet) -> impl Iterator<Item = RecordNumber> + 'a {
        numbers.iter().flat_map(|run| self.urgent.records.range(run.clone())).map(|(&number, _)| number).rev()
    }

    /// Returns the first of the highest `numbers` whose cached records take at most `max_bytes` on the wire, and their
    /// bytes. Without any, it returns `RecordNumber::MAX`.
    pub fn find_newest_suffix(&self, numbers: &RecordSet, max_bytes: usize) -> (RecordNumber, usize) {
        let records = numbers.iter().cloned().flatten().rev().filter_map(|number| self.get_record(number));
        let suffixes = records.scan(0, |byte_count, record| {
            *byte_count += record.value.measure_body_bytes();
            (*byte_count <= max_bytes).then_some((record.value.number, *byte_count))
        });
        suffixes.last().unwrap_or((RecordNumber::MAX, 0))
    }

    /// Lists the records in an order that [`Self::insert_record`] turns back into this cache.
    pub fn list_records(&self) -> impl Iterator<Item = &Arc<Record>> {
        let evicted = self.urgent.records.values().filter(|record| !self.numbers.contains(&record.value.number));
        evicted.chain(self.arrival_order.iter().flat_map(|&first_number| self.records.list_chain(first_number)))
    }

    /// Adds a record, unless one with its number is cached.
    pub fn insert_record(&mut self, record: &Arc<Record>, directory: &Directory) {
        let number = record.value.number;
        if self.records.insert_record(record, directory) {
            self.byte_count += measure_record(record);
            self.numbers.insert(number..number + 1);
            if record.value.is_urgent() {
                self.urgent.insert_record(record, self.limits.urgent_record_bytes);
            }
        }
        if self.records.count_chains() > self.arrival_order.len() {
            self.arrival_order.push_back(number - number % RECORD_CHAIN_LENGTH);
        }
    }

    /// Returns the number below which half of the cached records lie.
    fn find_median_number(&self) -> RecordNumber {
        let mut skipped_count = self.numbers.iter().map(|run| run.end - run.start).sum::<u64>() / 2;
        let median = self.numbers.iter().find_map(|run| {
            let number = run.start.saturating_add(skipped_count);
            skipped_count = skipped_count.saturating_sub(run.end - run.start);
            run.contains(&number).then_some(number)
        });
        median.unwrap_or(0)
    }

    /// Evicts the chains that arrived first, but none of the newer half by number, which old records must not displace. Call
    /// it between contacts: a run relies on the records in the summary.
    pub fn evict_records(&mut self) {
        while self.byte_count > self.limits.record_bytes
            && let median_number = self.find_median_number()
            && let Some(index) = self.arrival_order.iter().position(|&first_number| first_number <= median_number)
            && let Some(first_number) = self.arrival_order.remove(index)
        {
            self.byte_count -=
                self.records.list_chain(first_number).map(|record| measure_record(record)).sum::<usize>();
            self.records.remove_chain(first_number);
            let end = first_number.saturating_add(RECORD_CHAIN_LENGTH);
            self.numbers.remove(first_number..end);
            self.evicted_end = self.evicted_end.max(end);
        }
    }

    /// Returns the cached records, and all that are as old as an evicted one. Fetching those again would evict newer
    /// ones, and spend a quarter of every download on doing so, so the phone does it only for a charger that lacks them.
    pub fn list_known_numbers(&self) -> RecordSet {
        let mut numbers = self.numbers.clone();
        numbers.extend(Some(0..self.evicted_end).filter(|evicted| !evicted.is_empty()));
        numbers
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::{PublicKey, RecordContent, Roster};

    use super::*;

    fn create_cache(records: impl Iterator<Item = Arc<Record>>) -> RecordCache {
        let (office_key, chargers) = (PublicKey([0; _]), Vec::new());
        let directory =
            Directory::new(Roster { office_key, start_time: 0, chargers, habits: None, openings_hash: [0; _] });
        let mut cache = RecordCache::default();
        records.for_each(|record| cache.insert_record(&record, &directory));
        cache.evict_records();
        cache
    }

    fn build_record(number: RecordNumber, body_bytes: usize) -> Arc<Record> {
        let value = RecordContent { number, previous_hash: [0; _], is_sealed: true, body: vec![0; body_bytes] };
        Record { value, signature: None }.into()
    }

    #[test]
    fn newest_urgent_records_outlast_their_chains_and_a_reload() {
        let cache =
            create_cache((0..120_000).map(|number| build_record(number, if number < 2_000 { 256 } else { 30 })));
        let all_numbers = RecordSet::from_iter(Some(0..RecordNumber::MAX));
        assert!(cache.get_record(1_999).is_none());
        for cache in [&cache, &create_cache(cache.list_records().cloned())] {
            assert!(cache.list_urgent_numbers(&all_numbers).eq((604..2_000).rev()));
        }
    }

    #[test]
    fn evicted_records_stay_known() {
        let body_bytes = CacheLimits::default().record_bytes / 10;
        let cache = create_cache((0..400).step_by(20).map(|number| build_record(number, body_bytes)));
        assert_eq!(cache.list_records().next().map(|record| record.value.number), Some(260));
        let known = cache.list_known_numbers();
        assert_eq!(known.iter().take(2).cloned().collect::<Vec<_>>(), [0..256, 260..261]);
    }
}
