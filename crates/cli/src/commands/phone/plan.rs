//! `cowbridge phone plan`.

use std::process::ExitCode;

use anyhow::{bail, ensure};
use cowbridge_phone::{PLAN_LIFETIME_S, Phone, PhoneError, PlanOutlook, PlannedStop, format_outage};
use cowbridge_protocol::{ChargerId, Outage};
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
    /// Cancel the plan for the charger on --date, or without that all of its plans. Credit that is already in transit still arrives there
    #[arg(long, conflicts_with = "amount_wh")]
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
            let is_cancelled = charger.map_or(Ok(false), |charger| match stop_time {
                Some(_) => phone.cancel_stop(charger, stop_time),
                None => phone.cancel_plan(charger),
            })?;
            ensure!(is_cancelled, "there is no plan for charger={name:?}{}", format_date(stop_time));
            print_plans(&phone, json);
            if let Some(charger) = charger.filter(|_| !json) {
                print_remaining_credit(&phone, charger);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_remaining_credit(phone: &Phone, charger: ChargerId) {
    let (balance, name) = (phone.get_balance(get_unix_time()), phone.get_directory().format_charger(charger));
    if let Some(credit) = balance.available.iter().find(|credit| credit.charger == charger) {
        println!("{} stays at {name}", format_kwh(credit.amount_wh));
    }
    for transit in balance.in_transit.iter().filter(|transit| transit.destination == charger) {
        println!("{} is in transit, and still arrives at {name}", format_kwh(transit.amount_wh));
    }
}

fn format_date(stop_time: Option<i64>) -> String {
    stop_time.map_or(String::new(), |stop_time| format!(" on {}", format_time(stop_time)))
}

fn print_plans(phone: &Phone, json: bool) {
    let plans = phone.list_plans(get_unix_time());
    let get_name = |charger| phone.get_directory().format_charger(charger);
    if json {
        let describe_plan = |plan: &PlannedStop| {
            let mut report = json!(plan);
            report["charger"] = get_name(plan.charger).into();
            report["required_source"] = plan.required_source.map(get_name).into();
            report
        };
        return println!("{:#}", Value::from_iter(plans.iter().map(describe_plan)));
    }
    if plans.is_empty() {
        println!("No plans");
    }
    for plan in &plans {
        let (Ok(outlook) | Err(outlook)) = format_outlook(phone, plan);
        println!(
            "{} at {}{}: {outlook}",
            format_kwh(plan.amount_wh),
            get_name(plan.charger),
            format_date(plan.stop_time)
        );
    }
}

/// Returns what the driver must do for the credit of an expected `plan` to leave.
fn format_condition(phone: &Phone, plan: &PlannedStop) -> String {
    let source = plan.required_source.map(|source| phone.get_directory().format_charger(source));
    let deadline = plan.send_deadline.map(|time| format!("; after {} it may be too late", format_time(time)));
    let (source, deadline) = (source.unwrap_or("any charger".into()), deadline.unwrap_or_default());
    match (plan.unsent_wh, plan.unconfirmed_wh) {
        (0, 0) => "and has been ordered".into(),
        (_, 0) => format!("if this phone plugs in at {source} today{deadline}"),
        _ => format!("if two chargers confirm the balance and this phone then plugs in at {source} today{deadline}"),
    }
}

/// Returns an error if transfers cannot meet the plan.
fn format_outlook(phone: &Phone, plan: &PlannedStop) -> Result<String, String> {
    let (name, amount) = (phone.get_directory().format_charger(plan.charger), format_kwh(plan.amount_wh));
    let movement = match plan.in_transit_wh {
        0 => "no credit moves".into(),
        in_transit_wh => format!("only the {} in transit moves", format_kwh(in_transit_wh)),
    };
    let explain = |cause| Err(format!("{cause}; {movement}, and a top-up funds the stop at once"));
    match plan.outlook {
        PlanOutlook::Funded => Ok(format!("{name} already holds {amount}")),
        PlanOutlook::Expected { arrival_time } => Ok(format!(
            "{amount} is expected at {name} by {}, {}",
            format_time(arrival_time),
            format_condition(phone, plan)
        )),
        PlanOutlook::Late { arrival_time } => {
            explain(format!("a transfer to {name} may take until {}", format_time(arrival_time)))
        }
        PlanOutlook::Unfunded { shortfall_wh } => explain(format!("the wallet lacks {}", format_kwh(shortfall_wh))),
        PlanOutlook::Contested => explain("another phone with this key keeps moving the credit elsewhere".into()),
        PlanOutlook::AtOffice => Ok(format!(
            "the office sends {} to {name} at the next `phone reserve request`",
            format_kwh(plan.reserve_wh)
        )),
        PlanOutlook::Unavailable { cause, start_time, end_time } => {
            let outage = Outage { cause, start_time, end_time, recall: None };
            Err(format!("{name} is {}; no credit moves", format_outage(&outage, format_time)))
        }
        PlanOutlook::Blocked => Err(format!("{name} is out of use or is owed an advance; no credit moves")),
    }
}

/// Fails if the credit cannot be there in time. The plan is kept then too, so that the next top-up funds it.
fn add_plan(phone: &mut Phone, name: &str, amount_wh: u32, stop_time: i64, json: bool) -> anyhow::Result<()> {
    let (time, date) = (get_unix_time(), format_time(stop_time));
    ensure!(stop_time > time - DAY_S, "--date={date} is in the past");
    ensure!(
        stop_time < time + PLAN_LIFETIME_S,
        "--date={date} is too far ahead: a plan reserves credit for at most {} days; repeat this after {}",
        PLAN_LIFETIME_S / DAY_S,
        format_time(stop_time - PLAN_LIFETIME_S)
    );
    let charger = find_usable_charger(phone, name)?;
    let amount_wh = phone.compute_needed_credit_wh(charger, amount_wh, stop_time);
    let outlook = match phone.plan_stop(charger, amount_wh, Some(stop_time), time) {
        Err(PhoneError::UnavailableCharger { outage, .. }) => {
            bail!("{name} is {}; the stop is not planned", format_outage(&outage, format_time))
        }
        outlook => outlook?,
    };
    let plan = phone.list_plans(time).into_iter().find(|it| (it.charger, it.stop_time) == (charger, Some(stop_time)));
    let verdict = format_outlook(phone, &plan.expect("plan_stop has stored the plan"));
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
