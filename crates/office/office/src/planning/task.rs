//! Plans new sets, and decides which are worth a switch. It runs on a copy of its inputs, without the office.

use std::collections::BTreeMap;
use std::ops::Range;

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_slices::{NearbyPlan, PlugIn, ValleySets, plan_nearby};
use serde::{Deserialize, Serialize};

use super::PlannerRoster;
use crate::validators::compute_byzantine_tolerance;

/// A set is clearly faster if it takes at most this share of the current one's time to finality.
const MAX_TIME_RATIO: f64 = 0.97;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanReason {
    /// The founding validators are not installed.
    FirstPlan,
    /// Failed and retiring validators use up half of the slack.
    LostSlack,
    /// Further chargers are running.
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
        let sessions = list_sessions(PlannerRoster::get_session_times(self.time))?;
        let traffic = self.roster.build_traffic(&self.roster.convert_sessions(&sessions, self.time));
        Ok(Proposal(self.select_sets(&plan_nearby(&traffic, self.valley_tolerance, &current_sets))))
    }

    fn select_sets(&self, NearbyPlan { plan, time_ratios, .. }: &NearbyPlan) -> Vec<ProposedSet> {
        let sets = self.roster.extract_sets(plan);
        let propose_set = |state: &ValleyState| {
            let quorum_set = sets.get(&*state.valley)?;
            Some(ProposedSet {
                reason: state.urgent_reason.or_else(|| self.find_gain(state, quorum_set, time_ratios))?,
                valley: state.valley.clone(),
                replaced_plan: state.plan,
                quorum_set: quorum_set.clone(),
                is_regional: !plan.valley_sets.is_empty(),
            })
        };
        self.valleys.iter().filter_map(propose_set).collect()
    }

    fn find_gain(
        &self,
        state: &ValleyState,
        set: &QuorumSet,
        time_ratios: &BTreeMap<String, f64>,
    ) -> Option<PlanReason> {
        let [old, new] = [&state.quorum_set, set].map(|set| self.compute_tolerance(set));
        let is_large_gain = 2 * new.0 >= 3 * old.0 || new.0 >= state.expected_tolerance;
        let has_local_member = |set| self.roster.count_members_by_valley(set).contains_key(&*state.valley);
        if new < old {
            None
        } else if new > old && (is_large_gain || !state.is_recent) {
            Some(PlanReason::MoreTolerance)
        } else if state.is_borrowed && has_local_member(set) && !has_local_member(&state.quorum_set) {
            Some(PlanReason::LocalValidators)
        } else {
            time_ratios.get(&state.valley).is_some_and(|&ratio| ratio <= MAX_TIME_RATIO).then_some(PlanReason::Faster)
        }
    }

    /// Returns the Byzantine nodes and the whole valleys that `set` tolerates, the latter up to `valley_tolerance`, and
    /// whether it tolerates a crash.
    fn compute_tolerance(&self, set: &QuorumSet) -> (usize, usize, bool) {
        let (byzantine_count, member_counts) =
            (compute_byzantine_tolerance(set), self.roster.count_members_by_valley(set));
        let valley_count = byzantine_count / member_counts.into_values().max().unwrap_or(1);
        (byzantine_count, valley_count.min(self.valley_tolerance), set.count_blocking_nodes(&|_| false) > 1)
    }
}
