//! What the treasurer enters in the books: prices, corrections, reversals, payouts and the close of a period.

use anyhow::{Context, ensure};
use cowbridge_office_service::money::{
    ChargeBack, ClosePeriod, CorrectPayout, MakeGood, MakeGoodAll, MarkPaid, RefundAccount, RefundPayment,
    ReleasePayout, SetOrganization, VoidPayment,
};
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_treasury::{Correction, MakeGoodOutcome, Organization, Reversal};
use serde_json::json;

use super::Client;
use super::account::MemberArgument;
use super::output::{Output, format_energy};
use super::report::describe_reconciliation;
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set the name, address and VAT number on statements
    SetOrganization {
        #[arg(long)]
        name: String,
        #[arg(long)]
        address: String,
        #[arg(long)]
        vat_number: Option<String>,
    },
    /// Cancel an uncollected payment that was recorded in error. A corrected row may reuse its reference
    VoidPayment(PaymentArgument),
    /// Book the bank's reversal of a payment. Collected credit becomes a debt, which the next payments repay
    ChargeBack(PaymentArgument),
    /// Cancel an uncollected payment, and make it payable to its member
    RefundPayment(PaymentArgument),
    /// Make the credit of a closed account payable to its member, at the price at which it was bought
    Refund {
        #[command(flatten)]
        account: MemberArgument,
        /// Book it as the cooperative's income instead
        #[arg(long)]
        forfeit: bool,
    },
    /// Give a member energy at the cooperative's cost, such as credit that stays in doubt
    MakeGood {
        #[command(flatten)]
        account: MemberArgument,
        /// The energy to give
        #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
        amount_wh: u32,
        #[command(flatten)]
        correction: CorrectionOptions,
    },
    /// Return all credit in doubt at retired chargers and abandoned logs. Decide their late sales first
    MakeGoodAll {
        /// It appears on the members' statements
        #[arg(long)]
        reason: String,
    },
    /// Add to or subtract from a charger's payout in the open period
    CorrectPayout {
        /// The charger's name
        charger: String,
        /// The change in minor units, such as -250
        #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
        amount_minor: i32,
        #[command(flatten)]
        correction: CorrectionOptions,
    },
    /// Add what closed periods have withheld from a convicted charger to its payout in the open period
    ReleasePayout {
        /// The charger's name
        charger: String,
        /// Set it against the cooperative's losses instead
        #[arg(long)]
        forfeit: bool,
    },
    /// Book payouts and refunds as paid
    MarkPaid {
        /// IDs from `office payables`
        #[arg(required = true)]
        ids: Vec<i64>,
        /// The bank order that paid them
        #[arg(long)]
        reference: String,
    },
    /// Fix the open period for good, number its statements, and start the next one
    ClosePeriod {
        /// Close it although the office's latest updates are more than a week old
        #[arg(long)]
        allow_stale: bool,
    },
}

#[derive(clap::Args)]
pub struct PaymentArgument {
    /// The payment's reference, or its transaction_id if it has one
    reference: String,
}

#[derive(clap::Args)]
pub struct CorrectionOptions {
    /// A unique reference. Repeating it changes nothing
    #[arg(long)]
    reference: String,
    /// Why, for the books
    #[arg(long)]
    reason: String,
}

/// Parses a code of exactly `N` letters or digits into upper case.
pub fn parse_code<const N: usize>(text: &str) -> anyhow::Result<String> {
    ensure!(text.len() == N && text.bytes().all(|byte| byte.is_ascii_alphanumeric()), "expected {N} letters or digits");
    Ok(text.to_uppercase())
}

