//! Publishes and closes plans, and watches how much slack each valley's validators have left.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use cowbridge_protocol::{ChargerId, LedgerFormat, PlanClosure, PublicRecord, RecordNumber, Statement, ValidatorPlan};
use cowbridge_slices::{REGIONAL_BYZANTINE_TOLERANCE, compute_flat_tolerance};
use serde::{Deserialize, Serialize};

use crate::{
    Destinations, Disqualification, Fleet, LogStarter, MonitoredPlan, NeededSets, Office, OfficeError, PendingLogs,
    Presence, RecordStatus, Roads, Standing, ValidatorStatuses,
};

/// The validators of one valley's logs. All chargers are given by name.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ValleyValidators {
    pub valley: String,
    /// The record of the newest plan, or `None` for the configured set.
    pub plan: Option<RecordNumber>,
    pub validator_count: usize,
    /// The validators that may fail without blocking the set, or the replacement of credit under it.
    pub planned_slack: usize,
    /// The same after those that are listed below, and the least of all plans that a log still needs. `None` if the
    /// newest set is blocked.
    pub remaining_slack: Option<usize>,
    /// The Byzantine validators that the set was planned to tolerate.
    #[serde(rename = "tolerated_liars")]
    pub byzantine_tolerance: usize,
    /// Whether that is none, or fewer than an earlier set of the valley tolerated and the unretired chargers allow.
    pub has_reduced_tolerance: bool,
    /// Whether the founding validators are not installed, and no plan has taken their place yet.
    pub is_awaiting_first_plan: bool,
    /// The chargers without a first plan that a lost copy of the office may have given one.
    pub unstarted: Vec<String>,
    pub convicted: Vec<String>,
    pub retired: Vec<String>,
    pub silent: Vec<String>,
    /// Those whose votes are missing behind a declared road that is closed, or while the office hears only one other
    /// valley. They do not count as `silent`.
    pub cut_off: Vec<String>,
    pub retiring: Vec<String>,
    pub unissued: Vec<String>,
    /// Those whose release cannot read the active format.
    pub outdated: Vec<String>,
    /// The convicted and retired chargers whose credit waits, because too few validators of their logs run.
    pub unreplaceable: Vec<String>,
    /// Whether half of the slack is lost or about to be retired, or half of the tolerated Byzantine validators are
    /// convicted.
    pub needs_new_plan: bool,
    pub has_earlier_open_plan: bool,
    /// The active chargers whose switch to `plan` is not final at the office.
    pub unswitched: Vec<String>,
}

/// Describes the validators in force, and drafts plans.
#[derive(Clone, Copy)]
pub struct ValidatorSets<'a> {
    office: &'a Office,
}

