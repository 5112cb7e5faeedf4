//! The treasurer's decision to abandon logs, and the validators of their successors. See
//! `journal/decisions/agreement/successor-logs.md`.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_protocol::{Abandonment, ChargerId, LedgerFormat, PublicRecord, SuccessorLog, ValidatorPlan};
use cowbridge_slices::{ValleySets, plan_nearby};

use super::needed_sets::remove_refusing_validators;
use super::status::Service;
use super::{is_refusing, list_valley_chargers};
use crate::{
    AllowanceIssuer, BlockedLogs, ChargerLifecycle, Destinations, IndexReservations, MonitoredPlan, NeededSets, Office,
    OfficeError, PendingLogs, PlanPublisher, RecordStatus, ValidatorPlanner, ValidatorSets, ValidatorStatuses,
};

/// What [`LogAbandoner::sign_abandonment`] will sign.
pub struct AbandonmentDraft {
    /// Each log, and whether its charger continues.
    pub logs: BTreeMap<ChargerId, bool>,
    /// For the valleys whose newest validators cannot decide.
    pub plans: Vec<ValidatorPlan>,
    /// The valleys in which one of the logs is blocked. Their earlier plans are closed at once: the keys of the lost
    /// validators could otherwise sign a certificate.
    blocked_valleys: BTreeSet<String>,
}

/// Tells which sets of one valley can no longer decide.
struct LostSets<'a> {
    office: &'a Office,
    statuses: &'a ValidatorStatuses<'a>,
    needs: NeededSets<'a>,
}

impl<'a> LostSets<'a> {
    fn new(office: &'a Office, statuses: &'a ValidatorStatuses<'a>, valley: &'a MonitoredPlan) -> Self {
        Self { office, statuses, needs: NeededSets::new(office, statuses, valley) }
    }

    fn is_lost(&self, plan: PlanId, set: &QuorumSet) -> bool {
        let is_voting = |id| self.needs.is_presumed_voting(id) && !self.statuses.get_status(id).is_gone();
        !remove_refusing_validators(self.office, plan, set.clone()).is_satisfied_by(&is_voting)
    }

    /// Returns whether something waits for lost validators in `log`. Silence may be a closed road, so it blocks the log
    /// of an active charger only together with a reported destruction.
    fn is_blocked(&self, log: ChargerId) -> bool {
        let (node, replica) = (&self.office.node, self.office.node.get_replica());
        let Some(plan) = node.find_succession(log).and_then(|it| it.find_plan(replica.get_final_plan(log))) else {
            return false;
        };
        let (set, get_standing) = (plan.federation.get_own_set(), |id| self.statuses.get_status(id).standing);
        let has_destroyed_member = || set.collect_nodes().into_iter().any(|id| get_standing(id).is_destroyed);
        if node.is_active(log) {
            return self.is_lost(plan.plan, set)
                && (get_standing(log).service != Service::Active || has_destroyed_member());
        }
        let has_pending_entries =
            replica.get_held_length(log) > replica.get_final_length(log) && node.find_conviction(log).is_none();
        // Entries that the office lacks may be final at a charger, which proves them only for an abandoned log.
        plan.is_open && self.is_lost(plan.plan, set) && has_destroyed_member()
            || self.needs.list_unreplaceable_logs().contains(&log)
            || self.is_lost(plan.plan, &plan.federation.build_stop_set())
                && (self.needs.has_waiting_credit(log) || has_pending_entries)
    }
}

pub struct LogAbandoner<'a> {
    office: &'a mut Office,
}

