//! Keeps each valley's validators fit without the treasurer. See `journal/decisions/validators/automatic-plans.md`.
//!
//! Planning is slow, so it has three steps, and the second does not need the office:
//! [`crate::ValidatorPlanner::prepare_planning`], [`PlanningTask::build_proposal`] and
//! [`crate::ValidatorPlanner::publish_proposal`].

mod abandonment;
mod blocked_logs;
mod first_plans;
mod needed_sets;
mod partitions;
mod roads;
mod roster;
mod status;
mod task;

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{PlanConsent, PlanId, QuorumSet};
use cowbridge_protocol::{
    ChargerId, DriverId, PrivateRecord, RecordNumber, Scope, Statement, ValidatorPlan, ValidatorPolicy,
    ValidatorPolicyChange,
};
use cowbridge_scenario::{DAY_S, Road};
use cowbridge_slices::{DEFAULT_VALLEY_TOLERANCE, RoadConstraint};
use serde::{Deserialize, Serialize};

pub use self::abandonment::{AbandonmentDraft, LogAbandoner};
pub use self::blocked_logs::{BlockCause, BlockedLog, BlockedLogs};
pub(crate) use self::first_plans::PendingLogs;
pub use self::first_plans::{ForcedStart, LogStarter};
pub(crate) use self::needed_sets::NeededSets;
use self::partitions::{Partitions, list_valley_chargers};
pub use self::roads::Roads;
pub use self::roster::PlannerRoster;
pub(crate) use self::status::{Disqualification, Presence, Standing, ValidatorStatuses, has_signed};
use self::status::{Readmissions, Service, Signatures};
use self::task::ValleyState;
pub use self::task::{PlanReason, PlanningTask, Proposal};
use crate::{Destinations, MonitoredPlan, Office, OfficeError, PlanPublisher, ValidatorSets};

/// If phones reach the office less often than this, the planner takes them to be offline.
const MAX_ONLINE_INTERVAL_S: f64 = 60.0 * DAY_S as f64;
/// The validators of every open plan publish statements, so speed alone adds no plan to this many.
const MAX_OPEN_PLAN_COUNT: usize = 3;

/// What the office's owner knows, and its records do not say.
#[derive(Clone, Default)]
pub struct Installation {
    /// The chargers whose keys were in the office's directory when it was opened.
    pub unissued_chargers: BTreeSet<ChargerId>,
    /// Whether the configured sets are the planner's. The office replaces others only if the treasurer asks for that.
    pub has_planned_sets: bool,
}

#[derive(Debug, Deserialize, PartialEq, Serialize)]
pub struct AutomaticPlan {
    pub valley: String,
    pub reason: PlanReason,
}

#[derive(Default)]
pub(crate) struct Planning {
    installation: Installation,
    readmissions: Readmissions,
    /// The candidates, valleys and roads of the last task. The same ones would give the same proposal.
    last_inputs: (BTreeSet<ChargerId>, Vec<ValleyState>, Vec<RoadConstraint>),
    /// The consents at the last task. Other ones may allow a set that was withheld.
    last_consents: BTreeMap<ChargerId, PlanConsent>,
    last_review_time: Option<i64>,
    proposal: Proposal,
}

impl Office {
    pub fn get_validator_policy(&self) -> ValidatorPolicy {
        let is_automatic =
            self.planning.installation.has_planned_sets && !self.node.get_policy().plan_consent.is_pinned;
        ValidatorPolicy {
            is_automatic: self.registry.are_plans_automatic.map_or(is_automatic, |(_, value)| value),
            valley_tolerance: self.registry.valley_tolerance.map_or(DEFAULT_VALLEY_TOLERANCE as u8, |(_, value)| value),
        }
    }

    /// Notes that the phone of `driver` has reached the office over the internet. Plans follow how often members do.
    pub fn record_online_member(&mut self, driver: DriverId, time: i64) {
        self.monitor.record_online_member(driver, time);
    }

