//! Reads a bank's CSV export through its mapping.

use std::collections::{BTreeSet, HashMap};

use cowbridge_tables::{Cell, Row, Table, TableError, matches_currency};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};

use crate::account::normalize_code;
use crate::csv_account::find_account;
use crate::csv_balances::{BalanceReader, extract_letters, is_balance_label, is_balance_title, is_sum_label};
use crate::csv_values::{RowClassifier, ValueClass};
use crate::statement::{IdAllocator, MAX_AMOUNT_MINOR, compute_digest, normalize_bank_reference};
use crate::{BankEntry, BankError, BankFile, BankStatement, BankTransaction, CsvMapping, CurrencyUnit};

/// A row without an amount of its own, which describes a booking.
struct Detail {
    row_number: usize,
    /// The index of the entry above it, unless that row was skipped.
    previous_index: Option<usize>,
    /// Its amount is that of `detail_amount_column`, or zero.
    content: BankTransaction,
}

pub(crate) struct ExportReader<'a> {
    mapping: &'a CsvMapping,
    currency: CurrencyUnit<'a>,
    balance_column: Option<String>,
    pub classifier: RowClassifier<'a>,
    /// The labels of the rows that have an amount, and no digit in place of a date.
    pub unknown_labels: BTreeSet<String>,
    balances: BalanceReader,
    ids: IdAllocator,
    /// The first row of each transaction with a bank reference.
    row_numbers: HashMap<BankTransaction, usize>,
    accounts: BTreeSet<String>,
    entries: Vec<BankEntry>,
    details: Vec<Detail>,
    previous_index: Option<usize>,
    warnings: Vec<String>,
}

impl CsvMapping {
    /// Reads a file. The error lists every invalid row, and what the mapping does not classify.
    pub fn parse_file(&self, file_name: &str, bytes: &[u8], currency: CurrencyUnit) -> Result<BankFile, BankError> {
        self.validate()?;
        let table = self.decode_table(file_name, bytes, &self.list_columns())?;
        let mut reader = ExportReader::new(file_name, &table, self, currency)?;
        let result = table.visit_all_rows(|row| reader.read_row(row));
        reader.classifier.require_classified(file_name, result)?;
        reader.attach_details();
        let ExportReader { balances, accounts, entries, mut warnings, .. } = reader;
        let statement = BankStatement {
            source: self.compute_source(),
            account: find_account(file_name, &table, self, accounts)?,
            digest: compute_digest(bytes),
            balances: if self.is_filtered { None } else { balances.compute_balances(&mut warnings) },
            entries,
            ..BankStatement::default()
        };
        let ignored_columns = self.ignored_columns.iter().filter(|title| table.has_column(title)).cloned().collect();
        Ok(BankFile { statements: vec![statement], warnings, ignored_columns, ..BankFile::default() })
    }
}

impl<'a> ExportReader<'a> {
    pub fn new(
        file_name: &str,
        table: &Table,
        mapping: &'a CsvMapping,
        currency: CurrencyUnit<'a>,
    ) -> Result<Self, BankError> {
        let mut titles = table.list_ignored_columns().into_iter();
        let is_default_balance = |title: &String| {
            is_balance_title(title, currency.code) && mapping.list_classified_columns().all(|other| other != title)
        };
        let balance_column = mapping.balance_column.clone().or_else(|| titles.find(is_default_balance));
        let read_columns = Vec::from_iter(mapping.list_columns().into_iter().chain(balance_column.as_deref()));
        Ok(Self {
            classifier: RowClassifier::new(file_name, table, mapping, &read_columns, currency)?,
            mapping,
            currency,
            balance_column,
            unknown_labels: BTreeSet::new(),
            balances: BalanceReader::default(),
            ids: IdAllocator::default(),
            row_numbers: HashMap::new(),
            accounts: BTreeSet::new(),
            entries: Vec::new(),
            details: Vec::new(),
            previous_index: None,
            warnings: Vec::new(),
        })
    }

    fn skip_row(&mut self, row_number: usize, reason: &str) {
        self.warnings.push(format!("row {row_number} is skipped: {reason}"));
    }

