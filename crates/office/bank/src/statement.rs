//! The content of a bank file, whatever its format.

use std::collections::HashMap;

use jiff::civil::Date;

use crate::account::normalize_code;
use crate::{BankError, StatusReport};

/// About 50,000 transactions in camt.053.
pub const MAX_BANK_FILE_BYTES: usize = 128 << 20;
/// Keeps the sum of a file's amounts within 64 bits.
pub(crate) const MAX_AMOUNT_MINOR: i64 = 1_000_000_000_000;

/// The currency of the books.
#[derive(Clone, Copy)]
pub struct CurrencyUnit<'a> {
    /// ISO 4217.
    pub code: &'a str,
    pub decimal_places: u32,
}

#[derive(Debug, Default, Eq, PartialEq)]
pub struct BankFile {
    pub statements: Vec<BankStatement>,
    pub status_reports: Vec<StatusReport>,
    /// One sentence for each skipped entry and each inconsistent balance.
    pub warnings: Vec<String>,
    pub ignored_columns: Vec<String>,
}

/// A list of bookings on one account, in which no booking occurs twice.
#[derive(Debug, Default, Eq, PartialEq)]
pub struct BankStatement {
    /// The kind of camt message, or a digest of the CSV mapping. One source gives a booking one date and reference.
    pub source: String,
    /// Equal only if the same file is read again.
    pub digest: String,
    /// The bank's ID of a camt.053 statement or camt.054 notification, or empty. Each has entries that no other has.
    pub id: String,
    /// An IBAN, another account number, or empty.
    pub account: String,
    pub balances: Option<Balances>,
    pub page: Option<Page>,
    /// Booked entries in the currency of the books.
    pub entries: Vec<BankEntry>,
}

/// One of several files into which the bank has split a message or a statement.
#[derive(Debug, Eq, PartialEq)]
pub struct Page {
    /// The ID of its statement. For a page of a message, that of its first one.
    pub series_id: String,
    pub message_id: String,
    /// In seconds, by the bank's clock.
    pub creation_time: i64,
    /// Of its last entry, or else of its creation.
    pub date: Date,
    /// From 1.
    pub number: u32,
    pub is_last: bool,
    pub is_of_message: bool,
}

/// The account's booked balance before and after the entries of a statement.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Balances {
    pub opening_minor: i64,
    pub closing_minor: i64,
    /// The date of the first entry. Banks differ in how they date the opening balance itself.
    pub first_date: Date,
    pub last_date: Date,
}

/// One booking on the account.
#[derive(Debug, Eq, PartialEq)]
pub struct BankEntry {
    /// Has the whole amount.
    pub total: BankTransaction,
    /// For a batch, the transactions whose amounts the file gives. They need not add up to `total`.
    pub items: Option<Vec<BankTransaction>>,
}

/// Texts are empty where the file has no value.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct BankTransaction {
    /// Unique within the statement, and derived from it alone. Another file may give this transaction another ID.
    pub id: String,
    /// The bank's reference of the transaction.
    pub bank_reference: String,
    /// The bank's reference of the entry that contains it.
    pub entry_reference: String,
    /// The unique end-to-end transaction reference, a UUID.
    pub uetr: String,
    pub booking_date: Date,
    /// The date in UTC of a CSV row with an offset, if that differs. Releases up to 0.3.0 stored it as the booking date.
    pub utc_date: Option<Date>,
    /// False if the file has no booking date, so that `booking_date` is an estimate.
    pub is_dated: bool,
    /// Negative for a debit.
    pub amount_minor: i64,
    /// What banks have subtracted from the original amount to give `amount_minor`.
    pub charges_minor: i64,
    /// The bank marks it as the reversal or return of an earlier transaction.
    pub is_reversal: bool,
    pub counterparty_name: String,
    pub counterparty_town: String,
    pub counterparty_country: String,
    pub counterparty_iban: String,
    /// The structured reference, without spaces.
    pub reference: String,
    pub end_to_end_id: String,
    /// The instruction, payment information and message IDs of the order that caused it.
    pub order_ids: Vec<String>,
    pub text: String,
    /// The text of a CSV row of details. It may name a member, but is no part of the transaction's identity.
    pub detail_text: String,
}

/// Assigns IDs within one statement.
#[derive(Default)]
pub(crate) struct IdAllocator {
    occurrence_counts: HashMap<String, u32>,
}

impl IdAllocator {
    /// Banks reuse a reference on later days, for a reversal and within a batch. So an ID also has the date, the
    /// direction and an occurrence number. Without `bank_reference`, a hash of the transaction's content replaces it.
    pub fn allocate_id(&mut self, bank_reference: Option<&str>, transaction: &BankTransaction) -> String {
        let id = format_id(bank_reference, transaction);
        let occurrence_count = self.occurrence_counts.entry(id.clone()).or_default();
        *occurrence_count += 1;
        if *occurrence_count == 1 { id } else { format!("{id}#{occurrence_count}") }
    }
}

impl BankTransaction {
    /// Replaces the bank's reference in the ID of a transaction that has none.
    pub fn compute_content_digest(&self) -> String {
        let Self { amount_minor, counterparty_name, counterparty_iban, reference, text, .. } = self;
        let content = format!("{amount_minor}\0{counterparty_name}\0{counterparty_iban}\0{reference}\0{text}");
        normalize_bank_reference(&compute_digest(normalize_code(&content).as_bytes()))
    }
}

fn format_id(bank_reference: Option<&str>, transaction: &BankTransaction) -> String {
    let reference = bank_reference.map_or_else(|| transaction.compute_content_digest(), normalize_bank_reference);
    format!("{}/{}/{reference}", transaction.booking_date, if transaction.amount_minor < 0 { 'D' } else { 'C' })
}

/// Returns the form in which two files' references can be compared. Spreadsheets drop leading zeros.
pub fn normalize_bank_reference(reference: &str) -> String {
    normalize_code(reference).trim_start_matches('0').into()
}

/// Returns a hash of 80 bits, in hexadecimal.
pub fn compute_digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..20].into()
}

pub(crate) fn check_file_size(file_name: &str, bytes: &[u8]) -> Result<(), BankError> {
    if bytes.len() > MAX_BANK_FILE_BYTES {
        let reason = format!("size={} bytes exceeds the limit of {MAX_BANK_FILE_BYTES} bytes", bytes.len());
        return Err(BankError::reject_file(file_name, reason));
    }
    Ok(())
}

/// Decodes `bytes` with the encoding that `label` names. A byte order mark takes precedence.
pub(crate) fn decode_text<'a>(
    file_name: &str,
    bytes: &'a [u8],
    label: &str,
) -> Result<std::borrow::Cow<'a, str>, BankError> {
    match find_encoding(label)?.decode(bytes) {
        (text, _, false) => Ok(text),
        (_, encoding, true) => Err(BankError::reject_file(file_name, format!("is not valid {}", encoding.name()))),
    }
}

pub(crate) fn find_encoding(label: &str) -> Result<&'static encoding_rs::Encoding, BankError> {
    encoding_rs::Encoding::for_label(label.as_bytes())
        .ok_or_else(|| BankError::reject_field("encoding", label, "is unknown; examples are utf-8 and windows-1252"))
}
