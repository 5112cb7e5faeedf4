//! Why a charger needs attention.

use cowbridge_office_service::service_list::MAX_SILENCE_S;
use cowbridge_protocol::Resources;
use cowbridge_treasury::{ChargerRow, Standing};
use maud::{Markup, html};

use crate::format::{format_age, format_count, format_date, format_duration, format_number};
use crate::view::View;
use crate::widgets::{Severity, render_badge, render_cells, render_charger_link, render_table};

/// Most urgent first.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum ProblemKind {
    Convicted,
    StationFault,
    LowDisk,
    Silent,
    Backlog,
    WrongClock,
    Retiring,
    Outdated,
}

impl ProblemKind {
    /// Each with its value of the parameter `problem`, and its label.
    pub const ALL: [(Self, &str, &str); 8] = [
        (Self::Convicted, "convicted", "Convicted of tampering"),
        (Self::StationFault, "station", "Reporting station faults"),
        (Self::LowDisk, "disk", "Little disk space left"),
        (Self::Silent, "silent", "No updates for a week"),
        (Self::Backlog, "backlog", "Falling behind the ledger"),
        (Self::WrongClock, "clock", "Wrong clock"),
        (Self::Retiring, "retiring", "Retirement pending"),
        (Self::Outdated, "outdated", "Outdated software"),
    ];

    pub fn get_severity(self) -> Severity {
        match self {
            Self::Convicted => Severity::Error,
            Self::StationFault | Self::LowDisk | Self::Backlog | Self::Silent | Self::WrongClock => Severity::Warning,
            Self::Retiring | Self::Outdated => Severity::Neutral,
        }
    }
}

pub struct ChargerHealth {
    pub row: ChargerRow,
    pub software_version: Option<String>,
    /// Most urgent first, each with its text.
    problems: Vec<(ProblemKind, String)>,
}

fn parse_version(version: &str) -> Vec<u32> {
    version.split('.').map_while(|part| part.parse().ok()).collect()
}

fn describe_clock(row: &ChargerRow) -> Option<String> {
    let offset_s = 60 * i64::from(row.clock_offset_minutes);
    (offset_s != 0)
        .then(|| format!("clock {} {}", format_duration(offset_s.abs()), if offset_s > 0 { "ahead" } else { "behind" }))
}

fn describe_retirement(row: &ChargerRow, now: i64) -> Option<String> {
    let due_time = row.retirement_time?;
    Some(match row.retirement_sequence {
        Some(last) if row.is_retirement_blocked => {
            format!("cannot retire: it has written entries after {last}")
        }
        Some(last) if row.held_length <= last => format!("retirement waits for entry {last}, which has not arrived"),
        _ if due_time > now => format!("retires on {}", format_date(due_time)),
        Some(last) if row.final_length <= last => format!("retires once entry {last} is final"),
        _ => "retires once its pending sales have arrived, and no valley needs it as a validator".into(),
    })
}

impl ChargerHealth {
    fn new(row: ChargerRow, office_version: &str, now: i64) -> Self {
        let silence = match row.update_time {
            None => Some("never heard from".into()),
            Some(time) => (now - time > MAX_SILENCE_S).then(|| format!("silent for {}", format_duration(now - time))),
        };
        // Every later release reports its version in its first entry.
        let software_version = row.software_version.clone().or((row.final_length > 0).then(|| "0.1.0".into()));
        let outdated =
            software_version.as_ref().filter(|version| parse_version(version) < parse_version(office_version));
        let fault_count = Some(row.station_fault_count as usize).filter(|&count| count > 0);
        let resources = Resources { backlog_entry_count: row.backlog_entry_count, free_disk_mib: row.free_disk_mib };
        let low_disk_mib = row.free_disk_mib.filter(|_| resources.is_disk_low());
        let backlog_count = Some(row.backlog_entry_count).filter(|&count| count > 0);
        let problems = match row.standing {
            Standing::Retired => vec![],
            // Once it is silent, it has been switched off.
            Standing::Convicted => vec![(ProblemKind::Convicted, silence.is_none().then(|| "convicted".into()))],
            Standing::Good => vec![
                (ProblemKind::StationFault, fault_count.map(|count| format_count(count, "station fault"))),
                (ProblemKind::LowDisk, low_disk_mib.map(|free_mib| format!("{free_mib} MiB of disk left"))),
                (ProblemKind::Silent, silence.filter(|_| row.retirement_time.is_none())),
                (ProblemKind::Backlog, backlog_count.map(|count| format!("{} entries behind", format_number(count)))),
                (ProblemKind::WrongClock, describe_clock(&row)),
                (ProblemKind::Retiring, describe_retirement(&row, now)),
                (ProblemKind::Outdated, outdated.map(|version| format!("last seen with {version}"))),
            ],
        };
        Self {
            problems: problems.into_iter().filter_map(|(kind, text)| Some((kind, text?))).collect(),
            row,
            software_version,
        }
    }

