//! Bank files in, payment files out, and unmatched payments.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_office_service::bank::{
    CheckBankBalance, CreatePaymentFile, GetPaymentFile, ImportBankAccounts, ImportBankFile, ListPaymentFiles,
    ListPaymentInstructions, ListTransfers, ListUnmatchedTransactions, PlanTransfers, SaveBankMapping, SetBankAccount,
    SuggestBankMapping,
};
use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::lookup::SearchPayments;
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_runtime::write_output_file;
use cowbridge_treasury::banking::{
    AccountHolder, BankAccount, BankTransactionRow, PaymentFile, PlannedTransfer, Transfer,
};
use cowbridge_treasury::{Paged, format_decimal};
use jiff::civil::Date;
use serde::Serialize;

use super::Client;
use super::output::{Output, Table};
use super::report::CsvOption;

const MAPPING_ADVICE: &str = "\
# These are guesses from the file's words. Check each one. A bank's mapping needs date_column and amount_column.
# A value is booked, debit, batch (several payers), skipped (no money has moved), or undecided (the file waits).
# Move a column to ignored_columns only if it never says whether money has moved.
# To confirm: cowbridge office bank save-mapping";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Import a camt, pain.002, CSV or ZIP file, and credit the payments that match a member
    Import {
        file: PathBuf,
        /// The saved mapping for a CSV file, if there are several
        #[arg(long, value_name = "NAME")]
        mapping: Option<String>,
    },
    /// Print a suggested mapping for a bank's CSV export or a payment list, to check and then save
    SuggestMapping {
        file: PathBuf,
        /// The saved mapping to extend, if there are several
        #[arg(long, value_name = "NAME")]
        mapping: Option<String>,
        /// The file's encoding, such as windows-1252 [default: UTF-8]
        #[arg(long, value_name = "LABEL")]
        encoding: Option<String>,
    },
    /// Confirm the mapping of a bank's CSV export or a payment list
    SaveMapping {
        name: String,
        /// A TOML file, as suggest-mapping prints it. docs/reference/bank-mappings.md has the keys
        file: PathBuf,
    },
    /// List the transactions that wait for a clerk
    Unmatched(TableArguments),
    /// List transactions in any state, newest first
    Transactions {
        /// An ID, reference, IBAN or member ID
        text: Option<String>,
        #[command(flatten)]
        table: TableArguments,
    },
    #[command(flatten)]
    Decision(super::bank_decisions::Command),
    /// Compare the imported transactions with the balances of the bank's statements
    Balance,
    /// Set the bank account of the cooperative, or of a member or payee
    SetAccount(AccountArguments),
    /// Import bank accounts
    ImportAccounts {
        /// A CSV file with the columns iban and either member_id or payee, and optionally town and country
        file: PathBuf,
    },
    /// List each member's structured payment reference
    References(CsvOption),
    /// List what is owed, per payee
    Transfers(CsvOption),
    /// Write a pain.001 file with all payouts and refunds that are owed
    Pay {
        output: PathBuf,
        /// When the bank should pay [default: today]
        #[arg(long, value_name = "YYYY-MM-DD")]
        execution_date: Option<Date>,
    },
    /// List payment files
    Files(TableArguments),
    /// List the transfers of a payment file, with their states
    File {
        file_id: String,
        #[command(flatten)]
        csv: CsvOption,
    },
    /// Write a payment file again
    ExportFile { file_id: String, output: PathBuf },
}

#[derive(clap::Args)]
pub struct PageArguments {
    /// Each page has 50 rows
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    page: u32,
}

impl PageArguments {
    pub fn get_page_index(&self) -> u32 {
        self.page - 1
    }

    pub fn format_page(&self, table: &Table, has_more: bool) -> String {
        table.format_text() + &if has_more { format!("\nMore rows: --page {}", self.page + 1) } else { String::new() }
    }
}

#[derive(clap::Args)]
pub struct TableArguments {
    #[command(flatten)]
    page: PageArguments,
    #[command(flatten)]
    csv: CsvOption,
}

impl TableArguments {
    /// Prints the selected page. A CSV file gets the rows of all pages.
    fn emit_pages<T: Serialize>(
        &self,
        columns: &'static [&'static str],
        load_page: impl Fn(u32) -> anyhow::Result<Paged<T>>,
        format_row: impl Fn(&T) -> Vec<String>,
    ) -> anyhow::Result<Output> {
        if self.csv.is_requested() {
            let mut rows = Vec::new();
            for page_index in 0.. {
                let page = load_page(page_index)?;
                rows.extend(page.rows.iter().map(&format_row));
                if !page.has_more {
                    break;
                }
            }
            self.csv.emit_table(&Table { columns, rows })?;
        }
        let page = load_page(self.page.get_page_index())?;
        let table = Table { columns, rows: page.rows.iter().map(format_row).collect() };
        Ok(Output::new(&page, self.page.format_page(&table, page.has_more)))
    }
}

