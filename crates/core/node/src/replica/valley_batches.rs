//! What the tally takes from the replica: the valleys that have changed, and their logs in batches of [`LANE_COUNT`].

use cowbridge_fba::Terms;
use cowbridge_protocol::{ChargerId, ValleyIndex};

use super::{LANE_COUNT, Lanes, Log, Replica};

impl Replica {
    pub(crate) fn count_batches(&self, valley: ValleyIndex) -> usize {
        self.directory.get_valleys().get_valley(valley).logs.len().div_ceil(LANE_COUNT)
    }

    #[inline]
    pub(crate) fn collect_lanes(&self, valley: ValleyIndex, batch: usize, get_length: impl Fn(&Log) -> u32) -> Lanes {
        let (ids, mut lanes) =
            (&self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..], Lanes::default());
        lanes.iter_mut().zip(ids).for_each(|(lane, &id)| *lane = get_length(self.get_log(id)));
        lanes
    }

    pub(crate) fn collect_terms(&self, valley: ValleyIndex, batch: usize) -> [Terms<'_>; LANE_COUNT] {
        let ids = &self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..];
        std::array::from_fn(|lane| ids.get(lane).map_or_else(Terms::default, |&id| self.get_terms(id)))
    }

    pub(crate) fn raise_claimed_accepted(&mut self, valley: ValleyIndex, batch: usize, lengths: Lanes) {
        for (&id, length) in
            self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..].iter().zip(lengths)
        {
            let votes = &mut self.logs[id].votes;
            votes.claimed_accepted_length = length.max(votes.claimed_accepted_length);
        }
    }

    pub(crate) fn mark_dirty(&mut self, log: ChargerId) {
        self.directory.get_valleys().find_valley(log).into_iter().for_each(|valley| self.mark_valley_dirty(valley));
    }

    pub(crate) fn mark_valley_dirty(&mut self, valley: ValleyIndex) {
        self.dirty_valleys[usize::from(valley)] = true;
    }

    pub(crate) fn mark_all_dirty(&mut self) {
        self.dirty_valleys.fill(true);
    }

    pub(crate) fn is_dirty(&self, valley: ValleyIndex) -> bool {
        self.dirty_valleys[usize::from(valley)]
    }

    /// Returns the dirty valleys, and marks them as clean.
    pub(crate) fn take_dirty_valleys(&mut self) -> Vec<ValleyIndex> {
        let valleys = self.directory.get_valleys().list_valleys().zip(&mut self.dirty_valleys);
        valleys.filter_map(|((valley, _), is_dirty)| std::mem::take(is_dirty).then_some(valley)).collect()
    }
}
