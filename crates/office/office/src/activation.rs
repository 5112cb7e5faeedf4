//! What chargers have reported about themselves, and the activation of a ledger format once all of them read it.

use cowbridge_protocol::{ChargerId, ChargerReport, LedgerFormat, PublicRecord};

use crate::outage_detection::find_last_activity_time;
use crate::{Office, OfficeError, PendingLogs};

/// Reads what chargers have reported.
#[derive(Clone, Copy)]
pub struct Fleet<'a> {
    office: &'a Office,
}

impl<'a> Fleet<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the last report in the charger's log, final or not, with its time by the charger's clock.
    pub fn find_charger_report(self, charger: ChargerId) -> Option<(ChargerReport, i64)> {
        let replica = self.office.node.get_replica();
        let directory = replica.get_directory();
        let find_report = |log| replica.get_checked_state(log)?.get_last_report();
        let find_earlier_report =
            || directory.list_charger_logs(charger).filter_map(find_report).max_by_key(|it| it.minute);
        let dated = find_report(directory.find_current_log(charger)).or_else(find_earlier_report)?;
        Some((dated.report, directory.get_roster().start_time + 60 * i64::from(dated.minute)))
    }

    /// Returns when the charger last showed that it runs, by the office's clock, which shows `time`.
    pub fn find_update_time(self, charger: ChargerId, time: i64) -> Option<i64> {
        find_last_activity_time(self.office, charger, &[], time)
    }

    /// Returns when the charger's key left the office, if it has. An issue without a record counts from the founding.
    pub fn find_issue_time(self, charger: ChargerId) -> Option<i64> {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        let issue_time =
            self.office.registry.key_issue_times.get(&charger).map_or(start_time, |&it| it.max(start_time));
        (!PendingLogs::new(self.office).is_unissued(charger)).then_some(issue_time)
    }

    /// Returns the issued, active chargers that have not reported that they read `format`. A stolen one is
    /// left out, because the key change that excludes it needs the activation.
    pub fn list_chargers_without(self, format: LedgerFormat) -> Vec<ChargerId> {
        let get_format =
            |charger| self.find_charger_report(charger).map_or(LedgerFormat::BASE, |(report, _)| report.format);
        let chargers = self.office.list_active_chargers().filter(|&charger| {
            !PendingLogs::new(self.office).is_unissued(charger) && !self.office.registry.is_stolen(charger)
        });
        chargers.filter(|&charger| get_format(charger) < format).collect()
    }

    /// Returns whether an active charger has reported a release before format 3, which is not active yet. Such
    /// a charger may still vote through old phones, and would ignore a closure, a seal or an annulment.
    pub(crate) fn has_outdated_charger(self) -> bool {
        let has_reported = |charger| self.find_charger_report(charger).is_some();
        self.office.node.get_replica().get_directory().get_active_format() < LedgerFormat::VERSION_3
            && self.list_chargers_without(LedgerFormat::VERSION_3).into_iter().any(has_reported)
    }
}

pub struct FormatActivation<'a> {
    office: &'a mut Office,
}

impl<'a> FormatActivation<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Lets chargers write the newest format that the office's own release reads. Unless `is_forced`, it fails while a
    /// charger could not read that. Returns whether the format was inactive before.
    pub fn activate_format(&mut self, is_forced: bool, time: i64) -> Result<bool, OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        let format = directory.get_release().format;
        if directory.get_active_format() >= format {
            return Ok(false);
        }
        if !is_forced && let charger_count @ 1.. = Fleet::new(self.office).list_chargers_without(format).len() {
            return Err(OfficeError::ChargersNotUpgraded { format, charger_count });
        }
        self.office.sign_public(&PublicRecord::ActivateFormat { format }, time).map(|_| true)
    }
}
