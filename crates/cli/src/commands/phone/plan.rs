//! `cowbridge phone plan`.

use std::process::ExitCode;

use anyhow::{bail, ensure};
use cowbridge_phone::{PLAN_LIFETIME_S, Phone, PlanOutlook, PlannedStop};
use cowbridge_runtime::get_unix_time;
use cowbridge_scenario::DAY_S;
use serde_json::{Value, json};

use super::directory::{PhoneDirectory, find_usable_charger};
use crate::units::{format_kwh, format_time, parse_kwh, parse_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's name
    #[arg(required_unless_present = "list")]
    charger: Option<String>,
    /// The energy that the stop needs
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh, required_unless_present_any = ["list", "cancel"])]
    amount_wh: Option<u32>,
    /// When the driver arrives, as 2027-03-14 (the start of that day) or 2027-03-14T16:30, in local time
    #[arg(long = "date", value_name = "DATE", value_parser = parse_time, required_unless_present_any = ["list", "cancel"])]
    stop_time: Option<i64>,
    /// List the plans
    #[arg(long, conflicts_with_all = ["charger", "amount_wh", "stop_time", "cancel"])]
    list: bool,
    /// Cancel the plans for the charger. Credit that is already in transit still arrives there
    #[arg(long, conflicts_with_all = ["amount_wh", "stop_time"])]
    cancel: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { charger, amount_wh, stop_time, json, .. } = arguments;
    match (charger, amount_wh.zip(stop_time)) {
        (None, _) => print_plans(&directory.inspect_phone()?, json),
        (Some(name), Some((amount_wh, stop_time))) => {
            add_plan(&mut directory.open_phone()?, &name, amount_wh, stop_time, json)?
        }
        (Some(name), None) => {
            let mut phone = directory.open_phone()?;
            let charger = phone.get_directory().find_charger(&name);
            let is_cancelled = charger.map_or(Ok(false), |charger| phone.cancel_plan(charger))?;
            ensure!(is_cancelled, "there is no plan for charger={name:?}");
            print_plans(&phone, json);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_plans(phone: &Phone, json: bool) {
    let plans = phone.list_plans(get_unix_time());
    let get_name = |plan: &PlannedStop| phone.get_directory().format_charger(plan.charger);
    if json {
        let describe_plan = |plan: &PlannedStop| {
            let mut report = json!(plan.outlook);
            (report["charger"], report["amount_wh"]) = (get_name(plan).into(), plan.amount_wh.into());
            (report["stop_time"], report["expiry_time"]) = (plan.stop_time.into(), plan.expiry_time.into());
            report
        };
        return println!("{:#}", Value::from_iter(plans.iter().map(describe_plan)));
    }
    if plans.is_empty() {
        println!("No plans");
    }
    for plan in &plans {
        let date = plan.stop_time.map_or(String::new(), |stop_time| format!(" on {}", format_time(stop_time)));
        let (Ok(outlook) | Err(outlook)) = format_outlook(plan.outlook, &get_name(plan), plan.amount_wh);
        println!("{} at {}{date}: {outlook}", format_kwh(plan.amount_wh), get_name(plan));
    }
}

/// Returns an error if transfers cannot meet the plan.
fn format_outlook(outlook: PlanOutlook, name: &str, amount_wh: u32) -> Result<String, String> {
    let amount = format_kwh(amount_wh);
    let explain = |cause| Err(format!("{cause}; no credit moves, and a top-up funds the stop at once"));
    match outlook {
        PlanOutlook::Funded => Ok(format!("{name} already holds {amount}")),
        PlanOutlook::Expected { arrival_time } => Ok(format!(
            "{amount} is expected at {name} by {}, if this phone plugs in at any charger today",
            format_time(arrival_time)
        )),
        PlanOutlook::Late { arrival_time } => {
            explain(format!("a transfer to {name} may take until {}", format_time(arrival_time)))
        }
        PlanOutlook::Unfunded { shortfall_wh } => explain(format!("the wallet lacks {}", format_kwh(shortfall_wh))),
    }
}

/// Fails if the credit cannot be there in time. The plan is kept then too, so that the next top-up funds it.
fn add_plan(phone: &mut Phone, name: &str, amount_wh: u32, stop_time: i64, json: bool) -> anyhow::Result<()> {
    let (time, date) = (get_unix_time(), format_time(stop_time));
    ensure!(stop_time > time - DAY_S, "--date={date} is in the past");
    ensure!(
        stop_time < time + PLAN_LIFETIME_S,
        "--date={date} is too far ahead: a plan expires after {} days; repeat this after {}",
        PLAN_LIFETIME_S / DAY_S,
        format_time(stop_time - PLAN_LIFETIME_S)
    );
    let outlook = phone.plan_stop(find_usable_charger(phone, name)?, amount_wh, Some(stop_time), time)?;
    let verdict = format_outlook(outlook, name, amount_wh);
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
    Ok(())
}
