//! What the phone's usual chargers lacked when it last left them. This is all that it knows about its next stop.

mod known_lengths;

use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, RecordNumber};
use cowbridge_sync::{RecordSet, Salt};
use serde::{Deserialize, Serialize};

pub(crate) use self::known_lengths::{KnownLengths, LengthChanges};

const MAX_VISIT_COUNT: usize = 8;
const VISIT_WEIGHT: u32 = 256;
/// A tampered charger can claim any lag. One visit decays to this weight in 20 contacts, and then matters ever less.
const CERTAIN_DRAW_WEIGHT: usize = 64;

/// A fifth of the memory of a [`RecordSet`], with the same encoding.
#[derive(Clone, Deserialize, Serialize)]
#[serde(from = "RecordSet", into = "RecordSet")]
pub(crate) struct EncodedRecordSet(Box<[u8]>);

impl EncodedRecordSet {
    fn decode_runs(&self) -> Vec<Range<RecordNumber>> {
        decode(&self.0).expect("the bytes encode a list of ranges")
    }
}

impl From<RecordSet> for EncodedRecordSet {
    fn from(records: RecordSet) -> Self {
        Self(encode(&Vec::from_iter(records.iter())).as_slice().into())
    }
}

impl From<EncodedRecordSet> for RecordSet {
    fn from(records: EncodedRecordSet) -> Self {
        records.decode_runs().into_iter().collect()
    }
}

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Visit {
    /// `None` for the office.
    pub charger: Option<ChargerId>,
    /// The length of each log there, after the upload.
    #[serde(skip)]
    pub lengths: Arc<KnownLengths>,
    pub records: EncodedRecordSet,
    /// Entries that it lacked although its quorum had accepted them.
    pub lag_entry_count: u32,
    /// Recent visits, decayed: [`VISIT_WEIGHT`] each.
    pub weight: u32,
    /// See [`Summary::is_busy`](cowbridge_sync::Summary::is_busy).
    pub is_busy: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Visits(pub Vec<Visit>);

impl Visit {
    /// Returns `u32::MAX` for a log whose length the charger has not told, so that the phone fetches nothing of it for that.
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.lengths.find_length(log).unwrap_or(u32::MAX)
    }

    /// Estimates the size of the stored visit.
    pub fn estimate_bytes(&self) -> usize {
        2 * self.lengths.count_lengths() + self.records.0.len()
    }

    /// Returns whether the visit no longer tells what the charger lacks. Others have long since supplied a busy one.
    fn is_obsolete(&self) -> bool {
        self.is_busy && !self.is_recent()
    }

    /// Returns whether the visit is about ten contacts old at most, or the charger is a usual one.
    pub fn is_recent(&self) -> bool {
        self.weight >= VISIT_WEIGHT / 2
    }

    /// Returns one more than the highest record number that the charger held.
    pub fn find_record_end(&self) -> RecordNumber {
        self.records.decode_runs().last().map_or(0, |run| run.end)
    }

    /// Lists the record numbers that the charger lacked, in ascending order.
    pub fn list_missing_records(&self) -> impl Iterator<Item = Range<RecordNumber>> {
        let (runs, mut end) = (self.records.decode_runs().into_iter(), 0);
        let gaps = runs
            .chain(Some(RecordNumber::MAX..RecordNumber::MAX))
            .map(move |run| std::mem::replace(&mut end, run.end)..run.start);
        gaps.filter(|gap| !gap.is_empty())
    }
}

impl Visits {
    pub fn record(
        &mut self,
        charger: Option<ChargerId>,
        lengths: KnownLengths,
        records: RecordSet,
        lag_entry_count: u32,
        is_busy: bool,
    ) {
        self.0.iter_mut().for_each(|visit| visit.weight -= visit.weight.div_ceil(16));
        // One visit expires after about 50 contacts. A tampered charger can claim to lack the whole ledger.
        self.0.retain(|visit| visit.weight > 0);
        let old_weight = self.0.extract_if(.., |visit| visit.charger == charger).next().map_or(0, |visit| visit.weight);
        self.0.sort_by_key(|visit| std::cmp::Reverse(visit.weight));
        self.0.truncate(MAX_VISIT_COUNT - 1);
        // Only the weight of such a visit is read again.
        for visit in self.0.iter_mut().filter(|visit| visit.is_obsolete() && visit.lag_entry_count == 0) {
            if visit.lengths.count_lengths() > 0 {
                (visit.lengths, visit.records) = (Arc::default(), RecordSet::new().into());
            }
        }
        let (lengths, records) = (lengths.into(), records.into());
        self.0.push(Visit { charger, lengths, records, lag_entry_count, weight: old_weight + VISIT_WEIGHT, is_busy });
    }

    pub fn get_latest(&self) -> Option<&Visit> {
        self.0.last()
    }

    /// Lists the visits that still tell what a charger lacks. For the others, a full cache would fetch the same old entries
    /// after every eviction.
    pub fn list_current(&self, current: Option<ChargerId>) -> impl Iterator<Item = &Visit> {
        self.list_others(current).filter(|visit| !visit.is_obsolete())
    }

    fn list_others(&self, current: Option<ChargerId>) -> impl Iterator<Item = &Visit> + Clone {
        self.0.iter().filter(move |visit| visit.charger != current)
    }

    /// Draws one of the lagging chargers, the more often visited the likelier.
    pub fn select_lagging(&self, current: Option<ChargerId>, salt: &Salt) -> Option<&Visit> {
        let mut lagging = self.list_others(current).filter(|visit| visit.lag_entry_count > 0);
        let mut draw = salt
            .select_index(lagging.clone().map(|visit| visit.weight as usize).sum::<usize>().max(CERTAIN_DRAW_WEIGHT));
        lagging.find(|visit| draw.checked_sub(visit.weight as usize).map(|rest| draw = rest).is_none())
    }

    pub fn find_lagging_length(&self, log: ChargerId) -> Option<u32> {
        self.0.iter().filter(|visit| visit.lag_entry_count > 0).map(|visit| visit.get_length(log)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_chargers_visit_becomes_obsolete() {
        for (is_busy, later_count, expected_count) in [(true, 5, 1), (true, 15, 0), (false, 15, 1)] {
            let mut visits = Visits::default();
            visits.record(Some(ChargerId(0)), KnownLengths::default(), RecordSet::new(), 0, is_busy);
            (0..later_count).for_each(|_| visits.record(None, KnownLengths::default(), RecordSet::new(), 0, true));
            assert_eq!(
                visits.list_current(None).count(),
                expected_count,
                "is_busy={is_busy}, later_count={later_count}"
            );
        }
    }

    #[test]
    fn visit_keeps_the_encoding_and_the_gaps_of_its_record_set() {
        for runs in [vec![], vec![0..5, 9..300], vec![3..4, 1 << 40..RecordNumber::MAX]] {
            let (records, mut visits) = (RecordSet::from_iter(runs), Visits::default());
            visits.record(None, KnownLengths::default(), records.clone(), 0, false);
            let visit: Visit = decode(&encode(&visits.0[0])).unwrap();
            assert_eq!(encode(&visit.records), encode(&records));
            assert!(visit.list_missing_records().eq(records.gaps(&(0..RecordNumber::MAX))), "records={records:?}");
        }
    }
}
