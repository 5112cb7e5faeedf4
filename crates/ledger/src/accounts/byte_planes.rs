//! A list of integers that takes only as many bytes per element as its greatest element needs.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// Plane `k` holds byte `k` of every element, or nothing if all of those are zero. Plane 0 is always complete.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(super) struct BytePlanes([ByteBuf; size_of::<u32>()]);

impl BytePlanes {
    pub fn new(values: &[u32]) -> Self {
        let used_bytes = values.iter().fold(1, |bits, value| bits | value).to_le_bytes();
        Self(std::array::from_fn(|plane| match used_bytes[plane] {
            0 => ByteBuf::new(),
            _ => Vec::from_iter(values.iter().map(|value| value.to_le_bytes()[plane])).into(),
        }))
    }

    pub fn len(&self) -> usize {
        self.0[0].len()
    }

    /// `index` must be below the length.
    pub fn get(&self, index: usize) -> u32 {
        u32::from_le_bytes(self.0.each_ref().map(|plane| plane.get(index).copied().unwrap_or(0)))
    }

    pub fn find_index(&self, value: u32) -> Option<usize> {
        memchr::memchr_iter(value.to_le_bytes()[0], &self.0[0]).find(|&index| self.get(index) == value)
    }
}
