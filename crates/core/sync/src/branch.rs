//! Fetching a branch of a forked log by its hash.

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, Segment};
use serde::{Deserialize, Serialize};

pub const MAX_REQUESTED_HEAD_COUNT: usize = 64;

/// Bounds what one claim of a lying voter can make a charger fetch and keep.
pub const MAX_BRANCH_BLOCK_COUNT: usize = 1_024;

/// A request for the blocks that lead to `claim`, back to the one that holds entry `floor`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct RequestedHead {
    pub log: ChargerId,
    pub claim: Claim,
    pub floor: u32,
}

/// Follows hashes backwards from `claim` through the whole blocks in `candidates`, until `is_known` holds. Returns the
/// segments found, newest first, and the prefix at which the search stopped.
pub fn trace_branch<'a>(
    candidates: impl Iterator<Item = &'a Segment> + Clone,
    mut claim: Claim,
    is_known: impl Fn(&Claim) -> bool,
) -> (Vec<&'a Segment>, Claim) {
    let mut segments = Vec::new();
    while !is_known(&claim) && segments.len() < MAX_BRANCH_BLOCK_COUNT {
        let holds_claim = |segment: &&Segment| {
            let start = segment.get_start();
            start.is_multiple_of(BLOCK_LENGTH)
                && start < claim.length
                && segment.get_hash(claim.length) == Some(&claim.hash)
        };
        let Some(segment) = candidates.clone().find(holds_claim) else { break };
        let length = segment.get_start();
        claim = Claim { length, hash: *segment.get_hash(length).expect("a segment has its start hash") };
        segments.push(segment);
    }
    (segments, claim)
}
