//! The node's own claims on branches that it does not follow.
//!
//! A node follows the branch that it echoed until it accepts another, but it may vote for or ratify another one before
//! that. After the loss of its data it may also follow a branch that it never echoed. The guard has only a fingerprint
//! of each such claim, by which the node recognizes it among the branches that members have backed.

use std::collections::HashSet;

use cowbridge_protocol::{ChargerId, Claim, Hash, VotePhase};

use super::ConsensusContext;
use super::fork::{BackedBranches, Branch, Fork, Trace, splice_branch, trace_claim};
use crate::replica::BallotEditor;

impl ConsensusContext<'_> {
    /// Updates `fork.own_claims` and returns their branches. Releases a claim that conflicts with the accepted prefix.
    pub(super) fn trace_detached_claims(
        &mut self,
        id: ChargerId,
        fork: &mut Fork,
        used_heads: &mut HashSet<Hash>,
    ) -> Vec<(VotePhase, Branch)> {
        let (old_claims, mut branches) = (std::mem::take(&mut fork.own_claims), Vec::new());
        let old_lengths = std::mem::take(&mut fork.own_common_lengths);
        for phase in VotePhase::TENTATIVE {
            let Some(claim) = self.recognize_claim(id, phase, fork) else { continue };
            match trace_claim(self.replica, id, fork, claim, used_heads) {
                Trace::Complete(branch) if branch.common_length >= self.replica.get_log(id).get_accepted() => {
                    fork.own_claims[phase as usize] = Some(claim);
                    fork.own_common_lengths[phase as usize] = branch.common_length;
                    branches.push((phase, branch));
                }
                // A hash that the archive has lost looks like a conflict too.
                Trace::Complete(_) | Trace::Dead if !self.replica.has_damage() => {
                    BallotEditor::new(self.replica, id).release_claim(phase);
                    self.mark_detached_claim_changed(id);
                }
                _ => {}
            }
        }
        if (fork.own_claims, fork.own_common_lengths) != (old_claims, old_lengths) {
            self.mark_detached_claim_changed(id);
        }
        branches
    }

    fn mark_detached_claim_changed(&mut self, id: ChargerId) {
        self.mark_claim_changed(id);
        self.replica.mark_dirty(id);
    }

    fn recognize_claim(&self, id: ChargerId, phase: VotePhase, fork: &Fork) -> Option<Claim> {
        let log = self.replica.get_log(id);
        let expected = log.get_detached_claim(phase).filter(|_| !log.is_detached(VotePhase::Accepted))?;
        let length = log.get_ballot().get_length(phase);
        let mut hashes = fork.segments.iter().filter_map(|segment| segment.get_hash(length));
        hashes.find(|hash| self.identity.compute_fingerprint(hash) == expected).map(|&hash| Claim { length, hash })
    }

    /// Extends the claim of a releasable `phase` along `branch`, which leaves the followed one. Returns whether it
    /// grew.
    pub(super) fn back_branch(
        &mut self,
        id: ChargerId,
        phase: VotePhase,
        fork: &Fork,
        branch: &Branch,
        backed: &BackedBranches,
    ) -> bool {
        let (log, valley) = (self.replica.get_log(id), self.replica.get_directory().get_valleys().find_valley(id));
        let old_length = log.get_ballot().get_length(phase);
        let extends_claim = match self.replica.get_voter().and_then(|voter| backed.get(&(voter, phase))?.first()) {
            Some(old_branch) => old_branch.count_common_entries(branch) == old_length,
            None => log.can_claim(phase) && old_length <= branch.common_length,
        };
        if !extends_claim
            || log.get_accounts().is_none()
            || branch.common_length < log.get_accepted()
            || !valley.is_some_and(|valley| self.uses_phase(phase, valley))
        {
            return false;
        }
        let (mut length, floor) =
            (self.tally_branch(id, phase, fork, branch, backed), old_length.max(branch.common_length));
        if length > floor && phase == VotePhase::Ratified {
            length = length.min(self.find_ratification_limit(id, fork, branch));
        }
        if length > floor {
            let (chain, _) = splice_branch(self.replica, id, branch);
            length = self.replay_branch(id, branch, &chain, length, |_| ()).get_length();
        }
        let Some(hash) = branch.get_own_hash(length).filter(|_| length > floor) else { return false };
        BallotEditor::new(self.replica, id).back_other_branch(phase, length, self.identity.compute_fingerprint(hash));
        true
    }
}
