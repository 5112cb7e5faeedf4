//! What finality after one exchange tolerates. `cowbridge_fba` gives the argument.

use cowbridge_fba::{FULL_FAST_MARGIN, OneExchangeError, QuorumSet, check_one_exchange};
use serde::{Deserialize, Serialize};

use super::{Tolerance, count_members_by_domain};

/// The fast quorums of a configuration that allows them.
#[derive(Clone, Debug)]
pub struct FastPath {
    fast_set: QuorumSet,
    /// `None` if the margin covers all that the backbone tolerates.
    limiting_margin: Option<usize>,
}

/// How many faulty failure domains are proven harmless with fast quorums, wherever they are.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct FastTolerance {
    /// No two honest chargers finalize conflicting entries, and the office replaces no credit that a final entry spent.
    pub safety: usize,
    /// What one honest charger has finalized becomes final at all of them, on a forked, convicted or retired log too.
    pub convergence: usize,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct FastPathTolerance {
    pub fast_margin: u32,
    /// The outermost threshold of a fast quorum.
    pub threshold: u32,
    pub tolerated_liars: FastTolerance,
    pub tolerated_valleys: FastTolerance,
}

impl FastPathTolerance {
    pub(super) fn take_least(self, other: Self) -> Self {
        let take_least = |left: FastTolerance, right: FastTolerance| FastTolerance {
            safety: left.safety.min(right.safety),
            convergence: left.convergence.min(right.convergence),
        };
        Self {
            threshold: self.threshold.min(other.threshold),
            tolerated_liars: take_least(self.tolerated_liars, other.tolerated_liars),
            tolerated_valleys: take_least(self.tolerated_valleys, other.tolerated_valleys),
            ..self
        }
    }
}

impl FastPath {
    pub fn new(quorum_sets: &[QuorumSet], fast_margin: u32) -> Result<Self, OneExchangeError> {
        let backbone_set = check_one_exchange(quorum_sets)?;
        let fast_set = backbone_set.derive_fast_set(fast_margin)?;
        let is_limiting = fast_set != backbone_set.derive_fast_set(FULL_FAST_MARGIN)?;
        Ok(Self { fast_set, limiting_margin: is_limiting.then_some(fast_margin as usize) })
    }

    pub(super) fn get_fast_set(&self) -> &QuorumSet {
        &self.fast_set
    }

    /// `tolerance` is what [`compute_tolerance`](crate::compute_tolerance) gives for the same `domains`.
    pub(super) fn derive_tolerance(&self, tolerance: Tolerance, domains: &[u32]) -> FastTolerance {
        let member_counts = count_members_by_domain(&self.fast_set.collect_nodes(), domains);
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
