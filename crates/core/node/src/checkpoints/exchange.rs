//! The node's end of the gossip of checkpoints.

use cowbridge_fba::Federation;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{Certificate, ValleyIndex, VerifyError, WireCertificate};
use cowbridge_sync::{CheckpointPosition, HeldCheckpoint, ReceivedCheckpoint, Salt};

use super::Certifier;

/// Where the validators' valleys are not connected, a valley's certificate stops changing. After this many rounds the
/// chargers between them relay its proposals too.
const OVERDUE_ROUNDS: u32 = 10;
/// More than the rounds of which a proposal can be timely.
const MAX_TAKEN_ROUND_COUNT: usize = 128;
const SIGNATURE_BYTES: usize = 66;

impl Certifier<'_> {
    /// Returns the node's positions. Beyond `budget_bytes` they request only certificates.
    pub fn summarize_checkpoints(
        &mut self,
        salt: &Salt,
        is_low_traffic: bool,
        budget_bytes: usize,
    ) -> Vec<CheckpointPosition> {
        let (mut positions, mut held_bytes) = (Vec::new(), 0);
        let mut committees = Vec::from_iter(self.consensus.list_committees());
        salt.rotate_items(&mut committees);
        for committee in committees {
            let valley = committee.get_valley();
            let Some(&log) = self.replica.get_directory().get_valleys().get_valley(valley).logs.first() else {
                continue;
            };
            let change_round = *self.checkpoints.get_progress(valley).change_round.get_or_insert(self.round);
            let is_overdue = !is_low_traffic && self.round.abs_diff(change_round) > OVERDUE_ROUNDS;
            let held = self.checkpoints.cache.get_valley(valley);
            let mut position = CheckpointPosition {
                log,
                rank: (!committee.get_validators().has_refused_plan()).then(|| held.get_rank()),
                transfer_lag: held.get_transfer_lag(),
                collects_proposals: (committee.is_nearby() || is_overdue) && held_bytes < budget_bytes,
                needs_quorum: !committee.get_federation().has_short_certificates(),
                held: Vec::new(),
            };
            if held_bytes < budget_bytes {
                position.held.extend(held.list_proposals().iter().map(|proposal| HeldCheckpoint::new(proposal, salt)));
                held_bytes += encode(&position.held).len();
            }
            let is_empty = position.rank == Some(Default::default()) && position.held.is_empty();
            positions.extend((!is_empty || position.collects_proposals || position.needs_quorum).then_some(position));
        }
        positions
    }

    /// Notes the valleys of which the phone with `positions` collects a whole quorum.
    pub fn merge_interest(&mut self, positions: &[CheckpointPosition]) {
        let logs = positions.iter().filter(|position| position.needs_quorum).map(|position| position.log);
        for valley in logs.filter_map(|log| self.replica.get_directory().get_valleys().find_valley(log)) {
            self.checkpoints.get_progress(valley).quorum_round = Some(self.round);
        }
    }

    /// See [`Node::receive_certificate`](crate::Node::receive_certificate).
    pub fn receive_certificate(&mut self, wire: WireCertificate) -> Result<(), VerifyError> {
        let (has_hashes, signature_count) = (!wire.hashes.is_empty(), wire.signatures.len());
        let find_hash = |log, length| self.replica.get_hash(log, length);
        let Some(ReceivedCheckpoint { valley, mut certificate, is_held }) =
            self.checkpoints.cache.verify_certificate(wire, self.replica.get_directory(), find_hash)?
        else {
            return Ok(());
        };
        if has_hashes {
            self.convict_double_signers(valley, &certificate);
        }
        let Some(federation) = self.find_federation(valley, certificate.get_checkpoint()) else { return Ok(()) };
        certificate.retain_signers(|signer| federation.is_member(signer));
        if is_held || self.is_whole(valley, &certificate) || self.admit_proposal(valley, &certificate, federation) {
            self.store.count_learned_statement(signature_count * SIGNATURE_BYTES);
            self.keep_certificate(valley, certificate);
        }
        Ok(())
    }

    /// Returns whether to keep a new `proposal`. One that an honest node has signed is kept whatever the clock says. Of the
    /// others, the node takes one per round, from that round's proposer, and only of entries that it holds.
    fn admit_proposal(&mut self, valley: ValleyIndex, proposal: &Certificate, federation: &Federation) -> bool {
        let (checkpoint, held) = (proposal.get_checkpoint(), self.checkpoints.cache.get_valley(valley));
        let proposers = self.list_proposers(&checkpoint.valley, checkpoint.plan, federation);
        if checkpoint.compute_rank() <= held.get_rank() || !proposers.contains(&checkpoint.proposer) {
            return false;
        }
        if federation.get_own_set().find_blocking_lengths(&|id| [u32::from(proposal.has_signer(id))]) == [1] {
            return true;
        }
        let is_proposed = proposal.has_signer(checkpoint.proposer)
            && proposal
                .list_claims()
                .is_some_and(|mut claims| claims.all(|(log, it)| self.replica.holds_claim(log, &it)))
            && held.is_timely(checkpoint.round, self.round)
            && checkpoint.is_scheduled(proposers);
        let taken_rounds = &mut self.checkpoints.get_progress(valley).taken_rounds;
        if taken_rounds.len() >= MAX_TAKEN_ROUND_COUNT {
            taken_rounds.pop_first();
        }
        is_proposed && taken_rounds.insert(checkpoint.round)
    }
}
