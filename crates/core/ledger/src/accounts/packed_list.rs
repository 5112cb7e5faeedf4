//! A list of integers that takes only as many bits per element as its greatest element needs, and at least a byte.

use serde::{Deserialize, Serialize, Serializer};
use serde_bytes::ByteBuf;

/// The stored form. Plane `k` holds byte `k` of every element, or nothing if all of those are zero. Plane 0 is always
/// complete.
type BytePlanes = [ByteBuf; size_of::<u32>()];

#[derive(Clone, Debug, Deserialize, Eq, PartialEq)]
#[serde(from = "BytePlanes")]
pub(super) struct PackedList {
    /// The lowest byte of every element, so that a search can use vector instructions.
    low_bytes: Box<[u8]>,
    /// The other `high_width` bits of every element, least significant first, padded for a read of four bytes.
    high_bits: Box<[u8]>,
    high_width: usize,
}

impl PackedList {
    pub fn new(values: &[u32]) -> Self {
        let high_width = (values.iter().fold(0xff, |bits, value| bits | value).ilog2() + 1 - u8::BITS) as usize;
        let mut high_bits = vec![0; values.len() * high_width / 8 + size_of::<u32>()];
        for (index, value) in values.iter().enumerate() {
            let offset = index * high_width;
            let word = high_bits[offset / 8..].first_chunk_mut().expect("high_bits is padded");
            *word = (u32::from_le_bytes(*word) | value >> u8::BITS << (offset % 8)).to_le_bytes();
        }
        Self { low_bytes: values.iter().map(|&value| value as u8).collect(), high_bits: high_bits.into(), high_width }
    }

    pub fn len(&self) -> usize {
        self.low_bytes.len()
    }

    /// `index` must be below the length.
    pub fn get(&self, index: usize) -> u32 {
        let offset = index * self.high_width;
        let word = u32::from_le_bytes(*self.high_bits[offset / 8..].first_chunk().expect("high_bits is padded"));
        (word >> (offset % 8) & ((1 << self.high_width) - 1)) << u8::BITS | u32::from(self.low_bytes[index])
    }

    pub fn find_index(&self, value: u32) -> Option<usize> {
        memchr::memchr_iter(value as u8, &self.low_bytes).find(|&index| self.get(index) == value)
    }
}

impl From<BytePlanes> for PackedList {
    fn from(planes: BytePlanes) -> Self {
        let mut values = vec![0; planes[0].len()];
        for (shift, plane) in (0..).step_by(8).zip(&planes) {
            values.iter_mut().zip(plane.iter()).for_each(|(value, &byte)| *value |= u32::from(byte) << shift);
        }
        Self::new(&values)
    }
}

impl Serialize for PackedList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let values = Vec::from_iter((0..self.len()).map(|index| self.get(index)));
        let used_bytes = values.iter().fold(1, |bits, value| bits | value).to_le_bytes();
        let planes: BytePlanes = std::array::from_fn(|plane| match used_bytes[plane] {
            0 => ByteBuf::new(),
            _ => Vec::from_iter(values.iter().map(|value| (value >> (8 * plane)) as u8)).into(),
        });
        planes.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::codec::{decode, encode};

    use super::*;

    #[test]
    fn reads_finds_and_restores_values_of_every_width() {
        for width in 0..=u32::BITS {
            let maximum = u32::MAX.unbounded_shr(u32::BITS - width);
            let values = Vec::from_iter((0..20_u32).map(|index| !index.wrapping_mul(0x9e37_79b9) & maximum));
            let list: PackedList = decode(&encode(&PackedList::new(&values))).unwrap();
            assert_eq!(Vec::from_iter((0..list.len()).map(|index| list.get(index))), values);
            for value in values.iter().flat_map(|&value| [value, value ^ 0x100]) {
                assert_eq!(list.find_index(value), values.iter().position(|&other| other == value), "value={value}");
            }
            assert_eq!(list.high_bits.len(), 20 * width.saturating_sub(8) as usize / 8 + 4, "width={width}");
        }
    }

    #[test]
    fn is_stored_as_byte_planes() {
        assert_eq!(encode(&PackedList::new(&[0x05_0001, 2])), [2, 1, 2, 0, 2, 5, 0, 0]);
        assert_eq!(decode(&[0; 4]), Ok(PackedList::new(&[])));
    }
}
