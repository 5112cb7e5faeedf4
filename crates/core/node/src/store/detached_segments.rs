//! Intact entries that follow lost ones of their log. They may exist nowhere else, so the node keeps them until phones
//! have brought the entries before them.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Segment, SegmentWriter};

use super::Store;
use super::own_guard::MAX_GUARDED_BLOCK_BYTES;
use crate::Replica;

/// Keyed by log, start and end. A block has several segments if there are gaps within it.
#[derive(Default)]
pub(super) struct DetachedSegments(BTreeMap<(ChargerId, u32, u32), Segment>);

impl DetachedSegments {
    pub fn insert(&mut self, mut segment: Segment) {
        let id = segment.get_log();
        if let Some((&key, previous)) = self.0.range((id, 0, 0)..=(id, segment.get_start(), u32::MAX)).next_back()
            && previous.get_block_index() == segment.get_block_index()
            && let Some(merged) = previous.merge(&segment)
        {
            self.0.remove(&key);
            segment = merged;
        }
        self.0.insert((id, segment.get_start(), segment.get_end()), segment);
    }
}

fn measure_segments<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> usize {
    segments.into_iter().map(|segment| SegmentWriter::measure(segment, 0, 0, true)).sum()
}

/// Returns the own blocks that are not final.
fn list_pending_blocks(replica: &Replica) -> &[Segment] {
    let own_log = replica.get_own_log().map(|id| replica.get_log(id));
    own_log.map_or(&[], |log| log.get_chain().list_after(log.get_finalized()))
}

impl Store {
    pub fn get_detached_end(&self, id: ChargerId) -> u32 {
        self.detached_segments.0.keys().filter(|key| key.0 == id).map(|key| key.2).max().unwrap_or(0)
    }

    /// Removes and returns the first detached segment that the tip of log `id` has reached.
    pub fn take_reached_segment(&mut self, id: ChargerId, replica: &Replica) -> Option<Segment> {
        let reached = (id, 0, 0)..=(id, replica.get_held_length(id), u32::MAX);
        self.detached_segments.0.extract_if(reached, |_, _| true).next().map(|(_, segment)| segment)
    }

    /// Appends `segment`, or restores its authorizations if phones have brought its entries without them.
    pub(super) fn restore_own_segment(&mut self, segment: &Segment, replica: &mut Replica) {
        if replica.continues_chain(segment) {
            self.append_segment(segment, replica);
        } else if replica.get_hash(segment.get_log(), segment.get_end()) == Some(segment.get_head().value.hash) {
            self.restore_authorizations(segment, replica);
        }
    }

    /// Returns an upper bound of the bytes that [`Self::journal_unreplicated_entries`] would write now.
    pub(super) fn measure_unreplicated_entries(&self, replica: &Replica) -> u64 {
        measure_segments(list_pending_blocks(replica).iter().chain(self.detached_segments.0.values())) as u64
    }

    /// Starts the journal of a new snapshot with the entries that may exist nowhere else: the detached ones that are
    /// pending or own, which no snapshot holds, and a second copy of the pending own ones if the guard cannot hold them.
    pub(super) fn journal_unreplicated_entries(&mut self, replica: &Replica) {
        let pending = list_pending_blocks(replica);
        let pending = if measure_segments(pending) > MAX_GUARDED_BLOCK_BYTES { pending } else { &[] };
        self.detached_segments.0.retain(|&(id, _, end), _| end > replica.get_held_length(id));
        let detached = self.detached_segments.0.iter().filter(|&(&(id, _, end), _)| {
            Some(id) == replica.get_own_log() || end > replica.get_log(id).get_ballot().get_finalized()
        });
        for segment in pending.iter().chain(detached.map(|(_, segment)| segment)) {
            self.journal.segments.write(segment, 0, 0, true);
        }
    }
}
