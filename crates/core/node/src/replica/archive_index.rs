//! Maps block indexes or record numbers to locations in the archive, in memory that does not grow with their count.
//!
//! The index is a radix tree whose pages are frames of the archive. Only the last page of each level stays in memory,
//! so an index that grows at its end writes each page once. A key below that replaces the pages on its path.
//!
//! Pages are not trusted: a damaged or wrong one yields no location or a wrong one, which [`Archive::read_item`]
//! reports as damage to the item.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use super::archive::{Archive, ArchiveBatch, Location};

const PAGE_SLOT_COUNT: u64 = 64;

type Page = Vec<Option<Location>>;

/// The page last read at each level. Consecutive keys share all of their pages.
#[derive(Default)]
pub(crate) struct PageCache(RefCell<BTreeMap<u8, (Location, Arc<Page>)>>);

/// At level 0, `key` names an item. At each higher level it names a page of the level below.
#[derive(Clone, Copy, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
struct Slot {
    level: u8,
    key: u64,
}

impl Slot {
    fn get_parent(self) -> Self {
        Self { level: self.level + 1, key: self.key / PAGE_SLOT_COUNT }
    }

    fn get_index_in_page(self) -> usize {
        (self.key % PAGE_SLOT_COUNT) as usize
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct ArchiveIndex {
    /// Sorted. These take precedence over the pages in the archive.
    slots: Vec<(Slot, Location)>,
}

impl ArchiveIndex {
    pub fn find_location(&self, archive: &Archive, key: impl Into<u64>) -> Option<Location> {
        self.resolve_slot(archive, Slot { level: 0, key: key.into() })
    }

    pub fn prefetch_slots(&self) {
        cowbridge_protocol::prefetch_slice(&self.slots);
    }

    fn resolve_slot(&self, archive: &Archive, slot: Slot) -> Option<Location> {
        match self.slots.binary_search_by_key(&slot, |&(slot, _)| slot) {
            Ok(index) => Some(self.slots[index].1),
            Err(_) if slot.level >= self.slots.last()?.0.level => None,
            Err(_) => self.read_page(archive, slot.get_parent())?[slot.get_index_in_page()],
        }
    }

    fn read_page(&self, archive: &Archive, slot: Slot) -> Option<Arc<Page>> {
        let location = self.resolve_slot(archive, slot)?;
        let mut cache = archive.page_cache.0.borrow_mut();
        if let Some((_, page)) = cache.get(&slot.level).filter(|(cached, _)| *cached == location) {
            return Some(page.clone());
        }
        let decode_page =
            |bytes: &[u8]| decode::<Page>(bytes).ok().filter(|page| page.len() == PAGE_SLOT_COUNT as usize);
        let page = Arc::new(archive.read_frame(location, decode_page)?);
        cache.insert(slot.level, (location, page.clone()));
        Some(page)
    }

    /// Puts the payloads of `items`, and every page but the last of each level, into `batch`. Call it at most once per
    /// batch, because it reads the pages that it replaces.
    pub fn insert_items<Key: Into<u64>>(
        &mut self,
        archive: &Archive,
        batch: &mut ArchiveBatch,
        items: impl IntoIterator<Item = (Key, Vec<u8>)>,
    ) {
        self.insert_bounded_items(archive, batch, items, usize::MAX);
    }

    /// Like [`Self::insert_items`]. It also writes the last page of items, once `max_item_count` of them are in memory.
    pub fn insert_bounded_items<Key: Into<u64>>(
        &mut self,
        archive: &Archive,
        batch: &mut ArchiveBatch,
        items: impl IntoIterator<Item = (Key, Vec<u8>)>,
        max_item_count: usize,
    ) {
        for (key, payload) in items {
            self.set_slot(Slot { level: 0, key: key.into() }, batch.push_frame(&payload));
        }
        self.write_pages(archive, batch, max_item_count);
    }

    /// Like [`Self::insert_items`], for frames that have their locations already.
    pub fn insert_locations(&mut self, archive: &Archive, batch: &mut ArchiveBatch, locations: Vec<(u64, Location)>) {
        for (key, location) in locations {
            self.set_slot(Slot { level: 0, key }, location);
        }
        self.write_pages(archive, batch, usize::MAX);
    }

    /// Lower levels go first, so that no page is read after it has been put into `batch`.
    fn write_pages(&mut self, archive: &Archive, batch: &mut ArchiveBatch, max_item_count: usize) {
        let find_page_end = |index: &Self| {
            let item_count = index.slots.partition_point(|(slot, _)| slot.level == 0);
            index.find_inner_page_end().into_iter().chain((item_count >= max_item_count).then_some(item_count)).min()
        };
        while let Some(end) = find_page_end(self) {
            let parent = self.slots[end - 1].0.get_parent();
            let start = self.slots.partition_point(|(slot, _)| slot.get_parent() < parent);
            let mut page = self
                .read_page(archive, parent)
                .map_or_else(|| vec![None; PAGE_SLOT_COUNT as usize], Arc::unwrap_or_clone);
            self.slots.drain(start..end).for_each(|(slot, location)| page[slot.get_index_in_page()] = Some(location));
            self.set_slot(parent, batch.push_frame(&encode(&page)));
        }
        self.slots.shrink_to_fit();
    }

    /// Returns where the slots of the first page end that another page of its level follows.
    fn find_inner_page_end(&self) -> Option<usize> {
        let is_boundary = |[(left, _), (right, _)]: &[_; 2]| {
            Slot::get_parent(*left) != Slot::get_parent(*right) && left.level == right.level
        };
        self.slots.array_windows().position(is_boundary).map(|index| index + 1)
    }

    fn set_slot(&mut self, slot: Slot, location: Location) {
        match self.slots.binary_search_by_key(&slot, |&(slot, _)| slot) {
            Ok(index) => self.slots[index].1 = location,
            Err(index) => self.slots.insert(index, (slot, location)),
        }
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_storage::{Disk, MemoryDisk};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::ARCHIVE_FILE;

    struct Fixture {
        disk: MemoryDisk,
        archive: Archive,
        index: ArchiveIndex,
    }

    impl Fixture {
        fn new() -> Self {
            let disk = MemoryDisk::new();
            let archive = Archive::new(Box::new(disk.clone()));
            Self { disk, archive, index: ArchiveIndex::default() }
        }

        fn insert_values(&mut self, values: impl IntoIterator<Item = (u32, u32)>) {
            let mut batch = self.archive.begin_batch().unwrap();
            let items = values.into_iter().map(|(key, value)| (key, encode(&value)));
            self.index.insert_items(&self.archive, &mut batch, items);
            self.archive.append_batch(batch).unwrap();
        }

        fn read_value(&self, key: u32) -> Option<u32> {
            self.archive.read_frame(self.index.find_location(&self.archive, key)?, |bytes| decode(bytes).ok())
        }
    }

    #[test]
    fn matches_a_map_with_holes_and_replacements_in_bounded_memory() {
        let (mut fixture, mut expected) = (Fixture::new(), BTreeMap::new());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for round in 0..100 {
            let scattered = (0..20).map(|_| random.random::<u32>() >> random.random_range(0..32));
            let keys = (round * 90..round * 90 + 80).chain(scattered.filter(|_| round >= 60));
            let values = Vec::from_iter(keys.map(|key| (key, key ^ round)));
            fixture.insert_values(values.clone());
            expected.extend(values);
            assert!(fixture.index.slots.len() <= 3 * PAGE_SLOT_COUNT as usize, "round={round}");
        }
        for key in (0..10_000).chain(expected.keys().copied()) {
            assert_eq!(fixture.read_value(key), expected.get(&key).copied(), "key={key}");
        }
    }

    #[test]
    fn keeps_few_items_in_memory_if_it_is_bounded() {
        let (mut fixture, mut end) = (Fixture::new(), 0);
        for count in (1..12).cycle().take(900) {
            let mut batch = fixture.archive.begin_batch().unwrap();
            let items = (end..end + count).map(|key: u32| (key, encode(&key)));
            fixture.index.insert_bounded_items(&fixture.archive, &mut batch, items, 8);
            fixture.archive.append_batch(batch).unwrap();
            assert!(fixture.index.slots.iter().filter(|(slot, _)| slot.level == 0).count() < 8, "end={end}");
            end += count;
        }
        assert!((0..end + 100).all(|key| fixture.read_value(key) == (key < end).then_some(key)));
    }

    #[test]
    fn damaged_page_loses_only_its_keys_and_is_replaced() {
        let mut fixture = Fixture::new();
        fixture.insert_values((0..130).map(|key| (key, key)));
        // The batch ends with the page of keys 64..128.
        fixture.disk.flip_bit(ARCHIVE_FILE, 8 * fixture.disk.get_size(ARCHIVE_FILE).unwrap() - 1);
        assert!((0..130).filter(|&key| fixture.read_value(key).is_none()).eq(64..128));
        fixture.insert_values((64..128).map(|key| (key, key)));
        assert!((0..130).all(|key| fixture.read_value(key) == Some(key)));
    }
}
