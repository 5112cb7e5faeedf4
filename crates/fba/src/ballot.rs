//! One node's durable position on one log.

use serde::{Deserialize, Serialize};

/// Lengths on the branch that the node currently follows.
///
/// Invariants: `finalized <= accepted`; neither ever decreases; all votes ever cast lie on one branch, and so do all
/// accepts.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Ballot {
    voted: u32,
    accepted: u32,
    finalized: u32,
    is_stopped: bool,
}

impl Ballot {
    pub fn get_voted(&self) -> u32 {
        self.voted
    }

    pub fn get_accepted(&self) -> u32 {
        self.accepted
    }

    pub fn get_finalized(&self) -> u32 {
        self.finalized
    }

    /// Returns the length that the node has voted for or accepted.
    pub fn get_backed(&self) -> u32 {
        self.voted.max(self.accepted)
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Votes for a prefix that the node holds and has validated. Has no effect once voting has stopped.
    pub fn vote(&mut self, validated_length: u32) {
        if !self.is_stopped {
            self.voted = self.voted.max(validated_length);
        }
    }

    /// Accepts a prefix of the followed branch, as allowed by `Federation::find_acceptable_lengths`.
    pub fn accept(&mut self, acceptable_length: u32) {
        self.accepted = self.accepted.max(acceptable_length);
    }

    /// Finalizes a prefix allowed by `Federation::find_final_lengths`, as far as this node has accepted it too.
    pub fn finalize(&mut self, quorum_length: u32) {
        self.finalized = self.finalized.max(quorum_length.min(self.accepted));
    }

    /// Ends voting on this log for good. Accepting and finalizing go on, because a branch may be final elsewhere.
    pub fn stop_voting(&mut self) {
        self.is_stopped = true;
    }

    /// Returns whether the node may follow a branch that shares only `common_length` entries with the current one, and
    /// whose `acceptable_length` entries pass the accept rule.
    pub fn can_switch_branch(&self, common_length: u32, acceptable_length: u32) -> bool {
        self.accepted <= common_length && common_length < acceptable_length
    }

    /// Follows another branch. The vote is cut back to the fork: its length would otherwise name the new branch, and
    /// be a second vote.
    pub fn switch_branch(&mut self, common_length: u32, acceptable_length: u32) {
        assert!(self.can_switch_branch(common_length, acceptable_length), "{self:?} cannot fork at {common_length}");
        self.stop_voting();
        self.voted = self.voted.min(common_length);
        self.accepted = acceptable_length;
    }
}
