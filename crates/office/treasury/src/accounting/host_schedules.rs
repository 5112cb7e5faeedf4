//! Hosts' own rates as a function of the sequence of decisions about them.

use std::collections::BTreeMap;

use cowbridge_office::normalize_text;
use cowbridge_protocol::ChargerId;

/// A host's rates in minor units per kWh, each with its start time, in ascending order. `None` ends a rate.
pub type RateSchedule = Vec<(i64, Option<u32>)>;

/// Payees that differ only in case have the same rates.
pub fn compute_host_key(payee: &str) -> String {
    normalize_text(payee).to_lowercase()
}

/// Keys the rates that release 0.5.0 has published for a charger whose host a restore has lost. The control character
/// sets it apart from names.
pub(crate) fn compute_hostless_key(charger: ChargerId) -> String {
    format!("\u{1}{}", charger.0)
}

/// Gives `schedule` the rates of `source` from `start_time` on.
pub(crate) fn replace_rates(schedule: &mut RateSchedule, start_time: i64, source: &[(i64, Option<u32>)]) {
    schedule.retain(|&(time, _)| time < start_time);
    schedule.push((start_time, find_rate(source, start_time)));
    schedule.extend(source.iter().filter(|&&(time, _)| time > start_time));
    schedule.dedup_by_key(|&mut (_, rate)| rate);
}

pub(crate) fn find_rate(schedule: &[(i64, Option<u32>)], time: i64) -> Option<u32> {
    schedule.iter().rfind(|&&(start_time, _)| start_time <= time)?.1
}

#[derive(Default)]
pub(crate) struct RateDecisions {
    /// By [`compute_host_key`], and then by the index of the decision.
    hosts: BTreeMap<String, BTreeMap<usize, (i64, Option<u32>)>>,
    decision_count: usize,
    /// By the keys of the former and the new name: the indices of the decisions that renamings have added.
    inherited_indices: BTreeMap<[String; 2], Vec<usize>>,
}

impl RateDecisions {
    /// Replaces the host's rates from `start_time` on.
    pub fn set_rate(&mut self, payee: &str, start_time: i64, rate: Option<u32>) {
        self.hosts.entry(compute_host_key(payee)).or_default().insert(self.decision_count, (start_time, rate));
        self.decision_count += 1;
    }

    /// The decisions under both names apply to `payee`, in their order. `former_payee` keeps its own for the tenures
    /// that stay under that name.
    pub fn rename_host(&mut self, former_payee: &str, payee: &str) {
        let keys = [former_payee, payee].map(compute_host_key);
        let Some(mut new_decisions) = self.hosts.get(&keys[0]).cloned() else { return };
        let decisions = self.hosts.entry(keys[1].clone()).or_default();
        new_decisions.retain(|index, _| !decisions.contains_key(index));
        self.inherited_indices.entry(keys).or_default().extend(new_decisions.keys());
        decisions.extend(new_decisions);
    }

    /// Removes the decisions that [`Self::rename_host`] has added.
    pub fn revert_rename(&mut self, former_payee: &str, payee: &str) {
        let keys = [former_payee, payee].map(compute_host_key);
        for index in self.inherited_indices.remove(&keys).unwrap_or_default() {
            self.hosts.entry(keys[1].clone()).or_default().remove(&index);
        }
    }

    fn build_schedule(&self, key: &str) -> RateSchedule {
        let mut schedule = RateSchedule::new();
        for &(start_time, rate) in self.hosts[key].values() {
            replace_rates(&mut schedule, start_time, &[(start_time, rate)]);
        }
        schedule
    }

    /// By [`compute_host_key`].
    pub fn build_schedules(&self) -> BTreeMap<String, RateSchedule> {
        self.hosts.keys().map(|key| (key.clone(), self.build_schedule(key))).collect()
    }
}
