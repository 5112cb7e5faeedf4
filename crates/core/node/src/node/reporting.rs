//! Puts a charger's report into its own log whenever it has changed.

use cowbridge_fba::PlanId;
use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_protocol::{ChargerReport, Entry, LedgerFormat, MAX_ENTRY_BYTES, Operation};

use crate::Node;

/// Visitors and stations can change a report at will, so they may cause one per hour, and only from a budget that sales
/// do not need. A restart, and so an upgrade, ends the interval.
const MIN_REPORT_INTERVAL_S: u64 = 3_600;
const MIN_BUDGET_FOR_CONDITION: u32 = WRITE_BUDGET_CAPACITY / 4 * 3;
/// More than the rest of any entry costs.
const MIN_BUDGET_FOR_VERSION: u32 = WRITE_BUDGET_CAPACITY / 32;
const MAX_REPORT_BYTES: usize = 60;

#[derive(Default)]
pub(super) struct Reporting {
    current: Option<ChargerReport>,
    last_write_time: Option<i64>,
}

impl Node {
    pub fn set_report(&mut self, report: ChargerReport) {
        self.reporting.current = Some(report);
    }

    /// Lets the next entry carry a changed report, so that it agrees with a fault report in that entry.
    pub fn end_report_interval(&mut self) {
        self.reporting.last_write_time = None;
    }

    fn find_due_report(&self, time: i64) -> Option<ChargerReport> {
        let (current, state) = (self.reporting.current?, self.get_own_state().ok()?);
        let min_budget = match state.get_last_report().map(|dated| dated.report) {
            Some(last) if last == current => return None,
            Some(last) if last.software_version == current.software_version => MIN_BUDGET_FOR_CONDITION,
            _ => MIN_BUDGET_FOR_VERSION,
        };
        let is_interval_over =
            self.reporting.last_write_time.is_none_or(|last| time.abs_diff(last) >= MIN_REPORT_INTERVAL_S);
        (is_interval_over && state.get_write_budget() >= min_budget).then_some(current)
    }

    /// Adds the report to an entry that is about to be signed, if it is due and fits.
    pub(super) fn attach_report(&self, entry: &mut Entry, format: LedgerFormat, time: i64) {
        let report =
            self.find_due_report(time).filter(|_| entry.encode(format).len() + MAX_REPORT_BYTES <= MAX_ENTRY_BYTES);
        entry.operations.extend(report.map(Operation::Report));
    }

    pub(super) fn note_signed_report(&mut self, entry: &Entry, time: i64) {
        if matches!(entry.operations.last(), Some(Operation::Report(report)) if !self.is_ordinary(report)) {
            self.reporting.last_write_time = Some(time);
        }
    }

    /// Writes a due report as an entry of its own. A log's first report waits for another entry if it tells the office
    /// nothing that it has to act on, and so does a change in ample disk space.
    ///
    /// A change of the backlog counts only if `is_purchase`. Otherwise the ledger would keep growing after the last
    /// sale for as long as any charger lags. See `journal/decisions/testing/quiescence.md`.
    pub fn write_due_report(&mut self, is_purchase: bool, time: i64) {
        let mask_backlog = |mut report: ChargerReport| {
            if !is_purchase {
                report.resources.backlog_entry_count = 0;
            }
            report
        };
        let last_report =
            self.get_own_state().ok().and_then(|state| Some(mask_backlog(state.get_last_report()?.report)));
        let is_urgent = |report: ChargerReport| {
            !self.is_ordinary(&report)
                || (last_report.is_none() && self.is_announcement_due())
                || last_report
                    .is_some_and(|last| !self.is_ordinary(&last) || last.software_version != report.software_version)
        };
        let is_trusted = self.replica.get_own_log().is_some_and(|log| self.is_active(log));
        if is_trusted
            && self
                .find_due_report(time)
                .map(mask_backlog)
                .is_some_and(|due| Some(due) != last_report && is_urgent(due))
            && let Err(error) = self.append_entry(Vec::new(), &[], time)
        {
            tracing::error!(%error, "cannot write the charger's report");
        }
    }

    /// Where the founding validators are not installed, the office waits to learn which chargers are running.
    fn is_announcement_due(&self) -> bool {
        let directory = self.replica.get_directory();
        directory.get_plans().find_announcement_request().is_some()
            && self.replica.get_own_log().is_some_and(|log| directory.get_first_plan(log) == PlanId::PENDING)
    }

    /// Returns whether `report` says only what the office assumes of a charger that has not reported.
    fn is_ordinary(&self, report: &ChargerReport) -> bool {
        let active_format = self.replica.get_directory().get_active_format();
        (report.format, report.clock_offset_minutes, report.station_fault_count) == (active_format, 0, 0)
            && report.resources.backlog_entry_count == 0
            && !report.resources.is_disk_low()
    }
}
