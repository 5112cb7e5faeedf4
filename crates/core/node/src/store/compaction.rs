//! Archiving and snapshots, in steps between which the node can sell.
//!
//! Flash wears by the byte, so everything is written in batches. A snapshot is taken when the journal has grown to a
//! multiple of the last one, which bounds both the bytes written and the time to restart. Final blocks move to the
//! archive more often, which bounds memory; the journal records each move.
//!
//! A snapshot is fuzzy: each group of logs is encoded at its own step. The journal keeps everything since the header
//! was encoded, and replaying it is idempotent, so the two together restore the latest state. Until the last step the
//! previous snapshot and the whole journal stay in place, so a crash only discards the staging file.

use cowbridge_protocol::ChargerId;
use cowbridge_storage::StorageError;

use super::journal::{JOURNAL_FILE, StoreJournal, name_journal};
use super::snapshot::{LOGS_PER_FRAME, SNAPSHOT_FILE, STAGED_SNAPSHOT_FILE, SnapshotCodec};
use super::{Convictions, Store};
use crate::replica::{AccountEvictor, ArchiveCleaner, Archiver};
use crate::{NodeError, Replica};

const MIN_JOURNAL_BYTES: u64 = 256 * 1_024;
/// The journal's records and many of its entries are also in memory, so it must not grow with the snapshot for years.
const MAX_JOURNAL_BYTES: u64 = 28_000_000;
/// Final blocks are archived this many times from one snapshot to the next.
const ARCHIVINGS_PER_SNAPSHOT: u64 = 4;
/// A charger also archives them after this much journal, because their hashes take five times that in memory. The
/// simulator, whose nodes share the hashes, defers no compaction and is exempt.
const MAX_ARCHIVING_INTERVAL_BYTES: u64 = 1_500_000;

/// Returns the size of the journal, without its unreplicated entries, at which the next snapshot is due.
pub fn compute_max_journal_bytes(snapshot_bytes: u64) -> u64 {
    (2 * snapshot_bytes).clamp(MIN_JOURNAL_BYTES, MAX_JOURNAL_BYTES)
}

/// The next step of a compaction.
pub(super) enum Compaction {
    CleanArchive(Box<ArchiveCleaner>),
    EvictAccounts {
        first_log: ChargerId,
    },
    /// Without `is_snapshot`, the compaction ends after the last log.
    ArchiveBlocks {
        first_log: ChargerId,
        is_snapshot: bool,
    },
    ArchiveRecords,
    StageSnapshot(StagedSnapshot),
    InstallSnapshot(StagedSnapshot),
}

pub(super) struct StagedSnapshot {
    codec: SnapshotCodec,
    /// The size of the journal when the header was encoded.
    journal_offset: u64,
    /// The logs that the header counts and that are not yet encoded.
    remaining_logs: std::ops::Range<usize>,
    /// The last frame that was encoded.
    frame: Vec<u8>,
    /// The prefix of `frame` that is in the staging file.
    written_byte_count: usize,
}

fn name_staged_snapshot(error: std::io::Error) -> StorageError {
    StorageError::from_io(STAGED_SNAPSHOT_FILE, error)
}

impl Store {
    /// See [`Node::defer_compaction`](crate::Node::defer_compaction).
    pub fn defer_compaction(&mut self) {
        self.is_compaction_deferred = true;
    }

    pub fn run_compaction_step(
        &mut self,
        replica: &mut Replica,
        convictions: &Convictions,
        max_bytes: usize,
        time: i64,
    ) -> Result<bool, NodeError> {
        self.write_durably(|store| {
            Compactor { store, replica, convictions }.advance_compaction(max_bytes, time)?;
            Ok(store.rotate_archive(replica)?)
        })?;
        Ok(self.journal.compaction.is_some())
    }

    /// Schedules a snapshot or an archiving if either is due, and runs it unless it is deferred.
    pub fn compact_if_due(
        &mut self,
        replica: &mut Replica,
        convictions: &Convictions,
        time: i64,
    ) -> Result<(), NodeError> {
        self.write_durably(|store| Compactor { store, replica, convictions }.schedule_compaction(time))
    }
}

/// Borrows all that a snapshot holds.
struct Compactor<'a> {
    store: &'a mut Store,
    replica: &'a mut Replica,
    convictions: &'a Convictions,
}

