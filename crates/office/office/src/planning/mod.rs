//! Keeps each valley's validators fit without the treasurer. See `journal/automatic-plans.md`.
//!
//! Planning is slow, so it has three steps, and the second does not need the office: [`crate::ValidatorPlanner::prepare_planning`],
//! [`PlanningTask::build_proposal`] and [`crate::ValidatorPlanner::publish_proposal`].

mod first_plans;
mod liveness;
mod needed_sets;
mod partitions;
mod roster;
mod task;

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{PlanConsent, PlanId, QuorumSet};
use cowbridge_node::PlanStatus;
use cowbridge_protocol::{
    ChargerId, LedgerFormat, PrivateRecord, RecordNumber, Scope, Statement, ValidatorPlan, ValidatorPolicy,
    ValidatorPolicyChange,
};
use cowbridge_scenario::DAY_S;
use cowbridge_slices::DEFAULT_VALLEY_TOLERANCE;
use serde::{Deserialize, Serialize};

pub(crate) use self::first_plans::PendingLogs;
pub use self::first_plans::{ForcedStart, LogStarter};
pub(crate) use self::liveness::has_signed;
use self::liveness::{Liveness, LivenessMonitor};
pub(crate) use self::needed_sets::{NeededSets, Voters};
pub(crate) use self::partitions::Partitions;
use self::partitions::has_representative_sessions;
pub use self::roster::PlannerRoster;
use self::task::ValleyState;
pub use self::task::{PlanReason, PlanningTask, Proposal};
use crate::{Destinations, Fleet, Office, OfficeError, PlanPublisher, ValidatorSets};

