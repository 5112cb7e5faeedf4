//! `cowbridge office allowance`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Context;
use cowbridge_office::{AllowanceBalance, DEFAULT_DRIVER_LIMIT_WH, Office};
use cowbridge_protocol::ChargerId;
use cowbridge_runtime::get_unix_time;
use serde_json::{Value, json};

use super::directory::OfficeDirectory;
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let chargers advance energy, at the cooperative's risk, to drivers whose credit is elsewhere
    Sign {
        /// The most that drivers may owe one charger.
        #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
        cap_wh: u32,
        /// The most that one driver may owe [default: 150]
        #[arg(long = "driver-limit-kwh", value_name = "KWH", value_parser = parse_kwh)]
        driver_limit_wh: Option<u32>,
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

pub fn run_command(directory: &OfficeDirectory, arguments: Arguments, is_json: bool) -> anyhow::Result<ExitCode> {
    let (mut office, time) = (directory.open_office()?, get_unix_time());
    // This fails on an incomplete ledger, so it comes before anything is signed.
    let balances = office.list_allowance_balances()?;
    match arguments.command {
        Command::Sign { cap_wh, driver_limit_wh, names } => {
            let caps_wh =
                if names.is_empty() { office.assign_equal_caps(cap_wh) } else { assign_cap(&office, &names, cap_wh)? };
            office.sign_allowances(&caps_wh, driver_limit_wh.unwrap_or(DEFAULT_DRIVER_LIMIT_WH), time)?;
        }
        Command::Revoke { names } => {
            let active = balances.iter().filter(|row| row.cap_wh > 0).map(|row| (row.charger, 0));
            let caps_wh = if names.is_empty() { active.collect() } else { assign_cap(&office, &names, 0)? };
            office.sign_allowances(&caps_wh, 0, time)?;
        }
        Command::Show => {}
    }
    let balances = office.list_allowance_balances()?;
    print_balances(&office, &balances, is_json);
    Ok(ExitCode::SUCCESS)
}

fn assign_cap(office: &Office, names: &[String], cap_wh: u32) -> anyhow::Result<BTreeMap<ChargerId, u32>> {
    let roster = office.get_node().get_replica().get_directory();
    let find_charger =
        |name| roster.find_charger(name).with_context(|| format!("--charger={name:?} is not in the roster"));
    names.iter().map(|name| Ok((find_charger(name)?, cap_wh))).collect()
}

fn print_balances(office: &Office, balances: &[AllowanceBalance], is_json: bool) {
    let get_name = |row: &AllowanceBalance| office.get_node().get_replica().get_directory().format_charger(row.charger);
    let sum_wh = |get_amount: fn(&AllowanceBalance) -> u32| balances.iter().map(get_amount).map(u64::from).sum::<u64>();
    let (outstanding_wh, lost_wh) = (sum_wh(|row| row.outstanding_wh), sum_wh(|row| row.lost_wh));
    let signed_bound_wh = sum_wh(|row| row.highest_cap_wh);
    if is_json {
        let describe_row = |row| {
            let mut value = json!(row);
            value["charger"] = get_name(row).into();
            value
        };
        let chargers = Value::from_iter(balances.iter().map(describe_row));
        let report = json!({
            "signed_bound_wh": signed_bound_wh, "outstanding_wh": outstanding_wh, "lost_wh": lost_wh,
            "chargers": chargers,
        });
        return println!("{report:#}");
    }
    if balances.is_empty() {
        return println!("No allowance has been signed: chargers sell only against escrow");
    }
    let print_row = |name: &str, [cap, limit, outstanding, lost]: [String; 4]| {
        println!("{name:<20} {cap:>14} {limit:>14} {outstanding:>14} {lost:>14}");
    };
    print_row("Charger", ["Cap", "Per driver", "Outstanding", "Of that lost"].map(String::from));
    for row in balances {
        print_row(&get_name(row), [row.cap_wh, row.driver_limit_wh, row.outstanding_wh, row.lost_wh].map(format_kwh));
    }
    let [outstanding, lost, bound] = [outstanding_wh, lost_wh, signed_bound_wh].map(format_kwh);
    println!(
        "Outstanding: {outstanding}, of that lost: {lost}. The highest caps ever signed bound the loss at {bound}."
    );
}
