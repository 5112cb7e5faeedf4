//! What finality after one exchange tolerates. `cowbridge_fba` gives the argument.

use std::collections::BTreeMap;

use cowbridge_fba::{FULL_FAST_MARGIN, OneExchangeError, QuorumSet, check_one_exchange};
use serde::Serialize;

use super::Tolerance;

/// The fast quorums of a configuration that allows them.
#[derive(Clone, Debug)]
pub struct FastPath {
    fast_set: QuorumSet,
    /// `None` if the margin covers all that the backbone tolerates.
    limiting_margin: Option<usize>,
}

/// How many faulty failure domains are proven harmless with fast quorums, wherever they are.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct FastTolerance {
    /// No two honest chargers finalize conflicting entries, and the office replaces no credit that a final entry spent.
    pub safety: usize,
    /// What one honest charger has finalized becomes final at all of them, on a forked, convicted or retired log too.
    pub convergence: usize,
}

impl FastPath {
    pub fn new(quorum_sets: &[QuorumSet], fast_margin: u32) -> Result<Self, OneExchangeError> {
        let backbone_set = check_one_exchange(quorum_sets)?;
        let fast_set = backbone_set.derive_fast_set(fast_margin)?;
        let is_limiting = fast_set != backbone_set.derive_fast_set(FULL_FAST_MARGIN)?;
        Ok(Self { fast_set, limiting_margin: is_limiting.then_some(fast_margin as usize) })
    }

    pub fn get_fast_set(&self) -> &QuorumSet {
        &self.fast_set
    }

    /// `tolerance` is what [`compute_tolerance`](crate::compute_tolerance) gives for the same `domains`.
    pub fn derive_tolerance(&self, tolerance: Tolerance, domains: &[u32]) -> FastTolerance {
        let mut member_counts: BTreeMap<u32, usize> = BTreeMap::new();
        for node in self.fast_set.collect_nodes() {
            *member_counts.entry(domains[node as usize]).or_default() += 1;
        }
        let mut member_counts = Vec::from_iter(member_counts.into_values());
        member_counts.sort_unstable_by(|left, right| right.cmp(left));
        let convergence = (1..=tolerance.splitting.min(tolerance.blocking))
            .take_while(|&domain_count| self.covers_members(member_counts.iter().take(domain_count).sum()))
            .count();
        FastTolerance { safety: tolerance.splitting, convergence }
    }

    /// Returns whether the margin suffices for `faulty_count` backbone members that neither split nor block.
    pub fn covers_members(&self, faulty_count: usize) -> bool {
        self.limiting_margin.is_none_or(|margin| faulty_count <= margin)
    }
}
