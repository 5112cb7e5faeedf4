//! Empties the oldest files of the archive: it prunes what it may, and copies the rest to the current file.
//!
//! A pass gives every log, and the records, a new index that names none of those files. The files stay until the node's
//! next snapshot is durable, so a crash only wastes the copies.

use std::collections::BTreeSet;

use cowbridge_ledger::PageReference;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, RecordNumber, ValleyIndex};
use cowbridge_storage::StorageError;
use cowbridge_sync::RecordSet;

use super::archive::{ArchiveBatch, Damage, Location};
use super::archive_files::FileIndex;
use super::archive_index::ArchiveIndex;
use crate::Replica;

/// What a step counts for each key that it looks up, besides the frames that it copies.
const LOOKUP_BYTES: usize = 32;

/// What a pass may prune.
#[derive(Default)]
pub(crate) struct PruningLimits {
    /// Indexed by log: the entries below it.
    pub lengths: Vec<u32>,
    /// The records below it, unless the base of one of `valleys` has them, or the charger needs them itself.
    pub record_end: RecordNumber,
    pub valleys: Vec<ValleyIndex>,
}

enum Stage {
    BeginLog(ChargerId),
    /// With the next block, and the new index of the earlier ones.
    CopyBlocks(ChargerId, u32, ArchiveIndex),
    /// With the next section of the last of [`PruningLimits::valleys`].
    ListLiveRecords(usize),
    /// With the numbers that are yet to be looked up, and the new index of the others.
    CopyRecords(RecordSet, ArchiveIndex),
    Done,
}

pub(crate) struct ArchiveCleaner {
    files: Vec<FileIndex>,
    limits: PruningLimits,
    live_records: BTreeSet<RecordNumber>,
    /// One more than the highest record that the pass has dropped.
    pruned_record_end: RecordNumber,
    stage: Stage,
}

impl ArchiveCleaner {
    /// `files` must not include the current one.
    pub fn new(files: Vec<FileIndex>, limits: PruningLimits) -> Self {
        let stage = Stage::BeginLog(ChargerId(0));
        Self { files, limits, live_records: BTreeSet::new(), pruned_record_end: 0, stage }
    }

    /// Returns the files, to which nothing in memory refers once the pass is complete.
    pub fn into_files(self) -> Vec<FileIndex> {
        self.files
    }

    /// Writes about `max_bytes`. Returns whether the pass is complete. Between two steps nothing may be archived, and no
    /// log may be replaced.
    pub fn run_step(&mut self, replica: &mut Replica, max_bytes: usize) -> Result<bool, StorageError> {
        let (mut batch, mut lookup_count) = (replica.archive.begin_batch()?, 0);
        while !matches!(self.stage, Stage::Done)
            && let Some(remaining_bytes @ 1..) =
                max_bytes.checked_sub(batch.count_bytes() + lookup_count * LOOKUP_BYTES)
        {
            let mut step = Step { replica, files: &self.files, batch: &mut batch, remaining_bytes, lookup_count: 1 };
            self.stage = match std::mem::replace(&mut self.stage, Stage::Done) {
                Stage::BeginLog(id) if step.replica.has_log(id) => {
                    step.relocate_accounts(id);
                    step.prune_log(id, self.limits.lengths.get(id.to_index()).copied().unwrap_or(0));
                    Stage::CopyBlocks(id, step.replica.get_start_length(id) / BLOCK_LENGTH, ArchiveIndex::default())
                }
                Stage::BeginLog(_) => {
                    self.live_records = step.replica.list_own_records();
                    Stage::ListLiveRecords(0)
                }
                Stage::CopyBlocks(id, first_block, index) => step.copy_blocks(id, first_block, index),
                Stage::ListLiveRecords(section) => {
                    step.lookup_count = remaining_bytes.min(u32::MAX as usize) / LOOKUP_BYTES + 1;
                    list_live_records(step.replica, section, &mut self.limits, &mut self.live_records)
                }
                Stage::CopyRecords(numbers, index) => {
                    let is_dead = |number| number < self.limits.record_end && !self.live_records.contains(&number);
                    step.copy_records(numbers, index, is_dead, &mut self.pruned_record_end)
                }
                Stage::Done => Stage::Done,
            };
            lookup_count += step.lookup_count;
            // An index reads the pages that it replaces, so it takes one insertion per batch.
            if matches!(self.stage, Stage::CopyRecords(..)) {
                break;
            }
        }
        replica.archive.append_batch(batch)?;
        Ok(matches!(self.stage, Stage::Done))
    }
}

