//! Checks an [`Accusation::DoubleVote`]: finds the hash that its longer claim has at the length of its shorter one.
//!
//! The replica gives that hash if it holds the longer claim. Otherwise the node fetches the claim's branch by hash, over
//! any number of contacts. A node that has convicted keeps those blocks, and serves them to the others.

use std::collections::BTreeMap;

use cowbridge_protocol::{
    Accusation, BLOCK_LENGTH, ChargerId, Claim, ClaimPair, Hash, Segment, SegmentReader, SegmentWriter,
};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use cowbridge_sync::{MAX_BRANCH_BLOCK_COUNT, RequestedHead};
use serde_bytes::ByteBuf;

use crate::Replica;

const VOTE_PATHS_FILE: &str = "vote-paths";
const VOTE_PATHS_VERSION: u16 = 4;
/// Bounds what false accusations can make a node fetch and keep.
const MAX_SEARCH_COUNT: usize = 4;
/// Bounds the kept paths together, because every stolen key can sign a true accusation of itself with the longest path.
const MAX_KEPT_BLOCK_COUNT: usize = 2 * MAX_BRANCH_BLOCK_COUNT;
/// A search for a branch that no node holds ends after this time without a block.
const SEARCH_TIMEOUT_S: u64 = 14 * 86_400;

/// Follows hashes backwards from `pair.longer` to the length of `pair.shorter`.
pub(crate) struct PathSearch {
    pair: ClaimPair,
    /// The shortest known prefix of `pair.longer`, but no shorter than `pair.shorter`.
    base: Claim,
    /// They lead from `base` to `pair.longer`, newest first.
    blocks: Vec<Segment>,
}

impl PathSearch {
    pub fn new(pair: ClaimPair) -> Self {
        Self { pair, base: pair.longer, blocks: Vec::new() }
    }

    /// Takes `block` if it leads to `base`, and returns whether it has.
    pub fn add_block(&mut self, block: &Segment) -> bool {
        let (start, length) = (block.get_start(), block.get_start().max(self.pair.shorter.length));
        let is_next = block.get_log() == self.pair.log
            && start.is_multiple_of(BLOCK_LENGTH)
            && length < self.base.length
            && block.get_hash(self.base.length) == Some(&self.base.hash)
            && self.blocks.len() < MAX_BRANCH_BLOCK_COUNT;
        let Some(&hash) = block.get_hash(length).filter(|_| is_next) else { return false };
        self.base = Claim { length, hash };
        self.blocks.push(block.clone());
        true
    }

    fn find_hash(&self, replica: &Replica) -> Option<Hash> {
        let ClaimPair { log, shorter, .. } = self.pair;
        match self.base.length == shorter.length {
            true => Some(self.base.hash),
            false => replica.holds_claim(log, &self.base).then(|| replica.get_hash(log, shorter.length))?,
        }
    }

    /// Returns whether the claims conflict, or `None` while blocks are missing.
    pub fn find_verdict(&self, replica: &Replica) -> Option<bool> {
        Some(self.find_hash(replica)? != self.pair.shorter.hash)
    }

    /// Includes the blocks of the followed branch, from which the node may later switch.
    fn into_blocks(mut self, replica: &Replica) -> Vec<Segment> {
        while let Some(block) = replica.read_segment(self.pair.log, self.base.length.saturating_sub(1))
            && self.add_block(&block)
        {}
        self.blocks
    }
}

struct OpenSearch {
    accusation: Accusation,
    search: PathSearch,
    /// The first commit after the last block.
    progress_time: Option<i64>,
}

#[derive(Default)]
pub(crate) struct VotePaths {
    /// Oldest first.
    open_searches: Vec<OpenSearch>,
    /// By convicted signer.
    paths: BTreeMap<ChargerId, Vec<Segment>>,
    is_dirty: bool,
}

impl VotePaths {
    /// A damaged file counts as empty.
    pub fn load(replica: &Replica) -> Result<Self, StorageError> {
        let stored: BTreeMap<ChargerId, ByteBuf> =
            match load_value(replica.get_data_disk(), VOTE_PATHS_FILE, VOTE_PATHS_VERSION) {
                Err(StorageError::Corrupt { .. }) => None,
                result => result?,
            }
            .unwrap_or_default();
        let reader = SegmentReader::new(replica.get_directory());
        let read_blocks = |bytes: &[u8]| reader.read_verified(bytes, |_, _| None).unwrap_or_default().0;
        Ok(Self { paths: stored.iter().map(|(&id, bytes)| (id, read_blocks(bytes))).collect(), ..Self::default() })
    }

