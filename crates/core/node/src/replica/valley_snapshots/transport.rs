//! Which pieces of snapshots a charger requests from phones, and which it gives them.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, DAY_S, FileDigest, Hash, ReleasePiece, SnapshotDescriptor, ValleyIndex};
use cowbridge_storage::StorageError;
use cowbridge_sync::{MissingPieces, SnapshotRequest};

use super::builder::digest_records;
use super::catalog::ValleyCatalog;
use super::start_policy::STALE_AGE_ROUNDS;
use crate::{Replica, ValleyState};

/// After this many contacts without a piece, a charger takes the earlier entries too: nobody may have the snapshot.
const MAX_WAITING_CONTACT_COUNT: u32 = 16;

impl Replica {
    /// Returns whether the node needs the newest snapshot of `valley`, and cannot build it.
    fn is_download_needed(&self, valley: ValleyIndex, catalog: &ValleyCatalog, round: u32) -> bool {
        let Some(newest @ SnapshotDescriptor { scope, .. }) = catalog.get_newest() else { return false };
        let has_other_records =
            || digest_records(&self.collect_buildable_records(valley, scope.record_end)) != scope.records_digest;
        // Only the snapshot has the valley's live records among the sparse ones.
        let lacks_base = || {
            self.find_base_snapshot(valley).is_none()
                && (self.has_sparse_records() || scope.lengths.iter().any(|&(log, _)| self.get_start_length(log) > 0))
        };
        catalog.is_base_missing.get()
            || self.needs_records(valley) && lacks_base()
            || self.get_valley_target(valley) != ValleyState::Certified && self.is_start_needed(newest, round)
            || self.needs_records(valley)
                && round >= scope.round.saturating_add(STALE_AGE_ROUNDS)
                && (catalog.failed_round.is_some() || has_other_records())
    }

    /// Counts a contact in each valley whose logs wait for a snapshot.
    pub(crate) fn count_waiting_contact(&mut self, time: i64) {
        let round = self.directory.get_roster().compute_round(time);
        self.update_start_policy(round);
        let count_contact = |(valley, catalog): (ValleyIndex, &ValleyCatalog)| {
            let lacking = catalog.get_newest().filter(|&newest| self.find_base_snapshot(valley) != Some(newest));
            let is_waiting = lacking.is_some_and(|newest| self.is_start_needed(newest, round));
            (valley, is_waiting.then(|| catalog.waiting_contact_count.map_or(0, |count| count.saturating_add(1))))
        };
        for (valley, count) in Vec::from_iter(self.list_catalogs().map(count_contact)) {
            self.open_catalog(valley).waiting_contact_count = count;
        }
    }

    /// Lists the other chargers' logs whose next entries a requested snapshot replaces. They would take its bytes.
    pub(crate) fn list_waiting_logs(&self) -> impl Iterator<Item = ChargerId> {
        let catalogs = self.valley_snapshots.catalog.list_valleys().map(|(_, catalog)| catalog);
        let waiting = catalogs.filter(|it| it.waiting_contact_count.is_some_and(|it| it < MAX_WAITING_CONTACT_COUNT));
        let starts = waiting.filter_map(ValleyCatalog::get_newest).flat_map(|newest| newest.scope.list_starts());
        starts
            .filter(|&(log, start)| Some(log) != self.own_log && self.get_held_length(log) < start)
            .map(|(log, _)| log)
    }

