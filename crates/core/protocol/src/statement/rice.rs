//! Codes the differences between two frontiers in the dense coding of a statement.
//!
//! The busiest log of a valley grows a hundred times as fast as the quietest. So each log has a Rice code of its own,
//! scaled by the range of its lengths in the flight so far. See `journal/decisions/gossip/entropy-coding.md`.

use super::MAX_SECTION_LOG_COUNT;
use super::section::{Length, list_indexes};
use crate::DecodeError;
use crate::bits::{BitReader, BitWriter, MAX_WORD_BITS, NumberCode};
use crate::codec::require_range;

/// Keeps a log whose lengths have hardly varied yet from having a scale of 0.
const MIN_RANGE: u32 = 8;
/// The fractional bits of a distance that has been divided by its log's scale.
const FRACTION_BITS: u32 = 24;
/// A frontier's *exponent* is the binary logarithm of the mean of those quotients, plus [`FRACTION_BITS`]. It is coded
/// as a difference from this.
const USUAL_EXPONENT: u32 = FRACTION_BITS - 3;
const EXPONENT: NumberCode = NumberCode { width: 2, step: 1 };
const MAX_EXPONENT: u32 = FRACTION_BITS + u32::BITS;
/// The choice of the exponent keeps the sum of a frontier's quotients below this.
const MAX_QUOTIENT: u32 = 4 * MAX_SECTION_LOG_COUNT as u32;
/// A mask lists its rarer bits, if at most one in this many is one of them.
const MIN_SPARSE_INTERVAL: u32 = 5;
const SPARSE_COUNT: NumberCode = NumberCode { width: 2, step: 1 };

/// The least and the greatest length of each log, in the frontiers that a flight has had under one header.
pub(super) struct LengthRanges {
    minimums: [u32; MAX_SECTION_LOG_COUNT],
    maximums: [u32; MAX_SECTION_LOG_COUNT],
}

impl Default for LengthRanges {
    fn default() -> Self {
        Self { minimums: [u32::MAX; _], maximums: [0; _] }
    }
}

impl LengthRanges {
    #[inline(always)]
    pub fn add_frontier(&mut self, frontier: &[Length]) {
        for ((minimum, maximum), &length) in self.minimums.iter_mut().zip(&mut self.maximums).zip(frontier) {
            let length = u32::from_le_bytes(length);
            (*minimum, *maximum) = (length.min(*minimum), length.max(*maximum));
        }
    }

    /// Returns the binary logarithm of the log's scale.
    #[inline(always)]
    fn get_scale_bits(&self, index: usize) -> u32 {
        let index = index % MAX_SECTION_LOG_COUNT;
        self.maximums[index].saturating_sub(self.minimums[index]).saturating_add(MIN_RANGE).ilog2() + 1
    }
}

/// Returns the bits of a distance that follow its quotient. With a sign they are at most 32.
#[inline(always)]
fn select_width(scale_bits: u32, exponent: u32) -> u32 {
    (scale_bits + exponent).saturating_sub(FRACTION_BITS).min(u32::BITS - 1)
}

#[inline(always)]
fn build_full_mask(log_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(log_count as u32)
}

#[inline(always)]
fn select_gap_width(log_count: usize, rare_count: u32) -> u32 {
    (log_count as u32 / (rare_count + 1)).max(1).ilog2()
}

#[inline(always)]
fn write_mask(bits: &mut BitWriter, mask: u64, log_count: usize) {
    let is_inverted = 2 * mask.count_ones() > log_count as u32;
    let rare_mask = if is_inverted { mask ^ build_full_mask(log_count) } else { mask };
    let is_sparse = rare_mask.count_ones() * MIN_SPARSE_INTERVAL <= log_count as u32;
    bits.write_flag(is_sparse);
    if !is_sparse {
        return bits.write_mask(mask, log_count as u32);
    }
    bits.write_flag(is_inverted);
    bits.write_number(SPARSE_COUNT, rare_mask.count_ones());
    let (width, mut next_index) = (select_gap_width(log_count, rare_mask.count_ones()), 0);
    for index in list_indexes(rare_mask) {
        let gap = (index - std::mem::replace(&mut next_index, index + 1)) as u32;
        bits.write_rice(gap >> width, gap & ((1 << width) - 1), width);
    }
}

