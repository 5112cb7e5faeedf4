//! Money in and out through the bank: importing its files, matching payments to members, and ordering transfers.

mod accounts;
mod import;
mod matching;
mod payment_files;
mod transactions;

pub use accounts::{AccountHolder, BankAccount, PaymentInstructions};
pub use import::{BankImportRow, BankImportSummary, Subtotal};
pub use payment_files::{Destination, PaymentFile, PlannedTransfer};
pub use transactions::{BankTransactionRow, TransactionState};

use cowbridge_bank::CurrencyUnit;

use crate::Currency;

#[derive(Debug, thiserror::Error)]
pub enum BankingError {
    #[error(transparent)]
    Format(#[from] cowbridge_bank::BankError),
    #[error("no bank transaction has id={0}")]
    UnknownTransaction(String),
    #[error("bank transaction {id} has state={state}, so it cannot be {action}")]
    InvalidState { id: String, state: &'static str, action: &'static str },
    #[error("bank transaction {id} was imported as {stored_amount}, but the file has {amount}; nothing was imported")]
    ConflictingTransaction { id: String, stored_amount: String, amount: String },
    #[error("member_id={member_id} has no bank payment of {amount} that can be charged back")]
    NoPaymentToReverse { member_id: String, amount: String },
    #[error("{file_name} is not XML, so it needs a saved CSV mapping; saved: [{}]", names.join(", "))]
    MappingRequired { file_name: String, names: Vec<String> },
    #[error("no charger has payee={0:?}")]
    UnknownPayee(String),
    #[error("iban={0} is a QR-IBAN, which cannot send or receive a plain transfer; use the account's ordinary IBAN")]
    UnexpectedQrIban(String),
    #[error("iban={0} is not a QR-IBAN")]
    ExpectedQrIban(String),
    #[error("a payment file needs the cooperative's name and bank account; set them first")]
    NoDebtor,
    #[error("unmatched transaction {0} is from a payment file that these books lack; settle it first")]
    LostPaymentFile(String),
    #[error("no payee with a bank account is owed anything")]
    NothingToPay,
    #[error("no payment file has file_id={0}")]
    UnknownPaymentFile(String),
}

impl From<cowbridge_bank::BankError> for crate::TreasuryError {
    fn from(error: cowbridge_bank::BankError) -> Self {
        BankingError::from(error).into()
    }
}

impl Currency {
    fn to_unit(&self) -> CurrencyUnit<'_> {
        CurrencyUnit { code: &self.code, decimal_places: self.decimal_places }
    }
}