impl<'a> ValidatorSets<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the plans that would give each valley in `sets` its set and the echo rule that is possible for it. A
    /// valley that already has both gets none.
    pub fn draft_plans(
        self,
        sets: &BTreeMap<&str, &QuorumSet>,
        is_regional: bool,
    ) -> Result<Vec<ValidatorPlan>, OfficeError> {
        let statuses =
            BTreeMap::from_iter(self.office.list_plan_statuses().map(|status| (status.valley.clone(), status)));
        let is_current = |status: &MonitoredPlan, set| {
            ValidatorPlan::hash_quorum_set(&status.quorum_set) == ValidatorPlan::hash_quorum_set(set)
                && (status.has_echo_rule || self.select_echo_rule(set).is_none())
        };
        let changed_sets =
            sets.iter().filter(|(valley, set)| !statuses.get(**valley).is_some_and(|status| is_current(status, set)));
        changed_sets.map(|(valley, set)| self.draft_plan(valley, set, is_regional)).collect()
    }

    pub(crate) fn draft_plan(
        self,
        valley: &str,
        set: &QuorumSet,
        is_regional: bool,
    ) -> Result<ValidatorPlan, OfficeError> {
        let (policy, reject) =
            (self.office.node.get_policy(), |reason| OfficeError::InvalidPlan { valley: valley.into(), reason });
        set.validate().map_err(|error| reject(error.to_string()))?;
        Statement::check_quorum_set(set).map_err(|error| reject(error.to_string()))?;
        if !set.inner_sets.is_empty() || set.count_tolerated_members().is_none() {
            return Err(reject("its set must have no inner sets, and a threshold above half of its validators".into()));
        }
        if !policy.plan_consent.allows_plan(set) {
            return Err(reject("the office's own follow_plans or min_plan_tolerance refuses it".into()));
        }
        let founding_set_hash = ValidatorPlan::hash_quorum_set(&policy.get_rule(valley).quorum_set);
        Ok(ValidatorPlan {
            valley: valley.into(),
            founding_set_hash,
            is_regional,
            threshold: set.threshold,
            validators: set.validators.clone(),
        })
    }

    /// A plan has an echo rule if every charger reads that, and if the rule tolerates as much as the set.
    fn select_echo_rule(self, set: &QuorumSet) -> Option<EchoRule> {
        let format = self.office.node.get_replica().get_directory().get_active_format();
        EchoRule::with_full_tolerance(set).filter(|_| format >= LedgerFormat::VERSION_3)
    }

    /// Returns the stop set that a plan of `set` would have.
    pub(crate) fn draft_stop_set(self, set: QuorumSet) -> QuorumSet {
        self.select_echo_rule(&set).map_or(set, |rule| rule.build_stop_set())
    }

    /// Omits the valleys in which no charger has been issued.
    pub fn list_validators(self) -> Vec<ValleyValidators> {
        let valleys = self.list_installed_valleys();
        let statuses = ValidatorStatuses::new(self.office, &valleys);
        valleys.into_iter().map(|status| self.describe_validators(status, &statuses)).collect()
    }

    pub(crate) fn list_installed_valleys(self) -> Vec<MonitoredPlan> {
        let chargers = self.office.node.get_replica().get_directory().list_chargers();
        let valleys = BTreeSet::from_iter(
            chargers.filter(|&(id, _)| !PendingLogs::new(self.office).is_unissued(id)).map(|it| &it.1.valley),
        );
        self.office.list_plan_statuses().filter(|status| valleys.contains(&status.valley)).collect()
    }

    /// See [`ValleyValidators::needs_new_plan`].
    pub(crate) fn is_weakened(self, status: &MonitoredPlan, is_silent: &impl Fn(ChargerId) -> bool) -> bool {
        let set = &status.quorum_set;
        let planned_slack = set.count_blocking_nodes(&|_| false) - 1;
        let is_lost = |id| is_silent(id) || !Standing::new(self.office, id).is_eligible();
        let convicted_count =
            set.collect_nodes().iter().filter(|&&id| self.office.node.find_conviction(id).is_some()).count();
        let remaining_slack = set.count_blocking_nodes(&is_lost).checked_sub(1);
        remaining_slack.is_none_or(|slack| slack < planned_slack && 2 * slack <= planned_slack)
            || !status.stop_set.is_satisfied_by(&|id| !is_lost(id))
            || 2 * convicted_count >= compute_byzantine_tolerance(set).max(1)
    }

    /// Returns the most Byzantine nodes that any set of `valley` has tolerated, up to the planner's target.
    pub(crate) fn find_expected_tolerance(self, valley: &str) -> usize {
        let plans = self.office.node.get_replica().get_directory().get_plans().list_plans(valley);
        let founding_count = compute_byzantine_tolerance(&self.office.node.get_policy().get_rule(valley).quorum_set);
        let counts = plans.map(|(_, plan)| compute_byzantine_tolerance(&plan.build_quorum_set()));
        counts.fold(founding_count, usize::max).min(REGIONAL_BYZANTINE_TOLERANCE)
    }

    fn describe_validators(self, status: MonitoredPlan, statuses: &ValidatorStatuses) -> ValleyValidators {
        self.office.run_waiting_reads();
        let (directory, set) = (self.office.node.get_replica().get_directory(), &status.quorum_set);
        let (usable, stopped): (Vec<_>, Vec<_>) =
            set.collect_nodes().into_iter().partition(|&id| self.office.node.is_charger_active(id));
        let (convicted, retired): (Vec<_>, Vec<_>) =
            stopped.iter().partition(|&&id| self.office.node.find_conviction(id).is_some());
        let absent = usable.iter().copied().filter(|id| status.silent_validators.contains(id));
        let (cut_off, silent): (Vec<_>, Vec<_>) =
            absent.partition(|&id| statuses.get_presence(id, &status) == Presence::CutOff);
        let planned_slack =
            set.count_blocking_nodes(&|_| false).min(status.stop_set.count_blocking_nodes(&|_| false)) - 1;
        let needed_sets = NeededSets::new(self.office, statuses, &status);
        let remaining_slack = needed_sets.find_remaining_slack();
        let byzantine_tolerance = compute_byzantine_tolerance(set);
        let unretired_count = directory.list_chargers().filter(|&(id, _)| !directory.is_retired(id)).count();
        let expected_tolerance =
            self.find_expected_tolerance(&status.valley).min(unretired_count.saturating_sub(1) / 3);
        let time = self.office.monitor.get_last_contact_time().unwrap_or(directory.get_roster().start_time);
        let accepted_tolerance = Roads::new(self.office).find_accepted_tolerance(&status.valley, time);
        let expected_tolerance = accepted_tolerance.map_or(expected_tolerance, |count| count.min(expected_tolerance));
        let list_names = |ids: &[ChargerId]| {
            ids.iter().map(|&id| directory.format_charger(directory.find_current_log(id))).collect()
        };
        ValleyValidators {
            byzantine_tolerance,
            has_reduced_tolerance: byzantine_tolerance < expected_tolerance.max(1),
            is_awaiting_first_plan: PendingLogs::new(self.office).is_awaiting_first_plan(&status),
            unstarted: list_names(&PendingLogs::new(self.office).list_inherited_logs(&status.valley)),
            valley: status.valley.clone(),
            plan: if let PlanId::Published(number) = status.plan { Some(number) } else { None },
            validator_count: usable.len() + stopped.len(),
            planned_slack,
            remaining_slack,
            convicted: list_names(&convicted),
            retired: list_names(&retired),
            silent: list_names(&silent),
            cut_off: list_names(&cut_off),
            retiring: list_names(&Vec::from_iter(
                usable.iter().copied().filter(|&id| !Destinations::new(self.office).is_in_service(id)),
            )),
            unissued: list_names(&Vec::from_iter(
                usable.iter().copied().filter(|&id| PendingLogs::new(self.office).is_unissued(id)),
            )),
            outdated: list_names(&Vec::from_iter(
                usable.iter().copied().filter(|&id| {
                    statuses.get_status(id).standing.disqualification == Some(Disqualification::Outdated)
                }),
            )),
            unreplaceable: list_names(needed_sets.list_unreplaceable_logs()),
            needs_new_plan: self.is_weakened(&status, &|id| silent.contains(&id)),
            has_earlier_open_plan: status.has_earlier_open_plan,
            unswitched: list_names(&status.unswitched_logs),
        }
    }
}

