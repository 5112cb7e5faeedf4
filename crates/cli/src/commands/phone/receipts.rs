//! `cowbridge phone receipts`.

use std::process::ExitCode;

use cowbridge_phone::{Phone, StoredReceipt};
use cowbridge_protocol::Receipt;
use cowbridge_sync::ReceiptStatus;
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use crate::units::{format_kwh, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the receipts as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let phone = directory.inspect_phone()?;
    let receipts = phone.list_receipts()?;
    if arguments.json {
        let describe_stored = |stored: &StoredReceipt| {
            let mut report = describe_receipt(&phone, &stored.receipt);
            (report["time"], report["status"]) = (stored.time.into(), format_status(stored.status).into());
            report
        };
        println!("{:#}", Value::from_iter(receipts.iter().map(describe_stored)));
    } else if receipts.is_empty() {
        println!("No receipts");
    } else {
        for StoredReceipt { receipt, time, status } in &receipts {
            println!("{}  {:8}  {}", format_time(*time), format_status(*status), format_receipt(&phone, receipt));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn format_status(status: ReceiptStatus) -> &'static str {
    match status {
        ReceiptStatus::Pending => "pending",
        ReceiptStatus::Final => "final",
        ReceiptStatus::Disputed => "disputed",
    }
}

pub fn format_receipt(phone: &Phone, Receipt { terms, .. }: &Receipt) -> String {
    let name = phone.get_directory().format_charger(terms.charger);
    let advance = match terms.advanced_wh {
        0 => String::new(),
        advanced_wh => format!(" ({} of it advanced, to be repaid from credit elsewhere)", format_kwh(advanced_wh)),
    };
    format!("{} at {name}, entry {}{advance}", format_kwh(terms.paid_wh), terms.sequence)
}

pub fn describe_receipt(phone: &Phone, Receipt { terms, .. }: &Receipt) -> Value {
    json!({
        "charger": phone.get_directory().format_charger(terms.charger),
        "sequence": terms.sequence,
        "entry_hash": hex::encode(terms.entry_hash),
        "driver": terms.driver,
        "paid_wh": terms.paid_wh,
        "advanced_wh": terms.advanced_wh,
    })
}