#[derive(clap::Args)]
pub struct AccountArguments {
    iban: String,
    #[arg(long, group = "holder")]
    member: Option<String>,
    #[arg(long, group = "holder")]
    payee: Option<String>,
    /// The IBAN is the cooperative's Swiss QR-IBAN
    #[arg(long, group = "holder")]
    qr: bool,
    /// The holder's town
    #[arg(long)]
    town: Option<String>,
    /// The country of that town, such as DE [default: the cooperative's]
    #[arg(long)]
    country: Option<String>,
    /// The BIC of the cooperative's bank
    #[arg(long, conflicts_with = "holder")]
    bic: Option<String>,
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Import { file, mapping } => import_file(client, &file, mapping)?,
        Command::SuggestMapping { file, mapping, encoding } => {
            let request = SuggestBankMapping { file: InputFile::read(&file)?, mapping, encoding };
            let suggestion = client.call(request)?;
            let name = suggestion.name.as_deref().unwrap_or("NAME").escape_debug();
            let text = format!("{MAPPING_ADVICE} {name} FILE\n\n{}", toml::to_string(&suggestion.mapping)?);
            Output::new(&suggestion, text.trim_end().into())
        }
        Command::SaveMapping { name, file } => {
            let mapping = toml::from_slice(&InputFile::read(&file)?.bytes)
                .with_context(|| format!("cannot parse {}", file.display()))?;
            client.call(SaveBankMapping { name: name.clone(), mapping })?;
            Output::new(&name, format!("Saved the mapping {name}"))
        }
        Command::Unmatched(table) => {
            describe_transactions(client, |page_index| client.call(ListUnmatchedTransactions { page_index }), &table)?
        }
        Command::Transactions { text, table } => {
            let text = text.unwrap_or_default();
            let load_page = |page_index| Ok(client.call(SearchPayments { text: text.clone(), page_index })?.0);
            describe_transactions(client, load_page, &table)?
        }
        Command::Decision(command) => super::bank_decisions::run_command(client, command)?,
        Command::Balance => describe_balance(client)?,
        Command::File { file_id, csv } => describe_payment_file(client, file_id, &csv)?,
        Command::SetAccount(AccountArguments { iban, member, payee, qr, town, country, bic }) => {
            let cooperative = if qr { AccountHolder::CooperativeQr } else { AccountHolder::Cooperative };
            let holder = member.map(AccountHolder::Member).or(payee.map(AccountHolder::Host)).unwrap_or(cooperative);
            client
                .call(SetBankAccount { holder: holder.clone(), account: BankAccount { iban, town, country, bic } })?;
            Output::new(&holder, "Saved the bank account".into())
        }
        Command::ImportAccounts { file } => {
            super::import::describe_import(client, &client.call(ImportBankAccounts(InputFile::read(&file)?))?)?
        }
        Command::References(csv) => {
            let members = client.call(ListPaymentInstructions)?;
            let rows =
                members.iter().map(|(member_id, instructions)| vec![member_id.clone(), instructions.reference.clone()]);
            Output::new(
                &members,
                csv.emit_table(&Table { columns: &["member_id", "reference"], rows: rows.collect() })?,
            )
        }
        Command::Transfers(csv) => list_transfers(client, &csv)?,
        Command::Pay { output, execution_date } => create_payment_file(client, &output, execution_date)?,
        Command::Files(arguments) => {
            let currency = client.call(GetCurrency)?;
            let format_row = |file: &PaymentFile| {
                vec![
                    file.file_id.clone(),
                    file.transfer_count.to_string(),
                    currency.format_amount(file.total_minor),
                    file.describe_states(),
                ]
            };
            let load_page = |page_index| client.call(ListPaymentFiles { page_index });
            arguments.emit_pages(&["file_id", "transfers", "total", "states"], load_page, format_row)?
        }
        Command::ExportFile { file_id, output } => {
            write_payment_file(client, &file_id, &output)?;
            Output::new(&output, format!("Wrote {}", output.display()))
        }
    })
}

fn import_file(client: &Client, path: &Path, mapping: Option<String>) -> anyhow::Result<Output> {
    let summary = client.call(ImportBankFile { file: InputFile::read(path)?, mapping })?;
    let rows = summary.list_subtotals().map(|(name, subtotal)| {
        vec![
            name.into(),
            subtotal.count.to_string(),
            format_decimal(subtotal.amount_minor, summary.currency.decimal_places),
        ]
    });
    let mut text = Table { columns: &["", "transactions", "amount"], rows: rows.into() }.format_text();
    if !summary.ignored_columns.is_empty() {
        write!(text, "\nIgnored columns: {}", summary.ignored_columns.join(", "))?;
    }
    summary.warnings.iter().try_for_each(|warning| write!(text, "\nWarning: {warning}"))?;
    Ok(Output::new(&summary, text))
}