impl<'a> LogAbandoner<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Lists the logs whose entries cannot become final, or whose credit cannot be replaced, for lack of validators.
    pub fn list_blocked_logs(&mut self, time: i64) -> Result<BTreeSet<ChargerId>, OfficeError> {
        self.office.catch_up_books()?;
        let (office, valleys) = (&*self.office, Vec::from_iter(self.office.list_plan_statuses()));
        let statuses = ValidatorStatuses::new(office, &valleys);
        let mut logs = BTreeSet::from_iter(BlockedLogs::new(office).list_blocked_logs(time).iter().map(|it| it.log));
        for valley in &valleys {
            let (lost_sets, valley_logs) =
                (LostSets::new(office, &statuses, valley), list_valley_chargers(office, &valley.valley));
            logs.extend(valley_logs.into_iter().filter(|&log| lost_sets.is_blocked(log)));
        }
        logs.retain(|&log| !PendingLogs::new(office).is_unissued(log));
        Ok(logs)
    }

    /// Checks that `logs` can be abandoned, and plans validators where their successors need others. It signs nothing.
    pub fn draft_abandonment(
        &mut self,
        logs: &BTreeSet<ChargerId>,
        time: i64,
    ) -> Result<AbandonmentDraft, OfficeError> {
        RecordStatus::new(self.office).require_all_records()?;
        let blocked_logs = self.list_blocked_logs(time)?;
        let directory = self.office.node.get_replica().get_directory();
        if !directory.can_write_format(LedgerFormat::VERSION_4) {
            return Err(OfficeError::InactiveFormat(LedgerFormat::VERSION_4));
        }
        let mut draft = AbandonmentDraft { logs: BTreeMap::new(), plans: Vec::new(), blocked_valleys: BTreeSet::new() };
        let mut valleys = BTreeSet::new();
        for &log in logs {
            let valley = &directory.get_charger(log).ok_or(OfficeError::UnusableCharger(log))?.valley;
            let reject = |reason| Err(OfficeError::NotAbandonable { charger: directory.format_charger(log), reason });
            if directory.is_abandoned(log) {
                return reject("it is abandoned already");
            } else if PendingLogs::new(self.office).is_unissued(log) {
                return reject("its charger is not installed");
            }
            let is_continued = Destinations::new(self.office).can_hold_credit(log);
            draft.logs.insert(log, is_continued);
            draft.blocked_valleys.extend(blocked_logs.contains(&log).then(|| valley.clone()));
            valleys.extend((is_continued || blocked_logs.contains(&log)).then(|| valley.clone()));
        }
        draft.plans = self.draft_plans(valleys, time)?;
        Ok(draft)
    }

    fn draft_plans(&mut self, mut valleys: BTreeSet<String>, time: i64) -> Result<Vec<ValidatorPlan>, OfficeError> {
        let plan_statuses = Vec::from_iter(self.office.list_plan_statuses());
        let statuses = ValidatorStatuses::new(self.office, &plan_statuses);
        for status in &plan_statuses {
            let lost_sets = LostSets::new(self.office, &statuses, status);
            let is_lost = [&status.quorum_set, &status.stop_set].iter().any(|set| lost_sets.is_lost(status.plan, set));
            if !is_lost && !PendingLogs::new(self.office).is_awaiting_first_plan(status) {
                valleys.remove(&status.valley);
            }
        }
        let Some(first_valley) = valleys.first() else { return Ok(Vec::new()) };
        let mut roster = ValidatorPlanner::new(self.office).build_planner_roster(time);
        let valley_tolerance = self.office.get_validator_policy().valley_tolerance.into();
        while roster.has_candidates() {
            let plan = plan_nearby(&roster.build_traffic(&[]), valley_tolerance, &ValleySets::new()).plan;
            let mut sets = roster.extract_sets(&plan);
            sets.retain(|valley, _| valleys.contains(*valley));
            let consents = self.office.monitor.get_plan_consents();
            let refusing = sets
                .values()
                .flat_map(|set| set.collect_nodes().into_iter().filter(move |&id| is_refusing(consents, id, set)));
            let refusing = BTreeSet::from_iter(refusing.filter(|&id| roster.is_candidate(id)));
            if refusing.is_empty() {
                let sets = sets.iter().map(|(&valley, set)| (valley, set));
                let draft_plan = |(valley, set)| {
                    ValidatorSets::new(self.office).draft_plan(valley, set, !plan.valley_sets.is_empty())
                };
                let plans = sets.map(draft_plan).collect::<Result<Vec<_>, _>>()?;
                return ValidatorPlanner::new(self.office).require_usable_plans(&plans).map(|()| plans);
            }
            roster.remove_candidates(&refusing);
        }
        let reason = "the office hears of no running charger that would validate it".into();
        Err(OfficeError::InvalidPlan { valley: first_valley.clone(), reason })
    }

    /// Returns whether successor logs must first have their indexes reserved, because a copy of this office may exist.
    pub fn needs_reservations(&self, is_only_office: bool) -> bool {
        !is_only_office && !IndexReservations::new(self.office).is_original_office()
    }

    /// Signs `draft`. Returns the logs that stay as they are, because the validators have yet to accept the index of
    /// their successor.
    pub fn sign_abandonment(
        &mut self,
        mut draft: AbandonmentDraft,
        is_only_office: bool,
        time: i64,
    ) -> Result<BTreeSet<ChargerId>, OfficeError> {
        let (needs_reservations, mut waiting_logs) = (self.needs_reservations(is_only_office), BTreeSet::new());
        self.office.sign_batch(|office| {
            PlanPublisher::new(office).publish_plans(draft.plans, time)?;
            let plans =
                BTreeMap::from_iter(office.list_plan_statuses().map(|status| (status.valley.clone(), status.plan)));
            for (log, is_continued) in draft.logs {
                // Under an open plan of its own, the old log could spend the credit that its successor gets.
                let replica = office.node.get_replica();
                let valley = &replica.get_directory().get_charger(log).expect("it is drafted").valley;
                if is_continued && replica.get_final_plan(log) < plans[valley] {
                    draft.blocked_valleys.insert(valley.clone());
                }
                let mut abandoner = LogAbandoner::new(office);
                let successor = is_continued.then(|| abandoner.draft_successor(log, &plans, needs_reservations, time));
                match successor.transpose()? {
                    Some(None) => _ = waiting_logs.insert(log),
                    successor => abandoner.sign_record(Abandonment { log, successor: successor.flatten() }, time)?,
                }
            }
            PlanPublisher::new(office)
                .close_selected_plans(|status| draft.blocked_valleys.contains(&status.valley), time)
        })?;
        Ok(waiting_logs)
    }

    /// Returns `None` while the validators have not accepted the reservation, which it signs if there is none.
    ///
    /// A reservation is for one log and one first plan, so two copies that use it sign the same abandonment.
    fn draft_successor(
        &mut self,
        log: ChargerId,
        plans: &BTreeMap<String, PlanId>,
        needs_reservation: bool,
        time: i64,
    ) -> Result<Option<SuccessorLog>, OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        let (voter, info) = (directory.get_voter(log), directory.get_charger(log).expect("it is drafted").clone());
        let first_plan = plans[&info.valley];
        let index = if needs_reservation {
            let purpose = self.office.node.get_identity().secret_key.derive("successor log", &(log, first_plan));
            let statuses = Vec::from_iter(IndexReservations::new(self.office).list_statuses(purpose));
            if statuses.is_empty() {
                ChargerLifecycle::new(self.office).reserve_index(info.key, purpose, time)?;
            }
            statuses.iter().find(|status| status.is_accepted()).map(|status| status.reservation.charger)
        } else {
            let index = ChargerLifecycle::new(self.office).allocate_charger(&info.key, false, time);
            Some(index.ok_or(OfficeError::RosterFull)?)
        };
        Ok(index.map(|log| SuccessorLog { log, voter, info, first_plan }))
    }

    fn sign_record(&mut self, abandonment: Abandonment, time: i64) -> Result<(), OfficeError> {
        let (log, successor) = (abandonment.log, abandonment.successor.as_ref().map(|successor| successor.log));
        let terms = AllowanceIssuer::new(self.office).find_inherited_terms(log, None)?;
        self.office.sign_public(&PublicRecord::AbandonLog(abandonment), time)?;
        if let Some((successor, terms)) = successor.zip(terms) {
            let caps_wh = [(successor, terms.cap_wh)].into();
            AllowanceIssuer::new(self.office).sign_allowances(&caps_wh, terms.driver_limit_wh, time)?;
        }
        Ok(())
    }

    /// If two copies of the office have given a log different successors, makes the one that its charger writes stand.
    pub(crate) fn confirm_successors(&mut self, time: i64) -> Result<(), OfficeError> {
        let (replica, directory) = (self.office.node.get_replica(), self.office.node.get_replica().get_directory());
        let find_record = |log| {
            directory.find_successor_log(log).filter(|&successor| replica.get_held_length(successor) == 0)?;
            let is_written =
                |&id: &_| directory.find_predecessor_log(id) == Some(log) && replica.get_held_length(id) > 0;
            let record =
                directory.get_enrollment(directory.list_charger_logs(log).find(is_written)?)?.value.read_public();
            record.filter(|record| matches!(record, PublicRecord::AbandonLog(it) if it.log == log))
        };
        let records = Vec::from_iter(directory.list_abandoned_logs().filter_map(find_record));
        records.iter().try_for_each(|record| self.office.sign_public(record, time).map(drop))
    }
}
