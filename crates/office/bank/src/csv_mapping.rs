//! A bank's CSV export, read through a mapping that names its columns.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};

use cowbridge_tables::{Cell, Row, Table, TableError, is_known_currency};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Serialize};

use crate::account::normalize_code;
use crate::csv_balances::{BalanceReader, extract_letters, is_balance_label, is_balance_title};
use crate::statement::{
    IdAllocator, MAX_AMOUNT_MINOR, check_file_size, compute_digest, decode_text, find_encoding,
    normalize_bank_reference,
};
use crate::{
    BankEntry, BankError, BankFile, BankStatement, BankTransaction, CurrencyUnit, Iban, MarkerFinder, RowMarker,
};

/// A row without a date is a balance or a sum if its label contains one of these.
const SUMMARY_WORDS: [&str; 7] = ["BALANCE", "SALDO", "SOLDE", "KONTOSTAND", "TOTAL", "SUMME", "UMSATZ"];
const MAX_LABEL_WORD_COUNT: usize = 4;
/// An IBAN has up to 34 characters, in groups of four.
const MAX_IBAN_GROUP_COUNT: usize = 9;
/// The titles of a column with the account that the export is about.
const ACCOUNT_TITLES: [&str; 4] = ["AUFTRAGSKONTO", "IBANAUFTRAGSKONTO", "OWNACCOUNT", "OWNIBAN"];

/// Each `*_column` is a title in the header of the bank's file.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct CsvMapping {
    pub date_column: String,
    /// Signed, unless `debit_column` or `direction_column` is set.
    pub amount_column: String,
    /// The bank's transaction ID. Without it, a row is identified by its content.
    pub id_column: Option<String>,
    /// For a file that has debits in a column of their own.
    pub debit_column: Option<String>,
    /// Each row has `credit_value` or `debit_value` in it.
    pub direction_column: Option<String>,
    pub credit_value: Option<String>,
    pub debit_value: Option<String>,
    /// Rows without `booked_value` in it are skipped.
    pub status_column: Option<String>,
    pub booked_value: Option<String>,
    pub currency_column: Option<String>,
    /// The balance after each row. The default is a column with a title such as `Balance` or `Saldo`.
    pub balance_column: Option<String>,
    pub reference_column: Option<String>,
    pub iban_column: Option<String>,
    pub name_column: Option<String>,
    pub text_column: Option<String>,
    /// A `strptime` format such as `%d.%m.%y`, for dates that are ambiguous without one.
    pub date_format: Option<String>,
    /// A label such as `windows-1252`. The default is UTF-8.
    pub encoding: Option<String>,
}

impl CsvMapping {
    /// Checks that the fields are consistent with each other.
    pub fn validate(&self) -> Result<(), BankError> {
        let dependencies = [
            ("direction_column", &self.direction_column, "credit_value", &self.credit_value),
            ("direction_column", &self.direction_column, "debit_value", &self.debit_value),
            ("status_column", &self.status_column, "booked_value", &self.booked_value),
        ];
        for (column_field, column, value_field, value) in dependencies {
            if column.is_some() != value.is_some() {
                let reason = format!("and {value_field} must be set together");
                return Err(BankError::reject_field(column_field, column.as_deref().unwrap_or_default(), reason));
            }
        }
        if self.list_columns().iter().any(|title| title.trim().is_empty()) {
            return Err(BankError::reject_field("column", "", "is empty; give its title in the file"));
        }
        self.encoding.as_deref().map(find_encoding).transpose().map(drop)
    }

