//! Finality after one exchange for validators that vote on sight. See `journal/decisions/agreement/one-exchange.md`.
//!
//! A set with threshold `t` of `n` members is split by `2t - n` faulty members, so it tolerates `f = 2t - n - 1`. Its
//! *fast set* has threshold `t + f` at every level. The honest voters of a fast quorum are then a quorum, whose durable
//! votes make every intact node finalize.
//!
//! A node checks the precondition itself: it counts only members that declared its own set. The honest ones among them
//! are then one of its quorums and accept nothing else, so every node that is intertwined with it agrees.

use std::collections::BTreeSet;

use crate::{NodeIndex, QuorumSet};

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum OneExchangeError {
    #[error("no quorum set is shared by all the nodes that it names, so there is no backbone")]
    NoBackbone,
    #[error(
        "backbone threshold={threshold} of member_count={member_count} must be between {} and {}",
        member_count / 2 + 1,
        (2 * member_count + 1) / 3
    )]
    Threshold { threshold: u32, member_count: usize },
    #[error("validator {0} appears twice in the backbone's quorum set")]
    RepeatedValidator(NodeIndex),
    #[error(
        "quorum set of node {0} is neither the backbone's, nor the backbone's and all of some non-backbone members"
    )]
    UnsupportedQuorumSet(NodeIndex),
}

/// Checks the preconditions of one-exchange finality, given each node's quorum set at its index. Returns the
/// backbone's set, which has a fast set.
///
/// A node that also requires a local set passes, but keeps finalizing after two exchanges.
pub fn check_one_exchange(quorum_sets: &[QuorumSet]) -> Result<&QuorumSet, OneExchangeError> {
    let is_backbone_set =
        |set: &&QuorumSet| set.collect_nodes().iter().all(|&node| quorum_sets.get(node.to_index()) == Some(set));
    let backbone_set = quorum_sets.iter().find(is_backbone_set).ok_or(OneExchangeError::NoBackbone)?;
    backbone_set.derive_fast_set()?;
    match quorum_sets.iter().position(|set| set != backbone_set && !is_local_extension(set, backbone_set)) {
        Some(node) => Err(OneExchangeError::UnsupportedQuorumSet(NodeIndex::from_index(node))),
        None => Ok(backbone_set),
    }
}

/// Returns whether `set` requires `backbone_set` and names no backbone node elsewhere. A stricter demand on backbone
/// nodes could keep two nodes intertwined under more Byzantine nodes than the fast set allows for.
fn is_local_extension(set: &QuorumSet, backbone_set: &QuorumSet) -> bool {
    let mut local_set = set.clone();
    local_set.inner_sets.retain(|inner| inner != backbone_set);
    set.threshold as usize == set.count_members()
        && set.inner_sets.contains(backbone_set)
        && local_set.collect_nodes().is_disjoint(&backbone_set.collect_nodes())
}

impl QuorumSet {
    /// Returns the set whose satisfying nodes still satisfy this one without any nodes that do not split it.
    pub fn derive_fast_set(&self) -> Result<Self, OneExchangeError> {
        self.raise_thresholds(&mut BTreeSet::new())
    }

    fn raise_thresholds(&self, seen: &mut BTreeSet<NodeIndex>) -> Result<Self, OneExchangeError> {
        if let Some(&repeated) = self.validators.iter().find(|&&node| !seen.insert(node)) {
            return Err(OneExchangeError::RepeatedValidator(repeated));
        }
        let (threshold, member_count) = (self.threshold, self.count_members());
        let tolerated_count = (2 * threshold as usize)
            .checked_sub(member_count + 1)
            .filter(|tolerated_count| threshold as usize + tolerated_count <= member_count)
            .ok_or(OneExchangeError::Threshold { threshold, member_count })?;
        Ok(Self {
            threshold: threshold + tolerated_count as u32,
            validators: self.validators.clone(),
            inner_sets: self.inner_sets.iter().map(|inner| inner.raise_thresholds(seen)).collect::<Result<_, _>>()?,
        })
    }
}
