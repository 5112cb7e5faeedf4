//! What can still become final on a log for which members have stopped voting.
//!
//! An entry becomes final only after a quorum has voted for it, and that quorum shares an intact charger with every
//! other one. So once a quorum has stopped, every entry that will ever be final lies under one of its members' claims.

use std::collections::HashSet;

use cowbridge_ledger::{LogState, Rejection};
use cowbridge_protocol::{ChargerId, Claim, Side};

use crate::fork::{Fork, Trace};
use crate::{AppliedEntry, Node};

impl Node {
    /// Returns the members whose latest statement says that they will never again vote for `log`, each with its voted
    /// and its accepted prefix.
    pub fn list_last_claims(&self, log: ChargerId) -> impl Iterator<Item = (ChargerId, [Option<Claim>; 2])> {
        let latest = self
            .committees
            .find_committee(log, &self.replica)
            .into_iter()
            .flat_map(|committee| committee.list_latest());
        latest.filter(move |statement| statement.has_stopped(log)).filter_map(move |statement| {
            if let Some(single) = statement.find_single(log) {
                return Some((statement.signer, single.claims));
            }
            // A claim under a digest has no hash of its own. Within the final prefix it needs none.
            let final_claim = self.replica.get_final_claim(log)?;
            let is_final = Side::BOTH.iter().all(|&side| statement.get_length(log, side) <= final_claim.length);
            is_final.then_some((statement.signer, [None, Some(final_claim)]))
        })
    }

    /// Visits the entries under `claim` that can still become final, starting from `final_state`, the state after the
    /// final prefix. Authorizations are not checked, because the blocking rule accepts without them.
    ///
    /// Returns false if some of those entries, or something that they cite, has not arrived yet.
    pub fn replay_claim(&self, final_state: &LogState, claim: Claim, visit: impl FnMut(AppliedEntry)) -> bool {
        let (id, empty_fork) = (final_state.get_log(), Fork::default());
        if claim.length <= final_state.get_length() {
            return true;
        }
        let branch = match self.trace_claim(id, self.forks.get(&id).unwrap_or(&empty_fork), claim, &mut HashSet::new())
        {
            Trace::Complete(branch) => branch,
            Trace::Incomplete(_) => return false,
            // A hash that the archive has lost makes a branch look dead too.
            Trace::Dead => return self.replica.archive.damage.borrow().is_empty(),
        };
        let ((chain, _), mut state) = (self.splice_branch(id, &branch), final_state.clone());
        match self.replica.advance_state(&mut state, &chain, (claim.length, claim.length), visit) {
            Ok(()) => state.get_length() == claim.length,
            // No honest charger applies an invalid entry or anything after it.
            Err(Rejection::Invalid(_)) => true,
            Err(_) => false,
        }
    }
}