    /// Reads a file. The error lists every invalid row.
    pub fn parse_file(&self, file_name: &str, bytes: &[u8], currency: CurrencyUnit) -> Result<BankFile, BankError> {
        self.validate()?;
        check_file_size(file_name, bytes)?;
        let text: Option<Cow<str>> =
            self.encoding.as_deref().map(|label| decode_text(file_name, bytes, label)).transpose()?;
        let table =
            Table::decode(file_name.as_ref(), text.as_deref().map_or(bytes, str::as_bytes), &self.list_columns())?;
        let mut file = BankFile { ignored_columns: table.list_ignored_columns(), ..BankFile::default() };
        let balance_column = self
            .balance_column
            .clone()
            .or_else(|| file.ignored_columns.extract_if(.., |title| is_balance_title(title, currency.code)).next());
        let unread_columns = table.list_unread_columns();
        let mut markers =
            MarkerFinder::new(&unread_columns, currency.code, self.has_known_directions(&table, currency));
        // The import itself reports invalid rows.
        _ = table.visit_all_rows(|row| -> Result<(), TableError> {
            if self.direction_column.is_none() && self.debit_column.is_none() {
                markers.record_credit_codes(row);
            }
            if self.parse_signed_amount(row, currency)? > 0 {
                markers.record_confirmations(row);
            }
            Ok(())
        });
        let (account_index, mut accounts) = (self.find_account_column(&unread_columns), BTreeSet::new());
        let mut balances = BalanceReader::default();
        let (mut ids, mut row_numbers, mut entries) = (IdAllocator::default(), HashMap::new(), Vec::new());
        table.visit_all_rows(|row| -> Result<(), TableError> {
            let balance = find_cell(row, &balance_column)
                .map_or(Ok(None), |cell| cell.parse_optional(|cell| parse_amount(cell, currency)));
            // The bookings are valid without it.
            let balance_minor = balance.unwrap_or_else(|error| {
                file.warnings.push(format!("a balance is not checked: {error}"));
                None
            });
            if let Some(label) = self.find_summary_label(row) {
                if let Some(amount_minor) = balance_minor.or(self.parse_signed_amount(row, currency).ok()) {
                    balances.add_summary(label, self.parse_date(row.get_cell(&self.date_column)).ok(), amount_minor);
                }
                file.warnings.push(format!("row {} is skipped: {label:?} marks a balance or a sum", row.get_number()));
                return Ok(());
            }
            if let Some(reason) = self.find_skip_reason(row, currency)? {
                file.warnings.push(format!("row {} is skipped: {reason}", row.get_number()));
                return Ok(());
            }
            row.require_all_fields()?;
            self.list_amount_columns().try_for_each(|column| row.require_all_decimals(column))?;
            let mut transaction = self.parse_row(row, currency)?;
            if let Some((cell, marker)) = markers.find_marker(row).filter(|_| transaction.amount_minor > 0) {
                return Err(reject_marker(cell, marker, currency));
            }
            accounts.extend(account_index.and_then(|index| parse_account(row.get_cell_at(index))));
            let bank_reference = find_cell(row, &self.id_column)
                .map_or(Ok(None), |cell| cell.parse_optional(Cell::require_identifier))?;
            transaction.bank_reference = normalize_bank_reference(bank_reference.unwrap_or_default());
            // The rows of a batch may share an ID. Equal rows may also come from joining two exports.
            if !transaction.bank_reference.is_empty()
                && let Some(first) = row_numbers.insert(transaction.clone(), row.get_number())
            {
                return Err(
                    row.reject(format!("has the same transaction ID and date as row {first}, and the same content"))
                );
            }
            transaction.id = ids.allocate_id(bank_reference, &transaction);
            balances.add_booking(row, transaction.booking_date, transaction.amount_minor, balance_minor);
            entries.push(BankEntry { total: transaction, items: None });
            Ok(())
        })?;
        // Several accounts in a column `IBAN` are those of the payers.
        let is_certain = unread_columns.iter().any(|&(_, title)| is_account_title(title));
        if accounts.len() > 1 && is_certain {
            let reason =
                format!("has rows of the accounts {}; export one account", Vec::from_iter(accounts).join(", "));
            return Err(BankError::reject_file(file_name, reason));
        }
        let account = accounts.pop_first().filter(|_| accounts.is_empty());
        // The counterparty of every row is a search filter, if the title rows name one.
        let title_code = normalize_code(&table.list_title_fields().concat());
        let has_filter =
            ["SUCH", "SEARCH", "FILTER", "FILTR", "RECHERCHE"].iter().any(|part| title_code.contains(part));
        let is_own_account =
            |iban: &String| !has_filter || entries.iter().any(|entry| entry.total.counterparty_iban != *iban);
        let title_account = || find_title_account(&table).filter(|iban| entries.is_empty() || is_own_account(iban));
        let account = account.or_else(title_account).unwrap_or_default();
        let identifying_columns = [&*self.date_column, self.id_column.as_deref().unwrap_or_default()].join("\0");
        let source = compute_digest(normalize_code(&identifying_columns).as_bytes());
        file.statements.push(BankStatement {
            source,
            account,
            digest: compute_digest(bytes),
            balances: balances.compute_balances(&mut file.warnings),
            entries,
            ..BankStatement::default()
        });
        Ok(file)
    }

    /// Returns the index of the column that has the exported account, as opposed to the payer's.
    fn find_account_column(&self, unread_columns: &[(usize, &str)]) -> Option<usize> {
        let is_own_iban = |&&(index, title): &&(usize, &str)| {
            extract_letters(title) == "IBAN" && (index == 0 || self.iban_column.is_some())
        };
        let column = unread_columns.iter().find(|(_, title)| is_account_title(title));
        column.or_else(|| unread_columns.iter().find(is_own_iban)).map(|&(index, _)| index)
    }

