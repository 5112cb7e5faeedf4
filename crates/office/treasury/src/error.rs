use std::path::PathBuf;

use cowbridge_office::OfficeError;
use cowbridge_protocol::DriverId;
use cowbridge_tables::TableError;

#[derive(Debug, thiserror::Error)]
pub enum TreasuryError {
    #[error(transparent)]
    Banking(#[from] crate::banking::BankingError),
    #[error(transparent)]
    Dispute(#[from] crate::DisputeError),
    #[error(transparent)]
    Host(#[from] crate::HostError),
    #[error(transparent)]
    LateSale(#[from] crate::LateSaleError),
    #[error(transparent)]
    Voucher(#[from] crate::VoucherError),
    #[error(transparent)]
    Phone(#[from] crate::PhoneError),
    #[error("the treasury database failed")]
    Database(#[from] rusqlite::Error),
    #[error("a row of the treasury database is malformed")]
    Row(#[from] serde_rusqlite::Error),
    #[error("{path} has schema version {found}, but this release supports version {supported}")]
    SchemaVersion { path: PathBuf, found: u32, supported: u32 },
    #[error("a value in the treasury database is malformed")]
    Json(#[from] serde_json::Error),
    #[error("a record in the treasury database is malformed")]
    Record(#[from] cowbridge_protocol::DecodeError),
    #[error("{0} is missing or empty; run `office restore`")]
    Missing(PathBuf),
    #[error("{path} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error("a write to the treasury database is outside a transaction, or its transaction has failed")]
    NoTransaction,
    #[error("cannot write to the mirror {path}: {reason}; reconnect it, or run `office mirror --stop`")]
    Mirror { path: PathBuf, reason: String },
    #[error(
        "the change is saved in the mirror only, and takes effect as soon as the office's own disk works; check the result \
         before you repeat the command. `office bank export-file` then writes a payment file that it has created"
    )]
    CommittedToMirror(#[source] rusqlite::Error),
    #[error("{0}; whatever could count credit twice waits for `office resume`")]
    Held(String),
    #[error(
        "payment reference={reference} bought {granted_wh} Wh before the restore, but {expected_wh} Wh at the backup's \
         price; enter the price of that day with `office set-price --effective`"
    )]
    LostPrice { reference: String, granted_wh: i64, expected_wh: i64 },
    #[error(
        "{0} grants have no payment; import the bank files again, repeat the desk top-ups, run `office match-grant`, or pass --write-off-unmatched"
    )]
    UnmatchedGrants(u32),
    #[error(
        "record={record} has granted {granted_wh} Wh for another amount than payment reference={reference:?}, which buys \
         {payment_wh} Wh; correct the payment, or pass --repaid-minor with the part of it that has repaid a debt, or 0"
    )]
    GrantAmountDiffers { record: cowbridge_protocol::RecordNumber, reference: String, granted_wh: i64, payment_wh: i64 },
    #[error("repaid_minor={repaid_minor} must be from 0 to {max_minor} for payment reference={reference:?}")]
    InvalidRepayment { reference: String, repaid_minor: i64, max_minor: i64 },
    #[error("the office has not been restored from a backup")]
    NotRestored,
    #[error("date={date} must be from that of the backup, {backup_date}, to today's, {current_date}")]
    InvalidRestoreDate { date: String, backup_date: String, current_date: String },
    #[error("decisions since the backup may be lost; enter them again, then run `office confirm-decisions {0}`")]
    UnconfirmedDecisions(String),
    #[error("record={0} is not a grant without a payment; see `office unmatched-grants`")]
    UnknownGrant(cowbridge_protocol::RecordNumber),
    #[error("member={member:?} has no payment with reference={reference:?}")]
    NoMemberPayment { member: String, reference: String },
    #[error("payment reference={0:?} may be from before a restore, and waits for `office release-payments`")]
    HeldPayment(String),
    #[error("no held payment has reference={0:?}; see `office held-payments`")]
    NotHeld(String),
    #[error(
        "the office was restored, and may lack payment files; check the bank's orders, then run `office confirm-payouts`"
    )]
    PayoutsHeld,
    #[error(
        "{file_id}, a payment file that these books lack, has paid {amount}; run `office lost-transfer` for each payee or with --charges, and `office bank link` for a returned payment"
    )]
    UnexplainedPaymentFile { file_id: String, amount: String },
    #[error("file_id={0} is in the books, so its transfers are not lost")]
    KnownPaymentFile(String),
    #[error("a lost transfer must name a payee or a member")]
    TransferToCooperative,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Office(#[from] OfficeError),
    #[error("no price is set; run `office set-price` first")]
    NoTariff,
    #[error("tariff={0} is not scheduled; a price that has taken effect can only be replaced by a new one")]
    TariffNotScheduled(u32),
    #[error("the books are kept in currency={code} with decimal_places={decimal_places}, which cannot change")]
    CurrencyFixed { code: String, decimal_places: u32 },
    #[error("member={0:?} is unknown; give a member_id from `office import-members`, or a driver number as #N")]
    UnknownMember(String),
    #[error("member={0:?} has no phone yet; run `office collect --member` with the phone's request")]
    NoPhone(String),
    #[error("member={0:?} has never had a phone, and so has no credit; `office refund-payment` returns a payment")]
    NoCreditToRefund(String),
    #[error("member={0:?} already has another phone; use `office replace-phone` or `office phones add`")]
    OtherPhone(String),
    #[error("this phone belongs to member={0:?}")]
    OtherMember(String),
    #[error("this phone is not enrolled, or was replaced or blocked; for a member's first phone pass --member")]
    UnknownPhone,
    #[error("the request names no charger in good standing; sync the phone and write a new request")]
    NoUsableCharger,
    #[error("charger={0:?} is not in the roster")]
    UnknownCharger(String),
    #[error("period={period} does not exist; the open period is {open_period}")]
    UnknownPeriod { period: u32, open_period: u32 },
    #[error("reference={0:?} is already recorded with other values; a correction needs a new reference")]
    ReferenceReused(String),
    #[error(
        "amount_minor={amount_minor} is not due under reference={reference:?}, whose sales give at most \
         max_minor={max_minor}; `office alarms` has their present amounts"
    )]
    AmountNotDue { reference: String, amount_minor: i32, max_minor: i64 },
    #[error("reference={reference:?} is already recorded as {recorded}")]
    PaymentConflict { reference: String, recorded: String },
    #[error("the command books nothing: it repeats an earlier one, or its amount is 0")]
    NothingToBook,
    #[error("amount_minor={amount_minor} must buy between 1 Wh and 2.1 GWh")]
    AmountOutOfRange { amount_minor: i64 },
    #[error("no payment of money has reference={0:?}")]
    UnknownPayment(String),
    #[error("the payment with reference={reference:?} is already {state}")]
    AlreadyReversed { reference: String, state: String },
    #[error("the account of member={0:?} is closed")]
    AccountClosed(String),
    #[error("member={0:?} can still spend their credit; block and close the account first")]
    NotClosed(String),
    #[error("this wallet is not enrolled, or was replaced; run `office enroll-driver` for a new one")]
    UnknownWallet,
    #[error("no closed period withholds a payout of charger={0:?}")]
    NothingWithheld(String),
    #[error("payable={0} does not exist, or is already paid")]
    UnknownPayable(i64),
    #[error("reference={0:?} identifies an earlier payment out; give this one its own reference")]
    OrderReused(String),
    #[error(
        "member={0:?} has sessions that are not final or late sales that are undecided, which change the amount; wait for them"
    )]
    PendingSessions(String),
    #[error("amount_wh={amount_wh} exceeds the uncompensated_wh={uncompensated_wh} in doubt at charger={charger:?}")]
    ExcessiveCompensation { charger: String, amount_wh: i64, uncompensated_wh: i64 },
    #[error("period={period} has no statement for {party:?}")]
    NoStatement { party: String, period: u32 },
    #[error("period={period} cannot be closed: {caveat}")]
    Unconfirmed { period: u32, caveat: crate::Caveat },
    #[error("a session's tariff has no VAT rate; pass --vat-percent")]
    NoVatRate,
    #[error("no uncollected payment has reference={0:?}")]
    NotVoidable(String),
    #[error("driver={driver} has been blocked for {elapsed_days} of waiting_days={waiting_days}")]
    StillWaiting { driver: DriverId, elapsed_days: i64, waiting_days: u32 },
    #[error(
        "member={0:?} has uncollected payments; run `office refund-payment` for each, or `office void-payment` for a make-good that no dispute has granted"
    )]
    UncollectedPayments(String),
    #[error("last_sequence={last_sequence} is not the last entry: the office holds {held_length} entries of that log")]
    NotLastEntry { last_sequence: u32, held_length: u32 },
    #[error("charger={0:?} has no pending retirement")]
    NoRetirement(String),
    #[error("period={0} does not balance; see `office reconcile`")]
    Unbalanced(u32),
    #[error("charger={charger:?} has no {field}, which a charge detail record requires")]
    IncompleteSite { charger: String, field: &'static str },
}

impl cowbridge_tables::VisitError for TreasuryError {
    fn into_row_error(self) -> std::result::Result<TableError, Self> {
        match self {
            Self::Table(error) => Ok(error),
            error => Err(error),
        }
    }
}
