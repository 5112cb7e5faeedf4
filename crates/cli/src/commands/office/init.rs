//! `cowbridge office init`.

use std::path::PathBuf;

use anyhow::Context;
use cowbridge_office_service::allowance_plan::{AllowanceHint, DEFAULT_SERVED_PERCENT};
use cowbridge_office_service::founding::{Founding, FoundingReport, found_office};
use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::roads::ImportRoads;
use cowbridge_runtime::get_unix_time;

use super::output::Output;
use super::{Client, start_spinner};
use crate::commands::planner_inputs::PlannerArguments;
use crate::units::format_kwh;

const ALLOWANCE_CHOICE: &str = "
Decide whether chargers may lend. For now, each sells only the credit that a driver has placed there: the cooperative
risks nothing, and refuses part of the demand. A rescue allowance serves that, and risks an amount that you choose.";

#[derive(clap::Args)]
pub struct Arguments {
    /// The founding chargers: a CSV file with the columns charger_id and valley, and optionally latitude and longitude
    roster: PathBuf,
    /// Past plug-ins with the columns time, driver_id, charger_id and optionally delivered_wh, for the quorum sets, the wallets' forecasts and the size of an allowance
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Found the cooperative without an echo rule, for owners who will write their own quorum sets
    #[arg(long = "vote-on-sight")]
    votes_on_sight: bool,
    #[command(flatten)]
    planner: PlannerArguments,
    /// Sign the lower tolerances in the column tolerated_liars of --roads
    #[arg(long = "accept-risk", requires = "roads")]
    accepts_risk: bool,
}

pub fn run_command(
    client: &Client,
    Arguments { roster, history, votes_on_sight, planner, accepts_risk }: Arguments,
) -> anyhow::Result<Output> {
    let (directory, spinner) = (client.get_directory()?, start_spinner("planning quorum sets and generating keys"));
    let (online_interval_s, roads) = (planner.get_online_interval_s(), planner.roads);
    let founding = Founding { roster, history, votes_on_sight, roads: roads.clone(), accepts_risk, online_interval_s };
    let report = found_office(directory, founding, get_unix_time())?;
    drop(spinner);
    if let Some(path) = roads.filter(|_| !report.roads.is_empty()) {
        let result = InputFile::read(&path).and_then(|file| client.call(ImportRoads { file, accepts_risk }));
        result.context("the cooperative is founded, but its roads are not signed; run `office roads import`")?;
    }
    let FoundingReport { network, charger_count, tolerance, roads, allowance } = &report;
    let impacts = String::from_iter(roads.iter().map(|impact| format!("\n{impact}")));
    let roster_path = directory.get_roster_path();
    let lines = [
        format!("Founded cooperative {} with {charger_count} chargers in {}", &network[..16], directory.path.display()),
        format!(
            "Liars tolerated: {} against splitting, {} against blocking{impacts}",
            tolerance.splitting, tolerance.blocking
        ),
        format!("Give {} to drivers. Run `office enroll-charger` as you install each charger.", roster_path.display()),
        "Set up `office mirror` and `office backup`, and keep the output of `office passphrase` on paper.".into(),
        ALLOWANCE_CHOICE.into(),
        format_hint(allowance.as_ref(), online_interval_s.is_some()),
    ];
    Ok(Output::new(&report, lines.join("\n")))
}

fn format_hint(hint: Option<&AllowanceHint>, is_online: bool) -> String {
    let command = format!("`office allowance plan --served-percent {DEFAULT_SERVED_PERCENT} --history FILE`");
    let Some(AllowanceHint { served_share_without, plan }) = hint else {
        return format!("{command} prints both for your traffic, and signs nothing.");
    };
    let internet = if is_online { "online phones" } else { "no internet" };
    let risk = match plan {
        Some((day_count, loss_wh)) => format!("risks {day_count} days of sales ({})", format_kwh(*loss_wh)),
        None => "needs a higher --driver-limit-kwh".into(),
    };
    format!(
        "With your traffic and {internet}, about {:.0}% is served without one, and serving {DEFAULT_SERVED_PERCENT}% {risk}.\n\
         {command} prints the details, and signs nothing.",
        100.0 * served_share_without
    )
}