    fn has_known_directions(&self, table: &Table, currency: CurrencyUnit) -> bool {
        let mut has_debit = false;
        // The import itself reports invalid rows.
        _ = table.visit_all_rows(|row| self.parse_signed_amount(row, currency).map(|minor| has_debit |= minor < 0));
        has_debit || self.debit_column.is_some() || self.direction_column.is_some()
    }

    fn list_amount_columns(&self) -> impl Iterator<Item = &str> {
        [&self.amount_column].into_iter().chain(&self.debit_column).map(String::as_str)
    }

    fn find_summary_label<'a>(&'a self, row: &'a Row) -> Option<&'a str> {
        let has_summary_word = |field: &&str| SUMMARY_WORDS.iter().any(|word| extract_letters(field).contains(word));
        let date_cell = row.get_cell(&self.date_column);
        let (date_text, has_date) = (date_cell.get_text().ok()?, self.parse_date(date_cell).is_ok());
        if has_summary_word(&date_text) {
            return Some(date_text);
        }
        // A payer may write any message.
        let payer_columns = [&self.id_column, &self.reference_column, &self.iban_column, &self.name_column];
        if has_date && payer_columns.iter().any(|column| get_text(row, column).is_ok_and(|text| !text.is_empty())) {
            return None;
        }
        if let Some(label) = row.list_fields().find(|field| is_balance_label(&extract_letters(field))) {
            return Some(label);
        }
        // Any other text than a label and a currency may describe a payment.
        let is_label = |field: &&str| {
            let is_reference = |word: &str| word.contains(char::is_alphabetic) && word.contains(char::is_numeric);
            let words = field.split_whitespace().filter(|word| word.contains(char::is_alphabetic));
            has_summary_word(field)
                && words.clone().count() <= MAX_LABEL_WORD_COUNT
                && !words.into_iter().any(is_reference)
        };
        let is_text = |field: &&str| field.contains(char::is_alphabetic) && !is_known_currency(&extract_letters(field));
        let mut texts = row.list_fields().filter(is_text);
        texts.next().filter(|label| date_text.is_empty() && is_label(label) && texts.all(|text| is_label(&text)))
    }

    fn list_columns(&self) -> Vec<&str> {
        let optional_columns = [
            &self.id_column,
            &self.debit_column,
            &self.direction_column,
            &self.status_column,
            &self.currency_column,
            &self.balance_column,
            &self.reference_column,
            &self.iban_column,
            &self.name_column,
            &self.text_column,
        ];
        [&self.date_column, &self.amount_column]
            .into_iter()
            .chain(optional_columns.into_iter().flatten())
            .map(String::as_str)
            .collect()
    }

    fn find_skip_reason(&self, row: &Row, currency: CurrencyUnit) -> Result<Option<String>, TableError> {
        let (status, code) = (get_text(row, &self.status_column)?, get_text(row, &self.currency_column)?);
        let has_amount =
            self.list_amount_columns().any(|column| !row.get_cell(column).get_text().is_ok_and(str::is_empty));
        let date_cell = row.get_cell(&self.date_column);
        let date_text = date_cell.get_text()?;
        let has_no_date =
            date_text.is_empty() || date_text.contains(char::is_alphabetic) && self.parse_date(date_cell).is_err();
        Ok(match &self.booked_value {
            // A footer, or the details of the booking above it.
            _ if has_no_date && !has_amount => Some("it has neither a date nor an amount".into()),
            Some(booked) if normalize_code(status) != normalize_code(booked) => {
                Some(format!("its status is {status:?}, not {booked:?}"))
            }
            _ if !["", currency.code].contains(&&*normalize_code(code)) => {
                Some(format!("its currency is {code}, not {}", currency.code))
            }
            _ => None,
        })
    }

    fn parse_row(&self, row: &Row, currency: CurrencyUnit) -> Result<BankTransaction, TableError> {
        let get_line =
            |column| Ok::<_, TableError>(Vec::from_iter(get_text(row, column)?.split_whitespace()).join(" "));
        let date_cell = row.get_cell(&self.date_column);
        let booking_date = self.parse_date(date_cell)?;
        let timestamp = date_cell.get_text()?.parse::<Timestamp>().ok().filter(|_| self.date_format.is_none());
        let amount_minor = self.parse_signed_amount(row, currency)?;
        // Only the reference of a credit names a member.
        let parse_reference = if amount_minor > 0 { Cell::require_identifier } else { Cell::require_text };
        let reference =
            find_cell(row, &self.reference_column).map_or(Ok(None), |cell| cell.parse_optional(parse_reference))?;
        Ok(BankTransaction {
            booking_date,
            utc_date: timestamp.map(|time| Offset::UTC.to_datetime(time).date()).filter(|&date| date != booking_date),
            is_dated: true,
            amount_minor,
            counterparty_name: get_line(&self.name_column)?,
            counterparty_iban: normalize_code(get_text(row, &self.iban_column)?),
            reference: normalize_code(reference.unwrap_or_default()),
            text: get_line(&self.text_column)?,
            ..BankTransaction::default()
        })
    }