fn describe_balance(client: &Client) -> anyhow::Result<Output> {
    let balance = client.call(CheckBankBalance)?.context("no statement with balances has been imported")?;
    let mut text = match balance.date.as_ref().zip(balance.closing_minor) {
        Some((date, closing_minor)) => {
            format!("Balance on {date}: {}", client.call(GetCurrency)?.format_amount(closing_minor))
        }
        None => "No statement with balances has been imported".into(),
    };
    balance.differences.iter().try_for_each(|difference| write!(text, "\nDifference: {difference}"))?;
    if balance.differences.is_empty() {
        text += "\nThe imported transactions agree with every balance";
    }
    Ok(Output::new(&balance, text))
}

fn describe_payment_file(client: &Client, file_id: String, csv: &CsvOption) -> anyhow::Result<Output> {
    let (transfers, currency) = (client.call(ListTransfers { order_id: file_id.clone() })?, client.call(GetCurrency)?);
    anyhow::ensure!(!transfers.is_empty(), "no payment file has file_id={file_id}");
    let format_row = |Transfer { end_to_end_id, name, iban, amount_minor, state, reason, .. }| {
        let amount = format_decimal(amount_minor, currency.decimal_places);
        vec![end_to_end_id, name, iban, amount, <&str>::from(state).into(), reason.unwrap_or_default()]
    };
    let (columns, rows) =
        (&["id", "payee", "iban", "amount", "state", "reason"], transfers.iter().cloned().map(format_row));
    Ok(Output::new(&transfers, csv.emit_table(&Table { columns, rows: rows.collect() })?))
}

fn describe_transactions(
    client: &Client,
    load_page: impl Fn(u32) -> anyhow::Result<Paged<BankTransactionRow>>,
    arguments: &TableArguments,
) -> anyhow::Result<Output> {
    let currency = client.call(GetCurrency)?;
    let format_row =
        |BankTransactionRow { id, amount_minor, name, reference, text, state, member_id, note, .. }| {
            let (amount, state) = (format_decimal(amount_minor, currency.decimal_places), <&str>::from(state).into());
            vec![id, amount, name, reference, text, state, member_id.unwrap_or_default(), note.unwrap_or_default()]
        };
    let columns = &["id", "amount", "payer", "reference", "text", "state", "member", "reason"];
    arguments.emit_pages(columns, load_page, |row| format_row(row.clone()))
}

fn list_transfers(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (transfers, currency) = (client.call(PlanTransfers)?, client.call(GetCurrency)?);
    let format_row = |transfer: &PlannedTransfer| {
        let PlannedTransfer { destination, account, amount_minor, text, .. } = transfer;
        let iban = account.as_ref().map_or("missing", |account| &account.iban);
        vec![
            destination.name.clone(),
            iban.into(),
            format_decimal(*amount_minor, currency.decimal_places),
            text.clone(),
            transfer.find_problem().unwrap_or_default(),
        ]
    };
    let table = Table {
        columns: &["payee", "iban", "amount", "text", "problem"],
        rows: transfers.iter().map(format_row).collect(),
    };
    Ok(Output::new(&transfers, csv.emit_table(&table)?))
}

fn create_payment_file(client: &Client, output: &Path, execution_date: Option<Date>) -> anyhow::Result<Output> {
    anyhow::ensure!(
        !output.exists(),
        "{} exists, and may be a payment file that has not been submitted",
        output.display()
    );
    let transfers = client.call(PlanTransfers)?;
    let file = client.call(CreatePaymentFile { execution_date })?;
    if !client.is_dry_run {
        write_payment_file(client, &file.file_id, output).with_context(|| {
            format!("the file is stored; get the file with `office bank export-file {}`", file.file_id)
        })?;
    }
    let total = client.call(GetCurrency)?.format_amount(file.total_minor);
    let mut text = format!("{}: {} transfers, {total} in total", file.file_id, file.transfer_count);
    for transfer in &transfers {
        if let Some(problem) = transfer.find_problem() {
            let label = if transfer.is_payable() { "Warning" } else { "Not included" };
            write!(text, "\n{label}: {}: {problem}", transfer.destination.name)?;
        }
    }
    Ok(Output::new(&file, text))
}

fn write_payment_file(client: &Client, file_id: &str, output: &Path) -> anyhow::Result<()> {
    let contents = client.call(GetPaymentFile { file_id: file_id.into() })?;
    Ok(write_output_file(output, |file| file.write_all(contents.as_bytes()))?)
}
