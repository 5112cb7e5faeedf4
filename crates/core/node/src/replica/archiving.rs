//! Moves old blocks and records from memory to the archive.
//!
//! A node that catches up on a long history can verify no statement before it holds all of it. So claimed blocks move
//! too, although they are not final and may lie on the losing branch of a fork.

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Hash, Segment, SegmentWriter};
use cowbridge_storage::StorageError;
use serde::{Deserialize, Serialize};

use super::archive_index::ArchiveIndex;
use crate::Replica;

/// Statements name lengths close to the claimed accepted one, so the hashes of this many entries before it stay in
/// memory.
const CLAIMED_MEMORY_ENTRY_COUNT: u32 = 256;
/// The index of a distant log keeps fewer locations in memory, for a further 5% of the archive's size.
const MAX_DISTANT_LOCATION_COUNT: usize = 8;
const TYPICAL_BLOCK_BYTES: u64 = 512;

/// The blocks at the start of one log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct ArchivedBlocks {
    pub block_count: u32,
    /// The part of them that was final when the last one was archived.
    pub final_length: u32,
    byte_count: u64,
    pub index: ArchiveIndex,
}

impl ArchivedBlocks {
    /// Returns blocks that the node has never held. They count with a typical size, which estimates of later ones inherit.
    pub fn from_skipped(block_count: u32) -> Self {
        let (final_length, byte_count) = (block_count * BLOCK_LENGTH, u64::from(block_count) * TYPICAL_BLOCK_BYTES);
        Self { block_count, final_length, byte_count, index: ArchiveIndex::default() }
    }

    pub fn get_length(&self) -> u32 {
        self.block_count * BLOCK_LENGTH
    }

    /// Forgets the blocks from `block_index` on. Their frames stay in the archive, unused.
    pub fn truncate(&mut self, block_index: u32) {
        self.byte_count -= self.estimate_bytes(&(block_index * BLOCK_LENGTH..self.get_length())) as u64;
        self.block_count = self.block_count.min(block_index);
    }

    /// Estimates the bytes of the archived blocks that hold any of `entries`, without reading the index.
    pub fn estimate_bytes(&self, entries: &std::ops::Range<u32>) -> usize {
        match entries.end.div_ceil(BLOCK_LENGTH).min(self.block_count).saturating_sub(entries.start / BLOCK_LENGTH) {
            0 => 0,
            block_count => (self.byte_count * u64::from(block_count) / u64::from(self.block_count)) as usize,
        }
    }
}

/// Tells a replay of the journal which blocks it can drop from memory again.
#[derive(Deserialize, Serialize)]
pub(crate) struct ArchiveUpdate {
    log: ChargerId,
    archived: ArchivedBlocks,
    /// The log's hash at the end of `archived`.
    end_hash: Hash,
}

/// Encodes consecutive segments, without the authorizations below `final_length`.
pub(crate) fn encode_chain(segments: &[Segment], final_length: u32) -> Vec<u8> {
    let mut writer = SegmentWriter::default();
    for (index, segment) in segments.iter().enumerate() {
        writer.write(segment, 0, final_length, index == 0);
    }
    writer.take_bytes()
}

/// Runs the steps of a compaction that write blocks and records.
pub(crate) struct Archiver<'a> {
    replica: &'a mut Replica,
}

impl<'a> Archiver<'a> {
    pub fn new(replica: &'a mut Replica) -> Self {
        Self { replica }
    }

    /// Archives the old blocks of the logs from `first_log` on but `skipped_log`, until `max_bytes` are reached, and
    /// returns the log to continue with. The block that ends at or holds the final length stays in memory, because
    /// agreement goes on from there.
    pub fn archive_blocks(
        &mut self,
        first_log: ChargerId,
        skipped_log: Option<ChargerId>,
        max_bytes: usize,
    ) -> Result<(Vec<ArchiveUpdate>, Option<ChargerId>), StorageError> {
        let (mut batch, mut updates) = (self.replica.archive.begin_batch()?, Vec::new());
        let mut ids = ChargerId::range(first_log.0..self.replica.count_logs()).filter(|&id| Some(id) != skipped_log);
        while batch.count_bytes() < max_bytes
            && let Some(id) = ids.next()
        {
            let log = &self.replica.logs[id];
            let segments = log.get_chain().list_segments();
            // The charger needs its own entries with their authorizations until they are final.
            let claimed_accepted_length = if Some(id) == self.replica.own_log { 0 } else { log.get_claimed_accepted() };
            let end = claimed_accepted_length
                .saturating_sub(CLAIMED_MEMORY_ENTRY_COUNT)
                .min(log.get_held())
                .max(log.get_processed());
            let blocks = &segments[..segments.partition_point(|segment| segment.get_end() < end)];
            let Some(last) = blocks.last() else { continue };
            let mut archived = log.entries.get_archived().clone();
            archived.block_count += blocks.len() as u32;
            archived.final_length = log.get_floor().min(archived.get_length());
            let items = blocks.iter().map(|block| {
                let payload = encode_chain(std::slice::from_ref(block), u32::MAX);
                archived.byte_count += payload.len() as u64;
                (block.get_block_index(), payload)
            });
            let max_item_count = if log.content.has_totals() { usize::MAX } else { MAX_DISTANT_LOCATION_COUNT };
            archived.index.insert_bounded_items(&self.replica.archive, &mut batch, items, max_item_count);
            updates.push(ArchiveUpdate { log: id, archived, end_hash: last.get_head().value.hash });
        }
        self.replica.archive.append_batch(batch)?;
        updates.iter().for_each(|update| self.apply_archive_update(update));
        Ok((updates, ids.next()))
    }

    /// Has no effect unless the chain continues the blocks of `update`. After damage to the snapshot it may not.
    pub fn apply_archive_update(&mut self, update: &ArchiveUpdate) {
        let (length, Some(log)) = (update.archived.get_length(), self.replica.logs.get_mut(update.log.to_index()))
        else {
            return;
        };
        if (log.get_archived_length() + 1..log.get_held()).contains(&length)
            && log.get_chain().get_hash(length) == Some(&update.end_hash)
        {
            log.entries.set_archived(update.archived.clone());
        }
    }

    /// Archives the lowest unarchived records, until `max_bytes` are reached. Once none is left, it drops the old ones
    /// from memory and returns true.
    pub fn archive_records(&mut self, max_bytes: usize, time: i64) -> Result<bool, StorageError> {
        let (records, mut batch, mut byte_count) = (&mut self.replica.records, self.replica.archive.begin_batch()?, 0);
        let items = std::iter::from_fn(|| {
            let number = (byte_count < max_bytes).then(|| records.unarchived.pop_first())??;
            let payload = encode(records.in_memory.get_record(number).expect("an unarchived record is in memory"));
            byte_count += payload.len();
            Some((number, payload))
        });
        records.index.archived.insert_items(&self.replica.archive, &mut batch, items);
        self.replica.archive.append_batch(batch)?;
        let is_complete = self.replica.records.unarchived.is_empty();
        if is_complete {
            self.replica.records.evict_old_arrivals(time, &self.replica.directory);
        }
        Ok(is_complete)
    }
}
