use std::path::PathBuf;

use cowbridge_office::OfficeError;
use cowbridge_protocol::DriverId;
use cowbridge_tables::TableError;

#[derive(Debug, thiserror::Error)]
pub enum TreasuryError {
    #[error("the treasury database failed")]
    Database(#[from] rusqlite::Error),
    #[error("a row of the treasury database is malformed")]
    Row(#[from] serde_rusqlite::Error),
    #[error("{path} has schema version {found}, but this release supports version {supported}")]
    SchemaVersion { path: PathBuf, found: u32, supported: u32 },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Office(#[from] OfficeError),
    #[error("no price is set; run `office set-price` first")]
    NoTariff,
    #[error("the books are kept in currency={code} with decimal_places={decimal_places}, which cannot change")]
    CurrencyFixed { code: String, decimal_places: u32 },
    #[error("member={0:?} is unknown; give a member_id from `office import-members`, or a driver number as #N")]
    UnknownMember(String),
    #[error("member={0:?} has no phone yet; run `office collect --member` with the phone's request")]
    NoPhone(String),
    #[error("member={0:?} already has another phone; use `office replace-phone`")]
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
    #[error("no uncollected payment has reference={0:?}")]
    NotVoidable(String),
    #[error("driver={driver} has been blocked for {elapsed_days} of waiting_days={waiting_days}")]
    StillWaiting { driver: DriverId, elapsed_days: i64, waiting_days: u32 },
    #[error("member={0:?} has uncollected payments; refund them and run `office void-payment`")]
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
