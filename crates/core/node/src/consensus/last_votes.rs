//! What can still become final on a log for which members have stopped voting.
//!
//! An entry becomes final only after a quorum has voted for it, and that quorum shares an intact charger with every
//! other one. So once a quorum has stopped, every entry that will ever be final lies under one of its members' claims.

use std::collections::HashSet;

use cowbridge_ledger::{LogState, Rejection};
use cowbridge_protocol::{ChargerId, Claim, Claims, VotePhase};

use super::Consensus;
use super::fork::{Fork, Trace, splice_branch, trace_claim};
use crate::replica::Replayer;
use crate::{AppliedEntry, Replica};

/// A member's position on a log that it has stopped.
pub struct LastClaims {
    pub claims: Claims,
    /// See [`Statement::has_sealed`](cowbridge_protocol::Statement::has_sealed).
    pub is_sealed: bool,
}

impl LastClaims {
    /// Lists the claims that bound what can become final. A vote does not: it follows the echoes of others.
    pub fn list_bounds(&self) -> impl Iterator<Item = Claim> {
        [VotePhase::Echoed, VotePhase::Ratified, VotePhase::Accepted]
            .into_iter()
            .filter_map(|phase| self.claims[phase as usize])
    }
}

impl Consensus {
    /// See [`Node::list_last_claims`](crate::Node::list_last_claims).
    pub fn list_last_claims(&self, log: ChargerId, replica: &Replica) -> impl Iterator<Item = (ChargerId, LastClaims)> {
        let latest =
            self.committees.find_committee(log, replica).into_iter().flat_map(|committee| committee.list_latest());
        latest.filter(move |statement| statement.has_stopped(log)).filter_map(move |statement| {
            let is_sealed = statement.has_sealed(log);
            if let Some(explicit) = statement.find_explicit_claim(log) {
                return Some((statement.signer, LastClaims { claims: explicit.claims, is_sealed }));
            }
            // A claim under a digest has no hash of its own. Within the final prefix it needs none.
            let final_claim = replica.get_final_claim(log)?;
            let is_final = VotePhase::ALL.iter().all(|&phase| statement.get_length(log, phase) <= final_claim.length);
            let claims = VotePhase::ALL.map(|phase| (phase == VotePhase::Accepted).then_some(final_claim));
            is_final.then_some((statement.signer, LastClaims { claims, is_sealed }))
        })
    }

    /// See [`Node::replay_claim`](crate::Node::replay_claim).
    pub fn replay_claim(
        &self,
        final_state: &LogState,
        claim: Claim,
        visit: impl FnMut(AppliedEntry),
        replica: &Replica,
    ) -> bool {
        let (id, empty_fork) = (final_state.get_log(), Fork::default());
        if claim.length <= final_state.get_length() {
            return true;
        }
        let branch =
            match trace_claim(replica, id, self.forks.get(&id).unwrap_or(&empty_fork), claim, &mut HashSet::new()) {
                Trace::Complete(branch) => branch,
                Trace::Incomplete(_) => return false,
                // A hash that the archive has lost makes a branch look dead too.
                Trace::Dead => return !replica.has_damage(),
            };
        let ((chain, _), mut state) = (splice_branch(replica, id, &branch), final_state.clone());
        match Replayer::new(replica).advance_state(&mut state, &chain, (claim.length, claim.length), visit) {
            Ok(()) => state.get_length() == claim.length,
            // No honest charger applies an invalid entry or anything after it.
            Err(Rejection::Invalid(_)) => true,
            Err(_) => false,
        }
    }
}
