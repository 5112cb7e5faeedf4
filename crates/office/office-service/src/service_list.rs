//! What a technician has to repair, where, and how: the list behind `office fleet` and the console.

use std::collections::HashMap;

use cowbridge_office::{ConnectorFaults, Fleet, Office, describe_fault, get_remedy};
use cowbridge_protocol::{ChargerId, FaultCause, OutageCause};
use cowbridge_treasury::{DAY_S, SiteRow, list_sites};
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

/// Updates from a remote charger normally take up to three days.
pub const MAX_SILENCE_S: i64 = 7 * DAY_S;

/// Worst first.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceKind {
    Hazard,
    /// No connector of the charger works.
    SiteDown,
    ConnectorDown,
    DiskLow,
    Silent,
    /// Faults of which only the count is known.
    StationFaults,
    Backlog,
    WrongClock,
    /// The connector still sells.
    Warning,
}

impl ServiceKind {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Hazard => "hazard",
            Self::SiteDown => "site down",
            Self::ConnectorDown => "connector down",
            Self::DiskLow => "disk low",
            Self::Silent => "silent",
            Self::StationFaults => "station faults",
            Self::Backlog => "backlog",
            Self::WrongClock => "wrong clock",
            Self::Warning => "warning",
        }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Problem {
    pub kind: ServiceKind,
    pub connector: Option<u16>,
    pub cause: Option<FaultCause>,
    pub vendor_code: Option<String>,
    pub description: String,
    pub remedy: String,
    /// For a problem without a connector, the time of the charger's last report, or the start of its silence.
    pub start_time: i64,
}

impl Problem {
    fn new(kind: ServiceKind, start_time: i64, description: String, remedy: &str) -> Self {
        Self { kind, connector: None, cause: None, vendor_code: None, description, remedy: remedy.into(), start_time }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ServiceItem {
    #[serde(flatten)]
    pub site: SiteRow,
    #[serde(flatten)]
    pub problem: Problem,
    /// When the charger last showed that it runs.
    pub update_time: Option<i64>,
}

/// Lists the problems of the active chargers: worst first, and among equals the oldest first.
#[derive(Default, Deserialize, Serialize)]
pub struct ListServiceItems {
    /// Selects one charger, by its name in the roster.
    pub charger: Option<String>,
}

impl Command for ListServiceItems {
    type Output = Vec<ServiceItem>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Vec<ServiceItem>> {
        let (office, time) = (&context.books.office, context.time);
        let sites: HashMap<_, _> = list_sites(&context.books.treasury, self.charger.as_deref())?;
        let mut items = Vec::new();
        for (charger, site) in office.list_active_chargers().filter_map(|id| Some((id, sites.get(&id)?))) {
            let mut problems = list_fault_problems(office, charger);
            problems.extend(list_report_problems(office, charger, time));
            let update_time = Fleet::new(office).find_update_time(charger, time);
            problems.extend(find_silence(office, charger, update_time, time).filter(|_| !site.is_retiring));
            items.extend(problems.into_iter().map(|problem| ServiceItem {
                site: site.clone(),
                update_time,
                problem: Problem { start_time: problem.start_time.min(time), ..problem },
            }));
        }
        items.sort_by_key(|item| (item.problem.kind, item.problem.start_time));
        Ok(items)
    }
}

fn list_fault_problems(office: &Office, charger: ChargerId) -> Vec<Problem> {
    let is_site_down = Fleet::new(office).find_charger_report(charger).is_some_and(|it| it.0.lacks_working_connector());
    let faults = ConnectorFaults::new(office).list_faults(charger);
    let problems = faults.map(|(fault, start_time)| {
        let kind = match (fault.cause.is_hazard(), fault.is_out_of_service, is_site_down) {
            (true, ..) => ServiceKind::Hazard,
            (_, true, true) => ServiceKind::SiteDown,
            (_, true, false) => ServiceKind::ConnectorDown,
            (_, false, _) => ServiceKind::Warning,
        };
        Problem {
            connector: Some(fault.connector),
            cause: Some(fault.cause),
            vendor_code: Some(fault.vendor_code.as_str().to_owned()).filter(|code| !code.is_empty()),
            ..Problem::new(kind, start_time, describe_fault(fault), get_remedy(fault.cause))
        }
    });
    problems.collect()
}

fn list_report_problems(office: &Office, charger: ChargerId, time: i64) -> Vec<Problem> {
    let Some((report, report_time)) = Fleet::new(office).find_charger_report(charger) else { return Vec::new() };
    // A charger whose clock is before the founding has corrected the date itself.
    let corrected_time = report_time - 60 * i64::from(report.clock_offset_minutes);
    let start_time = if corrected_time <= time { corrected_time } else { report_time };
    let mut problems = Vec::new();
    let mut add_problem =
        |kind, description, remedy| problems.push(Problem::new(kind, start_time, description, remedy));
    // An earlier release reports only the count.
    let fault_report = ConnectorFaults::new(office).find_report(charger);
    if let count @ 1.. = fault_report.map_or(report.count_station_faults(), |report| report.omitted_count.into()) {
        let description = format!("Station faults without details: {count}");
        add_problem(ServiceKind::StationFaults, description, "Run `charger status` on site");
    }
    if let Some(free_mib) = report.resources.free_disk_mib.filter(|_| report.resources.is_disk_low()) {
        let description = format!("{free_mib} MiB of disk space left");
        add_problem(ServiceKind::DiskLow, description, "Free space, lower disk_budget_bytes, or replace the disk");
    }
    if let count @ 1.. = report.resources.backlog_entry_count {
        let remedy = "Check its Wi-Fi. Send more phones, or bring a bundle for `charger import`";
        add_problem(ServiceKind::Backlog, format!("Lacks {count} entries"), remedy);
    }
    if report.clock_offset_minutes != 0 {
        let direction = if report.clock_offset_minutes > 0 { "ahead" } else { "behind" };
        let offset = match report.clock_offset_minutes.unsigned_abs() {
            minutes @ ..4_320 => format!("{minutes} minutes"),
            minutes => format!("{} days", (minutes + 720) / 1_440),
        };
        let remedy = "Set the board's clock, and check its battery";
        add_problem(ServiceKind::WrongClock, format!("The clock is {direction} by {offset}"), remedy);
    }
    problems
}

/// A charger that is not installed or has a declared outage needs no visit.
fn find_silence(office: &Office, charger: ChargerId, update_time: Option<i64>, time: i64) -> Option<Problem> {
    let outages = office.get_node().get_replica().get_directory().get_outages().list_outages(charger);
    let declared = outages.iter().filter(|outage| outage.cause == OutageCause::Declared && outage.start_time <= time);
    let outage_end_time = declared.map(|outage| outage.end_time.unwrap_or(time)).max();
    let start_time = update_time.or_else(|| Fleet::new(office).find_issue_time(charger))?;
    let is_silent = time - outage_end_time.map_or(start_time, |it| it.max(start_time)) > MAX_SILENCE_S;
    is_silent.then(|| {
        let description = if update_time.is_some() { "No updates" } else { "No updates since its installation" };
        let remedy = "Ask the host whether it has power and the road is open. Then check its Wi-Fi with a phone";
        Problem::new(ServiceKind::Silent, start_time, description.into(), remedy)
    })
}
