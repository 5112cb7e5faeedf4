//! `cowbridge office tariff`.

use std::path::PathBuf;

use anyhow::Context;
use cowbridge_office_service::host_rates::{HostRateRow, ImportHostRates, ListHostRates, SetHostRate};
use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_office_service::tariffs::{
    AssignTariff, AssignmentRow, ImportTariffs, ListNamedTariffs, NO_TARIFF_NAME, SetTariff, WithdrawTariff,
    parse_window,
};
use cowbridge_protocol::{NamedTariff, TariffPrices, TimeWindow};
use cowbridge_treasury::format_decimal;
use serde_json::json;

use super::Client;
use super::import::describe_import;
use super::output::{Output, Table};
use super::report::CsvOption;
use crate::units::{format_time, parse_time};

#[derive(clap::Args)]
pub struct Start {
    /// When it takes effect, such as 2027-04-01 [default: now]
    #[arg(long = "effective", value_name = "DATE", value_parser = parse_time)]
    effective_time: Option<i64>,
}

#[derive(clap::Args)]
pub struct LossOption {
    /// Confirm that a host gets more for a kWh than it costs
    #[arg(long = "allow-loss")]
    pub allows_loss: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Define a tariff, or change its prices. It applies to the chargers that it is assigned to
    Set {
        name: String,
        /// What drivers pay, VAT included, in minor units: 60 for 0.60
        #[arg(long, value_name = "AMOUNT")]
        price_minor_per_kwh: u32,
        /// What a host gets, in minor units
        #[arg(long, value_name = "AMOUNT")]
        payout_minor_per_kwh: u32,
        /// Other prices for sessions that start at these times of day, as 22:00-06:00,30,22. It can be repeated
        #[arg(long = "window", value_name = "TIMES,PRICE,PAYOUT", value_parser = parse_window_option)]
        windows: Vec<TimeWindow>,
        /// The zone of those times, such as Europe/Zurich [default: that of the other tariffs, or of the office]
        #[arg(long, value_name = "ZONE")]
        time_zone: Option<String>,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        loss: LossOption,
    },
    /// Cancel the prices of a tariff that have not taken effect
    Withdraw {
        name: String,
        #[command(flatten)]
        loss: LossOption,
    },
    /// Give chargers a tariff
    Assign {
        /// The tariff's name, or none
        name: String,
        /// The chargers' names
        #[arg(required_unless_present = "default")]
        chargers: Vec<String>,
        /// Only this connector of each charger [default: all, which replaces their own tariffs]
        #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u16).range(1..))]
        connector: Option<u16>,
        /// Make it the tariff of all chargers that have no other, future ones included
        #[arg(long, conflicts_with_all = ["chargers", "connector"])]
        default: bool,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        loss: LossOption,
    },
    /// Give chargers their tariffs from a file
    Import {
        /// A CSV file with the columns charger_id and tariff, and optionally connector
        file: PathBuf,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        loss: LossOption,
    },
    /// Give a host a payout rate that replaces those of the tariffs and of the base price
    SetHostRate {
        /// As in `office import-chargers`
        payee: String,
        /// In minor units
        #[arg(long, value_name = "AMOUNT", required_unless_present = "none")]
        payout_minor_per_kwh: Option<u32>,
        /// End the host's own rate
        #[arg(long, conflicts_with = "payout_minor_per_kwh")]
        none: bool,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        loss: LossOption,
    },
    /// Give hosts their payout rates from a file
    ImportHostRates {
        /// A CSV file with the columns payee and payout_per_kwh, as 0.35 or none
        file: PathBuf,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        loss: LossOption,
    },
    /// List the tariffs with their prices
    List,
    /// List the tariff of each charger that has one
    Chargers(CsvOption),
    /// List the hosts that have their own payout rate
    HostRates(CsvOption),
}

fn parse_window_option(text: &str) -> anyhow::Result<TimeWindow> {
    let parse_fields = || {
        let [times, price, payout] = Vec::from_iter(text.split(',').map(str::trim)).try_into().ok()?;
        Some((
            times,
            TariffPrices { price_minor_per_kwh: price.parse().ok()?, payout_minor_per_kwh: payout.parse().ok()? },
        ))
    };
    let (times, prices) = parse_fields()
        .context("expected the times, then the price and the payout in minor units, as 22:00-06:00,30,22")?;
    parse_window(times, prices)
}

fn format_start(start_time: Option<i64>) -> String {
    start_time.map_or("now".into(), format_time)
}

fn format_tariff(tariff: &NamedTariff) -> String {
    let mut lines = vec![format!("Tariff {}", tariff.name)];
    for version in &tariff.versions {
        let payouts = version.list_prices().map(|prices| tariff.format_amount(prices.payout_minor_per_kwh.into()));
        let (start, prices) = (format_time(version.start_time), tariff.format_prices(version));
        lines.push(format!("  From {start}: {prices}. Hosts get {}", Vec::from_iter(payouts).join(", ")));
    }
    if tariff.versions.is_empty() {
        lines.push("  It has no prices, so the base price applies".into());
    } else if tariff.versions.iter().any(|version| !version.windows.is_empty()) && !tariff.time_zone.is_empty() {
        lines.push(format!("  Time zone: {}", tariff.time_zone));
    }
    lines.join("\n")
}

