//! What the treasurer enters: prices, CSV files and corrections.

use std::path::PathBuf;

use anyhow::ensure;
use clap::builder::NonEmptyStringValueParser;
use cowbridge_runtime::get_unix_time;
use cowbridge_treasury::{Bookkeeper, Currency, ImportSummary, Tariff, Treasury};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::account::MemberArgument;
use super::action::parse_absolute_path;
use super::output::Output;
use crate::units::{format_kwh, parse_kwh};

/// Keeps energy times price within 64 bits for up to 90 GWh.
const MAX_PRICE_MINOR: i64 = 100_000_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set the price of a kWh, for payments imported and sessions that become final from now on
    SetPrice {
        /// What drivers pay, tax included, in minor units: 42 for 0.42
        #[arg(long, value_name = "AMOUNT", value_parser = clap::value_parser!(u32).range(1..=MAX_PRICE_MINOR))]
        price_minor_per_kwh: u32,
        /// What a charger's payee gets, in minor units
        #[arg(long, value_name = "AMOUNT", value_parser = clap::value_parser!(u32).range(0..=MAX_PRICE_MINOR))]
        payout_minor_per_kwh: u32,
        /// The ISO 4217 code, such as CHF. It cannot change later
        #[arg(long, value_name = "CODE", value_parser = parse_code::<3>)]
        currency: String,
        /// The decimal places of the currency's minor unit. They cannot change later
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(0..=4))]
        decimal_places: u32,
    },
    /// Import members' names, which never leave the office
    ImportMembers {
        /// A CSV file with the columns member_id and name
        file: PathBuf,
    },
    /// Import payments, once per reference. Phones get them through `collect`
    ImportPayments {
        /// A CSV file with the columns reference, member_id and amount, and optionally date and currency
        file: PathBuf,
    },
    /// Give a member energy at the cooperative's cost, such as credit that stays in doubt
    MakeGood {
        #[command(flatten)]
        account: MemberArgument,
        /// The energy to give
        #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
        amount_wh: u32,
        #[command(flatten)]
        correction: Correction,
    },
    /// Add to or subtract from a charger's payout in the open period
    CorrectPayout {
        /// The charger's name
        charger: String,
        /// The change in minor units, such as -250
        #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
        amount_minor: i32,
        #[command(flatten)]
        correction: Correction,
    },
}

#[derive(clap::Args)]
pub struct Correction {
    /// A unique reference. Repeating it changes nothing
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    reference: String,
    /// Why, for the books
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    reason: String,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct ChargersArguments {
    /// A CSV file with the columns charger_id and payee. Charge detail records also need address, city, evse_id,
    /// connector_standard, connector_format and connector_power_type, and take postal_code
    #[arg(value_parser = parse_absolute_path)]
    file: PathBuf,
}

/// Parses a code of exactly `N` letters or digits into upper case.
pub fn parse_code<const N: usize>(text: &str) -> anyhow::Result<String> {
    ensure!(text.len() == N && text.bytes().all(|byte| byte.is_ascii_alphanumeric()), "expected {N} letters or digits");
    Ok(text.to_uppercase())
}

fn describe_import(summary: ImportSummary) -> Output {
    Output::new(
        &summary,
        format!("{} rows new or changed, {} unchanged", summary.changed_count, summary.unchanged_count),
    )
}

pub fn import_chargers(books: &mut Bookkeeper, arguments: ChargersArguments, time: i64) -> anyhow::Result<Output> {
    // The names are checked against the database's copy of the roster.
    books.refresh_if_complete(time)?;
    Ok(describe_import(books.treasury.import_sites(&arguments.file)?))
}

pub fn run_command(treasury: &Treasury, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::SetPrice { price_minor_per_kwh, payout_minor_per_kwh, currency, decimal_places } => {
            let (currency, tariff) =
                (Currency { code: currency, decimal_places }, Tariff { price_minor_per_kwh, payout_minor_per_kwh });
            treasury.set_tariff(&currency, tariff)?;
            let [price, payout] =
                [price_minor_per_kwh, payout_minor_per_kwh].map(|minor| currency.format_amount(minor.into()));
            Output::new(&tariff, format!("A kWh costs {price}, and a charger's payee gets {payout}"))
        }
        Command::ImportMembers { file } => describe_import(treasury.import_members(&file)?),
        Command::ImportPayments { file } => describe_import(treasury.import_payments(&file, get_unix_time())?),
        Command::MakeGood { account, amount_wh, correction: Correction { reference, reason } } => {
            treasury.make_good(&account.member, amount_wh, (reference.trim(), &reason), get_unix_time())?;
            let text = format!("Recorded {} for {}, to be collected", format_kwh(amount_wh), account.member);
            Output::new(&json!({ "amount_wh": amount_wh }), text)
        }
        Command::CorrectPayout { charger, amount_minor, correction: Correction { reference, reason } } => {
            treasury.correct_payout(&charger, amount_minor, (reference.trim(), &reason))?;
            Output::new(&json!({ "amount_minor": amount_minor }), format!("Recorded the correction for {charger}"))
        }
    })
}
