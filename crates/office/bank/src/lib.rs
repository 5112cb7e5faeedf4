//! The bank's file formats: statements in, credit transfers out, and the references that identify a member's payments.
//!
//! This crate converts between bytes and values. It keeps no state and books nothing.

mod account;
mod archive;
mod camt;
mod csv_account;
mod csv_balances;
mod csv_currency;
mod csv_export;
mod csv_mapping;
mod csv_suggestion;
mod csv_values;
mod error;
mod pain;
mod payment_list;
mod reference;
mod statement;
mod status_report;
mod xml;

pub use account::{Bic, Iban, is_same_account};
pub use archive::{extract_zip, is_zip};
pub use camt::{STATEMENT_SOURCE, is_xml, parse_xml};
pub use csv_mapping::{CsvMapping, LIST_COLUMNS};
pub use csv_suggestion::{MappingSuggestion, suggest_mapping};
pub use csv_values::{RowClassifier, ValueClass, compute_column_key};
pub use error::BankError;
pub use pain::{CreditTransfer, Party, PaymentOrder, PostalAddress, list_ordered_transfers};
pub use payment_list::ListFormat;
pub use reference::{ReferenceIndex, format_creditor_reference, format_qr_reference};
pub use statement::{
    Balances, BankEntry, BankFile, BankStatement, BankTransaction, CurrencyUnit, MAX_BANK_FILE_BYTES, Page,
    compute_digest, normalize_bank_reference,
};
pub use status_report::{OrderStatus, StatusKind, StatusReport};
