//! Bank files in, payment files out, and the lists of transactions and transfers.

use anyhow::ensure;
pub use cowbridge_bank::{CsvMapping, MappingSuggestion, ValueClass};
use cowbridge_office::{Alarm, AlarmKind};
use cowbridge_treasury::banking::{
    AccountHolder, BankAccount, BankAccounts, BankBalance, BankBalances, BankImportRow, BankImportSummary,
    BankImporter, BankTransactionRow, BankTransactions, CsvMappings, PaymentFile, PaymentFiles, PaymentInstructions,
    PlannedTransfer, Transfer, Transfers,
};
use cowbridge_treasury::{ImportSummary, LostTransfers, Paged, Searcher, Treasury};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::imports::InputFile;
use crate::{Command, Context, Query};

const MAX_IMPORT_COUNT: u32 = 10;

pub(crate) fn list_payment_alarms(treasury: &Treasury) -> anyhow::Result<Vec<Alarm>> {
    let payments = Transfers::new(treasury).list_repeated_payments()?.into_iter();
    Ok(Vec::from_iter(payments.map(|(subject, message)| Alarm { kind: AlarmKind::PaidTwice, subject, message })))
}

/// Imports camt, pain.002, CSV, or a ZIP archive of them.
#[derive(Deserialize, Serialize)]
pub struct ImportBankFile {
    pub file: InputFile,
    /// For CSV, if several mappings are saved.
    pub mapping: Option<String>,
}

impl Command for ImportBankFile {
    type Output = BankImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (file_name, mapping, time) = (self.file.name.to_string_lossy(), self.mapping.as_deref(), context.time);
        context.run_on_treasury(|treasury, progress| {
            BankImporter::new(treasury).import_file(&file_name, &self.file.bytes, mapping, progress, time)
        })
    }
}

/// Returns the latest imports, newest first.
#[derive(Deserialize, Serialize)]
pub struct ListBankImports;

impl Query for ListBankImports {
    type Output = Vec<BankImportRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(BankImporter::new(treasury).list_imports(MAX_IMPORT_COUNT)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct SaveBankMapping {
    pub name: String,
    pub mapping: CsvMapping,
}

impl Command for SaveBankMapping {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        ensure!(!self.name.trim().is_empty(), "the mapping's name is empty");
        Ok(CsvMappings::new(&context.books.treasury).save_mapping(self.name.trim(), &self.mapping)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListBankMappings;

impl Query for ListBankMappings {
    type Output = Vec<(String, CsvMapping)>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(CsvMappings::new(treasury).list_mappings()?)
    }
}

/// Suggests a mapping for a bank's export or a payment list. It has no effect until a treasurer saves it.
#[derive(Deserialize, Serialize)]
pub struct SuggestBankMapping {
    pub file: InputFile,
    /// The saved mapping to extend, if there are several.
    pub mapping: Option<String>,
    pub encoding: Option<String>,
}

impl Query for SuggestBankMapping {
    type Output = MappingSuggestion;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let (file_name, name) = (self.file.name.to_string_lossy(), self.mapping.as_deref());
        Ok(CsvMappings::new(treasury).suggest_mapping(&file_name, &self.file.bytes, name, self.encoding.as_deref())?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListUnmatchedTransactions {
    pub page_index: u32,
}

impl Query for ListUnmatchedTransactions {
    type Output = Paged<BankTransactionRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(BankTransactions::new(treasury).list_waiting(self.page_index)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetBankTransaction {
    pub id: String,
}

impl Query for GetBankTransaction {
    type Output = BankTransactionRow;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(BankTransactions::new(treasury).get_transaction(&self.id)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct SetBankAccount {
    pub holder: AccountHolder,
    pub account: BankAccount,
}

impl Command for SetBankAccount {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(BankAccounts::new(&context.books.treasury).set_account(self.holder, &self.account).map(drop)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct FindBankAccount(pub AccountHolder);

impl Query for FindBankAccount {
    type Output = Option<BankAccount>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(BankAccounts::new(treasury).find_account(&self.0)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ImportBankAccounts(pub InputFile);

impl Command for ImportBankAccounts {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        Ok(BankAccounts::new(&context.books.treasury).import_accounts(&self.0.name, &self.0.bytes)?)
    }
}

/// Returns each member's ID with what the member enters in a transfer.
#[derive(Deserialize, Serialize)]
pub struct ListPaymentInstructions;

impl Query for ListPaymentInstructions {
    type Output = Vec<(String, PaymentInstructions)>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let add_instructions =
            |id: String| Ok((id.clone(), BankAccounts::new(treasury).get_payment_instructions(&id)?));
        Searcher::new(treasury).list_member_ids()?.into_iter().map(add_instructions).collect()
    }
}

/// Returns what is owed, per payee.
#[derive(Deserialize, Serialize)]
pub struct PlanTransfers;

impl Query for PlanTransfers {
    type Output = Vec<PlannedTransfer>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(PaymentFiles::new(treasury).plan_transfers()?)
    }
}

/// Puts all payable transfers into one pain.001 file.
#[derive(Deserialize, Serialize)]
pub struct CreatePaymentFile {
    /// The default is today.
    pub execution_date: Option<Date>,
}

impl Command for CreatePaymentFile {
    type Output = PaymentFile;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<PaymentFile> {
        // A restored database may have lost an earlier file for the same payables.
        context.books.require_all_records()?;
        LostTransfers::new(&context.books.treasury).require_confirmed_payouts()?;
        let today = Timestamp::from_second(context.time)?.to_zoned(TimeZone::system()).date();
        let execution_date = self.execution_date.unwrap_or(today);
        ensure!(execution_date >= today, "execution_date={execution_date} is in the past");
        Ok(PaymentFiles::new(&context.books.treasury).create_file(execution_date, context.time)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListPaymentFiles {
    pub page_index: u32,
}

impl Query for ListPaymentFiles {
    type Output = Paged<PaymentFile>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(PaymentFiles::new(treasury).list_files(self.page_index)?)
    }
}

/// Returns the XML.
#[derive(Deserialize, Serialize)]
pub struct GetPaymentFile {
    pub file_id: String,
}

impl Query for GetPaymentFile {
    type Output = String;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<String> {
        Ok(PaymentFiles::new(treasury).get_contents(&self.file_id)?)
    }
}

/// Returns the transfers of a payment file, or the one with this end-to-end ID.
#[derive(Deserialize, Serialize)]
pub struct ListTransfers {
    pub order_id: String,
}

impl Query for ListTransfers {
    type Output = Vec<Transfer>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Transfers::new(treasury).list_transfers(&self.order_id)?)
    }
}

/// Compares the imported transactions with the balances of the bank's statements.
#[derive(Deserialize, Serialize)]
pub struct CheckBankBalance;

impl Query for CheckBankBalance {
    type Output = Option<BankBalance>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(BankBalances::new(treasury).check_balances()?)
    }
}
