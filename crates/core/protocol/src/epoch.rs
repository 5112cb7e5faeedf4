//! The identity of an office record: an epoch and an offset in it.
//!
//! An office that cannot prove that it alone continues an epoch draws a new one, so a restored or copied office never
//! reuses the number of a record that it does not know. See `journal/decisions/office/record-epochs.md`.

use serde::{Deserialize, Serialize};

/// Number of an office record: its [`Epoch`] above [`OFFSET_BITS`] bits of offset. It is below 2^63.
pub type RecordNumber = u64;

const OFFSET_BITS: u32 = 20;
const RANDOM_BITS: u32 = 24;
const GENERATION_BITS: u32 = 19;

/// A generation, which orders epochs, above random bits, which separate those of one generation.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Epoch(u64);

impl Epoch {
    /// The epoch in which a cooperative starts, and that of every record of release 0.1.0. It has 2^32 offsets.
    pub const FOUNDING: Self = Self(0);
    pub const MAX_GENERATION: u32 = (1 << GENERATION_BITS) - 1;
    pub(crate) const FIELD_BITS: [u32; 2] = [GENERATION_BITS, RANDOM_BITS];

    /// Uses the low bits of `random`, and saturates `generation`.
    pub fn new(generation: u32, random: u32) -> Self {
        let generation = u64::from(generation.min(Self::MAX_GENERATION));
        Self(generation << RANDOM_BITS | u64::from(random % (1 << RANDOM_BITS)))
    }

    pub fn from_record(number: RecordNumber) -> Self {
        if number <= u32::MAX.into() { Self::FOUNDING } else { Self(number >> OFFSET_BITS) }
    }

    pub fn get_generation(self) -> u32 {
        (self.0 >> RANDOM_BITS) as u32
    }

    pub fn get_random(self) -> u32 {
        (self.0 % (1 << RANDOM_BITS)) as u32
    }

    pub fn get_first_number(self) -> RecordNumber {
        self.0 << OFFSET_BITS
    }
}
