//! `cowbridge office fleet` and `activate-format`.

use cowbridge_office_service::fleet::{ActivateFormat, FleetReport, FleetRow, ListFleet};
use serde_json::json;

use super::output::{Output, Table};
use super::{Client, service_list};
use crate::units::{format_clock_offset, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List what needs a technician, worst first. Then list each charger's release and last report
    Fleet(service_list::Arguments),
    /// Let chargers write the newest ledger format, once all of them read it. This cannot be undone
    ActivateFormat {
        /// Do not wait for the remaining chargers. Until upgraded, they sell, but may follow no other log
        #[arg(long)]
        force: bool,
    },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Fleet(arguments) => {
            let (items, service_text) = service_list::export_service_list(client, &arguments)?;
            if arguments.service_list {
                return Ok(Output::new(&json!({"service_list": items}), service_text));
            }
            let report = client.call(ListFleet)?;
            let columns = &[
                "Charger",
                "Release",
                "Clock",
                "Station faults",
                "Backlog",
                "Free MiB",
                "Reported",
                "Holds up activation",
            ];
            let key_text = report.ledger_key.as_ref().map_or_else(String::new, |status| {
                format!("\n{}", status.format_progress(&format_time(status.change_time)))
            });
            let table = Table { columns, rows: report.chargers.iter().map(format_row).collect() };
            let activation_text = format_activation(&report, " There is nothing to activate.");
            let text = format!("{service_text}\n\n{}\n{activation_text}{key_text}", table.format_text());
            let mut output = Output::new(&report, text);
            output.json["service_list"] = json!(items);
            output
        }
        Command::ActivateFormat { force } => {
            let report = client.call(ActivateFormat { is_forced: force })?;
            Output::new(&report, format_activation(&report, ""))
        }
    })
}

fn format_row(row: &FleetRow) -> Vec<String> {
    let if_reported = |text: String| row.report_time.map_or_else(String::new, |_| text);
    vec![
        row.charger.clone(),
        row.software_version.clone().unwrap_or_else(|| "unknown".into()),
        if_reported(format_clock_offset(row.clock_offset_minutes)),
        if_reported(row.station_fault_count.to_string()),
        if_reported(row.backlog_entry_count.to_string()),
        row.free_disk_mib.map_or_else(String::new, |free_mib| free_mib.to_string()),
        row.report_time.map_or_else(|| "never".into(), format_time),
        if row.is_blocking_activation { "yes" } else { "no" }.into(),
    ]
}

/// Ends with the next step, or with `final_text` if none remains.
fn format_activation(report: &FleetReport, final_text: &str) -> String {
    let FleetReport { office_version, active_format, newest_format, chargers, .. } = report;
    let next_step = match chargers.iter().filter(|row| row.is_blocking_activation).count() {
        _ if active_format > newest_format => " Upgrade the office.".into(),
        0 if active_format == newest_format => final_text.into(),
        0 => format!(" Every charger reads format {newest_format}: run `office activate-format`."),
        count => format!(" {count} chargers need an upgrade for format {newest_format}."),
    };
    format!("The office runs release {office_version}, and ledger format {active_format} is active.{next_step}")
}
