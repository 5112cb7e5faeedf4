//! `cowbridge office roads`.

use std::path::PathBuf;

use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::roads::{ImportRoads, ListRoads, RemoveRoad, Road};

use super::Client;
use super::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the roads, and the valleys that would wait while each is closed
    List,
    /// Declare roads. Each replaces the road of its name
    Import {
        /// A CSV file with the columns road and valley, and optionally closes, opens, yearly and tolerated_liars. It has
        /// one row for each valley behind a road
        file: PathBuf,
        /// Sign the lower tolerances in the column tolerated_liars
        #[arg(long = "accept-risk")]
        accepts_risk: bool,
    },
    /// Withdraw a road, and any lower tolerance that it has
    Remove { name: String },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let report = match command {
        Command::List => client.call(ListRoads)?,
        Command::Import { file, accepts_risk } => {
            client.call(ImportRoads { file: InputFile::read(&file)?, accepts_risk })?
        }
        Command::Remove { name } => client.call(RemoveRoad { name })?,
    };
    let mut lines =
        Vec::from_iter(report.roads.iter().map(format_road).chain(report.impacts.iter().map(ToString::to_string)));
    if report.roads.is_empty() {
        lines.push("No road is declared".into());
    } else if !report.are_plans_automatic {
        lines.push(
            "Automatic plans are off: run `office validators publish` within the two weeks before a closure".into(),
        );
    }
    Ok(Output::new(&report, lines.join("\n")))
}

fn format_road(road: &Road) -> String {
    let valleys = Vec::from_iter(road.valleys.iter().map(String::as_str)).join(", ");
    let tolerance = road.min_tolerance.map(|count| format!("; they accept a tolerance of {count} liars"));
    format!("{} closes {}, and cuts off {valleys}{}", road.name, road.format_season(), tolerance.unwrap_or_default())
}