    pub fn needs_attention(&self) -> bool {
        !self.problems.is_empty()
    }

    pub fn has_problem(&self, kind: ProblemKind) -> bool {
        self.problems.iter().any(|problem| problem.0 == kind)
    }

    pub fn render_state(&self) -> Markup {
        html! {
            @for (kind, text) in &self.problems { (render_badge(kind.get_severity(), text)) }
            @match self.row.standing {
                _ if self.needs_attention() => {}
                Standing::Good => (render_badge(Severity::Success, "in service")),
                Standing::Retired => (render_badge(Severity::Neutral, "retired")),
                Standing::Convicted => (render_badge(Severity::Error, "convicted")),
            }
        }
    }
}

/// Returns the most urgent first. Among equals, shorter names come first, so that C2 precedes C10.
pub fn assess_chargers(view: &View, rows: Vec<ChargerRow>) -> Vec<ChargerHealth> {
    let mut chargers =
        Vec::from_iter(rows.into_iter().map(|row| ChargerHealth::new(row, env!("CARGO_PKG_VERSION"), view.time)));
    chargers.sort_by_key(|charger| {
        let urgency = charger.problems.first().map(|&(kind, _)| (kind, charger.row.update_time.unwrap_or(view.time)));
        (urgency.is_none(), urgency, charger.row.name.len())
    });
    chargers
}

pub fn render_charger_table<'a>(
    view: &View,
    chargers: impl IntoIterator<Item = &'a ChargerHealth>,
    empty_text: &str,
) -> Markup {
    let describe_charger = |charger @ ChargerHealth { row, .. }: &ChargerHealth| {
        let (age, waiting_count) = (format_age(row.update_time, view.time), format_number(row.count_waiting_entries()));
        render_cells![render_charger_link(&row.name), row.valley, charger.render_state(), age, waiting_count]
    };
    let columns = ["Charger", "Valley", "State", ">Last update", ">Entries not final"];
    render_table(columns, chargers.into_iter().map(describe_charger), empty_text)
}

#[cfg(test)]
mod tests {
    use cowbridge_treasury::DAY_S;
    use serde_json::{from_value, json};

    use super::*;

    fn list_problems(silent_days: i64, version: &str, clock_offset_minutes: i32, fault_count: u32) -> Vec<String> {
        let row = json!({
            "name": "C1", "valley": "Upper", "standing": "good", "held_length": 1, "final_length": 1, "news_time": 0,
            "software_version": version, "clock_offset_minutes": clock_offset_minutes,
            "station_fault_count": fault_count, "backlog_entry_count": 400 * fault_count,
            "free_disk_mib": 900 - 400 * fault_count,
        });
        let health = ChargerHealth::new(from_value(row).unwrap(), "0.9.0", silent_days * DAY_S);
        health.problems.into_iter().map(|(_, text)| text).collect()
    }

    #[test]
    fn lists_each_problem_of_a_charger() {
        assert!(list_problems(7, "0.10.0", 0, 0).is_empty());
        assert_eq!(
            list_problems(10, "0.2.0", -730 * 1_440, 2),
            [
                "2 station faults",
                "100 MiB of disk left",
                "silent for 10 days",
                "800 entries behind",
                "clock 730 days behind",
                "last seen with 0.2.0"
            ]
        );
    }
}
