//! `cowbridge office replace-charger`.

use cowbridge_office_service::charger_replacement::{ACCEPTANCE_NOTICE, ChargerReplacement, ReplaceCharger};
use cowbridge_treasury::DEFAULT_WAITING_DAYS;
use serde_json::json;

use super::Client;
use super::machine::MachineArguments;
use super::output::{Output, format_energy};
use crate::units::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger of which somebody has seen that it cannot sell again. Silence is never a cause
    charger: String,
    #[command(flatten)]
    machine: MachineArguments,
    /// The successor's name; by default the old one with the next free number
    #[arg(long)]
    name: Option<String>,
    /// How long receipts that are still on phones have to become final, before the credit moves
    #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_WAITING_DAYS)]
    grace_days: u32,
}

pub fn run_command(
    client: &Client,
    Arguments { charger, machine, name, grace_days }: Arguments,
) -> anyhow::Result<Output> {
    let is_only_office = machine.only_office;
    let machine = machine.prepare_machine(client.is_dry_run)?;
    let command = ReplaceCharger {
        charger: charger.clone(),
        successor: name,
        request: machine.request.clone(),
        grace_days,
        is_only_office,
    };
    let ChargerReplacement { successor, retirement_time, notice, is_awaiting_acceptance, allowance_cap_wh, issued } =
        client.call(command)?;
    let mut output = match issued {
        Some(issued) => machine.deliver_answer(issued)?,
        None => Output::new(&json!({ "charger": successor }), format!("The successor would be {successor}")),
    };
    output.text += &match retirement_time.map(format_time) {
        Some(time) => {
            format!(
                "\n{charger} will be retired at {time} at the earliest. Its drivers' credit then moves to {successor}."
            )
        }
        None => format!("\n{charger} is out of service already. Credit that is still there moves to {successor}."),
    };
    if let Some(energy) = allowance_cap_wh.map(|cap_wh| format_energy(cap_wh.into())) {
        output.text += &format!("\n{successor} gets the same rescue allowance, with a cap of {energy} kWh.");
    }
    if is_awaiting_acceptance {
        output.text += &format!("\n{ACCEPTANCE_NOTICE}");
    }
    if let Some(notice) = &notice {
        if let Some(energy) = notice.credit_wh.map(format_energy) {
            output.text += &format!("\nMembers with credit there: {}, with {energy} kWh", notice.members.len());
        }
        output.text.extend(notice.format_dependency_warning().map(|warning| format!("\nWarning: {warning}")));
    }
    (output.json["retirement_time"], output.json["notice"]) = (json!(retirement_time), json!(notice));
    Ok(output)
}
