//! Decides when the archive continues in a new file, and when its oldest files are emptied.

use cowbridge_protocol::LedgerFormat;
use cowbridge_storage::StorageError;

use super::Store;
use super::compaction::Compaction;
use crate::Replica;
use crate::replica::{ArchiveCleaner, FileIndex, PruningLimits};

/// For the whole data directory. It is half of the flash of a small board.
pub const DEFAULT_DISK_BUDGET_BYTES: u64 = 2_000_000_000;
/// An archive file has this fraction of the budget.
const FILES_PER_BUDGET: u64 = 16;
/// The rest of the budget is for the copies that a pass makes, for releases, and for installed builds.
const USABLE_FILE_COUNT: u64 = 13;

pub(super) struct DiskBudget {
    max_bytes: u64,
    free_bytes: u64,
    /// The size of the archive before the pass that is running.
    archive_bytes_before_pass: u64,
    /// After a pass that has freed little, the next one waits until the archive has this size.
    min_archive_bytes: u64,
    /// The files that a pass has emptied. The next snapshot is the first that does not refer to them.
    pub obsolete_files: Vec<FileIndex>,
}

impl Default for DiskBudget {
    fn default() -> Self {
        Self {
            max_bytes: DEFAULT_DISK_BUDGET_BYTES,
            free_bytes: u64::MAX,
            archive_bytes_before_pass: 0,
            min_archive_bytes: 0,
            obsolete_files: Vec::new(),
        }
    }
}

/// The office keeps everything, in one file. Release 0.4.0, to which a charger may still fall back, reads only that one.
fn has_budget(replica: &Replica) -> bool {
    replica.get_own_log().is_some() && replica.get_directory().can_write_format(LedgerFormat::VERSION_4)
}

impl Store {
    pub fn set_disk_budget_bytes(&mut self, byte_count: u64) {
        self.disk_budget.max_bytes = byte_count;
    }

    pub fn set_free_disk_bytes(&mut self, byte_count: u64) {
        self.disk_budget.free_bytes = byte_count;
    }

    /// The journal cannot be pruned, so it must leave most of a small budget to the archive.
    pub(super) fn get_journal_budget_bytes(&self) -> u64 {
        self.disk_budget.max_bytes / 4
    }

    fn get_max_file_bytes(&self) -> u64 {
        self.disk_budget.max_bytes / FILES_PER_BUDGET
    }

    /// Continues the archive in a new file once the current one is full.
    pub(super) fn rotate_archive(&mut self, replica: &mut Replica) -> Result<(), StorageError> {
        let is_full = has_budget(replica) && replica.measure_current_archive_file() >= self.get_max_file_bytes();
        if is_full { replica.begin_archive_file() } else { Ok(()) }
    }

    /// Returns the files to empty, if the data directory has reached its budget and no compaction is running.
    pub fn select_obsolete_files(&self, replica: &Replica) -> Option<Vec<FileIndex>> {
        (has_budget(replica) && self.journal.compaction.is_none() && !self.journal.is_snapshot_due).then_some(())?;
        // Two snapshots exist while the next one is written.
        let used_bytes = self.measure_data_bytes(replica) + self.journal.snapshot_bytes;
        (used_bytes > USABLE_FILE_COUNT * self.get_max_file_bytes()).then_some(())?;
        (replica.measure_archive() >= self.disk_budget.min_archive_bytes).then_some(())?;
        let (mut files, mut byte_count) = (Vec::new(), 0);
        for (index, file_bytes) in replica.list_closed_archive_files() {
            if byte_count < self.get_max_file_bytes() {
                files.push(index);
                byte_count += file_bytes;
            }
        }
        // A write that fails would stop the sales.
        (!files.is_empty() && 2 * byte_count <= self.disk_budget.free_bytes).then_some(files)
    }

    pub fn schedule_cleaning(&mut self, files: Vec<FileIndex>, limits: PruningLimits, replica: &Replica) {
        self.disk_budget.archive_bytes_before_pass = replica.measure_archive();
        self.journal.compaction = Some(Compaction::CleanArchive(ArchiveCleaner::new(files, limits).into()));
    }

    /// Call it once a snapshot is durable.
    pub(super) fn delete_obsolete_files(&mut self, replica: &mut Replica) -> Result<(), StorageError> {
        if self.disk_budget.obsolete_files.is_empty() {
            return Ok(());
        }
        self.disk_budget.obsolete_files.drain(..).try_for_each(|index| replica.delete_archive_file(index))?;
        // Where nothing can be pruned, each byte that arrives thus causes at most one byte of copies.
        let (archive_bytes, max_file_bytes) = (replica.measure_archive(), self.get_max_file_bytes());
        let has_freed_space = archive_bytes + max_file_bytes / 4 <= self.disk_budget.archive_bytes_before_pass;
        self.disk_budget.min_archive_bytes = if has_freed_space { 0 } else { archive_bytes + max_file_bytes };
        Ok(())
    }
}