    /// Lists first the snapshots that the node needs itself, those of its own valley and of the applied ones ahead.
    pub(crate) fn list_snapshot_requests(&self, may_relay: bool, time: i64) -> Vec<SnapshotRequest> {
        let round = self.directory.get_roster().compute_round(time);
        let own_valley = self.own_log.and_then(|log| self.directory.get_valleys().find_valley(log));
        let describe_request = |(valley, catalog): (ValleyIndex, &ValleyCatalog)| {
            let newest = catalog.get_newest().filter(|&newest| self.find_base_snapshot(valley) != Some(newest))?;
            let relay_days = match catalog.relay_end_time.saturating_sub(time) / DAY_S {
                _ if self.is_download_needed(valley, catalog, round) => SnapshotRequest::MAX_RELAY_DAYS,
                // A node that applies the valley is about to build it.
                days @ 1.. if may_relay && self.get_valley_target(valley) == ValleyState::Followed => {
                    days.min((SnapshotRequest::MAX_RELAY_DAYS - 1).into()) as u8
                }
                _ => return None,
            };
            let (file, needs_records) = (catalog.find_file(newest), self.needs_records(valley));
            let indexes = 0..if needs_records { newest.file.count_pieces() } else { newest.count_log_pieces() };
            let lacking = indexes.filter(|&index| file.is_none_or(|file| !file.has_piece(index)));
            let request =
                SnapshotRequest { missing: MissingPieces::from_indexes(newest.file.root, lacking)?, relay_days };
            Some(((request.is_relayed(), Some(valley) != own_valley, !needs_records), request))
        };
        let mut requests = Vec::from_iter(self.list_catalogs().filter_map(describe_request));
        requests.sort_by_key(|&(priority, _)| priority);
        requests.into_iter().map(|(_, request)| request).collect()
    }

    fn find_certified_root(&self, root: &Hash) -> Option<(ValleyIndex, &ValleyCatalog, &SnapshotDescriptor)> {
        self.valley_snapshots.catalog.list_valleys().find_map(|(name, catalog)| {
            let descriptor = catalog.list_certified().iter().find(|descriptor| descriptor.file.root == *root)?;
            Some((self.directory.get_valleys().find_named_valley(name)?, catalog, descriptor))
        })
    }

    pub(crate) fn find_snapshot_file(&self, root: &Hash) -> Option<FileDigest> {
        self.find_certified_root(root).map(|(_, _, descriptor)| descriptor.file)
    }

    pub(crate) fn read_snapshot_piece(&self, root: &Hash, index: u32) -> Option<Arc<ReleasePiece>> {
        let (_, catalog, descriptor) = self.find_certified_root(root)?;
        catalog.find_file(descriptor)?.read_piece(self.get_data_disk(), descriptor.file, index).map(Arc::new)
    }

    /// Takes what a phone requests for another charger. The valley's validators may be far from both.
    pub(crate) fn note_snapshot_request(&mut self, request: &SnapshotRequest, time: i64) {
        if let Some((valley, ..)) = self.find_certified_root(&request.missing.root) {
            let end_time = &mut self.open_catalog(valley).relay_end_time;
            *end_time = (*end_time).max(time.saturating_add(i64::from(request.relay_days.saturating_sub(1)) * DAY_S));
        }
    }

    /// Stores a verified `piece`, if it is of a valley's newest snapshot.
    pub(crate) fn store_snapshot_piece(&mut self, piece: &ReleasePiece) -> Result<(), StorageError> {
        let newest = self.find_certified_root(&piece.root).filter(|(_, catalog, it)| catalog.get_newest() == Some(it));
        let Some((valley, _, descriptor)) = newest else { return Ok(()) };
        self.write_snapshot_piece(valley, &descriptor.clone(), piece)?;
        self.open_catalog(valley).waiting_contact_count = None;
        Ok(())
    }

    pub(super) fn write_snapshot_piece(
        &mut self,
        valley: ValleyIndex,
        descriptor: &SnapshotDescriptor,
        piece: &ReleasePiece,
    ) -> Result<(), StorageError> {
        let (name, needs_records) = (&self.directory.get_valleys().get_valley(valley).name, self.needs_records(valley));
        self.valley_snapshots.catalog.write_piece((name, descriptor), piece, needs_records, &mut *self.archive.disk)?;
        self.save_valley_snapshots()
    }
}