/// Signs plans and their closures.
pub struct PlanPublisher<'a> {
    office: &'a mut Office,
}

impl<'a> PlanPublisher<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Signs plans from [`crate::ValidatorSets::draft_plans`], and starts the logs that have waited for one.
    pub fn publish_plans(&mut self, plans: Vec<ValidatorPlan>, time: i64) -> Result<(), OfficeError> {
        RecordStatus::new(self.office).require_all_records()?;
        self.office.sign_batch(|office| {
            plans.into_iter().try_for_each(|plan| PlanPublisher::new(office).sign_plan(plan, time).map(drop))?;
            LogStarter::new(office).start_logs(time)
        })
    }

    pub(crate) fn sign_plan(&mut self, plan: ValidatorPlan, time: i64) -> Result<RecordNumber, OfficeError> {
        let record = match ValidatorSets::new(self.office).select_echo_rule(&plan.build_quorum_set()) {
            Some(rule) => PublicRecord::PlanEchoValidators { plan, fault_count: rule.get_fault_count() },
            None => PublicRecord::PlanValidators(plan),
        };
        Ok(self.office.sign_public(&record, time)?.value.number)
    }

    /// Closes the earlier plans of each valley whose new validators have accepted all that the old ones decided.
    /// Without `ignores_unswitched_logs`, every active log must have switched too. Returns those valleys.
    ///
    /// It waits while a charger runs a release that could not read the ratifications that follow.
    pub fn close_plans(&mut self, ignores_unswitched_logs: bool, time: i64) -> Result<Vec<String>, OfficeError> {
        self.close_selected_plans(
            |status| status.is_handed_over && (ignores_unswitched_logs || status.unswitched_logs.is_empty()),
            time,
        )
    }

    pub(crate) fn close_selected_plans(
        &mut self,
        is_selected: impl Fn(&MonitoredPlan) -> bool,
        time: i64,
    ) -> Result<Vec<String>, OfficeError> {
        let is_due = |status: &MonitoredPlan| status.has_earlier_open_plan && is_selected(status);
        let mut valleys = Vec::new();
        for status in Vec::from_iter(self.office.list_plan_statuses().filter(is_due)) {
            if let PlanId::Published(plan) = status.plan
                && !Fleet::new(self.office).has_outdated_charger()
            {
                let closure = self.draft_closure(&status.valley, plan)?;
                self.office.sign_public(&PublicRecord::ClosePlans(closure), time)?;
                valleys.push(status.valley.clone());
            }
        }
        Ok(valleys)
    }

    fn draft_closure(&self, valley: &str, plan: RecordNumber) -> Result<PlanClosure, OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        let members = self.office.get_registry()?.members.values();
        let mut sealed_logs = BTreeSet::from_iter(members.flat_map(|member| member.replaced_wh.keys().copied()));
        sealed_logs.retain(|&log| directory.get_charger(log).is_some_and(|info| info.valley == valley));
        Ok(PlanClosure {
            plan,
            earlier_ratifiers: Vec::from_iter(directory.get_plans().collect_ratifiers(valley)),
            sealed_logs: Vec::from_iter(sealed_logs),
        })
    }
}

/// For a set with inner sets, this counts only those that cannot block it.
fn compute_byzantine_tolerance(set: &QuorumSet) -> usize {
    compute_flat_tolerance(set, |_| ()).0
}
