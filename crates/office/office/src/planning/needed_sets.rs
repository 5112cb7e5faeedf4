//! Which validators each log still needs. Retirements, key changes, plans and the slack all follow from this.
//!
//! A blocked log has no safe rescue: its validators look like cut-off ones, which may have finalized another branch. So
//! the office removes no validator that a log needs, and names no set that cannot decide.

use std::collections::BTreeSet;

use cowbridge_fba::{PlanId, QuorumSet, Succession};
use cowbridge_node::{MAX_SIGNATURE_GAP_S, PlanStatus};
use cowbridge_protocol::{ChargerId, Scope, SoftwareVersion};
use cowbridge_scenario::DAY_S;

use super::is_refusing;
use crate::{CreditPositions, Destinations, Fleet, Office, Partitions, PendingLogs};

/// A signature is overdue after four days, so a charger that is overdue for this long has been unheard for a week.
const MAX_OVERDUE_S: i64 = 3 * DAY_S;
/// Validators of earlier releases sign nothing while they have no entry to back.
const FIRST_IDLE_SIGNING_VERSION: SoftwareVersion = SoftwareVersion([0, 4, 0]);

/// Tells which chargers can vote, as far as records, evidence and reports show.
#[derive(Clone, Copy)]
pub(crate) struct Voters<'a> {
    office: &'a Office,
}

impl<'a> Voters<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns whether `charger` has reported a release that cannot read the active format.
    pub fn is_outdated(self, charger: ChargerId) -> bool {
        let active_format = self.office.node.get_replica().get_directory().get_active_format();
        Fleet::new(self.office).find_charger_report(charger).is_some_and(|(report, _)| report.format < active_format)
    }

    /// Returns whether `charger` votes if it runs. A retired one does, until a key change excludes it.
    pub fn can_vote(self, charger: ChargerId) -> bool {
        !self.office.node.get_evidence().contains_key(&charger)
            && !self.office.registry.is_stolen(charger)
            && !self.office.node.get_replica().get_directory().get_key_changes().is_excluded(charger)
            && !self.is_outdated(charger)
            && !PendingLogs::new(self.office).is_unissued(charger)
    }

    /// A validator that has never signed has owed a signature since its first plan, or else since the founding.
    fn find_overdue_time(self, charger: ChargerId) -> Option<i64> {
        if let Some(activity) = self.office.node.get_charger_activities().get(&charger) {
            return activity.overdue_time;
        }
        let directory = self.office.node.get_replica().get_directory();
        let valleys = directory.get_valleys().list_valleys();
        let plans = valleys.flat_map(|(_, valley)| directory.get_plans().list_plans(&valley.name));
        let times = (plans.filter(|(_, plan)| plan.validators.contains(&charger)))
            .filter_map(|(number, _)| self.office.registry.public_record_times.get(&number).copied());
        Some(times.min().unwrap_or(directory.get_roster().start_time) + MAX_SIGNATURE_GAP_S)
    }

    /// Returns whether the signatures of other chargers have arrived for a week without one of `charger`.
    pub fn is_unheard(self, charger: ChargerId) -> bool {
        self.find_overdue_time(charger).is_some_and(|overdue_time| {
            let mut activities = self.office.node.get_charger_activities().values();
            activities.any(|activity| activity.signature_time - overdue_time >= MAX_OVERDUE_S)
        })
    }

    /// Returns whether `charger` is unheard, and its release does not explain that.
    fn is_absent(self, charger: ChargerId) -> bool {
        let report = Fleet::new(self.office).find_charger_report(charger);
        let signs_while_idle = report.is_none_or(|(report, _)| report.software_version >= FIRST_IDLE_SIGNING_VERSION);
        self.is_unheard(charger) && (signs_while_idle || !self.office.node.is_in_good_standing(charger))
    }

    /// Returns whether `charger` is absent although its valley is heard, so that no closed road explains it. A valley
    /// without a charger in good standing may never be heard again, so it counts as heard.
    ///
    /// A log that waits for its first plan gives validators nothing to back. It counts only if no other charger is to
    /// remain in the valley.
    fn is_unheard_in_reachable_valley(self, charger: ChargerId) -> bool {
        let (node, directory) = (&self.office.node, self.office.node.get_replica().get_directory());
        let is_heard = |id| node.get_charger_activities().get(&id).is_some_and(|it| it.overdue_time.is_none());
        let is_pending = |id| PendingLogs::new(self.office).is_pending(id);
        self.is_absent(charger)
            && directory.get_charger(charger).is_some_and(|own| {
                let chargers = Partitions::new(self.office).list_valley_chargers(&own.valley);
                let counts_pending_logs = !chargers.iter().any(|&id| !is_pending(id) && self.is_eligible(id));
                chargers.iter().any(|&id| is_heard(id) && (counts_pending_logs || !is_pending(id)))
                    || !chargers.iter().any(|&id| node.is_in_good_standing(id))
            })
    }

    /// Returns whether `charger` can vote, and is neither retired nor about to be.
    pub fn is_eligible(self, charger: ChargerId) -> bool {
        Destinations::new(self.office).can_hold_credit(charger) && self.can_vote(charger)
    }
}

