//! The prefix codes of ledger format 2. See `journal/decisions/gossip/log-encoding.md` for their choice.

use super::fields::{Context, ENERGY_UNITS_WH, Energy, FieldReader, FieldWriter, Flag, KINDS, Kind, Number};
use crate::DecodeError;
use crate::bits::{BitReader, BitWriter, NumberCode};
use crate::codec::require_range;
use crate::stream_item::LENGTH_BITS;

/// Holds the bits of an `i32`. A clock rarely runs backwards, so the sign has no bit of its own.
const ELAPSED_MINUTES: NumberCode = NumberCode { width: 3, step: 1 };

#[inline(always)]
fn select_code(field: Number) -> NumberCode {
    let (width, step) = match field {
        Number::Account => (6, 1),
        Number::Channel => (2, 2),
        Number::Charger => (9, 2),
        Number::Driver => (13, 3),
        Number::DurationMinutes => (4, 2),
        Number::Nonce => (14, 4),
        Number::Record | Number::RecordDistance { .. } => (13, 4),
        Number::Reported => (2, 3),
        Number::ReturnedWh => (11, 1),
        Number::Sequence => (10, 3),
        Number::RateIndex | Number::SessionIndex(_) => (0, 1),
        Number::UnitCount(index) => ([4, 7, 13][index], 1),
    };
    NumberCode { width, step }
}

/// Applies where a close is unlikely.
const TRAILING_KINDS: [Kind; KINDS.len()] = {
    let mut kinds = KINDS;
    *kinds.first_chunk_mut().expect("there are more than 6 kinds") =
        [Kind::Payment, Kind::OpenAccount, Kind::Deposit, Kind::TransferIn, Kind::Close, Kind::TransferOut];
    kinds
};

/// An operation starts with the index of its kind in this list, in unary, so it never looks like padding.
#[inline(always)]
fn select_kinds(context: Context) -> &'static [Kind; KINDS.len()] {
    if matches!(context, Context::Start | Context::InnerClose(_)) { &KINDS } else { &TRAILING_KINDS }
}

pub(super) struct Writer(BitWriter);

impl FieldWriter for Writer {
    fn new(elapsed_minutes: i32) -> Self {
        let mut bits = BitWriter::default();
        bits.write_bits(0, LENGTH_BITS);
        bits.write_number(ELAPSED_MINUTES, elapsed_minutes as u32);
        Self(bits)
    }

    fn write_kind(&mut self, context: Context, kind: Option<Kind>) {
        kind.into_iter().for_each(|kind| self.0.write_unary(kind.find_index(select_kinds(context))));
    }

    fn write_number(&mut self, field: Number, value: u32) {
        self.0.write_number(select_code(field), value);
    }

    fn write_flag(&mut self, _: Flag, flag: bool) {
        self.0.write_flag(flag);
    }

    fn write_unit(&mut self, _: Energy, index: usize) {
        self.0.write_unary(index as u32);
    }

    fn write_bits(&mut self, value: u32, width: u32) {
        self.0.write_bits(value, width);
    }

    fn into_bytes(self) -> Vec<u8> {
        self.0.into_bytes()
    }
}

pub(super) struct Reader<'a> {
    bits: BitReader<'a>,
    elapsed_minutes: i32,
}

impl<'a> FieldReader<'a> for Reader<'a> {
    #[inline(always)]
    fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut bits = BitReader::new(bytes);
        let length_bits = bits.read_bits(LENGTH_BITS)?;
        require_range(length_bits == 0, "length_bits", length_bits)?;
        Ok(Self { elapsed_minutes: bits.read_number(ELAPSED_MINUTES)? as i32, bits })
    }

    #[inline(always)]
    fn read_kind(&mut self, context: Context) -> Result<Option<Kind>, DecodeError> {
        if self.bits.is_finished() {
            return Ok(None);
        }
        Ok(Some(Kind::from_index(self.bits.read_unary(KINDS.len() as u32)?, select_kinds(context))))
    }

    #[inline(always)]
    fn read_number(&mut self, field: Number) -> Result<u32, DecodeError> {
        self.bits.read_number(select_code(field))
    }

    #[inline(always)]
    fn read_flag(&mut self, _: Flag) -> Result<bool, DecodeError> {
        self.bits.read_flag()
    }

    #[inline(always)]
    fn read_unit(&mut self, _: Energy) -> Result<usize, DecodeError> {
        let index = self.bits.read_unary(ENERGY_UNITS_WH.len() as u32)? as usize;
        require_range(index < ENERGY_UNITS_WH.len(), "energy_unit", index).map(|()| index)
    }

    #[inline(always)]
    fn read_bits(&mut self, width: u32) -> Result<u32, DecodeError> {
        self.bits.read_bits(width)
    }

    fn finish(self) -> Result<i32, DecodeError> {
        Ok(self.elapsed_minutes)
    }
}
