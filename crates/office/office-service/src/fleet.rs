//! The chargers' releases, clocks, station faults and resources, and the activation of a ledger format.

use cowbridge_office::{Fleet, FormatActivation, LedgerKeyStatus};
use cowbridge_protocol::LedgerFormat;
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

#[derive(Debug, Deserialize, Serialize)]
pub struct FleetReport {
    pub office_version: String,
    pub active_format: LedgerFormat,
    /// The newest format that the office's release reads.
    pub newest_format: LedgerFormat,
    /// `None` while the founding key is in use.
    pub ledger_key: Option<LedgerKeyStatus>,
    /// The active ones.
    pub chargers: Vec<FleetRow>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct FleetRow {
    pub charger: String,
    /// `None` until the charger has written an entry with release 0.2.0 or later.
    pub software_version: Option<String>,
    pub report_time: Option<i64>,
    /// Positive if the charger's clock is ahead.
    pub clock_offset_minutes: i32,
    pub station_fault_count: u32,
    /// Accepted entries that it has lacked for over a day; 0 if they are few.
    pub backlog_entry_count: u32,
    /// `None` until it has reported under format 3.
    pub free_disk_mib: Option<u32>,
    pub is_blocking_activation: bool,
}

#[derive(Deserialize, Serialize)]
pub struct ListFleet;

impl Command for ListFleet {
    type Output = FleetReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<FleetReport> {
        let office = &context.books.office;
        let directory = office.get_node().get_replica().get_directory();
        let release = directory.get_release();
        let blocking = Fleet::new(office).list_chargers_without(release.format);
        let describe_charger = |charger| {
            let (report, report_time) = Fleet::new(office).find_charger_report(charger).unzip();
            FleetRow {
                charger: directory.format_charger(charger),
                software_version: report.map(|report| report.software_version.to_string()),
                report_time,
                clock_offset_minutes: report.map_or(0, |report| report.clock_offset_minutes),
                station_fault_count: report.map_or(0, |report| report.count_station_faults()),
                backlog_entry_count: report.map_or(0, |report| report.resources.backlog_entry_count),
                free_disk_mib: report.and_then(|report| report.resources.free_disk_mib),
                // A charger that reads the active format reports nothing before its first entry.
                is_blocking_activation: blocking.binary_search(&charger).is_ok()
                    && (report.is_some() || directory.get_active_format() < release.format),
            }
        };
        let chargers = office.list_active_chargers();
        Ok(FleetReport {
            office_version: release.software_version.to_string(),
            active_format: directory.get_active_format(),
            newest_format: release.format,
            ledger_key: LedgerKeyStatus::read(office),
            chargers: chargers.map(describe_charger).collect(),
        })
    }
}

/// Activates the newest format that the office's release reads.
#[derive(Deserialize, Serialize)]
pub struct ActivateFormat {
    /// Also while some chargers cannot read it.
    pub is_forced: bool,
}

impl Command for ActivateFormat {
    type Output = FleetReport;

    fn run(self, context: &mut Context) -> anyhow::Result<FleetReport> {
        FormatActivation::new(&mut context.books.office).activate_format(self.is_forced, context.time)?;
        // A guest's wallet learns of the activation from the roster file.
        context.directory.publish_genesis(&context.directory.build_genesis(&context.books.office, None)?)?;
        ListFleet.run(context)
    }
}
