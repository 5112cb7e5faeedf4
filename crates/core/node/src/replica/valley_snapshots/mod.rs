//! *Valley snapshots*: the certified state of all logs of a valley, from which a charger starts without the earlier
//! entries. The node's own file `snapshot` is another thing. See `journal/decisions/charger/snapshots-and-pruning.md`.
//!
//! The newest certified one that a node holds is the valley's *base*. Every replay that would need a missing entry or
//! record starts there.

mod builder;
mod catalog;
mod coverage;
mod format;
mod installation;
mod jobs;
mod live_records;
mod proposals;
mod start_policy;
mod transport;

use cowbridge_ledger::{LogState, Transfer};
use cowbridge_protocol::{ChargerId, Checkpoint, EntryId, RecordNumber, SnapshotDescriptor, ValleyIndex};
use cowbridge_storage::StorageError;

pub use self::catalog::VALLEY_SNAPSHOT_FILE;
use self::catalog::{Catalog, ValleyCatalog};
pub(super) use self::coverage::{collect_runs, subtract_records};
use self::format::{LogExports, SnapshotReader};
pub(crate) use self::installation::Installation;
use self::jobs::Job;
pub(crate) use self::jobs::SnapshotStep;
pub use self::proposals::SNAPSHOT_INTERVAL_ROUNDS;
pub use self::start_policy::DEFAULT_MIN_SKIPPED_ENTRY_COUNT;
use self::start_policy::StartPolicy;
use super::{Notice, NoticeKind, Notices};
use crate::{Replica, ValleyState};

#[derive(Default)]
pub(super) struct ValleySnapshots {
    catalog: Catalog,
    job: Option<Job>,
    start_policy: StartPolicy,
}

impl Replica {
    pub(crate) fn load_valley_snapshots(&mut self) -> Result<(), StorageError> {
        self.valley_snapshots.catalog = Catalog::load(self.get_data_disk(), &self.store_cipher)?;
        Ok(())
    }

    pub(crate) fn save_valley_snapshots(&mut self) -> Result<(), StorageError> {
        self.valley_snapshots.catalog.save_changes(&mut *self.archive.disk, &self.store_cipher)
    }

    /// Takes a `checkpoint` that is certified here. The office keeps every entry, and so needs no snapshot.
    pub(crate) fn note_certified_snapshot(&mut self, checkpoint: &Checkpoint) {
        if let Some(descriptor) = SnapshotDescriptor::from_checkpoint(checkpoint).filter(|_| self.own_log.is_some()) {
            self.valley_snapshots.catalog.insert_certified(&checkpoint.valley, descriptor, &*self.archive.disk);
        }
    }

    /// Returns the newest certified snapshot of `valley`, whether the node holds it or not.
    pub fn find_certified_snapshot(&self, valley: ValleyIndex) -> Option<&SnapshotDescriptor> {
        self.find_catalog(valley)?.get_newest()
    }

    /// Returns the newest certified snapshot of `valley` of which the node holds all that it needs.
    pub fn find_base_snapshot(&self, valley: ValleyIndex) -> Option<&SnapshotDescriptor> {
        Some(self.find_catalog(valley)?.find_base(self.needs_records(valley))?.0)
    }

    pub(crate) fn measure_valley_snapshots(&self) -> u64 {
        let stored = self.valley_snapshots.catalog.list_valleys().flat_map(|(_, valley)| valley.list_stored());
        stored.map(|(_, file)| file.measure_bytes()).sum()
    }

    /// Makes the next steps check that the node has each record of its bases, after it has lost or pruned some.
    pub(super) fn reinstall_snapshot_records(&mut self) {
        self.valley_snapshots.catalog.list_valleys_mut().for_each(|valley| valley.installed_round = None);
    }

    fn get_valley_name(&self, valley: ValleyIndex) -> &str {
        &self.directory.get_valleys().get_valley(valley).name
    }

    fn find_catalog(&self, valley: ValleyIndex) -> Option<&ValleyCatalog> {
        self.valley_snapshots.catalog.get_valley(self.get_valley_name(valley))
    }

    fn open_catalog(&mut self, valley: ValleyIndex) -> &mut ValleyCatalog {
        let name = &self.directory.get_valleys().get_valley(valley).name;
        self.valley_snapshots.catalog.open_valley(name, &*self.archive.disk)
    }

    fn list_catalogs(&self) -> impl Iterator<Item = (ValleyIndex, &ValleyCatalog)> {
        let catalogs = self.valley_snapshots.catalog.list_valleys();
        catalogs.filter_map(|(name, catalog)| Some((self.directory.get_valleys().find_named_valley(name)?, catalog)))
    }

    fn needs_records(&self, valley: ValleyIndex) -> bool {
        self.get_valley_target(valley) == ValleyState::Applied
    }

