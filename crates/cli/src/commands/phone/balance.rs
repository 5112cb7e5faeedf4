//! `cowbridge phone balance`.

use std::process::ExitCode;

use cowbridge_phone::{Credit, Phone, Transit, format_outage};
use cowbridge_runtime::get_unix_time;
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use crate::units::{format_kwh, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the balance as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (phone, time) = (directory.inspect_phone()?, get_unix_time());
    if arguments.json {
        let balance = phone.get_balance(time);
        let describe_transit = |transit: &Transit| {
            let charger = phone.get_directory().format_charger(transit.destination);
            json!({ "charger": charger, "amount_wh": transit.amount_wh, "arrival_time": transit.arrival_time })
        };
        let report = json!({
            "driver": phone.get_driver(),
            "available": describe_credits(&phone, &balance.available),
            "in_transit": Value::from_iter(balance.in_transit.iter().map(describe_transit)),
            "reserve_wh": balance.reserve_wh,
            "debts": describe_credits(&phone, &balance.debts),
            "total_wh": balance.get_total_wh(),
            "stranded": describe_credits(&phone, &balance.stranded),
        });
        println!("{report:#}");
    } else {
        print_balance(&phone, time);
    }
    Ok(ExitCode::SUCCESS)
}

pub fn describe_credits(phone: &Phone, credits: &[Credit]) -> Value {
    let get_name = |credit: &Credit| phone.get_directory().format_charger(credit.charger);
    credits.iter().map(|credit| json!({ "charger": get_name(credit), "amount_wh": credit.amount_wh })).collect()
}

pub fn format_credit(phone: &Phone, credit: &Credit) -> String {
    format!("{} at {}", format_kwh(credit.amount_wh), phone.get_directory().format_charger(credit.charger))
}

pub fn print_balance(phone: &Phone, time: i64) {
    let Some(driver) = phone.get_driver() else {
        return println!("This wallet is not enrolled. It carries updates, and pays after its first top-up.");
    };
    let balance = phone.get_balance(time);
    let escrow_wh: u64 = balance.available.iter().map(|credit| u64::from(credit.amount_wh)).sum();
    let available_wh = escrow_wh.min(balance.get_total_wh().try_into().unwrap_or(0));
    println!("Driver {driver} has {} available", format_kwh(available_wh));
    for credit in &balance.available {
        println!("  {}", format_credit(phone, credit));
    }
    for transit in &balance.in_transit {
        let (amount, name) = (format_kwh(transit.amount_wh), phone.get_directory().format_charger(transit.destination));
        let note = if transit.arrival_time <= time { "; no charger has confirmed its arrival" } else { "" };
        println!("In transit: {amount} to {name}, expected by {}{note}", format_time(transit.arrival_time));
    }
    if balance.reserve_wh > 0 {
        println!("Reserve: {} at the office, for any charger and for advances", format_kwh(balance.reserve_wh));
    }
    for debt in &balance.debts {
        println!(
            "Owed: {}, which the office repays from the next top-up or from other credit",
            format_credit(phone, debt)
        );
    }
    for (charger, outage) in phone.list_outages(time) {
        if phone.get_usual_chargers().contains(&charger) || balance.available.iter().any(|it| it.charger == charger) {
            let name = phone.get_directory().format_charger(charger);
            println!("Outage: {name} is {}, and gets no credit meanwhile", format_outage(&outage, format_time));
        }
    }
    for credit in &balance.stranded {
        println!("Stranded: {}, which is out of service; the office replaces it", format_credit(phone, credit));
    }
}
