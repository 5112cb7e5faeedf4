//! Checkpoints: a final prefix of each log of one valley. See `journal/decisions/agreement/certificates.md`.

use cowbridge_fba::{CertifiedPrefix, PlanId};
use serde::{Deserialize, Serialize};

use crate::block_hash::hash_parts;
use crate::codec::{encode, require_range};
use crate::{ChargerId, DecodeError, Hash, MAX_CHARGER_COUNT, Roster, Signable};

/// Two checkpoints with their hashes fit into one proof. A larger valley has no checkpoints.
pub const MAX_CHECKPOINT_LOG_COUNT: usize = 2_048;
const MAX_COMMITMENT_COUNT: usize = 8;
/// Per log of the checkpoint, in addition to [`BASE_PARAMETER_BYTES`].
const PARAMETER_BYTES_PER_LOG: usize = 5;
const BASE_PARAMETER_BYTES: usize = 128;
const MAX_VALLEY_NAME_BYTES: usize = 1_024;
/// One validator of each valley may propose a checkpoint per round.
pub const ROUND_MINUTES: u32 = 12 * 60;

impl Roster {
    /// Returns the round of checkpoints at `time`. No safety rule reads it.
    pub fn compute_round(&self, time: i64) -> u32 {
        self.count_minutes(time) / ROUND_MINUTES
    }
}

/// What a checkpoint says of one log, apart from its hash.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct CheckpointHead {
    pub log: ChargerId,
    pub prefix: CertifiedPrefix,
}

/// The kind of a [`Commitment`]. A node signs no checkpoint with a tag that it does not know, but takes its
/// certificate.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct CommitmentTag(pub u32);

impl CommitmentTag {
    pub const TRANSFERS: Self = Self(1);
    pub const SNAPSHOT: Self = Self(2);
    pub const BATCH: Self = Self(3);
}

/// The hash of data that follows from the heads of a checkpoint and from `parameters`. Each signer has recomputed it.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Commitment {
    pub tag: CommitmentTag,
    /// What the proposer has chosen, in an encoding that depends on `tag`.
    #[serde(with = "serde_bytes")]
    pub parameters: Vec<u8>,
    pub hash: Hash,
}

#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(try_from = "WireCheckpoint", into = "WireCheckpoint")]
pub struct Checkpoint {
    pub valley: String,
    /// The plan whose validators sign it.
    pub plan: PlanId,
    pub round: u32,
    pub proposer: ChargerId,
    /// In ascending order of log. Empty logs are omitted.
    pub heads: Vec<CheckpointHead>,
    /// [`Self::digest_hashes`] of the logs' hashes at `heads`. A receiver that holds the entries recomputes those.
    pub heads_digest: Hash,
    /// In ascending order of tag.
    pub commitments: Vec<Commitment>,
}

impl Signable for Checkpoint {
    const DOMAIN: &'static str = "cowbridge checkpoint v1";
}

/// Orders the checkpoints of one valley for gossip. One that extends another has the greater rank, but a greater rank
/// may still have a shorter log.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct CheckpointRank {
    pub plan: PlanId,
    pub entry_count: u64,
    pub commitment_count: u8,
}

impl Checkpoint {
    pub fn digest_hashes(hashes: &[Hash]) -> Hash {
        blake3::derive_key("cowbridge checkpoint heads v1", hashes.as_flattened())
    }

    pub fn compute_rank(&self) -> CheckpointRank {
        CheckpointRank {
            plan: self.plan,
            entry_count: self.heads.iter().map(|head| u64::from(head.prefix.length)).sum(),
            commitment_count: self.commitments.len() as u8,
        }
    }

    /// Returns the one of `validators` that proposes for `valley` in `round`: that with the greatest hash. Nodes whose
    /// sets differ in a few members thus agree in most rounds.
    pub fn select_proposer(
        valley: &str,
        round: u32,
        validators: impl IntoIterator<Item = ChargerId>,
    ) -> Option<ChargerId> {
        let key = blake3::derive_key("cowbridge proposer v1", &encode(&(valley, round)));
        validators.into_iter().max_by_key(|validator| hash_parts(Some(&key), &[&validator.0.to_le_bytes()]))
    }

