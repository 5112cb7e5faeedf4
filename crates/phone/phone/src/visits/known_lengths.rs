//! The lengths of the logs at one charger, without those of the valleys that it has skipped.

use cowbridge_protocol::codec::{Reader, Writer, require_range};
use cowbridge_protocol::{ChargerId, CompactLengths, DecodeError, MAX_CHARGER_COUNT};
use cowbridge_sync::LogPosition;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// Consecutive logs whose lengths are unknown.
#[derive(Clone, Deserialize, Serialize)]
struct Gap {
    start: u32,
    end: u32,
    /// The logs in this gap and in all earlier ones.
    total_count: u32,
}

#[derive(Default)]
pub(crate) struct KnownLengths {
    /// In ascending order.
    gaps: Box<[Gap]>,
    /// Of the logs outside the gaps.
    lengths: CompactLengths,
    length_count: usize,
}

/// A [`KnownLengths`], coded against another.
#[derive(Deserialize, Serialize)]
pub(crate) struct LengthChanges {
    gaps: Box<[Gap]>,
    length_count: usize,
    /// Per length that differs: the count of equal ones before it, and the difference.
    differences: ByteBuf,
}

impl KnownLengths {
    /// `lengths` and the charger's `positions` are indexed by log.
    pub fn new(lengths: &[u32], positions: &[LogPosition]) -> Self {
        let (mut gaps, mut known, mut start) = (Vec::<Gap>::new(), Vec::new(), 0);
        for run in positions.chunk_by(|left, right| left.is_skipped == right.is_skipped) {
            let end = start + run.len();
            if run[0].is_skipped {
                let total_count = gaps.last().map_or(0, |gap| gap.total_count) + run.len() as u32;
                gaps.push(Gap { start: start as u32, end: end as u32, total_count });
            } else {
                known.extend_from_slice(&lengths[start..end]);
            }
            start = end;
        }
        Self { gaps: gaps.into(), ..known.into() }
    }

    pub fn count_lengths(&self) -> usize {
        self.length_count
    }

    pub fn compute_changes(&self, base: &Self) -> LengthChanges {
        let (mut differences, mut next_index) = (Vec::new(), 0);
        for index in 0..self.length_count {
            let (length, base_length) = (self.lengths.get_length(index), base.lengths.get_length(index));
            if length != base_length {
                differences.write_varint((index - std::mem::replace(&mut next_index, index + 1)) as u32);
                differences.write_difference(length, base_length);
            }
        }
        LengthChanges { gaps: self.gaps.clone(), length_count: self.length_count, differences: differences.into() }
    }

    /// A log of which the charger had not heard has the length 0.
    #[inline]
    pub fn find_length(&self, log: ChargerId) -> Option<u32> {
        let gap = self.gaps[..self.gaps.partition_point(|gap| gap.start <= log.0)].last();
        let index = log.0.saturating_sub(gap.map_or(0, |gap| gap.total_count));
        gap.is_none_or(|gap| gap.end <= log.0).then(|| self.lengths.get_length(index as usize))
    }
}

impl From<Vec<u32>> for KnownLengths {
    fn from(lengths: Vec<u32>) -> Self {
        Self { gaps: Box::default(), lengths: lengths[..].into(), length_count: lengths.len() }
    }
}

impl LengthChanges {
    pub fn apply_to(self, base: &KnownLengths) -> Result<KnownLengths, DecodeError> {
        require_range(self.length_count <= MAX_CHARGER_COUNT, "length_count", self.length_count)?;
        let mut lengths = Vec::from_iter((0..self.length_count).map(|index| base.lengths.get_length(index)));
        let (mut reader, mut next_index) = (Reader::new(&self.differences), 0);
        while !reader.is_empty() {
            let index = next_index + reader.read_bounded("equal_count", MAX_CHARGER_COUNT)? as usize;
            require_range(index < lengths.len(), "length_index", index)?;
            (lengths[index], next_index) = (reader.read_difference(lengths[index])?, index + 1);
        }
        Ok(KnownLengths { gaps: self.gaps, ..lengths.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_logs_have_no_length_and_the_others_keep_theirs() {
        let positions = [1, 0, 0, 1, 1, 0, 1].map(|flag| LogPosition { is_skipped: flag == 1, ..Default::default() });
        let lengths = KnownLengths::new(&[10, 11, 70_000, 13, 14, 15, 16], &positions);
        let base = KnownLengths::from(vec![11, 70_001]);
        for lengths in [lengths.compute_changes(&base).apply_to(&base).unwrap(), lengths] {
            let found = Vec::from_iter(ChargerId::range(0..8).map(|log| lengths.find_length(log)));
            assert_eq!(found, [None, Some(11), Some(70_000), None, None, Some(15), None, Some(0)]);
        }
    }
}
