//! The append-only file of final blocks and of records. Memory holds eight bytes for each.

use std::cell::RefCell;

use cowbridge_protocol::{ChargerId, RecordNumber};
use cowbridge_storage::frames::{decode_frame, encode_frame};
use cowbridge_storage::{Disk, StorageError};
use serde::{Deserialize, Serialize};

pub(crate) const ARCHIVE_FILE: &str = "archive";

/// Offset and length of a frame. The default names nothing.
#[derive(Clone, Copy, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Location(u64);

impl Location {
    const LENGTH_BITS: u32 = 20;

    pub fn get_byte_count(self) -> usize {
        (self.0 % (1 << Self::LENGTH_BITS)) as usize
    }
}

/// What a frame that cannot be read held. The node forgets it, and phones bring it again.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Damage {
    Log(ChargerId),
    Record(RecordNumber),
}

pub(crate) struct Archive {
    /// The data directory.
    pub disk: Box<dyn Disk>,
    pub damage: RefCell<std::collections::BTreeSet<Damage>>,
}

impl Archive {
    pub fn read<T>(&self, location: Location, item: Damage, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let frame = self.disk.read_at(ARCHIVE_FILE, location.0 >> Location::LENGTH_BITS, location.get_byte_count());
        let value = frame.ok().and_then(|frame| decode(decode_frame(&frame).ok()?.0));
        if value.is_none() {
            self.damage.borrow_mut().insert(item);
        }
        value
    }

    /// Appends `payloads` with one write and one sync.
    pub fn append(&mut self, payloads: impl Iterator<Item = Vec<u8>>) -> Result<Vec<Location>, StorageError> {
        let name_file = |error| StorageError::from_io(ARCHIVE_FILE, error);
        let offset = self.disk.get_size(ARCHIVE_FILE).map_err(name_file)?;
        let (mut bytes, mut locations) = (Vec::new(), Vec::new());
        for payload in payloads {
            let frame = encode_frame(&payload);
            assert!(frame.len() < 1 << Location::LENGTH_BITS, "blocks and records are smaller than a message");
            locations.push(Location((offset + bytes.len() as u64) << Location::LENGTH_BITS | frame.len() as u64));
            bytes.extend(frame);
        }
        if !bytes.is_empty() {
            self.disk.append(ARCHIVE_FILE, &bytes).and_then(|_| self.disk.sync(ARCHIVE_FILE)).map_err(name_file)?;
        }
        Ok(locations)
    }
}
