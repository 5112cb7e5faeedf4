//! Keeps a closed road from causing plans that cost more than they gain. See `journal/automatic-plans.md`.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_node::PlanStatus;
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::DAY_S;

use super::PlannerRoster;
use super::liveness::Liveness;
use crate::{Office, PendingLogs, ValidatorSets};

/// When a road reopens, the chargers behind it are heard of again within this time of each other.
const RETURN_TIMEOUT_S: i64 = 3 * DAY_S;
/// Signatures from before a closure stop arriving within this time. Old dates on later ones show wrong clocks.
const STALE_QUORUM_TIMEOUT_S: i64 = 14 * DAY_S;
/// Sessions say little about a set's future speed if more than this share of it has returned from an absence meanwhile.
const MAX_RETURNED_PERCENT: usize = 10;

#[derive(Clone, Copy)]
pub(crate) struct Partitions<'a> {
    office: &'a Office,
}

impl<'a> Partitions<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub(super) fn list_valley_chargers(self, valley: &str) -> Vec<ChargerId> {
        let chargers = self.office.node.get_replica().get_directory().list_chargers();
        chargers.filter(|(_, info)| info.valley == valley).map(|(id, _)| id).collect()
    }

    /// Returns the one valley that the office still hears, if it has lost two or more others. One closed road is then
    /// likelier than a failure of all those chargers.
    pub fn find_only_heard_valley(self) -> Option<&'a str> {
        let (node, mut is_heard_by_valley) = (&self.office.node, BTreeMap::<&str, bool>::new());
        for (id, info) in node.get_replica().get_directory().list_chargers() {
            let activity = node.get_charger_activities().get(&id).filter(|activity| activity.has_signed());
            if let Some(activity) = activity.filter(|_| node.is_in_good_standing(id)) {
                *is_heard_by_valley.entry(&info.valley).or_default() |= activity.overdue_time.is_none();
            }
        }
        let heard = Vec::from_iter(is_heard_by_valley.iter().filter(|(_, is_heard)| **is_heard));
        (heard.len() == 1 && is_heard_by_valley.len() > 2).then(|| *heard[0].0)
    }

    /// Returns the validators that are silent because the office hears only one valley, if they block the newest set.
    pub fn collect_cut_off_validators(self, status: &PlanStatus) -> BTreeSet<ChargerId> {
        let (directory, silent) = (self.office.node.get_replica().get_directory(), &status.absent_validators.silent);
        let is_blocked = !status.quorum_set.is_satisfied_by(&|id| !silent.contains(&id));
        let Some(valley) = is_blocked.then(|| self.find_only_heard_valley()).flatten() else { return BTreeSet::new() };
        silent
            .iter()
            .copied()
            .filter(|&id| directory.get_charger(id).is_some_and(|info| info.valley != valley))
            .collect()
    }

    /// A plan takes effect only once it has reached the valley's chargers, and the current set has decided their switch.
    pub(super) fn can_switch_valley(self, status: &PlanStatus, liveness: &Liveness) -> bool {
        status.quorum_set.is_satisfied_by(&|id| liveness.is_voting(id, status))
            && !liveness.is_cut_off(&self.list_valley_chargers(&status.valley))
    }

    /// Returns since when each valley with a weakened set has had it.
    pub(super) fn list_weakening_times(
        self,
        statuses: &[PlanStatus],
        liveness: &Liveness,
        time: i64,
    ) -> BTreeMap<String, i64> {
        let weakened = statuses.iter().filter(|status| {
            self.can_switch_valley(status, liveness)
                && ValidatorSets::new(self.office).is_weakened(status, &|id| liveness.is_lost(id, status))
        });
        let get_start_time =
            |valley| self.office.guard.weakening_times.get(valley).map_or(time, |&start| start.min(time));
        weakened.map(|it| (it.valley.clone(), get_start_time(&it.valley))).collect()
    }

    /// Returns how long a weakened set stands before it is replaced.
    pub(super) fn choose_replacement_delay_s(self, status: &PlanStatus, liveness: &Liveness, time: i64) -> i64 {
        let chargers = status.quorum_set.collect_nodes().into_iter().chain(self.list_valley_chargers(&status.valley));
        if !ValidatorSets::new(self.office).is_weakened(status, &|_| false)
            && !liveness.has_current_quorum(status, time)
        {
            // The office itself may be cut off.
            STALE_QUORUM_TIMEOUT_S
        } else if PendingLogs::new(self.office).has_waiting_log(&status.valley)
            && status.quorum_set.collect_nodes().is_subset(&liveness.running)
        {
            // No validator is left to return.
            0
        } else if liveness.count_returns(chargers, time - RETURN_TIMEOUT_S) > 0 {
            // The silent validators may be about to return too.
            RETURN_TIMEOUT_S
        } else {
            0
        }
    }
}

/// Returns whether the office's sessions show the traffic that the valley's set will meet.
pub(super) fn has_representative_sessions(status: &PlanStatus, liveness: &Liveness, time: i64) -> bool {
    let (members, start_time) = (status.quorum_set.collect_nodes(), PlannerRoster::get_session_times(time).start);
    liveness.has_current_quorum(status, time)
        && MAX_RETURNED_PERCENT * members.len() >= 100 * liveness.count_returns(members, start_time)
}
