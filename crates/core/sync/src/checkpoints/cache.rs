//! The checkpoints that one party holds.

use std::collections::BTreeMap;

use cowbridge_protocol::{
    Certificate, ChargerId, CheckpointRank, DecodeError, Directory, Hash, ValleyIndex, VerifyError, WireCertificate,
};

use super::{CheckpointId, CheckpointSubject, CheckpointUpdate, HeldTransfers, TransferUpdate};
use crate::Salt;

/// Per valley. It is twice what rural traffic has in flight.
const MAX_PROPOSAL_COUNT: usize = 64;
/// The oldest and the newest.
const MAX_PROPOSALS_PER_PROPOSER: usize = 2;
/// Of the proposals that have reached the planned threshold. Only a party that needs a whole quorum keeps any for long.
const MAX_SHORT_CERTIFICATE_COUNT: usize = 4;
/// A proposal expires once the certificate is this many rounds newer, whatever its rank.
const MAX_PROPOSAL_AGE_ROUNDS: u32 = 60;
/// How far a proposer's clock may be ahead.
const MAX_LEAD_ROUNDS: u32 = 1;
/// A checkpoint may name this many logs whose enrolments have not arrived.
const MAX_UNKNOWN_LOG_COUNT: usize = 256;

#[derive(Clone, Default, PartialEq)]
pub struct ValleyCheckpoints {
    /// It has its hashes.
    certificate: Option<Certificate>,
    /// That of `certificate`. Every contact reads it for every valley, and computing it reads every head.
    rank: Option<CheckpointRank>,
    /// In ascending order of round. Each outranks `certificate`.
    proposals: Vec<Certificate>,
    pub transfers: HeldTransfers,
    /// At a charger, it is greatest in the valley whose certificate has changed last.
    pub arrival_index: u64,
}

/// A verified update, merged with the held copy of its checkpoint.
pub struct ReceivedCheckpoint {
    pub valley: ValleyIndex,
    pub certificate: Certificate,
    pub is_held: bool,
}

impl ValleyCheckpoints {
    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    pub fn get_rank(&self) -> CheckpointRank {
        self.rank.unwrap_or_default()
    }

    /// See [`CheckpointPosition::transfer_lag`](super::CheckpointPosition::transfer_lag).
    pub fn get_transfer_lag(&self) -> Option<u64> {
        self.transfers.count_lag_entries(self.certificate.as_ref()?.get_checkpoint())
    }

    /// Returns whether the certificate commits to a transfer list that the party lacks.
    pub fn lacks_transfer_list(&self) -> bool {
        self.certificate.as_ref().is_some_and(|certificate| self.transfers.lacks_list(certificate.get_checkpoint()))
    }

    pub fn list_proposals(&self) -> &[Certificate] {
        &self.proposals
    }

    /// Lists the certificate, and then the proposals.
    pub fn list_all(&self) -> impl Iterator<Item = &Certificate> {
        self.certificate.iter().chain(&self.proposals)
    }

    /// Returns whether `round` is recent enough for a proposal, and not ahead of the party's `current_round`.
    pub fn is_timely(&self, round: u32, current_round: u32) -> bool {
        let certified_round = self.certificate.as_ref().map_or(0, |held| held.get_checkpoint().round);
        round <= current_round + MAX_LEAD_ROUNDS
            && certified_round.min(current_round).saturating_sub(round) < MAX_PROPOSAL_AGE_ROUNDS
    }

    /// Makes `certificate`, which has its hashes, the valley's, whatever its rank.
    pub fn replace_certificate(&mut self, certificate: Certificate, current_round: u32) {
        let rank = certificate.get_checkpoint().compute_rank();
        let oldest_round =
            certificate.get_checkpoint().round.min(current_round).saturating_sub(MAX_PROPOSAL_AGE_ROUNDS);
        self.proposals
            .retain(|held| held.get_checkpoint().compute_rank() > rank && held.get_checkpoint().round >= oldest_round);
        (self.certificate, self.rank) = (Some(certificate), Some(rank));
    }

