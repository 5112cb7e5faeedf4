//! Plans new sets, and decides which are worth a switch. It runs on a copy of its inputs, without the office.

use std::collections::BTreeSet;
use std::ops::Range;

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_slices::{NearbyPlan, PlugIn, ValleySets, plan_nearby};
use serde::{Deserialize, Serialize};

use super::PlannerRoster;

/// A set is clearly faster if it takes at most this share of the current one's time to finality.
const MAX_TIME_RATIO: f64 = 0.97;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanReason {
    /// The founding validators are not installed.
    FirstPlan,
    /// Failed and retiring validators use up half of the slack.
    LostSlack,
    /// The set has validators beyond a road that may close.
    RoadClosure,
    /// Further chargers are running, or the season of a lower tolerance has ended.
    MoreTolerance,
    /// The valley started with the set of another one.
    LocalValidators,
    Faster,
}

#[derive(Clone, PartialEq)]
pub(super) struct ValleyState {
    pub valley: String,
    pub plan: PlanId,
    pub quorum_set: QuorumSet,
    /// A reason that holds whatever the new set is.
    pub urgent_reason: Option<PlanReason>,
    /// The most Byzantine nodes that any plan of the valley was to tolerate.
    pub expected_tolerance: usize,
    /// Whether the plan is so young that only a large gain in tolerance justifies another.
    pub is_recent: bool,
    /// Whether the set was not chosen for this valley, most of whose chargers are running by now.
    pub is_borrowed: bool,
    pub is_review_due: bool,
    /// Of the roads that can close, those beyond which `quorum_set` has a validator.
    pub crossed_roads: BTreeSet<String>,
}

/// See [`crate::ValidatorPlanner::prepare_planning`](crate::Office::prepare_planning).
pub struct PlanningTask {
    pub(super) roster: PlannerRoster,
    pub(super) valleys: Vec<ValleyState>,
    pub(super) valley_tolerance: usize,
    pub(super) time: i64,
}

pub(super) struct ProposedSet {
    pub valley: String,
    pub replaced_plan: PlanId,
    pub quorum_set: QuorumSet,
    pub is_regional: bool,
    pub reason: PlanReason,
}

/// The result of a [`PlanningTask`].
#[derive(Default)]
pub struct Proposal(pub(super) Vec<ProposedSet>);

impl PlanningTask {
    /// `list_sessions` returns the final sessions within a range of times, in order. It is called only if a plan or a
    /// review is due, and the task then takes up to minutes.
    pub fn build_proposal<E>(
        self,
        list_sessions: impl FnOnce(Range<i64>) -> Result<Vec<PlugIn>, E>,
    ) -> Result<Proposal, E> {
        // The tolerance does not depend on traffic.
        let draft = plan_nearby(&self.roster.build_traffic(&[]), self.valley_tolerance, &ValleySets::new());
        let reviewed = self.valleys.iter().filter(|state| state.is_review_due);
        let current_sets =
            ValleySets::from_iter(reviewed.map(|it| (it.valley.clone(), self.roster.index_set(&it.quorum_set).into())));
        if current_sets.is_empty() && self.select_sets(&draft).is_empty() {
            return Ok(Proposal::default());
        }
        let sessions = list_sessions(self.roster.get_session_times(self.time))?;
        let traffic = self.roster.build_traffic(&self.roster.convert_sessions(&sessions, self.time));
        Ok(Proposal(self.select_sets(&plan_nearby(&traffic, self.valley_tolerance, &current_sets))))
    }

    fn select_sets(&self, nearby: &NearbyPlan) -> Vec<ProposedSet> {
        let sets = self.roster.extract_sets(&nearby.plan);
        let propose_set = |state: &ValleyState| {
            let quorum_set = sets.get(&*state.valley)?;
            Some(ProposedSet {
                reason: state.urgent_reason.or_else(|| self.find_gain(state, quorum_set, nearby))?,
                valley: state.valley.clone(),
                replaced_plan: state.plan,
                quorum_set: quorum_set.clone(),
                is_regional: !nearby.plan.valley_sets.is_empty(),
            })
        };
        self.valleys.iter().filter_map(propose_set).collect()
    }

    fn find_gain(&self, state: &ValleyState, set: &QuorumSet, nearby: &NearbyPlan) -> Option<PlanReason> {
        let [old, new] = [&state.quorum_set, set].map(|set| self.roster.compute_tolerance(set, self.valley_tolerance));
        let is_large_gain = 2 * new.0 >= 3 * old.0 || new.0 >= state.expected_tolerance;
        let has_local_member = |set| self.roster.has_member_in(set, &state.valley);
        let avoided_roads = &nearby.avoided_roads[&state.valley];
        let gained_roads = self.roster.roads.iter().filter(|it| avoided_roads.contains(&it.road.name));
        let mut gained_roads = gained_roads.filter(|it| state.crossed_roads.contains(&it.road.name));
        let is_accepted = |min_count: Option<&usize>| new >= old || min_count.is_some_and(|&count| count <= new.0);
        let mut seasonal_roads = self.roster.roads.iter().filter(|it| it.road.season.is_some()).map(|it| &it.road.name);
        if gained_roads.any(|road| is_accepted(road.min_tolerances.get(&state.valley))) {
            Some(PlanReason::RoadClosure)
        } else if new < old || seasonal_roads.any(|it| !avoided_roads.contains(it) && !state.crossed_roads.contains(it))
        {
            // No gain is worth a wait that is certain.
            None
        } else if new > old && (is_large_gain || !state.is_recent) {
            Some(PlanReason::MoreTolerance)
        } else if state.is_borrowed && has_local_member(set) && !has_local_member(&state.quorum_set) {
            Some(PlanReason::LocalValidators)
        } else {
            let time_ratio = nearby.time_ratios.get(&state.valley);
            time_ratio.is_some_and(|&ratio| ratio <= MAX_TIME_RATIO).then_some(PlanReason::Faster)
        }
    }
}
