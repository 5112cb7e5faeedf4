//! What a whole plan tolerates: the least over the systems of its valleys.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::{Tolerance, assess_faults, compute_tolerance, count_members_by_domain};
use crate::plan::list_busiest_chargers;
use crate::{QuorumPlan, TrafficHistory, VotingRules};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct PlanTolerance {
    pub byzantine_nodes: Tolerance,
    pub valleys: Tolerance,
    /// At index `n`: the Byzantine chargers that can neither split nor block together with any `n + 1` whole valleys.
    pub extra_byzantine_counts: Vec<usize>,
    /// Whether the busiest 5% of the roster can neither split nor block.
    pub tolerates_busiest_chargers: bool,
    /// The greatest of any valley. `None` unless, for each valley, all chargers follow one set that has an echo rule.
    pub fast_threshold: Option<usize>,
    /// The silent validators with which the office can still replace stranded credit.
    pub replacement_slack: usize,
}

impl PlanTolerance {
    /// Returns `None` unless, for the logs of every valley, each charger has a quorum and all quorums are proven to
    /// intersect.
    pub fn compute(plan: &QuorumPlan, traffic: &TrafficHistory) -> Option<Self> {
        let busiest_chargers = list_busiest_chargers(traffic);
        let systems = plan.list_roster_systems(traffic).into_par_iter();
        let tolerances = systems.map(|valley| Self::from_sets(&plan.list_sets(valley), traffic, &busiest_chargers));
        tolerances.collect::<Option<Vec<_>>>()?.into_iter().reduce(Self::take_least)
    }

    fn from_sets(sets: &[QuorumSet], traffic: &TrafficHistory, busiest_chargers: &[NodeIndex]) -> Option<Self> {
        let chargers = Vec::from_iter(0..sets.len() as u32);
        let (byzantine_nodes, valleys) =
            (compute_tolerance(sets, &chargers)?, compute_tolerance(sets, &traffic.valleys)?);
        let validators = BTreeSet::from_iter(sets).into_iter().flat_map(QuorumSet::collect_nodes).collect();
        let subtract = |remaining_count: &mut usize, member_count| {
            *remaining_count = remaining_count.checked_sub(member_count)?;
            Some(*remaining_count)
        };
        let member_counts = count_members_by_domain(&validators, &traffic.valleys).into_iter();
        Some(Self {
            byzantine_nodes,
            valleys,
            fast_threshold: VotingRules::default().find_fast_threshold(sets),
            replacement_slack: VotingRules::default().find_echo_rule(sets).map_or(byzantine_nodes.blocking, |rule| {
                rule.get_planned_set().count_members() - rule.get_stop_threshold()
            }),
            extra_byzantine_counts: member_counts
                .scan(byzantine_nodes.splitting.min(byzantine_nodes.blocking), subtract)
                .collect(),
            tolerates_busiest_chargers: assess_faults(sets, busiest_chargers, &[]).is_tolerated(),
        })
    }

    fn take_least(self, other: Self) -> Self {
        let take_least = |left: Tolerance, right: Tolerance| Tolerance {
            splitting: left.splitting.min(right.splitting),
            blocking: left.blocking.min(right.blocking),
        };
        let extra_counts = self.extra_byzantine_counts.into_iter().zip(other.extra_byzantine_counts);
        Self {
            byzantine_nodes: take_least(self.byzantine_nodes, other.byzantine_nodes),
            valleys: take_least(self.valleys, other.valleys),
            fast_threshold: self.fast_threshold.zip(other.fast_threshold).map(|(left, right)| left.max(right)),
            replacement_slack: self.replacement_slack.min(other.replacement_slack),
            extra_byzantine_counts: extra_counts.map(|(left, right)| left.min(right)).collect(),
            tolerates_busiest_chargers: self.tolerates_busiest_chargers && other.tolerates_busiest_chargers,
        }
    }
}