    fn parse_date(&self, cell: Cell) -> Result<Date, TableError> {
        match &self.date_format {
            // `%Y` also matches an abbreviated year.
            Some(format) => (Date::strptime(format, cell.require_text()?).ok().filter(|date| date.year() >= 1000))
                .ok_or_else(|| cell.reject(format!("does not match date_format={format:?}"))),
            None => Ok(cell.parse_local_date_time(&TimeZone::system())?.date()),
        }
    }

    fn parse_signed_amount(&self, row: &Row, currency: CurrencyUnit) -> Result<i64, TableError> {
        let parse_amount = |cell| parse_amount(cell, currency);
        let cell = row.get_cell(&self.amount_column);
        let debit_minor =
            find_cell(row, &self.debit_column).map(|cell| cell.parse_optional(parse_amount)).transpose()?.flatten();
        let amount_minor = match (cell.parse_optional(parse_amount)?, debit_minor) {
            (Some(amount_minor), None | Some(0)) => amount_minor,
            (None | Some(0), Some(debit_minor)) => -debit_minor.abs(),
            (None, None) => return Err(cell.reject("is empty, but an amount is required")),
            (Some(_), Some(_)) => return Err(cell.reject("is a credit, but the row also has a debit")),
        };
        let Some(direction) = find_cell(row, &self.direction_column) else { return Ok(amount_minor) };
        let [credit, debit] = [&self.credit_value, &self.debit_value].map(|value| value.as_deref().unwrap_or_default());
        match normalize_code(direction.get_text()?) {
            text if text == normalize_code(debit) => Ok(-amount_minor.abs()),
            text if text == normalize_code(credit) => Ok(amount_minor),
            _ => Err(direction.reject(format!("is neither credit_value={credit:?} nor debit_value={debit:?}"))),
        }
    }
}

fn parse_amount(cell: Cell, currency: CurrencyUnit) -> Result<i64, TableError> {
    match cell.parse_amount(currency.decimal_places, currency.code)? {
        amount_minor if amount_minor.saturating_abs() < MAX_AMOUNT_MINOR => Ok(amount_minor),
        _ => Err(cell.reject("has more than 12 digits")),
    }
}

fn is_account_title(title: &str) -> bool {
    ACCOUNT_TITLES.contains(&&*extract_letters(title))
}

fn parse_account(cell: Cell) -> Option<String> {
    Some(cell.get_text().ok()?.parse::<Iban>().ok()?.as_str().into())
}

/// Returns the IBAN above the header, if there is exactly one. A QR-IBAN is only another name of an account.
fn find_title_account(table: &Table) -> Option<String> {
    let mut accounts = BTreeSet::new();
    for field in table.list_title_fields() {
        let words =
            Vec::from_iter(field.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()));
        for start in 0..words.len() {
            let ends = start + 1..=words.len().min(start + MAX_IBAN_GROUP_COUNT);
            let ibans = ends.filter_map(|end| words[start..end].concat().parse::<Iban>().ok());
            accounts.extend(ibans.filter(|iban| !iban.is_qr_iban()).map(|iban| iban.as_str().to_owned()));
        }
    }
    accounts.pop_first().filter(|_| accounts.is_empty())
}

/// Returns the error for a credit that a column which the mapping omits contradicts.
fn reject_marker(cell: Cell, marker: RowMarker, currency: CurrencyUnit) -> TableError {
    cell.reject(match marker {
        RowMarker::Direction => {
            "suggests that the row is not a booked credit; set the mapping's direction_column".into()
        }
        RowMarker::Status => "suggests that the row is not a booked credit; set the mapping's status_column".into(),
        RowMarker::Currency => format!("is not {}; set the mapping's currency_column", currency.code),
    })
}

fn find_cell<'a>(row: &'a Row, column: &'a Option<String>) -> Option<Cell<'a>> {
    Some(row.get_cell(column.as_deref()?))
}

fn get_text<'a>(row: &'a Row, column: &'a Option<String>) -> Result<&'a str, TableError> {
    find_cell(row, column).map_or(Ok(""), Cell::get_text)
}