    pub fn read_row(&mut self, row: &Row) -> Result<(), TableError> {
        let date_cell = row.get_cell(&self.mapping.date_column);
        let (date_text, date) = (date_cell.get_text()?, self.parse_date(date_cell));
        // The bookings are valid without it.
        let balance_minor = self.parse_optional_amount(row, &self.balance_column).unwrap_or_else(|error| {
            self.warnings.push(format!("a balance is not checked: {error}"));
            None
        });
        let previous_index = self.previous_index.take();
        if let Some(label) = self.find_summary_label(row, date.is_ok()) {
            if let Some(amount_minor) = balance_minor.or(self.parse_signed_amount(row).ok()) {
                self.balances.add_summary(label, date.ok(), amount_minor);
            }
            self.skip_row(row.get_number(), &format!("{label:?} marks a balance or a sum"));
            return Ok(());
        }
        let has_text = |title: &str| !row.get_cell(title).get_text().is_ok_and(str::is_empty);
        if !self.list_amount_columns().chain(self.mapping.fee_column.as_deref()).any(has_text) {
            if date_text.is_empty()
                || date.is_ok() && self.mapping.detail_amount_column.as_deref().is_some_and(has_text)
            {
                self.previous_index = previous_index;
                return self.read_detail(row);
            }
            if date.is_err() && date_text.contains(char::is_alphabetic) {
                self.skip_row(row.get_number(), "it has neither a date nor an amount");
                return Ok(());
            }
        }
        if date.is_err() && !date_text.starts_with(|character: char| character.is_ascii_digit()) {
            let label =
                row.list_fields().find(|field| field.contains(char::is_alphabetic) && !self.is_own_currency(field));
            self.unknown_labels.extend(label.map(str::to_owned));
            let reason = "is not a date; if the row is a sum, add its label to the mapping's summary_labels";
            return Err(date_cell.reject(reason));
        }
        let code = get_text(row, &self.mapping.currency_column)?;
        let (class, reason) = match self.is_own_currency(code) {
            true => self.classifier.classify_row(row, false),
            false => (ValueClass::Skipped, format!("its currency is {code}, not {}", self.currency.code)),
        };
        if class == ValueClass::Skipped {
            self.skip_row(row.get_number(), &reason);
            return Ok(());
        }
        self.read_booking(row, date?, class, balance_minor)
    }

    fn is_own_currency(&self, text: &str) -> bool {
        matches_currency(text, self.currency.code)
    }

    fn read_booking(
        &mut self,
        row: &Row,
        date: Date,
        class: ValueClass,
        balance_minor: Option<i64>,
    ) -> Result<(), TableError> {
        let mapping = self.mapping;
        row.require_all_fields()?;
        self.list_amount_columns().try_for_each(|column| row.require_all_decimals(column))?;
        let fee_minor = self.parse_optional_amount(row, &mapping.fee_column)?.unwrap_or(0);
        let fee_minor = if mapping.has_negative_fees { fee_minor } else { -fee_minor };
        let has_only_fee = fee_minor != 0
            && self.list_amount_columns().all(|title| row.get_cell(title).get_text().is_ok_and(str::is_empty));
        let amount_minor = if has_only_fee { 0 } else { self.parse_signed_amount(row)? };
        let amount_minor = if class == ValueClass::Debit { -amount_minor.abs() } else { amount_minor };
        let timestamp = row.get_cell(&mapping.date_column).get_text()?.parse::<Timestamp>().ok();
        let utc_date =
            timestamp.filter(|_| mapping.date_format.is_none()).map(|time| Offset::UTC.to_datetime(time).date());
        let mut total = BankTransaction {
            booking_date: date,
            utc_date: utc_date.filter(|&utc_date| utc_date != date),
            ..self.parse_content(row, amount_minor)?
        };
        let id_text = Some(get_text(row, &mapping.id_column)?).filter(|text| !text.is_empty());
        // The rows of a batch may share an ID. Equal rows may also come from joining two exports.
        if !total.bank_reference.is_empty()
            && let Some(first) = self.row_numbers.insert(total.clone(), row.get_number())
        {
            return Err(
                row.reject(format!("has the same transaction ID and date as row {first}, and the same content"))
            );
        }
        self.accounts
            .extend(Some(normalize_code(get_text(row, &mapping.account_column)?)).filter(|text| !text.is_empty()));
        self.balances.add_booking(row, date, amount_minor + fee_minor, balance_minor);
        if fee_minor != 0 {
            self.add_fee(&total, fee_minor);
        }
        let detail_minor = self.parse_optional_amount(row, &mapping.detail_amount_column)?;
        let is_batch =
            class == ValueClass::Batch || detail_minor.is_some_and(|minor| minor != 0 && minor != amount_minor);
        if amount_minor != 0 || fee_minor == 0 {
            total.id = self.ids.allocate_id(id_text, &total);
            self.previous_index = Some(self.entries.len());
            self.entries.push(BankEntry { total, items: (is_batch && amount_minor > 0).then(Vec::new) });
        }
        Ok(())
    }

