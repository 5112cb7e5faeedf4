//! Keeps the signed meter values of the charger's sessions, and gives each payer their own once the session has closed.

use std::collections::BTreeMap;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{DriverId, EntryId};
use cowbridge_storage::frames::{FRAME_OVERHEAD, encode_frame, read_damaged_suffix, read_next_frame, salvage_frames};
use cowbridge_storage::{Disk, StorageError};
use cowbridge_sync::{MAX_METER_VALUE_BATCH_BYTES, MeterValue, MeterValueId};

use crate::Charger;

/// The older one first. Both are sequences of frames.
const FILES: [&str; 2] = ["meter-values-previous", "meter-values"];
const FRAME_VERSION: u16 = 1;
/// About 10,000 sessions.
const DEFAULT_MAX_FILE_BYTES: u64 = 16_000_000;
/// A faulty station must not displace the values of other sessions.
const MAX_SESSION_VALUE_COUNT: usize = 4;
/// A station may report the stop of a session that a timeout has closed.
const MAX_PAYER_COUNT: usize = 256;

struct IndexEntry {
    driver: DriverId,
    payment: EntryId,
    id: MeterValueId,
    offset: u64,
}

pub struct MeterValueStore {
    disk: Box<dyn Disk>,
    max_file_bytes: u64,
    /// Per file, in the order of arrival.
    indexes: [Vec<IndexEntry>; 2],
    /// The recent sessions, by their number in the series of all the charger's logs.
    payers: BTreeMap<u32, (EntryId, DriverId)>,
}

fn decode_payload(payload: &[u8]) -> Option<(DriverId, MeterValue)> {
    let (version, driver, value) = decode::<(u16, _, _)>(payload).ok()?;
    (version == FRAME_VERSION).then_some((driver, value))
}

fn load_index(disk: &dyn Disk, file: &str) -> Result<Vec<IndexEntry>, StorageError> {
    let bytes = read_damaged_suffix(disk, file, 0)?;
    let describe_frame = |payload: &[u8]| {
        let offset = (payload.as_ptr().addr() - bytes.as_ptr().addr() - FRAME_OVERHEAD) as u64;
        let (driver, value) = decode_payload(payload)?;
        Some(IndexEntry { driver, payment: value.payment, id: value.compute_id(), offset })
    };
    Ok(salvage_frames(&bytes).filter_map(describe_frame).collect())
}

impl MeterValueStore {
    /// A damaged value is skipped, and hides no other.
    pub fn open(disk: Box<dyn Disk>) -> Result<Self, StorageError> {
        let indexes = [load_index(&*disk, FILES[0])?, load_index(&*disk, FILES[1])?];
        Ok(Self { disk, max_file_bytes: DEFAULT_MAX_FILE_BYTES, indexes, payers: BTreeMap::new() })
    }

    pub fn set_max_file_bytes(&mut self, byte_count: u64) {
        self.max_file_bytes = byte_count;
    }

    /// Returns every intact value, oldest first.
    pub fn list_values(&self) -> impl Iterator<Item = MeterValue> {
        self.list_entries().filter_map(|(file, entry)| self.read_value(file, entry))
    }

    fn list_entries(&self) -> impl DoubleEndedIterator<Item = (&'static str, &IndexEntry)> {
        FILES.into_iter().zip(&self.indexes).flat_map(|(file, index)| index.iter().map(move |entry| (file, entry)))
    }

    fn read_value(&self, file: &str, entry: &IndexEntry) -> Option<MeterValue> {
        let payload = read_next_frame(&*self.disk, file, &mut { entry.offset }).ok()??;
        decode_payload(&payload).map(|(_, value)| value).filter(|value| value.compute_id() == entry.id)
    }

