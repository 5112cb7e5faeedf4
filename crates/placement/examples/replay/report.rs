//! The figures of a replay.

use std::collections::BTreeMap;
use std::time::Duration;

use cowbridge_placement::LedgerBytes;

/// Why a session was not served in full.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Cause {
    FirstVisitToValley,
    FirstVisitToCharger,
    CreditInTransit,
    ExhaustedAfterOneOrTwoVisits,
    ExhaustedAtFamiliarCharger,
}

/// What a replay counts. Each key maps to an integer, so the sum does not depend on thread order.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Counter {
    Sessions,
    DemandWh,
    ServedWh,
    GrantParts,
    DirectTransfers,
    RequestedTransfers,
    FreshBytes,
    FinalizedBytes,
    PolicyCalls,
    UnservedWh(Cause),
    PlannedStops { lead_days: i64 },
    PlannedStopsServed { lead_days: i64 },
}

#[derive(Default)]
pub struct Report {
    counters: BTreeMap<Counter, u64>,
    policy_time: Duration,
}

impl Report {
    pub fn add_count(&mut self, counter: Counter, count: u32) {
        *self.counters.entry(counter).or_default() += u64::from(count);
    }

    pub fn add_operation(&mut self, counter: Counter, bytes: LedgerBytes) {
        self.add_count(counter, 1);
        self.add_count(Counter::FreshBytes, bytes.fresh);
        self.add_count(Counter::FinalizedBytes, bytes.finalized);
    }

    pub fn record_policy_call(&mut self, elapsed: Duration) {
        self.add_count(Counter::PolicyCalls, 1);
        self.policy_time += elapsed;
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (counter, count) in other.counters {
            *self.counters.entry(counter).or_default() += count;
        }
        self.policy_time += other.policy_time;
        self
    }

    pub fn format_summary(&self) -> String {
        let get_mean = |counter| self.get_count(counter) / self.get_count(Counter::Sessions);
        format!(
            "served {:.2}%, {:.2} / {:.2} B per session fresh / final \
             (parts {:.3}, direct {:.3}, requested {:.3}), planned 5+ days ahead {}/{}, {:.0} us/call",
            100.0 * self.get_count(Counter::ServedWh) / self.get_count(Counter::DemandWh),
            get_mean(Counter::FreshBytes),
            get_mean(Counter::FinalizedBytes),
            get_mean(Counter::GrantParts),
            get_mean(Counter::DirectTransfers),
            get_mean(Counter::RequestedTransfers),
            self.sum_counts(|counter| matches!(counter, Counter::PlannedStopsServed { lead_days: 5.. })),
            self.sum_counts(|counter| matches!(counter, Counter::PlannedStops { lead_days: 5.. })),
            self.policy_time.as_secs_f64() * 1e6 / self.get_count(Counter::PolicyCalls),
        )
    }

    pub fn format_details(&self) -> String {
        let lines = self.counters.iter().filter_map(|(&counter, &count)| match counter {
            Counter::UnservedWh(cause) => Some(format!(
                "  unserved, {cause:?}: {:.2}% of demand\n",
                100.0 * count as f64 / self.get_count(Counter::DemandWh)
            )),
            Counter::PlannedStops { lead_days } => {
                let served_count = self.get_count(Counter::PlannedStopsServed { lead_days });
                Some(format!("  planned {lead_days} whole days ahead: {served_count}/{count} served in full\n"))
            }
            _ => None,
        });
        lines.collect()
    }

    fn get_count(&self, counter: Counter) -> f64 {
        self.sum_counts(|key| key == counter) as f64
    }

    fn sum_counts(&self, is_selected: impl Fn(Counter) -> bool) -> u64 {
        self.counters.iter().filter(|&(&counter, _)| is_selected(counter)).map(|(_, count)| count).sum()
    }
}