    /// A fee is a transaction of its own. It names no payer, so that it cannot pass for the reversal of `booking`.
    fn add_fee(&mut self, booking: &BankTransaction, amount_minor: i64) {
        let reference = Some(&booking.bank_reference).filter(|text| !text.is_empty()).map(|text| format!("{text}/FEE"));
        let mut total = BankTransaction {
            bank_reference: reference.clone().unwrap_or_default(),
            booking_date: booking.booking_date,
            is_dated: true,
            amount_minor,
            text: "Fee".into(),
            ..BankTransaction::default()
        };
        total.id = self.ids.allocate_id(reference.as_deref(), &total);
        self.entries.push(BankEntry { total, items: None });
    }

    fn read_detail(&mut self, row: &Row) -> Result<(), TableError> {
        let mut amount_minor = self.parse_optional_amount(row, &self.mapping.detail_amount_column)?.unwrap_or(0);
        if amount_minor > 0
            && !(self.is_own_currency(get_text(row, &self.mapping.currency_column)?)
                && self.classifier.classify_row(row, true).0 == ValueClass::Booked)
        {
            // It makes its entry a batch, but is no item of it.
            amount_minor = -amount_minor;
        }
        let content = self.parse_content(row, amount_minor)?;
        let has_content = content != BankTransaction { is_dated: true, ..BankTransaction::default() };
        // A footer starts in the first column, which need not be that of the date.
        if !has_content && row.list_fields().next().is_some_and(|field| !field.is_empty()) {
            self.skip_row(row.get_number(), "it has neither a date nor an amount");
            return Ok(());
        }
        self.details.push(Detail { row_number: row.get_number(), previous_index: self.previous_index, content });
        Ok(())
    }

    /// A detail belongs to the entry with its ID, or else to the one above it. Unless a credit has only one, which covers
    /// it whole, the credit is a batch, and only details with an amount are credited.
    fn attach_details(&mut self) {
        let references = self.entries.iter().map(|entry| entry.total.bank_reference.clone()).zip(0..);
        let indexes: HashMap<String, usize> = references.filter(|(text, _)| !text.is_empty()).collect();
        let mut groups = std::collections::BTreeMap::<Option<usize>, Vec<Detail>>::new();
        for detail in std::mem::take(&mut self.details) {
            let reference = &detail.content.bank_reference;
            let previous_index = detail.previous_index.filter(|&index| {
                self.entries[index].total.bank_reference == *reference || !indexes.contains_key(reference)
            });
            let index = previous_index.or(indexes.get(reference).copied());
            groups.entry(index.filter(|&index| self.entries[index].total.amount_minor > 0)).or_default().push(detail);
        }
        for (index, mut details) in groups {
            if let Some(index) = index {
                self.itemize_entry(index, &mut details);
            }
            details.iter().for_each(|detail| self.skip_row(detail.row_number, "it has neither a date nor an amount"));
        }
    }

    /// Removes the details that become items.
    fn itemize_entry(&mut self, index: usize, details: &mut Vec<Detail>) {
        let BankEntry { total, items } = &mut self.entries[index];
        if let [Detail { content, .. }] = &details[..]
            && items.is_none()
            && [0, total.amount_minor].contains(&content.amount_minor)
        {
            total.detail_text = format!("{} {}", content.reference, content.text);
            return;
        }
        let is_item = |detail: &Detail| detail.content.amount_minor > 0;
        let sum_minor: i64 = details.iter().map(|detail| detail.content.amount_minor.max(0)).sum();
        let is_consistent = sum_minor <= total.amount_minor;
        let convert_detail = |Detail { content, .. }| {
            let mut item = BankTransaction {
                booking_date: total.booking_date,
                bank_reference: if content.bank_reference == total.bank_reference {
                    String::new()
                } else {
                    content.bank_reference
                },
                entry_reference: total.bank_reference.clone(),
                ..content
            };
            let reference = [&item.bank_reference, &item.entry_reference].into_iter().find(|text| !text.is_empty());
            item.id = self.ids.allocate_id(reference.map(String::as_str), &item);
            item
        };
        *items = Some(details.extract_if(.., |detail| is_consistent && is_item(detail)).map(convert_detail).collect());
    }

    fn list_amount_columns(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        [&self.mapping.amount_column].into_iter().chain(&self.mapping.debit_column).map(String::as_str)
    }

