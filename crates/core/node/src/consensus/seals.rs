//! What a node may ratify of a log under a closed plan, and what it may finalize of an abandoned log.
//!
//! Ratification goes on after a stop, because the old validators may have made an entry final somewhere. If they are
//! compromised later, they could use that to spend credit which the office has replaced. So the office first *seals*
//! the log with every head that they can have decided, and waits until the ratifiers have committed to that seal.
//!
//! The credit of an abandoned log is reissued before its seal arrives. So until then, the head that its successor cites
//! takes the role of the seal, unless the office waives it. It limits accepts too. Validators that lose their data can
//! still decide another branch. So the office signs the seal before it reissues anything, and no node that holds the
//! seal and its entries finalizes anything beyond it, whatever the validators claim.

use std::collections::HashSet;

use cowbridge_fba::PlanId;
use cowbridge_protocol::{ChargerId, Claim, VotePhase};

use super::ConsensusContext;
use super::fork::{Branch, Fork, Trace, trace_claim};
use crate::ValleyState;
use crate::replica::BallotEditor;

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
        if !ballot.is_sealed() {
            if let Some(head) = self.find_successor_head(id) {
                return self.count_covered_entries(id, fork, branch, &[head]);
            } else if closure.is_some() || !ballot.is_stopped() {
                return u32::MAX;
            }
        }
        self.count_covered_entries(id, fork, branch, directory.get_plans().find_seal(id).unwrap_or_default())
    }

    /// Returns whether log `id` has a successor, and its next entry is under a closed plan.
    fn has_accept_limit(&self, id: ChargerId) -> bool {
        let directory = self.replica.get_directory();
        directory.find_successor_log(id).and_then(|_| directory.get_charger(id)).is_some_and(|info| {
            self.replica.get_confirmed_plan(id) < directory.get_plans().find_first_open_plan(&info.valley)
        })
    }

    pub(super) fn find_followed_accept_limit(&self, id: ChargerId) -> u32 {
        if !self.has_accept_limit(id) {
            return u32::MAX;
        }
        let branch = Branch::from_followed_prefix(self.replica.get_held_length(id));
        self.find_accept_limit(id, self.consensus.forks.get(&id).unwrap_or(&Fork::default()), &branch)
    }

    /// Returns how much of `branch` the node may ratify, or has ratified. Beyond that, it accepts only what is final
    /// without its accept: a blocking set may consist of Byzantine members and of honest ones that accepted under the
    /// closed plan, while the credit of those entries is reissued.
    pub(super) fn find_accept_limit(&self, id: ChargerId, fork: &Fork, branch: &Branch) -> u32 {
        if !self.has_accept_limit(id) {
            return u32::MAX;
        }
        let followed_length = self.replica.get_log(id).get_length(VotePhase::Ratified).min(branch.common_length);
        let detached_claim = fork.own_claims[VotePhase::Ratified as usize];
        let detached_length = self.count_covered_entries(id, fork, branch, detached_claim.as_slice());
        self.find_ratification_limit(id, fork, branch).max(followed_length).max(detached_length)
    }

    /// Returns the head of log `id` that its successor log cites, unless the office has waived it.
    fn find_successor_head(&self, id: ChargerId) -> Option<Claim> {
        let directory = self.replica.get_directory();
        let successor = directory.find_successor_log(id).filter(|&log| self.replica.has_log(log))?;
        self.replica.find_cited_head(successor).filter(|_| !directory.is_terminal_head_waived(id))
    }

    /// Finalizes at the office what it can check of `claim`, which a certificate under `plan` names. Returns whether the
    /// final prefix of log `id` has grown.
    pub fn finalize_certified_claim(&mut self, id: ChargerId, plan: PlanId, claim: Claim) -> bool {
        let old_length = self.replica.get_final_length(id);
        if claim.length <= old_length || !self.replica.holds_claim(id, &claim) {
            return false;
        }
        let length = claim.length.min(self.find_followed_booking_limit(id));
        // An honest signer has finalized these entries, so they need no authorizations.
        let has_checked = self.replica.check_entries(id, length);
        let length = self.replica.get_terms(id).limit_accepts(plan, length);
        BallotEditor::new(self.replica, id).finalize_certified_prefix(length);
        let has_grown = self.replica.get_final_length(id) > old_length;
        if has_checked || has_grown {
            self.replica.mark_dirty(id);
        }
        has_grown
    }

    /// Returns the sealed heads of log `id`, if this node is the office. It replays each before it replaces credit.
    pub(super) fn list_office_heads(&self, id: ChargerId) -> &[Claim] {
        let is_office = self.replica.get_own_log().is_none();
        is_office.then(|| self.replica.get_directory().get_plans().find_seal(id)).flatten().unwrap_or_default()
    }

    /// Lists the heads that limit the ratification of log `id`, if it is abandoned and convicted. A charger takes no
    /// further entries of such a log, and so must fetch these by hash.
    pub(super) fn list_closed_log_heads(&self, id: ChargerId) -> Vec<Claim> {
        let directory = self.replica.get_directory();
        let is_certified = |valley| self.replica.get_valley_target(valley) == ValleyState::Certified;
        if !directory.is_abandoned(id)
            || !self.evidence.is_convicted(id)
            || self.replica.get_own_log().is_none()
            || directory.get_valleys().find_valley(id).is_none_or(is_certified)
        {
            return Vec::new();
        }
        directory.get_plans().find_seal(id).map_or_else(|| Vec::from_iter(self.find_successor_head(id)), Vec::from)
    }

    /// Returns the sealed heads of log `id`, if it is abandoned. A charger gets them only if the log has a successor.
    fn list_binding_heads(&self, id: ChargerId) -> &[Claim] {
        match self.replica.get_own_log() {
            Some(_) => self.replica.list_terminal_heads(id),
            None if self.replica.get_directory().is_abandoned(id) => self.list_office_heads(id),
            None => &[],
        }
    }

    pub(super) fn find_followed_booking_limit(&self, id: ChargerId) -> u32 {
        if self.list_binding_heads(id).is_empty() {
            return u32::MAX;
        }
        let branch = Branch::from_followed_prefix(self.replica.get_held_length(id));
        self.find_booking_limit(id, self.consensus.forks.get(&id).unwrap_or(&Fork::default()), &branch)
    }

    /// Returns how much of `branch` the node may accept or finalize, by votes or by a certificate. The office states no
    /// claims, so no other node waits for what it withholds. A charger has this limit once it can trace the heads.
    pub(super) fn find_booking_limit(&self, id: ChargerId, fork: &Fork, branch: &Branch) -> u32 {
        let is_missing =
            |&head| matches!(trace_claim(self.replica, id, fork, head, &mut HashSet::new()), Trace::Incomplete(_));
        match self.list_binding_heads(id) {
            [] => u32::MAX,
            heads if self.replica.get_own_log().is_some() && heads.iter().any(is_missing) => u32::MAX,
            heads => self.count_covered_entries(id, fork, branch, heads),
        }
    }

    /// Returns the length of the longest prefix of `branch` that is known to be a prefix of one of `heads`.
    fn count_covered_entries(&self, id: ChargerId, fork: &Fork, branch: &Branch, heads: &[Claim]) -> u32 {
        let count_common_entries = |&head| match trace_claim(self.replica, id, fork, head, &mut HashSet::new()) {
            Trace::Complete(sealed_branch) => sealed_branch.count_common_entries(branch),
            Trace::Incomplete(_) | Trace::Dead => 0,
        };
        heads.iter().map(count_common_entries).fold(0, u32::max)
    }
}
