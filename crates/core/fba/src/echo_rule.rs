//! A phase before federated voting, with which the honest validators alone are a fast quorum.
//!
//! Of `n` validators at most `f` are faulty, and `m = n / 2 + 1` are a majority. A node votes for what `m` have echoed.
//! If `m + f` have echoed an entry, then `m` of them are honest and their echoes durable. Every honest node will see
//! those, and no other branch can collect `m`. So all of them vote for the entry, and it becomes final everywhere
//! without a faulty node's help. A node that sees `m + f` echoes therefore need not wait for that.

use serde::{Deserialize, Serialize};

use crate::{NodeIndex, QuorumSet};

#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct EchoRule {
    /// Flat, valid and sorted.
    planned_set: QuorumSet,
    fault_count: u32,
}

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "threshold={threshold} of member_count={member_count} cannot tolerate fault_count={fault_count}: the set must be \
     flat, with member_count >= 4 * fault_count and (member_count + fault_count) / 2 < threshold <= member_count - \
     fault_count"
)]
pub struct EchoRuleError {
    threshold: u32,
    member_count: usize,
    fault_count: u32,
}

impl EchoRule {
    pub fn new(mut planned_set: QuorumSet, fault_count: u32) -> Result<Self, EchoRuleError> {
        planned_set.validators.sort_unstable();
        match Self::find_max_fault_count(&planned_set) {
            Some(max_count) if fault_count <= max_count => Ok(Self { planned_set, fault_count }),
            _ => Err(EchoRuleError {
                threshold: planned_set.threshold,
                member_count: planned_set.count_members(),
                fault_count,
            }),
        }
    }

    /// Returns the most faulty validators that a rule over `planned_set` can tolerate, if it can have a rule at all.
    pub fn find_max_fault_count(planned_set: &QuorumSet) -> Option<u32> {
        let tolerated_count = planned_set.count_tolerated_members().filter(|_| planned_set.inner_sets.is_empty())?;
        Some(tolerated_count.min(planned_set.count_members() as u32 / 4))
    }

    /// Returns the rule that tolerates as many faulty validators as `planned_set` does, if there is one.
    pub fn with_full_tolerance(planned_set: &QuorumSet) -> Option<Self> {
        Self::new(planned_set.clone(), planned_set.count_tolerated_members()?).ok()
    }

    /// Returns whether any `fault_count + 1` validators split the planned set. Otherwise they can make two nodes with that
    /// set conflict on the fast path, although the two are intertwined.
    pub fn tolerates_every_non_splitting_set(&self) -> bool {
        2 * self.planned_set.threshold as usize <= self.planned_set.count_members() + self.fault_count as usize + 1
    }

    /// Ignores the order of the validators. `set` is valid.
    pub(crate) fn is_planned_set(&self, set: &QuorumSet) -> bool {
        let QuorumSet { threshold, validators, .. } = &self.planned_set;
        (set.threshold, set.validators.len(), set.inner_sets.len()) == (*threshold, validators.len(), 0)
            && (set.validators == *validators
                || set.validators.iter().all(|node| validators.binary_search(node).is_ok()))
    }

    /// Returns whether every slice of `set` satisfies the planned set, by containing it as an inner set.
    pub(crate) fn is_required_by(&self, set: &QuorumSet) -> bool {
        let count_requiring = || set.inner_sets.iter().filter(|inner| self.is_required_by(inner)).count();
        self.is_planned_set(set) || set.count_members() - count_requiring() < set.threshold as usize
    }

    pub fn get_planned_set(&self) -> &QuorumSet {
        &self.planned_set
    }

    pub fn get_fault_count(&self) -> u32 {
        self.fault_count
    }

    /// Returns the number of echoes after which a node votes.
    pub fn get_vote_threshold(&self) -> usize {
        self.planned_set.count_members() / 2 + 1
    }

    /// Returns the number of echoes after which a node that trusts the planned set finalizes.
    pub fn get_fast_threshold(&self) -> usize {
        self.get_vote_threshold() + self.fault_count as usize
    }

    /// Returns the number of stopped validators that include an honest member of every majority.
    pub fn get_stop_threshold(&self) -> usize {
        self.planned_set.count_members() - self.get_vote_threshold() + self.fault_count as usize + 1
    }

    /// Returns the planned set with the stop threshold.
    pub fn build_stop_set(&self) -> QuorumSet {
        QuorumSet { threshold: self.get_stop_threshold() as u32, ..self.planned_set.clone() }
    }

    /// Returns, per lane, the greatest length that `validator_count` validators reach.
    pub(crate) fn find_reached_lengths<const N: usize>(
        &self,
        validator_count: usize,
        get_lengths: &impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        self.planned_set.select_lengths(get_lengths, &|_| validator_count)
    }
}