    /// A payer may write any message, so a dated row with a payer or an ID is no summary.
    fn find_summary_label<'row>(&self, row: &'row Row, has_date: bool) -> Option<&'row str> {
        let CsvMapping { id_column, reference_column, iban_column, name_column, summary_labels, .. } = self.mapping;
        let payer_columns = [id_column, reference_column, iban_column, name_column];
        if has_date && payer_columns.iter().any(|column| get_text(row, column).is_ok_and(|text| !text.is_empty())) {
            return None;
        }
        let date_text = row.get_cell(&self.mapping.date_column).get_text().ok()?;
        let is_undated = !date_text.starts_with(|character: char| character.is_ascii_digit());
        let is_label = |field: &&str| {
            let letters = extract_letters(field);
            let name = letters.strip_suffix(self.currency.code).unwrap_or(&letters);
            !letters.is_empty()
                && (is_balance_label(name)
                    || is_undated && is_sum_label(name)
                    || summary_labels.iter().any(|label| extract_letters(label) == letters))
        };
        row.list_fields().find(is_label)
    }

    /// Returns the transaction without its ID and date.
    fn parse_content(&self, row: &Row, amount_minor: i64) -> Result<BankTransaction, TableError> {
        let mapping = self.mapping;
        let get_line =
            |column| Ok::<_, TableError>(Vec::from_iter(get_text(row, column)?.split_whitespace()).join(" "));
        // Only the reference of a credit names a member.
        let parse_reference = if amount_minor > 0 { Cell::require_identifier } else { Cell::require_text };
        let reference =
            find_cell(row, &mapping.reference_column).map_or(Ok(None), |cell| cell.parse_optional(parse_reference))?;
        let bank_reference = find_cell(row, &mapping.id_column)
            .map_or(Ok(None), |cell| cell.parse_optional(Cell::require_identifier))?;
        Ok(BankTransaction {
            bank_reference: normalize_bank_reference(bank_reference.unwrap_or_default()),
            is_dated: true,
            amount_minor,
            counterparty_name: get_line(&mapping.name_column)?,
            counterparty_iban: normalize_code(get_text(row, &mapping.iban_column)?),
            reference: normalize_code(reference.unwrap_or_default()),
            text: get_line(&mapping.text_column)?,
            ..BankTransaction::default()
        })
    }

    fn parse_date(&self, cell: Cell) -> Result<Date, TableError> {
        match &self.mapping.date_format {
            // `%Y` also matches an abbreviated year.
            Some(format) => (Date::strptime(format, cell.require_text()?).ok().filter(|date| date.year() >= 1000))
                .ok_or_else(|| cell.reject(format!("does not match date_format={format:?}"))),
            None => Ok(cell.parse_local_date_time(&TimeZone::system())?.date()),
        }
    }

    fn parse_amount(&self, cell: Cell) -> Result<i64, TableError> {
        match cell.parse_amount(self.currency.decimal_places, self.currency.code)? {
            amount_minor if amount_minor.saturating_abs() < MAX_AMOUNT_MINOR => Ok(amount_minor),
            _ => Err(cell.reject("has more than 12 digits")),
        }
    }

    fn parse_optional_amount(&self, row: &Row, column: &Option<String>) -> Result<Option<i64>, TableError> {
        find_cell(row, column).map_or(Ok(None), |cell| cell.parse_optional(|cell| self.parse_amount(cell)))
    }

    fn parse_signed_amount(&self, row: &Row) -> Result<i64, TableError> {
        let cell = row.get_cell(&self.mapping.amount_column);
        let debit_minor = self.parse_optional_amount(row, &self.mapping.debit_column)?;
        match (cell.parse_optional(|cell| self.parse_amount(cell))?, debit_minor) {
            (Some(amount_minor), None | Some(0)) => Ok(amount_minor),
            (None | Some(0), Some(debit_minor)) => Ok(-debit_minor.abs()),
            (None, None) => Err(cell.reject("is empty, but an amount is required")),
            (Some(_), Some(_)) => Err(cell.reject("is a credit, but the row also has a debit")),
        }
    }
}

fn find_cell<'a>(row: &'a Row, column: &'a Option<String>) -> Option<Cell<'a>> {
    Some(row.get_cell(column.as_deref()?))
}

fn get_text<'a>(row: &'a Row, column: &'a Option<String>) -> Result<&'a str, TableError> {
    find_cell(row, column).map_or(Ok(""), Cell::get_text)
}