/// Returns `set`, a quorum set or stop set of `plan`, without the validators whose owners refuse that plan.
fn remove_refusing_validators(office: &Office, plan: PlanId, mut set: QuorumSet) -> QuorumSet {
    if let Some(plan) = office.node.get_replica().get_directory().get_plans().find_plan(plan) {
        let planned_set = plan.build_quorum_set();
        set.validators.retain(|&id| !is_refusing(office.node.get_plan_consents(), id, &planned_set));
    }
    set
}

/// Lists the sets that [`Succession::find_sealed_value`] asks about a log that is sealed under `plan`.
fn list_seal_sets(succession: &Succession, plan: PlanId) -> Vec<QuorumSet> {
    let later_plans = succession.list_plans().iter().filter(|later| later.plan > plan);
    let sets = later_plans.flat_map(|later| {
        [
            later.is_ratifier.then(|| later.federation.get_own_set().clone()),
            later.is_open.then(|| later.federation.build_stop_set()),
        ]
    });
    sets.flatten().collect()
}

/// The sets that the logs of one valley need.
pub(crate) struct NeededSets<'a> {
    office: &'a Office,
    status: &'a PlanStatus,
    /// Only those that can still be satisfied, if the silent validators return and the refusing ones consent.
    sets: BTreeSet<QuorumSet>,
    /// The quorum sets that only the return of a retired, silent validator can satisfy.
    blocked_sets: BTreeSet<QuorumSet>,
    cut_off_validators: BTreeSet<ChargerId>,
    /// The stopped logs whose credit waits for more validators than are voting.
    unreplaceable_logs: Vec<ChargerId>,
}

