//! `cowbridge phone usual-chargers`.

use std::process::ExitCode;

use cowbridge_phone::{Phone, Relocation, Transit};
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
    let time = get_unix_time();
    let (relocations, awaited_relocations) = (phone.list_relocations(time), phone.list_awaited_relocations(time));
    if json {
        let describe_relocation = |relocation: &Relocation| {
            let mut report = json!(relocation);
            report["source"] = get_name(relocation.source).into();
            report["destination"] = get_name(relocation.destination).into();
            report
        };
        let relocations = Value::from_iter(relocations.iter().map(describe_relocation));
        let describe_transit =
            |transit: &Transit| json!({ "source": get_name(transit.destination), "amount_wh": transit.amount_wh });
        let awaited = Value::from_iter(awaited_relocations.iter().map(describe_transit));
        return println!(
            "{:#}",
            json!({ "chargers": names, "relocations": relocations, "awaited_relocations": awaited })
        );
    }
    println!("Usual chargers: {}", if names.is_empty() { "none".into() } else { names.join(", ") });
    for Relocation { source, destination, amount_wh, unconfirmed_wh, arrival_time } in relocations {
        let (source, destination, date) = (get_name(source), get_name(destination), format_time(arrival_time));
        if amount_wh > unconfirmed_wh {
            let amount = format_kwh(amount_wh - unconfirmed_wh);
            println!(
                "{amount} moves from {source} to {destination} by {date}, if this phone plugs in at any charger today"
            );
        }
        if unconfirmed_wh > 0 {
            let amount = format_kwh(unconfirmed_wh);
            println!(
                "{amount} moves from {source} to {destination} once this phone plugs in at {source}, or a second \
                 charger has confirmed it"
            );
        }
    }
    for Transit { destination, amount_wh, .. } in awaited_relocations {
        let (amount, charger) = (format_kwh(amount_wh), get_name(destination));
        println!("{amount} is in transit to {charger}, and can move on once a charger has reported its arrival");
    }
}
