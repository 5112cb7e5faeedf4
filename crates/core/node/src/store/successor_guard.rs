//! The part of the rollback guard that says which log the charger writes.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Claim, Record, Segment, SegmentReader};
use cowbridge_storage::{Disk, load_value, save_value};
use serde::{Deserialize, Serialize};

use super::Store;
use super::guard_files::{BlockGuard, OwnGuard};
use crate::{NodeError, Replica};

const FILE: &str = "successor-logs";
const VERSION: u16 = 1;

/// The charger's move from an abandoned log to its successor.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct LogChange {
    /// The abandonment, which enrols `successor`.
    pub record: Arc<Record>,
    pub successor: ChargerId,
    /// The last head that the charger has signed in the abandoned log.
    pub head: Claim,
}

#[derive(Default)]
pub(super) struct SuccessorGuard {
    /// Oldest first.
    changes: Vec<LogChange>,
    /// The guarded segments of the abandoned logs that the data directory has lost, in the order of each log.
    lost_segments: Vec<Segment>,
}

impl SuccessorGuard {
    pub fn load(disk: &dyn Disk) -> Result<Self, NodeError> {
        Ok(Self { changes: load_value(disk, FILE, VERSION)?.unwrap_or_default(), ..Self::default() })
    }

    pub fn find_successor_log(&self) -> Option<ChargerId> {
        self.changes.last().map(|change| change.successor)
    }
}

impl Store {
    pub fn list_log_changes(&self) -> &[LogChange] {
        &self.successor_guard.changes
    }

    pub fn get_own_head(&self) -> Option<Claim> {
        self.own_guard.head
    }

    /// Moves the guard to `change.successor`. The write of [`FILE`] is the atomic step.
    ///
    /// Unless `is_ended`, the abandoned log has no terminal entry, and an earlier release could extend it. So its guard
    /// is halted afterwards.
    pub fn change_own_log(&mut self, change: LogChange, is_ended: bool) -> Result<(), NodeError> {
        self.write_durably(|store| {
            let (disk, guard) = (&mut *store.secure_disk, &mut store.successor_guard);
            let (old_log, new_log) = (guard.find_successor_log(), Some(change.successor));
            let old_guard = std::mem::take(&mut store.own_guard);
            (store.block_guard, store.copied_own_length) = (BlockGuard::default(), 0);
            store.own_guard.save(disk, new_log)?;
            store.block_guard.save(disk, new_log)?;
            guard.changes.push(change);
            save_value(disk, FILE, VERSION, &guard.changes)?;
            if is_ended { Ok(()) } else { OwnGuard { is_halted: true, ..old_guard }.save(disk, old_log) }
        })
    }

    /// Loads the last entries of the abandoned logs. No phone may have taken a terminal entry yet.
    pub fn load_ended_logs(&mut self, replica: &Replica) -> Result<(), NodeError> {
        let (disk, SuccessorGuard { changes, lost_segments }) = (&*self.secure_disk, &mut self.successor_guard);
        let logs = [None].into_iter().chain(changes.iter().map(|change| Some(change.successor)));
        for log in logs.take(changes.len()) {
            for bytes in [BlockGuard::load(disk, log)?.blocks, OwnGuard::load(disk, log)?.tail] {
                let segments = SegmentReader::new(replica.get_directory()).read_stored(&bytes, |_, _| None);
                lost_segments.extend(segments.unwrap_or_default());
            }
        }
        Ok(())
    }

    /// Appends the guarded entries of the abandoned logs, once phones have brought those before them.
    pub(super) fn restore_ended_logs(&mut self, replica: &mut Replica) {
        let mut segments = std::mem::take(&mut self.successor_guard.lost_segments);
        segments.retain(|segment| {
            self.restore_own_segment(segment, replica);
            segment.get_end() > replica.get_held_length(segment.get_log())
        });
        self.successor_guard.lost_segments = segments;
    }
}
