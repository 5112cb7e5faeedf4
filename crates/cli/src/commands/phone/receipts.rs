//! `cowbridge phone receipts`.

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_phone::{Delivery, Phone, StoredReceipt};
use cowbridge_protocol::{Rate, Receipt};
use cowbridge_sync::ReceiptStatus;
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use super::price::{compute_amount_minor, format_priced_energy};
use crate::commands::meter_values::export_meter_values;
use crate::units::{format_kwh, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// Write the readings that meters have signed, as XML for transparency software, instead of listing the receipts
    #[arg(long, value_name = "FILE")]
    meter_values: Option<PathBuf>,
    /// Print the receipts as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let phone = directory.inspect_phone()?;
    if let Some(path) = &arguments.meter_values {
        return export_meter_values(phone.list_meter_values()?, path, arguments.json).map(|()| ExitCode::SUCCESS);
    }
    let receipts = phone.list_receipts()?;
    if arguments.json {
        let describe_stored = |stored: &StoredReceipt| {
            let mut report = describe_receipt(&phone, &stored.receipt, stored.rate);
            (report["time"], report["status"]) = (stored.time.into(), format_status(stored.status).into());
            report["delivered_wh"] = stored.delivery.map(|delivery| delivery.delivered_wh).into();
            report["returned_wh"] = stored.delivery.map(|delivery| delivery.returned_wh).into();
            if let Some((rate, Delivery { delivered_wh, .. })) = stored.rate.zip(stored.delivery) {
                report["energy_wh"] = rate.compute_energy_wh(delivered_wh).into();
                report["amount_minor"] = compute_amount_minor(rate, delivered_wh).into();
            }
            report
        };
        println!("{:#}", Value::from_iter(receipts.iter().map(describe_stored)));
    } else if receipts.is_empty() {
        println!("No receipts");
    } else {
        for StoredReceipt { receipt, time, status, delivery, rate, .. } in &receipts {
            let delivery =
                delivery.map_or("delivery not reported yet".into(), |Delivery { delivered_wh, returned_wh }| {
                    let unit = if rate.is_some() { " of credit" } else { "" };
                    let delivered = format_priced_energy(&phone, *rate, delivered_wh);
                    format!("{delivered} delivered, {}{unit} returned", format_kwh(returned_wh))
                });
            println!(
                "{}  {:8}  {}: {delivery}",
                format_time(*time),
                format_status(*status),
                format_receipt(&phone, receipt, *rate)
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn format_status(status: ReceiptStatus) -> &'static str {
    match status {
        ReceiptStatus::Pending => "pending",
        ReceiptStatus::Final => "final",
        ReceiptStatus::Disputed => "disputed",
        ReceiptStatus::Late => "late",
    }
}

pub fn format_receipt(phone: &Phone, Receipt { terms, .. }: &Receipt, rate: Option<Rate>) -> String {
    let name = phone.get_directory().format_charger(terms.charger);
    let advance = match terms.advanced_wh {
        0 => String::new(),
        advanced_wh => format!(" ({} of it advanced)", format_kwh(advanced_wh)),
    };
    format!("{} at {name}, entry {}{advance}", format_priced_energy(phone, rate, terms.paid_wh), terms.sequence)
}

pub fn describe_receipt(phone: &Phone, Receipt { terms, .. }: &Receipt, rate: Option<Rate>) -> Value {
    let mut report = json!({
        "charger": phone.get_directory().format_charger(terms.charger),
        "sequence": terms.sequence,
        "entry_hash": hex::encode(terms.entry_hash),
        "driver": terms.driver,
        "paid_wh": terms.paid_wh,
        "advanced_wh": terms.advanced_wh,
    });
    if let Some(rate) = rate {
        (report["rate"], report["limit_wh"]) = (json!(rate), rate.compute_energy_wh(terms.paid_wh).into());
    }
    report
}
