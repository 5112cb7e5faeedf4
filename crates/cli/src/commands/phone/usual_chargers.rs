//! `cowbridge phone usual-chargers`.

use std::process::ExitCode;

use cowbridge_phone::{Phone, Relocation};
use cowbridge_runtime::get_unix_time;
use serde_json::{Value, json};

use super::directory::{PhoneDirectory, find_usable_chargers};
use crate::units::{format_kwh, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The new list, the most used first, separated by commas
    chargers: Vec<String>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, Arguments { chargers, json }: Arguments) -> anyhow::Result<ExitCode> {
    if chargers.is_empty() {
        print_chargers(&directory.inspect_phone()?, json);
    } else {
        let mut phone = directory.open_phone()?;
        phone.set_usual_chargers(&find_usable_chargers(&phone, &chargers)?)?;
        print_chargers(&phone, json);
    }
    Ok(ExitCode::SUCCESS)
}

fn print_chargers(phone: &Phone, json: bool) {
    let get_name = |charger| phone.get_directory().format_charger(charger);
    let names = Vec::from_iter(phone.get_usual_chargers().iter().copied().map(get_name));
    let relocations = phone.list_relocations(get_unix_time());
    if json {
        let describe_relocation = |relocation: &Relocation| {
            let mut report = json!(relocation);
            report["source"] = get_name(relocation.source).into();
            report["destination"] = get_name(relocation.destination).into();
            report
        };
        let relocations = Value::from_iter(relocations.iter().map(describe_relocation));
        return println!("{:#}", json!({ "chargers": names, "relocations": relocations }));
    }
    println!("Usual chargers: {}", if names.is_empty() { "none".into() } else { names.join(", ") });
    for Relocation { source, destination, amount_wh, arrival_time } in relocations {
        let (amount, source, destination) = (format_kwh(amount_wh), get_name(source), get_name(destination));
        let date = format_time(arrival_time);
        println!(
            "{amount} moves from {source} to {destination} by {date}, if this phone plugs in at any charger today"
        );
    }
}
