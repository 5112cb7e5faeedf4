//! Gives each log its first plan, exactly once. See `journal/decisions/validators/first-plans.md`.
//!
//! A log has no plan until a record starts it, so a start revokes nothing that another party may still rely on. Only
//! the copy of the office that has issued the log's key signs that record: any other cannot know whether one exists.

use std::collections::BTreeMap;

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_protocol::{ChargerId, PublicRecord};
use serde::{Deserialize, Serialize};

use super::status::{Presence, Service, ValidatorStatus};
use super::{Roads, has_signed, list_valley_chargers};
use crate::guard::DirectoryId;
use crate::{
    ChargerLifecycle, Disqualification, Fleet, MonitoredPlan, NeededSets, Office, OfficeError, PlanPublisher,
    RecordStatus, Standing, ValidatorPlanner, ValidatorSets, ValidatorStatuses,
};

/// What [`crate::LogStarter::force_start`] has done.
#[derive(Debug, Deserialize, PartialEq, Serialize)]
pub struct ForcedStart {
    pub annulled_valleys: Vec<String>,
    /// The chargers without a first plan that this office has now taken over from a lost copy.
    pub adopted_chargers: Vec<String>,
}

/// Reads which logs wait for a first plan.
#[derive(Clone, Copy)]
pub(crate) struct PendingLogs<'a> {
    office: &'a Office,
}

impl<'a> PendingLogs<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns whether the key of `charger` is at the office, and nothing shows that any copy has issued it.
    pub fn is_unissued(self, charger: ChargerId) -> bool {
        self.office.planning.installation.unissued_chargers.contains(&charger)
            && !self.office.registry.key_issue_times.contains_key(&charger)
            && !has_signed(self.office, charger)
    }

    pub fn list_unissued(self) -> impl Iterator<Item = ChargerId> {
        self.office
            .planning
            .installation
            .unissued_chargers
            .iter()
            .copied()
            .filter(move |&charger| self.is_unissued(charger))
    }

    pub fn is_pending(self, log: ChargerId) -> bool {
        self.office.node.get_replica().get_directory().get_first_plan(log) == PlanId::PENDING
    }

    fn list_pending_logs(self) -> impl Iterator<Item = (ChargerId, &'a str)> {
        let chargers = self.office.node.get_replica().get_directory().list_chargers();
        chargers.filter(move |&(log, _)| self.is_pending(log)).map(|(log, info)| (log, &*info.valley))
    }

    /// A log that is retired before its key is issued needs a plan too, for the replacement of its credit.
    fn needs_start(self, log: ChargerId) -> bool {
        !self.is_unissued(log) || self.office.node.get_replica().get_directory().is_retired(log)
    }

    /// Returns whether no other copy of the office can have started `log`, which is pending and is to start.
    fn may_start_log(self, log: ChargerId) -> bool {
        let guard = &self.office.guard.chargers;
        guard.startable_logs.contains(&log)
            || (guard.knows_all_issues && self.is_unissued(log) && self.needs_start(log))
    }

    /// Lists the logs of `valley` that wait for a start which a lost copy of the office may have signed.
    pub fn list_inherited_logs(self, valley: &str) -> Vec<ChargerId> {
        let logs = self.list_pending_logs().filter(|&(_, name)| name == valley).map(|(log, _)| log);
        logs.filter(|&log| self.needs_start(log) && !self.may_start_log(log)).collect()
    }

    /// Returns whether an active log of `valley` has a first plan.
    pub fn has_started_log(self, valley: &str) -> bool {
        list_valley_chargers(self.office, valley)
            .into_iter()
            .any(|log| !self.is_pending(log) && self.office.node.is_active(log))
    }

    /// Returns whether a new log may rely on `validator`, as far as records and notices show. One with a retirement
    /// notice may be destroyed, although it is silent only after a week of entries.
    fn is_available(self, validator: ChargerId) -> bool {
        let Standing { service, disqualification, .. } = Standing::new(self.office, validator);
        service == Service::Active && matches!(disqualification, None | Some(Disqualification::Unissued))
    }

    fn is_set_lost(self, set: &QuorumSet) -> bool {
        !set.is_satisfied_by(&|id| self.is_available(id))
    }

    /// Returns whether a log of `valley` has no plan until a record starts it. Otherwise it has the founding set.
    fn can_wait(self, valley: &str) -> bool {
        let plans = self.office.node.get_replica().get_directory().get_plans();
        plans.are_first_plans_deferred() || plans.is_annulled(valley)
    }

    /// Fails if a new log of `valley` would have to start under lost validators, and a charger is left to replace them.
    pub fn require_available_validators(self, valley: &str, plan: Option<PlanId>) -> Result<(), OfficeError> {
        let plans = self.office.node.get_replica().get_directory().get_plans();
        let set = match plan.and_then(|plan| plans.find_plan(plan)) {
            Some(plan) => plan.build_quorum_set(),
            None => QuorumSet::clone(&self.office.node.get_policy().get_rule(valley).quorum_set),
        };
        let is_refused = !self.can_wait(valley)
            && self.is_set_lost(&set)
            && self.office.list_active_chargers().any(|id| Standing::new(self.office, id).is_eligible());
        if is_refused { Err(OfficeError::ValidatorsLost(valley.into())) } else { Ok(()) }
    }

    pub fn has_waiting_log(self, valley: &str) -> bool {
        self.list_pending_logs().any(|(log, name)| name == valley && self.may_start_log(log))
    }

    /// Returns whether a log that is to start waits for a plan, because the validators of its valley are lost. A
    /// retiring validator that still votes is not: its set could hand every log over, so the rules for closed roads
    /// apply.
    pub fn needs_other_plan(self, status: &MonitoredPlan, statuses: &ValidatorStatuses) -> bool {
        self.has_waiting_log(&status.valley) && {
            let needs = NeededSets::new(self.office, statuses, status);
            !status.quorum_set.is_satisfied_by(&|id| self.is_available(id) || needs.is_in_service(id))
        }
    }

    /// Returns the earliest time at which the key of a log of `valley` that waits for a plan was issued.
    pub fn find_first_issue_time(self, valley: &str) -> Option<i64> {
        let logs = self.list_pending_logs().filter(|&(_, name)| name == valley);
        logs.filter_map(|(log, _)| self.office.registry.key_issue_times.get(&log).copied()).min()
    }

    /// Returns whether the founding set of the valley is annulled or cannot be running, and it has no other.
    pub fn is_awaiting_first_plan(self, status: &MonitoredPlan) -> bool {
        if status.plan != PlanId::Founding {
            return false;
        }
        // The key that is being issued counts. A retired one counts only if the set may have decided something with it.
        let is_issued = |id| !self.is_unissued(id) || self.office.guard.chargers.startable_logs.contains(&id);
        self.office.node.get_replica().get_directory().get_plans().is_annulled(&status.valley)
            || !status.quorum_set.is_satisfied_by(&is_issued)
            || !status.quorum_set.is_satisfied_by(&|id| is_issued(id) && self.office.node.is_charger_active(id))
                && !self.has_started_log(&status.valley)
    }
}