fn list_tariffs(client: &Client) -> anyhow::Result<Output> {
    let overview = client.call(ListNamedTariffs)?;
    let texts = overview.tariffs.iter().map(|tariff| {
        format!("{}\n  Applies to {}", format_tariff(tariff), overview.format_usage(&tariff.name, format_time))
    });
    let text = Vec::from_iter(texts).join("\n");
    Ok(Output::new(
        &overview,
        if text.is_empty() { "No tariff is set: all chargers have the base price".into() } else { text },
    ))
}

fn list_chargers(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let assignments = client.call(ListNamedTariffs)?.assignments;
    let format_row = |AssignmentRow { charger, connector, tariff, start_time }: &AssignmentRow| {
        let connector = if *connector == 0 { String::new() } else { connector.to_string() };
        Some(vec![
            charger.clone()?,
            connector,
            tariff.as_deref().unwrap_or(NO_TARIFF_NAME).into(),
            format_start(*start_time),
        ])
    };
    let rows = assignments.iter().filter_map(format_row).collect();
    Ok(Output::new(
        &assignments,
        csv.emit_table(&Table { columns: &["charger_id", "connector", "tariff", "from"], rows })?,
    ))
}

fn list_host_rates(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (rates, currency) = (client.call(ListHostRates)?, client.call(GetCurrency)?);
    let format_row = |row: &HostRateRow| {
        let payout = row.payout_minor_per_kwh.map(|minor| format_decimal(minor.into(), currency.decimal_places));
        vec![row.payee.clone(), payout.unwrap_or(NO_TARIFF_NAME.into()), format_start(row.start_time)]
    };
    let table = Table { columns: &["payee", "payout_per_kwh", "from"], rows: rates.iter().map(format_row).collect() };
    Ok(Output::new(&rates, csv.emit_table(&table)?))
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let describe_tariff = |tariff: NamedTariff| Output::new(&tariff, format_tariff(&tariff));
    Ok(match command {
        Command::Set { name, price_minor_per_kwh, payout_minor_per_kwh, windows, time_zone, start, loss } => {
            describe_tariff(client.call(SetTariff {
                name,
                standard_prices: TariffPrices { price_minor_per_kwh, payout_minor_per_kwh },
                windows,
                effective_time: start.effective_time,
                time_zone,
                allows_loss: loss.allows_loss,
            })?)
        }
        Command::Withdraw { name, loss: LossOption { allows_loss } } => {
            describe_tariff(client.call(WithdrawTariff { name, allows_loss })?)
        }
        Command::Assign {
            name,
            chargers,
            connector,
            default,
            start: Start { effective_time },
            loss: LossOption { allows_loss },
        } => {
            let subject = if default { "all chargers without another one".into() } else { chargers.join(", ") };
            let subject = connector.map_or(subject.clone(), |number| format!("connector {number} of {subject}"));
            let (chargers, connector) = ((!default).then_some(chargers), connector.unwrap_or(0));
            let tariff = client.call(AssignTariff { name, chargers, connector, effective_time, allows_loss })?;
            let name = tariff.as_ref().map_or(NO_TARIFF_NAME, |tariff| &tariff.name);
            let start = format_start(effective_time);
            let text = format!("The tariff of {subject} is {name}, from {start} on. Print their labels again.");
            Output::new(&tariff, text)
        }
        Command::Import { file, start: Start { effective_time }, loss: LossOption { allows_loss } } => describe_import(
            client,
            &client.call(ImportTariffs { file: InputFile::read(&file)?, effective_time, allows_loss })?,
        )?,
        Command::SetHostRate { payee, payout_minor_per_kwh, start: Start { effective_time }, loss, .. } => {
            let request = SetHostRate {
                payee: payee.clone(),
                payout_minor_per_kwh,
                effective_time,
                allows_loss: loss.allows_loss,
            };
            let (charger_count, currency) = (client.call(request)?, client.call(GetCurrency)?);
            let rate = payout_minor_per_kwh.map(|minor| format!("{} per kWh", currency.format_amount(minor.into())));
            let (rate, start) = (rate.unwrap_or("the payouts of the tariffs".into()), format_start(effective_time));
            let text = format!("{payee} gets {rate}, from {start} on. Chargers: {charger_count}");
            Output::new(&json!({ "charger_count": charger_count }), text)
        }
        Command::ImportHostRates { file, start: Start { effective_time }, loss } => {
            let request =
                ImportHostRates { file: InputFile::read(&file)?, effective_time, allows_loss: loss.allows_loss };
            describe_import(client, &client.call(request)?)?
        }
        Command::List => list_tariffs(client)?,
        Command::Chargers(csv) => list_chargers(client, &csv)?,
        Command::HostRates(csv) => list_host_rates(client, &csv)?,
    })
}
