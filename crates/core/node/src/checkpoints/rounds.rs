//! Proposes a checkpoint in the node's rounds, and signs those of the others.

use std::sync::Arc;

use cowbridge_protocol::{Certificate, ChargerId, Checkpoint, LedgerFormat, ValleyIndex};

use super::signer::may_outrank;
use super::{Certifier, Verdict, check_checkpoint, draft_checkpoint};

/// A validator that has had no visitor in its round makes up for it within this many.
pub(super) const MAX_LATE_ROUNDS: u32 = 16;
/// For this many rounds after a visitor has collected a whole quorum, the node also signs what is certified already.
const QUORUM_INTEREST_ROUNDS: u32 = 60;

impl Certifier<'_> {
    /// The ballots must be durable: a signature says that they have finalized its heads.
    pub fn sign_checkpoints(&mut self) {
        let may_sign =
            !self.store.is_halted() && self.replica.get_directory().can_write_format(LedgerFormat::VERSION_4);
        let Some(signer) = self.replica.get_voter().filter(|_| may_sign && !self.replica.has_damage()) else {
            return;
        };
        for committee in self.consensus.list_committees() {
            let (valley, is_validator) = (committee.get_valley(), committee.is_validator());
            let quorum_round = self.checkpoints.progress.get(&valley).and_then(|progress| progress.quorum_round);
            let needs_quorum = quorum_round.is_some_and(|round| round.abs_diff(self.round) < QUORUM_INTEREST_ROUNDS);
            // A stricter owner may require a charger that is no validator.
            if is_validator || (needs_quorum && self.consensus.is_publishing_on(valley, self.replica, self.store)) {
                let held = self.checkpoints.cache.get_valley(valley);
                let open = held.get_certificate().filter(|_| needs_quorum).into_iter().chain(held.list_proposals());
                for proposal in Vec::from_iter(open.filter(|proposal| !proposal.has_signer(signer)).cloned()) {
                    self.sign_proposal(valley, proposal, signer);
                }
            }
            if is_validator {
                self.propose_checkpoint(valley, signer);
            }
        }
    }

    fn sign_proposal(&mut self, valley: ValleyIndex, mut proposal: Certificate, signer: ChargerId) {
        let (checkpoint, digest) = (proposal.get_checkpoint(), *proposal.get_digest());
        if self.find_federation(valley, checkpoint).is_none()
            || self.checkpoints.get_progress(valley).refused_digests.contains(&digest)
        {
            return;
        }
        let transfers = self.checkpoints.cache.get_valley(valley).transfers.get_list();
        match check_checkpoint(checkpoint, valley, self.get_succession(valley), self.replica, transfers) {
            Verdict::Valid => {
                let directory = self.replica.get_directory();
                proposal.attach_hashes(&[], directory, |log, length| self.replica.get_hash(log, length));
                proposal.sign(signer, &self.identity.secret_key, directory);
                self.keep_certificate(valley, proposal);
            }
            Verdict::Pending => {}
            Verdict::Refused => {
                let held = self.checkpoints.cache.get_valley(valley);
                let refused = &mut self.checkpoints.progress.entry(valley).or_default().refused_digests;
                refused.retain(|refused| held.list_all().any(|held| held.get_digest() == refused));
                refused.push(digest);
            }
        }
    }

    /// Proposes in the last round that is the node's, if that has news and no later proposer has taken over.
    fn propose_checkpoint(&mut self, valley: ValleyIndex, proposer: ChargerId) {
        let (succession, current_round) = (self.get_succession(valley), self.round);
        let interval = self.update_wait(valley, proposer);
        let next_round = self.checkpoints.get_progress(valley).next_round.get_or_insert(current_round);
        // After a step back of the clock, it starts anew.
        let first_round = if *next_round > current_round + 1 { current_round } else { *next_round };
        *next_round = first_round.max(current_round);
        let rounds = first_round.max(current_round.saturating_sub(MAX_LATE_ROUNDS.max(interval)))..=current_round;
        let mut rounds = rounds.rev().filter(|round| round.is_multiple_of(interval)).peekable();
        let held = self.checkpoints.cache.get_valley(valley);
        if rounds.peek().is_none() || !may_outrank(held.get_rank(), valley, succession, self.replica) {
            return;
        }
        let name = &self.replica.get_directory().get_valleys().get_valley(valley).name;
        let proposers = self.list_proposers(name, succession.get_newest().plan, &succession.get_newest().federation);
        let is_own =
            |&round: &u32| Checkpoint::select_proposer(name, round, proposers.iter().copied()) == Some(proposer);
        let Some(round) = rounds.find(is_own) else { return };
        let mut signed =
            held.list_proposals().iter().filter(|it| it.has_signer(proposer)).chain(held.get_certificate());
        if signed.any(|held| (round + 1..=current_round).contains(&held.get_checkpoint().round)) {
            return;
        }
        let checkpoint = draft_checkpoint(
            valley,
            succession,
            (round, proposer),
            self.replica,
            (held.get_rank(), held.transfers.get_list()),
        );
        if let Some(checkpoint) = checkpoint.filter(|checkpoint| self.find_federation(valley, checkpoint).is_some()) {
            self.checkpoints.get_progress(valley).next_round = Some(round.max(current_round.saturating_sub(1)) + 1);
            let directory = self.replica.get_directory();
            let mut proposal = Certificate::new(Arc::new(checkpoint), directory);
            proposal.attach_hashes(&[], directory, |log, length| self.replica.get_hash(log, length));
            proposal.sign(proposer, &self.identity.secret_key, directory);
            self.keep_certificate(valley, proposal);
        }
    }
}