impl<'a> NeededSets<'a> {
    /// A log needs its plan until its switch is final, or until it is stopped and sealed. That holds for silent, retiring
    /// and unissued chargers too. It may switch to any later plan, and those that close its own must ratify it.
    ///
    /// It needs a quorum for its entries, and the stop set for the replacement of its credit. After the seal, credit that
    /// still waits needs the later plans only.
    pub fn new(office: &'a Office, status: &'a PlanStatus) -> Self {
        let (node, replica) = (&office.node, office.node.get_replica());
        let (sets, blocked_sets) = Default::default();
        let cut_off_validators = Partitions::new(office).collect_cut_off_validators(status);
        let mut needs = Self { office, status, sets, blocked_sets, cut_off_validators, unreplaceable_logs: Vec::new() };
        let logs = replica.get_directory().list_chargers().filter(|(_, info)| info.valley == status.valley);
        let has_statement = |id| node.get_statements().get_statement(id, Scope::Primary).is_some();
        let (has_heard_quorum, mut visited_terms) =
            (status.quorum_set.is_satisfied_by(&has_statement), BTreeSet::new());
        for (log, _) in logs {
            let (plan, is_stopped) = (replica.get_final_plan(log), !node.is_in_good_standing(log));
            let Some(succession) = node.find_succession(log) else { continue };
            let Some(federation) = succession.find_plan(plan).map(|own| &own.federation) else { continue };
            let is_sealed = replica.get_directory().get_plans().find_seal(log).is_some_and(|heads| !heads.is_empty());
            if is_stopped && needs.has_waiting_credit(log) {
                let sets = if is_sealed { list_seal_sets(succession, plan) } else { vec![federation.build_stop_set()] };
                if !sets.iter().all(|set| set.is_satisfied_by(&|id| needs.is_voting(id))) {
                    needs.unreplaceable_logs.push(log);
                }
                if sets.iter().all(|set| set.is_satisfied_by(&|id| needs.may_vote(id))) {
                    needs.sets.extend(sets);
                }
            }
            // A log that is blocked for good needs no later plan. But a restored ledger shows plans that logs have left.
            let is_current = has_heard_quorum && node.get_log_status(log).is_some_and(|it| it.missing_count == 0);
            if is_sealed || !visited_terms.insert((plan, is_stopped, is_current)) {
                continue;
            }
            // The newest validators learn that a switch is final only from the statements of the earlier ones.
            let earlier_plans = succession.list_plans().iter().filter(|it| it.is_open && it.plan < plan);
            for earlier in earlier_plans.filter(|_| !status.is_handed_over) {
                if earlier.federation.get_own_set().is_satisfied_by(&|id| needs.may_vote(id)) {
                    needs.insert_set(earlier.plan, earlier.federation.get_own_set().clone());
                }
            }
            for later in succession.list_plans().iter().filter(|later| later.plan >= plan) {
                let quorum_set = (!is_stopped).then(|| later.federation.get_own_set().clone());
                let sets = quorum_set.iter().cloned().chain([later.federation.build_stop_set()]);
                let sets = Vec::from_iter(sets.filter(|set| set.is_satisfied_by(&|id| needs.may_vote(id))));
                if sets.is_empty() {
                    let can_vote = |id| Voters::new(office).can_vote(id);
                    needs.blocked_sets.extend(quorum_set.filter(|set| set.is_satisfied_by(&can_vote)));
                    if later.plan == plan && is_current {
                        break;
                    }
                }
                sets.into_iter().for_each(|set| needs.insert_set(later.plan, set));
            }
        }
        needs
    }

    /// Inserts `set` with and without the validators that refuse `plan`. They are no slack, but may consent later.
    fn insert_set(&mut self, plan: PlanId, set: QuorumSet) {
        self.sets.extend([remove_refusing_validators(self.office, plan, set.clone()), set]);
    }

    /// Returns whether an open account has credit at the stopped `log` that is neither replaced nor in doubt.
    fn has_waiting_credit(&self, log: ChargerId) -> bool {
        let positions = CreditPositions::new(self.office);
        positions.list_drivers_at(log).into_iter().any(|driver| {
            let doubt_wh = self.office.books.doubts_wh.get(&(driver, log)).copied().unwrap_or(0);
            !self.office.registry.members[&driver].is_closed
                && positions.get_position(driver, log).sum_credit_wh() > doubt_wh
        })
    }

    /// No validator lags in a valley without new entries, so a retiring or retired one is judged by its signatures too.
    fn is_silent(&self, id: ChargerId) -> bool {
        self.status.absent_validators.silent.contains(&id)
            || !Destinations::new(self.office).can_hold_credit(id)
                && Voters::new(self.office).is_unheard_in_reachable_valley(id)
    }

    /// A validator that the office cannot hear because of its own isolation is taken to vote.
    pub fn is_voting(&self, id: ChargerId) -> bool {
        Voters::new(self.office).can_vote(id) && (!self.is_silent(id) || self.cut_off_validators.contains(&id))
    }

