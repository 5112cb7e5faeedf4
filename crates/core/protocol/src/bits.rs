//! Bit-level encoding, least significant bit first, for the values that every charger receives every day.
//!
//! Most inputs are shorter than a machine word, which is the slow path of a general bit reader: see
//! `journal/decisions/gossip/log-encoding.md`.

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
    /// Returns the class that holds `u32::MAX`.
    #[inline]
    fn get_last_class(self) -> u32 {
        (u32::BITS - self.width).div_ceil(self.step)
    }

    /// Returns the first value of `class`, which is the sum of a geometric series, and the width of its offsets.
    #[inline]
    fn get_class(self, class: u32) -> (u64, u32) {
        let first = (((1 << (class * self.step)) - 1) / ((1 << self.step) - 1)) << self.width;
        (first, (self.width + class * self.step).min(u32::BITS))
    }

    #[inline]
    fn find_class(self, value: u32) -> u32 {
        if self.step == 1 {
            return ((u64::from(value) >> self.width) + 1).ilog2();
        }
        (1..=self.get_last_class()).take_while(|&class| self.get_class(class).0 <= value.into()).count() as u32
    }

    #[inline]
    pub fn count_bits(self, value: u32) -> u32 {
        let class = self.find_class(value);
        class + 1 + self.get_class(class).1
    }
}

/// Returns the width of the short codes for an index below the positive `count`, and their number.
#[inline(always)]
fn split_index_code(count: u32) -> (u32, u32) {
    (count.ilog2(), (1 << count.ilog2()) - (count - (1 << count.ilog2())))
}

pub(crate) const MAX_WORD_BITS: u32 = u64::BITS - u8::BITS;

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    pending_bits: u64,
    /// Below 8 between calls.
    pending_count: u32,
}

impl BitWriter {
    /// Appends to `bytes`.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    /// `value` must fit into `width` bits, at most 32.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u32, width: u32) {
        self.write_word(value.into(), width);
    }

    /// `value` must fit into `width` bits, at most [`MAX_WORD_BITS`]. No branch depends on `width`.
    #[inline(always)]
    pub fn write_word(&mut self, value: u64, width: u32) {
        let (length, (bytes, byte_count)) = (self.bytes.len(), self.push_pending_bits(value, width));
        self.bytes.extend_from_slice(&bytes);
        self.bytes.truncate(length + byte_count);
    }

    /// Like [`Self::write_word`] for each of up to 32 pairs of a value and a width.
    #[inline(always)]
    pub fn write_words(&mut self, words: impl Iterator<Item = (u64, u32)>) {
        // A `u8` offset needs no bounds check.
        let (length, mut buffer, mut offset) = (self.bytes.len(), [0; 256 + size_of::<u64>()], 0_u8);
        for (value, width) in words {
            let (bytes, byte_count) = self.push_pending_bits(value, width);
            buffer[offset.into()..][..bytes.len()].copy_from_slice(&bytes);
            offset += byte_count as u8;
        }
        self.bytes.extend_from_slice(&buffer[..256]);
        self.bytes.truncate(length + usize::from(offset));
    }

    /// Returns the pending bytes and the number of complete ones, which it removes.
    #[inline(always)]
    fn push_pending_bits(&mut self, value: u64, width: u32) -> ([u8; 8], usize) {
        debug_assert!(width <= MAX_WORD_BITS && value >> width == 0, "value={value} exceeds width={width}");
        let (bits, bit_count) = (self.pending_bits | value << self.pending_count, self.pending_count + width);
        (self.pending_bits, self.pending_count) = (bits >> (bit_count / u8::BITS * u8::BITS), bit_count % u8::BITS);
        (bits.to_le_bytes(), (bit_count / u8::BITS) as usize)
    }

    #[inline(always)]
    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// Writes `value` zeros, at most 32, and a one.
    #[inline(always)]
    pub fn write_unary(&mut self, value: u32) {
        self.write_word(1 << value, value + 1);
    }

    /// Writes `quotient` in unary, and then `remainder` in `width` bits, at most 32.
    #[inline(always)]
    pub fn write_rice(&mut self, quotient: u32, remainder: u32, width: u32) {
        if quotient + width < u32::BITS {
            return self.write_bits((remainder << 1 | 1) << quotient, quotient + 1 + width);
        }
        (0..quotient / u32::BITS).for_each(|_| self.write_bits(0, u32::BITS));
        self.write_bits(1 << (quotient % u32::BITS), quotient % u32::BITS + 1);
        self.write_bits(remainder, width);
    }

    /// `mask` must fit into `width` bits, at most 64.
    #[inline(always)]
    pub fn write_mask(&mut self, mask: u64, width: u32) {
        self.write_bits(mask as u32, width.min(u32::BITS));
        self.write_bits((mask >> u32::BITS) as u32, width.saturating_sub(u32::BITS));
    }

    #[inline(always)]
    pub fn write_number(&mut self, code: NumberCode, value: u32) {
        let class = code.find_class(value);
        let (first, width) = code.get_class(class);
        self.write_unary(class);
        self.write_bits(value - first as u32, width);
    }

    /// Writes an `index` below `count`, which is at most `2^31`, in the truncated binary code.
    #[inline(always)]
    pub fn write_index(&mut self, index: u32, count: u32) {
        let (width, short_count) = split_index_code(count);
        // With `width` bits, the first `short_count` values stand for themselves, and each other for two indexes.
        let (is_long, sum) = (index >= short_count, index + short_count);
        let code = if is_long { sum >> 1 | (sum & 1) << width } else { index };
        self.write_bits(code, width + u32::from(is_long));
    }

    /// Pads the last byte with zeros.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(u8::BITS) as usize]);
        self.bytes
    }
}