    fn append_value(&mut self, driver: DriverId, value: &MeterValue) -> Result<(), StorageError> {
        let (id, payment, [previous, current]) = (value.compute_id(), value.payment, FILES);
        let ids = Vec::from_iter(self.list_entries().filter(|(_, it)| it.payment == payment).map(|(_, it)| it.id));
        // The end reading always has room.
        if ids.contains(&id) || ids.len() + usize::from(!value.has_end_reading) >= MAX_SESSION_VALUE_COUNT {
            return Ok(());
        }
        let name_error = |error| StorageError::from_io(current, error);
        if self.disk.get_size(current).map_err(name_error)? >= self.max_file_bytes {
            self.disk.sync(current).and_then(|()| self.disk.rename(current, previous)).map_err(name_error)?;
            self.indexes[0] = std::mem::take(&mut self.indexes[1]);
        }
        let frame = encode_frame(&encode(&(FRAME_VERSION, driver, value)));
        let offset = self.disk.append(current, &frame).map_err(name_error)?;
        self.disk.sync(current).map_err(name_error)?;
        self.indexes[1].push(IndexEntry { driver, payment, id, offset });
        Ok(())
    }
}

impl Charger {
    pub fn set_meter_value_store(&mut self, store: MeterValueStore) {
        self.meter_values = Some(store);
    }

    /// Notes who has paid for the open session at `sequence`, for the values that arrive after its close.
    pub(crate) fn remember_payer(&mut self, sequence: u32) {
        let (Some(store), Ok(state)) = (&mut self.meter_values, self.node.get_own_state()) else { return };
        let session = state.list_open_sessions().iter().find(|session| session.sequence == sequence);
        if let Some(driver) = session.and_then(|session| state.get_driver(session.account)) {
            let payment = EntryId { log: self.id, sequence };
            store.payers.insert(sequence + self.node.count_abandoned_entries(), (payment, driver));
        }
        if store.payers.len() > MAX_PAYER_COUNT {
            store.payers.pop_first();
        }
    }

    /// Durably stores a signed value of a recent session, unless it has that value. `session_number` is the payment's
    /// sequence number plus the entries of the charger's abandoned logs. `create_value` gets the payment. Returns `false` if
    /// the session is unknown, or the value is malformed.
    pub fn store_meter_value(
        &mut self,
        session_number: u32,
        create_value: impl FnOnce(EntryId) -> MeterValue,
    ) -> Result<bool, StorageError> {
        let sequence = session_number.checked_sub(self.node.count_abandoned_entries());
        sequence.into_iter().for_each(|sequence| self.remember_payer(sequence));
        let Some(store) = &mut self.meter_values else { return Ok(false) };
        let find_in_index = || {
            let payment = EntryId { log: self.id, sequence: sequence? };
            store.list_entries().rfind(|(_, entry)| entry.payment == payment).map(|(_, entry)| (payment, entry.driver))
        };
        let Some((payment, driver)) = store.payers.get(&session_number).copied().or_else(find_in_index) else {
            return Ok(false);
        };
        let value = create_value(payment);
        if !value.is_well_formed() {
            return Ok(false);
        }
        store.append_value(driver, &value).map(|()| true)
    }

    /// Returns the values of `driver` that have arrived after `last_id`, or all if that is unknown. They end before the first
    /// one of a running session, so that the phone's next `last_id` skips none.
    pub(crate) fn list_meter_values(
        &self,
        driver: DriverId,
        last_id: Option<MeterValueId>,
        max_bytes: usize,
    ) -> Vec<MeterValue> {
        let Some(store) = &self.meter_values else { return Vec::new() };
        let entries = Vec::from_iter(store.list_entries().filter(|(_, entry)| entry.driver == driver));
        let start = entries.iter().rposition(|(_, entry)| Some(entry.id) == last_id).map_or(0, |index| index + 1);
        let is_running = |payment: EntryId| {
            payment.log == self.id && self.list_open_sessions().any(|session| session.sequence == payment.sequence)
        };
        let closed = entries[start..].iter().take_while(|(_, entry)| !is_running(entry.payment));
        let mut byte_count = 0;
        let has_room = |value: &MeterValue| {
            byte_count += value.count_bytes();
            byte_count <= max_bytes.min(MAX_METER_VALUE_BATCH_BYTES)
        };
        closed.filter_map(|(file, entry)| store.read_value(file, entry)).take_while(has_room).collect()
    }
}
