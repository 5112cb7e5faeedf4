//! Which logs will not become final without a person's decision, and why.

use std::collections::BTreeSet;

use cowbridge_fba::QuorumSet;
use cowbridge_protocol::ChargerId;

use super::status::{Disqualification, Presence, Service, Signatures};
use super::{PendingLogs, is_refusing};
use crate::{MonitoredPlan, Office, ValidatorStatuses};

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum BlockCause {
    /// Its set has no quorum without these, which are destroyed, stolen, convicted or retired.
    LostValidators(Vec<ChargerId>),
    /// Nor without these, whose owners refuse the plan.
    RefusedPlan(Vec<ChargerId>),
    /// Nor without these, which are not installed, need an upgrade or do not vote.
    AbsentValidators(Vec<ChargerId>),
    /// A quorum of its validators runs.
    Unknown,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct BlockedLog {
    pub log: ChargerId,
    pub cause: BlockCause,
}

#[derive(Clone, Copy)]
pub struct BlockedLogs<'a> {
    office: &'a Office,
}

impl<'a> BlockedLogs<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Lists the logs of active chargers whose validators are known to be lost or to refuse. It adds those that do not
    /// become final although the office hears from them, unless a closed road explains that.
    pub fn list_blocked_logs(self, time: i64) -> Vec<BlockedLog> {
        let (node, replica) = (&self.office.node, self.office.node.get_replica());
        let valleys = Vec::from_iter(self.office.list_plan_statuses());
        let (statuses, mut logs) = (ValidatorStatuses::new(self.office, &valleys), Vec::new());
        for valley in valleys.iter().filter(|it| !PendingLogs::new(self.office).is_awaiting_first_plan(it)) {
            for log in super::list_valley_chargers(self.office, &valley.valley) {
                let (status, plan_id) = (statuses.get_status(log), replica.get_final_plan(log));
                let plan = node.find_succession(log).and_then(|succession| succession.find_plan(plan_id));
                let Some(plan) = plan.filter(|_| status.standing.service == Service::Active) else { continue };
                let planned_set =
                    replica.get_directory().get_plans().find_plan(plan_id).map(|it| it.build_quorum_set());
                let is_stalled = status.signatures == Signatures::Current
                    && self
                        .office
                        .monitor
                        .find_arrival_time(log, replica)
                        .is_some_and(|it| time - it > self.office.get_timeouts(log).get_settling_s());
                let sets = (plan.federation.get_own_set(), planned_set.as_ref());
                logs.extend(
                    self.find_cause(sets, is_stalled, valley, &statuses).map(|cause| BlockedLog { log, cause }),
                );
            }
        }
        logs
    }

    /// `planned_set` is `None` for the founding `set`, which nobody can refuse.
    fn find_cause(
        self,
        (set, planned_set): (&QuorumSet, Option<&QuorumSet>),
        is_stalled: bool,
        valley: &MonitoredPlan,
        statuses: &ValidatorStatuses,
    ) -> Option<BlockCause> {
        let (members, mut failed) = (set.collect_nodes(), BTreeSet::new());
        // Returns the members that `has_failed` adds, if the set has no quorum without all of them so far.
        let mut add_failures = |has_failed: &dyn Fn(ChargerId) -> bool| {
            let added = Vec::from_iter(members.iter().copied().filter(|&id| has_failed(id) && failed.insert(id)));
            (!set.is_satisfied_by(&|id| !failed.contains(&id))).then_some(added)
        };
        let is_temporary = |id| {
            let standing = statuses.get_status(id).standing;
            standing.service == Service::Active
                && matches!(standing.disqualification, Some(Disqualification::Unissued | Disqualification::Outdated))
        };
        let is_refusing =
            |id| planned_set.is_some_and(|set| is_refusing(self.office.monitor.get_plan_consents(), id, set));
        if let Some(lost) = add_failures(&|id| statuses.get_status(id).is_gone() && !is_temporary(id)) {
            Some(BlockCause::LostValidators(lost))
        } else if let Some(refusing) = add_failures(&is_refusing) {
            Some(BlockCause::RefusedPlan(refusing))
        } else if !is_stalled {
            None
        } else if let Some(absent) = add_failures(&|id| is_temporary(id) || statuses.is_lost(id, valley)) {
            Some(BlockCause::AbsentValidators(absent))
        } else {
            // The log may also wait for a transfer from beyond the road.
            let is_road_closed = !statuses.closed_roads.is_empty()
                || members.iter().any(|&id| statuses.get_presence(id, valley) == Presence::CutOff);
            (!is_road_closed).then_some(BlockCause::Unknown)
        }
    }
}
