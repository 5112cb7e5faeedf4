//! The append-only files of final blocks, of records, of the pages that index them, and of evicted accounts.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{ChargerId, RecordNumber};
use cowbridge_storage::frames::{decode_frame, encode_frame};
use cowbridge_storage::{Disk, FileReader, StorageError};
use serde::{Deserialize, Serialize};

use super::archive_files::{ArchiveFiles, FileIndex, LATER_FILE_COUNT};
use super::archive_index::PageCache;
use crate::Replica;

/// File, offset and length of a frame. The first file has the lower half of the addresses, and the later ones share the
/// upper half.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Location(u64);

impl Location {
    const LENGTH_BITS: u32 = 20;
    const FIRST_FILE_BYTES: u64 = 1 << (u64::BITS - Self::LENGTH_BITS - 1);
    const LATER_FILE_BYTES: u64 = Self::FIRST_FILE_BYTES / LATER_FILE_COUNT as u64;

    fn get_first_address(file: FileIndex) -> u64 {
        file.0.checked_sub(1).map_or(0, |index| Self::FIRST_FILE_BYTES + u64::from(index) * Self::LATER_FILE_BYTES)
    }

    pub fn get_file(self) -> FileIndex {
        let later_address = (self.0 >> Self::LENGTH_BITS).checked_sub(Self::FIRST_FILE_BYTES);
        FileIndex(later_address.map_or(0, |address| 1 + (address / Self::LATER_FILE_BYTES) as u8))
    }

    fn get_offset(self) -> u64 {
        (self.0 >> Self::LENGTH_BITS) - Self::get_first_address(self.get_file())
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub fn get_byte_count(self) -> usize {
        (self.0 % (1 << Self::LENGTH_BITS)) as usize
    }
}

/// What a frame that cannot be read held. The node forgets it, and computes it again or has phones bring it.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Damage {
    Log(ChargerId),
    Record(RecordNumber),
    /// A page of evicted accounts.
    Accounts(ChargerId),
}

pub(crate) struct Archive {
    /// The data directory.
    pub disk: Box<dyn Disk>,
    pub damage: RefCell<BTreeSet<Damage>>,
    pub page_cache: PageCache,
    files: ArchiveFiles,
    /// Opening a file costs more than reading a frame.
    readers: RefCell<BTreeMap<FileIndex, FileReader>>,
}

/// Frames that [`Archive::append_batch`] writes with one sync. Until then their locations cannot be read.
pub(crate) struct ArchiveBatch {
    offset: u64,
    bytes: Vec<u8>,
}

impl ArchiveBatch {
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn push_frame(&mut self, payload: &[u8]) -> Location {
        let (offset, frame) = (self.offset + self.bytes.len() as u64, encode_frame(payload));
        assert!(frame.len() < 1 << Location::LENGTH_BITS, "blocks, records and pages are smaller than a message");
        self.bytes.extend_from_slice(&frame);
        Location(offset << Location::LENGTH_BITS | frame.len() as u64)
    }
}

impl Archive {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        let files = ArchiveFiles::open(&*disk);
        Self { disk, damage: RefCell::default(), page_cache: PageCache::default(), files, readers: RefCell::default() }
    }

    pub fn read_frame<T>(&self, location: Location, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let (offset, byte_count) = (location.get_offset(), location.get_byte_count());
        let frame = match self.readers.borrow_mut().entry(location.get_file()) {
            Entry::Occupied(reader) => reader.get()(offset, byte_count),
            Entry::Vacant(slot) => {
                slot.insert(self.disk.open_reader(&location.get_file().format_name()).ok()?)(offset, byte_count)
            }
        };
        decode(decode_frame(&frame.ok()?).ok()?.0)
    }

    /// Reads an archived item, and notes it as damaged if its index has lost the `location` or the frame is invalid.
    ///
    /// `decode` must check that the frame holds this item: after a truncation, later appends put other frames, with
    /// valid checksums, at the lost ones' offsets.
    pub fn read_item<T>(
        &self,
        location: Option<Location>,
        item: Damage,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let value = location.and_then(|location| self.read_frame(location, decode));
        if value.is_none() {
            self.damage.borrow_mut().insert(item);
        }
        value
    }

    pub fn begin_batch(&self) -> Result<ArchiveBatch, StorageError> {
        let file = self.files.get_current();
        let size = self.disk.get_size(&file.format_name()).map_err(|error| file.name_error(error))?;
        Ok(ArchiveBatch { offset: Location::get_first_address(file) + size, bytes: Vec::new() })
    }

    pub fn append_batch(&mut self, batch: ArchiveBatch) -> Result<(), StorageError> {
        if batch.bytes.is_empty() {
            return Ok(());
        }
        // If the file has been lost or truncated, this append creates another one or reuses locations.
        (self.readers, self.page_cache) = Default::default();
        let (file, name) = (self.files.get_current(), self.files.get_current().format_name());
        self.disk
            .append(&name, &batch.bytes)
            .and_then(|_| self.disk.sync(&name))
            .map_err(|error| file.name_error(error))
    }
}

impl Replica {
    pub(crate) fn measure_archive(&self) -> u64 {
        self.archive.files.list_files().map(|file| file.measure_bytes(self.get_data_disk())).sum()
    }

    #[cfg(feature = "tamper")]
    pub(crate) fn list_archive_file_names(&self) -> Vec<String> {
        self.archive.files.list_files().map(FileIndex::format_name).collect()
    }

    pub(crate) fn measure_current_archive_file(&self) -> u64 {
        self.archive.files.get_current().measure_bytes(self.get_data_disk())
    }

    /// Lists the files that no longer grow, with their sizes, oldest first.
    pub(crate) fn list_closed_archive_files(&self) -> impl Iterator<Item = (FileIndex, u64)> {
        let files = self.archive.files.list_files().filter(|&file| file != self.archive.files.get_current());
        files.map(|file| (file, file.measure_bytes(self.get_data_disk())))
    }

    pub(crate) fn begin_archive_file(&mut self) -> Result<(), StorageError> {
        self.archive.files.begin_file(&mut *self.archive.disk)
    }

    pub(crate) fn delete_archive_file(&mut self, file: FileIndex) -> Result<(), StorageError> {
        (self.archive.readers, self.archive.page_cache) = Default::default();
        self.archive.files.delete_file(file, &mut *self.archive.disk)
    }
}
