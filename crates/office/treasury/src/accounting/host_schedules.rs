//! Hosts' own rates as a function of the sequence of decisions about them.

use std::collections::BTreeMap;

use cowbridge_office::normalize_text;

/// A host's rates in minor units per kWh, each with its start time, in ascending order. `None` ends a rate.
pub type RateSchedule = Vec<(i64, Option<u32>)>;

/// Payees that differ only in case have the same rates.
pub fn compute_host_key(payee: &str) -> String {
    normalize_text(payee).to_lowercase()
}

pub(crate) fn find_rate(schedule: &[(i64, Option<u32>)], time: i64) -> Option<u32> {
    schedule.iter().rfind(|&&(start_time, _)| start_time <= time)?.1
}

#[derive(Default)]
pub(crate) struct RateDecisions {
    /// By [`compute_host_key`], and then by the index of the decision.
    hosts: BTreeMap<String, BTreeMap<usize, (i64, Option<u32>)>>,
    decision_count: usize,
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
        if let Some(decisions) = self.hosts.get(&compute_host_key(former_payee)).cloned() {
            self.hosts.entry(compute_host_key(payee)).or_default().extend(decisions);
        }
    }

    pub fn build_schedule(&self, payee: &str) -> RateSchedule {
        let mut schedule = RateSchedule::new();
        for &(start_time, rate) in self.hosts.get(&compute_host_key(payee)).into_iter().flat_map(BTreeMap::values) {
            schedule.retain(|&(other_time, _)| other_time < start_time);
            schedule.push((start_time, rate));
        }
        schedule.dedup_by_key(|&mut (_, rate)| rate);
        schedule
    }

    /// By [`compute_host_key`].
    pub fn build_schedules(&self) -> BTreeMap<String, RateSchedule> {
        self.hosts.keys().map(|key| (key.clone(), self.build_schedule(key))).collect()
    }
}
