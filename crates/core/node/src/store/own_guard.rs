//! The part of the rollback guard that covers the own log.

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, Segment, SegmentReader, SegmentWriter};

use super::Store;
use crate::{NodeError, Replica};

/// The guard keeps the entries that are not yet final, up to this size.
pub(super) const MAX_GUARDED_BLOCK_BYTES: usize = 8 * 1_024;

/// A signature under the charger's key that its guard does not account for.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum HaltCause {
    #[error("log={log} with held_length={held_length} has another hash at guarded_length={guarded_length}")]
    OtherHistory { log: ChargerId, held_length: u32, guarded_length: u32 },
    #[error("a statement has counter={counter} above guarded_counter={guarded_counter}")]
    Statement { counter: u32, guarded_counter: u32 },
    #[error("a segment of log={log} ends at length={length} above guarded_length={guarded_length}")]
    Segment { log: ChargerId, length: u32, guarded_length: u32 },
    #[error("a snapshot of log={log} has final_length={final_length} above guarded_length={guarded_length}")]
    Snapshot { log: ChargerId, final_length: u32, guarded_length: u32 },
    #[error("the successor log={log} has held_length={held_length} before the charger has begun it")]
    SuccessorLog { log: ChargerId, held_length: u32 },
    #[error("log={log} with held_length={held_length} is convicted of conflicting or invalid data")]
    Conviction { log: ChargerId, held_length: u32 },
}

impl Store {
    pub fn get_own_length(&self) -> u32 {
        self.own_guard.head.map_or(0, |head| head.length)
    }

    pub fn is_halted(&self) -> bool {
        self.own_guard.is_halted
    }

    pub fn is_own_guard_dirty(&self) -> bool {
        self.is_own_guard_dirty || self.has_unguarded_records()
    }

    pub fn get_guarded_data(&self) -> &[u8] {
        &self.own_guard.data
    }

    pub fn set_guarded_data(&mut self, data: Vec<u8>) {
        self.is_own_guard_dirty |= data != self.own_guard.data;
        self.own_guard.data = data;
    }

    /// Appends a segment that ends with a newly signed entry, and returns its head.
    pub fn append_own_segment(&mut self, segment: &Segment, replica: &mut Replica) -> Claim {
        self.append_segment(segment, replica);
        let head = Claim { length: segment.get_end(), hash: segment.get_head().value.hash };
        if (head.length - 1).is_multiple_of(BLOCK_LENGTH) {
            self.guard_blocks(segment.get_log(), replica);
        }
        self.own_guard.tail = SegmentWriter::encode_all([segment]);
        (self.own_guard.head, self.is_own_guard_dirty) = (Some(head), true);
        head
    }

    /// Returns the length of the own log in the guard, once the replica is known to hold exactly those entries.
    pub fn get_own_trusted_length(&self, id: ChargerId, replica: &Replica) -> Option<u32> {
        self.own_guard.head.map_or(Some(0), |head| replica.holds_claim(id, &head).then_some(head.length))
    }

    /// Moves the blocks before the one that has just begun into the block guard. Pending ones that no longer fit there get a
    /// second copy in the journal.
    fn guard_blocks(&mut self, id: ChargerId, replica: &Replica) {
        let log = replica.get_log(id);
        let Some((_, blocks)) = log.get_chain().list_after(log.get_finalized()).split_last() else { return };
        let mut byte_count = 0;
        let is_within_limit = |block: &&Segment| {
            let is_within_limit = byte_count <= MAX_GUARDED_BLOCK_BYTES;
            byte_count += SegmentWriter::measure(block, 0, 0, true);
            is_within_limit
        };
        let count = blocks.iter().rev().take_while(is_within_limit).count();
        let (unguarded, guarded) = blocks.split_at(blocks.len() - count);
        // Damage to one frame of the journal must not take the only copy of a pending entry.
        for block in unguarded.iter().filter(|block| block.get_end() > self.copied_own_length) {
            self.journal.segments.write(block, 0, 0, true);
        }
        self.copied_own_length = unguarded.last().map_or(0, Segment::get_end);
        self.block_guard.blocks = SegmentWriter::encode_all(guarded);
        self.is_block_guard_dirty = true;
    }

    pub(super) fn write_own_guard(&mut self) -> Result<(), NodeError> {
        let log = self.successor_guard.find_successor_log();
        if std::mem::take(&mut self.is_block_guard_dirty) {
            self.block_guard.save(&mut *self.secure_disk, log)?;
        }
        if std::mem::take(&mut self.is_own_guard_dirty) {
            self.own_guard.save(&mut *self.secure_disk, log)
        } else {
            Ok(())
        }
    }

    /// Appends the guarded entries once phones have brought those before them, and restores their authorizations, which
    /// may exist nowhere else. Returns false if phones have brought another history.
    pub fn restore_tail(&mut self, id: ChargerId, replica: &mut Replica) -> bool {
        self.restore_ended_logs(replica);
        while let Some(segment) = self.take_reached_segment(id, replica) {
            self.restore_own_segment(&segment, replica);
        }
        let (log, Some(head)) = (replica.get_log(id), self.own_guard.head) else { return true };
        let first_unfinal = log.get_ballot().get_finalized().max(log.get_archived_length());
        if replica.holds_claim(id, &head) && log.get_chain().find_authorized_end(first_unfinal) >= head.length {
            return true;
        }
        let read =
            |bytes| SegmentReader::new(replica.get_directory()).read_stored(bytes, |_, _| None).unwrap_or_default();
        let tail_block = (head.length - 1) / BLOCK_LENGTH;
        let blocks = read(&self.block_guard.blocks).into_iter().filter(|block| block.get_block_index() < tail_block);
        for segment in blocks.chain(read(&self.own_guard.tail)) {
            self.restore_own_segment(&segment, replica);
        }
        replica.get_hash(id, head.length).is_none_or(|hash| hash == head.hash)
    }

    /// Stops signing for good: some other machine holds this key, and one more signature could conflict with its own.
    pub fn halt_signing(&mut self, cause: HaltCause) {
        if !self.own_guard.is_halted {
            tracing::error!(%cause, "found this charger's signature beyond or against its guard; it signs nothing more");
            (self.own_guard.is_halted, self.is_own_guard_dirty) = (true, true);
        }
    }
}
