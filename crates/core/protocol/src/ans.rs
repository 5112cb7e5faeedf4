//! Entropy coding with static distributions: the range variant of asymmetric numeral systems (rANS).
//!
//! The state starts as a small number and is written without leading zeros, so a message of a few bytes pays neither
//! for a flush nor for a terminator. Its container supplies its length. See
//! `journal/decisions/gossip/entropy-coding.md`.

use crate::DecodeError;
use crate::codec::require_range;

/// The weights of a distribution add up to `1 << WEIGHT_BITS`.
const WEIGHT_BITS: u32 = 8;
const WEIGHT_SUM: u16 = 1 << WEIGHT_BITS;
const MAX_SYMBOL_COUNT: usize = 16;
/// While bytes are left, the reader's state is at least this.
const MIN_STATE: u64 = 1 << 56;
/// Holds the bit length, less 1, of a number beyond the classes of its distribution.
const BIT_LENGTH_BITS: u32 = 5;

/// The probabilities of the symbols 0, 1 and so on, in 256ths.
pub(crate) struct Distribution {
    /// Cumulative weights. Those beyond the last symbol are [`WEIGHT_SUM`].
    starts: [u16; MAX_SYMBOL_COUNT + 1],
    last_symbol: u32,
}

impl Distribution {
    pub const fn new(weights: &[u16]) -> Self {
        let (mut starts, mut sum, mut symbol) = ([WEIGHT_SUM; _], 0, 0);
        while symbol < weights.len() {
            assert!(weights[symbol] > 0, "every symbol needs a positive weight");
            (starts[symbol], sum, symbol) = (sum, sum + weights[symbol], symbol + 1);
        }
        assert!(sum == WEIGHT_SUM && weights.len() <= MAX_SYMBOL_COUNT, "at most 16 weights must add up to 256");
        Self { starts, last_symbol: weights.len() as u32 - 1 }
    }

    #[inline(always)]
    fn get_step(&self, symbol: usize) -> Step {
        let (start, end) = (self.starts[symbol], self.starts[symbol + 1]);
        Step { start: start.into(), weight: (end - start).into(), width: WEIGHT_BITS }
    }
}

/// A distribution over all of `u32`. Class 0 holds the values below `2^width`, and each further class the values of the
/// next bit length. The last class holds all longer ones. Within a bit length, all values are equally likely.
pub(crate) struct NumberDistribution {
    width: u32,
    classes: Distribution,
}

impl NumberDistribution {
    pub const fn new(width: u32, class_weights: &[u16]) -> Self {
        assert!(width as usize + class_weights.len() <= u32::BITS as usize + 1, "the classes exceed 32 bits");
        Self { width, classes: Distribution::new(class_weights) }
    }

    /// Lists the steps that code `value`.
    fn list_steps(&self, value: u32) -> impl Iterator<Item = Step> {
        let bit_length = u32::BITS - value.leading_zeros();
        let class = bit_length.saturating_sub(self.width).min(self.classes.last_symbol);
        let width = if class == 0 { self.width } else { bit_length - 1 };
        let length_step = (class == self.classes.last_symbol).then(|| Step::from_bits(width, BIT_LENGTH_BITS));
        let offset_step = Step::from_bits(value & ((1 << width) - 1), width);
        [Some(self.classes.get_step(class as usize)), length_step, Some(offset_step)].into_iter().flatten()
    }

    /// Returns an upper bound on the bits that `value` takes.
    pub fn count_bits(&self, value: u32) -> u32 {
        self.list_steps(value).map(|step| step.width - step.weight.ilog2()).sum()
    }
}

/// A symbol that takes the slots `start..start + weight` of `2^width`.
#[derive(Clone, Copy)]
struct Step {
    start: u32,
    weight: u32,
    width: u32,
}

impl Step {
    #[inline(always)]
    fn from_bits(value: u32, width: u32) -> Self {
        Self { start: value, weight: 1, width }
    }

