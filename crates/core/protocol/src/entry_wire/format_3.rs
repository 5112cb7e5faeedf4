//! The distributions of ledger format 3. They are part of the format, so a release cannot change them.
//!
//! They lie between those of the reference workloads, and keep weight for what grows with the ledger's age. See
//! `journal/decisions/gossip/entropy-coding.md`.

use super::fields::{Context, Energy, FieldReader, FieldWriter, Flag, KINDS, Kind, Number};
use crate::DecodeError;
use crate::ans::{AnsReader, AnsWriter, Distribution, NumberDistribution};
use crate::stream_item::LENGTH_BITS;

/// The symbols of a kind. The end of the entry is symbol 0, so an exhausted input ends the entry. The symbol after
/// these stands for any other kind, whose index in [`KINDS`] follows.
const COMMON_KINDS: [Option<Kind>; 10] = [
    None,
    Some(Kind::Close),
    Some(Kind::Payment),
    Some(Kind::ExtendedPayment),
    Some(Kind::OpenAccount),
    Some(Kind::RelativeDeposit),
    Some(Kind::BindKey),
    Some(Kind::OpenChannel),
    Some(Kind::TransferOut),
    Some(Kind::TransferIn),
];
const KIND_INDEX_BITS: u32 = 5;

#[inline(always)]
fn select_kinds(context: Context) -> &'static Distribution {
    match context {
        Context::Start => &const { Distribution::new(&[1, 140, 36, 15, 30, 26, 1, 2, 3, 1, 1]) },
        Context::InnerClose(_) => &const { Distribution::new(&[1, 244, 3, 1, 1, 1, 1, 1, 1, 1, 1]) },
        Context::LastClose => &const { Distribution::new(&[3, 1, 92, 40, 83, 27, 1, 5, 2, 1, 1]) },
        Context::OpenAccount => &const { Distribution::new(&[1, 1, 140, 60, 1, 30, 18, 2, 1, 1, 1]) },
        Context::Deposit => &const { Distribution::new(&[62, 1, 120, 18, 1, 41, 1, 8, 1, 2, 1]) },
        Context::Preparation => &const { Distribution::new(&[3, 1, 84, 124, 2, 26, 1, 10, 1, 3, 1]) },
        Context::Completion => &const { Distribution::new(&[246, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]) },
    }
}

#[inline(always)]
fn select_units(energy: Energy) -> &'static Distribution {
    match energy {
        Energy::Paid => &const { Distribution::new(&[238, 12, 6]) },
        Energy::Moved => &const { Distribution::new(&[66, 126, 64]) },
    }
}

pub(crate) const CHARGER: NumberDistribution = NumberDistribution::new(8, &[96, 40, 48, 56, 8, 6, 2]);
pub(crate) const DRIVER: NumberDistribution = NumberDistribution::new(12, &[76, 50, 28, 56, 30, 16]);

#[inline(always)]
#[rustfmt::skip]
fn select_numbers(field: Number) -> &'static NumberDistribution {
    use NumberDistribution as Numbers;
    match field {
        Number::Account => &const { Numbers::new(4, &[32, 26, 40, 50, 50, 32, 12, 7, 4, 2, 1]) },
        Number::Channel => &const { Numbers::new(0, &[1, 80, 130, 24, 10, 6, 5]) },
        Number::Charger => &CHARGER,
        Number::Driver => &DRIVER,
        Number::DurationMinutes => &const { Numbers::new(4, &[128, 32, 34, 28, 20, 8, 4, 2]) },
        Number::Nonce | Number::Record | Number::Sequence => {
            &const { Numbers::new(12, &[72, 40, 36, 24, 14, 12, 12, 14, 12, 8, 6, 4, 2]) }
        }
        Number::RecordDistance { is_negative: false } => {
            &const { Numbers::new(7, &[60, 46, 50, 38, 28, 16, 8, 4, 2, 1, 3]) }
        }
        Number::RecordDistance { is_negative: true } => {
            &const { Numbers::new(7, &[24, 22, 36, 44, 38, 32, 24, 16, 9, 5, 3, 2, 1]) }
        }
        Number::RateIndex => &const { Numbers::new(0, &[96, 96, 48, 12, 3, 1]) },
        Number::Reported => &const { Numbers::new(2, &[160, 24, 16, 56]) },
        Number::ReturnedWh => &const { Numbers::new(9, &[44, 38, 54, 56, 38, 16, 6, 3, 1]) },
        Number::SessionIndex(_) => &const { Numbers::new(0, &[152, 64, 32, 5, 1, 1, 1]) },
        Number::UnitCount(0) => &const { Numbers::new(1, &[4, 18, 54, 84, 62, 24, 7, 2, 1]) },
        Number::UnitCount(1) => &const { Numbers::new(4, &[36, 38, 60, 64, 38, 13, 4, 2, 1]) },
        Number::UnitCount(_) => &const { Numbers::new(10, &[34, 32, 50, 64, 48, 18, 6, 3, 1]) },
    }
}

