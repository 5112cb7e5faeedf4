//! What a charger may prune. Pruning deletes only what the office holds in two backups and a certified snapshot covers, and
//! nothing of a valley whose history the charger is responsible for.

use cowbridge_protocol::{BackupWatermark, ChargerId, RecordNumber, ValleyIndex};
use cowbridge_sync::RecordSet;

use super::valley_snapshots::is_snapshot_builder;
use crate::replica::PruningLimits;
use crate::{Node, ValleyState};

impl Node {
    /// The charger prunes once its data directory approaches `byte_count`. It exceeds that rather than prune what it must
    /// keep.
    pub fn set_disk_budget_bytes(&mut self, byte_count: u64) {
        self.store.set_disk_budget_bytes(byte_count);
        self.replica.set_disk_budget_bytes(byte_count);
    }

    /// Begins a pass over the archive, if one is due. Returns whether it has.
    pub(super) fn schedule_cleaning(&mut self, time: i64) -> bool {
        let Some(files) = self.store.select_obsolete_files(&self.replica) else { return false };
        let round = self.replica.get_directory().get_roster().compute_round(self.estimate_true_time(time));
        let limits =
            self.replica.read_backup_watermark().map(|watermark| self.compute_pruning_limits(&watermark, round));
        self.store.schedule_cleaning(files, limits.unwrap_or_default(), &self.replica);
        true
    }

    fn compute_pruning_limits(&self, watermark: &BackupWatermark, round: u32) -> PruningLimits {
        let (replica, mut lengths) = (&self.replica, vec![0; self.replica.list_logs().len()]);
        let (valleys, mut applied_valleys) = (replica.get_directory().get_valleys(), Vec::new());
        let backed_up = RecordSet::from_iter(watermark.records.iter().filter(|run| !run.is_empty()).cloned());
        let mut unsaved = replica.get_held_records().iter().flat_map(|run| backed_up.gaps(run));
        let mut record_end = unsaved.next().map_or(RecordNumber::MAX, |run| run.start);
        let mut has_active_base = false;
        for (index, valley) in valleys.list_valleys() {
            // An applied valley replays from its base, and builds the next snapshot from it.
            let is_applied = replica.get_valley_target(index) == ValleyState::Applied;
            let snapshot =
                if is_applied { replica.find_base_snapshot(index) } else { replica.find_certified_snapshot(index) };
            let is_validated = is_applied && is_snapshot_builder(index, &self.consensus, replica, &self.store);
            let requires_complete = is_validated && replica.expects_complete_snapshot(index, round);
            if let Some(end) =
                replica.find_prunable_record_end(index, requires_complete, self.evidence.get_convictions())
            {
                record_end = record_end.min(end);
                has_active_base |= snapshot.is_some();
            }
            applied_valleys.extend(snapshot.filter(|_| is_applied).and(Some(index)));
            let Some(snapshot) = snapshot.filter(|_| !self.must_keep_entries(index)) else { continue };
            let find_limit = |log: ChargerId| {
                watermark.get_length(log).min(snapshot.scope.get_start(log)).min(replica.get_processed_length(log))
            };
            valley.logs.iter().for_each(|&log| lengths[log] = find_limit(log));
        }
        let record_end = if has_active_base { record_end } else { 0 };
        PruningLimits { lengths, record_end, valleys: applied_valleys }
    }

    fn must_keep_entries(&self, valley: ValleyIndex) -> bool {
        let own_valley =
            self.replica.get_own_log().and_then(|log| self.replica.get_directory().get_valleys().find_valley(log));
        own_valley == Some(valley) || self.consensus.is_voting_on(valley, &self.replica, &self.store)
    }
}
