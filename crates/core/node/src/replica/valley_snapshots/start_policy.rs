//! When a charger starts from a snapshot instead of waiting for the entries before it. It never gets those afterwards, so
//! it skips them only if its windows or its disk cannot hold the history, or if they do not arrive.

use cowbridge_protocol::{ChargerId, ROUND_MINUTES, SnapshotDescriptor};

use crate::{Replica, ValleyState};

/// They fill about 32 windows of 2 MB, and are ten weeks of the full region.
pub const DEFAULT_MIN_SKIPPED_ENTRY_COUNT: u64 = 8_000_000;
/// Of the disk budget. An entry takes 35 bytes with its share of the records and the evicted accounts, and a small budget
/// goes mostly to the journal and the snapshots.
const DISK_BYTES_PER_ENTRY: u64 = 128;
/// Phones no longer carry the entries and records of a snapshot that is this old.
pub(super) const STALE_AGE_ROUNDS: u32 = 14 * 24 * 60 / ROUND_MINUTES;
/// Old entries have *stalled* once none has arrived in this many contacts, and in this many rounds.
const STALL_CONTACT_COUNT: u32 = 16;
const STALL_ROUND_COUNT: u32 = 4 * 24 * 60 / ROUND_MINUTES;

/// It is in memory only. The counts are of all valleys' newest snapshots, at the start of the latest contact.
pub(super) struct StartPolicy {
    min_skipped_entry_count: u64,
    disk_entry_count: u64,
    /// The entries that the node has yet to process, without those of certified valleys. Their arrival is no progress.
    missing_count: u64,
    /// The missing entries of all valleys, and the ones that the node has skipped or pruned.
    absent_count: u64,
    /// When `missing_count` has last fallen or been 0, and the contacts since.
    progress_round: u32,
    idle_contact_count: u32,
}

/// The entries of one valley's newest snapshot that the node lacks.
struct ValleyCounts {
    target: ValleyState,
    missing_count: u64,
    skipped_count: u64,
}

impl Default for StartPolicy {
    fn default() -> Self {
        Self {
            min_skipped_entry_count: DEFAULT_MIN_SKIPPED_ENTRY_COUNT,
            disk_entry_count: u64::MAX,
            missing_count: 0,
            absent_count: 0,
            progress_round: 0,
            idle_contact_count: 0,
        }
    }
}

impl StartPolicy {
    fn record_contact(&mut self, valleys: &[ValleyCounts], round: u32) {
        let followed = valleys.iter().filter(|it| it.target != ValleyState::Certified);
        let missing_count = followed.map(|it| it.missing_count).sum();
        // A later snapshot raises the count, although nothing has arrived.
        if (1..=missing_count).contains(&std::mem::replace(&mut self.missing_count, missing_count)) {
            self.idle_contact_count = self.idle_contact_count.saturating_add(1);
        } else {
            (self.progress_round, self.idle_contact_count) = (round, 0);
        }
        self.absent_count = valleys.iter().map(|it| it.missing_count + it.skipped_count).sum();
    }

    fn is_too_many(&self, entry_count: u64) -> bool {
        entry_count >= self.min_skipped_entry_count.min(self.disk_entry_count)
    }

    fn has_stalled(&self, round: u32) -> bool {
        self.idle_contact_count >= STALL_CONTACT_COUNT && round.abs_diff(self.progress_round) >= STALL_ROUND_COUNT
    }
}

impl Replica {
    pub(crate) fn set_min_skipped_entry_count(&mut self, count: u64) {
        self.valley_snapshots.start_policy.min_skipped_entry_count = count;
    }

    pub(crate) fn set_disk_budget_bytes(&mut self, byte_count: u64) {
        self.valley_snapshots.start_policy.disk_entry_count = byte_count / DISK_BYTES_PER_ENTRY;
    }

    /// Lists each log of `descriptor` with its start there, and with the length that the node has processed.
    fn list_processed_lengths(&self, descriptor: &SnapshotDescriptor) -> impl Iterator<Item = (ChargerId, u32, u32)> {
        let starts = descriptor.scope.list_starts().filter(|&(log, _)| self.has_log(log));
        starts.map(|(log, start)| (log, start, self.get_log(log).get_content().get_prefix().get_length()))
    }

    /// Returns the entries of `descriptor` that the node has not processed, and whether they are most of its entries.
    fn count_skippable_entries(&self, descriptor: &SnapshotDescriptor) -> (u64, bool) {
        let (mut missing_count, mut total_count) = (0, 0);
        for (_, start, length) in self.list_processed_lengths(descriptor) {
            missing_count += u64::from(start.saturating_sub(length));
            total_count += u64::from(start);
        }
        (missing_count, 2 * missing_count > total_count)
    }

    /// Call it at the start of each contact.
    pub(super) fn update_start_policy(&mut self, round: u32) {
        let mut valleys = Vec::new();
        for (valley, catalog) in self.list_catalogs() {
            let (mut missing_count, mut skipped_count) = (0, 0);
            for (log, start, length) in catalog.get_newest().into_iter().flat_map(|it| self.list_processed_lengths(it))
            {
                missing_count += u64::from(start.saturating_sub(length));
                skipped_count += u64::from(self.get_start_length(log).min(length));
            }
            valleys.push(ValleyCounts { target: self.get_valley_target(valley), missing_count, skipped_count });
        }
        self.valley_snapshots.start_policy.record_contact(&valleys, round);
    }

    /// Returns whether the node should start from `descriptor` instead of waiting for the entries before it.
    pub(super) fn is_start_needed(&self, descriptor: &SnapshotDescriptor, round: u32) -> bool {
        let policy = &self.valley_snapshots.start_policy;
        let (missing_count, lacks_most) = self.count_skippable_entries(descriptor);
        let list_lacking_logs = || self.list_processed_lengths(descriptor).filter(|&(_, start, length)| length < start);
        let is_stale = round >= descriptor.scope.round.saturating_add(STALE_AGE_ROUNDS);
        let may_be_pruned = || {
            let watermark = self.read_backup_watermark().unwrap_or_default();
            list_lacking_logs().any(|(log, _, length)| length < watermark.get_length(log))
        };
        missing_count > 0
            && (policy.is_too_many(missing_count)
                || (lacks_most || is_stale) && policy.is_too_many(policy.absent_count)
                || list_lacking_logs().any(|(log, _, length)| length < self.get_start_length(log))
                || policy.has_stalled(round) && may_be_pruned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_arrivals_in_a_followed_or_applied_valley_postpone_a_stall() {
        // The change per contact of the missing entries of an applied valley, and of a certified one.
        for (changes, expected) in [([0, 0], true), ([0, -1], true), ([1, 0], true), ([-1, 0], false)] {
            let mut policy = StartPolicy::default();
            for round in 0..=STALL_CONTACT_COUNT {
                assert!(!policy.has_stalled(round), "changes={changes:?}, round={round}");
                let count_entries = |(target, change): (ValleyState, i64)| {
                    let missing_count = 1_000_u64.strict_add_signed(change * i64::from(round));
                    ValleyCounts { target, missing_count, skipped_count: 0 }
                };
                let valleys = [(ValleyState::Applied, changes[0]), (ValleyState::Certified, changes[1])];
                policy.record_contact(&valleys.map(count_entries), round);
            }
            assert_eq!(policy.has_stalled(STALL_CONTACT_COUNT), expected, "changes={changes:?}");
        }
    }
}