/// Returns basis points.
pub fn parse_percent(text: &str) -> anyhow::Result<u32> {
    let basis_points = text.trim_end_matches('%').parse::<f64>().ok().map(|percent| 100.0 * percent);
    let basis_points = basis_points.filter(|value| (0.0..=1e4).contains(value) && (value - value.round()).abs() < 1e-6);
    Ok(basis_points.context("expected 0 to 100, with at most two decimal places")?.round() as u32)
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    match command {
        Command::SetOrganization { name, address, vat_number } => {
            let organization = Organization { name, address, vat_number };
            client.call(SetOrganization { organization: organization.clone() })?;
            Ok(Output::new(&organization, format!("Statements are issued by {}", organization.name)))
        }
        Command::VoidPayment(PaymentArgument { reference }) => {
            let mut output =
                describe_reversal(client, "Voided", client.call(VoidPayment { reference: reference.clone() })?)?;
            output.json["reference"] = reference.into();
            Ok(output)
        }
        Command::ChargeBack(PaymentArgument { reference }) => {
            describe_reversal(client, "Charged back", client.call(ChargeBack { reference })?)
        }
        Command::RefundPayment(PaymentArgument { reference }) => {
            describe_reversal(client, "Payable", client.call(RefundPayment { reference })?)
        }
        Command::Refund { account: MemberArgument { member }, forfeit } => {
            let reversal = client.call(RefundAccount { member, is_forfeited: forfeit })?;
            describe_reversal(client, if forfeit { "Forfeited" } else { "Payable" }, reversal)
        }
        Command::MakeGood {
            account: MemberArgument { member },
            amount_wh,
            correction: CorrectionOptions { reference, reason },
        } => {
            let mut text = format!("Recorded {} for {member}, to be collected", format_kwh(amount_wh));
            let MakeGoodOutcome { cost_minor, compensated_wh } =
                client.call(MakeGood { member, amount_wh, correction: Correction { reference, reason } })?;
            if compensated_wh > 0 {
                text += &format!("\nOf that, {} compensate credit in doubt", format_kwh(compensated_wh.unsigned_abs()));
            }
            Ok(Output::new(
                &json!({ "amount_wh": amount_wh, "cost_minor": cost_minor, "compensated_wh": compensated_wh }),
                text,
            ))
        }
        Command::MakeGoodAll { reason } => {
            let summary = client.call(MakeGoodAll { reason })?;
            let [compensated, skipped] = [summary.compensated_wh, summary.skipped_wh].map(format_energy);
            let mut text = format!(
                "Recorded {compensated} kWh for {} accounts, to be collected. It costs {}",
                summary.driver_count,
                client.call(GetCurrency)?.format_amount(summary.cost_minor)
            );
            if summary.skipped_wh > 0 {
                text += &format!("\n{skipped} kWh stay in doubt, at convicted chargers or behind open late sales");
            }
            Ok(Output::new(&summary, text))
        }
        Command::CorrectPayout { charger, amount_minor, correction: CorrectionOptions { reference, reason } } => {
            let text = format!("Recorded the correction for {charger}");
            client.call(CorrectPayout { charger, amount_minor, correction: Correction { reference, reason } })?;
            Ok(Output::new(&json!({ "amount_minor": amount_minor }), text))
        }
        Command::ReleasePayout { charger, forfeit } => {
            let amount_minor = client.call(ReleasePayout { charger, is_forfeited: forfeit })?;
            describe_amount(client, if forfeit { "Forfeited" } else { "Released" }, amount_minor)
        }
        Command::MarkPaid { ids, reference } => {
            describe_amount(client, "Paid", client.call(MarkPaid { ids, reference })?)
        }
        Command::ClosePeriod { allow_stale } => Ok(describe_reconciliation(
            &client.call(ClosePeriod { allows_stale_ledger: allow_stale, expected_period: None })?,
        )),
    }
}

pub fn describe_amount(client: &Client, verb: &str, amount_minor: i64) -> anyhow::Result<Output> {
    let amount = client.call(GetCurrency)?.format_amount(amount_minor);
    Ok(Output::new(&json!({ "amount_minor": amount_minor }), format!("{verb} {amount}")))
}

fn describe_reversal(client: &Client, verb: &str, reversal: Reversal) -> anyhow::Result<Output> {
    let (name, energy) = (reversal.name.as_deref().unwrap_or("driver"), format_energy(reversal.amount_wh));
    let mut text = format!("Cancelled {energy} kWh of {name} ({}).", reversal.member);
    for (label, amount_minor) in [(verb, reversal.amount_minor), ("Owed by the member", reversal.debt_minor)] {
        if amount_minor != 0 {
            text += &format!(" {label}: {}.", client.call(GetCurrency)?.format_amount(amount_minor));
        }
    }
    Ok(Output::new(&reversal, text))
}
