//! What a node may ratify of a log under a closed plan.
//!
//! Ratification goes on after a stop, because the old validators may have made an entry final somewhere. If they are
//! compromised later, they could use that to spend credit which the office has replaced. So the office first *seals*
//! the log with every head that they can have decided, and waits until the ratifiers have committed to that seal.
//!
//! The credit of an abandoned log is reissued before its seal arrives. So until then, the head that its successor cites
//! takes the role of the seal.

use std::collections::HashSet;

use cowbridge_protocol::{ChargerId, Claim};

use super::ConsensusContext;
use super::fork::{Branch, Fork, Trace, trace_claim};

impl ConsensusContext<'_> {
    pub(super) fn find_followed_ratification_limit(&self, id: ChargerId) -> u32 {
        let branch = Branch::from_followed_prefix(self.replica.get_held_length(id));
        self.find_ratification_limit(id, self.consensus.forks.get(&id).unwrap_or(&Fork::default()), &branch)
    }

    /// Returns how much of `branch` the seal of log `id` allows.
    pub(super) fn find_ratification_limit(&self, id: ChargerId, fork: &Fork, branch: &Branch) -> u32 {
        let (directory, ballot) = (self.replica.get_directory(), self.replica.get_log(id).get_ballot());
        // A closure of release 0.2.0 does not list the sealed logs, so any stopped one may be.
        let closure = directory.get_charger(id).and_then(|info| directory.get_plans().find_closure(&info.valley));
        let count_common_entries = |head: &Claim| match trace_claim(self.replica, id, fork, *head, &mut HashSet::new())
        {
            Trace::Complete(sealed_branch) => sealed_branch.count_common_entries(branch),
            Trace::Incomplete(_) | Trace::Dead => 0,
        };
        if !ballot.is_sealed() {
            let successor = directory.find_successor_log(id).filter(|&log| self.replica.has_log(log));
            if let Some(head) = successor.and_then(|log| self.replica.find_cited_head(log)) {
                return count_common_entries(&head);
            } else if closure.is_some() || !ballot.is_stopped() {
                return u32::MAX;
            }
        }
        directory.get_plans().find_seal(id).into_iter().flatten().map(count_common_entries).fold(0, u32::max)
    }
}