    /// The likelier value comes first, because small states grow least from the first slots.
    #[inline(always)]
    fn from_flag(flag: bool, true_weight: u32) -> Self {
        let weight = if flag { true_weight } else { u32::from(WEIGHT_SUM) - true_weight };
        let start = if flag == is_likely(true_weight) { 0 } else { u32::from(WEIGHT_SUM) - weight };
        Self { start, weight, width: WEIGHT_BITS }
    }
}

#[inline(always)]
fn is_likely(weight: u32) -> bool {
    2 * weight > WEIGHT_SUM.into()
}

/// Returns the bytes that hold `state` and `reserved_bits` more.
fn count_state_bytes(state: u64, reserved_bits: u32) -> usize {
    (u64::BITS - state.leading_zeros() + reserved_bits).div_ceil(u8::BITS).max(1) as usize
}

/// Collects the symbols, because the last one has to be coded first.
#[derive(Default)]
pub(crate) struct AnsWriter(Vec<Step>);

impl AnsWriter {
    /// `value` must fit into `width` bits, at most 32.
    pub fn write_bits(&mut self, value: u32, width: u32) {
        debug_assert!(u64::from(value) >> width == 0, "value={value} exceeds width={width}");
        self.0.push(Step::from_bits(value, width));
    }

    /// `true_weight` is the probability of `true` in 256ths, from 1 to 255.
    pub fn write_flag(&mut self, flag: bool, true_weight: u32) {
        self.0.push(Step::from_flag(flag, true_weight));
    }

    pub fn write_symbol(&mut self, distribution: &Distribution, symbol: usize) {
        self.0.push(distribution.get_step(symbol));
    }

    pub fn write_number(&mut self, distribution: &NumberDistribution, value: u32) {
        self.0.extend(distribution.list_steps(value));
    }

    /// The reader is left with `residue`, which costs only its own bits. The lowest `reserved_bits` of the first byte,
    /// fewer than 8, are zero.
    pub fn into_bytes(self, residue: u32, reserved_bits: u32) -> Vec<u8> {
        let (mut state, mut bytes) = (u64::from(residue), Vec::new());
        for Step { start, weight, width } in self.0.into_iter().rev() {
            let weight = u64::from(weight);
            while state.unbounded_shr(u64::BITS - width) >= weight {
                bytes.push(state as u8);
                state >>= u8::BITS;
            }
            state = ((state / weight) << width) + state % weight + u64::from(start);
        }
        for _ in 1..count_state_bytes(state, reserved_bits) {
            bytes.push(state as u8);
            state >>= u8::BITS;
        }
        bytes.push((state as u8) << reserved_bits);
        bytes.reverse();
        bytes
    }
}

/// Reading never fails: an exhausted input yields the symbols of slot 0, so each loop must end on those. The methods
/// are always inlined, so that the distributions become constants.
pub(crate) struct AnsReader<'a> {
    state: u64,
    rest: &'a [u8],
}