/// Its methods are always inlined, so that the widths of a [`NumberCode`] become constants.
#[derive(Clone)]
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last 8 bytes, or all of a shorter input, and the bit offset at which they start.
    last_word: u64,
    last_word_offset: usize,
    /// In bits. Never beyond the end of `bytes`.
    offset: usize,
}

impl<'a> BitReader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        let (leading, last) = bytes.split_at(bytes.len().saturating_sub(size_of::<u64>()));
        let last_word = last.iter().rev().fold(0, |word, &byte| word << u8::BITS | u64::from(byte));
        Self { bytes, last_word, last_word_offset: leading.len() * 8, offset: 0 }
    }

    /// Returns at least the next 57 bits, with zeros beyond the end.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        match self.bytes[self.offset / 8..].first_chunk() {
            Some(word) => u64::from_le_bytes(*word) >> (self.offset % 8),
            None => self.last_word.unbounded_shr((self.offset - self.last_word_offset) as u32),
        }
    }

    #[inline(always)]
    fn count_remaining_bits(&self) -> usize {
        self.bytes.len() * 8 - self.offset
    }

    #[inline(always)]
    fn skip_bits(&mut self, bit_count: u32) -> Result<(), DecodeError> {
        if bit_count as usize > self.count_remaining_bits() {
            return Err(DecodeError::Truncated);
        }
        self.offset += bit_count as usize;
        Ok(())
    }

    /// Returns whether only the padding of the last byte is left.
    #[inline(always)]
    pub fn is_finished(&self) -> bool {
        self.count_remaining_bits() < 8 && self.peek_bits() == 0
    }

    /// `width` is at most 32.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> Result<u32, DecodeError> {
        let bits = self.peek_bits() & ((1 << width) - 1);
        self.skip_bits(width).map(|()| bits as u32)
    }

    #[inline(always)]
    pub fn read_flag(&mut self) -> Result<bool, DecodeError> {
        Ok(self.read_bits(1)? == 1)
    }

    /// Reads zeros up to a one. After `maximum` zeros, at most 57, it stops and returns `maximum`.
    #[inline(always)]
    pub fn read_unary(&mut self, maximum: u32) -> Result<u32, DecodeError> {
        let value = self.peek_bits().trailing_zeros().min(maximum);
        self.skip_bits((value + 1).min(maximum)).map(|()| value)
    }

    /// Returns a quotient of at most about `max_quotient`, and a remainder of `width` bits, at most 32.
    #[inline(always)]
    pub fn read_rice(&mut self, max_quotient: u32, width: u32) -> Result<(u32, u32), DecodeError> {
        /// Leaves the one and any remainder within the peeked bits.
        const MAX_ZERO_COUNT: u32 = 24;
        let mut quotient = 0;
        loop {
            let bits = self.peek_bits();
            let zero_count = bits.trailing_zeros();
            if zero_count <= MAX_ZERO_COUNT {
                self.skip_bits(zero_count + 1 + width)?;
                return Ok((quotient + zero_count, (bits >> (zero_count + 1) & ((1 << width) - 1)) as u32));
            }
            self.skip_bits(MAX_ZERO_COUNT)?;
            quotient += MAX_ZERO_COUNT;
            require_range(quotient <= max_quotient, "quotient", quotient)?;
        }
    }

    /// `width` is at most 64.
    #[inline(always)]
    pub fn read_mask(&mut self, width: u32) -> Result<u64, DecodeError> {
        let low = self.read_bits(width.min(u32::BITS))?;
        Ok(u64::from(low) | u64::from(self.read_bits(width.saturating_sub(u32::BITS))?) << u32::BITS)
    }

    /// The inverse of [`BitWriter::write_index`]. No index is below a `count` of 0.
    #[inline(always)]
    pub fn read_index(&mut self, count: u32) -> Result<u32, DecodeError> {
        require_range(count > 0, "index_count", count)?;
        let (width, short_count) = split_index_code(count);
        let code = self.read_bits(width)?;
        Ok(if code < short_count { code } else { (code << 1 | self.read_bits(1)?) - short_count })
    }

    #[inline(always)]
    pub fn read_number(&mut self, code: NumberCode) -> Result<u32, DecodeError> {
        let class = self.read_unary(code.get_last_class() + 1)?;
        require_range(class <= code.get_last_class(), "number_class", class)?;
        let (first, width) = code.get_class(class);
        let value = first + u64::from(self.read_bits(width)?);
        require_range(value <= u32::MAX.into(), "number", value).map(|()| value as u32)
    }
}
