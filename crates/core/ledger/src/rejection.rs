//! Why an entry cannot be applied.

use cowbridge_protocol::{ChargerId, DecodeError, DriverId, KeyId, RecordNumber};

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Rejection {
    /// More updates may make the entry valid. This is never evidence against the origin.
    #[error("the entry is pending: {0}")]
    Pending(#[from] Dependency),
    /// Every charger reaches the same verdict from the same signed bytes, so it convicts the origin.
    #[error("the entry is invalid: {0}")]
    Invalid(#[from] Violation),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Dependency {
    #[error("record={0} is unknown or does not match")]
    Record(RecordNumber),
    #[error("sequence={sequence} of charger={log} is not final or does not match")]
    Transfer { log: ChargerId, sequence: u32 },
    #[error("ledger key={0} has not arrived, or this charger is excluded from it")]
    Key(KeyId),
    #[error("it has an operation that only a later release can check")]
    Release,
    #[error("the page of the evicted account={0} is damaged")]
    AccountPage(u32),
    #[error("the opening balances of driver={0} cannot be read from the genesis file")]
    Founder(DriverId),
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("it cannot be decoded: {0}")]
    Malformed(DecodeError),
    #[error("account={0} does not exist")]
    UnknownAccount(u32),
    #[error("driver={0} already has an account")]
    DuplicateAccount(DriverId),
    #[error("record={0} adds nothing to what the log has already cited")]
    StaleRecord(RecordNumber),
    #[error("amount_wh={amount_wh} must be between 1 and the escrow_wh={escrow_wh} of driver={driver}")]
    Overdraft { driver: DriverId, amount_wh: u32, escrow_wh: u32 },
    #[error("advanced_wh={advanced_wh} must be positive, and amount_wh={amount_wh} less escrow_wh={escrow_wh}")]
    MalformedAdvance { advanced_wh: u32, amount_wh: u32, escrow_wh: u32 },
    #[error(
        "advanced_wh={advanced_wh} exceeds the headroom_wh={headroom_wh} that the allowance leaves driver={driver}"
    )]
    AllowanceExceeded { driver: DriverId, advanced_wh: u32, headroom_wh: u32 },
    #[error("the escrow of driver={0} would exceed the greatest amount")]
    Overflow(DriverId),
    #[error("driver={0} did not authorize it")]
    Unauthorized(DriverId),
    #[error("driver={0} has no open channel with enough steps left")]
    ChannelExhausted(DriverId),
    #[error("channel number={number} does not exceed the previous number={previous_number}")]
    ChannelReused { number: u32, previous_number: u32 },
    #[error("order nonce={nonce} does not exceed the previous nonce={previous_nonce}")]
    OrderReused { nonce: u32, previous_nonce: u32 },
    #[error("sequence={sequence} of charger={log} does not follow the last transfer taken from there")]
    TransferReused { log: ChargerId, sequence: u32 },
    #[error("a transfer names its own source as the destination, or exceeds its order or recall")]
    MalformedTransfer,
    #[error("session_index={session_index} is not open, or returned_wh={returned_wh} exceeds its payment")]
    MalformedClose { session_index: u32, returned_wh: u32 },
    #[error("the voucher at index={index} of record={record} has already been redeemed")]
    VoucherReused { record: RecordNumber, index: u8 },
    #[error("driver={0} already has a key, or is not the number of the guest's key")]
    MalformedGuestKey(DriverId),
    #[error("an entry holds at most one payment and one transfer out")]
    RepeatedOperation,
    #[error("the log has already selected format 3")]
    RepeatedFormatSelection,
    #[error("the log has already selected ledger key={0}")]
    RepeatedKeySelection(KeyId),
    #[error("it follows the terminal entry")]
    EndedLog,
    #[error("only the first entry of a log can cite an abandoned log")]
    MisplacedContinuation,
    #[error("too many sessions are open")]
    TooManyOpenSessions,
    #[error("the log has used up its write budget")]
    WriteBudgetExhausted,
}

impl From<DecodeError> for Rejection {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Unsupported { .. } => Dependency::Release.into(),
            error => Violation::Malformed(error).into(),
        }
    }
}