/// Where a log gets its first plan from.
enum PlanSource {
    /// The newest plan of its valley, or `None` if the log must wait.
    Own(Option<PlanId>),
    /// A plan that is yet to be signed, with the set of another valley.
    Copied(QuorumSet),
}

/// Gives logs their first plans.
pub struct LogStarter<'a> {
    office: &'a mut Office,
}

impl<'a> LogStarter<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Tells the office which secure directory it runs on. A copy of another one starts none of that one's logs, and
    /// avoids its charger indexes. A new one takes the logs over if it `has_complete_history`, as after a restore from
    /// the mirror.
    pub fn bind_directory(&mut self, directory_id: DirectoryId, has_complete_history: bool) {
        match self.office.guard.chargers.directory_id.replace(directory_id) {
            Some(old_id) if old_id != directory_id => {
                self.office.guard.chargers.disown_logs();
                ChargerLifecycle::new(self.office).skip_lost_charger_indexes();
            }
            None if has_complete_history => {
                self.office.guard.chargers.knows_all_issues = true;
                self.adopt_pending_logs();
            }
            _ => {}
        }
    }

    fn adopt_pending_logs(&mut self) {
        let logs = Vec::from_iter(
            PendingLogs::new(self.office)
                .list_pending_logs()
                .map(|(log, _)| log)
                .filter(|&log| PendingLogs::new(self.office).needs_start(log)),
        );
        self.office.guard.chargers.startable_logs.extend(logs);
    }

    /// Returns the plan under which a log of `valley` can start now. Only its validators can ever hand the log over, so
    /// a copy of the published plan with the most slack takes the place of a valley's own plan that is unfit.
    /// If all are blocked, the log waits.
    pub(crate) fn choose_first_plan(&mut self, valley: &str, time: i64) -> Result<Option<PlanId>, OfficeError> {
        match self.choose_plan_source(valley, time) {
            PlanSource::Own(plan) => Ok(plan),
            PlanSource::Copied(set) => {
                let plan = ValidatorSets::new(self.office).draft_plan(valley, &set, false)?;
                Ok(Some(PlanId::Published(PlanPublisher::new(self.office).sign_plan(plan, time)?)))
            }
        }
    }

    /// Fails if an enrolment in `valley` would, because its validators are lost. It signs nothing.
    pub fn require_available_validators(&mut self, valley: &str) -> Result<(), OfficeError> {
        match self.choose_plan_source(valley, self.office.monitor.get_last_contact_time().unwrap_or_default()) {
            PlanSource::Own(plan) => PendingLogs::new(self.office).require_available_validators(valley, plan),
            PlanSource::Copied(_) => Ok(()),
        }
    }

    fn choose_plan_source(&mut self, valley: &str, time: i64) -> PlanSource {
        let plans = Vec::from_iter(self.office.list_plan_statuses());
        ValidatorPlanner::new(self.office).update_readmissions(&plans);
        let is_annulled = self.office.node.get_replica().get_directory().get_plans().is_annulled(valley);
        // Owners who wrote their own sets get no others unasked.
        let is_owners_set = |status: &MonitoredPlan| {
            status.plan == PlanId::Founding && !is_annulled && !self.office.planning.installation.has_planned_sets
        };
        let own_status = plans.iter().find(|status| status.valley == valley);
        let has_owners_set = own_status.is_some_and(is_owners_set);
        let own_status =
            own_status.filter(|status| has_owners_set || !PendingLogs::new(self.office).is_awaiting_first_plan(status));
        let statuses = ValidatorStatuses::new(self.office, &plans);
        let candidates = statuses.collect_candidates();
        let count_blockers =
            |status: &MonitoredPlan| status.quorum_set.count_blocking_nodes(&|id| !candidates.contains(&id));
        let (pending_logs, roads) = (PendingLogs::new(self.office), Roads::new(self.office));
        let (closing_roads, issue_time) = (roads.list_closing_roads(time), pending_logs.find_first_issue_time(valley));
        let has_quorum = |status: &MonitoredPlan, is_available: &dyn Fn(ChargerId) -> bool| {
            // Whatever has destroyed some validators may have destroyed others that nobody has reported yet.
            let is_destroyed = |id| statuses.get_status(id).standing.service == Service::Destroyed;
            let needs_confirmation = status.quorum_set.count_blocking_nodes(&|_| false) / 2
                >= status.quorum_set.count_blocking_nodes(&is_destroyed);
            status.quorum_set.is_satisfied_by(&|id| {
                let ValidatorStatus { standing, activity, .. } = statuses.get_status(id);
                let has_signed_since_issue = activity.is_some_and(|it| it.signature_time > issue_time.unwrap_or(time));
                let is_present =
                    matches!(statuses.get_presence(id, status), Presence::Confirmed | Presence::Unconfirmed)
                        && (!needs_confirmation || has_signed_since_issue || !standing.signs_while_idle);
                is_available(id) && (is_present || pending_logs.is_unissued(id))
            })
        };
        let is_beyond_road = |id| roads.is_beyond_any(&closing_roads, valley, id);
        // The logs of a valley that waits for its road start like the others there.
        let is_behind_road = |status: &MonitoredPlan| {
            !pending_logs.has_started_log(valley) && !status.quorum_set.is_satisfied_by(&|id| !is_beyond_road(id))
        };
        let is_blocked = |status: &MonitoredPlan| !has_quorum(status, &|id| pending_logs.is_available(id));
        let is_usable = |status: &MonitoredPlan| {
            has_quorum(status, &|id| statuses.get_status(id).standing.is_eligible() && !is_beyond_road(id))
                && roads
                    .find_accepted_tolerance(&status.valley, time)
                    .is_none_or(|_| roads.find_accepted_tolerance(valley, time).is_some())
        };
        let published = plans.iter().filter(|status| status.plan != PlanId::Founding && is_usable(status));
        // Nothing keeps the plan of a valley fit before its first charger is issued.
        let may_be_outdated =
            self.office.get_validator_policy().is_automatic && !PendingLogs::new(self.office).has_started_log(valley);
        let source = published.max_by_key(|status| (count_blockers(status), status.plan)).filter(|source| {
            own_status.is_none_or(|own| {
                is_blocked(own)
                    || is_behind_road(own)
                    || may_be_outdated && count_blockers(source) >= (2 * count_blockers(own)).max(1)
            })
        });
        let Some(source) = source.filter(|_| !has_owners_set) else {
            let can_wait = pending_logs.can_wait(valley);
            return PlanSource::Own(own_status.filter(|own| !(can_wait && is_blocked(own))).map(|status| status.plan));
        };
        PlanSource::Copied(source.quorum_set.clone())
    }

    /// Starts the log of a charger whose key is about to be issued, now or once there is a plan for it.
    pub fn start_log(&mut self, log: ChargerId, time: i64) -> Result<(), OfficeError> {
        let Some(info) = self
            .office
            .node
            .get_replica()
            .get_directory()
            .get_charger(log)
            .filter(|_| PendingLogs::new(self.office).is_pending(log))
        else {
            return Ok(());
        };
        let valley = info.valley.clone();
        self.office.guard.chargers.startable_logs.insert(log);
        let plan = self.choose_first_plan(&valley, time)?;
        // This key may complete a founding quorum. If so, its charger carries the starts of the logs that have waited.
        self.start_logs_except(Some(log), time)?;
        let Some(plan) = plan else { return Ok(()) };
        self.office.guard.chargers.startable_logs.remove(&log);
        self.office.sign_public(&PublicRecord::StartLog { plan, log }, time).map(drop)
    }

    /// Starts each log that has waited for a plan.
    pub(crate) fn start_logs(&mut self, time: i64) -> Result<(), OfficeError> {
        self.start_logs_except(None, time)
    }

    fn start_logs_except(&mut self, excluded_log: Option<ChargerId>, time: i64) -> Result<(), OfficeError> {
        let mut valleys = BTreeMap::<String, Vec<_>>::new();
        for (log, valley) in
            PendingLogs::new(self.office).list_pending_logs().filter(|&(log, _)| Some(log) != excluded_log)
        {
            if PendingLogs::new(self.office).may_start_log(log) {
                valleys.entry(valley.into()).or_default().push(log);
            }
        }
        for (valley, logs) in valleys {
            if let Some(plan) = self.choose_first_plan(&valley, time)? {
                self.office.guard.chargers.startable_logs.retain(|log| !logs.contains(log));
                self.office.sign_public(&PublicRecord::StartLogs { plan, logs }, time)?;
            }
        }
        Ok(())
    }

    /// Once a charger has written an entry while logs wait for a plan, asks which chargers are running.
    pub(crate) fn request_announcements(&mut self, time: i64) -> Result<(), OfficeError> {
        let replica = self.office.node.get_replica();
        if replica.get_directory().get_plans().find_announcement_request().is_none()
            && self
                .office
                .guard
                .chargers
                .startable_logs
                .iter()
                .any(|&log| PendingLogs::new(self.office).is_pending(log))
            && replica.list_log_ids().any(|log| replica.get_held_length(log) > 0)
            && !Fleet::new(self.office).has_outdated_charger()
        {
            self.office.sign_public(&PublicRecord::RequestAnnouncements, time)?;
        }
        Ok(())
    }

    /// Acts on the treasurer's word that the chargers that the office has never heard of have never run, and that no
    /// lost copy of the office has started a log that waits here. It annuls each founding set that needs such chargers.
    pub fn force_start(&mut self, time: i64) -> Result<ForcedStart, OfficeError> {
        RecordStatus::new(self.office).require_all_records()?;
        let has_signed = |id| has_signed(self.office, id);
        if Fleet::new(self.office).has_outdated_charger() || !self.office.list_active_chargers().any(has_signed) {
            return Err(OfficeError::NoCurrentChargers);
        }
        let directory = self.office.node.get_replica().get_directory();
        let valleys = directory.get_valleys().list_valleys();
        let inherited_logs =
            valleys.flat_map(|(_, valley)| PendingLogs::new(self.office).list_inherited_logs(&valley.name));
        let outcome = ForcedStart {
            adopted_chargers: inherited_logs.map(|log| directory.format_charger(log)).collect(),
            annulled_valleys: self.list_blocked_founding_valleys(has_signed),
        };
        if !outcome.annulled_valleys.is_empty() {
            self.office
                .sign_public(&PublicRecord::AnnulFoundingSets { valleys: outcome.annulled_valleys.clone() }, time)?;
        }
        self.adopt_pending_logs();
        self.start_logs(time)?;
        self.request_announcements(time)?;
        self.office.save_records()?;
        Ok(outcome)
    }

    /// Lists the valleys whose founding set has a log, has finalized nothing, and has no quorum that `may_be_running`.
    fn list_blocked_founding_valleys(&self, may_be_running: impl Fn(ChargerId) -> bool) -> Vec<String> {
        let (replica, directory) = (self.office.node.get_replica(), self.office.node.get_replica().get_directory());
        let valleys = directory.get_valleys().list_valleys().map(|(_, valley)| valley).filter(|valley| {
            let logs = valley.logs.iter().filter(|&&log| directory.get_first_plan(log) == PlanId::Founding);
            logs.map(|&log| replica.get_final_length(log)).max() == Some(0)
                && !self.office.node.get_policy().get_rule(&valley.name).quorum_set.is_satisfied_by(&may_be_running)
        });
        valleys.map(|valley| valley.name.clone()).collect()
    }
}
