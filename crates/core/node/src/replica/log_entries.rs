//! The held entries of one log's followed branch, as bytes. Nothing here decrypts them.

use std::ops::Range;

use cowbridge_ledger::Chain;
use cowbridge_protocol::{BLOCK_LENGTH, Claim, Hash, Segment, SegmentWriter, VotePhase};
use serde::{Deserialize, Serialize};

use super::archive_index::ArchiveIndex;
use super::archiving::ArchivedBlocks;

/// What a node keeps of the earliest entries of a log, if it does not hold them.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct LogStart {
    /// Those entries. They are whole blocks, and a certified snapshot covers them.
    pub claim: Claim,
    /// Per phase, the shorter prefix that the ballot had backed then. Statements and the guard name it until the next
    /// claim.
    pub backed_claims: [Option<Claim>; VotePhase::COUNT],
}

#[derive(Default)]
pub(crate) struct LogEntries {
    start: Option<Box<LogStart>>,
    /// It counts the blocks before the start too, but its index lacks them.
    archived: ArchivedBlocks,
    /// From the end of `archived` to the tip, without gaps. Empty only if the log has no entry after its start.
    chain: Chain,
    /// The end of `chain`, without the pointer chase.
    length: u32,
}

impl LogEntries {
    /// Starts from what a snapshot has archived. The segments after those blocks must follow.
    pub(super) fn from_archived(start: Option<LogStart>, archived: ArchivedBlocks) -> Self {
        let length = start.map(|start| start.claim.length).filter(|&length| length == archived.get_length());
        Self { start: start.map(Box::new), archived, chain: Chain::default(), length: length.unwrap_or(0) }
    }

    pub(super) fn from_start(start: LogStart) -> Self {
        Self::from_archived(Some(start), ArchivedBlocks::from_skipped(start.claim.length / BLOCK_LENGTH))
    }

    pub fn get_start(&self) -> Option<LogStart> {
        self.start.as_deref().copied()
    }

    #[inline]
    pub fn get_start_length(&self) -> u32 {
        self.start.as_ref().map_or(0, |start| start.claim.length)
    }

    /// Returns the hash at a `length` up to the start, if the start has kept it.
    pub fn find_start_hash(&self, length: u32) -> Option<Hash> {
        let LogStart { claim, backed_claims } = self.start.as_deref()?;
        Some([claim].into_iter().chain(backed_claims.iter().flatten()).find(|claim| claim.length == length)?.hash)
    }

    pub fn find_tip_hash(&self) -> Option<Hash> {
        self.chain.get_hash(self.length).copied().or_else(|| self.find_start_hash(self.length))
    }

    /// `start` must lie within the archived blocks.
    pub(super) fn set_start(&mut self, start: LogStart) {
        assert!(start.claim.length <= self.archived.get_length(), "{:?} is not archived", start.claim);
        self.start = Some(start.into());
    }

    /// `index` has the same blocks as the present one, from the start on.
    pub(super) fn set_archive_index(&mut self, index: ArchiveIndex) {
        self.archived.index = index;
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

    pub(super) fn drop_hashes(&mut self) {
        self.chain.drop_hashes();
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