impl<'a> AnsReader<'a> {
    /// Rejects leading zeros, with which a sender could pad a message for free.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], reserved_bits: u32) -> Result<Self, DecodeError> {
        let (&first, rest) = bytes.split_first().ok_or(DecodeError::Truncated)?;
        require_range(first.trailing_zeros() >= reserved_bits, "reserved_bits", first)?;
        let mut reader = Self { state: (first >> reserved_bits).into(), rest };
        reader.refill_state();
        let byte_count = bytes.len() - reader.rest.len();
        require_range(byte_count == count_state_bytes(reader.state, reserved_bits), "state_bytes", byte_count)?;
        Ok(reader)
    }

    #[inline(always)]
    fn refill_state(&mut self) {
        while let Some((&byte, rest)) = self.rest.split_first()
            && self.state < MIN_STATE
        {
            (self.state, self.rest) = (self.state << u8::BITS | u64::from(byte), rest);
        }
    }

    #[inline(always)]
    fn get_slot(&self, width: u32) -> u32 {
        (self.state & ((1 << width) - 1)) as u32
    }

    #[inline(always)]
    fn remove_step(&mut self, Step { start, weight, width }: Step) {
        self.state = (self.state >> width) * u64::from(weight) + u64::from(self.get_slot(width) - start);
        self.refill_state();
    }

    /// `width` is at most 32.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> u32 {
        let value = self.get_slot(width);
        self.remove_step(Step::from_bits(value, width));
        value
    }

    #[inline(always)]
    pub fn read_flag(&mut self, true_weight: u32) -> bool {
        let first = is_likely(true_weight);
        let flag = first == (self.get_slot(WEIGHT_BITS) < Step::from_flag(first, true_weight).weight);
        self.remove_step(Step::from_flag(flag, true_weight));
        flag
    }

    #[inline(always)]
    pub fn read_symbol(&mut self, distribution: &Distribution) -> usize {
        let slot = self.get_slot(WEIGHT_BITS) as u16;
        let symbol = distribution.starts[1..].iter().map(|&end| u16::from(end <= slot)).sum::<u16>().into();
        self.remove_step(distribution.get_step(symbol));
        symbol
    }

    #[inline(always)]
    pub fn read_number(&mut self, distribution: &NumberDistribution) -> u32 {
        let class = self.read_symbol(&distribution.classes) as u32;
        let width = match class == distribution.classes.last_symbol {
            true => self.read_bits(BIT_LENGTH_BITS),
            false => distribution.width + class.saturating_sub(1),
        };
        u32::from(class > 0) << width | self.read_bits(width)
    }

    /// Returns the residue, after the last symbol.
    #[inline(always)]
    pub fn finish(self) -> Result<u32, DecodeError> {
        require_range(self.state <= u32::MAX.into(), "residue", self.state).map(|()| self.state as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NUMBER: NumberDistribution = NumberDistribution::new(2, &[200, 1, 50, 5]);

    #[test]
    fn numbers_and_flags_of_every_width_and_weight_survive_encoding() {
        let values = Vec::from_iter((0..=32).flat_map(|shift| [u32::MAX, 1 << 31].map(|it| it.unbounded_shr(shift))));
        for (first_index, reserved_bits) in (0..values.len()).flat_map(|index| [(index, 0), (index, 4)]) {
            let get_flag = |value: u32| (value.count_ones().is_multiple_of(3), value % 255 + 1);
            let (values, residue, mut writer) = (&values[first_index..], values[first_index], AnsWriter::default());
            for &value in values {
                writer.write_number(&NUMBER, value);
                writer.write_flag(get_flag(value).0, get_flag(value).1);
                writer.write_bits(value, u32::BITS);
            }
            let bytes = writer.into_bytes(residue, reserved_bits);
            let mut reader = AnsReader::new(&bytes, reserved_bits).unwrap();
            for &value in values {
                let (flag, weight) = get_flag(value);
                let actual = (reader.read_number(&NUMBER), reader.read_flag(weight), reader.read_bits(u32::BITS));
                assert_eq!(actual, (value, flag, value), "first_index={first_index}");
            }
            assert_eq!(reader.finish(), Ok(residue));
        }
    }

    #[test]
    fn likely_flags_cost_their_entropy() {
        let mut writer = AnsWriter::default();
        (0..1_600).for_each(|index| writer.write_flag(index % 16 == 0, 16));
        // 1,600 flags of 0.337 bits, and the residue.
        assert_eq!(writer.into_bytes(u32::MAX, 0).len(), 72);
    }

    #[test]
    fn leading_zeros_are_rejected() {
        for (bytes, reserved_bits) in [(&[0, 200][..], 0), (&[0, 15], 4), (&[0; 30], 4)] {
            let error = AnsReader::new(bytes, reserved_bits).err();
            assert!(matches!(error, Some(DecodeError::OutOfRange { field: "state_bytes", .. })), "bytes={bytes:?}");
        }
        assert_eq!(AnsReader::new(&[0, 16], 4).unwrap().finish(), Ok(16));
    }
}
