//! What the office keeps in its rollback guard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, DecodeError, DriverId, Record, RecordNumber};
use cowbridge_sync::RecordSet;
use serde::{Deserialize, Serialize};

use crate::Conflict;

/// The guard keeps the last records, up to this size, because one that never left the office cannot be fetched back.
pub(crate) const MAX_TAIL_BYTES: usize = 64 * 1_024;
/// Version 1 has no prefix. It starts with two zeros only if it ends there.
const VERSION_2_PREFIX: [u8; 3] = [0, 0, 2];
/// Version 3 is version 2 followed by [`ChargerGuard`].
const VERSION_3_PREFIX: [u8; 3] = [0, 0, 3];
/// Version 4 is version 3 followed by [`RecordGuard::may_be_rolled_back`] and [`RecordGuard::weakening_times`].
const VERSION_4_PREFIX: [u8; 3] = [0, 0, 4];

/// Differs between a secure directory and a copy of its files.
pub type DirectoryId = [u8; 16];

/// The first record of the latest series that this directory has numbered without an interruption.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct LeaseStart {
    pub number: RecordNumber,
    pub time: i64,
}

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct RecordGuard {
    pub next_number: RecordNumber,
    /// Where the search for an unused driver number starts.
    pub next_driver: DriverId,
    pub lease_start: Option<LeaseStart>,
    /// Ends with the last signed record, whose hash the next one names whatever the data directory holds.
    pub tail: VecDeque<Arc<Record>>,
    /// The records that this directory has signed, restored or accepted.
    pub known: RecordSet,
    /// Records that, according to the lease, another copy of this directory has signed.
    pub signed_elsewhere: RecordSet,
    /// Missing records that the treasurer no longer waits for.
    pub abandoned: RecordSet,
    pub conflict: Option<Conflict>,
    #[serde(skip)]
    pub chargers: ChargerGuard,
    /// The office has once been without both its lease and a mirror. A rollback at that time looks the same.
    #[serde(skip)]
    pub may_be_rolled_back: bool,
    /// Since when each valley's validator set has been weakened, and able to decide a switch.
    #[serde(skip)]
    pub weakening_times: BTreeMap<String, i64>,
}

/// What keeps this directory's decisions on chargers apart from those of its copies.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct ChargerGuard {
    /// A lost record may have enrolled any lower index.
    pub min_index: ChargerId,
    /// The secure directory that has written this guard. `None` in a new guard.
    pub directory_id: Option<DirectoryId>,
    /// The logs without a first plan that this directory, and no other, may start.
    pub startable_logs: BTreeSet<ChargerId>,
    /// Whether no other copy can have issued a key that this directory holds.
    pub knows_all_issues: bool,
}

impl ChargerGuard {
    /// Call it on finding that another copy may have continued from this guard.
    pub fn disown_logs(&mut self) {
        self.startable_logs.clear();
        self.knows_all_issues = false;
    }
}

impl RecordGuard {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if let Some(bytes) = bytes.strip_prefix(&VERSION_4_PREFIX) {
            return decode(bytes).map(|(guard, chargers, may_be_rolled_back, weakening_times)| Self {
                chargers,
                may_be_rolled_back,
                weakening_times,
                ..guard
            });
        }
        if let Some(bytes) = bytes.strip_prefix(&VERSION_3_PREFIX) {
            return decode(bytes).map(|(guard, chargers)| Self { chargers, ..guard });
        }
        if let Some(bytes) = bytes.strip_prefix(&VERSION_2_PREFIX) {
            return decode(bytes);
        }
        let (next_number, tail) = decode(bytes)?;
        let known = RecordSet::from_iter(Some(0..next_number).filter(|numbers| !numbers.is_empty()));
        Ok(Self { next_number, tail, known, ..Self::default() })
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(&(VERSION_4_PREFIX, self, &self.chargers, self.may_be_rolled_back, &self.weakening_times))
    }

    /// Adds the record numbered `next_number`.
    pub fn push_record(&mut self, record: Arc<Record>) {
        self.known.insert(self.next_number..self.next_number + 1);
        self.next_number += 1;
        self.tail.push_back(record);
        let mut tail_bytes: usize = self.tail.iter().map(|record| record.value.measure_stored_bytes()).sum();
        while tail_bytes > MAX_TAIL_BYTES && self.tail.len() > 1 {
            tail_bytes -= self.tail.pop_front().map_or(0, |record| record.value.measure_stored_bytes());
        }
    }
}
