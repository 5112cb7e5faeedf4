//! The content of a bank file, whatever its format.

use std::collections::HashMap;

use jiff::civil::Date;

use crate::BankError;

/// About 50,000 transactions in camt.053.
pub const MAX_BANK_FILE_BYTES: usize = 128 << 20;

/// The currency of the books.
#[derive(Clone, Copy)]
pub struct CurrencyUnit<'a> {
    /// ISO 4217.
    pub code: &'a str,
    pub decimal_places: u32,
}

#[derive(Debug, Default, Eq, PartialEq)]
pub struct BankFile {
    /// Booked entries in the currency of the books.
    pub entries: Vec<BankEntry>,
    /// One sentence for each skipped entry and each inconsistent balance.
    pub warnings: Vec<String>,
    pub ignored_columns: Vec<String>,
}

/// One booking on the account. The amounts of `transactions` add up to its amount.
#[derive(Debug, Eq, PartialEq)]
pub struct BankEntry {
    /// Equal in a camt.053 that has only the total of a batch and in the camt.054 that itemizes it. A transaction
    /// with this ID has the whole amount.
    pub id: String,
    pub transactions: Vec<BankTransaction>,
}

/// Texts are empty where the file has no value.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct BankTransaction {
    /// Equal in every file that reports this transaction under the same bank reference.
    pub id: String,
    pub booking_date: Date,
    /// Negative for a debit.
    pub amount_minor: i64,
    /// The bank marks it as the reversal or return of an earlier transaction.
    pub is_reversal: bool,
    pub counterparty_name: String,
    pub counterparty_iban: String,
    /// The structured reference, without spaces.
    pub reference: String,
    /// For the total of a batch, its payment information ID.
    pub end_to_end_id: String,
    pub text: String,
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

pub(crate) fn format_id(bank_reference: Option<&str>, transaction: &BankTransaction) -> String {
    let BankTransaction { booking_date, amount_minor, counterparty_name, counterparty_iban, reference, text, .. } =
        transaction;
    let bank_reference = bank_reference.map(crate::account::normalize_code).unwrap_or_else(|| {
        let content = format!("{amount_minor}\0{counterparty_name}\0{counterparty_iban}\0{reference}\0{text}");
        blake3::hash(crate::account::normalize_code(&content).as_bytes()).to_hex()[..20].to_uppercase()
    });
    // Spreadsheets drop leading zeros.
    format!("{booking_date}/{}/{}", if *amount_minor < 0 { 'D' } else { 'C' }, bank_reference.trim_start_matches('0'))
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
