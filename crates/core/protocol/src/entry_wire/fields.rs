//! The fields of an entry, and what a ledger format must supply to code them.

use crate::{DecodeError, Operation};

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Kind {
    Payment,
    OpenAccount,
    Close,
    Deposit,
    TransferOut,
    TransferIn,
    OpenChannel,
    ExpiringRequest,
    TransferRequest,
    AdvancedPayment,
    BindKey,
    SelectEpoch,
    Report,
    SwitchPlan,
    ExtendedPayment,
    CiteAllowance,
    Recall,
    ExtendedReport,
    SelectFormat,
    RelativeDeposit,
    SelectKey,
    EndLog,
    ContinueLog,
    SelectRate,
    FaultReport,
    RedeemVoucher,
    SelectSigning,
    /// An index beyond [`KINDS`], which is left to a later release.
    Unknown(u8),
}

#[rustfmt::skip]
pub(super) const KINDS: [Kind; 27] = [
    Kind::Close, Kind::Payment, Kind::OpenAccount, Kind::TransferOut, Kind::Deposit, Kind::TransferIn,
    Kind::OpenChannel, Kind::ExpiringRequest, Kind::TransferRequest, Kind::AdvancedPayment, Kind::BindKey,
    Kind::ExtendedPayment, Kind::SelectEpoch, Kind::Report, Kind::SwitchPlan, Kind::CiteAllowance, Kind::Recall,
    Kind::ExtendedReport, Kind::SelectFormat, Kind::RelativeDeposit, Kind::SelectKey, Kind::EndLog, Kind::ContinueLog,
    Kind::SelectRate, Kind::FaultReport, Kind::RedeemVoucher, Kind::SelectSigning,
];

impl Kind {
    /// `kinds` is a permutation of [`KINDS`].
    pub fn find_index(self, kinds: &[Self; KINDS.len()]) -> u32 {
        match self {
            Self::Unknown(index) => index.into(),
            _ => kinds.iter().position(|&listed| listed == self).expect("every kind is listed") as u32,
        }
    }

    #[inline(always)]
    pub fn from_index(index: u32, kinds: &[Self; KINDS.len()]) -> Self {
        kinds.get(index as usize).copied().unwrap_or(Self::Unknown(index as u8))
    }
}

/// What the previous operation says about the next. A charger writes closes first, by descending `session_index`, then
/// what brings an account up to date, and then the payment or the transfer.
#[derive(Clone, Copy)]
pub(super) enum Context {
    Start,
    /// A close with this nonzero `session_index`.
    InnerClose(u32),
    LastClose,
    OpenAccount,
    Deposit,
    /// Any other operation that usually precedes a payment.
    Preparation,
    /// Any operation that usually ends its entry.
    Completion,
}

impl Context {
    #[inline(always)]
    pub fn from_operation(previous: &Operation) -> Self {
        match *previous {
            Operation::Close { session_index: 0, .. } => Self::LastClose,
            Operation::Close { session_index, .. } => Self::InnerClose(session_index),
            Operation::OpenAccount { .. } => Self::OpenAccount,
            Operation::Deposit { .. } | Operation::RelativeDeposit { .. } => Self::Deposit,
            Operation::BindKey { .. }
            | Operation::OpenChannel { .. }
            | Operation::TransferIn { .. }
            | Operation::CiteAllowance { .. }
            | Operation::SelectEpoch(_) => Self::Preparation,
            _ => Self::Completion,
        }
    }
}

/// An energy is the index of one of these units, then a count of that unit. Drivers type round amounts, and wallets move
/// whole steps of a channel.
pub(super) const ENERGY_UNITS_WH: [u32; 3] = [500, 100, 1];

#[derive(Clone, Copy)]
pub(super) enum Energy {
    /// The amount of a payment.
    Paid,
    /// An advance, a transfer or a recall.
    Moved,
}

#[derive(Clone, Copy)]
pub(super) enum Number {
    Account,
    Channel,
    Charger,
    Driver,
    DurationMinutes,
    Nonce,
    Record,
    /// A negative distance is coded as its bitwise complement.
    RecordDistance {
        is_negative: bool,
    },
    /// An index among the rates of a tariff, or among the tariffs that a block cites.
    RateIndex,
    Reported,
    ReturnedWh,
    Sequence,
    SessionIndex(Context),
    /// A count of the unit at this index of [`ENERGY_UNITS_WH`].
    UnitCount(usize),
}

#[derive(Clone, Copy)]
pub(super) enum Flag {
    HasFreeDisk,
    HasOwnLimit,
    HasReturnedWh,
    IsCitation,
    IsFoundingEpoch,
    IsNegativeDistance,
    IsPartlyAdvanced,
    IsRepeatedAccount(Context, Kind),
    IsSigned { is_partly_advanced: bool },
}

pub(super) trait FieldWriter {
    fn new(elapsed_minutes: i32) -> Self;

    /// `None` ends the entry.
    fn write_kind(&mut self, context: Context, kind: Option<Kind>);

    fn write_number(&mut self, field: Number, value: u32);

    fn write_flag(&mut self, field: Flag, flag: bool);

    fn write_unit(&mut self, energy: Energy, index: usize);

    fn write_bits(&mut self, value: u32, width: u32);

    fn into_bytes(self) -> Vec<u8>;
}

/// The inverse of a [`FieldWriter`]. Each operation consumes input, so the length of the input bounds their number.
pub(super) trait FieldReader<'a>: Sized {
    fn new(bytes: &'a [u8]) -> Result<Self, DecodeError>;

    fn read_kind(&mut self, context: Context) -> Result<Option<Kind>, DecodeError>;

    fn read_number(&mut self, field: Number) -> Result<u32, DecodeError>;

    fn read_flag(&mut self, field: Flag) -> Result<bool, DecodeError>;

    fn read_unit(&mut self, energy: Energy) -> Result<usize, DecodeError>;

    fn read_bits(&mut self, width: u32) -> Result<u32, DecodeError>;

    /// Returns the elapsed minutes.
    fn finish(self) -> Result<i32, DecodeError>;
}
