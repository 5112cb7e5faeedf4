//! Intact entries of the own log that follow lost ones. They may exist nowhere else, so the node keeps them until
//! phones have brought the entries before them.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Segment, SegmentWriter};

use super::Store;
use super::own_guard::MAX_GUARDED_BLOCK_BYTES;
use crate::Replica;

/// Keyed by start and end. A block has several segments if there are gaps within it.
#[derive(Default)]
pub(super) struct DetachedSegments(BTreeMap<(u32, u32), Segment>);

impl DetachedSegments {
    pub fn insert(&mut self, mut segment: Segment) {
        if let Some((&key, previous)) = self.0.range(..=(segment.get_start(), u32::MAX)).next_back()
            && previous.get_block_index() == segment.get_block_index()
            && let Some(merged) = previous.merge(&segment)
        {
            self.0.remove(&key);
            segment = merged;
        }
        self.0.insert((segment.get_start(), segment.get_end()), segment);
    }

    pub fn measure_bytes(&self) -> usize {
        measure_segments(self.0.values())
    }
}

fn measure_segments<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> usize {
    segments.into_iter().map(|segment| SegmentWriter::measure(segment, 0, 0, true)).sum()
}

impl Store {
    pub fn get_detached_end(&self) -> u32 {
        self.detached_segments.0.values().map(Segment::get_end).max().unwrap_or(0)
    }

    /// Inserts the detached segments that the own log `id` has reached.
    pub(super) fn attach_own_segments(&mut self, id: ChargerId, replica: &mut Replica) {
        while let Some(entry) = self.detached_segments.0.first_entry()
            && entry.get().get_start() <= replica.get_held_length(id)
        {
            let segment = entry.remove();
            self.restore_own_segment(&segment, replica);
        }
    }

    /// Appends `segment`, or restores its authorizations if phones have brought its entries without them.
    pub(super) fn restore_own_segment(&mut self, segment: &Segment, replica: &mut Replica) {
        if replica.continues_chain(segment) {
            self.append_segment(segment, replica);
        } else if replica.get_hash(segment.get_log(), segment.get_end()) == Some(segment.get_head().value.hash) {
            replica.restore_authorizations(segment);
        }
    }

    /// Starts the journal of a new snapshot with the own entries that may exist nowhere else: the detached ones, which
    /// no snapshot holds, and a second copy of the pending ones if the guard cannot hold them all.
    pub(super) fn journal_unreplicated_entries(&mut self, replica: &Replica) {
        let Some(log) = replica.get_own_log().map(|id| replica.get_log(id)) else { return };
        let pending = log.get_chain().list_after(log.get_finalized());
        let pending = if measure_segments(pending) > MAX_GUARDED_BLOCK_BYTES { pending } else { &[] };
        for segment in pending.iter().chain(self.detached_segments.0.values()) {
            self.journal.segments.write(segment, 0, 0, true);
        }
    }
}