/// Returns the probability that the flag is set, in 256ths.
#[inline(always)]
fn select_weight(field: Flag) -> u32 {
    match field {
        Flag::HasFreeDisk => 128,
        Flag::HasOwnLimit => 32,
        Flag::HasReturnedWh => 64,
        Flag::IsCitation | Flag::IsFoundingEpoch => 64,
        Flag::IsNegativeDistance => 176,
        Flag::IsPartlyAdvanced => 96,
        // A charger collects for several debtors in one entry.
        Flag::IsRepeatedAccount(Context::Deposit, Kind::RelativeDeposit) => 2,
        Flag::IsRepeatedAccount(..) => 254,
        Flag::IsSigned { is_partly_advanced: false } => 140,
        Flag::IsSigned { is_partly_advanced: true } => 28,
    }
}

/// Of the flag that a close names the session before that of the previous close.
const NEXT_SESSION_WEIGHT: u32 = 240;

pub(super) struct Writer {
    symbols: AnsWriter,
    elapsed_minutes: i32,
}

impl FieldWriter for Writer {
    fn new(elapsed_minutes: i32) -> Self {
        Self { symbols: AnsWriter::default(), elapsed_minutes }
    }

    fn write_kind(&mut self, context: Context, kind: Option<Kind>) {
        let symbol = COMMON_KINDS.iter().position(|&common| common == kind);
        self.symbols.write_symbol(select_kinds(context), symbol.unwrap_or(COMMON_KINDS.len()));
        if let (None, Some(kind)) = (symbol, kind) {
            self.symbols.write_bits(kind.find_index(&KINDS), KIND_INDEX_BITS);
        }
    }

    fn write_number(&mut self, field: Number, value: u32) {
        if let Number::SessionIndex(Context::InnerClose(previous)) = field {
            self.symbols.write_flag(value == previous - 1, NEXT_SESSION_WEIGHT);
            if value == previous - 1 {
                return;
            }
        }
        self.symbols.write_number(select_numbers(field), value);
    }

    fn write_flag(&mut self, field: Flag, flag: bool) {
        self.symbols.write_flag(flag, select_weight(field));
    }

    fn write_unit(&mut self, energy: Energy, index: usize) {
        self.symbols.write_symbol(select_units(energy), index);
    }

    fn write_bits(&mut self, value: u32, width: u32) {
        self.symbols.write_bits(value, width);
    }

    fn into_bytes(self) -> Vec<u8> {
        self.symbols.into_bytes(self.elapsed_minutes as u32, LENGTH_BITS)
    }
}

pub(super) struct Reader<'a>(AnsReader<'a>);

impl<'a> FieldReader<'a> for Reader<'a> {
    #[inline(always)]
    fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        AnsReader::new(bytes, LENGTH_BITS).map(Self)
    }

    #[inline(always)]
    fn read_kind(&mut self, context: Context) -> Result<Option<Kind>, DecodeError> {
        Ok(match COMMON_KINDS.get(self.0.read_symbol(select_kinds(context))) {
            Some(&kind) => kind,
            None => Some(Kind::from_index(self.0.read_bits(KIND_INDEX_BITS), &KINDS)),
        })
    }

    #[inline(always)]
    fn read_number(&mut self, field: Number) -> Result<u32, DecodeError> {
        Ok(match field {
            Number::SessionIndex(Context::InnerClose(previous)) if self.0.read_flag(NEXT_SESSION_WEIGHT) => {
                previous - 1
            }
            _ => self.0.read_number(select_numbers(field)),
        })
    }

    #[inline(always)]
    fn read_flag(&mut self, field: Flag) -> Result<bool, DecodeError> {
        Ok(self.0.read_flag(select_weight(field)))
    }

    #[inline(always)]
    fn read_unit(&mut self, energy: Energy) -> Result<usize, DecodeError> {
        Ok(self.0.read_symbol(select_units(energy)))
    }

    #[inline(always)]
    fn read_bits(&mut self, width: u32) -> Result<u32, DecodeError> {
        Ok(self.0.read_bits(width))
    }

    #[inline(always)]
    fn finish(self) -> Result<i32, DecodeError> {
        self.0.finish().map(|residue| residue as i32)
    }
}