fn list_live_records(
    replica: &Replica,
    section: usize,
    limits: &mut PruningLimits,
    live_records: &mut BTreeSet<RecordNumber>,
) -> Stage {
    let Some(&valley) = limits.valleys.last() else {
        return Stage::CopyRecords(replica.records.collect_indexed_numbers(), ArchiveIndex::default());
    };
    match replica.read_live_records(valley, section) {
        Some((numbers, has_more)) => {
            live_records.extend(numbers);
            limits.valleys.pop_if(|_| !has_more);
            Stage::ListLiveRecords(if has_more { section + 1 } else { 0 })
        }
        // Any record may be one that the damaged base lists.
        None => {
            (limits.record_end, limits.valleys) = (0, Vec::new());
            Stage::ListLiveRecords(0)
        }
    }
}

struct Step<'a> {
    replica: &'a mut Replica,
    files: &'a [FileIndex],
    batch: &'a mut ArchiveBatch,
    remaining_bytes: usize,
    lookup_count: usize,
}

impl Step<'_> {
    fn is_in_old_file(&self, location: Location) -> bool {
        self.files.contains(&location.get_file())
    }

    /// Returns where the frame at `location` is after the pass, or `None` if it is damaged.
    fn copy_frame(&mut self, location: Location) -> Option<Location> {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(LOOKUP_BYTES);
        self.lookup_count += 1;
        if !self.is_in_old_file(location) {
            return Some(location);
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(location.get_byte_count());
        self.replica.archive.read_frame(location, |payload| Some(self.batch.push_frame(payload)))
    }

    /// The next read of a damaged page reports it, because its reference has a digest.
    fn relocate_accounts(&mut self, id: ChargerId) {
        let (Replica { archive, logs, .. }, files, batch) = (&mut *self.replica, self.files, &mut *self.batch);
        logs[id].content.relocate_pages(&mut |page| {
            let location = Some(Location::from_bytes(page.location)).filter(|it| files.contains(&it.get_file()));
            let copy = location.and_then(|it| archive.read_frame(it, |payload| Some(batch.push_frame(payload))));
            copy.map_or(page, |copy| PageReference { location: copy.to_bytes(), ..page })
        });
    }

    /// Moves the start of log `id` past its last block in the old files, but not beyond `max_length`.
    fn prune_log(&mut self, id: ChargerId, max_length: u32) {
        let (log, archive) = (self.replica.get_log(id), &self.replica.archive);
        let blocks =
            self.replica.get_start_length(id) / BLOCK_LENGTH..max_length.min(log.get_archived_length()) / BLOCK_LENGTH;
        self.lookup_count += blocks.len();
        let index = &log.get_entries().get_archived().index;
        let is_old = |&block: &u32| index.find_location(archive, block).is_some_and(|it| self.is_in_old_file(it));
        if let Some(last_block) = blocks.rev().find(is_old) {
            self.replica.prune_log(id, (last_block + 1) * BLOCK_LENGTH);
        }
    }

    fn copy_blocks(&mut self, id: ChargerId, mut block: u32, mut index: ArchiveIndex) -> Stage {
        let (block_count, mut slots) = (self.replica.get_log(id).get_archived_length() / BLOCK_LENGTH, Vec::new());
        while block < block_count && self.remaining_bytes > 0 {
            let old_index = &self.replica.get_log(id).get_entries().get_archived().index;
            match old_index.find_location(&self.replica.archive, block).and_then(|location| self.copy_frame(location)) {
                Some(location) => slots.push((block.into(), location)),
                None => _ = self.replica.archive.damage.get_mut().insert(Damage::Log(id)),
            }
            block += 1;
        }
        index.insert_locations(&self.replica.archive, self.batch, slots);
        if block < block_count {
            return Stage::CopyBlocks(id, block, index);
        }
        self.replica.logs[id].entries.set_archive_index(index);
        Stage::BeginLog(id.to_next())
    }

    fn copy_records(
        &mut self,
        mut numbers: RecordSet,
        mut index: ArchiveIndex,
        is_dead: impl Fn(RecordNumber) -> bool,
        pruned_end: &mut RecordNumber,
    ) -> Stage {
        let (mut slots, mut end) = (Vec::new(), 0);
        for number in numbers.iter().cloned().flatten() {
            if self.remaining_bytes == 0 {
                break;
            }
            end = number + 1;
            // The next read of a held record without a location reports the damage.
            match self.replica.records.index.archived.find_location(&self.replica.archive, number) {
                Some(location) if self.is_in_old_file(location) && is_dead(number) => *pruned_end = end,
                Some(location) => slots.extend(self.copy_frame(location).map(|location| (number, location))),
                None => {}
            }
            self.remaining_bytes = self.remaining_bytes.saturating_sub(LOOKUP_BYTES);
        }
        index.insert_locations(&self.replica.archive, self.batch, slots);
        if end > 0 {
            numbers.remove(0..end);
            return Stage::CopyRecords(numbers, index);
        }
        self.replica.records.index.archived = index;
        self.replica.prune_records(*pruned_end);
        Stage::Done
    }
}
