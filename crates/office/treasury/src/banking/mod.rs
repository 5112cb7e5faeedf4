//! Money in and out through the bank: importing its files, matching payments to members, and ordering transfers.

mod accounts;
mod balances;
mod bookings;
mod conversion;
mod decisions;
mod duplicates;
mod identity;
mod import;
mod mappings;
mod matching;
mod overlap;
mod pages;
mod payment_files;
mod payment_list;
mod reports;
mod standing_orders;
mod statement_import;
mod status_reports;
mod transactions;
mod transfers;

pub use accounts::{AccountHolder, BankAccount, BankAccounts, PaymentInstructions};
pub use balances::{BalanceDifference, BankBalance, BankBalances};
pub(crate) use conversion::convert_version_2;
pub use decisions::Decisions;
pub use duplicates::Duplicates;
pub use import::{BankImportRow, BankImportSummary, BankImporter, Subtotal};
pub use mappings::CsvMappings;
pub use payment_files::{Destination, PaymentFile, PaymentFiles, PlannedTransfer};
pub use payment_list::{PaymentList, PaymentOutcome};
pub use standing_orders::ListFile;
pub use transactions::{BankTransactionRow, BankTransactions, TransactionState};
pub use transfers::{Transfer, TransferState, Transfers};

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
    #[error(
        "bank transaction {id} was imported as {stored_amount}, but the file has {amount}; nothing was imported; \
         undo that transaction to let a clerk decide"
    )]
    ConflictingTransaction { id: String, stored_amount: String, amount: String },
    #[error("member_id={member_id} has no bank payment of {amount} that can be charged back")]
    NoPaymentToReverse { member_id: String, amount: String },
    #[error("{file_name} is not XML, so it needs a saved CSV mapping; {}", format_mapping_advice(names))]
    MappingRequired { file_name: String, names: Vec<String> },
    #[error("{0} has no CSV, so it needs no mapping")]
    NoCsvFile(String),
    #[error("name={0} is taken: one name cannot describe both a bank's export and a payment list")]
    MappingOfOtherKind(String),
    #[error("payment lists with these columns have the mapping name={0}; save it under that name")]
    RepeatedListMapping(String),
    #[error("bank transaction {id} may be a duplicate of {candidate_ids}; merge or separate it first")]
    Doubtful { id: String, candidate_ids: String },
    #[error("one statement lists both {id} and {other_id}, so they cannot be merged")]
    Distinct { id: String, other_id: String },
    #[error("{id} exceeds what is left of the batch {batch_id}; merge it, or undo the parts that were split off")]
    ExceededBatch { id: String, batch_id: String },
    #[error("the amounts do not match: {0}")]
    AmountMismatch(String),
    #[error("no difference from the bank's balance ends on date={0}")]
    NoDifference(String),
    #[error(
        "{file_name} is about account={account}, but the cooperative's account is {expected}; nothing was imported"
    )]
    OtherAccount { file_name: String, account: String, expected: String },
    #[error("{file_name} has statements of the accounts {}; set the cooperative's account first", accounts.join(", "))]
    SeveralAccounts { file_name: String, accounts: Vec<String> },
    #[error("country={0:?} must be two letters, such as CH")]
    InvalidCountry(String),
    #[error("no charger has payee={0:?}")]
    UnknownPayee(String),
    #[error("iban={0} is a QR-IBAN, which cannot send or receive a plain transfer; use the account's ordinary IBAN")]
    UnexpectedQrIban(String),
    #[error("iban={0} is not a QR-IBAN")]
    ExpectedQrIban(String),
    #[error("a payment file needs the cooperative's name and bank account; set them first")]
    NoDebtor,
    #[error("unmatched transaction {0} may be the execution of a rejected transfer; settle it first")]
    UnsettledDebit(String),
    #[error("no payee with a bank account is owed anything")]
    NothingToPay,
    #[error("order {order_id} has state={state}, so it cannot be {action}")]
    InvalidTransferState { order_id: String, state: &'static str, action: &'static str },
    #[error("no payment file or transfer has id={0}")]
    UnknownPaymentFile(String),
}

fn format_mapping_advice(names: &[String]) -> String {
    match names {
        [] => "a treasurer must confirm its format; use `office bank suggest-mapping` or the console".into(),
        _ => format!("select one of {}", names.join(", ")),
    }
}

impl BankingError {
    fn reject_amounts(currency: &Currency, amounts: [(&str, i64); 2]) -> Self {
        Self::AmountMismatch(
            amounts.map(|(id, minor)| format!("{id} has {}", currency.format_amount(minor))).join(", and "),
        )
    }
}

impl From<cowbridge_bank::BankError> for crate::TreasuryError {
    fn from(error: cowbridge_bank::BankError) -> Self {
        BankingError::from(error).into()
    }
}

impl Currency {
    pub(crate) fn to_unit(&self) -> CurrencyUnit<'_> {
        CurrencyUnit { code: &self.code, decimal_places: self.decimal_places }
    }
}
