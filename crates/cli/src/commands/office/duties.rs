//! `cowbridge office retire` and `office run-duties`.

use cowbridge_treasury::{Bookkeeper, DEFAULT_WAITING_DAYS, RetirementCause};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::output::{Output, format_energy};
use crate::units::{format_kwh, format_time};

#[derive(Deserialize, Serialize, clap::Args)]
#[command(group = clap::ArgGroup::new("cause").required(true))]
pub struct RetireArguments {
    /// The charger's name
    charger: String,
    /// Somebody has confirmed that the machine cannot sell again
    #[arg(long, group = "cause")]
    destroyed: bool,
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

pub fn retire_charger(books: &mut Bookkeeper, arguments: RetireArguments, time: i64) -> anyhow::Result<Output> {
    let name = &arguments.charger;
    if arguments.cancel {
        books.cancel_retirement(name)?;
        return Ok(Output::new(&json!({ "due_time": null }), format!("Cancelled the retirement of {name}")));
    }
    let cause = arguments.last_entry.map_or(RetirementCause::Destroyed, RetirementCause::LastEntry);
    let notice = books.schedule_retirement(name, cause, arguments.grace_days, time)?;
    let text = format!(
        "{name} will be retired after {}, and drivers' {} kWh there will then be replaced. Sales that are not final by \
         then are the cooperative's loss, up to that amount.",
        format_time(notice.due_time),
        format_energy(notice.credit_wh)
    );
    Ok(Output::new(&notice, text))
}

pub fn run_duties(books: &mut Bookkeeper, time: i64) -> anyhow::Result<Output> {
    let duties = books.run_duties(time)?;
    let replaced_wh: u64 = duties.replacements.iter().map(|replacement| replacement.amount_wh).sum();
    let mut lines = Vec::from_iter(duties.retired_chargers.iter().map(|name| format!("Retired {name}")));
    lines.push(format!("Signed {} replacement grants for {}", duties.replacements.len(), format_kwh(replaced_wh)));
    Ok(Output::new(&duties, lines.join("\n")))
}
