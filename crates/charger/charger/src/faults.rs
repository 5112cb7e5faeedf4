//! Writes the faults of the connectors into the charger's log, whenever they have changed.

use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_protocol::{DatedFault, FaultCause, FaultReport, LedgerFormat, ObservedFault, Operation};

use crate::Charger;

/// For every fault but an error code that stops sales. A station that restarts or reconnects takes less.
const MIN_FAULT_DURATION_S: u64 = 600;
/// A station can change its faults at will, and every charger stores each report. The burst lets a technician's phone
/// carry a repair that closely follows the fault.
const REPORT_INTERVAL_S: u64 = 3 * 3_600;
const MAX_BURST_COUNT: u64 = 4;
/// Sales keep the rest. It is below the limit for a `ChargerReport`, so those cannot displace a fault.
const MIN_WRITE_BUDGET: u32 = WRITE_BUDGET_CAPACITY / 2;

#[derive(Default)]
pub(crate) struct FaultReporter {
    observed: Vec<ObservedFault>,
    /// The time of the last report, and the level of a leaky bucket after it. Each report adds `REPORT_INTERVAL_S`.
    bucket: (i64, u64),
}

/// Returns the report that follows `reported`. `count_minutes` converts a fault's duration into its start.
fn merge_faults(
    reported: &[DatedFault],
    observed: &[ObservedFault],
    count_minutes: impl Fn(u64) -> u32,
) -> FaultReport {
    let mut faults = Vec::new();
    for ObservedFault { fault, duration_s } in observed {
        let earlier = reported.iter().filter(|dated| dated.fault.connector == fault.connector);
        // Neither a lost connection nor a restart of the charger, which forgets error codes, is a repair.
        let has_error_code =
            observed.iter().any(|other| other.fault.connector == fault.connector && other.fault.cause.is_error_code());
        if matches!(fault.cause, FaultCause::Offline | FaultCause::Faulted) && !has_error_code {
            let is_observed =
                |cause| observed.iter().any(|it| (it.fault.connector, it.fault.cause) == (fault.connector, cause));
            let is_kept = |dated: &&DatedFault| {
                !is_observed(dated.fault.cause)
                    && (fault.cause == FaultCause::Offline || dated.fault.cause.is_error_code())
            };
            let kept = Vec::from_iter(earlier.clone().filter(is_kept).cloned());
            let is_explained = fault.cause == FaultCause::Faulted && kept.iter().any(|it| it.fault.is_out_of_service);
            faults.extend(kept);
            if is_explained {
                continue;
            }
        }
        let is_reported = earlier.clone().any(|dated| dated.fault.cause == fault.cause);
        let is_urgent = fault.is_out_of_service && (fault.cause.is_error_code() || fault.cause == FaultCause::Faulted);
        // An outage keeps its start when its cause changes.
        let continued =
            earlier.filter(|it| it.fault.cause == fault.cause || it.fault.is_out_of_service && fault.is_out_of_service);
        let start_minute = continued.map(|dated| dated.start_minute).filter(|&minute| minute <= count_minutes(0)).min();
        let is_continued = start_minute.is_some() && fault.cause != FaultCause::Offline;
        if is_reported || is_urgent || is_continued || *duration_s >= MIN_FAULT_DURATION_S {
            let start_minute = start_minute.unwrap_or_else(|| count_minutes(*duration_s));
            faults.push(DatedFault { fault: fault.clone(), start_minute });
        }
    }
    FaultReport::new(faults)
}

impl Charger {
    /// The next contact reports `faults`, which are all current ones.
    pub fn set_faults(&mut self, faults: Vec<ObservedFault>) {
        self.health.faults.observed = faults;
    }

    fn find_due_fault_report(&self, time: i64) -> Option<FaultReport> {
        let (replica, state) = (self.node.get_replica(), self.node.get_own_state().ok()?);
        let (directory, empty) = (replica.get_directory(), FaultReport::default());
        let own_report = state.get_declarations().faults.as_deref();
        let find_report = |log| replica.get_checked_state(log)?.get_declarations().faults.as_deref();
        // A successor log continues the faults of the abandoned one, and repeats them for the office.
        let find_earlier_report = || directory.list_charger_logs(self.id).filter_map(find_report).last();
        let reported = own_report.or_else(find_earlier_report).unwrap_or(&empty);
        let observed = &self.health.faults.observed;
        let true_time = self.node.estimate_true_time(time);
        let count_minutes =
            |duration_s| directory.get_roster().count_minutes(true_time.saturating_sub_unsigned(duration_s));
        let report = merge_faults(&reported.faults, observed, count_minutes);
        let can_write =
            directory.can_write_format(LedgerFormat::VERSION_4) && state.get_write_budget() >= MIN_WRITE_BUDGET;
        let is_changed = report != *reported || report != *own_report.unwrap_or(&empty);
        (can_write && is_changed).then_some(report)
    }

    pub(crate) fn write_due_fault_report(&mut self, time: i64) {
        let (last_time, level_s) = self.health.faults.bucket;
        let level_s = level_s.saturating_sub(time.abs_diff(last_time)) + REPORT_INTERVAL_S;
        if level_s <= MAX_BURST_COUNT * REPORT_INTERVAL_S
            && let Some(report) = self.find_due_fault_report(time)
            && self.find_outage().is_none()
        {
            self.health.faults.bucket = (time, level_s);
            self.node.end_report_interval();
            let operations = vec![Operation::FaultReport(report.into())];
            if let Err(error) = self.append_operations(Vec::new(), operations, &[], time) {
                tracing::error!(%error, "cannot write the fault report");
            }
        }
    }
}
