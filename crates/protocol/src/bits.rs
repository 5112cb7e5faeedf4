//! Bit-level encoding, least significant bit first, for the values that every charger receives every day.

use bitter::{BitReader as _, LittleEndianReader};

use crate::DecodeError;
use crate::codec::require_range;

/// A code for any `u32` in which small values are short: the class in unary, then the offset within the class.
///
/// Class 0 holds the first `2^width` values, and the offset of each further class is `step` bits wider. A `step` of 1
/// is the Exp-Golomb code of order `width`. A larger one suits values that grow with the ledger's age.
#[derive(Clone, Copy)]
pub(crate) struct NumberCode {
    pub width: u32,
    pub step: u32,
}

impl NumberCode {
    /// Returns the first value and the offset width of each class, up to one that holds `u32::MAX`.
    #[inline]
    fn list_classes(self) -> impl Iterator<Item = (u64, u32)> {
        std::iter::successors(Some((0, self.width)), move |&(first, width)| {
            (width < u32::BITS).then(|| (first + (1 << width), (width + self.step).min(u32::BITS)))
        })
    }
}

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    pending_bits: u64,
    /// Below 32 between calls.
    pending_count: u32,
}

impl BitWriter {
    /// Appends to `bytes`.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// `value` must fit into `width` bits, at most 32.
    #[inline]
    pub fn write_bits(&mut self, value: u32, width: u32) {
        debug_assert!(u64::from(value) >> width == 0, "value={value} exceeds width={width}");
        self.pending_bits |= u64::from(value) << self.pending_count;
        self.pending_count += width;
        if self.pending_count >= u32::BITS {
            self.bytes.extend((self.pending_bits as u32).to_le_bytes());
            self.pending_bits >>= u32::BITS;
            self.pending_count -= u32::BITS;
        }
    }

    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// Writes `value` zeros, at most 32, and a one.
    pub fn write_unary(&mut self, value: u32) {
        self.write_bits(0, value);
        self.write_flag(true);
    }

    pub fn write_number(&mut self, code: NumberCode, value: u32) {
        let mut classes = (0..).zip(code.list_classes());
        let (class, (first, width)) = classes
            .find(|&(_, (first, width))| u64::from(value) < first + (1 << width))
            .expect("the last class holds u32::MAX");
        self.write_unary(class);
        self.write_bits(value - first as u32, width);
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_bits(byte.into(), u8::BITS));
    }

    /// Pads the last byte with zeros.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(u8::BITS) as usize]);
        self.bytes
    }
}

pub(crate) struct BitReader<'a>(LittleEndianReader<'a>);

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(LittleEndianReader::new(bytes))
    }

    /// Returns the number of zeros that come next, counting up to at least 56 or the end of the input.
    #[inline]
    fn peek_zero_count(&mut self) -> u32 {
        self.0.refill_lookahead();
        let bit_count = self.0.lookahead_bits();
        self.0.peek(bit_count).trailing_zeros().min(bit_count)
    }

    /// Returns whether only the padding of the last byte is left.
    #[inline]
    pub fn is_finished(&mut self) -> bool {
        let zero_count = self.peek_zero_count();
        zero_count < u8::BITS && zero_count == self.0.lookahead_bits()
    }

    /// `width` is at most 32.
    #[inline]
    pub fn read_bits(&mut self, width: u32) -> Result<u32, DecodeError> {
        self.0.read_bits(width).map(|bits| bits as u32).ok_or(DecodeError::Truncated)
    }

    #[inline]
    pub fn read_flag(&mut self) -> Result<bool, DecodeError> {
        Ok(self.read_bits(1)? == 1)
    }

    /// Reads zeros up to a one. After `maximum` zeros, at most 33, it stops and returns `maximum`.
    #[inline]
    pub fn read_unary(&mut self, maximum: u32) -> Result<u32, DecodeError> {
        let value = self.peek_zero_count().min(maximum);
        self.0.read_bits((value + 1).min(maximum)).map(|_| value).ok_or(DecodeError::Truncated)
    }

    #[inline(always)]
    pub fn read_number(&mut self, code: NumberCode) -> Result<u32, DecodeError> {
        let class = self.read_unary(u32::BITS + 1)?;
        let (first, width) = code
            .list_classes()
            .nth(class as usize)
            .ok_or(DecodeError::OutOfRange { field: "number_class", value: class.into() })?;
        let value = first + u64::from(self.read_bits(width)?);
        require_range(value <= u32::MAX.into(), "number", value).map(|()| value as u32)
    }

    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let mut bytes = [0; N];
        self.0.read_bytes(&mut bytes).then_some(bytes).ok_or(DecodeError::Truncated)
    }
}
