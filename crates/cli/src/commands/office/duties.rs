//! `cowbridge office retire` and `office run-duties`.

use anyhow::ensure;
use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::delivery::{DeliverPayments, Delivery};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::fleet::ListFleet;
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_treasury::DEFAULT_WAITING_DAYS;
use serde_json::json;

use super::Client;
use super::output::{Output, format_energy};
use crate::units::{format_kwh, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start or cancel the grace period before a charger is retired. Silence is never a cause
    Retire(RetireArguments),
    /// Sign the records that are due, and update the reports. `office serve` does this by itself
    RunDuties,
    /// Credit all uncollected payments now, with no request from the phones. The duties do so after a day
    DeliverPayments,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("cause").required(true))]
pub struct RetireArguments {
    /// The charger's name
    charger: String,
    /// Somebody has confirmed that the machine cannot sell again
    #[arg(long, group = "cause")]
    destroyed: bool,
    /// The machine or its keys are in other hands. The ledger key changes at once. This cannot be cancelled
    #[arg(long, group = "cause")]
    stolen: bool,
    /// The machine was switched off after the entry with this sequence number, which must become final first
    #[arg(long, group = "cause", value_name = "SEQUENCE")]
    last_entry: Option<u32>,
    /// Withdraw a retirement that has not been signed yet
    #[arg(long, group = "cause")]
    cancel: bool,
    /// How long receipts that are still on phones have to become final
    #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_WAITING_DAYS)]
    grace_days: u32,
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    match command {
        Command::Retire(arguments) => retire_charger(client, arguments),
        Command::RunDuties => run_duties(client),
        Command::DeliverPayments => {
            client.call(DeliverPayments).map(|delivery| Output::new(&delivery, describe_delivery(&delivery)))
        }
    }
}

fn retire_charger(client: &Client, arguments: RetireArguments) -> anyhow::Result<Output> {
    let name = &arguments.charger;
    if arguments.cancel {
        let cancellation = client.call(CancelRetirement { charger: name.clone() })?;
        let notice = cancellation.format_successor_notice().map_or_else(String::new, |notice| format!("\n{notice}"));
        let value = json!({ "due_time": null, "abandoned_successor": cancellation.abandoned_successor });
        return Ok(Output::new(&value, format!("Cancelled the retirement of {name}{notice}")));
    }
    let loss = if arguments.stolen { RetirementCause::Stolen } else { RetirementCause::Destroyed };
    let cause = arguments.last_entry.map_or(loss, RetirementCause::LastEntry);
    let notice = client.call(ScheduleRetirement { charger: name.clone(), cause, grace_days: arguments.grace_days })?;
    let mut text = format!(
        "{name} will be retired after {}, and drivers' {} there will then be replaced. Sales that are not final by \
         then wait for you in `office late-sales`.",
        format_time(notice.due_time),
        notice.credit_wh.map_or("credit".into(), |credit_wh| format!("{} kWh", format_energy(credit_wh)))
    );
    text += &match notice.credit_wh {
        Some(_) => format!("\nMembers with credit there: {}", notice.members.len()),
        None => "\nThe credit there is unknown, because the office lacks final entries".into(),
    };
    if arguments.stolen {
        text += match client.call(ListFleet)?.ledger_key {
            Some(_) => {
                "\nThe ledger key has changed. Let a phone sync with the office; `office fleet` shows its progress"
            }
            None => "\nWarning: the ledger key changes only after `office activate-format`",
        };
    }
    if let count @ 1.. = notice.missing_entry_count {
        text += &format!("\nWarning: the office lacks {count} of its entries, and retires it only once they are final");
    }
    text.extend(notice.format_dependency_warning().map(|warning| format!("\nWarning: {warning}")));
    Ok(Output::new(&notice, text))
}

fn run_duties(client: &Client) -> anyhow::Result<Output> {
    let duties = client.call(RunDuties)?;
    let failures =
        Vec::from_iter(duties.failures.iter().map(|failure| format!("{}: {}", failure.duty, failure.message)));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    let replaced_wh: u64 = duties.replacements.iter().map(|replacement| replacement.amount_wh).sum();
    let mut lines = Vec::from_iter(duties.retired_chargers.iter().map(|name| format!("Retired {name}")));
    lines.push(format!("Signed {} replacement grants for {}", duties.replacements.len(), format_kwh(replaced_wh)));
    lines.extend((duties.delivery.payment_count > 0).then(|| describe_delivery(&duties.delivery)));
    lines.extend(duties.has_changed_ledger_key.then(|| "Changed the ledger key".into()));
    lines.extend(duties.published_plans.iter().map(|plan| format!("Published new validators for {}", plan.valley)));
    let format_warning = |valley| format!("Warning: the validators of {valley} have lost half of their slack");
    lines.extend(duties.weakened_valleys.iter().map(format_warning));
    Ok(Output::new(&duties, lines.join("\n")))
}

fn describe_delivery(delivery: &Delivery) -> String {
    let failures = String::from_iter(delivery.failures.iter().map(|message| format!("\n{message}")));
    format!(
        "Credited {} from {} uncollected payments{failures}",
        format_kwh(delivery.amount_wh),
        delivery.payment_count
    )
}
