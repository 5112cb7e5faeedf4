//! Keeps a closed road from causing plans that cost more than they gain. See
//! `journal/decisions/validators/automatic-plans.md`.

use std::collections::BTreeMap;

use cowbridge_protocol::ChargerId;

use super::status::Signatures;
use super::{PlannerRoster, Roads};
use crate::{MonitoredPlan, Office, PendingLogs, ValidatorSets, ValidatorStatuses};

/// Sessions say little about a set's future speed if more than this share of it has returned from an absence meanwhile.
const MAX_RETURNED_PERCENT: usize = 10;

pub(super) fn list_valley_chargers(office: &Office, valley: &str) -> Vec<ChargerId> {
    let directory = office.node.get_replica().get_directory();
    directory
        .list_chargers()
        .filter(|&(id, info)| info.valley == valley && !directory.is_abandoned(id))
        .map(|(id, _)| id)
        .collect()
}

#[derive(Clone, Copy)]
pub(super) struct Partitions<'a> {
    pub office: &'a Office,
    pub statuses: &'a ValidatorStatuses<'a>,
}

impl Partitions<'_> {
    /// A plan takes effect only once it has reached the valley's chargers, and the current set has decided their
    /// switch.
    pub fn can_switch_valley(self, valley: &MonitoredPlan) -> bool {
        let chargers = list_valley_chargers(self.office, &valley.valley).into_iter();
        let chargers = chargers.map(|id| self.statuses.get_status(id));
        let is_cut_off = chargers.clone().any(|it| it.is_lagging || it.is_behind_closed_road)
            && !chargers.clone().any(|it| it.signatures == Signatures::Current);
        valley.quorum_set.is_satisfied_by(&|id| self.statuses.is_voting(id, valley)) && !is_cut_off
    }

    /// Returns since when each valley with a weakened set has had it.
    pub fn list_weakening_times(self, valleys: &[MonitoredPlan], time: i64) -> BTreeMap<String, i64> {
        let weakened = valleys.iter().filter(|valley| {
            self.can_switch_valley(valley)
                && ValidatorSets::new(self.office).is_weakened(valley, &|id| self.statuses.is_lost(id, valley))
        });
        let get_start_time =
            |valley| self.office.guard.weakening_times.get(valley).map_or(time, |&start| start.min(time));
        weakened.map(|it| (it.valley.clone(), get_start_time(&it.valley))).collect()
    }

    /// Returns how long a weakened set stands before it is replaced.
    pub fn choose_replacement_delay_s(self, valley: &MonitoredPlan, time: i64) -> i64 {
        let (members, timeouts) = (valley.quorum_set.collect_nodes(), self.office.monitor.get_typical_timeouts());
        let chargers = members.iter().copied().chain(list_valley_chargers(self.office, &valley.valley));
        if !ValidatorSets::new(self.office).is_weakened(valley, &|_| false) && !self.has_current_quorum(valley, time) {
            // The office itself may be cut off. Old dates on signatures that arrive even later show wrong clocks.
            timeouts.get_settling_s()
        } else if PendingLogs::new(self.office).has_waiting_log(&valley.valley)
            && members.iter().all(|&id| self.statuses.get_status(id).is_running())
        {
            // No validator is left to return.
            0
        } else if self.count_returns(chargers, time - timeouts.get_delivery_s()) > 0 {
            // The silent validators may be about to return too.
            timeouts.get_delivery_s()
        } else {
            0
        }
    }

    /// Returns whether the office's sessions show the traffic that the valley's next set would meet.
    pub fn has_representative_sessions(self, valley: &MonitoredPlan, time: i64) -> bool {
        let (members, timeouts) = (valley.quorum_set.collect_nodes(), self.office.monitor.get_typical_timeouts());
        let start_time = PlannerRoster::compute_session_times(timeouts, time).start;
        self.has_current_quorum(valley, time)
            && MAX_RETURNED_PERCENT * members.len() >= 100 * self.count_returns(members, start_time)
            && !Roads::new(self.office).has_closure_during(start_time..time + timeouts.get_plan_life_s())
    }

    /// Returns whether a voting quorum has signed statements lately, by its own clocks. A late arrival cannot fake
    /// that, but wrong clocks can hide it.
    fn has_current_quorum(self, valley: &MonitoredPlan, time: i64) -> bool {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        let is_current = |id| {
            let minute = self.statuses.get_status(id).activity.and_then(|activity| activity.statement_minute);
            minute.is_some_and(|it| time - start_time - 60 * i64::from(it) <= self.office.get_timeouts(id).signature_s)
        };
        valley.quorum_set.is_satisfied_by(&|id| self.statuses.is_voting(id, valley) && is_current(id))
    }

    /// Counts the `chargers` that have returned from an absence after `min_time`.
    fn count_returns(self, chargers: impl IntoIterator<Item = ChargerId>, min_time: i64) -> usize {
        let times = chargers.into_iter().filter_map(|id| self.statuses.get_status(id).activity?.return_time);
        times.filter(|&time| time > min_time).count()
    }
}