#[inline(always)]
fn read_mask(bits: &mut BitReader, log_count: usize) -> Result<u64, DecodeError> {
    if !bits.read_flag()? {
        return bits.read_mask(log_count as u32);
    }
    let (mut mask, rare_count) =
        (if bits.read_flag()? { build_full_mask(log_count) } else { 0 }, bits.read_number(SPARSE_COUNT)?);
    require_range(rare_count as usize <= log_count, "rare_log_count", rare_count)?;
    let (width, mut next_index) = (select_gap_width(log_count, rare_count), 0);
    for _ in 0..rare_count {
        let (quotient, remainder) = bits.read_rice(MAX_QUOTIENT, width)?;
        let index = next_index + (quotient << width | remainder) as usize;
        require_range(index < log_count, "log_index", index)?;
        (mask, next_index) = (mask ^ 1 << index, index + 1);
    }
    Ok(mask)
}

/// Writes and returns a flag. If it is set, there follow `mask`, which has a bit for each log whose length differs, the
/// exponent, and for each of those logs its distance less 1. `sign_bits` is 1 if the differences have both signs.
///
/// The flag is clear if the remainders alone would exceed `fixed_width` per log. A Byzantine signer could otherwise
/// inflate some ranges, and with them every later statement of the flight.
#[inline(always)]
pub(super) fn write_distances<const N: usize>(
    bits: &mut BitWriter,
    (differences, log_count): (&[i32; N], usize),
    ranges: &LengthRanges,
    (mask, sign_bits, fixed_width): (u64, u32, u32),
) -> bool {
    // Each loop takes all lanes without a branch, so that the compiler vectorizes it.
    let (mut scale_bits, mut sum) = ([0; N], 0);
    for lane in 0..N {
        let distance = differences[lane].unsigned_abs().saturating_sub(1);
        scale_bits[lane] = ranges.get_scale_bits(lane);
        let quotient = (u64::from(distance.max(1)) << FRACTION_BITS >> scale_bits[lane]) + 1;
        sum += quotient * u64::from(differences[lane] != 0);
    }
    let exponent = (sum / u64::from(mask.count_ones())).ilog2();
    let split_field = |lane: usize| {
        let (difference, width) = (differences[lane], select_width(scale_bits[lane], exponent) + sign_bits);
        let field = difference.unsigned_abs().saturating_sub(1) << sign_bits | u32::from(difference < 0) & sign_bits;
        (field.unbounded_shr(width), field & !u32::MAX.unbounded_shl(width), width)
    };
    let (mut codes, mut code_widths, mut remainder_bits, mut max_code_width) = ([0; N], [0; N], 0, 0);
    for lane in 0..N {
        let ((quotient, remainder, width), lane_mask) =
            (split_field(lane), u32::from(differences[lane] != 0).wrapping_neg());
        codes[lane] = (remainder << 1 | 1).unbounded_shl(quotient) & lane_mask;
        code_widths[lane] = (quotient + 1 + width) & lane_mask;
        (remainder_bits, max_code_width) =
            (remainder_bits + (width & lane_mask), code_widths[lane].max(max_code_width));
    }
    let is_shorter = remainder_bits <= mask.count_ones() * fixed_width;
    bits.write_flag(is_shorter);
    if !is_shorter {
        return false;
    }
    write_mask(bits, mask, log_count);
    let offset = exponent as i32 - USUAL_EXPONENT as i32;
    bits.write_number(EXPONENT, (offset << 1 ^ offset >> 31) as u32);
    if max_code_width <= MAX_WORD_BITS / 2 {
        let pairs = codes.as_chunks().0.iter().zip(code_widths.as_chunks().0);
        bits.write_words(pairs.map(|(&[low, high], &[low_width, high_width])| {
            (u64::from(low) | u64::from(high) << low_width, low_width + high_width)
        }));
    } else {
        for (quotient, remainder, width) in list_indexes(mask).map(split_field) {
            bits.write_rice(quotient, remainder, width);
        }
    }
    true
}

/// The inverse of [`write_distances`], after a flag that is set. `frontier` starts as the reference.
#[inline(always)]
pub(super) fn apply_distances(
    bits: &mut BitReader,
    frontier: &mut [Length],
    ranges: &LengthRanges,
    sign_bits: u32,
    apply_field: impl Fn(&mut Length, u32),
) -> Result<(), DecodeError> {
    let (mask, offset) = (read_mask(bits, frontier.len())?, bits.read_number(EXPONENT)?);
    let exponent = USUAL_EXPONENT.wrapping_add(offset >> 1 ^ (offset & 1).wrapping_neg());
    require_range(exponent <= MAX_EXPONENT, "exponent", exponent)?;
    for index in list_indexes(mask) {
        let width = select_width(ranges.get_scale_bits(index), exponent) + sign_bits;
        let (quotient, remainder) = bits.read_rice(MAX_QUOTIENT, width)?;
        apply_field(&mut frontier[index], (u64::from(quotient) << width) as u32 | remainder);
    }
    Ok(())
}
