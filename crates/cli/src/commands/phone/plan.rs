//! `cowbridge phone plan`.

use std::process::ExitCode;

use anyhow::{bail, ensure};
use cowbridge_phone::{PLAN_LIFETIME_S, PlanOutlook};
use cowbridge_runtime::get_unix_time;
use cowbridge_scenario::DAY_S;
use serde_json::json;

use super::directory::{PhoneDirectory, find_usable_charger};
use crate::units::{format_kwh, format_time, parse_kwh, parse_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's name
    charger: String,
    /// The energy that the stop needs
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    amount_wh: u32,
    /// When the driver arrives, as 2027-03-14 (the start of that day) or 2027-03-14T16:30, in local time
    #[arg(long = "date", value_name = "DATE", value_parser = parse_time)]
    stop_time: i64,
    /// Print the outlook as JSON
    #[arg(long)]
    json: bool,
}

/// Fails if the credit cannot be there in time. The plan is kept then too, so that the next top-up funds it.
pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { charger: name, amount_wh, stop_time, json } = arguments;
    let (mut phone, time) = (directory.open_phone()?, get_unix_time());
    let (date, amount) = (format_time(stop_time), format_kwh(amount_wh));
    ensure!(stop_time > time - DAY_S, "--date={date} is in the past");
    ensure!(
        stop_time < time + PLAN_LIFETIME_S,
        "--date={date} is too far ahead: a plan expires after {} days; repeat this after {}",
        PLAN_LIFETIME_S / DAY_S,
        format_time(stop_time - PLAN_LIFETIME_S)
    );
    let outlook = phone.plan_stop(find_usable_charger(&phone, &name)?, amount_wh, time)?;
    let verdict = match outlook {
        PlanOutlook::Funded => Ok(format!("{name} already holds {amount}")),
        PlanOutlook::Expected { arrival_time } if arrival_time <= stop_time => Ok(format!(
            "{amount} is expected at {name} by {}, if this phone plugs in at any charger today",
            format_time(arrival_time)
        )),
        PlanOutlook::Expected { arrival_time } => Err(format!(
            "a transfer to {name} may take until {}, after {date}; a top-up funds the stop at once",
            format_time(arrival_time)
        )),
        PlanOutlook::Unfunded { shortfall_wh } => {
            Err(format!("the wallet lacks {}; a top-up funds the stop at once", format_kwh(shortfall_wh)))
        }
    };
    if json {
        let mut report = json!(outlook);
        report["is_in_time"] = verdict.is_ok().into();
        println!("{report:#}");
    }
    match verdict {
        Ok(message) if !json => println!("{message}"),
        Ok(_) => {}
        Err(reason) => bail!("the plan cannot be met: {reason}"),
    }
    Ok(ExitCode::SUCCESS)
}
