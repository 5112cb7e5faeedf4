//! Which pending entries have been here for days. They may lack a route to their validators.

use std::collections::{BTreeMap, VecDeque};

use cowbridge_protocol::ChargerId;
use cowbridge_storage::{Disk, StorageError, load_or_default, save_value};
use serde::{Deserialize, Serialize};

use crate::Replica;

const CHECKPOINT_FILE: &str = "overdue-checkpoint";
const CHECKPOINT_VERSION: u16 = 1;
const CHECK_INTERVAL_S: u64 = 24 * 3_600;
const OVERDUE_CHECK_COUNT: usize = 3;

/// It is stored, so that restarts do not reset the ages. They count checks rather than time, so that a clock step or a
/// month without visitors is worth one day.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct OverdueCheckpoint {
    /// Per check, newest first: the held length of each log that had pending entries.
    held_lengths: VecDeque<BTreeMap<ChargerId, u32>>,
    check_time: i64,
}

impl OverdueCheckpoint {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        load_or_default(disk, CHECKPOINT_FILE, CHECKPOINT_VERSION)
    }

    /// Notes the pending entries once a day. While there are none, it writes nothing.
    pub fn update_and_save(&mut self, replica: &mut Replica, time: i64) -> Result<(), StorageError> {
        if time.abs_diff(self.check_time) < CHECK_INTERVAL_S {
            return Ok(());
        }
        let pending_logs =
            ChargerId::enumerate(replica.list_logs()).filter(|(_, log)| log.get_held() > log.get_finalized());
        let held_lengths = BTreeMap::from_iter(pending_logs.map(|(id, log)| (id, log.get_held())));
        if held_lengths.is_empty() && self.held_lengths.iter().all(BTreeMap::is_empty) {
            return Ok(());
        }
        self.held_lengths.truncate(OVERDUE_CHECK_COUNT);
        self.held_lengths.push_front(held_lengths);
        self.check_time = time;
        save_value(replica.get_data_disk_mut(), CHECKPOINT_FILE, CHECKPOINT_VERSION, self)
    }

    /// Returns the length of the log `id` that was here three checks before the last one.
    pub fn get_overdue_length(&self, id: ChargerId) -> u32 {
        self.held_lengths.get(OVERDUE_CHECK_COUNT).and_then(|lengths| lengths.get(&id)).copied().unwrap_or(0)
    }
}