impl Compactor<'_> {
    fn schedule_compaction(&mut self, time: i64) -> Result<(), NodeError> {
        let has_evicted = AccountEvictor::new(self.replica).take_urgent_eviction()?;
        if self.store.journal.compaction.is_none() && AccountEvictor::new(self.replica).is_eviction_due() {
            self.store.journal.compaction = Some(Compaction::EvictAccounts { first_log: ChargerId(0) });
        }
        let max_journal_bytes =
            compute_max_journal_bytes(self.store.journal.snapshot_bytes).min(self.store.get_journal_budget_bytes());
        // No snapshot removes the unreplicated entries from the journal, so they must not make one due.
        let is_journal_full = (self.store.journal.journal_bytes.checked_sub(max_journal_bytes))
            .is_some_and(|excess_bytes| excess_bytes >= self.store.measure_unreplicated_entries(self.replica));
        let journal = &mut self.store.journal;
        // Only a snapshot makes such a change durable, so the commit cannot return without one. It supersedes a
        // compaction in progress, whose frames may predate the change.
        let is_forced = std::mem::take(&mut journal.is_snapshot_due) || has_evicted;
        let is_snapshot = is_forced || is_journal_full || journal.is_snapshot_outdated(self.replica);
        let max_interval_bytes =
            if self.store.is_compaction_deferred { MAX_ARCHIVING_INTERVAL_BYTES } else { u64::MAX };
        let interval_bytes = (max_journal_bytes / ARCHIVINGS_PER_SNAPSHOT).min(max_interval_bytes);
        let is_due = is_snapshot || journal.journal_bytes >= journal.archiving_offset + interval_bytes;
        if is_forced || is_due && journal.compaction.is_none() {
            journal.compaction = Some(Compaction::ArchiveBlocks { first_log: ChargerId(0), is_snapshot });
        }
        while self.store.journal.compaction.is_some() && (is_forced || !self.store.is_compaction_deferred) {
            self.advance_compaction(usize::MAX, time)?;
        }
        Ok(())
    }

    fn advance_compaction(&mut self, max_bytes: usize, time: i64) -> Result<(), NodeError> {
        let Some(compaction) = self.store.journal.compaction.take() else { return Ok(()) };
        // The snapshot must not be ahead of the guard, and every offset below must be that of a complete journal.
        self.store.persist_own_log(self.replica)?;
        self.store.journal.compaction = match compaction {
            // A log has been replaced since the last step, and the next commit writes a snapshot.
            Compaction::CleanArchive(_) if self.store.journal.is_snapshot_due => None,
            Compaction::CleanArchive(mut cleaner) => Some(match cleaner.run_step(self.replica, max_bytes)? {
                true => {
                    self.store.disk_budget.obsolete_files = cleaner.into_files();
                    Compaction::ArchiveBlocks { first_log: ChargerId(0), is_snapshot: true }
                }
                false => Compaction::CleanArchive(cleaner),
            }),
            Compaction::EvictAccounts { first_log } => {
                Some(match AccountEvictor::new(self.replica).evict_accounts(first_log, max_bytes)? {
                    Some(first_log) => Compaction::EvictAccounts { first_log },
                    None => Compaction::ArchiveBlocks { first_log: ChargerId(0), is_snapshot: true },
                })
            }
            Compaction::ArchiveBlocks { first_log, is_snapshot } => {
                self.archive_next_blocks(first_log, is_snapshot, max_bytes)?
            }
            Compaction::ArchiveRecords => Some(self.archive_next_records(max_bytes, time)?),
            Compaction::StageSnapshot(snapshot) => Some(self.stage_snapshot(snapshot, max_bytes)?),
            Compaction::InstallSnapshot(snapshot) => self.install_snapshot(&snapshot).map(|()| None)?,
        };
        Ok(())
    }

    fn archive_next_blocks(
        &mut self,
        first_log: ChargerId,
        is_snapshot: bool,
        max_bytes: usize,
    ) -> Result<Option<Compaction>, NodeError> {
        // A restart applies the entries since the snapshot again. It needs the own ones with their authorizations,
        // because the charger extends a channel only from its current link.
        let skipped_log = self.replica.get_own_log().filter(|_| !is_snapshot);
        let (updates, next_log) = Archiver::new(self.replica).archive_blocks(first_log, skipped_log, max_bytes)?;
        if !is_snapshot {
            self.store.journal.archive_updates = updates;
            self.store.write_journal(self.replica)?;
            self.store.journal.archiving_offset = self.store.journal.journal_bytes;
        }
        Ok(match next_log {
            Some(first_log) => Some(Compaction::ArchiveBlocks { first_log, is_snapshot }),
            None => is_snapshot.then_some(Compaction::ArchiveRecords),
        })
    }

    /// The header lists every held record as archived, so it is encoded in the step that archives the last one.
    fn archive_next_records(&mut self, max_bytes: usize, time: i64) -> Result<Compaction, NodeError> {
        // An activation makes the snapshot outdated without a restart, which would have applied its records again.
        let journal = &mut self.store.journal;
        let is_applied = !journal.is_snapshot_outdated(self.replica)
            || self.replica.reapply_public_records(&mut journal.reapplied_end, max_bytes);
        if !is_applied || !Archiver::new(self.replica).archive_records(max_bytes, time)? {
            return Ok(Compaction::ArchiveRecords);
        }
        self.replica.get_data_disk_mut().truncate(STAGED_SNAPSHOT_FILE, 0).map_err(name_staged_snapshot)?;
        self.store.journal_unreplicated_entries(self.replica);
        let (codec, frame) = SnapshotCodec::encode_header(self.replica, self.convictions);
        Ok(Compaction::StageSnapshot(StagedSnapshot {
            codec,
            journal_offset: self.store.journal.journal_bytes,
            remaining_logs: 0..self.replica.list_logs().len(),
            frame,
            written_byte_count: 0,
        }))
    }

    fn stage_snapshot(&mut self, mut snapshot: StagedSnapshot, mut max_bytes: usize) -> Result<Compaction, NodeError> {
        let StagedSnapshot { codec, remaining_logs, frame, written_byte_count, .. } = &mut snapshot;
        while max_bytes > 0 && *written_byte_count < frame.len() {
            let bytes = &frame[*written_byte_count..][..max_bytes.min(frame.len() - *written_byte_count)];
            self.replica.get_data_disk_mut().append(STAGED_SNAPSHOT_FILE, bytes).map_err(name_staged_snapshot)?;
            max_bytes -= bytes.len();
            *written_byte_count += bytes.len();
            if *written_byte_count == frame.len() && remaining_logs.start < remaining_logs.end {
                let group = remaining_logs.start..remaining_logs.end.min(remaining_logs.start + LOGS_PER_FRAME);
                remaining_logs.start = group.end;
                (*frame, *written_byte_count) = (codec.encode_group(self.replica, group), 0);
            }
        }
        // Each step syncs its own bytes. Otherwise the last one, or a sale's sync, would wait for all of them.
        self.replica.get_data_disk_mut().sync(STAGED_SNAPSHOT_FILE).map_err(name_staged_snapshot)?;
        Ok(match *written_byte_count == frame.len() {
            true => Compaction::InstallSnapshot(snapshot),
            false => Compaction::StageSnapshot(snapshot),
        })
    }

    /// Replaces the snapshot with the staged one, and drops the journal before its header.
    fn install_snapshot(&mut self, snapshot: &StagedSnapshot) -> Result<(), NodeError> {
        let journal_offset = snapshot.journal_offset;
        let (disk, journal_bytes) =
            (self.replica.get_data_disk_mut(), self.store.journal.journal_bytes - journal_offset);
        let snapshot_bytes = disk.get_size(STAGED_SNAPSHOT_FILE).map_err(name_staged_snapshot)?;
        let suffix = match journal_bytes {
            0 => Vec::new(),
            _ => disk.read_at(JOURNAL_FILE, journal_offset, journal_bytes as usize).map_err(name_journal)?,
        };
        disk.rename(STAGED_SNAPSHOT_FILE, SNAPSHOT_FILE).map_err(name_staged_snapshot)?;
        disk.replace(JOURNAL_FILE, &suffix).map_err(name_journal)?;
        // A change since the last commit may be missing from this snapshot.
        let is_snapshot_due = self.store.journal.is_snapshot_due;
        self.store.journal = StoreJournal::new(snapshot_bytes, Some(snapshot.codec.version), journal_bytes);
        self.store.journal.is_snapshot_due = is_snapshot_due;
        Ok(self.store.delete_obsolete_files(self.replica)?)
    }
}
