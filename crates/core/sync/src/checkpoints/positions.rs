//! What each end tells the other that it holds of each valley's checkpoints.

use cowbridge_protocol::{Certificate, ChargerId, CheckpointRank, ValleyIndex, Valleys};
use serde::{Deserialize, Serialize};

use crate::Salt;

/// Names a checkpoint of a known valley during one contact.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct CheckpointId {
    pub round: u32,
    pub proposer: ChargerId,
    /// Tells apart the checkpoints of a proposer that equivocates.
    pub fingerprint: u8,
}

impl CheckpointId {
    pub fn new(certificate: &Certificate, salt: &Salt) -> Self {
        let (checkpoint, fingerprint) =
            (certificate.get_checkpoint(), salt.compute_fingerprint(certificate.get_digest()));
        Self { round: checkpoint.round, proposer: checkpoint.proposer, fingerprint }
    }
}

/// A checkpoint of which a party requests further signatures.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HeldCheckpoint {
    pub id: CheckpointId,
    pub has_hashes: bool,
    /// The signers in ascending order, each as the count of skipped indexes.
    signer_gaps: Vec<u32>,
}

impl HeldCheckpoint {
    pub fn new(certificate: &Certificate, salt: &Salt) -> Self {
        let mut next_index = 0;
        let signers = certificate.list_signatures().iter().map(|signature| signature.signer.0);
        Self {
            id: CheckpointId::new(certificate, salt),
            has_hashes: certificate.get_hashes().is_some(),
            signer_gaps: signers.map(|index| index - std::mem::replace(&mut next_index, index + 1)).collect(),
        }
    }

    /// Returns the signers in ascending order.
    pub fn list_signers(&self) -> Vec<ChargerId> {
        let mut next_index = 0_u32;
        let decode_gap = |&gap: &u32| {
            let index = next_index.saturating_add(gap);
            next_index = index.saturating_add(1);
            ChargerId(index)
        };
        self.signer_gaps.iter().map(decode_gap).collect()
    }
}

/// A charger that omits a valley holds nothing of it, and requests only its certificate. A phone that omits one requests
/// nothing.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct CheckpointPosition {
    /// Any log of the valley.
    pub log: ChargerId,
    /// That of the party's certificate. `None` if it takes nothing, because its owner has refused the newest plan.
    pub rank: Option<CheckpointRank>,
    /// By how many entries its transfer list is behind its certificate. `None` if it needs the whole list.
    pub transfer_lag: Option<u64>,
    /// It takes proposals that it does not hold yet.
    pub collects_proposals: bool,
    /// It needs a whole quorum, so it takes more signatures than the planned threshold.
    pub needs_quorum: bool,
    pub held: Vec<HeldCheckpoint>,
}

impl CheckpointPosition {
    /// Returns the position of a charger that omits the valley of `log`.
    pub fn new_empty(log: ChargerId) -> Self {
        Self { log, rank: Some(CheckpointRank::default()), ..Self::default() }
    }

    /// Returns the first of `positions` for each of `valleys`, by valley.
    pub fn index_by_valley<'a>(positions: &'a [Self], valleys: &Valleys) -> Vec<(ValleyIndex, Option<&'a Self>)> {
        let mut indexed = Vec::from_iter(valleys.list_valleys().map(|(valley, _)| (valley, None)));
        for position in positions {
            if let Some(valley) = valleys.find_valley(position.log) {
                indexed[usize::from(valley)].1.get_or_insert(position);
            }
        }
        indexed
    }
}
