//! The bank's file formats: statements in, credit transfers out, and the references that identify a member's payments.
//!
//! This crate converts between bytes and values. It keeps no state and books nothing.

mod account;
mod archive;
mod camt;
mod csv_balances;
mod csv_mapping;
mod error;
mod pain;
mod reference;
mod row_markers;
mod statement;
mod status_report;
mod xml;

pub use account::{Bic, Iban};
pub use archive::{extract_zip, is_zip};
pub use camt::{STATEMENT_SOURCE, is_xml, parse_xml};
pub use csv_mapping::CsvMapping;
pub use error::BankError;
pub use pain::{CreditTransfer, Party, PaymentOrder, PostalAddress, list_ordered_transfers};
pub use reference::{ReferenceIndex, format_creditor_reference, format_qr_reference};
pub use row_markers::{MarkerFinder, RowMarker, is_marker_title};
pub use statement::{
    Balances, BankEntry, BankFile, BankStatement, BankTransaction, CurrencyUnit, MAX_BANK_FILE_BYTES, compute_digest,
    normalize_bank_reference,
};
pub use status_report::{OrderStatus, StatusKind, StatusReport};
