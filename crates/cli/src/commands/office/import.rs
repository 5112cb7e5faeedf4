//! CSV imports.

use std::path::PathBuf;

use cowbridge_office_service::imports::{ImportChargers, ImportMembers, ImportPayments, InputFile};
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_treasury::ImportSummary;

use super::Client;
use super::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Import members' names, which never leave the office
    #[command(name = "import-members")]
    Members {
        /// A CSV file with the columns member_id and name
        file: PathBuf,
    },
    /// Import who is paid for each charger, and its address
    #[command(name = "import-chargers")]
    Chargers {
        /// A CSV file with the columns charger_id and payee. Charge detail records also need address, city, evse_id,
        /// connector_standard, connector_format and connector_power_type, and take postal_code
        file: PathBuf,
    },
    /// Import payments, once each. Phones get them through `collect`
    #[command(name = "import-payments")]
    Payments {
        /// A CSV file with the columns reference, member_id and amount, and optionally transaction_id, date, currency,
        /// direction and status. Any other column needs a mapping: see `office bank suggest-mapping`
        file: PathBuf,
    },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let summary = match command {
        Command::Members { file } => client.call(ImportMembers(InputFile::read(&file)?))?,
        Command::Chargers { file } => client.call(ImportChargers(InputFile::read(&file)?))?,
        Command::Payments { file } => client.call(ImportPayments(InputFile::read(&file)?))?,
    };
    describe_import(client, &summary)
}

pub fn describe_import(client: &Client, summary: &ImportSummary) -> anyhow::Result<Output> {
    let mut text = format!(
        "{} rows: {} new or changed, {} unchanged",
        summary.row_count, summary.changed_count, summary.unchanged_count
    );
    if let Some((total_minor, new_minor)) = summary.total_minor.zip(summary.new_minor) {
        let currency = client.call(GetCurrency)?;
        text += &format!(
            "\nTotal: {}, of that new: {}",
            currency.format_amount(total_minor),
            currency.format_amount(new_minor)
        );
    }
    for change in summary.host_changes.iter().filter(|change| change.earned_minor != 0) {
        let amount = client.call(GetCurrency)?.format_amount(change.earned_minor);
        text +=
            &format!("\n{} has a new host. {} gets the {amount} earned so far", change.charger, change.earnings_payee);
    }
    for change in &summary.host_changes {
        let (charger, former_payee) = (&change.charger, &change.former_payee);
        text += &match change.first_entry {
            Some(sequence) => format!("\nThe tenure of {former_payee} at {charger} ends before entry {sequence}"),
            None if change.earnings_payee == change.payee => continue,
            None => {
                format!("\nThe clock of {charger} ends the tenure of {former_payee}, unless you import first_entry")
            }
        };
    }
    for (charger, position) in &summary.positions {
        text += &format!("\n{charger} has a new position: {position}");
    }
    for payee in &summary.renamed_payees {
        text += &format!("\n{payee} is a corrected name, and keeps that host's own rate and VAT number");
    }
    for (payee, vat_number) in &summary.kept_vat_numbers {
        text += &format!("\n{payee} keeps the VAT number {vat_number}. To remove it, set vat_number to none");
    }
    if let count @ 1.. = summary.doubtful_count {
        text += &format!(
            "\nNot credited, because a bank file or an earlier list may have them too: {count}; see `office bank unmatched`"
        );
    }
    for (number, reason) in &summary.skipped_rows {
        text += &format!("\nRow {number} is skipped: {reason}");
    }
    if !summary.ignored_columns.is_empty() {
        text += &format!("\nIgnored columns: {}", summary.ignored_columns.join(", "));
    }
    Ok(Output::new(&summary, text))
}
