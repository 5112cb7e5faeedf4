//! Codes columns of numbers in bits. Neighbours in a column are alike, so each chunk of 32 has a code of its own.
//!
//! A value is a wrapping difference. It comes with a *scale*, which the reader knows too, and to which its magnitude is
//! roughly proportional. See `journal/decisions/gossip/dense-summaries.md`.

use crate::DecodeError;
use crate::bits::{BitReader, BitWriter, NumberCode};
use crate::codec::require_range;

const CHUNK_LENGTH: usize = 32;
const COUNT: NumberCode = NumberCode { width: 3, step: 1 };
/// A chunk's signs are a combination of these. Without any, all its values are 0.
const HAS_POSITIVE: u32 = 1;
const HAS_NEGATIVE: u32 = 2;
const SIGN_BITS: u32 = 2;
/// A chunk omits its zeros, at one bit per value, if at least one value in this many is 0.
const MAX_ZERO_INTERVAL: usize = 5;
/// The exponent is the mean excess of the fields' bit lengths over those of their scales, plus this.
const EXPONENT_BIAS: u32 = 32;
const EXPONENT_BITS: u32 = 6;

#[inline(always)]
fn count_bits(value: u32) -> u32 {
    u32::BITS - value.leading_zeros()
}

#[inline(always)]
fn select_code(scale: u32, exponent: u32) -> NumberCode {
    NumberCode { width: (count_bits(scale) + exponent).saturating_sub(EXPONENT_BIAS).min(u32::BITS - 1), step: 1 }
}

/// Maps a difference with one of `signs` to a small number. Only 0 becomes 0.
#[inline(always)]
fn fold_sign(value: u32, signs: u32) -> u32 {
    match signs {
        HAS_POSITIVE => value,
        HAS_NEGATIVE => value.wrapping_neg(),
        _ => value << 1 ^ (value >> 31).wrapping_neg(),
    }
}

#[inline(always)]
fn unfold_sign(field: u32, signs: u32) -> u32 {
    match signs {
        HAS_POSITIVE => field,
        HAS_NEGATIVE => field.wrapping_neg(),
        _ => field >> 1 ^ (field & 1).wrapping_neg(),
    }
}

#[derive(Default)]
pub struct ColumnWriter(BitWriter);

impl ColumnWriter {
    pub fn write_count(&mut self, count: usize) {
        self.0.write_number(COUNT, count as u32);
    }

    #[inline]
    pub fn write_byte(&mut self, byte: u8) {
        self.0.write_bits(byte.into(), u8::BITS);
    }

    /// Writes `values` with a scale of 0. The reader must know their count.
    pub fn write_column(&mut self, values: impl IntoIterator<Item = u32>) {
        self.write_scaled_column(values.into_iter().map(|value| (value, 0)));
    }

    /// Writes pairs of a value and its scale. The reader must know the scales.
    pub fn write_scaled_column(&mut self, pairs: impl IntoIterator<Item = (u32, u32)>) {
        let (mut chunk, mut length) = ([(0, 0); CHUNK_LENGTH], 0);
        for pair in pairs {
            chunk[length] = pair;
            length = (length + 1) % CHUNK_LENGTH;
            if length == 0 {
                self.write_chunk(&mut chunk);
            }
        }
        if length > 0 {
            self.write_chunk(&mut chunk[..length]);
        }
    }

    fn write_chunk(&mut self, chunk: &mut [(u32, u32)]) {
        let (mut signs, mut mask) = (0, 0_u32);
        for (index, &(value, _)) in chunk.iter().enumerate() {
            signs |= (u32::from(value as i32 > 0) * HAS_POSITIVE) | ((value >> 31) * HAS_NEGATIVE);
            mask |= u32::from(value != 0) << index;
        }
        self.0.write_bits(signs, SIGN_BITS);
        if signs == 0 {
            return;
        }
        let has_mask = (chunk.len() - mask.count_ones() as usize) * MAX_ZERO_INTERVAL >= chunk.len();
        self.0.write_flag(has_mask);
        if has_mask {
            self.0.write_bits(mask, chunk.len() as u32);
        }
        let (mut count, mut exponent_sum) = (0, 0);
        for index in 0..chunk.len() {
            let (value, scale) = chunk[index];
            let (is_kept, field) = (value != 0 || !has_mask, fold_sign(value, signs).wrapping_sub(has_mask.into()));
            chunk[count] = (field, scale);
            count += usize::from(is_kept);
            exponent_sum += u32::from(is_kept) * (count_bits(field) + EXPONENT_BIAS - count_bits(scale));
        }
        // Rounding up from 3/4 measured best.
        let exponent = ((4 * exponent_sum + count as u32) / (4 * count as u32)).min((1 << EXPONENT_BITS) - 1);
        self.0.write_bits(exponent, EXPONENT_BITS);
        chunk[..count].iter().for_each(|&(field, scale)| self.0.write_number(select_code(scale, exponent), field));
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0.into_bytes()
    }
}

