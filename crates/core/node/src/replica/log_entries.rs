//! The held entries of one log's followed branch, as bytes. Nothing here decrypts them.

use std::ops::Range;

use cowbridge_ledger::Chain;
use cowbridge_protocol::{BLOCK_LENGTH, Segment, SegmentWriter};

use super::archiving::ArchivedBlocks;

#[derive(Default)]
pub(crate) struct LogEntries {
    archived: ArchivedBlocks,
    /// From the end of `archived` to the tip, without gaps. Empty only if the log is.
    chain: Chain,
    /// The end of `chain`, without the pointer chase.
    length: u32,
}

impl LogEntries {
    /// Starts from what a snapshot has archived. The segments after those blocks must follow.
    pub(super) fn from_archived(archived: ArchivedBlocks) -> Self {
        Self { archived, ..Self::default() }
    }

    #[inline]
    pub fn get_length(&self) -> u32 {
        self.length
    }

    #[inline]
    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    #[inline]
    pub fn get_archived(&self) -> &ArchivedBlocks {
        &self.archived
    }

    /// Returns about the bytes that `entries` take without their authorizations, with a start hash.
    pub fn measure_operations(&self, entries: &Range<u32>) -> usize {
        let in_memory =
            self.chain.list_after(entries.start).iter().take_while(|segment| segment.get_start() < entries.end);
        let measure = |segment| SegmentWriter::measure(segment, entries.start, u32::MAX, true);
        self.archived.estimate_bytes(entries) + in_memory.map(measure).sum::<usize>()
    }

    /// `segment` must continue the branch, or add authorizations to it.
    pub(super) fn insert_segment(&mut self, segment: Segment) {
        self.chain.insert(segment);
        self.length = self.chain.get_end();
    }

    /// Follows `chain`, which continues some of the archived blocks.
    pub(super) fn replace_chain(&mut self, chain: Chain) {
        self.archived.truncate(chain.get_run_start() / BLOCK_LENGTH);
        (self.length, self.chain) = (chain.get_end(), chain);
    }

    /// Drops the blocks of `archived` from memory.
    pub(super) fn set_archived(&mut self, archived: ArchivedBlocks) {
        self.chain.drain_until(archived.get_length());
        self.archived = archived;
    }
}