    /// Returns whether `id` votes, and is neither stopped nor reported destroyed. It may have an orderly notice.
    pub fn is_in_service(&self, id: ChargerId) -> bool {
        self.office.node.is_in_good_standing(id)
            && !self.office.books.destroyed_chargers.contains(&id)
            && self.is_voting(id)
    }

    /// A silent validator may be behind a closed road, unless it has been retired.
    fn may_vote(&self, id: ChargerId) -> bool {
        self.is_voting(id) || Voters::new(self.office).can_vote(id) && self.office.node.is_in_good_standing(id)
    }

    fn is_remaining(&self, id: ChargerId) -> bool {
        let voters = Voters::new(self.office);
        voters.is_eligible(id) && !self.is_silent(id) && !voters.is_unheard(id)
    }

    /// Only such a validator justifies the removal of another.
    fn is_confirmed(&self, id: ChargerId) -> bool {
        self.is_remaining(id) && self.is_heard(id)
    }

    fn is_heard(&self, id: ChargerId) -> bool {
        !self.status.absent_validators.unconfirmed.contains(&id)
            && Voters::new(self.office).find_overdue_time(id).is_none()
    }

    /// Returns whether `charger` is unheard, and its sets can do without it while the other retiring validators stay.
    /// Those may wait for the seal of its log, so it must not wait for them.
    pub fn can_retire_first(&self, charger: ChargerId) -> bool {
        let voters = Voters::new(self.office);
        let can_stay = |id| self.is_in_service(id) && !self.is_silent(id) && self.is_heard(id);
        let mut sets = self.sets.iter().filter(|set| set.collect_nodes().contains(&charger));
        voters.is_absent(charger) && sets.all(|set| set.is_satisfied_by(&can_stay))
    }

    /// Returns whether a set cannot do without `charger` and the other retiring validators.
    pub fn needs_validator(&self, charger: ChargerId) -> bool {
        let is_blocked_without = |set: &QuorumSet| !set.is_satisfied_by(&|id| id != charger && self.is_confirmed(id));
        Voters::new(self.office).can_vote(charger)
            && self.sets.iter().any(|set| set.collect_nodes().contains(&charger) && is_blocked_without(set))
    }

    /// Lists the retired validators that still vote in a set which has no slack without them, and the silent ones
    /// whose return may unblock a log. The other missing validators of its set may be gone for good.
    pub fn list_needed_retired_validators(&self) -> impl Iterator<Item = ChargerId> {
        let sets = self.sets.iter().filter(|set| set.count_blocking_nodes(&|id| !self.is_confirmed(id)) <= 1);
        let is_retired = |id| self.office.node.get_replica().get_directory().is_retired(id);
        let voting = sets.flat_map(QuorumSet::collect_nodes).filter(|&id| self.is_voting(id));
        let waiting_sets = self.sets.iter().filter(|set| !set.is_satisfied_by(&|id| self.is_remaining(id)));
        let awaited = self.blocked_sets.iter().chain(waiting_sets).flat_map(QuorumSet::collect_nodes);
        voting.chain(awaited.filter(|&id| Voters::new(self.office).can_vote(id))).filter(move |&id| is_retired(id))
    }

    /// Returns how many further validators may fail before a log or the replacement of its credit is blocked, or `None`
    /// if the newest plan is blocked already.
    pub fn find_remaining_slack(&self) -> Option<usize> {
        let is_running = |id| self.is_voting(id) && !self.is_silent(id) && self.office.node.is_in_good_standing(id);
        let sets = self.sets.iter().chain([&self.status.quorum_set, &self.status.stop_set]);
        let slack = sets.map(|set| set.count_blocking_nodes(&|id| !self.is_remaining(id)).saturating_sub(1)).min();
        slack.filter(|_| self.status.quorum_set.is_satisfied_by(&is_running))
    }

    pub fn list_unreplaceable_logs(&self) -> &[ChargerId] {
        &self.unreplaceable_logs
    }
}
