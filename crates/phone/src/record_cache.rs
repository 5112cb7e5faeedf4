//! The office records that a phone carries. They are evicted by whole chains, so a record without a signature never
//! outlives the successor that authenticates it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::{RECORD_CHAIN_LENGTH, Record, RecordNumber};
use cowbridge_sync::RecordSet;

/// About two weeks of a full-size cooperative, like the entries that cite these records.
const MAX_RECORD_BYTES: usize = 5_000_000;

type RecordChain = [Option<Arc<Record>>; RECORD_CHAIN_LENGTH as usize];

#[derive(Default)]
pub(crate) struct RecordCache {
    /// Keyed by the first number of each chain.
    chains: BTreeMap<RecordNumber, Box<RecordChain>>,
    /// The keys of `chains`, in order of arrival.
    arrival_order: VecDeque<RecordNumber>,
    numbers: RecordSet,
    byte_count: usize,
    /// The end of the last evicted chain. Above it, runs may rely on what the summary lists.
    evicted_end: RecordNumber,
}

/// Returns the first number of the record's chain, and the record's index in it.
fn locate_record(number: RecordNumber) -> (RecordNumber, usize) {
    let index = number % RECORD_CHAIN_LENGTH;
    (number - index, index as usize)
}

impl RecordCache {
    pub fn get_record(&self, number: RecordNumber) -> Option<&Arc<Record>> {
        let (first_number, index) = locate_record(number);
        self.chains.get(&first_number)?[index].as_ref()
    }

    pub fn get_numbers(&self) -> &RecordSet {
        &self.numbers
    }

    /// Lists the records in an order that [`Self::insert_record`] turns back into this cache.
    pub fn list_records(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.arrival_order.iter().flat_map(|first_number| self.chains[first_number].iter().flatten())
    }

    /// Adds a record, unless one with its number is cached.
    pub fn insert_record(&mut self, record: Arc<Record>) {
        let number = record.value.number;
        let (first_number, index) = locate_record(number);
        let chain = self.chains.entry(first_number).or_insert_with(|| {
            self.arrival_order.push_back(first_number);
            Box::new([const { None }; _])
        });
        if chain[index].is_none() {
            self.byte_count += record.value.measure_stored_bytes();
            self.numbers.insert(number..number + 1);
            chain[index] = Some(record);
        }
    }

    /// Evicts the chains that arrived first. Call it between contacts: a run relies on the records in the summary.
    pub fn evict_records(&mut self) {
        while self.byte_count > MAX_RECORD_BYTES
            && let Some(first_number) = self.arrival_order.pop_front()
        {
            let chain = self.chains.remove(&first_number).expect("arrival_order lists the keys of chains");
            self.byte_count -= chain.iter().flatten().map(|record| record.value.measure_stored_bytes()).sum::<usize>();
            let end = first_number.saturating_add(RECORD_CHAIN_LENGTH);
            self.numbers.remove(first_number..end);
            self.evicted_end = self.evicted_end.max(end);
        }
    }

    /// Returns the cached records, and all that are as old as an evicted one. Fetching those again would evict newer
    /// ones, and spend a quarter of every download on doing so, so the phone does it only for a charger that lags.
    pub fn list_known_numbers(&self) -> RecordSet {
        let mut numbers = self.numbers.clone();
        numbers.extend(Some(0..self.evicted_end).filter(|evicted| !evicted.is_empty()));
        numbers
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::RecordContent;

    use super::*;

    #[test]
    fn evicted_records_stay_known() {
        let mut cache = RecordCache::default();
        for number in (0..400).step_by(20) {
            let value =
                RecordContent { number, previous_hash: [0; _], is_sealed: true, body: vec![0; MAX_RECORD_BYTES / 10] };
            cache.insert_record(Record { value, signature: None }.into());
        }
        cache.evict_records();
        assert_eq!(cache.list_records().next().map(|record| record.value.number), Some(260));
        let known = cache.list_known_numbers();
        assert_eq!(known.iter().take(2).cloned().collect::<Vec<_>>(), [0..256, 260..261]);
    }
}