pub struct ColumnReader<'a>(BitReader<'a>);

impl<'a> ColumnReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(BitReader::new(bytes))
    }

    /// A column of zeros takes hardly any input, so only `maximum` bounds the memory.
    pub fn read_count(&mut self, field: &'static str, maximum: usize) -> Result<usize, DecodeError> {
        let count = self.0.read_number(COUNT)?;
        require_range(count as usize <= maximum, field, count).map(|()| count as usize)
    }

    #[inline]
    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        self.0.read_bits(u8::BITS).map(|bits| bits as u8)
    }

    pub fn read_column(&mut self, count: usize) -> Result<Vec<u32>, DecodeError> {
        self.read_scaled_column(std::iter::repeat_n(0, count))
    }

    /// Returns one value for each of `scales`.
    pub fn read_scaled_column(&mut self, scales: impl IntoIterator<Item = u32>) -> Result<Vec<u32>, DecodeError> {
        let mut values = Vec::from_iter(scales);
        values.chunks_mut(CHUNK_LENGTH).try_for_each(|chunk| self.read_chunk(chunk))?;
        Ok(values)
    }

    /// Replaces each scale in `chunk` with its value.
    fn read_chunk(&mut self, chunk: &mut [u32]) -> Result<(), DecodeError> {
        let signs = self.0.read_bits(SIGN_BITS)?;
        if signs == 0 {
            chunk.fill(0);
            return Ok(());
        }
        let has_mask = self.0.read_flag()?;
        let mask = if has_mask { self.0.read_bits(chunk.len() as u32)? } else { u32::MAX };
        let exponent = self.0.read_bits(EXPONENT_BITS)?;
        for (index, slot) in chunk.iter_mut().enumerate() {
            *slot = match mask >> index & 1 {
                0 => 0,
                _ => {
                    unfold_sign(self.0.read_number(select_code(*slot, exponent))?.wrapping_add(has_mask.into()), signs)
                }
            };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_pairs(pairs: &[(u32, u32)]) -> Vec<u8> {
        let mut writer = ColumnWriter::default();
        writer.write_scaled_column(pairs.iter().copied());
        writer.into_bytes()
    }

    #[test]
    fn column_of_any_values_and_scales_decodes_to_itself_and_no_prefix_decodes() {
        let extremes = [0, 1, 2, 300, i32::MAX as u32, 1 << 31, (1 << 31) + 1, u32::MAX - 300, u32::MAX];
        for seed in 0..2_000_u32 {
            let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
            let mut draw_index = |count: usize| {
                let mut byte = [0];
                random.fill(&mut byte);
                usize::from(byte[0]) % count
            };
            let candidates = [(); 3].map(|()| extremes[draw_index(extremes.len())]);
            let pairs = Vec::from_iter(
                (0..seed % 70).map(|_| (candidates[draw_index(3)], extremes[draw_index(1 + seed as usize % 9)])),
            );
            let bytes = encode_pairs(&pairs);
            let decode = |bytes| ColumnReader::new(bytes).read_scaled_column(pairs.iter().map(|&(_, scale)| scale));
            assert_eq!(decode(&bytes), Ok(pairs.iter().map(|&(value, _)| value).collect()), "seed={seed}");
            if let Some((_, prefix)) = bytes.split_last() {
                assert_eq!(decode(prefix), Err(DecodeError::Truncated), "seed={seed}");
            }
        }
    }

    #[test]
    fn zeros_scales_and_single_outliers_cost_few_bits() {
        assert_eq!(encode_pairs(&[(0, 1_000); 128]).len(), 1);
        let proportional = Vec::from_iter((0..32).map(|index| (1 << (index % 16), 64 << (index % 16))));
        let unscaled = Vec::from_iter(proportional.iter().map(|&(value, _)| (value, 0)));
        assert!(encode_pairs(&proportional).len() < encode_pairs(&unscaled).len());
        let mut pairs = [(5, 0); 32];
        let usual_bytes = encode_pairs(&pairs).len();
        pairs[7].0 = i32::MAX as u32;
        assert!(encode_pairs(&pairs).len() <= usual_bytes + 12);
    }

    #[test]
    fn count_above_the_maximum_is_refused() {
        let mut writer = ColumnWriter::default();
        writer.write_count(11);
        let bytes = writer.into_bytes();
        assert_eq!(ColumnReader::new(&bytes).read_count("row_count", 11), Ok(11));
        let expected = Err(DecodeError::OutOfRange { field: "row_count", value: 11 });
        assert_eq!(ColumnReader::new(&bytes).read_count("row_count", 10), expected);
    }
}
