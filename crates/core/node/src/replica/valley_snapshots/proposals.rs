//! Which snapshot a checkpoint commits to.
//!
//! Every checkpoint repeats its valley's newest certified snapshot, so any certificate tells a new charger where to start.
//! Validators build the next one ahead, because a proposer has only its own round.

use cowbridge_protocol::{
    ChargerId, Checkpoint, Commitment, RecordNumber, SnapshotDescriptor, SnapshotScope, ValleyIndex,
};

use super::builder::digest_records;
use super::catalog::is_superseded;
use super::coverage::subtract_records;
use crate::{Replica, Verdict};

/// Five weeks.
pub const SNAPSHOT_INTERVAL_ROUNDS: u32 = 70;
/// A snapshot that is dated this far ahead is *misdated*: wrong clocks have certified it. The next one is due at once.
pub(super) const MIN_MISDATING_ROUNDS: u32 = 2 * SNAPSHOT_INTERVAL_ROUNDS;
/// Validators that hold other records than the proposer cannot sign a new snapshot. That must not cost every round.
pub(super) const PROPOSAL_INTERVAL_ROUNDS: u32 = 4;
/// What a new charger would otherwise fetch.
const ENTRY_BYTES: u64 = 8;
const RECORD_BYTES: u64 = 64;
/// A snapshot is not worth its bytes until those since the last one make up this fraction of them.
const MIN_CHANGE_DIVISOR: u64 = 4;

pub(super) fn count_entries(scope: &SnapshotScope) -> u64 {
    scope.lengths.iter().map(|&(_, length)| u64::from(length)).sum()
}

fn is_misdated(snapshot: &SnapshotDescriptor, current_round: u32) -> bool {
    snapshot.scope.round.saturating_sub(current_round) >= MIN_MISDATING_ROUNDS
}

/// Returns whether a snapshot of `round` may follow `previous` in `current_round`.
fn is_interval_over(previous: Option<&SnapshotDescriptor>, round: u32, current_round: u32) -> bool {
    round.saturating_sub(previous.map_or(0, |previous| previous.scope.round)) >= SNAPSHOT_INTERVAL_ROUNDS
        || previous.is_some_and(|previous| is_misdated(previous, current_round))
}

impl Replica {
    /// Returns the scope of the next snapshot of `valley`, if one is due in `round`.
    pub(super) fn draft_snapshot_scope(&self, valley: ValleyIndex, round: u32) -> Option<SnapshotScope> {
        let previous = self.find_certified_snapshot(valley);
        is_interval_over(previous, round, round).then_some(())?;
        let logs = self.directory.get_valleys().get_valley(valley).logs.iter();
        let get_length = |log: ChargerId| self.get_log(log).get_confirmed().min(self.get_applied_length(log));
        let mut lengths = Vec::from_iter(logs.map(|&log| (log, get_length(log))).filter(|&(_, length)| length > 0));
        lengths.sort_unstable();
        let previous_end = previous.map_or(0, |previous| previous.scope.record_end);
        let record_end =
            self.find_settled_record_end(previous.map_or_else(|| self.find_selected_record_end(), |_| previous_end));
        let records = self.collect_buildable_records(valley, record_end);
        // It waits for the sparse records that it has requested again.
        subtract_records(&self.records.sparse, &records)
            .first()
            .is_none_or(|run| run.start >= record_end)
            .then_some(())?;
        let is_first_complete = self.is_complete_coverage(&records) && !self.has_complete_snapshot(valley);
        let scope = SnapshotScope { round, lengths, record_end, records_digest: digest_records(&records) };
        let is_worthwhile = previous.map_or(!scope.lengths.is_empty(), |previous| {
            let new_runs = records.iter().map(|run| run.end.saturating_sub(run.start.max(previous_end)));
            let new_bytes = count_entries(&scope).saturating_sub(count_entries(&previous.scope)) * ENTRY_BYTES
                + new_runs.sum::<RecordNumber>() * RECORD_BYTES;
            // No checkpoint can name a misdated snapshot, so no new charger can start from it.
            (new_bytes * MIN_CHANGE_DIVISOR >= previous.file.size.into()
                || is_misdated(previous, round)
                || is_first_complete)
                && previous.scope.lengths.iter().all(|&(log, length)| length <= scope.get_length(log))
        });
        is_worthwhile.then_some(scope)
    }

    /// Returns the number up to which other valleys' snapshots have selected the records that the node has kept. A first
    /// snapshot that ends earlier would need the keys and the watermark that those have dropped.
    fn find_selected_record_end(&self) -> RecordNumber {
        let valleys =
            self.list_catalogs().filter(|&(valley, _)| self.has_sparse_records() && self.needs_records(valley));
        valleys.filter_map(|(valley, _)| Some(self.find_base_snapshot(valley)?.scope.record_end)).max().unwrap_or(0)
    }

    /// Returns the snapshot's commitment for the draft `checkpoint`.
    pub(crate) fn propose_snapshot(&self, checkpoint: &Checkpoint) -> Option<Commitment> {
        let catalog = self.valley_snapshots.catalog.get_valley(&checkpoint.valley)?;
        let next = catalog.find_uncertified().filter(|next| {
            checkpoint.round.is_multiple_of(PROPOSAL_INTERVAL_ROUNDS)
                && is_interval_over(catalog.get_newest(), next.scope.round, checkpoint.round)
        });
        next.into_iter().chain(catalog.get_newest()).find_map(|descriptor| descriptor.to_commitment(checkpoint))
    }

    /// Returns whether the node may sign the snapshot of `checkpoint`, whose heads are final here. It signs one that is
    /// certified already, or that it has built itself; a later background step builds it.
    pub(crate) fn check_snapshot(&self, checkpoint: &Checkpoint) -> Verdict {
        let Some(descriptor) = SnapshotDescriptor::from_checkpoint(checkpoint) else { return Verdict::Refused };
        let Some(catalog) = self.valley_snapshots.catalog.get_valley(&checkpoint.valley) else {
            return Verdict::Pending;
        };
        if catalog.list_certified().iter().chain(catalog.find_uncertified()).any(|known| *known == descriptor) {
            return Verdict::Valid;
        }
        // The newest one may have been certified at the same time as this one. A lying proposer thus at most doubles the rate.
        let previous = catalog.list_certified().iter().nth_back(1);
        let is_due = is_interval_over(previous, descriptor.scope.round, checkpoint.round)
            && catalog.get_newest().is_none_or(|newest| {
                (newest.scope.round < descriptor.scope.round || is_misdated(newest, checkpoint.round))
                    && newest.scope.record_end <= descriptor.scope.record_end
                    && is_superseded(newest, &descriptor)
            });
        if is_due {
            catalog.proposed.replace(Some(descriptor));
        }
        Verdict::Pending
    }
}