/// A first plan waits this long for two thirds of the issued chargers to be heard of.
const FIRST_PLAN_TIMEOUT_S: i64 = 2 * DAY_S;
/// It waits this long for one third. A few chargers would decide every log, and could refuse to hand them over.
const MINORITY_PLAN_TIMEOUT_S: i64 = 14 * DAY_S;
/// A plan stands this long against a small gain in tolerance.
const MIN_PLAN_AGE_S: i64 = 7 * DAY_S;
/// A plan stands this long against a faster one, so that the gain outweighs the delay that a switch causes.
const MIN_REVIEW_AGE_S: i64 = 28 * DAY_S;
const REVIEW_INTERVAL_S: i64 = 7 * DAY_S;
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
    monitor: LivenessMonitor,
    /// The candidates and valleys of the last task. The same ones would give the same proposal.
    last_inputs: (BTreeSet<ChargerId>, Vec<ValleyState>),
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
    /// while more signers declare such a set than Byzantine nodes can be. A restart drops the statements, so each of the
    /// `running_validators` counts as such a signer until its statement is back.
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

    fn assess_chargers(&mut self, statuses: &[PlanStatus]) -> Liveness {
        let statuses = Vec::from_iter(
            statuses.iter().filter(|status| !PendingLogs::new(self.office).is_awaiting_first_plan(status)),
        );
        self.office.planning.monitor.assess_chargers(&self.office.node, &statuses)
    }

    fn collect_candidates(&self, liveness: &Liveness) -> BTreeSet<ChargerId> {
        let replica = self.office.node.get_replica();
        // Release 0.1.0 puts no report into its entries. Later ones omit it only from an entry that selects a key.
        let is_unreported = |id| {
            replica.get_directory().get_active_format() > LedgerFormat::BASE
                && replica.get_checked_state(id).is_some_and(|state| state.get_length() > 0)
                && replica.get_selected_key(id).is_none()
                && Fleet::new(self.office).find_charger_report(id).is_none()
        };
        let candidates = liveness.running.iter().copied();
        candidates.filter(|&id| Voters::new(self.office).is_eligible(id) && !is_unreported(id)).collect()
    }

    /// Returns the roster, in which only running chargers that can vote and have no retirement notice are candidates.
    pub fn build_planner_roster(&mut self) -> PlannerRoster {
        let liveness = self.assess_chargers(&ValidatorSets::new(self.office).list_installed_valleys());
        PlannerRoster::new(self.office.node.get_replica().get_directory(), self.collect_candidates(&liveness))
    }

    /// Returns `None` if the office does not plan by itself, or if nothing has changed since the last task.
    pub fn prepare_planning(&mut self, time: i64) -> Option<PlanningTask> {
        let policy = Some(self.office.get_validator_policy()).filter(|policy| policy.is_automatic)?;
        let statuses = ValidatorSets::new(self.office).list_installed_valleys();
        let liveness = self.assess_chargers(&statuses);
        let weakening_times = Partitions::new(self.office).list_weakening_times(&statuses, &liveness, time);
        if weakening_times != self.office.guard.weakening_times {
            self.office.guard.weakening_times = weakening_times;
            // The node's next write stores it.
            self.office.node.set_guarded_data(self.office.guard.encode());
        }
        let started = statuses.iter().filter(|status| !PendingLogs::new(self.office).is_awaiting_first_plan(status));
        let validators = BTreeSet::from_iter(started.flat_map(|status| status.quorum_set.collect_nodes()));
        let valleys = statuses.into_iter().filter_map(|status| self.describe_valley(status, &liveness, time));
        let inputs = (self.collect_candidates(&liveness), Vec::from_iter(valleys));
        // A running validator whose statement has yet to arrive may refuse any plan.
        let is_unheard =
            |&&id: &&ChargerId| self.office.node.get_statements().get_statement(id, Scope::Primary).is_none();
        let (mut consents, pinned) =
            (self.office.node.get_plan_consents().clone(), PlanConsent { is_pinned: true, ..Default::default() });
        consents.extend(validators.intersection(&liveness.running).filter(is_unheard).map(|&id| (id, pinned)));
        let is_change = (std::mem::replace(&mut self.office.planning.last_inputs, inputs.clone()) != inputs)
            | (std::mem::replace(&mut self.office.planning.last_consents, consents.clone()) != consents);
        let (candidates, valleys) = inputs;
        let is_review = valleys.iter().any(|state| state.is_review_due);
        if !(is_change || is_review) || candidates.is_empty() || valleys.is_empty() {
            return None;
        }
        if !self.can_plan_automatically(&(&validators & &liveness.running)) {
            self.office.planning.last_inputs = Default::default();
            return None;
        }
        self.office.planning.last_review_time =
            if is_review { Some(time) } else { self.office.planning.last_review_time };
        let roster = PlannerRoster::new(self.office.node.get_replica().get_directory(), candidates);
        Some(PlanningTask { roster, valleys, valley_tolerance: policy.valley_tolerance.into(), time })
    }

    /// Returns `None` if the valley must not get a plan now.
    fn describe_valley(&self, status: PlanStatus, liveness: &Liveness, time: i64) -> Option<ValleyState> {
        let directory = self.office.node.get_replica().get_directory();
        let (plans, is_running) = (directory.get_plans(), |id| liveness.running.contains(&id));
        let count_running_and_issued = |valley: Option<&str>| {
            let chargers = directory.list_chargers().filter(|(_, info)| valley.is_none_or(|name| info.valley == name));
            let issued = chargers
                .map(|(id, _)| id)
                .filter(|&id| !PendingLogs::new(self.office).is_unissued(id) && !liveness.failed.contains(&id))
                .filter(|&id| Destinations::new(self.office).can_hold_credit(id));
            (issued.clone().filter(|&id| is_running(id)).count(), issued.count())
        };
        let is_mostly_running = |valley| {
            let (running_count, issued_count) = count_running_and_issued(valley);
            3 * running_count > 2 * issued_count
        };
        let pending_logs = PendingLogs::new(self.office);
        let urgent_reason = if pending_logs.is_awaiting_first_plan(&status) || pending_logs.needs_other_plan(&status) {
            // The request can be that of the rollout, long before a log of this valley has begun to wait.
            let request_time = self.estimate_request_time(plans.find_announcement_request()?);
            let issue_time = pending_logs.find_first_issue_time(&status.valley).filter(|&it| it <= time);
            let waiting_time_s = time - issue_time.map_or(request_time, |it| it.max(request_time));
            let (running_count, issued_count) = count_running_and_issued(None);
            let is_minority = 3 * running_count < issued_count && !plans.is_annulled(&status.valley);
            let timeout_s = if is_minority { MINORITY_PLAN_TIMEOUT_S } else { FIRST_PLAN_TIMEOUT_S };
            (is_mostly_running(None) || waiting_time_s >= timeout_s).then_some(())?;
            Some(PlanReason::FirstPlan)
        } else if !Partitions::new(self.office).can_switch_valley(&status, liveness) {
            return None;
        } else if let Some(start_time) = self.office.guard.weakening_times.get(&status.valley) {
            (time - start_time >= Partitions::new(self.office).choose_replacement_delay_s(&status, liveness, time))
                .then_some(())?;
            Some(PlanReason::LostSlack)
        } else if self.is_switch_in_progress(&status, liveness) {
            return None;
        } else {
            None
        };
        let (age_s, min_review_age_s) = match status.plan {
            PlanId::Founding => (time - directory.get_roster().start_time, roster::FIRST_HISTORY_S),
            PlanId::Published(number) => (time - self.estimate_record_time(number), MIN_REVIEW_AGE_S),
        };
        let first_open_plan = plans.find_first_open_plan(&status.valley);
        let later_plans = plans.list_plans(&status.valley).filter(|plan| PlanId::Published(plan.0) > first_open_plan);
        Some(ValleyState {
            urgent_reason,
            expected_tolerance: ValidatorSets::new(self.office).find_expected_tolerance(&status.valley),
            is_recent: age_s < MIN_PLAN_AGE_S,
            is_borrowed: plans.find_plan(status.plan).is_some_and(|plan| !plan.is_regional)
                && is_mostly_running(Some(&status.valley)),
            is_review_due: age_s >= min_review_age_s
                && has_representative_sessions(&status, liveness, time)
                && later_plans.count() + 1 < MAX_OPEN_PLAN_COUNT
                && self
                    .office
                    .planning
                    .last_review_time
                    .is_none_or(|last| time.abs_diff(last) >= REVIEW_INTERVAL_S as u64),
            valley: status.valley.clone(),
            plan: status.plan,
            quorum_set: status.quorum_set.clone(),
        })
    }

    /// Returns whether over a third of the valley's running logs have yet to switch. A log whose validators are
    /// destroyed or stopped may never switch, so it does not count.
    fn is_switch_in_progress(&self, status: &PlanStatus, liveness: &Liveness) -> bool {
        let (node, voters) = (&self.office.node, Voters::new(self.office));
        let may_vote = |id| {
            voters.can_vote(id)
                && !self.office.books.destroyed_chargers.contains(&id)
                && (node.is_in_good_standing(id) || !voters.is_unheard(id))
        };
        let is_blocked = |log| {
            let plan = node.find_succession(log).and_then(|it| it.find_plan(node.get_replica().get_final_plan(log)));
            plan.is_some_and(|plan| !plan.federation.get_own_set().is_satisfied_by(&may_vote))
        };
        let mut logs = Partitions::new(self.office).list_valley_chargers(&status.valley);
        logs.retain(|log| {
            liveness.running.contains(log) && !(status.unswitched_logs.contains(log) && is_blocked(*log))
        });
        3 * logs.iter().filter(|log| status.unswitched_logs.contains(log)).count() > logs.len()
    }

    fn estimate_record_time(&self, number: RecordNumber) -> i64 {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        self.office.registry.public_record_times.get(&number).copied().unwrap_or(start_time)
    }

    /// The request for announcements follows the first entry's arrival, which can be long after any dated record.
    fn estimate_request_time(&self, number: RecordNumber) -> i64 {
        let entries = self.office.node.list_finality_statuses().filter_map(|status| status.oldest_entry);
        entries.map(|entry| entry.arrival_time).min().unwrap_or(i64::MIN).max(self.estimate_record_time(number))
    }

    /// Keeps a task's proposal for [`Self::publish_proposal`]. Returns its error, after which the task is repeated.
    pub fn submit_proposal<E>(&mut self, result: Result<Proposal, E>) -> Result<(), E> {
        self.office.planning.proposal =
            result.inspect_err(|_| self.office.planning.last_inputs = Default::default())?;
        Ok(())
    }

    /// Publishes the submitted sets, except those that another plan, a conviction or a retirement has outdated, and those
    /// that the refusals of their own validators would block.
    pub fn publish_proposal(&mut self, time: i64) -> Result<Vec<AutomaticPlan>, OfficeError> {
        let Proposal(mut sets) = std::mem::take(&mut self.office.planning.proposal);
        if sets.is_empty() || !self.office.get_validator_policy().is_automatic {
            return Ok(Vec::new());
        }
        let current_plans = BTreeMap::from_iter(self.office.node.list_plan_statuses().map(|it| (it.valley, it.plan)));
        sets.retain(|set| {
            current_plans.get(&set.valley) == Some(&set.replaced_plan)
                && set.quorum_set.validators.iter().all(|&id| Voters::new(self.office).is_eligible(id))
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

    /// Fails if one of `plans` names a stolen charger, or could not decide in a valley that has a charger installed.
    /// Every log would switch to it, and only its own validators could hand them over again.
    pub fn require_usable_plans(&mut self, plans: &[ValidatorPlan]) -> Result<(), OfficeError> {
        let statuses = ValidatorSets::new(self.office).list_installed_valleys();
        let Liveness { failed, .. } = self.assess_chargers(&statuses);
        let (office, consents) = (&*self.office, self.office.node.get_plan_consents());
        let find_failure = |id, set: &QuorumSet| match id {
            _ if office.registry.is_stolen(id) => Some("stolen"),
            _ if PendingLogs::new(office).is_unissued(id) => Some("not installed"),
            _ if Voters::new(office).is_outdated(id) => Some("outdated release"),
            _ if !Voters::new(office).is_eligible(id) => Some("retiring"),
            _ if is_refusing(consents, id, set) => Some("refuses this plan"),
            _ if failed.contains(&id) || statuses.iter().any(|it| it.absent_validators.silent.contains(&id)) => {
                Some("silent")
            }
            _ => None,
        };
        for plan in plans {
            let is_installed = statuses.iter().any(|status| status.valley == plan.valley);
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

    /// Lists the valleys whose set is weakened, or cannot start a log that waits.
    pub fn list_valleys_in_need(&self) -> Vec<String> {
        let (sets, pending_logs) = (ValidatorSets::new(self.office), PendingLogs::new(self.office));
        let is_in_need = |status: &PlanStatus| {
            pending_logs.has_waiting_log(&status.valley)
                || sets.is_weakened(status, &|id| status.silent_validators.contains(&id))
        };
        sets.list_installed_valleys().into_iter().filter(is_in_need).map(|status| status.valley).collect()
    }

    /// Lists the valleys in which a log still needs `charger`, given that the other retiring validators go too.
    pub fn list_dependent_valleys(&mut self, charger: ChargerId) -> Vec<String> {
        self.select_valleys(charger, |needs| needs.needs_validator(charger))
    }

    /// Returns whether a log needs `charger`, unless that is silent: its retirement would then wait for those that wait
    /// for the seal of its log.
    pub fn must_delay_retirement(&self, charger: ChargerId) -> bool {
        let must_delay = |needs: &NeededSets| {
            needs.is_voting(charger) && needs.needs_validator(charger) && !needs.can_retire_first(charger)
        };
        !self.select_valleys(charger, must_delay).is_empty()
    }

    /// Like [`Self::must_delay_retirement`], for a charger that somebody has seen destroyed. No closed road need
    /// explain its silence.
    pub fn must_delay_destroyed_charger(&self, charger: ChargerId) -> bool {
        !Voters::new(self.office).is_unheard(charger) && self.must_delay_retirement(charger)
    }

    /// Selects none if only `charger` and retiring ones are left, because no plan could relieve them.
    fn select_valleys(&self, charger: ChargerId, is_selected: impl Fn(&NeededSets) -> bool) -> Vec<String> {
        let office = &*self.office;
        let is_remaining = |id| id != charger && Destinations::new(office).can_hold_credit(id);
        if !office.list_chargers_in_good_standing().any(is_remaining) {
            return Vec::new();
        }
        let statuses = office.node.list_plan_statuses().filter(|status| is_selected(&NeededSets::new(office, status)));
        Vec::from_iter(BTreeSet::from_iter(statuses.map(|status| status.valley)))
    }
}