    /// Replaces the held copy of the checkpoint of `proposal`. Without one, it adds a proposal that outranks the certificate.
    pub fn insert_proposal(&mut self, proposal: Certificate, directory: &Directory) {
        let is_short_certificate = |it: &Certificate| it.reaches_planned_threshold(directory) == Some(true);
        let may_add_certificate =
            self.proposals.len() >= MAX_SHORT_CERTIFICATE_COUNT && is_short_certificate(&proposal);
        let mut copies = self.certificate.iter_mut().chain(&mut self.proposals);
        if let Some(held) = copies.find(|held| held.get_digest() == proposal.get_digest()) {
            *held = proposal;
        } else if proposal.get_checkpoint().compute_rank() > self.get_rank() {
            let (round, proposer) = (proposal.get_checkpoint().round, proposal.get_checkpoint().proposer);
            let index = self.proposals.partition_point(|held| held.get_checkpoint().round <= round);
            self.proposals.insert(index, proposal);
            self.evict_second_oldest(MAX_PROPOSALS_PER_PROPOSER, |held| held.get_checkpoint().proposer == proposer);
        }
        if may_add_certificate {
            self.evict_second_oldest(MAX_SHORT_CERTIFICATE_COUNT, is_short_certificate);
        }
        if self.proposals.len() > MAX_PROPOSAL_COUNT {
            let indexes = (0..self.proposals.len()).rev();
            let least_signed = indexes.min_by_key(|&index| self.proposals[index].list_signatures().len());
            least_signed.into_iter().for_each(|index| _ = self.proposals.remove(index));
        }
    }

    /// The oldest is kept because it completes first, even where newer ones arrive faster than signatures do.
    fn evict_second_oldest(&mut self, max_count: usize, is_counted: impl Fn(&Certificate) -> bool) {
        if self.proposals.len() > max_count {
            let indexes = Vec::from_iter((0..self.proposals.len()).filter(|&index| is_counted(&self.proposals[index])));
            if indexes.len() > max_count {
                self.proposals.remove(indexes[1]);
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct CheckpointCache {
    valleys: BTreeMap<ValleyIndex, ValleyCheckpoints>,
}

impl CheckpointCache {
    pub fn get_valley(&self, valley: ValleyIndex) -> &ValleyCheckpoints {
        static EMPTY: ValleyCheckpoints = ValleyCheckpoints {
            certificate: None,
            rank: None,
            proposals: Vec::new(),
            transfers: HeldTransfers::EMPTY,
            arrival_index: 0,
        };
        self.valleys.get(&valley).unwrap_or(&EMPTY)
    }

    pub fn get_valley_mut(&mut self, valley: ValleyIndex) -> &mut ValleyCheckpoints {
        self.valleys.entry(valley).or_default()
    }

    pub fn list_valleys(&self) -> impl Iterator<Item = (ValleyIndex, &ValleyCheckpoints)> {
        self.valleys.iter().map(|(&valley, checkpoints)| (valley, checkpoints))
    }

    /// Takes `update` if it completes the list of its valley's certificate.
    pub fn receive_transfer_update(
        &mut self,
        update: &TransferUpdate,
        directory: &Directory,
    ) -> Result<(), DecodeError> {
        match directory.get_valleys().find_valley(update.log).and_then(|valley| self.valleys.get_mut(&valley)) {
            Some(ValleyCheckpoints { certificate: Some(certificate), transfers, .. }) => {
                transfers.receive_update(update, certificate.get_checkpoint(), directory)
            }
            _ => Ok(()),
        }
    }

    /// Returns `update` with its checkpoint, or `None` if it refers to one that has been dropped since the position.
    pub fn expand_update(
        &self,
        update: CheckpointUpdate,
        directory: &Directory,
        salt: &Salt,
    ) -> Option<WireCertificate> {
        let checkpoint = match update.subject {
            CheckpointSubject::New(checkpoint) => checkpoint,
            CheckpointSubject::Held { log, id } => {
                let mut held = self.get_valley(directory.get_valleys().find_valley(log)?).list_all();
                held.find(|held| CheckpointId::new(held, salt) == id)?.get_checkpoint().clone()
            }
        };
        Some(WireCertificate { checkpoint, hashes: update.hashes, signatures: update.signatures })
    }

    /// Verifies the signatures that the cache lacks. Returns `None` for a checkpoint of an unknown valley. See
    /// [`Certificate::verify`] for `find_hash`.
    pub fn verify_certificate(
        &self,
        wire: WireCertificate,
        directory: &Directory,
        find_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> Result<Option<ReceivedCheckpoint>, VerifyError> {
        let valleys = directory.get_valleys();
        let fits_valley =
            |&valley: &_| wire.checkpoint.heads.len() <= valleys.get_valley(valley).logs.len() + MAX_UNKNOWN_LOG_COUNT;
        let Some(valley) = valleys.find_named_valley(&wire.checkpoint.valley).filter(fits_valley) else {
            return Ok(None);
        };
        let held = self.get_valley(valley).list_all().find(|held| *held.get_checkpoint() == wire.checkpoint);
        let mut certificate = held.cloned().unwrap_or_else(|| Certificate::new(wire.checkpoint, directory));
        certificate.add_signatures(wire.signatures, directory)?;
        certificate.attach_hashes(&wire.hashes, directory, find_hash);
        Ok(Some(ReceivedCheckpoint { valley, certificate, is_held: held.is_some() }))
    }
}
