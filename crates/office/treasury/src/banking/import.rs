//! Imports a bank file. Importing it again, or a file that overlaps it, books nothing twice.

use std::collections::BTreeSet;

use cowbridge_bank::{BankFile, BankStatement, Iban, is_same_account};
use serde::{Deserialize, Serialize};

use super::mappings::has_csv_suffix;
use super::matching::Matcher;
use super::pages::StatementPages;
use super::statement_import::{ImportedAmount, StatementImport};
use super::status_reports::StatusReports;
use super::{
    AccountHolder, BankAccounts, BankBalances, BankTransactions, BankingError, CsvMappings, Duplicates,
    TransactionState, Transfers,
};
use crate::{Currency, Prices, ProgressTracker, Result, Searcher, Treasury};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Subtotal {
    pub count: u32,
    pub amount_minor: i64,
}

impl Subtotal {
    fn add_amount(&mut self, amount_minor: i64) {
        *self = Self { count: self.count + 1, amount_minor: self.amount_minor.saturating_add(amount_minor) };
    }
}

/// Debits are negative. The other subtotals add up to `total`.
#[derive(Debug, Deserialize, Serialize)]
pub struct BankImportSummary {
    pub currency: Currency,
    pub total: Subtotal,
    pub credited: Subtotal,
    /// Includes possible duplicates.
    pub unmatched: Subtotal,
    pub charged_back: Subtotal,
    pub outgoing: Subtotal,
    pub already_imported: Subtotal,
    pub warnings: Vec<String>,
    pub ignored_columns: Vec<String>,
}

