//! The one place where a proposer chooses, and a signer recomputes, what a checkpoint commits to beyond its heads.

use cowbridge_protocol::{Checkpoint, Commitment};

use super::Verdict;
use crate::Replica;

/// Returns the commitments for `checkpoint`, whose heads are final here, in ascending order of tag.
pub(super) fn propose_commitments(_checkpoint: &Checkpoint, _replica: &Replica) -> Vec<Commitment> {
    Vec::new()
}

/// Recomputes one `commitment` of `checkpoint`, whose heads are final here. Every commit asks again after
/// [`Verdict::Pending`], so that result must be cheap.
pub(super) fn check_commitment(_commitment: &Commitment, _checkpoint: &Checkpoint, _replica: &Replica) -> Verdict {
    Verdict::Refused
}
