//! The one place where a proposer chooses, and a signer recomputes, what a checkpoint commits to beyond its heads.

use std::sync::Arc;

use cowbridge_protocol::{Checkpoint, Commitment, CommitmentTag, TransferList};

use super::Verdict;
use super::transfer_lists::compute_transfer_list;
use crate::Replica;

pub(super) const MAX_PROPOSED_COUNT: usize = 2;

/// Returns the commitments for `checkpoint`, whose heads are final here, in ascending order of tag.
/// `transfers` is the valley's newest certified list.
pub(super) fn propose_commitments(
    checkpoint: &Checkpoint,
    transfers: Option<&TransferList>,
    replica: &Replica,
) -> Vec<Commitment> {
    let commitments: [_; MAX_PROPOSED_COUNT] =
        [commit_to_transfers(checkpoint, transfers, replica), replica.propose_snapshot(checkpoint)];
    commitments.into_iter().flatten().collect()
}

/// Recomputes one `commitment` of `checkpoint`, whose heads are final here. Every commit asks again after
/// [`Verdict::Pending`], so that result must be cheap.
pub(super) fn check_commitment(
    commitment: &Commitment,
    checkpoint: &Checkpoint,
    transfers: Option<&TransferList>,
    replica: &Replica,
) -> Verdict {
    match commitment.tag {
        CommitmentTag::TRANSFERS => match commit_to_transfers(checkpoint, transfers, replica) {
            None => Verdict::Pending,
            Some(expected) if expected == *commitment => Verdict::Valid,
            Some(_) => Verdict::Refused,
        },
        CommitmentTag::SNAPSHOT => replica.check_snapshot(checkpoint),
        _ => Verdict::Refused,
    }
}

fn commit_to_transfers(checkpoint: &Checkpoint, base: Option<&TransferList>, replica: &Replica) -> Option<Commitment> {
    Some(compute_transfer_list(Arc::new(checkpoint.clone()), base, replica)?.compute_commitment())
}
