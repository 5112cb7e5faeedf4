//! When a charger starts from a snapshot instead of waiting for the entries before it. It never gets those afterwards, so
//! it skips them only if its windows or its disk cannot hold the history, or if they do not arrive.

use cowbridge_protocol::{ChargerId, ROUND_MINUTES, SnapshotDescriptor};

use crate::Replica;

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
    /// The entries that the node has yet to process.
    missing_count: u64,
    /// Those, and the ones that it has skipped or pruned.
    absent_count: u64,
    /// When `missing_count` has last changed, and the contacts since.
    progress_round: u32,
    idle_contact_count: u32,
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
    fn record_contact(&mut self, missing_count: u64, skipped_count: u64, round: u32) {
        if std::mem::replace(&mut self.missing_count, missing_count) == missing_count {
            self.idle_contact_count = self.idle_contact_count.saturating_add(1);
        } else {
            (self.progress_round, self.idle_contact_count) = (round, 0);
        }
        self.absent_count = missing_count + skipped_count;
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
        let (mut missing_count, mut skipped_count) = (0, 0);
        for newest in self.list_catalogs().filter_map(|(_, catalog)| catalog.get_newest()) {
            for (log, start, length) in self.list_processed_lengths(newest) {
                missing_count += u64::from(start.saturating_sub(length));
                skipped_count += u64::from(self.get_start_length(log).min(length));
            }
        }
        self.valley_snapshots.start_policy.record_contact(missing_count, skipped_count, round);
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
