//! What a node may put its signature to.

use cowbridge_fba::{CertifiedPrefix, PlanId, Succession};
use cowbridge_protocol::{
    ChargerId, Checkpoint, CheckpointHead, CheckpointRank, Hash, MAX_CHECKPOINT_LOG_COUNT, TransferList, ValleyIndex,
};

use super::commitments::{MAX_PROPOSED_COUNT, check_commitment, propose_commitments};
use crate::Replica;

/// Whether a node may sign a checkpoint.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    Valid,
    /// The node has yet to finalize or to apply something.
    Pending,
    /// The node never signs it.
    Refused,
}

/// Returns the prefix of `log` that the node may sign under `plan`. It has finalized that by votes, not by a certificate.
fn find_signable_length(log: ChargerId, plan: PlanId, succession: &Succession, replica: &Replica) -> u32 {
    succession.find_signable_length(plan, replica.get_terms(log), replica.get_log(log).get_confirmed())
}

fn collect_hashes(heads: &[CheckpointHead], replica: &Replica) -> Option<Vec<Hash>> {
    heads.iter().map(|head| replica.get_hash(head.log, head.prefix.length)).collect()
}

/// Returns whether all that the node may sign of `valley`, with `commitment_count` commitments, outranks
/// `certified_rank`. It hashes nothing.
pub(super) fn outranks_with_commitments(
    certified_rank: CheckpointRank,
    commitment_count: u8,
    valley: ValleyIndex,
    succession: &Succession,
    replica: &Replica,
) -> bool {
    let (logs, plan) = (&replica.get_directory().get_valleys().get_valley(valley).logs, succession.get_newest().plan);
    let entry_count = logs.iter().map(|&log| u64::from(find_signable_length(log, plan, succession, replica))).sum();
    entry_count > 0 && CheckpointRank { plan, entry_count, commitment_count } > certified_rank
}

/// Returns false if no checkpoint that [`draft_checkpoint`] can return outranks `certified_rank`.
pub(super) fn may_outrank(
    certified_rank: CheckpointRank,
    valley: ValleyIndex,
    succession: &Succession,
    replica: &Replica,
) -> bool {
    outranks_with_commitments(certified_rank, MAX_PROPOSED_COUNT as u8, valley, succession, replica)
}

/// Returns a checkpoint of all that the node may sign of `valley` under the newest plan of `succession`, if
/// that outranks `certified_rank`. `transfers` is any certified list of the valley.
pub(crate) fn draft_checkpoint(
    valley: ValleyIndex,
    succession: &Succession,
    (round, proposer): (u32, ChargerId),
    replica: &Replica,
    (certified_rank, transfers): (CheckpointRank, Option<&TransferList>),
) -> Option<Checkpoint> {
    may_outrank(certified_rank, valley, succession, replica).then_some(())?;
    let (valley, plan) = (replica.get_directory().get_valleys().get_valley(valley), succession.get_newest().plan);
    let describe_log = |&log: &ChargerId| {
        let length = Some(find_signable_length(log, plan, succession, replica)).filter(|&length| length > 0)?;
        Some(CheckpointHead { log, prefix: CertifiedPrefix::from_terms(replica.get_terms(log), length) })
    };
    let mut heads = Vec::from_iter(valley.logs.iter().filter_map(describe_log));
    heads.sort_unstable_by_key(|head| head.log);
    (1..=MAX_CHECKPOINT_LOG_COUNT).contains(&heads.len()).then_some(())?;
    let heads_digest = Checkpoint::digest_hashes(&collect_hashes(&heads, replica)?);
    let checkpoint =
        Checkpoint { valley: valley.name.clone(), plan, round, proposer, heads, heads_digest, commitments: Vec::new() };
    let checkpoint = Checkpoint { commitments: propose_commitments(&checkpoint, transfers, replica), ..checkpoint };
    (checkpoint.compute_rank() > certified_rank).then_some(checkpoint)
}

/// Compares `checkpoint` with what the node has finalized of `valley`, whose plans are `succession`.
pub(crate) fn check_checkpoint(
    checkpoint: &Checkpoint,
    valley: ValleyIndex,
    succession: &Succession,
    replica: &Replica,
    transfers: Option<&TransferList>,
) -> Verdict {
    let is_final = |&CheckpointHead { log, prefix }: &CheckpointHead| {
        replica.get_directory().get_valleys().find_valley(log) == Some(valley)
            && prefix.length <= find_signable_length(log, checkpoint.plan, succession, replica)
            && prefix == CertifiedPrefix::from_terms(replica.get_terms(log), prefix.length)
    };
    let is_open = succession.find_plan(checkpoint.plan).is_some_and(|plan| plan.is_open);
    let is_held = is_open && checkpoint.heads.iter().all(is_final);
    let Some(hashes) = is_held.then(|| collect_hashes(&checkpoint.heads, replica)).flatten() else {
        return Verdict::Pending;
    };
    if Checkpoint::digest_hashes(&hashes) != checkpoint.heads_digest {
        return Verdict::Refused;
    }
    // The transfer list has the lowest tag, and is computed only once nothing else is pending.
    let mut verdicts =
        checkpoint.commitments.iter().rev().map(|it| check_commitment(it, checkpoint, transfers, replica));
    verdicts.find(|&verdict| verdict != Verdict::Valid).unwrap_or(Verdict::Valid)
}
