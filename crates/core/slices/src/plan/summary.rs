//! What a plan tolerates and how fast it is expected to be, for the operator.

use std::collections::BTreeSet;
use std::fmt;

use cowbridge_fba::{NodeIndex, QuorumSet};
use serde::{Deserialize, Serialize};

use crate::{
    Limit, LimitSummary, PlanTolerance, QuorumPlan, RoadImpact, Stage, Tolerance, TrafficHistory, VotingRules,
    assess_roads,
};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PlanSummary {
    pub charger_count: usize,
    pub visit_count: usize,
    /// 0 for one backbone.
    pub valley_set_count: usize,
    pub validator_count: usize,
    pub validator_valley_count: usize,
    #[serde(rename = "tolerated_liars")]
    pub byzantine_tolerance: Tolerance,
    pub tolerated_valleys: Tolerance,
    /// See [`PlanTolerance::extra_byzantine_counts`].
    #[serde(rename = "tolerated_liars_beside_valleys")]
    pub byzantine_tolerance_beside_valleys: Vec<usize>,
    /// `None` without a history.
    pub tolerates_busiest_chargers: Option<bool>,
    /// See [`PlanTolerance::fast_threshold`].
    pub fast_threshold: Option<usize>,
    /// See [`PlanTolerance::replacement_slack`].
    pub replacement_slack: usize,
    /// The limit on past traffic, without faults. `None` with less than a week of history.
    pub expected_finality: Option<LimitSummary>,
    pub roads: Vec<RoadImpact>,
}

impl PlanSummary {
    /// Returns `None` unless quorum intersection is proven for the logs of every valley.
    pub fn new(plan: &QuorumPlan, traffic: &TrafficHistory) -> Option<Self> {
        let tolerance = PlanTolerance::compute(plan, traffic)?;
        let sets = BTreeSet::from_iter(
            plan.list_roster_systems(traffic)
                .into_iter()
                .flat_map(|valley| BTreeSet::from_iter(plan.list_sets(valley))),
        );
        let validators: BTreeSet<NodeIndex> = sets.iter().flat_map(QuorumSet::collect_nodes).collect();
        let limit = Limit::from_history(traffic, plan, VotingRules::default());
        Some(Self {
            charger_count: plan.count_chargers(),
            visit_count: traffic.visits.len(),
            valley_set_count: plan.valley_sets.len(),
            validator_count: validators.len(),
            validator_valley_count: BTreeSet::from_iter(validators.iter().map(|&node| traffic.valleys[node])).len(),
            byzantine_tolerance: tolerance.byzantine_nodes,
            tolerated_valleys: tolerance.valleys,
            byzantine_tolerance_beside_valleys: tolerance.extra_byzantine_counts,
            tolerates_busiest_chargers: (!traffic.visits.is_empty()).then_some(tolerance.tolerates_busiest_chargers),
            fast_threshold: tolerance.fast_threshold,
            replacement_slack: tolerance.replacement_slack,
            expected_finality: limit.map(|limit| limit.summarize_delays(Stage::Finality)),
            roads: assess_roads(plan, traffic),
        })
    }
}

impl fmt::Display for PlanSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let scope = match self.valley_set_count {
            0 => "the same for all logs".into(),
            set_count => format!("in {set_count} regional sets"),
        };
        writeln!(
            formatter,
            "Validators: {} in {} valleys, {scope}",
            self.validator_count, self.validator_valley_count
        )?;
        for (label, Tolerance { splitting, blocking }) in
            [("Liars", self.byzantine_tolerance), ("Whole valleys", self.tolerated_valleys)]
        {
            writeln!(formatter, "{label} tolerated: {splitting} against splitting, {blocking} against blocking")?;
        }
        if let Some(extra_count) = self.byzantine_tolerance_beside_valleys.last() {
            let valley_count = self.byzantine_tolerance_beside_valleys.len();
            writeln!(formatter, "Liars tolerated in addition to any {valley_count} of the valleys: {extra_count}")?;
        }
        if let Some(is_tolerated) = self.tolerates_busiest_chargers {
            writeln!(formatter, "Busiest 5% of the chargers tolerated: {}", if is_tolerated { "yes" } else { "no" })?;
        }
        if let Some(threshold) = self.fast_threshold {
            writeln!(formatter, "Validators in a fast quorum: {threshold}")?;
        }
        writeln!(formatter, "Silent validators with which replacement grants work: {}", self.replacement_slack)?;
        self.roads.iter().try_for_each(|impact| writeln!(formatter, "{impact}"))?;
        match self.expected_finality {
            Some(summary) => {
                let [p50, p99] = summary.format_hours();
                write!(
                    formatter,
                    "Expected hours to finality, p50 / p99: {p50} / {p99} (past traffic, no faults, unlimited bandwidth)"
                )
            }
            None => {
                write!(formatter, "Expected hours need at least a week of past plug-ins (--history)")
            }
        }
    }
}
