//! Which chargers are running, judged by when their signatures reached the office.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_node::{ChargerActivity, MAX_SIGNATURE_GAP_S, Node, PlanStatus};
use cowbridge_protocol::{ChargerId, Scope};
use cowbridge_scenario::DAY_S;

/// A validator that was silent although its signatures kept arriving is no candidate for this long.
const EXCLUSION_DURATION_S: i64 = 28 * DAY_S;

/// A charger that is neither `running` nor `failed` has been issued lately, is idle, or will soon be silent.
pub(crate) struct Liveness {
    /// In good standing, not silent, and with a signature that is not overdue.
    pub running: BTreeSet<ChargerId>,
    /// Convicted, retired, or silent for a week.
    pub failed: BTreeSet<ChargerId>,
    /// Those of `failed` that are in good standing.
    silent: BTreeSet<ChargerId>,
    activities: BTreeMap<ChargerId, ChargerActivity>,
    founding_time: i64,
}

impl Liveness {
    /// Returns whether one of `chargers` is silent, and the signatures of none arrive on time.
    pub fn is_cut_off(&self, chargers: &[ChargerId]) -> bool {
        chargers.iter().any(|id| self.silent.contains(id)) && !chargers.iter().any(|&id| self.is_heard(id))
    }

    /// Returns whether the set of `status` must do without `validator`. One that lags only in other valleys, as after a
    /// closure, still serves this one.
    pub fn is_lost(&self, validator: ChargerId, status: &PlanStatus) -> bool {
        status.silent_validators.contains(&validator) || self.silent.contains(&validator) && !self.is_heard(validator)
    }

    /// Returns whether `validator` can vote in the valley of `status`.
    pub fn is_voting(&self, validator: ChargerId, status: &PlanStatus) -> bool {
        self.running.contains(&validator) || self.silent.contains(&validator) && !self.is_lost(validator, status)
    }

    fn is_heard(&self, charger: ChargerId) -> bool {
        self.activities.get(&charger).is_some_and(|activity| activity.overdue_time.is_none())
    }

    /// Returns whether a voting quorum has signed statements lately, by its own clocks. A late arrival cannot fake
    /// that, but wrong clocks can hide it.
    pub fn has_current_quorum(&self, status: &PlanStatus, time: i64) -> bool {
        let is_current = |minute| time - self.founding_time - 60 * i64::from(minute) <= MAX_SIGNATURE_GAP_S;
        let find_minute = |id| self.activities.get(&id)?.statement_minute;
        status.quorum_set.is_satisfied_by(&|id| self.is_voting(id, status) && find_minute(id).is_some_and(is_current))
    }

    /// Counts the `chargers` that have returned from an absence after `min_time`.
    pub fn count_returns(&self, chargers: impl IntoIterator<Item = ChargerId>, min_time: i64) -> usize {
        chargers
            .into_iter()
            .filter_map(|id| self.activities.get(&id)?.return_time)
            .filter(|&time| time > min_time)
            .count()
    }
}

/// Remembers silent validators after a plan has dropped them. One that still sells would otherwise be chosen again.
#[derive(Default)]
pub(super) struct LivenessMonitor {
    /// By charger and valley. It stays silent until a signature of it arrives after this time.
    readmission_times: BTreeMap<(ChargerId, String), i64>,
}

impl LivenessMonitor {
    pub fn assess_chargers(&mut self, node: &Node, statuses: &[&PlanStatus]) -> Liveness {
        let (activities, directory) = (node.get_charger_activities(), node.get_replica().get_directory());
        self.update_readmission_times(activities, statuses);
        let silent_validators = statuses.iter().flat_map(|status| status.silent_validators.iter().copied());
        let mut silent = BTreeSet::from_iter(silent_validators.chain(self.readmission_times.keys().map(|key| key.0)));
        silent.retain(|&id| node.is_in_good_standing(id));

        let (mut running, mut failed) = (BTreeSet::new(), BTreeSet::new());
        for (id, _) in directory.list_chargers() {
            // A first signature has no row until the next commit. One that may be old has an overdue row from the start.
            let is_heard = activities.get(&id).map_or_else(|| has_signed(node, id), |it| it.overdue_time.is_none());
            if silent.contains(&id) || !node.is_in_good_standing(id) {
                failed.insert(id);
            } else if is_heard {
                running.insert(id);
            }
        }
        let founding_time = directory.get_roster().start_time;
        Liveness { running, failed, silent, activities: activities.clone(), founding_time }
    }

    fn update_readmission_times(
        &mut self,
        activities: &BTreeMap<ChargerId, ChargerActivity>,
        statuses: &[&PlanStatus],
    ) {
        self.readmission_times.retain(|(id, valley), &mut time| {
            let is_member =
                |status: &&PlanStatus| status.valley == *valley && status.quorum_set.collect_nodes().contains(id);
            !statuses.iter().any(is_member) && activities.get(id).is_some_and(|it| it.signature_time <= time)
        });
        for status in statuses {
            for (&id, activity) in status.silent_validators.iter().filter_map(|id| activities.get_key_value(id)) {
                let exclusion_s = if activity.overdue_time.is_some() { 0 } else { EXCLUSION_DURATION_S };
                self.readmission_times.insert((id, status.valley.clone()), activity.signature_time + exclusion_s);
            }
        }
    }
}

/// Returns whether the office has held an entry or a statement of `charger`.
pub(crate) fn has_signed(node: &Node, charger: ChargerId) -> bool {
    node.get_replica().get_held_length(charger) > 0
        || node.get_statements().get_statement(charger, Scope::Primary).is_some()
        || node.get_charger_activities().get(&charger).is_some_and(ChargerActivity::has_signed)
}