impl BankImportSummary {
    pub fn list_subtotals(&self) -> [(&'static str, Subtotal); 6] {
        [
            ("Credited to members", self.credited),
            ("Unmatched", self.unmatched),
            ("Charged back", self.charged_back),
            ("Outgoing", self.outgoing),
            ("Imported before", self.already_imported),
            ("Total of the file", self.total),
        ]
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct BankImportRow {
    pub time: i64,
    pub file_name: String,
    pub transaction_count: u32,
    pub new_count: u32,
    pub credited_minor: i64,
}

#[derive(Clone, Copy)]
pub struct BankImporter<'a> {
    treasury: &'a Treasury,
}

impl<'a> BankImporter<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the last `count` imports, newest first.
    pub fn list_imports(self, count: u32) -> Result<Vec<BankImportRow>> {
        self.treasury.query_rows("SELECT * FROM bank_imports ORDER BY id DESC LIMIT ?", [count])
    }

    /// A CSV file needs `mapping_name` unless only one mapping is saved.
    fn parse_file(self, file_name: &str, bytes: &[u8], mapping_name: Option<&str>) -> Result<BankFile> {
        let currency = Prices::new(self.treasury).get_currency()?;
        if cowbridge_bank::is_xml(bytes) {
            return Ok(cowbridge_bank::parse_xml(file_name, bytes, currency.to_unit())?);
        }
        CsvMappings::new(self.treasury).parse_export(file_name, bytes, mapping_name)
    }

    fn parse_archive(self, file_name: &str, bytes: &[u8], mapping_name: Option<&str>) -> Result<BankFile> {
        let mut archive = BankFile::default();
        for (name, bytes) in cowbridge_bank::extract_zip(file_name, bytes)? {
            let has_suffix = |suffixes: &[&str]| suffixes.iter().any(|suffix| name.to_lowercase().ends_with(suffix));
            let is_xml = cowbridge_bank::is_xml(&bytes) && !has_suffix(&[".html", ".htm"]);
            if !is_xml && !has_csv_suffix(&name) {
                archive.warnings.push(format!("{name} is skipped: it is neither XML nor CSV"));
                continue;
            }
            let file = self.parse_file(&format!("{file_name}/{name}"), &bytes, mapping_name)?;
            archive.statements.extend(file.statements);
            archive.status_reports.extend(file.status_reports);
            archive.warnings.extend(file.warnings.iter().map(|warning| format!("{name}: {warning}")));
            archive.ignored_columns.extend(file.ignored_columns);
        }
        archive.ignored_columns = BTreeSet::from_iter(archive.ignored_columns).into_iter().collect();
        Ok(archive)
    }

    /// Removes the statements of other accounts, and returns the cooperative's IBAN. Until that is set, it is the one
    /// that earlier files have named.
    fn select_account(self, file_name: &str, file: &mut BankFile) -> Result<Option<String>> {
        let mut ibans = Vec::new();
        for holder in [AccountHolder::Cooperative, AccountHolder::CooperativeQr] {
            ibans.extend(BankAccounts::new(self.treasury).find_account(&holder)?.map(|account| account.iban));
        }
        if ibans.is_empty() {
            ibans = self.treasury.query_rows("SELECT account FROM bank_imports WHERE account NOT NULL LIMIT 1", [])?;
        }
        if ibans.iter().all(|iban| iban.parse::<Iban>().is_ok_and(|iban| iban.is_qr_iban())) {
            // A CSV file is too uncertain to decide which account is the cooperative's, and it has no QR-IBAN.
            let exports = file.statements.iter_mut().filter(|statement| statement.source.starts_with("csv "));
            exports.for_each(|statement| statement.account.clear());
        }
        let accounts =
            file.statements.iter().map(|statement| statement.account.clone()).filter(|account| !account.is_empty());
        let accounts = Vec::from_iter(BTreeSet::from_iter(accounts));
        let is_iban = |account: &String| account.parse::<Iban>().is_ok();
        let is_own = |account: &String| ibans.iter().any(|iban| is_same_account(iban, account));
        let (file_name, mut has_known_page) = (file_name.into(), false);
        for statement in &file.statements {
            has_known_page = has_known_page || StatementPages::new(self.treasury).is_of_known_message(statement)?;
        }
        match (&ibans[..], &accounts[..]) {
            ([], [_, _, ..]) => return Err(BankingError::SeveralAccounts { file_name, accounts }.into()),
            ([], _) => return Ok(accounts.into_iter().find(is_iban)),
            ([expected, ..], [account, ..]) if !has_known_page && !accounts.iter().any(is_own) => {
                let (account, expected) = (account.clone(), expected.clone());
                return Err(BankingError::OtherAccount { file_name, account, expected }.into());
            }
            _ => {
                let other_accounts = accounts.iter().filter(|account| !is_own(account));
                file.warnings.extend(
                    other_accounts.map(|account| format!("account={account} is skipped: it is not the cooperative's")),
                );
                // The page of a message counts, whichever account its first statement is about.
                for statement in file.statements.iter_mut().filter(|statement| !is_own(&statement.account)) {
                    let page = statement.page.take().filter(|page| page.is_of_message);
                    *statement = BankStatement { source: statement.source.clone(), page, ..BankStatement::default() };
                }
            }
        }
        Ok(ibans.into_iter().next())
    }

    pub fn import_file(
        self,
        file_name: &str,
        bytes: &[u8],
        mapping_name: Option<&str>,
        progress: &ProgressTracker,
        time: i64,
    ) -> Result<BankImportSummary> {
        let parse = if cowbridge_bank::is_zip(bytes) { Self::parse_archive } else { Self::parse_file };
        let mut file = parse(self, file_name, bytes, mapping_name)?;
        let account = self.select_account(file_name, &mut file)?;
        for report in &file.status_reports {
            file.warnings.extend(StatusReports::new(self.treasury, time).import_report(report)?);
        }
        let (member_ids, balances, mut amounts) =
            (Searcher::new(self.treasury).list_member_ids()?, BankBalances::new(self.treasury), Vec::new());
        let import = StatementImport::new(self.treasury, &member_ids, time);
        for statement in &file.statements {
            amounts.extend(import.import_statement(statement, progress)?);
            statement.page.iter().try_for_each(|page| StatementPages::new(self.treasury).add_page(statement, page))?;
            statement
                .balances
                .map_or(Ok(()), |values| balances.add_balances(account.as_deref().unwrap_or_default(), values))?;
        }
        Duplicates::new(self.treasury, time).mark_repeated_totals()?;
        Matcher::new(self.treasury, time).rematch_debits()?;
        file.warnings.extend(balances.list_differences()?.iter().map(ToString::to_string));
        file.warnings
            .extend(Transfers::new(self.treasury).list_repeated_payments()?.into_iter().map(|(_, message)| message));
        let summary = self.summarize_import(file, amounts)?;
        let BankImportSummary { total, already_imported, credited, .. } = summary;
        let row = (time, file_name, total.count, total.count - already_imported.count, credited.amount_minor, account);
        self.treasury.execute("INSERT INTO bank_imports VALUES (NULL, ?, ?, ?, ?, ?, ?)", row).map(|_| summary)
    }

    fn summarize_import(self, file: BankFile, amounts: Vec<ImportedAmount>) -> Result<BankImportSummary> {
        let (BankFile { mut warnings, ignored_columns, .. }, mut doubtful_count) = (file, 0);
        let [mut total, mut credited, mut unmatched, mut charged_back, mut outgoing, mut already_imported] =
            [Subtotal::default(); 6];
        for (amount_minor, id) in amounts {
            let row = id.map(|id| BankTransactions::new(self.treasury).get_transaction(&id)).transpose()?;
            // A credit that the same file reverses counts as what it was before.
            let state = row.map(|row| row.previous_state.unwrap_or(row.state));
            let subtotal = match state {
                None | Some(TransactionState::Itemized) => &mut already_imported,
                Some(TransactionState::Credited) => &mut credited,
                Some(TransactionState::Unmatched | TransactionState::Doubtful) => &mut unmatched,
                Some(TransactionState::Chargeback) => &mut charged_back,
                Some(_) => &mut outgoing,
            };
            subtotal.add_amount(amount_minor);
            total.add_amount(amount_minor);
            doubtful_count += u32::from(state == Some(TransactionState::Doubtful));
        }
        if doubtful_count > 0 {
            warnings.push(format!(
                "possible duplicates, not booked until a clerk merges or separates them: {doubtful_count}"
            ));
        }
        let currency = Prices::new(self.treasury).get_currency()?;
        Ok(BankImportSummary {
            currency,
            total,
            credited,
            unmatched,
            charged_back,
            outgoing,
            already_imported,
            warnings,
            ignored_columns,
        })
    }
}
