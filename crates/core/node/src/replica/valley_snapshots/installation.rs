//! Starts logs from their valley's base, and takes in its records.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Record, SnapshotDescriptor, ValleyIndex};

use super::coverage::collect_runs;
use super::format::list_anchor_lengths;
use crate::{Replica, ValleyState};

/// What one step has changed. The journal can express none of it.
pub(crate) enum Installation {
    Records(Vec<Arc<Record>>),
    /// The log has a new start, or a new state. The certificate shows that it has at least `final_length` entries.
    Log {
        id: ChargerId,
        final_length: u32,
        has_new_start: bool,
    },
}

/// The next change to one log.
#[derive(Clone, Copy)]
pub(super) enum LogChange {
    /// Drops the held entries, and continues from this anchor length.
    Restart(u32),
    AdoptState,
}

impl Replica {
    /// Returns the first log that `base` can bring forward.
    pub(super) fn find_log_change(&self, base: &SnapshotDescriptor, round: u32) -> Option<(ChargerId, LogChange)> {
        let is_behind =
            |&(id, start): &(ChargerId, u32)| self.get_prefix(id).is_some_and(|prefix| prefix.get_length() < start);
        let mut logs = base.scope.list_starts().filter(is_behind).peekable();
        logs.peek()?;
        // A base that the node has fetched for its records or for a transfer is no reason to skip entries. Once one log has
        // a start the others follow, although fewer entries are then missing.
        let has_start = || base.scope.lengths.iter().any(|&(id, _)| self.get_start_length(id) > 0);
        let may_restart = self.is_start_needed(base, round) || has_start();
        let watermark = self.read_backup_watermark().unwrap_or_default();
        logs.find_map(|(id, start)| {
            let (first_length, held) = (self.get_start_length(id), self.get_held_length(id));
            if (first_length..=held).contains(&start) {
                return Some((id, LogChange::AdoptState));
            }
            // It drops only what the office has backed up, or the little that has reached a new or emptied charger.
            let may_drop = held <= watermark.get_length(id) || held - first_length <= start / 2;
            let length = list_anchor_lengths(start).into_iter().find(|&length| self.can_start_at(id, length))?;
            (may_restart && self.get_log_target(id) != ValleyState::Certified && may_drop && length > held)
                .then_some((id, LogChange::Restart(length)))
        })
    }

    /// Returns `None` if the base is damaged, or if the held entries lie on another branch.
    pub(super) fn change_log(&mut self, valley: ValleyIndex, id: ChargerId, change: LogChange) -> Option<Installation> {
        let base = self.open_base(valley)?;
        let (start, final_length) = (base.descriptor.scope.get_start(id), base.descriptor.scope.get_length(id));
        let (state_claim, content) = (base.find_anchor(id, start)?, self.read_log_content(&base, id)?);
        match change {
            LogChange::Restart(length) => self.restart_log(id, base.find_anchor(id, length)?)?,
            LogChange::AdoptState => self.holds_claim(id, &state_claim).then_some(())?,
        }
        // After a restart at an earlier anchor, the state waits for the entries up to it.
        if self.holds_claim(id, &state_claim) {
            self.adopt_state(content.0, content.1);
        }
        Some(Installation::Log { id, final_length, has_new_start: matches!(change, LogChange::Restart(_)) })
    }

    /// Takes in the records of one `section` of the base of `valley` that the node lacks. After the last section, it
    /// stops requesting the others that the base covers. Returns them, and whether more sections follow.
    pub(super) fn install_records(&mut self, valley: ValleyIndex, section: usize) -> Option<(Vec<Arc<Record>>, bool)> {
        let base = self.open_base(valley)?;
        let mut records = if base.count_record_sections() == 0 { Vec::new() } else { base.read_records(section)? };
        let has_more = section + 1 < base.count_record_sections();
        let (covered, record_end) = (collect_runs(base.header.covered_records), base.descriptor.scope.record_end);
        records.retain(|record| self.lacks_record(record.value.number));
        // An unreadable record would be in no index. Its key is on its way, and the next round tries again.
        let record_count = records.len();
        self.remove_unreadable_records(&mut records);
        (records.len() == record_count).then_some(())?;
        records.iter().for_each(|record| self.insert_sparse_record(record));
        if !has_more {
            self.open_catalog(valley).uncovered_records = covered.gaps(&(0..record_end)).collect();
            covered.into_iter().for_each(|run| self.waive_records(run));
        }
        Some((records, has_more))
    }
}
