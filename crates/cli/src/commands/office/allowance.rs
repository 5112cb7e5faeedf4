//! `cowbridge office allowance`.

use cowbridge_office_service::allowance::{AllowanceReport, ListAllowances, RevokeAllowances, SignAllowances};
use serde_json::json;

use super::output::Output;
use super::{Client, allowance_plan};
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let chargers advance energy, at the cooperative's risk, to drivers whose credit is elsewhere. Sizes each charger's
    /// cap from past traffic
    Plan(allowance_plan::Arguments),
    /// The same with fixed caps. It ends a plan
    Sign {
        /// The most that drivers may owe one charger.
        #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
        cap_wh: u32,
        /// The most that one driver may owe [default: 150]
        #[arg(long = "driver-limit-kwh", value_name = "KWH", value_parser = parse_kwh)]
        driver_limit_wh: Option<u32>,
        /// Keep this share of each top-up at the office, and repay advances from it [default: unchanged; at first 0, so
        /// that the next top-up repays them]
        #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
        reserve_percent: Option<u8>,
        /// Only this charger; may be repeated
        #[arg(long = "charger", value_name = "NAME")]
        names: Vec<String>,
    },
    /// End allowances wherever the record arrives. What is owed stays owed
    Revoke {
        /// Only this charger; may be repeated
        #[arg(long = "charger", value_name = "NAME")]
        names: Vec<String>,
    },
    /// List each charger's cap, outstanding advances and losses, according to the final ledger
    Show,
}

pub fn run_command(client: &Client, arguments: Arguments) -> anyhow::Result<Output> {
    let report = match arguments.command {
        Command::Plan(arguments) => return allowance_plan::run_command(client, arguments),
        Command::Sign { cap_wh, driver_limit_wh, reserve_percent, names } => {
            client.call(SignAllowances { cap_wh, driver_limit_wh, reserve_percent, chargers: names })?
        }
        Command::Revoke { names } => client.call(RevokeAllowances { chargers: names })?,
        Command::Show => client.call(ListAllowances)?,
    };
    let mut output = Output::new(&report, format_report(&report));
    for (index, (name, row)) in report.chargers.iter().enumerate() {
        output.json["chargers"][index] = json!(row);
        output.json["chargers"][index]["charger"] = json!(name);
    }
    Ok(output)
}

fn format_report(report: &AllowanceReport) -> String {
    if report.chargers.is_empty() {
        return "No allowance has been signed: chargers sell only against escrow".into();
    }
    let format_row = |name: &str, [cap, limit, outstanding, lost]: [String; 4]| {
        format!("{name:<20} {cap:>14} {limit:>14} {outstanding:>14} {lost:>14}\n")
    };
    let mut table = format_row("Charger", ["Cap", "Per driver", "Outstanding", "Of that lost"].map(String::from));
    for (name, row) in &report.chargers {
        table += &format_row(name, [row.cap_wh, row.driver_limit_wh, row.outstanding_wh, row.lost_wh].map(format_kwh));
    }
    let [outstanding, lost, bound] = [report.outstanding_wh, report.lost_wh, report.signed_bound_wh].map(format_kwh);
    let budget =
        report.budget_wh.map(|total_wh| format!("\nThe office fits the caps within {}.", format_kwh(total_wh)));
    let forgiveness = (report.forgiveness_wh > 0)
        .then(|| format!(" That includes {} granted for forgiven advances.", format_kwh(report.forgiveness_wh)));
    format!(
        "{table}Outstanding: {outstanding}, of that lost: {lost}. The caps that chargers can still cite bound the loss at {bound}.{}{}",
        forgiveness.unwrap_or_default(),
        budget.unwrap_or_default()
    )
}