    fn open_base(&self, valley: ValleyIndex) -> Option<SnapshotReader<'_>> {
        let (descriptor, file) = self.find_catalog(valley)?.find_base(self.needs_records(valley))?;
        SnapshotReader::open(self, descriptor, file)
    }

    /// Opens the base of the valley of `log`, if the node holds the entries of `log` that follow it.
    fn open_base_snapshot(&self, log: ChargerId) -> Option<SnapshotReader<'_>> {
        self.open_base(self.directory.get_valleys().find_valley(log)?).filter(|base| {
            let start = base.descriptor.scope.get_start(log);
            self.get_start_length(log) <= start
                && (start == 0 || base.find_anchor(log, start).is_some_and(|claim| self.holds_claim(log, &claim)))
        })
    }

    /// Like [`Self::open_base_snapshot`]. If `read` gives nothing, the node requests the snapshot from phones.
    fn read_base_snapshot<T>(&self, log: ChargerId, read: impl FnOnce(SnapshotReader) -> Option<T>) -> Option<T> {
        let value = self.open_base_snapshot(log).and_then(read);
        let catalog = self.directory.get_valleys().find_valley(log).and_then(|valley| self.find_catalog(valley));
        catalog.filter(|_| value.is_none()).inspect(|catalog| catalog.is_base_missing.set(true));
        value
    }

    /// Returns the state and the notices of `log` in `base`.
    fn read_log_content(&self, base: &SnapshotReader, log: ChargerId) -> Option<(LogState, Notices)> {
        if base.descriptor.scope.get_start(log) == 0 {
            return Some((LogState::new(log), Notices::default()));
        }
        let (state, exports, mut notices) = (base.read_state(log)?, base.read_exports(log)?, Vec::new());
        for (sequence, Transfer { driver, destination, amount_wh }) in exports.transfers {
            if Some(destination) == self.own_log {
                notices.push(Notice { sequence, driver, kind: NoticeKind::IncomingTransfer { amount_wh } });
            } else if self.is_in_transit(EntryId { log, sequence }, destination) {
                notices.push(Notice { sequence, driver, kind: NoticeKind::ForeignTransfer { destination, amount_wh } });
            }
        }
        for request in exports.requests.into_iter().filter(|it| Some(it.order.value.source) == self.own_log) {
            let (sequence, driver) = (request.sequence, request.order.value.driver);
            notices.push(Notice { sequence, driver, kind: NoticeKind::TransferRequest(request.order.into()) });
        }
        notices.sort_by_key(|notice| notice.sequence);
        Some((state, notices.into()))
    }

    /// Returns the earliest state of log `id` from which the node can replay all later entries, with its notices. While
    /// the node lacks that snapshot it returns the empty state, from which a replay does not get far.
    pub(crate) fn read_replay_start(&self, id: ChargerId) -> (LogState, Notices) {
        let content =
            (!self.has_whole_history(id)).then(|| self.read_base_snapshot(id, |base| self.read_log_content(&base, id)));
        content.flatten().unwrap_or_else(|| (LogState::new(id), Notices::default()))
    }

    /// Returns the earliest state of log `id` from which the node can replay all later entries.
    pub fn find_replay_start(&self, id: ChargerId) -> LogState {
        self.read_replay_start(id).0
    }

    /// Requests the snapshot of a certified valley, if it covers the entry at `sequence` of `log` and the node lacks
    /// that. A transfer list has only the latest transfers.
    pub(super) fn request_earlier_transfers(&self, EntryId { log, sequence }: EntryId) {
        self.request_totals(EntryId { log, sequence });
        let valley = self.directory.get_valleys().find_valley(log);
        let catalog = valley
            .filter(|&it| self.get_valley_target(it) == ValleyState::Certified)
            .and_then(|it| self.find_catalog(it));
        let has_transfers =
            |newest: &SnapshotDescriptor| newest.scope.get_start(log) > sequence.max(self.get_held_length(log));
        if let Some(catalog) = catalog.filter(|catalog| catalog.get_newest().is_some_and(has_transfers)) {
            catalog.is_base_missing.set(true);
        }
    }

    /// Returns the transfer out in the entry `source`, which precedes the start of its log.
    pub(super) fn read_snapshot_transfer(&self, source: EntryId) -> Option<Transfer> {
        self.read_base_snapshot(source.log, |base| base.read_exports(source.log))?.find_transfer(source.sequence)
    }

    /// Returns the start of `log` in its valley's base and the exports before it, if that start exceeds `min_length`. The
    /// node needs no entry of `log` for that.
    fn read_base_exports(&self, log: ChargerId, min_length: u32) -> Option<(u32, LogExports)> {
        let valley = self.directory.get_valleys().find_valley(log)?;
        let start = Some(self.find_base_snapshot(valley)?.scope.get_start(log)).filter(|&start| start > min_length)?;
        Some((start, self.open_base(valley)?.read_exports(log)?))
    }

    /// Like [`Self::read_base_exports`], with only the transfers.
    pub(super) fn read_base_transfers(&self, log: ChargerId, min_length: u32) -> Option<(u32, Vec<(u32, Transfer)>)> {
        self.read_base_exports(log, min_length).map(|(start, exports)| (start, exports.transfers))
    }

    /// Returns the transfer out in the entry `source`, if the base of its valley covers that.
    pub(super) fn find_base_transfer(&self, source: EntryId) -> Option<Transfer> {
        self.read_base_exports(source.log, source.sequence)?.1.find_transfer(source.sequence)
    }

    /// Returns whether the node has taken in some sections of a base's records, and knows nothing of the later ones yet.
    pub(super) fn is_installing_first_records(&self) -> bool {
        let Some(Job::InstallRecords(valley, _, 1..)) = self.valley_snapshots.job else { return false };
        let last_number = self.find_base_snapshot(valley).and_then(|base| base.scope.record_end.checked_sub(1));
        last_number.is_some_and(|number| !self.records.collect_indexed_numbers().contains(&number))
    }

    /// Returns the numbers in one section of the records of the base of `valley`, and whether more sections follow.
    pub(super) fn read_live_records(&self, valley: ValleyIndex, section: usize) -> Option<(Vec<RecordNumber>, bool)> {
        let base = self.open_base(valley)?;
        let records = if base.count_record_sections() == 0 { Vec::new() } else { base.read_records(section)? };
        Some((records.iter().map(|record| record.value.number).collect(), section + 1 < base.count_record_sections()))
    }
}