    fn estimate_online_interval_s(&self, time: i64) -> Option<i64> {
        let member_count = self.registry.members.values().filter(|member| member.key.is_some()).count();
        let interval_s = (member_count as i64 * DAY_S) as f64 / self.monitor.count_daily_online_members(time);
        (1.0..=MAX_ONLINE_INTERVAL_S).contains(&interval_s).then_some(interval_s as i64)
    }
}

fn is_refusing(consents: &BTreeMap<ChargerId, PlanConsent>, id: ChargerId, set: &QuorumSet) -> bool {
    consents.get(&id).is_some_and(|consent| !consent.allows_plan(set))
}

/// Prepares the tasks of automatic planning, and publishes their proposals.
pub struct ValidatorPlanner<'a> {
    office: &'a mut Office,
}

impl<'a> ValidatorPlanner<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    pub fn set_installation(&mut self, installation: Installation) {
        self.office.planning.installation = installation;
    }

    pub fn set_validator_policy(&mut self, policy: ValidatorPolicy, time: i64) -> Result<(), OfficeError> {
        self.change_validator_policy(policy.into(), false, time)
    }

    /// If the office `may_lack_records`, it also signs a redundant `change`, which overrides those of lost records.
    pub fn change_validator_policy(
        &mut self,
        change: ValidatorPolicyChange,
        may_lack_records: bool,
        time: i64,
    ) -> Result<(), OfficeError> {
        let policy = self.office.get_validator_policy();
        if change.is_automatic.is_some_and(|value| may_lack_records || value != policy.is_automatic)
            || change.valley_tolerance.is_some_and(|value| may_lack_records || value != policy.valley_tolerance)
        {
            self.office.sign_private(&PrivateRecord::ChangeValidatorPolicy(change), time)?;
            self.office.planning.last_inputs = Default::default();
        }
        Ok(())
    }

    /// A charger whose set does not contain the office's stalls at a switch. So the office changes nothing by itself
    /// while more signers declare such a set than Byzantine nodes can be. A restart drops the statements, so each of
    /// the `running_validators` counts as such a signer until its statement is back.
    fn can_plan_automatically(&self, running_validators: &BTreeSet<ChargerId>) -> bool {
        let (directory, policy) = (self.office.node.get_replica().get_directory(), self.office.node.get_policy());
        let follows_plans = |statement: &Statement| {
            let section = statement.list_sections().next()?;
            let office_set = &policy.get_rule(&directory.get_charger(section.list_logs().next()?)?.valley).quorum_set;
            let hash = ValidatorPlan::hash_quorum_set(office_set);
            let is_office_set = |set: &QuorumSet| ValidatorPlan::hash_quorum_set(set) == hash;
            Some(section.decode_quorum_set().ok()?.replace_sets(&is_office_set, office_set).is_some())
        };
        self.office.get_validator_policy().is_automatic && {
            let find_verdict = |(id, _)| match self.office.node.get_statements().get_statement(id, Scope::Primary) {
                Some(statement) => follows_plans(statement),
                None => running_validators.contains(&id).then_some(false),
            };
            let verdicts = Vec::from_iter(directory.list_chargers().filter_map(find_verdict));
            3 * verdicts.iter().filter(|follows| !**follows).count() <= verdicts.len()
        }
    }

    /// Returns whether a plan of `set` could not decide or stop a log without the `absent` validators.
    fn is_blocked(&self, set: &QuorumSet, is_absent: impl Fn(ChargerId) -> bool) -> bool {
        let stop_set = ValidatorSets::new(self.office).draft_stop_set(set.clone());
        [set, &stop_set].iter().any(|set| !set.is_satisfied_by(&|id| !is_absent(id)))
    }

    fn update_readmissions(&mut self, valleys: &[MonitoredPlan]) {
        let started = valleys.iter().filter(|valley| !PendingLogs::new(self.office).is_awaiting_first_plan(valley));
        let started = Vec::from_iter(started);
        self.office.planning.readmissions.update_times(&self.office.monitor, &started);
    }

    fn build_roster(&self, candidates: BTreeSet<ChargerId>, roads: Vec<RoadConstraint>, time: i64) -> PlannerRoster {
        let mut roster = PlannerRoster::new(self.office.node.get_replica().get_directory(), candidates);
        (roster.roads, roster.timeouts) = (roads, self.office.monitor.get_typical_timeouts());
        roster.online_interval_s = self.office.estimate_online_interval_s(time);
        roster
    }

    /// Returns the roster, in which only running chargers that can vote and have no retirement notice are candidates.
    pub fn build_planner_roster(&mut self, time: i64) -> PlannerRoster {
        let valleys = ValidatorSets::new(self.office).list_installed_valleys();
        self.update_readmissions(&valleys);
        let statuses = ValidatorStatuses::new(self.office, &valleys);
        let urgent = valleys.iter().filter(|valley| self.is_in_need(valley, &statuses));
        self.build_roster(statuses.collect_candidates(), self.list_road_constraints(urgent, time), time)
    }

    fn needs_first_plan(&self, valley: &MonitoredPlan, statuses: &ValidatorStatuses) -> bool {
        let pending_logs = PendingLogs::new(self.office);
        pending_logs.is_awaiting_first_plan(valley) || pending_logs.needs_other_plan(valley, statuses)
    }

    fn collect_crossed_roads(&self, valley: &MonitoredPlan, roads: &[Road]) -> BTreeSet<String> {
        let is_in_force = PendingLogs::new(self.office).has_started_log(&valley.valley)
            && !PendingLogs::new(self.office).is_awaiting_first_plan(valley);
        Roads::new(self.office).collect_crossed_roads(
            if is_in_force { roads } else { &[] },
            &valley.valley,
            &valley.quorum_set,
        )
    }

    /// The `urgent` valleys need a plan whatever it tolerates. So they take the validators that their side of a closed
    /// road has, unless their set crosses it already.
    fn list_road_constraints<'v>(
        &self,
        urgent: impl Iterator<Item = &'v MonitoredPlan>,
        time: i64,
    ) -> Vec<RoadConstraint> {
        let (mut constraints, roads) =
            (Roads::new(self.office).list_constraints(time), Roads::new(self.office).list_closing_roads(time));
        for valley in urgent.filter(|_| !roads.is_empty()) {
            let crossed_roads = self.collect_crossed_roads(valley, &roads);
            for it in
                constraints.iter_mut().filter(|it| roads.contains(&it.road) && !crossed_roads.contains(&it.road.name))
            {
                it.min_tolerances.insert(valley.valley.clone(), 0);
            }
        }
        constraints
    }

    /// Returns `None` if the office does not plan by itself, or if nothing has changed since the last task.
    pub fn prepare_planning(&mut self, time: i64) -> Option<PlanningTask> {
        let policy = Some(self.office.get_validator_policy()).filter(|policy| policy.is_automatic)?;
        let plans = ValidatorSets::new(self.office).list_installed_valleys();
        self.update_readmissions(&plans);
        let statuses = ValidatorStatuses::new(self.office, &plans);
        let partitions = Partitions { office: self.office, statuses: &statuses };
        let weakening_times = partitions.list_weakening_times(&plans, time);
        let describe_valley = |plan: &MonitoredPlan| {
            self.describe_valley(plan, partitions, weakening_times.get(&plan.valley).copied(), time)
        };
        let valleys = Vec::from_iter(plans.iter().filter_map(describe_valley));
        let is_urgent =
            |plan: &&MonitoredPlan| valleys.iter().any(|it| it.valley == plan.valley && it.urgent_reason.is_some());
        let roads = self.list_road_constraints(plans.iter().filter(is_urgent), time);
        let (inputs, running) = ((statuses.collect_candidates(), valleys, roads), statuses.collect_running_chargers());
        if weakening_times != self.office.guard.weakening_times {
            self.office.guard.weakening_times = weakening_times;
            // The node's next write stores it.
            self.office.node.set_guarded_data(self.office.guard.encode());
        }
        let started = plans.iter().filter(|status| !PendingLogs::new(self.office).is_awaiting_first_plan(status));
        let validators = BTreeSet::from_iter(started.flat_map(|status| status.quorum_set.collect_nodes()));
        // A running validator whose statement has yet to arrive may refuse any plan.
        let is_signature_overdue =
            |&&id: &&ChargerId| self.office.node.get_statements().get_statement(id, Scope::Primary).is_none();
        let (mut consents, pinned) =
            (self.office.monitor.get_plan_consents().clone(), PlanConsent { is_pinned: true, ..Default::default() });
        consents.extend(validators.intersection(&running).filter(is_signature_overdue).map(|&id| (id, pinned)));
        let is_change = (std::mem::replace(&mut self.office.planning.last_inputs, inputs.clone()) != inputs)
            | (std::mem::replace(&mut self.office.planning.last_consents, consents.clone()) != consents);
        let (candidates, valleys, roads) = inputs;
        let is_review = valleys.iter().any(|state| state.is_review_due);
        if !(is_change || is_review) || candidates.is_empty() || valleys.is_empty() {
            return None;
        }
        if !self.can_plan_automatically(&(&validators & &running)) {
            self.office.planning.last_inputs = Default::default();
            return None;
        }
        self.office.planning.last_review_time =
            if is_review { Some(time) } else { self.office.planning.last_review_time };
        let roster = self.build_roster(candidates, roads, time);
        Some(PlanningTask { roster, valleys, valley_tolerance: policy.valley_tolerance.into(), time })
    }

    /// Returns `None` if the valley must not get a plan now.
    fn describe_valley(
        &self,
        status: &MonitoredPlan,
        partitions: Partitions,
        weakening_time: Option<i64>,
        time: i64,
    ) -> Option<ValleyState> {
        let (directory, timeouts) =
            (self.office.node.get_replica().get_directory(), self.office.monitor.get_typical_timeouts());
        let (plans, statuses) = (directory.get_plans(), partitions.statuses);
        let count_running_and_issued = |valley: Option<&str>| {
            let chargers = directory.list_chargers().filter(|(_, info)| valley.is_none_or(|name| info.valley == name));
            let issued = chargers.map(|(id, _)| statuses.get_status(id)).filter(|it| {
                it.standing.service == Service::Active
                    && it.standing.disqualification != Some(Disqualification::Unissued)
                    && !it.has_failed()
            });
            (issued.clone().filter(|it| it.is_running()).count(), issued.count())
        };
        let is_mostly_running = |valley| {
            let (running_count, issued_count) = count_running_and_issued(valley);
            3 * running_count > 2 * issued_count
        };
        let urgent_reason = if self.needs_first_plan(status, statuses) {
            // The request can be that of the rollout, long before a log of this valley has begun to wait.
            let request_time = self.estimate_request_time(plans.find_announcement_request()?);
            let issue_time =
                PendingLogs::new(self.office).find_first_issue_time(&status.valley).filter(|&it| it <= time);
            let waiting_time_s = time - issue_time.map_or(request_time, |it| it.max(request_time));
            let (running_count, issued_count) = count_running_and_issued(None);
            // A few chargers would decide every log, and could refuse to hand them over.
            let is_minority = 3 * running_count < issued_count && !plans.is_annulled(&status.valley);
            let timeout_s = if is_minority { timeouts.get_settling_s() } else { timeouts.signature_s / 2 };
            (is_mostly_running(None) || waiting_time_s >= timeout_s).then_some(())?;
            Some(PlanReason::FirstPlan)
        } else if !partitions.can_switch_valley(status) {
            return None;
        } else if let Some(start_time) = weakening_time {
            (time - start_time >= partitions.choose_replacement_delay_s(status, time)).then_some(())?;
            Some(PlanReason::LostSlack)
        } else if self.is_switch_in_progress(status, statuses) {
            return None;
        } else {
            None
        };
        let (age_s, min_review_age_s) = match status.plan {
            // The first week misrepresents the traffic: a stop leaves no session until the wallet places credit there.
            PlanId::Founding => {
                (time - directory.get_roster().start_time, timeouts.get_settling_s() + timeouts.signature_s)
            }
            PlanId::Published(number) => (time - self.estimate_record_time(number), timeouts.get_plan_life_s()),
        };
        let first_open_plan = plans.find_first_open_plan(&status.valley);
        let later_plans = plans.list_plans(&status.valley).filter(|plan| PlanId::Published(plan.0) > first_open_plan);
        let roads = Vec::from_iter(Roads::new(self.office).list_constraints(time).into_iter().map(|it| it.road));
        let last_review_time = self.office.planning.last_review_time;
        Some(ValleyState {
            urgent_reason,
            expected_tolerance: ValidatorSets::new(self.office).find_expected_tolerance(&status.valley),
            is_recent: age_s < timeouts.get_silence_s(),
            is_borrowed: plans.find_plan(status.plan).is_some_and(|plan| !plan.is_regional)
                && is_mostly_running(Some(&status.valley)),
            is_review_due: age_s >= min_review_age_s
                && partitions.has_representative_sessions(status, time)
                && later_plans.count() + 1 < MAX_OPEN_PLAN_COUNT
                && last_review_time.is_none_or(|last| (time - last).abs() >= timeouts.get_silence_s()),
            crossed_roads: Roads::new(self.office).collect_crossed_roads(&roads, &status.valley, &status.quorum_set),
            valley: status.valley.clone(),
            plan: status.plan,
            quorum_set: status.quorum_set.clone(),
        })
    }

    /// Returns whether over a third of the valley's running logs have yet to switch. A log whose validators are
    /// destroyed or stopped may never switch, so it does not count.
    fn is_switch_in_progress(&self, status: &MonitoredPlan, statuses: &ValidatorStatuses) -> bool {
        let node = &self.office.node;
        let may_vote = |id| !statuses.get_status(id).is_gone();
        let is_blocked = |log| {
            let plan = node.find_succession(log).and_then(|it| it.find_plan(node.get_replica().get_final_plan(log)));
            plan.is_some_and(|plan| !plan.federation.get_own_set().is_satisfied_by(&may_vote))
        };
        let mut logs = list_valley_chargers(self.office, &status.valley);
        logs.retain(|&log| {
            statuses.get_status(log).is_running() && !(status.unswitched_logs.contains(&log) && is_blocked(log))
        });
        3 * logs.iter().filter(|log| status.unswitched_logs.contains(log)).count() > logs.len()
    }

    fn estimate_record_time(&self, number: RecordNumber) -> i64 {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        self.office.registry.public_record_times.get(&number).copied().unwrap_or(start_time)
    }

    /// The request for announcements follows the first entry's arrival, which can be long after any dated record.
    fn estimate_request_time(&self, number: RecordNumber) -> i64 {
        let entries = self.office.list_finality_statuses().filter_map(|status| status.oldest_entry);
        entries.map(|entry| entry.arrival_time).min().unwrap_or(i64::MIN).max(self.estimate_record_time(number))
    }

    /// Keeps a task's proposal for [`Self::publish_proposal`]. Returns its error, after which the task is repeated.
    pub fn submit_proposal<E>(&mut self, result: Result<Proposal, E>) -> Result<(), E> {
        self.office.planning.proposal =
            result.inspect_err(|_| self.office.planning.last_inputs = Default::default())?;
        Ok(())
    }

    /// Publishes the submitted sets, except those that another plan, a conviction or a retirement has outdated, and
    /// those that the refusals of their own validators would block.
    pub fn publish_proposal(&mut self, time: i64) -> Result<Vec<AutomaticPlan>, OfficeError> {
        let Proposal(mut sets) = std::mem::take(&mut self.office.planning.proposal);
        if sets.is_empty() || !self.office.get_validator_policy().is_automatic {
            return Ok(Vec::new());
        }
        let valleys = BTreeMap::from_iter(self.office.list_plan_statuses().map(|it| (it.valley.clone(), it)));
        let roads = Roads::new(self.office).list_closing_roads(time);
        sets.retain(|set| {
            valleys.get(&set.valley).is_some_and(|valley| {
                valley.plan == set.replaced_plan && !self.adds_closed_road(valley, &set.quorum_set, &roads)
            }) && set.quorum_set.validators.iter().all(|&id| Standing::new(self.office, id).is_eligible())
                && self.office.node.get_policy().plan_consent.allows_plan(&set.quorum_set)
                && !self.is_blocked(&set.quorum_set, |id| {
                    is_refusing(&self.office.planning.last_consents, id, &set.quorum_set)
                })
        });
        let plans = sets
            .iter()
            .map(|set| ValidatorSets::new(self.office).draft_plan(&set.valley, &set.quorum_set, set.is_regional));
        let plans = plans.collect::<Result<_, _>>()?;
        PlanPublisher::new(self.office).publish_plans(plans, time)?;
        Ok(sets.into_iter().map(|set| AutomaticPlan { valley: set.valley, reason: set.reason }).collect())
    }

    /// Returns whether `set` would hand `valley` to validators behind one of the closing `roads` that it does not cross
    /// yet.
    fn adds_closed_road(&self, valley: &MonitoredPlan, set: &QuorumSet, roads: &[Road]) -> bool {
        !roads.is_empty()
            && !Roads::new(self.office)
                .collect_crossed_roads(roads, &valley.valley, set)
                .is_subset(&self.collect_crossed_roads(valley, roads))
    }

    /// Removes those of the planner's `sets` that a closed road has made worse than the valley's own: they cross it, or
    /// tolerate less than the treasurer accepts because the chargers beyond it are not heard.
    pub fn retain_sets_despite_roads(&self, sets: &mut BTreeMap<&str, QuorumSet>, roster: &PlannerRoster, time: i64) {
        let valleys = ValidatorSets::new(self.office).list_installed_valleys();
        let (statuses, roads) = (ValidatorStatuses::new(self.office, &valleys), Roads::new(self.office));
        let closing_roads = roads.list_closing_roads(time);
        for valley in &valleys {
            let Some(set) = sets.get(&*valley.valley) else { continue };
            let [old, new] = [&valley.quorum_set, set].map(|set| roster.compute_tolerance(set, 1));
            let is_accepted = new >= old
                || roads.find_accepted_tolerance(&valley.valley, time).is_some_and(|count| count <= new.0)
                || self.is_in_need(valley, &statuses);
            let is_cut_off = statuses.closed_roads.iter().any(|(_, unheard)| unheard.contains(&*valley.valley));
            if self.adds_closed_road(valley, set, &closing_roads)
                || is_cut_off
                || !statuses.closed_roads.is_empty() && !is_accepted
            {
                sets.remove(&*valley.valley);
            }
        }
    }

    /// Fails if one of `plans` names a stolen charger, or could not decide in a valley that has a charger installed.
    /// Every log would switch to it, and only its own validators could hand them over again.
    pub fn require_usable_plans(&mut self, plans: &[ValidatorPlan]) -> Result<(), OfficeError> {
        let valleys = ValidatorSets::new(self.office).list_installed_valleys();
        self.update_readmissions(&valleys);
        let (office, consents) = (&*self.office, self.office.monitor.get_plan_consents());
        let statuses = ValidatorStatuses::new(office, &valleys);
        let find_failure = |id, set: &QuorumSet| match statuses.get_status(id) {
            status if !status.standing.can_vote() => status.standing.disqualification.map(|cause| cause.to_string()),
            status if status.standing.service != Service::Active => Some("retiring".into()),
            _ if is_refusing(consents, id, set) => Some("refuses this plan".into()),
            status if status.is_lagging || valleys.iter().any(|it| it.absent_validators.silent.contains(&id)) => {
                Some("silent".into())
            }
            _ => None,
        };
        for plan in plans {
            let is_installed = valleys.iter().any(|status| status.valley == plan.valley);
            let set = plan.build_quorum_set();
            let is_blocked = self.is_blocked(&set, |id| find_failure(id, &set).is_some());
            if is_installed && is_blocked || plan.validators.iter().any(|&id| office.registry.is_stolen(id)) {
                let directory = office.node.get_replica().get_directory();
                let format_failure =
                    |&id| Some(format!("{} ({})", directory.format_charger(id), find_failure(id, &set)?));
                let failures = Vec::from_iter(plan.validators.iter().filter_map(format_failure)).join(", ");
                let reason = format!("it relies on validators that cannot vote: {failures}");
                return Err(OfficeError::InvalidPlan { valley: plan.valley.clone(), reason });
            }
        }
        Ok(())
    }

    fn is_in_need(&self, valley: &MonitoredPlan, statuses: &ValidatorStatuses) -> bool {
        PendingLogs::new(self.office).has_waiting_log(&valley.valley)
            || ValidatorSets::new(self.office)
                .is_weakened(valley, &|id| statuses.get_presence(id, valley) == Presence::Silent)
    }

    /// Lists the valleys whose set is weakened, cannot start a log that waits, or crosses a road that can close.
    pub fn list_valleys_in_need(&self, time: i64) -> Vec<String> {
        let mut valleys = ValidatorSets::new(self.office).list_installed_valleys();
        let statuses = ValidatorStatuses::new(self.office, &valleys);
        let roads = Vec::from_iter(Roads::new(self.office).list_constraints(time).into_iter().map(|it| it.road));
        valleys.retain(|it| self.is_in_need(it, &statuses) || !self.collect_crossed_roads(it, &roads).is_empty());
        valleys.into_iter().map(|valley| valley.valley.clone()).collect()
    }

    /// Lists the valleys in which a log still needs `charger`, given that the other retiring validators go too.
    pub fn list_dependent_valleys(&mut self, charger: ChargerId) -> Vec<String> {
        let voter = self.office.node.get_replica().get_directory().get_voter(charger);
        self.select_valleys(charger, |needs| needs.needs_validator(voter))
    }

    /// Returns whether a log needs `charger`, unless that is silent: its retirement would then wait for those that wait
    /// for the seal of its log.
    pub fn must_delay_retirement(&self, charger: ChargerId) -> bool {
        let voter = self.office.node.get_replica().get_directory().get_voter(charger);
        let must_delay = |needs: &NeededSets| {
            needs.is_presumed_voting(voter) && needs.needs_validator(voter) && !needs.can_retire_first(voter)
        };
        !self.select_valleys(charger, must_delay).is_empty()
    }

    /// Like [`Self::must_delay_retirement`], for a charger that somebody has seen destroyed. No closed road need
    /// explain its silence.
    pub fn must_delay_destroyed_charger(&self, charger: ChargerId) -> bool {
        ValidatorStatuses::new(self.office, []).get_status(charger).signatures != Signatures::Missing
            && self.must_delay_retirement(charger)
    }

    /// Selects none if only `charger` and retiring ones are left, because no plan could relieve them.
    fn select_valleys(&self, charger: ChargerId, is_selected: impl Fn(&NeededSets) -> bool) -> Vec<String> {
        let office = &*self.office;
        let is_remaining = |id| id != charger && Destinations::new(office).can_hold_credit(id);
        if !office.list_active_chargers().any(is_remaining) {
            return Vec::new();
        }
        let statuses = ValidatorStatuses::new(office, []);
        let valleys = office.list_plan_statuses().filter(|it| is_selected(&NeededSets::new(office, &statuses, it)));
        Vec::from_iter(BTreeSet::from_iter(valleys.map(|status| status.valley.clone())))
    }
}
