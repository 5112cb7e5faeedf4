//! Finality without the entries. See `journal/decisions/agreement/certificates.md`.
//!
//! A *checkpoint* names a prefix of each log of a valley, and one plan. A node signs it under that plan once it has
//! finalized those prefixes itself, so any two checkpoints agree. Enough signatures are a *certificate*.

use crate::{Ballot, EchoRule, Federation, NodeIndex, PlanId, Succession, Terms, VotePhase};

/// What a checkpoint says of one log, apart from its hash. A node guards the longest one that it has certified.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct CertifiedPrefix {
    pub length: u32,
    /// The plan that decides the entry after the prefix.
    pub next_plan: PlanId,
}

impl CertifiedPrefix {
    /// Returns the prefix of `length` entries of a branch with `terms`.
    pub fn from_terms(terms: Terms, length: u32) -> Self {
        Self { length, next_plan: terms.find_term(length).0 }
    }

    /// Returns whether a certificate under `plan` may replace this prefix by one of `length` entries. `final_plan`
    /// decides the entry after those that the node has finalized itself.
    ///
    /// Checkpoints are only partly ordered, so each log keeps its own maximum. A plan that the log has left has no more
    /// say, even while it is open for other logs.
    pub fn can_extend(self, plan: PlanId, length: u32, final_plan: PlanId) -> bool {
        length > self.length && plan >= self.next_plan.max(final_plan)
    }
}

impl EchoRule {
    /// Returns the fewest validators that are both a splitting and a blocking set of the planned set. Fewer than the
    /// first cannot finalize conflicting entries, and fewer than the second cannot get an unchecked entry accepted.
    pub fn get_certificate_threshold(&self) -> usize {
        let (threshold, member_count) =
            (self.get_planned_set().threshold as usize, self.get_planned_set().count_members());
        (2 * threshold - member_count).max(member_count - threshold + 1)
    }
}

impl Federation {
    /// A node whose set is weaker than the planned one could finalize what no quorum of that set has accepted. It signs
    /// nothing, so a certificate needs no declared sets.
    pub fn may_sign_checkpoints(&self) -> bool {
        self.get_echo_rule().is_none_or(|rule| rule.is_required_by(self.get_own_set()))
    }

    /// Lets the accepts of `signer` count although its set is unknown: its signature of a checkpoint says that the set
    /// requires the planned one. Returns whether that is a change.
    pub fn declare_checkpoint_signer(&mut self, signer: NodeIndex) -> bool {
        let rule = self.get_echo_rule().filter(|_| self.get_declared_set(signer).is_none());
        rule.map(|rule| rule.get_planned_set().clone()).is_some_and(|set| self.declare_quorum_set(signer, &set))
    }

    /// Returns a lower bound on the signers for which [`Self::is_certificate`] holds.
    pub fn count_min_signers(&self) -> usize {
        let own_set = self.get_own_set();
        let slice_count = (own_set.threshold as usize).saturating_sub(own_set.inner_sets.len());
        self.get_echo_rule().map_or(slice_count, |rule| rule.get_certificate_threshold().min(slice_count))
    }

    /// Returns whether the signers of a checkpoint are a whole quorum or, for a node with short certificates,
    /// reach the certificate threshold.
    pub fn is_certificate(&self, has_signed: impl Fn(NodeIndex) -> bool) -> bool {
        let get_lengths = |node| [u32::from(has_signed(node))];
        let reaches_threshold =
            |rule: &EchoRule| rule.find_reached_lengths(rule.get_certificate_threshold(), &get_lengths) == [1];
        (self.has_short_certificates() && self.get_echo_rule().is_some_and(reaches_threshold))
            || self.find_slice_lengths(get_lengths) == [1]
    }
}

impl Succession {
    /// Returns how many of its `final_length` entries of a log the node may sign under `plan`. An owner who refuses a
    /// later plan thus gets none of that plan's entries through an earlier one.
    pub fn find_signable_length(&self, plan: PlanId, terms: Terms, final_length: u32) -> u32 {
        let may_sign = self.find_plan(plan).is_some_and(|it| it.federation.may_sign_checkpoints());
        if may_sign { terms.limit_accepts(plan, final_length) } else { 0 }
    }

    /// See [`Federation::declare_checkpoint_signer`].
    pub fn declare_checkpoint_signer(&mut self, plan: PlanId, signer: NodeIndex) -> bool {
        let federation = self.list_federations_mut().find(|(other, _)| *other == plan);
        federation.is_some_and(|(_, federation)| federation.declare_checkpoint_signer(signer))
    }

    /// The validators of a closed plan may have been compromised since, so their signatures no longer count.
    pub fn is_certificate(&self, plan: PlanId, has_signed: impl Fn(NodeIndex) -> bool) -> bool {
        self.find_plan(plan).is_some_and(|it| it.is_open && it.federation.is_certificate(has_signed))
    }
}

impl Ballot {
    /// Returns whether a node that has lost its data may start this log from a snapshot of `length` entries. It
    /// recovers each claim by its hash at the claim's length, and a snapshot has none of the earlier hashes.
    pub fn can_start_from_snapshot(&self, length: u32) -> bool {
        length <= self.get_length(VotePhase::Accepted) || self.get_backed() == 0
    }
}
