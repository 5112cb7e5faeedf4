//! The bank's file formats: statements in, credit transfers out, and the references that identify a member's payments.
//!
//! This crate converts between bytes and values. It keeps no state and books nothing.

mod account;
mod camt;
mod csv_mapping;
mod error;
mod pain;
mod reference;
mod statement;

pub use account::{Bic, Iban};
pub use camt::{is_xml, parse_camt};
pub use csv_mapping::{CsvMapping, is_non_credit_marker};
pub use error::BankError;
pub use pain::{CreditTransfer, Party, PaymentOrder};
pub use reference::{ReferenceIndex, format_creditor_reference, format_qr_reference};
pub use statement::{BankEntry, BankFile, BankTransaction, CurrencyUnit, MAX_BANK_FILE_BYTES};
