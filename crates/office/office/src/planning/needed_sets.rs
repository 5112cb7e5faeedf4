//! Which validators each log still needs. Retirements, key changes, plans and the slack all follow from this.
//!
//! Nobody can take a blocked log over: its validators look like cut-off ones, which may have finalized another branch.
//! So the office removes no validator that a log needs, and names no set that cannot decide.

use std::collections::BTreeSet;

use cowbridge_fba::{PlanId, QuorumSet, Succession};
use cowbridge_protocol::{ChargerId, Scope};

use super::is_refusing;
use super::status::{Disqualification, Presence, Service, Signatures, Standing};
use crate::stopped_log::StoppedLog;
use crate::{CreditPositions, MonitoredPlan, Office, ValidatorStatuses};

/// Returns `set`, a quorum set or stop set of `plan`, without the validators whose owners refuse that plan.
pub(super) fn remove_refusing_validators(office: &Office, plan: PlanId, mut set: QuorumSet) -> QuorumSet {
    if let Some(plan) = office.node.get_replica().get_directory().get_plans().find_plan(plan) {
        let planned_set = plan.build_quorum_set();
        set.validators.retain(|&id| !is_refusing(office.monitor.get_plan_consents(), id, &planned_set));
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
    statuses: &'a ValidatorStatuses<'a>,
    status: &'a MonitoredPlan,
    /// Only those that can still be satisfied, if the silent validators return and the refusing ones consent.
    sets: BTreeSet<QuorumSet>,
    /// The quorum sets that only the return of a retired, silent validator or an installation can satisfy.
    blocked_sets: BTreeSet<QuorumSet>,
    /// The stopped logs whose credit waits for more validators than are voting.
    unreplaceable_logs: Vec<ChargerId>,
}

impl<'a> NeededSets<'a> {
    /// A log needs its plan until its switch is final, or until it is stopped and sealed. That holds for silent,
    /// retiring and unissued chargers too. It may switch to any later plan, and those that close its own must ratify
    /// it.
    ///
    /// It needs a quorum for its entries, and the stop set for the replacement of its credit. After the seal, credit
    /// that still waits needs the later plans only.
    pub fn new(office: &'a Office, statuses: &'a ValidatorStatuses<'a>, status: &'a MonitoredPlan) -> Self {
        let (node, replica) = (&office.node, office.node.get_replica());
        let (sets, blocked_sets) = Default::default();
        let mut needs = Self { office, statuses, status, sets, blocked_sets, unreplaceable_logs: Vec::new() };
        let logs = replica.get_directory().list_chargers().filter(|(_, info)| info.valley == status.valley);
        let has_statement = |id| node.get_statements().get_statement(id, Scope::Primary).is_some();
        let (has_heard_quorum, mut visited_terms) =
            (status.quorum_set.is_satisfied_by(&has_statement), BTreeSet::new());
        for (log, _) in logs.filter(|&(log, _)| !replica.get_directory().is_abandoned(log)) {
            let (plan, is_stopped) = (replica.get_final_plan(log), !node.is_active(log));
            let Some(succession) = node.find_succession(log) else { continue };
            let Some(federation) = succession.find_plan(plan).map(|own| &own.federation) else { continue };
            let is_sealed = StoppedLog::is_sealed(office, log);
            if is_stopped && needs.has_waiting_credit(log) {
                let sets = if is_sealed { list_seal_sets(succession, plan) } else { vec![federation.build_stop_set()] };
                if !sets.iter().all(|set| set.is_satisfied_by(&|id| needs.is_presumed_voting(id))) {
                    needs.unreplaceable_logs.push(log);
                }
                if sets.iter().all(|set| set.is_satisfied_by(&|id| needs.may_vote(id))) {
                    needs.sets.extend(sets);
                }
            }
            // A log that is blocked for good needs no later plan. But a restored ledger shows plans that logs have
            // left.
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
                    quorum_set.into_iter().for_each(|set| needs.insert_blocked_set(later.plan, set));
                    if later.plan == plan && is_current {
                        break;
                    }
                }
                sets.into_iter().for_each(|set| needs.insert_set(later.plan, set));
            }
        }
        // The logs that have yet to start will do so under the newest plan.
        let is_unissued = |id| needs.get_standing(id).disqualification == Some(Disqualification::Unissued);
        if !status.quorum_set.is_satisfied_by(&|id| !is_unissued(id)) {
            needs.insert_blocked_set(status.plan, status.quorum_set.clone());
        }
        needs
    }

    /// Inserts `set` if it can ever decide. A published `plan` can once its chargers are installed; a founding set that
    /// waits for that gives way to a first plan.
    fn insert_blocked_set(&mut self, plan: PlanId, set: QuorumSet) {
        let will_vote = |id| match self.get_standing(id) {
            Standing { disqualification: Some(Disqualification::Unissued), service, .. } => {
                service == Service::Active && plan != PlanId::Founding
            }
            standing => standing.can_vote(),
        };
        if set.is_satisfied_by(&will_vote) {
            self.blocked_sets.insert(set);
        }
    }

    /// Inserts `set` with and without the validators that refuse `plan`. They are no slack, but may consent later.
    fn insert_set(&mut self, plan: PlanId, set: QuorumSet) {
        self.sets.extend([remove_refusing_validators(self.office, plan, set.clone()), set]);
    }

    /// Returns whether an open account has credit at the stopped `log` that is neither replaced nor in doubt.
    pub fn has_waiting_credit(&self, log: ChargerId) -> bool {
        let positions = CreditPositions::new(self.office);
        positions.list_drivers_at(log).into_iter().any(|driver| {
            let doubt_wh = self.office.books.doubts_wh.get(&(driver, log)).copied().unwrap_or(0);
            !self.office.registry.members[&driver].is_closed
                && positions.get_position(driver, log).sum_credit_wh() > doubt_wh
        })
    }

    fn get_standing(&self, id: ChargerId) -> Standing {
        self.statuses.get_status(id).standing
    }

    fn get_presence(&self, id: ChargerId) -> Presence {
        self.statuses.get_presence(id, self.status)
    }

    /// A validator that is cut off from the office is taken to vote.
    pub fn is_presumed_voting(&self, id: ChargerId) -> bool {
        self.get_standing(id).can_vote() && self.get_presence(id) != Presence::Silent
    }

    /// Returns whether `id` votes, and is neither stopped nor reported destroyed. It may have an orderly notice.
    pub fn is_in_service(&self, id: ChargerId) -> bool {
        matches!(self.get_standing(id).service, Service::Active | Service::Retiring) && self.is_presumed_voting(id)
    }

    /// A silent validator may be behind a closed road, unless it has been retired.
    fn may_vote(&self, id: ChargerId) -> bool {
        let standing = self.get_standing(id);
        self.is_presumed_voting(id) || standing.can_vote() && standing.service != Service::Stopped
    }

    fn has_missing_votes(&self, id: ChargerId) -> bool {
        matches!(self.get_presence(id), Presence::Silent | Presence::CutOff)
    }

    fn is_remaining(&self, id: ChargerId) -> bool {
        let status = self.statuses.get_status(id);
        status.standing.is_eligible() && !self.has_missing_votes(id) && status.signatures != Signatures::Missing
    }

    /// Only such a validator justifies the removal of another.
    fn is_confirmed(&self, id: ChargerId) -> bool {
        self.get_standing(id).is_eligible() && self.get_presence(id) == Presence::Confirmed
    }

    /// Returns whether `charger` is unheard, and its sets can do without it while the other retiring validators stay.
    /// Those may wait for the seal of its log, so it must not wait for them.
    pub fn can_retire_first(&self, charger: ChargerId) -> bool {
        let can_stay = |id| self.is_in_service(id) && self.get_presence(id) == Presence::Confirmed;
        let mut sets = self.sets.iter().filter(|set| set.collect_nodes().contains(&charger));
        self.statuses.get_status(charger).is_absent() && sets.all(|set| set.is_satisfied_by(&can_stay))
    }

    /// Returns whether a set cannot do without `charger` and the other retiring validators.
    pub fn needs_validator(&self, charger: ChargerId) -> bool {
        let is_blocked_without = |set: &QuorumSet| !set.is_satisfied_by(&|id| id != charger && self.is_confirmed(id));
        self.get_standing(charger).can_vote()
            && self.sets.iter().any(|set| set.collect_nodes().contains(&charger) && is_blocked_without(set))
    }

    /// Lists the retired validators that still vote in a set which has no slack without them, and the silent ones
    /// whose return may unblock a log. The other missing validators of its set may be gone for good.
    pub fn list_needed_retired_validators(&self) -> impl Iterator<Item = ChargerId> {
        let sets = self.sets.iter().filter(|set| set.count_blocking_nodes(&|id| !self.is_confirmed(id)) <= 1);
        let directory = self.office.node.get_replica().get_directory();
        let is_retired = |id| directory.is_retired(directory.find_current_log(id));
        let voting = sets.flat_map(QuorumSet::collect_nodes).filter(|&id| self.is_presumed_voting(id));
        let waiting_sets = self.sets.iter().filter(|set| !set.is_satisfied_by(&|id| self.is_remaining(id)));
        let awaited = self.blocked_sets.iter().chain(waiting_sets).flat_map(QuorumSet::collect_nodes);
        voting.chain(awaited.filter(|&id| self.get_standing(id).can_vote())).filter(move |&id| is_retired(id))
    }

    /// Returns how many further validators may fail before a log or the replacement of its credit is blocked, or `None`
    /// if the newest plan is blocked already.
    pub fn find_remaining_slack(&self) -> Option<usize> {
        let is_running = |id| {
            self.get_standing(id).can_vote() && !self.has_missing_votes(id) && self.office.node.is_charger_active(id)
        };
        let sets = self.sets.iter().chain([&self.status.quorum_set, &self.status.stop_set]);
        let slack = sets.map(|set| set.count_blocking_nodes(&|id| !self.is_remaining(id)).saturating_sub(1)).min();
        slack.filter(|_| self.status.quorum_set.is_satisfied_by(&is_running))
    }

    pub fn list_unreplaceable_logs(&self) -> &[ChargerId] {
        &self.unreplaceable_logs
    }
}
