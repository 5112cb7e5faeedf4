//! What the node backs of one log. It needs no entries: after a restart it may be ahead of the data.

use cowbridge_fba::{Ballot, PlanSwitch, VotePhase};

use crate::identity::Fingerprint;

#[derive(Default)]
pub(super) struct LogVotes {
    /// As in the guard.
    pub ballot: Ballot,
    /// Indexed by phase: the ballot's claim, unless it is known to lie on the followed branch. It is *detached* after a
    /// restart until the data matches it, and while the node backs another branch in that phase.
    pub detached_claims: [Option<Fingerprint>; VotePhase::COUNT],
    /// The length that a blocking set claims to have accepted, or that is certified, on whatever branch.
    pub claimed_accepted_length: u32,
    /// The longest certified prefix that the followed branch is known to hold. No voting rule reads it.
    pub certified_length: u32,
    /// What certificates had made final before the start, or before the entries were lost.
    pub lost_certified_length: u32,
}

impl LogVotes {
    #[inline]
    pub fn is_detached(&self, phase: VotePhase) -> bool {
        self.detached_claims[phase as usize].is_some()
    }

    /// Drops the detached claims that the accepts beyond `old_accepted_length` contain or contradict, as far as lengths
    /// alone tell. A tentative claim never crosses a switch entry that is not final, so one that is longer than a newly
    /// accepted switch entry lies on another branch. `list_switches` returns those of the followed branch.
    #[inline]
    pub fn release_superseded_claims<'a>(
        &mut self,
        old_accepted_length: u32,
        list_switches: impl Fn() -> &'a [PlanSwitch],
    ) {
        let accepted_length = self.ballot.get_accepted();
        for phase in VotePhase::TENTATIVE {
            let is_newly_accepted =
                |switch: &PlanSwitch| (old_accepted_length + 1..=accepted_length).contains(&switch.length);
            let is_superseded = self.ballot.get_length(phase) <= accepted_length;
            if !self.is_detached(phase) || (is_superseded && !self.ballot.is_stopped()) {
                self.detached_claims[phase as usize] = None;
            } else if is_superseded || list_switches().iter().any(is_newly_accepted) {
                self.release_claim(phase);
            }
        }
    }

    /// Drops a detached claim that conflicts with the accepted prefix.
    pub fn release_claim(&mut self, phase: VotePhase) {
        self.ballot.release(phase, 0);
        self.detached_claims[phase as usize] = None;
    }
}
