//! One node's durable position on one log.

use serde::{Deserialize, Serialize};

/// A way of backing a prefix. Proofs hold the discriminant.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum VotePhase {
    /// Backed on sight: once, on one branch, validated, and not after a stop. Without an [`EchoRule`](crate::EchoRule)
    /// this is the vote of federated voting.
    Echoed = 0,
    Accepted = 1,
    /// Under an echo rule: a majority of the validators has echoed it.
    Voted = 2,
    /// The validators of a closed plan have decided it.
    Ratified = 3,
}

impl VotePhase {
    pub const COUNT: usize = 4;
    pub const ALL: [Self; Self::COUNT] = [Self::Echoed, Self::Accepted, Self::Voted, Self::Ratified];
    /// The phases that an accept supersedes.
    pub const TENTATIVE: [Self; 3] = [Self::Echoed, Self::Voted, Self::Ratified];
    /// The phases that follow from the claims of others, in the order of the rules.
    pub const DERIVED: [Self; 3] = [Self::Voted, Self::Ratified, Self::Accepted];

    /// Returns whether accepting a conflicting entry frees a node to back that entry's branch in this phase.
    pub fn is_releasable(self) -> bool {
        matches!(self, Self::Voted | Self::Ratified)
    }
}

/// The length that the node backs in each phase.
///
/// Invariants: `finalized <= accepted`, and neither ever decreases. All echoes ever cast lie on one branch, and so do
/// all accepts. So do the claims of a releasable phase between two accepts.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Ballot {
    /// Indexed by phase.
    lengths: [u32; VotePhase::COUNT],
    finalized: u32,
    is_stopped: bool,
    is_sealed: bool,
}

impl Ballot {
    #[inline]
    pub fn get_length(&self, phase: VotePhase) -> u32 {
        self.lengths[phase as usize]
    }

    #[inline]
    pub fn get_accepted(&self) -> u32 {
        self.get_length(VotePhase::Accepted)
    }

    #[inline]
    pub fn get_finalized(&self) -> u32 {
        self.finalized
    }

    /// Returns the greatest length of any phase.
    #[inline]
    pub fn get_backed(&self) -> u32 {
        self.lengths.into_iter().fold(0, u32::max)
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Extends the claim of `phase` along its branch, as far as [`Succession`](crate::Succession) allows. An echo has
    /// no effect after a stop.
    pub fn extend_claim(&mut self, phase: VotePhase, length: u32) {
        if phase != VotePhase::Echoed || !self.is_stopped {
            self.lengths[phase as usize] = length.max(self.get_length(phase));
        }
    }

    /// Finalizes a prefix allowed by `find_final_lengths`, as far as this node has accepted it too.
    pub fn finalize(&mut self, quorum_length: u32) {
        self.finalized = self.finalized.max(quorum_length.min(self.get_accepted()));
    }

    /// Ends the echoes on this log for good. The other rules go on, because a branch may be final elsewhere.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Stops the log, and commits the node to ratifying only what the office's seal of it allows.
    pub fn seal(&mut self) {
        (self.is_stopped, self.is_sealed) = (true, true);
    }

    /// Cuts the claim of a tentative `phase` back to `common_length`, beyond which it conflicts with the accepted
    /// prefix.
    /// Its length would otherwise name the accepted branch, and be a second claim.
    pub fn release(&mut self, phase: VotePhase, common_length: u32) {
        assert!(
            phase != VotePhase::Accepted && common_length < self.get_accepted(),
            "{self:?} cannot release {phase:?}"
        );
        self.stop();
        self.lengths[phase as usize] = common_length.min(self.get_length(phase));
    }

    /// Returns whether the node may follow a branch that shares only `common_length` entries with the current one, and
    /// whose `acceptable_length` entries pass the accept rule.
    pub fn can_switch_branch(&self, common_length: u32, acceptable_length: u32) -> bool {
        self.get_accepted() <= common_length && common_length < acceptable_length
    }

    /// Accepts another branch, and releases `followed_phases`, whose claims lie on the current one.
    pub fn switch_branch(
        &mut self,
        common_length: u32,
        acceptable_length: u32,
        followed_phases: impl IntoIterator<Item = VotePhase>,
    ) {
        assert!(self.can_switch_branch(common_length, acceptable_length), "{self:?} cannot fork at {common_length}");
        self.stop();
        self.extend_claim(VotePhase::Accepted, acceptable_length);
        followed_phases.into_iter().for_each(|phase| self.release(phase, common_length));
    }
}
