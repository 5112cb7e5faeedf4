//! Imports a bank file. Importing it again, or a file that overlaps it, books nothing twice.

use cowbridge_bank::{BankEntry, BankFile, BankTransaction, CsvMapping, ReferenceIndex};
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};

use super::matching::Matcher;
use super::{BankTransactionRow, BankingError, TransactionState};
use crate::{Currency, ProgressTracker, Result, Treasury};

const CAMT_SOURCE: &str = "camt";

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
            ("Outgoing, not booked", self.outgoing),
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

impl Treasury {
    pub fn save_bank_mapping(&self, name: &str, mapping: &CsvMapping) -> Result<()> {
        mapping.validate()?;
        let json = serde_json::to_string(mapping).expect("a mapping has only strings");
        self.execute("REPLACE INTO bank_mappings VALUES (?, ?)", (name, json)).map(drop)
    }

    pub fn list_bank_mappings(&self) -> Result<Vec<(String, CsvMapping)>> {
        let rows: Vec<(String, String)> = self.query_rows("SELECT * FROM bank_mappings ORDER BY name", [])?;
        rows.into_iter().map(|(name, json)| Ok((name, serde_json::from_str(&json)?))).collect()
    }

    /// Returns the last `count` imports, newest first.
    pub fn list_bank_imports(&self, count: u32) -> Result<Vec<BankImportRow>> {
        self.query_rows("SELECT * FROM bank_imports ORDER BY id DESC LIMIT ?", [count])
    }

    /// Returns the file's source and content. A CSV file needs `mapping_name` unless only one mapping is saved.
    fn parse_bank_file(&self, file_name: &str, bytes: &[u8], mapping_name: Option<&str>) -> Result<(String, BankFile)> {
        let currency = self.get_currency()?;
        if cowbridge_bank::is_xml(bytes) {
            return Ok((CAMT_SOURCE.into(), cowbridge_bank::parse_camt(file_name, bytes, currency.to_unit())?));
        }
        let mappings = self.list_bank_mappings()?;
        match mappings.iter().find(|(name, _)| mapping_name.map_or(mappings.len() == 1, |requested| requested == name))
        {
            Some((name, mapping)) => {
                Ok((format!("csv {name}"), mapping.parse_file(file_name, bytes, currency.to_unit())?))
            }
            None => {
                let names = mappings.into_iter().map(|(name, _)| name).collect();
                Err(BankingError::MappingRequired { file_name: file_name.into(), names }.into())
            }
        }
    }

    pub fn import_bank_file(
        &self,
        file_name: &str,
        bytes: &[u8],
        mapping_name: Option<&str>,
        progress: &ProgressTracker,
        time: i64,
    ) -> Result<BankImportSummary> {
        let (source, BankFile { entries, warnings, ignored_columns }) =
            self.parse_bank_file(file_name, bytes, mapping_name)?;
        let [mut total, mut credited, mut unmatched, mut charged_back, mut outgoing, mut already_imported] =
            [Subtotal::default(); 6];
        let member_ids = self.list_member_ids()?;
        let references = ReferenceIndex::new(member_ids.iter().map(String::as_str));
        let matcher = Matcher { treasury: self, references, source: &source, time };
        // A reversal may precede its payment in the file.
        let mut entries = Vec::from_iter(&entries);
        entries.sort_by_key(|entry| (entry.transactions[0].booking_date, entry.transactions[0].amount_minor < 0));
        let transaction_count = entries.iter().map(|entry| entry.transactions.len() as u64).sum();
        for entry in entries {
            let is_known_entry = self.reconcile_entry(entry, time)?;
            for transaction in &entry.transactions {
                progress.set_progress("importing transactions", total.count.into(), transaction_count);
                total.add_amount(transaction.amount_minor);
                let state =
                    if is_known_entry { None } else { self.import_transaction(&matcher, &entry.id, transaction)? };
                let subtotal = match state {
                    None => &mut already_imported,
                    Some(TransactionState::Credited) => &mut credited,
                    Some(TransactionState::Unmatched) => &mut unmatched,
                    Some(TransactionState::Chargeback) => &mut charged_back,
                    Some(_) => &mut outgoing,
                };
                subtotal.add_amount(transaction.amount_minor);
            }
        }
        let row = (time, file_name, total.count, total.count - already_imported.count, credited.amount_minor);
        self.execute("INSERT INTO bank_imports VALUES (NULL, ?, ?, ?, ?, ?)", row)?;
        let currency = self.get_currency()?;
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

    /// Banks report one entry both as a total and itemized, in different files. Returns whether the stored transactions
    /// already cover `entry`. An unmatched total is dismissed in favour of its items.
    fn reconcile_entry(&self, entry: &BankEntry, time: i64) -> Result<bool> {
        let stored: Vec<BankTransactionRow> =
            self.query_rows("SELECT * FROM bank_transactions WHERE entry_id = ?", [&entry.id])?;
        let entry_minor: i64 = entry.transactions.iter().map(|transaction| transaction.amount_minor).sum();
        let stored_total = stored.iter().find(|row| row.id == entry.id);
        if let Some(total) = stored_total {
            check_amount(self, total, entry_minor)?;
        }
        match stored_total {
            _ if entry.transactions[0].id == entry.id => Ok(!stored.is_empty()),
            Some(total) if total.state == TransactionState::Unmatched => {
                self.dismiss_transaction(&total.id, "Itemized by a later file.", time).map(|_| false)
            }
            total => Ok(total
                .is_some_and(|total| !matches!(total.state, TransactionState::Dismissed | TransactionState::Outgoing))),
        }
    }

    /// Returns `None` if the transaction is already stored.
    fn import_transaction(
        &self,
        matcher: &Matcher,
        entry_id: &str,
        transaction: &BankTransaction,
    ) -> Result<Option<TransactionState>> {
        if let Some(stored) = self.find_bank_transaction(&transaction.id)? {
            return check_amount(self, &stored, transaction.amount_minor).map(|()| None);
        }
        let BankTransaction {
            id,
            booking_date,
            amount_minor,
            is_reversal,
            counterparty_name,
            counterparty_iban,
            reference,
            end_to_end_id,
            text,
        } = transaction.clone();
        let mut row = BankTransactionRow {
            id,
            booking_time: Offset::UTC
                .to_timestamp(booking_date.at(12, 0, 0, 0))
                .map_or(matcher.time, |time| time.as_second()),
            amount_minor,
            name: counterparty_name,
            iban: counterparty_iban,
            reference,
            end_to_end_id,
            text,
            state: TransactionState::Unmatched,
            member_id: None,
            note: None,
        };
        matcher.book_transaction(&mut row, is_reversal)?;
        let BankTransactionRow {
            id,
            booking_time,
            amount_minor,
            name,
            iban,
            reference,
            end_to_end_id,
            text,
            state,
            member_id,
            note,
        } = row;
        self.execute(
            "INSERT INTO bank_transactions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (
                id,
                entry_id,
                matcher.source,
                booking_time,
                amount_minor,
                name,
                iban,
                reference,
                end_to_end_id,
                text,
                <&str>::from(state),
                member_id,
                note,
            ),
        )?;
        Ok(Some(state))
    }
}

fn check_amount(treasury: &Treasury, stored: &BankTransactionRow, amount_minor: i64) -> Result<()> {
    if stored.amount_minor == amount_minor {
        return Ok(());
    }
    let currency = treasury.get_currency()?;
    let [stored_amount, amount] = [stored.amount_minor, amount_minor].map(|minor| currency.format_amount(minor));
    Err(BankingError::ConflictingTransaction { id: stored.id.clone(), stored_amount, amount }.into())
}
