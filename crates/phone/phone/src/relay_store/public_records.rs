//! The public records that the phone has applied. Without an enrolment the wallet takes its credit at that charger for
//! stranded, so they outlive the cache, in two append-only copies.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{Directory, Record, RecordNumber};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{Disk, StorageError, load_value};

use super::ignore_damage;

const FILES: [&str; 2] = ["public-log-0", "public-log-1"];
/// Release 0.4.0 and earlier ones rewrite this register.
const OLD_REGISTER: (&str, u16) = ("public-records", 1);

#[derive(Default)]
pub(super) struct PublicRecordFiles {
    /// In ascending order.
    saved_numbers: Vec<RecordNumber>,
    /// The file lacks some of `saved_numbers`, or may end in an invalid frame.
    needs_rewrite: [bool; FILES.len()],
}

impl PublicRecordFiles {
    /// Returns the records of all files, in ascending order.
    pub fn load_records(&mut self, disk: &dyn Disk) -> Result<Vec<Arc<Record>>, StorageError> {
        let (mut records, mut record_counts) = (BTreeMap::new(), [None; FILES.len()]);
        let index_record = |record: Arc<Record>| (record.value.number, record);
        for (file, record_count) in FILES.into_iter().zip(&mut record_counts) {
            let bytes = disk.read(file).map_err(|error| StorageError::from_io(file, error))?;
            let (frames, valid_size) = read_frames(&bytes);
            let lists = frames.into_iter().map(decode::<Vec<Arc<Record>>>).collect::<Result<Vec<_>, _>>();
            let is_intact = valid_size == bytes.len() && lists.is_ok();
            let listed = BTreeMap::from_iter(lists.into_iter().flatten().flatten().map(index_record));
            *record_count = is_intact.then_some(listed.len());
            records.extend(listed);
        }
        self.saved_numbers = records.keys().copied().collect();
        self.needs_rewrite = record_counts.map(|count| count != Some(records.len()));
        let old_records = load_value::<Vec<Arc<Record>>>(disk, OLD_REGISTER.0, OLD_REGISTER.1);
        ignore_damage(old_records.map(|old| records.extend(old.into_iter().flatten().map(index_record))))?;
        Ok(records.into_values().collect())
    }

    /// Makes the public records of `directory` durable.
    pub fn save_records(&mut self, directory: &Directory, disk: &mut dyn Disk) -> Result<(), StorageError> {
        let is_new = |record: &&Arc<Record>| self.saved_numbers.binary_search(&record.value.number).is_err();
        let new_records = Vec::from_iter(directory.list_public_records().filter(is_new));
        for (file, needs_rewrite) in FILES.into_iter().zip(&mut self.needs_rewrite) {
            // A failed write leaves the flag set. A record that the next save appends again does no harm.
            let result = match std::mem::replace(needs_rewrite, true) {
                true => disk.replace(file, &encode_frame(&encode(&Vec::from_iter(directory.list_public_records())))),
                false if new_records.is_empty() => Ok(()),
                false => disk.append(file, &encode_frame(&encode(&new_records))).and_then(|_| disk.sync(file)),
            };
            result.map_err(|error| StorageError::from_io(file, error))?;
            *needs_rewrite = false;
        }
        if !new_records.is_empty() {
            self.saved_numbers = directory.list_public_records().map(|record| record.value.number).collect();
        }
        Ok(())
    }
}
