//! `cowbridge phone price`, and the prices of receipts.

use std::process::ExitCode;

use anyhow::Context;
use cowbridge_phone::Phone;
use cowbridge_protocol::Rate;
use cowbridge_runtime::get_unix_time;
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use crate::units::{format_kwh, parse_kwh, parse_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's name
    charger: String,
    /// Only this connector
    #[arg(long)]
    connector: Option<u16>,
    /// Also show the most that this much energy costs
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    requested_wh: Option<u32>,
    /// The start of the session, as 2027-03-14T23:00 [default: now]
    #[arg(long = "date", value_name = "DATE", value_parser = parse_time)]
    time: Option<i64>,
    /// Print the prices as JSON
    #[arg(long)]
    json: bool,
}

/// A wallet knows the currency only from the records of tariffs.
pub fn format_money(phone: &Phone, amount_minor: u64) -> String {
    let tariff = phone.get_directory().get_tariffs().find_newest_tariff();
    tariff.map_or_else(|| format!("{amount_minor} minor units"), |tariff| tariff.format_amount(amount_minor))
}

/// Returns what `debit_wh` of credit cost at the base price of `rate`.
pub fn compute_amount_minor(rate: Rate, debit_wh: u32) -> u64 {
    (u64::from(debit_wh) * u64::from(rate.base_minor_per_kwh) + 500) / 1_000
}

/// Returns text such as `10 kWh at 0.60 CHF per kWh (6.00 CHF, 15 kWh of credit)`.
pub fn format_priced_energy(phone: &Phone, rate: Option<Rate>, debit_wh: u32) -> String {
    let Some(rate) = rate else { return format_kwh(debit_wh) };
    let [price, amount] =
        [rate.price_minor_per_kwh.into(), compute_amount_minor(rate, debit_wh)].map(|minor| format_money(phone, minor));
    let [energy, credit] = [rate.compute_energy_wh(debit_wh), debit_wh].map(format_kwh);
    format!("{energy} at {price} per kWh ({amount}, {credit} of credit)")
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (phone, time) = (directory.inspect_phone()?, arguments.time.unwrap_or_else(get_unix_time));
    let charger = phone.get_directory().find_charger(&arguments.charger);
    let charger = charger.with_context(|| format!("the roster has no charger named {:?}", arguments.charger))?;
    let connectors = match arguments.connector {
        Some(connector) => [connector].into(),
        None => phone.get_directory().get_charger_tariffs(charger).list_connectors(),
    };
    let (mut rows, mut lines) = (Vec::new(), Vec::new());
    for &connector in connectors.iter().rev() {
        let tariff = phone.find_tariff(charger, connector, time);
        let schedule =
            tariff.and_then(|it| Some(format!("tariff {}: {}", it.name, it.format_prices(it.find_version(time)?))));
        let rate = phone.find_rate(charger, connector, time).or_else(|| phone.find_base_rate(time));
        let debit_wh = arguments.requested_wh.map(|it| rate.unwrap_or_default().compute_authorization_wh(it));
        let subject = match connector {
            0 if connectors.len() == 1 => arguments.charger.clone(),
            0 => "Other connectors".into(),
            _ => format!("Connector {connector}"),
        };
        lines.push(match rate {
            None => format!("{subject}: the base price. This wallet has heard of no tariff"),
            Some(Rate { price_minor_per_kwh, .. }) => {
                let price = format_money(&phone, price_minor_per_kwh.into());
                format!("{subject}: {price} per kWh ({})", schedule.as_deref().unwrap_or("the base price"))
            }
        });
        lines.extend(debit_wh.map(|debit_wh| format!("  At most {}", format_priced_energy(&phone, rate, debit_wh))));
        let name = tariff.map(|tariff| &tariff.name);
        rows.push(json!({ "connector": connector, "tariff": name, "rate": rate, "max_debit_wh": debit_wh }));
    }
    if arguments.json {
        println!("{:#}", Value::from(rows));
    } else {
        println!("{}", lines.join("\n"));
    }
    Ok(ExitCode::SUCCESS)
}