    /// Ends the searches that have timed out, drops the paths that fail `is_needed`, and saves the others.
    pub fn update_and_save(
        &mut self,
        disk: &mut dyn Disk,
        is_needed: impl Fn(ChargerId) -> bool,
        time: i64,
    ) -> Result<(), StorageError> {
        self.open_searches.retain_mut(|open| time.abs_diff(*open.progress_time.get_or_insert(time)) < SEARCH_TIMEOUT_S);
        self.is_dirty |= self.paths.extract_if(.., |&signer, _| !is_needed(signer)).count() > 0;
        if !std::mem::take(&mut self.is_dirty) {
            return Ok(());
        }
        let stored = self.paths.iter().map(|(id, blocks)| (id, ByteBuf::from(SegmentWriter::encode_all(blocks))));
        save_value(disk, VOTE_PATHS_FILE, VOTE_PATHS_VERSION, &BTreeMap::from_iter(stored))
    }

    /// Does nothing if a search for the same claims is open. [`Self::take_confirmed`] must follow.
    pub fn begin_search(&mut self, accusation: Accusation, search: PathSearch) {
        if self.open_searches.iter().all(|open| open.search.pair != search.pair) {
            self.open_searches.push(OpenSearch { accusation, search, progress_time: None });
        }
    }

    pub fn add_block(&mut self, block: &Segment) {
        for open in &mut self.open_searches {
            if open.search.add_block(block) {
                open.progress_time = None;
            }
        }
    }

    /// Ends each search that has a verdict, and returns the true accusations with their signers. Beyond
    /// [`MAX_SEARCH_COUNT`], it then ends the search with the fewest blocks. The newest is exempt, or stalled searches
    /// with one block each would keep out every other. Beyond [`MAX_KEPT_BLOCK_COUNT`], it drops the longest path.
    pub fn take_confirmed(&mut self, replica: &Replica) -> Vec<(ChargerId, Accusation)> {
        let mut confirmed = Vec::new();
        for open in std::mem::take(&mut self.open_searches) {
            match open.search.find_verdict(replica) {
                None => self.open_searches.push(open),
                Some(false) => {}
                Some(true) => {
                    let signer = open.search.pair.signer;
                    self.paths.entry(signer).or_insert_with(|| open.search.into_blocks(replica));
                    self.is_dirty = true;
                    confirmed.push((signer, open.accusation));
                }
            }
        }
        self.open_searches.retain(|open| !self.paths.contains_key(&open.search.pair.signer));
        while self.paths.values().map(Vec::len).sum::<usize>() > MAX_KEPT_BLOCK_COUNT
            && let Some(longest_path) = self.paths.values_mut().max_by_key(|blocks| blocks.len())
        {
            *longest_path = Vec::new();
        }
        if self.open_searches.len() > MAX_SEARCH_COUNT
            && let Some(index) =
                (0..MAX_SEARCH_COUNT).min_by_key(|&index| self.open_searches[index].search.blocks.len())
        {
            self.open_searches.remove(index);
        }
        confirmed
    }

    pub fn list_requested_heads(&self) -> impl Iterator<Item = RequestedHead> {
        let searches = self.open_searches.iter().map(|open| &open.search);
        searches.map(|search| RequestedHead {
            log: search.pair.log,
            claim: search.base,
            floor: search.pair.shorter.length,
        })
    }

    /// See [`Node::is_double_vote`](crate::Node::is_double_vote).
    pub fn is_double_vote(&self, pair: ClaimPair, replica: &Replica) -> Option<bool> {
        let mut search = PathSearch::new(pair);
        self.list_blocks(pair.log).for_each(|block| _ = search.add_block(block));
        search.find_verdict(replica)
    }

    /// Lists the kept blocks of `log`.
    pub fn list_blocks(&self, log: ChargerId) -> impl Iterator<Item = &Segment> + Clone {
        self.paths.values().flatten().filter(move |block| block.get_log() == log)
    }
}
