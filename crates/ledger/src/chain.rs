//! The segments of one branch of one log that a party holds in memory.

use cowbridge_protocol::{BLOCK_LENGTH, Hash, Segment};

/// At most one segment per block, in order. A charger's chain is contiguous; a phone's may have gaps.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    segments: Vec<Segment>,
}

impl Chain {
    pub const fn new() -> Self {
        Self { segments: Vec::new() }
    }

    pub fn list_segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn get_tip(&self) -> Option<&Segment> {
        self.segments.last()
    }

    /// Returns the length of the log at the tip, or 0.
    pub fn get_end(&self) -> u32 {
        self.get_tip().map_or(0, Segment::get_end)
    }

    /// Returns the start of the contiguous entries that end at the tip.
    pub fn find_run_start(&self) -> u32 {
        let mut start = self.get_end();
        for segment in self.segments.iter().rev() {
            if segment.get_end() != start {
                break;
            }
            start = segment.get_start();
        }
        start
    }

    /// Returns the segments that end after `length`.
    #[inline]
    pub fn list_after(&self, length: u32) -> &[Segment] {
        // Most queries are about the last one or two segments.
        let count = self.segments.iter().rev().take(2).take_while(|segment| segment.get_end() > length).count();
        match count {
            0 | 1 => &self.segments[self.segments.len() - count..],
            _ => &self.segments[self.segments.partition_point(|segment| segment.get_end() <= length)..],
        }
    }

    /// Returns the segments that hold the entries from `length` on, up to the first gap.
    pub fn list_contiguous(&self, length: u32) -> &[Segment] {
        let segments = self.list_after(length);
        let mut end = length;
        let is_contiguous = |segment: &&Segment| segment.get_start() <= std::mem::replace(&mut end, segment.get_end());
        &segments[..segments.iter().take_while(is_contiguous).count()]
    }

    /// Returns the segment that holds the entry at `sequence`.
    #[inline]
    pub fn find_segment(&self, sequence: u32) -> Option<&Segment> {
        self.list_after(sequence).first().filter(|segment| segment.get_start() <= sequence)
    }

    #[inline]
    pub fn get_hash(&self, length: u32) -> Option<&Hash> {
        self.list_after(length.saturating_sub(1)).iter().take(2).find_map(|segment| segment.get_hash(length))
    }

    /// Returns a segment of this chain that conflicts with `segment`.
    pub fn find_conflict(&self, segment: &Segment) -> Option<&Segment> {
        let neighbors = self.list_after((segment.get_block_index() * BLOCK_LENGTH).saturating_sub(1));
        neighbors.iter().take(3).find(|held| held.conflicts_with(segment))
    }

    /// Adds a segment that does not conflict. Of two disjoint pieces of one block, the later one stays.
    pub fn insert(&mut self, segment: Segment) {
        let block_index = segment.get_block_index();
        let index = self.segments.len() - self.list_after(block_index * BLOCK_LENGTH).len();
        match self.segments.get_mut(index).filter(|held| held.get_block_index() == block_index) {
            Some(held) => match held.merge(&segment) {
                Some(merged) => *held = merged,
                None if segment.get_end() > held.get_end() => *held = segment,
                None => {}
            },
            None => {
                if self.segments.len() == self.segments.capacity() {
                    self.segments.reserve_exact(1 + self.segments.len() / 4);
                }
                self.segments.insert(index, segment);
            }
        }
    }

    /// Drops the authorizations of the segments that end at or before `length`.
    pub fn strip_until(&mut self, length: u32) {
        let count = self.segments.len() - self.list_after(length).len();
        let authorized = self.segments[..count].iter_mut().filter(|held| held.get_authorized_start() < held.get_end());
        authorized.for_each(|segment| *segment = segment.narrow(0, u32::MAX));
    }

    /// Removes and returns the segments that end at or before `length`.
    pub fn drain_until(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.segments.drain(..count)
    }

    /// Removes and returns the segments that end after `length`.
    pub fn drain_after(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.segments.drain(count..)
    }
}
