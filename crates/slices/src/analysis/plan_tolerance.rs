//! What a whole plan tolerates: the least over the systems of its valleys.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::{FastPath, FastPathTolerance, Tolerance, assess_faults, compute_tolerance, count_members_by_domain};
use crate::plan::list_busiest_chargers;
use crate::{QuorumPlan, TrafficHistory};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct PlanTolerance {
    pub liars: Tolerance,
    pub valleys: Tolerance,
    /// At index `n`: the Byzantine chargers that can neither split nor block together with any `n + 1` whole valleys.
    pub extra_liar_counts: Vec<usize>,
    /// Whether the busiest 5% of the roster can neither split nor block.
    pub tolerates_busiest_chargers: bool,
    /// `None` unless, for each valley, all chargers follow one set that has fast quorums.
    pub fast_path: Option<FastPathTolerance>,
}

impl PlanTolerance {
    /// Returns `None` unless, for the logs of every valley, each charger has a quorum and all quorums are proven to
    /// intersect.
    pub fn compute(plan: &QuorumPlan, traffic: &TrafficHistory, fast_margin: u32) -> Option<Self> {
        let busiest_chargers = list_busiest_chargers(traffic);
        let systems = plan.list_roster_systems(traffic).into_par_iter();
        let tolerances =
            systems.map(|valley| Self::from_sets(&plan.list_sets(valley), traffic, &busiest_chargers, fast_margin));
        tolerances.collect::<Option<Vec<_>>>()?.into_iter().reduce(Self::take_least)
    }

    fn from_sets(
        sets: &[QuorumSet],
        traffic: &TrafficHistory,
        busiest_chargers: &[NodeIndex],
        fast_margin: u32,
    ) -> Option<Self> {
        let chargers = Vec::from_iter(0..sets.len() as u32);
        let (liars, valleys) = (compute_tolerance(sets, &chargers)?, compute_tolerance(sets, &traffic.valleys)?);
        let validators = BTreeSet::from_iter(sets).into_iter().flat_map(QuorumSet::collect_nodes).collect();
        let subtract = |remaining_count: &mut usize, member_count| {
            *remaining_count = remaining_count.checked_sub(member_count)?;
            Some(*remaining_count)
        };
        let member_counts = count_members_by_domain(&validators, &traffic.valleys).into_iter();
        Some(Self {
            liars,
            valleys,
            fast_path: FastPath::new(sets, fast_margin).ok().map(|fast_path| FastPathTolerance {
                fast_margin,
                threshold: fast_path.get_fast_set().threshold,
                tolerated_liars: fast_path.derive_tolerance(liars, &chargers),
                tolerated_valleys: fast_path.derive_tolerance(valleys, &traffic.valleys),
            }),
            extra_liar_counts: member_counts.scan(liars.splitting.min(liars.blocking), subtract).collect(),
            tolerates_busiest_chargers: assess_faults(sets, busiest_chargers, &[]).is_tolerated(),
        })
    }

    fn take_least(self, other: Self) -> Self {
        let take_least = |left: Tolerance, right: Tolerance| Tolerance {
            splitting: left.splitting.min(right.splitting),
            blocking: left.blocking.min(right.blocking),
        };
        let extra_counts = self.extra_liar_counts.into_iter().zip(other.extra_liar_counts);
        Self {
            liars: take_least(self.liars, other.liars),
            valleys: take_least(self.valleys, other.valleys),
            fast_path: self.fast_path.zip(other.fast_path).map(|(left, right)| left.take_least(right)),
            extra_liar_counts: extra_counts.map(|(left, right)| left.min(right)).collect(),
            tolerates_busiest_chargers: self.tolerates_busiest_chargers && other.tolerates_busiest_chargers,
        }
    }
}
