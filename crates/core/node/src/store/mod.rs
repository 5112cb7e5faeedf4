//! What makes the node's state durable: the rollback guard in the secure directory, and the snapshot and the journal in the
//! data directory.

mod check;
mod cited_records;
mod compaction;
mod detached_segments;
mod disk_budget;
mod guard_files;
mod journal;
mod journal_salvage;
mod key_guard;
mod own_guard;
mod revocation_guard;
mod snapshot;
mod store_version;
mod successor_guard;
mod vote_guard;
mod vote_guard_file;

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Evidence, Hash};
use cowbridge_storage::Disk;

pub use self::check::{StoreCheck, StoreCheckError};
pub use self::compaction::compute_max_journal_bytes;
use self::detached_segments::DetachedSegments;
pub use self::disk_budget::DEFAULT_DISK_BUDGET_BYTES;
use self::disk_budget::DiskBudget;
use self::guard_files::{BlockGuard, GuardFile, OwnGuard};
pub use self::guard_files::{load_identity, provision_identity};
use self::journal::StoreJournal;
pub use self::journal::{JOURNAL_FILE, WRITE_ONLY_FILES};
pub(crate) use self::own_guard::HaltCause;
use self::revocation_guard::Revocations;
pub use self::snapshot::SNAPSHOT_FILE;
pub(crate) use self::successor_guard::LogChange;
use self::successor_guard::SuccessorGuard;
pub(crate) use self::vote_guard::StatementPermit;
use self::vote_guard_file::VoteGuard;
use crate::{NodeError, Replica, Unavailable};

const TYPICAL_GUARDED_BALLOT_BYTES: u64 = 19;
const FLASH_PAGE_BYTES: u64 = 4_096;
const MAX_COMMIT_DELAY_S: u64 = 20 * 60;

/// The checked evidence against each convicted charger.
pub(crate) type Convictions = BTreeMap<ChargerId, Arc<Evidence>>;

/// Counters since the node was opened.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Statistics {
    pub contact_count: u64,
    /// Wire bytes of the segments, records and statements that were new.
    pub learned_segment_bytes: u64,
    pub learned_record_bytes: u64,
    pub learned_statement_bytes: u64,
    pub written_bytes: u64,
}

impl Statistics {
    pub fn sum_learned_bytes(&self) -> u64 {
        self.learned_segment_bytes + self.learned_record_bytes + self.learned_statement_bytes
    }
}

pub(crate) struct Store {
    network: Hash,
    pub secure_disk: Box<dyn Disk>,
    successor_guard: SuccessorGuard,
    own_guard: OwnGuard,
    is_own_guard_dirty: bool,
    block_guard: BlockGuard,
    is_block_guard_dirty: bool,
    /// Since the start, the pending own blocks up to this length have been journaled a second time.
    copied_own_length: u32,
    vote_guard: VoteGuard,
    is_vote_guard_dirty: bool,
    /// `None` at the office.
    revocations: Option<Revocations>,
    journal: StoreJournal,
    detached_segments: DetachedSegments,
    disk_budget: DiskBudget,
    is_compaction_deferred: bool,
    has_failed: bool,
    /// The time of the last commit, and the bytes learned until then.
    last_commit: Option<(i64, u64)>,
    /// Only the learned bytes are counted here.
    statistics: Statistics,
}

impl Store {
    /// Loads the guard. [`Self::load_data`] must follow.
    pub fn open(network: Hash, secure_disk: Box<dyn Disk>) -> Result<Self, NodeError> {
        let successor_guard = SuccessorGuard::load(&*secure_disk)?;
        let successor_log = successor_guard.find_successor_log();
        Ok(Self {
            network,
            successor_guard,
            own_guard: OwnGuard::load(&*secure_disk, successor_log)?,
            is_own_guard_dirty: false,
            block_guard: BlockGuard::load(&*secure_disk, successor_log)?,
            is_block_guard_dirty: false,
            copied_own_length: 0,
            vote_guard: VoteGuard::load(&*secure_disk)?,
            is_vote_guard_dirty: false,
            secure_disk,
            revocations: None,
            journal: StoreJournal::default(),
            detached_segments: DetachedSegments::default(),
            disk_budget: DiskBudget::default(),
            is_compaction_deferred: false,
            has_failed: false,
            last_commit: None,
            statistics: Statistics::default(),
        })
    }

    pub fn get_statistics(&self, replica: &Replica) -> Statistics {
        let written_bytes = replica.get_data_disk().get_written_bytes() + self.secure_disk.get_written_bytes();
        Statistics { written_bytes, ..self.statistics }
    }

    /// Statements are not stored, but they make a commit due like everything else.
    pub fn count_learned_statement(&mut self, byte_count: usize) {
        self.statistics.learned_statement_bytes += byte_count as u64;
    }

    pub fn count_uncommitted_bytes(&self) -> u64 {
        self.statistics.sum_learned_bytes() - self.last_commit.map_or(0, |(_, learned_bytes)| learned_bytes)
    }

    pub fn has_committed(&self) -> bool {
        self.last_commit.is_some()
    }

    /// Returns false if the node has just committed, and has learned less since than the guard would take to rewrite. At a
    /// busy charger the guard would otherwise be most of what wears the flash.
    pub fn is_commit_due(&self, log_count: u32, time: i64) -> bool {
        let guard_bytes = u64::from(log_count) * TYPICAL_GUARDED_BALLOT_BYTES;
        guard_bytes <= FLASH_PAGE_BYTES.max(self.count_uncommitted_bytes())
            || self.last_commit.is_none_or(|(commit_time, _)| time.abs_diff(commit_time) >= MAX_COMMIT_DELAY_S)
    }

    pub fn begin_commit(&mut self, time: i64) -> Result<(), Unavailable> {
        self.require_storage()?;
        self.last_commit = Some((time, self.statistics.sum_learned_bytes()));
        Ok(())
    }

    pub fn require_storage(&self) -> Result<(), Unavailable> {
        if self.has_failed { Err(Unavailable::StorageFailed) } else { Ok(()) }
    }

    /// Runs `write`, and takes the node out of service if it fails: after a failed fsync nothing is known about the
    /// file.
    pub fn write_durably(&mut self, write: impl FnOnce(&mut Self) -> Result<(), NodeError>) -> Result<(), NodeError> {
        self.require_storage()?;
        write(self).inspect_err(|error| {
            tracing::error!(%error, "storage failed; refusing all contacts until restarted");
            self.has_failed = true;
        })
    }

    /// The guard goes first: a log on disk that is ahead of the guard would look like another machine's signature.
    pub fn persist_own_log(&mut self, replica: &mut Replica) -> Result<(), NodeError> {
        self.write_durably(|store| {
            store.write_own_guard()?;
            store.write_revocation_guard(replica)?;
            store.write_journal(replica)
        })
    }

    /// Returns the secure directory, and the names of its registers.
    #[cfg(feature = "tamper")]
    pub fn expose_secure_disk(&self) -> (&dyn Disk, [&str; 7]) {
        (
            &*self.secure_disk,
            [
                crate::Identity::FILE,
                guard_files::BLOCK_GUARD_FILE,
                guard_files::OWN_GUARD_FILE,
                VoteGuard::FILE,
                crate::replica::KeyGuard::FILE,
                crate::checkpoints::CERTIFICATE_GUARD_FILES[0],
                crate::checkpoints::CERTIFICATE_GUARD_FILES[1],
            ],
        )
    }
}
