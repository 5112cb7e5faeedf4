//! A sorted set of logs. It takes a few bytes per run of consecutive indexes, whatever the size of the roster.

use cowbridge_protocol::codec::{Reader, Writer, require_range};
use cowbridge_protocol::{ChargerId, DecodeError, MAX_CHARGER_COUNT, ValleyIndex, Valleys};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "ByteBuf", into = "ByteBuf")]
pub struct LogSet(Vec<ChargerId>);

impl LogSet {
    /// Names each of `indexes` by its first log, because a [`ValleyIndex`] never leaves its party.
    pub fn from_valleys(indexes: impl IntoIterator<Item = ValleyIndex>, valleys: &Valleys) -> Self {
        indexes.into_iter().filter_map(|valley| valleys.get_valley(valley).logs.first().copied()).collect()
    }

    /// Returns the logs in ascending order.
    pub fn list_logs(&self) -> &[ChargerId] {
        &self.0
    }

    /// Returns per valley whether the set has one of its logs.
    pub fn mark_valleys(&self, valleys: &Valleys) -> Vec<bool> {
        let mut marks = vec![false; valleys.list_valleys().len()];
        self.0.iter().filter_map(|&log| valleys.find_valley(log)).for_each(|valley| marks[usize::from(valley)] = true);
        marks
    }
}

impl FromIterator<ChargerId> for LogSet {
    fn from_iter<I: IntoIterator<Item = ChargerId>>(logs: I) -> Self {
        let mut logs = Vec::from_iter(logs);
        // The stable sort merges the ascending runs of the valleys.
        logs.sort();
        logs.dedup();
        Self(logs)
    }
}

/// Per run: twice the gap before it, plus 1 if it has further logs; and then their count.
impl From<LogSet> for ByteBuf {
    fn from(set: LogSet) -> Self {
        let (mut output, mut end) = (Vec::new(), 0);
        for run in set.0.chunk_by(|left, right| left.0 + 1 == right.0) {
            let further_count = run.len() as u32 - 1;
            output.write_varint((run[0].0 - end) << 1 | u32::from(further_count > 0));
            if further_count > 0 {
                output.write_varint(further_count);
            }
            end = run[0].0 + further_count + 1;
        }
        output.into()
    }
}

impl TryFrom<ByteBuf> for LogSet {
    type Error = DecodeError;

    fn try_from(bytes: ByteBuf) -> Result<Self, DecodeError> {
        let (mut reader, mut logs, mut end) = (Reader::new(&bytes), Vec::new(), 0);
        while !reader.is_empty() {
            let field = reader.read_varint()?;
            let further_count = if field & 1 == 1 { reader.read_bounded("run_length", MAX_CHARGER_COUNT)? } else { 0 };
            let start = end + (field >> 1);
            end = start + further_count + 1;
            require_range(end as usize <= MAX_CHARGER_COUNT, "log", end - 1)?;
            logs.extend(ChargerId::range(start..end));
        }
        Ok(Self(logs))
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::codec::{decode, encode};

    use super::*;

    #[test]
    fn set_takes_bytes_per_run_and_decodes_to_itself() {
        for (indexes, expected_bytes) in
            [(vec![], 1), (vec![0], 2), (vec![9, 3, 3, 5], 4), (Vec::from_iter((100..5_100).chain([5_101])), 6)]
        {
            let set = LogSet::from_iter(indexes.into_iter().map(ChargerId));
            assert_eq!((encode(&set).len(), decode(&encode(&set))), (expected_bytes, Ok(set)));
        }
    }

    #[test]
    fn run_beyond_the_highest_index_is_refused() {
        for (field, further_count) in [(1, MAX_CHARGER_COUNT as u32), (u32::MAX, 1), (1, u32::MAX)] {
            let mut bytes = Vec::new();
            [field, further_count].into_iter().for_each(|value| bytes.write_varint(value));
            let result = LogSet::try_from(ByteBuf::from(bytes));
            assert!(matches!(result, Err(DecodeError::OutOfRange { .. })), "field={field}: {result:?}");
        }
    }
}
