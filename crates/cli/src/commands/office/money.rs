//! What the treasurer enters in the books: prices, corrections and the close of a period.

use anyhow::ensure;
use clap::builder::NonEmptyStringValueParser;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout, MakeGood, SetPrice, VoidPayment};
use cowbridge_treasury::{Currency, Tariff};
use serde_json::json;

use super::Client;
use super::account::MemberArgument;
use super::output::Output;
use super::report::describe_reconciliation;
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
    /// Cancel an imported payment that has not been collected
    VoidPayment {
        /// The payment's reference
        reference: String,
    },
    /// Fix the figures of the open period for good, and start the next one
    ClosePeriod,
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

/// Parses a code of exactly `N` letters or digits into upper case.
pub fn parse_code<const N: usize>(text: &str) -> anyhow::Result<String> {
    ensure!(text.len() == N && text.bytes().all(|byte| byte.is_ascii_alphanumeric()), "expected {N} letters or digits");
    Ok(text.to_uppercase())
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::SetPrice { price_minor_per_kwh, payout_minor_per_kwh, currency, decimal_places } => {
            let (currency, tariff) =
                (Currency { code: currency, decimal_places }, Tariff { price_minor_per_kwh, payout_minor_per_kwh });
            client.call(SetPrice { currency: currency.clone(), tariff })?;
            let [price, payout] =
                [price_minor_per_kwh, payout_minor_per_kwh].map(|minor| currency.format_amount(minor.into()));
            Output::new(&tariff, format!("A kWh costs {price}, and a charger's payee gets {payout}"))
        }
        Command::VoidPayment { reference } => {
            client.call(VoidPayment { reference: reference.clone() })?;
            Output::new(&json!({ "reference": reference }), format!("Voided payment {reference}"))
        }
        Command::ClosePeriod => describe_reconciliation(&client.call(ClosePeriod::default())?),
        Command::MakeGood { account, amount_wh, correction: Correction { reference, reason } } => {
            client.call(MakeGood { member: account.member.clone(), amount_wh, reference, reason })?;
            let text = format!("Recorded {} for {}, to be collected", format_kwh(amount_wh), account.member);
            Output::new(&json!({ "amount_wh": amount_wh }), text)
        }
        Command::CorrectPayout { charger, amount_minor, correction: Correction { reference, reason } } => {
            client.call(CorrectPayout { charger: charger.clone(), amount_minor, reference, reason })?;
            Output::new(&json!({ "amount_minor": amount_minor }), format!("Recorded the correction for {charger}"))
        }
    })
}
