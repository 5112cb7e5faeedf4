//! Bank files in, payment files out, and unmatched payments.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_office_service::bank::{
    AssignTransaction, CreatePaymentFile, DismissTransaction, GetPaymentFile, ImportBankAccounts, ImportBankFile,
    ListPaymentFiles, ListPaymentInstructions, ListUnmatchedTransactions, PlanTransfers, ReturnTransaction,
    SaveBankMapping, SetBankAccount,
};
use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_runtime::write_atomically;
use cowbridge_treasury::banking::{AccountHolder, BankAccount, BankTransactionRow, PaymentFile, PlannedTransfer};
use cowbridge_treasury::format_decimal;
use jiff::civil::Date;

use super::Client;
use super::output::{Output, Table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Import a camt.053, camt.054 or CSV file, and credit the payments that match a member
    Import {
        file: PathBuf,
        /// The saved mapping for a CSV file, if there are several
        #[arg(long, value_name = "NAME")]
        mapping: Option<String>,
    },
    /// Save the column mapping of a bank's CSV export
    SaveMapping {
        name: String,
        /// A TOML file with date_column, amount_column and the optional keys in docs/bank.md
        file: PathBuf,
    },
    /// List the transactions that wait for a clerk
    Unmatched(PageArguments),
    /// Credit an unmatched payment to a member, move an uncollected one, or charge a reversal back
    Assign {
        id: String,
        member: String,
        /// Also match later payments from the same bank account to this member
        #[arg(long)]
        remember_payer: bool,
    },
    /// Send an unmatched payment back with the next payment file
    Return { id: String },
    /// Mark an unmatched transaction as no member's money
    Dismiss {
        id: String,
        #[arg(long)]
        reason: String,
    },
    /// Set the bank account of the cooperative, or of a member or payee
    SetAccount(AccountArguments),
    /// Import bank accounts
    ImportAccounts {
        /// A CSV file with the columns iban and either member_id or payee, and optionally town
        file: PathBuf,
    },
    /// List each member's structured payment reference
    References,
    /// List what is owed, per payee
    Transfers,
    /// Write a pain.001 file with all payouts and refunds that are owed, and mark them as paid
    Pay {
        output: PathBuf,
        /// When the bank should pay [default: today]
        #[arg(long, value_name = "YYYY-MM-DD")]
        execution_date: Option<Date>,
    },
    /// List payment files
    Files(PageArguments),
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
    /// The BIC of the cooperative's bank
    #[arg(long, conflicts_with = "holder")]
    bic: Option<String>,
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let describe_transaction =
        |row: BankTransactionRow| Output::new(&row, format!("{}: {}", row.id, <&str>::from(row.state)));
    Ok(match command {
        Command::Import { file, mapping } => import_file(client, &file, mapping)?,
        Command::SaveMapping { name, file } => {
            let mapping = toml::from_slice(&InputFile::read(&file)?.bytes)
                .with_context(|| format!("cannot parse {}", file.display()))?;
            client.call(SaveBankMapping { name: name.clone(), mapping })?;
            Output::new(&name, format!("Saved the mapping {name}"))
        }
        Command::Unmatched(page) => list_unmatched(client, &page)?,
        Command::Assign { id, member, remember_payer } => {
            describe_transaction(client.call(AssignTransaction { id, member, remembers_payer: remember_payer })?)
        }
        Command::Return { id } => describe_transaction(client.call(ReturnTransaction { id })?),
        Command::Dismiss { id, reason } => describe_transaction(client.call(DismissTransaction { id, reason })?),
        Command::SetAccount(AccountArguments { iban, member, payee, qr, town, bic }) => {
            let cooperative = if qr { AccountHolder::CooperativeQr } else { AccountHolder::Cooperative };
            let holder = member.map(AccountHolder::Member).or(payee.map(AccountHolder::Host)).unwrap_or(cooperative);
            client.call(SetBankAccount { holder: holder.clone(), account: BankAccount { iban, town, bic } })?;
            Output::new(&holder, "Saved the bank account".into())
        }
        Command::ImportAccounts { file } => {
            super::import::describe_import(client, &client.call(ImportBankAccounts(InputFile::read(&file)?))?)?
        }
        Command::References => {
            let members = client.call(ListPaymentInstructions)?;
            let rows =
                members.iter().map(|(member_id, instructions)| vec![member_id.clone(), instructions.reference.clone()]);
            Output::new(&members, Table { columns: &["member_id", "reference"], rows: rows.collect() }.format_text())
        }
        Command::Transfers => list_transfers(client)?,
        Command::Pay { output, execution_date } => create_payment_file(client, &output, execution_date)?,
        Command::Files(page) => {
            let (files, currency) =
                (client.call(ListPaymentFiles { page_index: page.get_page_index() })?, client.call(GetCurrency)?);
            let format_row = |file: &PaymentFile| {
                vec![file.file_id.clone(), file.transfer_count.to_string(), currency.format_amount(file.total_minor)]
            };
            let table = Table {
                columns: &["file_id", "transfers", "total"],
                rows: files.rows.iter().map(format_row).collect(),
            };
            Output::new(&files, page.format_page(&table, files.has_more))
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

fn list_unmatched(client: &Client, page: &PageArguments) -> anyhow::Result<Output> {
    let (transactions, currency) =
        (client.call(ListUnmatchedTransactions { page_index: page.get_page_index() })?, client.call(GetCurrency)?);
    let format_row = |BankTransactionRow { id, amount_minor, name, reference, text, note, .. }| {
        vec![id, format_decimal(amount_minor, currency.decimal_places), name, reference, text, note.unwrap_or_default()]
    };
    let columns = &["id", "amount", "payer", "reference", "text", "reason"];
    let table = Table { columns, rows: transactions.rows.iter().cloned().map(format_row).collect() };
    Ok(Output::new(&transactions, page.format_page(&table, transactions.has_more)))
}

fn list_transfers(client: &Client) -> anyhow::Result<Output> {
    let (transfers, currency) = (client.call(PlanTransfers)?, client.call(GetCurrency)?);
    let format_row = |PlannedTransfer { destination, account, amount_minor, text, .. }: &PlannedTransfer| {
        let iban = account.as_ref().map_or("missing", |account| &account.iban);
        vec![
            destination.name.clone(),
            iban.into(),
            format_decimal(*amount_minor, currency.decimal_places),
            text.clone(),
        ]
    };
    let table =
        Table { columns: &["payee", "iban", "amount", "text"], rows: transfers.iter().map(format_row).collect() };
    Ok(Output::new(&transfers, table.format_text()))
}

fn create_payment_file(client: &Client, output: &Path, execution_date: Option<Date>) -> anyhow::Result<Output> {
    anyhow::ensure!(
        !output.exists(),
        "{} exists, and may be a payment file that has not been submitted",
        output.display()
    );
    let file = client.call(CreatePaymentFile { execution_date, expected_total_minor: None })?;
    if !client.is_dry_run {
        write_payment_file(client, &file.file_id, output).with_context(|| {
            format!("the transfers are marked as paid; get the file with `office bank export-file {}`", file.file_id)
        })?;
    }
    let total = client.call(GetCurrency)?.format_amount(file.total_minor);
    let mut text = format!("{}: {} transfers, {total} in total", file.file_id, file.transfer_count);
    for transfer in client.call(PlanTransfers)?.iter().filter(|transfer| transfer.account.is_none()) {
        write!(text, "\nNot included, because it has no bank account: {}", transfer.destination.name)?;
    }
    Ok(Output::new(&file, text))
}

fn write_payment_file(client: &Client, file_id: &str, output: &Path) -> anyhow::Result<()> {
    let contents = client.call(GetPaymentFile { file_id: file_id.into() })?;
    Ok(write_atomically(output, |file| file.write_all(contents.as_bytes()))?)
}
