//! The service list in `cowbridge office fleet`.

use std::path::PathBuf;

use anyhow::ensure;
use cowbridge_office_service::lookup::ListChargers;
use cowbridge_office_service::service_export::{count_chargers_without_position, encode_csv, encode_gpx};
use cowbridge_office_service::service_list::{ListServiceItems, ServiceItem};
use cowbridge_protocol::is_same_name;
use cowbridge_runtime::write_output_file;

use super::Client;
use super::output::Table;
use crate::units::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    /// Show only the service list
    #[arg(long)]
    pub service_list: bool,
    /// Limit the service list to this valley. Repeat it for several
    #[arg(long = "valley", value_name = "NAME")]
    valleys: Vec<String>,
    /// Write the service list as CSV
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Write the service list as GPX, with one waypoint per charger
    #[arg(long, value_name = "FILE")]
    gpx: Option<PathBuf>,
}

/// Writes the requested files, and returns the list with its text.
pub fn export_service_list(client: &Client, arguments: &Arguments) -> anyhow::Result<(Vec<ServiceItem>, String)> {
    let mut items = client.call(ListServiceItems::default())?;
    if !arguments.valleys.is_empty() {
        let chargers = client.call(ListChargers)?;
        for valley in &arguments.valleys {
            ensure!(chargers.iter().any(|row| is_same_name(&row.valley, valley)), "--valley={valley:?} has no charger");
        }
        items.retain(|item| arguments.valleys.iter().any(|valley| is_same_name(&item.site.valley, valley)));
    }
    let columns = &["Kind", "Charger", "Connector", "Problem", "Since", "Where", "What to do"];
    let mut text = match items.is_empty() {
        true => "Nothing needs a technician.".into(),
        false => Table { columns, rows: items.iter().map(format_row).collect() }.format_text(),
    };
    if let Some(path) = &arguments.csv {
        write_output_file(path, |output| output.write_all(&encode_csv(&items)?))?;
    }
    if let Some(path) = &arguments.gpx {
        write_output_file(path, |output| output.write_all(&encode_gpx(&items)?))?;
        if let count @ 1.. = count_chargers_without_position(&items) {
            text += &format!("\n{} omits {count} chargers without a position.", path.display());
        }
    }
    Ok((items, text))
}

fn format_row(ServiceItem { site, problem, .. }: &ServiceItem) -> Vec<String> {
    vec![
        problem.kind.get_label().into(),
        site.charger.clone(),
        problem.connector.map_or_else(String::new, |number| number.to_string()),
        problem.description.clone(),
        format_time(problem.start_time),
        site.format_location(),
        problem.remedy.clone(),
    ]
}