    /// Returns whether its round is that of its proposer, among `validators`.
    pub fn is_scheduled(&self, validators: impl IntoIterator<Item = ChargerId>) -> bool {
        Self::select_proposer(&self.valley, self.round, validators) == Some(self.proposer)
    }

    /// Returns the index of `log` in `heads`.
    pub fn find_head_index(&self, log: ChargerId) -> Option<usize> {
        self.heads.binary_search_by_key(&log, |head| head.log).ok()
    }

    /// Returns 0 for a log that the checkpoint omits.
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.find_head_index(log).map_or(0, |index| self.heads[index].prefix.length)
    }

    pub fn find_commitment(&self, tag: CommitmentTag) -> Option<&Commitment> {
        self.commitments.iter().find(|commitment| commitment.tag == tag)
    }
}

#[derive(Deserialize, Serialize)]
struct WireCheckpoint {
    valley: String,
    plan: PlanId,
    round: u32,
    proposer: ChargerId,
    /// Per head: the count of skipped log indexes, and the length.
    heads: Vec<(u32, u32)>,
    /// The index and the next plan of each head whose next plan is not `plan`.
    next_plans: Vec<(u32, PlanId)>,
    heads_digest: Hash,
    commitments: Vec<Commitment>,
}

impl From<Checkpoint> for WireCheckpoint {
    fn from(Checkpoint { valley, plan, round, proposer, heads, heads_digest, commitments }: Checkpoint) -> Self {
        let next_plans = (0..).zip(heads.iter().map(|head| head.prefix.next_plan));
        let next_plans = next_plans.filter(|&(_, next_plan)| next_plan != plan).collect();
        let mut next_log = 0;
        let encode_head = |CheckpointHead { log, prefix }| {
            (log.0.wrapping_sub(std::mem::replace(&mut next_log, log.0.wrapping_add(1))), prefix.length)
        };
        let heads = heads.into_iter().map(encode_head).collect();
        Self { valley, plan, round, proposer, heads, next_plans, heads_digest, commitments }
    }
}

impl TryFrom<WireCheckpoint> for Checkpoint {
    type Error = DecodeError;

    fn try_from(wire: WireCheckpoint) -> Result<Self, DecodeError> {
        let WireCheckpoint { valley, plan, round, proposer, heads_digest, commitments, .. } = wire;
        require_range(valley.len() <= MAX_VALLEY_NAME_BYTES, "valley_name_bytes", valley.len())?;
        require_range(wire.heads.len() <= MAX_CHECKPOINT_LOG_COUNT, "checkpoint_log_count", wire.heads.len())?;
        let is_ascending = commitments.is_sorted_by(|left, right| left.tag < right.tag);
        require_range(is_ascending && commitments.len() <= MAX_COMMITMENT_COUNT, "commitments", commitments.len())?;
        for byte_count in commitments.iter().map(|commitment| commitment.parameters.len()) {
            let max_bytes = BASE_PARAMETER_BYTES + PARAMETER_BYTES_PER_LOG * wire.heads.len();
            require_range(byte_count <= max_bytes, "commitment_parameter_bytes", byte_count)?;
        }
        let (mut heads, mut next_log) = (Vec::with_capacity(wire.heads.len()), 0_u32);
        for (skipped_count, length) in wire.heads {
            let log = ChargerId(next_log.saturating_add(skipped_count));
            require_range(log.to_index() < MAX_CHARGER_COUNT, "log", log.0)?;
            require_range(length > 0, "checkpoint_length", length)?;
            heads.push(CheckpointHead { log, prefix: CertifiedPrefix { length, next_plan: plan } });
            next_log = log.0 + 1;
        }
        for (index, next_plan) in wire.next_plans {
            require_range((index as usize) < heads.len(), "head_index", index)?;
            heads[index as usize].prefix.next_plan = next_plan;
        }
        Ok(Self { valley, plan, round, proposer, heads, heads_digest, commitments })
    }
}
