//! `cowbridge office outage`.

use cowbridge_office_service::outages::{CancelOutage, DeclareOutage, ListOutages, OutageRow};
use cowbridge_runtime::get_unix_time;

use super::Client;
use super::output::{Output, format_energy};
use crate::units::{format_time, parse_end_time, parse_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Declare a charger unavailable. Before an outage of a week or more, its credit is recalled
    Declare {
        /// The charger's name
        charger: String,
        /// The first day, as 2027-11-01, or the time, as 2027-11-01T16:30 [default: now]
        #[arg(long = "from", value_name = "DATE", value_parser = parse_time)]
        start_time: Option<i64>,
        /// The last day, or the time at which it sells again
        #[arg(long = "to", value_name = "DATE", value_parser = parse_end_time)]
        end_time: i64,
    },
    /// Cancel a charger's declared outages, or end one early
    Cancel {
        /// The charger's name
        charger: String,
        /// Only the outage that includes this date
        #[arg(long = "date", value_name = "DATE", value_parser = parse_time)]
        included_time: Option<i64>,
    },
    /// List the declared outages, the silent chargers and those without a working connector
    List,
}

fn format_row(row: &OutageRow) -> String {
    format!("{} is {}", row.charger, row.format_state(get_unix_time(), format_time))
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Declare { charger, start_time, end_time } => {
            let report = client.call(DeclareOutage { charger, start_time, end_time })?;
            let (state, credit) = (format_row(&report.row), format_energy(report.credit_wh));
            Output::new(&report, format!("{state}.\nIt holds {credit} kWh of {} drivers.", report.driver_count))
        }
        Command::Cancel { charger, included_time } => {
            let text = format!("The outage of {charger} is cancelled.");
            Output::new(&client.call(CancelOutage { charger, included_time })?, text)
        }
        Command::List => {
            let rows = client.call(ListOutages)?;
            let text = Vec::from_iter(rows.iter().map(format_row)).join("\n");
            Output::new(&rows, if rows.is_empty() { "No charger has an outage".into() } else { text })
        }
    })
}
