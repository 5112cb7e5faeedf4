//! What a charger learns about itself from its visitors, and reports to the office.

use std::collections::VecDeque;

use cowbridge_protocol::{ChargerReport, LedgerFormat, Release, Resources};
use cowbridge_sync::Greeting;
use serde::{Deserialize, Serialize};

use crate::Charger;
use crate::faults::FaultReporter;
use crate::resources::ResourceMonitor;

/// The charger reports the median of this many visitors' clocks. One phone can make all those visits, so the median only
/// prompts a check of the clock, and selects no date, price or round.
const MAX_VISITOR_COUNT: usize = 9;
/// Fewer visitors are too weak a reason for a report, unless the clock is before the founding.
const MIN_REPORTED_VISITOR_COUNT: usize = 3;
const CLOCK_TOLERANCE_MINUTES: u32 = 15;
/// A station that restarts or reconnects is offline for less. The report stands until the next visit, perhaps for days.
const MIN_CONNECTOR_OUTAGE_S: u64 = 3_600;

#[derive(Clone, Copy)]
struct Visitor {
    clock_offset_minutes: i32,
    has_newer_wire: bool,
}

#[derive(Default)]
pub(crate) struct Health {
    /// The latest since the start, oldest first.
    visitors: VecDeque<Visitor>,
    station_fault_count: u32,
    lacks_working_connector: bool,
    /// The first of the contacts in a row that have found no working connector.
    connector_outage_time: Option<i64>,
    resources: ResourceMonitor,
    pub faults: FaultReporter,
}

/// Why a charger needs a newer release.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case", tag = "cause")]
pub enum UpgradeNeed {
    #[error(
        "needed now: the office has activated ledger format {active_format}, and {blocked_log_count} logs wait for it"
    )]
    FormatActivated { active_format: u32, blocked_log_count: usize },
    #[error(
        "{blocked_log_count} logs have an entry that this release cannot read; ask the office whether it has activated a newer format"
    )]
    UnknownOperations { blocked_log_count: usize },
    #[error("advisable: most recent phones run a newer release")]
    NewerPhones,
}

impl Charger {
    pub(crate) fn observe_visitor(&mut self, visitor: Greeting, time: i64) {
        if let Some(unix_minute) = visitor.unix_minute {
            self.node.record_visitor_clock(unix_minute, time);
        }
        let own = Greeting::new(self.node.get_replica().get_directory(), time);
        let Some((own_minute, minute)) = own.unix_minute.zip(visitor.unix_minute) else { return };
        let visitors = &mut self.health.visitors;
        visitors.push_back(Visitor {
            clock_offset_minutes: own_minute.saturating_sub(minute),
            has_newer_wire: visitor.versions.newest > own.versions.newest,
        });
        visitors.drain(..visitors.len().saturating_sub(MAX_VISITOR_COUNT));
        self.update_report(time);
    }

    /// The next contact includes `count` in the charger's report.
    pub fn set_station_fault_count(&mut self, count: u32) {
        self.health.station_fault_count = count;
    }

    /// The charger reports it once it has held at all contacts for an hour. The office then places no credit here.
    pub fn set_connector_outage(&mut self, lacks_working_connector: bool) {
        self.health.lacks_working_connector = lacks_working_connector;
    }

    /// The next contact includes the free space for the data directory in the charger's report.
    pub fn set_free_disk_bytes(&mut self, byte_count: u64) {
        self.health.resources.set_free_disk_bytes(byte_count);
        self.node.set_free_disk_bytes(byte_count);
    }

    fn find_last_report(&self) -> Option<ChargerReport> {
        Some(self.node.get_own_state().ok()?.get_last_report()?.report)
    }

    fn get_reported_clock_offset(&self) -> i32 {
        self.find_last_report().map_or(0, |report| report.clock_offset_minutes)
    }

    fn measure_resources(&mut self, time: i64) -> Resources {
        let replica = self.node.get_replica();
        self.health.resources.record_missing_entries(replica.count_lag_entries(), time);
        if !replica.get_directory().can_write_format(LedgerFormat::VERSION_3) {
            return Resources::default();
        }
        let reported = self.find_last_report().map(|report| report.resources).unwrap_or_default();
        self.health.resources.build_report(reported, replica.count_logs())
    }

    /// Returns the minutes by which the entries' dates are ahead of the unset clock `time`, as a negative number, or 0.
    /// The office recognizes such entries by the reported offset.
    fn bound_clock_offset(&self, time: i64) -> i32 {
        time.saturating_sub(self.node.correct_entry_time(time)).div_euclid(60).clamp(i32::MIN.into(), 0) as i32
    }

    /// Returns how many minutes the clock, which shows `time`, is ahead; 0 within the tolerance.
    pub fn estimate_clock_offset(&self, time: i64) -> i32 {
        let mut offsets = Vec::from_iter(self.health.visitors.iter().map(|visitor| visitor.clock_offset_minutes));
        offsets.sort_unstable();
        let estimate = offsets.get(offsets.len() / 2).copied().unwrap_or_else(|| self.get_reported_clock_offset());
        let estimate = match self.bound_clock_offset(time) {
            0 => estimate,
            bound => estimate.min(bound),
        };
        if estimate.unsigned_abs() > CLOCK_TOLERANCE_MINUTES { estimate } else { 0 }
    }

    /// Returns whether a contact at `time` is to report that no connector works. A restart does not end that report.
    fn confirm_connector_outage(&mut self, time: i64) -> bool {
        let health = &mut self.health;
        health.connector_outage_time =
            health.lacks_working_connector.then(|| health.connector_outage_time.unwrap_or(time));
        health.connector_outage_time.is_some_and(|start_time| {
            time.abs_diff(start_time) >= MIN_CONNECTOR_OUTAGE_S
                || self.find_last_report().is_some_and(|report| report.lacks_working_connector())
        })
    }

    fn update_report(&mut self, time: i64) {
        let (reported, estimate) = (self.get_reported_clock_offset(), self.estimate_clock_offset(time));
        let is_reliable = self.health.visitors.len() >= MIN_REPORTED_VISITOR_COUNT || self.bound_clock_offset(time) < 0;
        let has_changed = is_reliable && estimate.abs_diff(reported) > CLOCK_TOLERANCE_MINUTES;
        let Release { software_version, format } = self.node.get_replica().get_directory().get_release();
        let resources = self.measure_resources(time);
        let has_flag = self.confirm_connector_outage(time)
            && self.node.get_replica().get_directory().can_write_format(LedgerFormat::VERSION_4);
        self.node.set_report(ChargerReport {
            software_version,
            format,
            clock_offset_minutes: if has_changed { estimate } else { reported },
            station_fault_count: self.health.station_fault_count
                | if has_flag { ChargerReport::NO_CONNECTOR_FLAG } else { 0 },
            resources,
        });
    }

    pub fn find_upgrade_need(&self) -> Option<UpgradeNeed> {
        let (directory, visitors) = (self.node.get_replica().get_directory(), &self.health.visitors);
        let (active_format, blocked_log_count) = (directory.get_active_format(), self.node.count_unreadable_logs());
        if active_format > directory.get_release().format {
            Some(UpgradeNeed::FormatActivated { active_format: active_format.0, blocked_log_count })
        } else if blocked_log_count > 0 {
            Some(UpgradeNeed::UnknownOperations { blocked_log_count })
        } else {
            let newer_count = visitors.iter().filter(|visitor| visitor.has_newer_wire).count();
            (newer_count > MAX_VISITOR_COUNT / 2).then_some(UpgradeNeed::NewerPhones)
        }
    }
}
