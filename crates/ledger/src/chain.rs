//! The segments of one branch of one log that a party holds in memory.

use std::ops::Range;

use cowbridge_protocol::{BLOCK_LENGTH, Hash, Segment};

/// At most one segment per block, in order. A charger's chain is contiguous; a phone's may have gaps.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    segments: Vec<Segment>,
    /// A function of `segments`. Every contact reads it for every log, so it is stored inline.
    last_run: LastRun,
    /// No entry at or beyond this length has ever been held without its authorizations.
    stripped_end: u32,
}

/// As much of a hash as a fingerprint needs.
pub type HashPrefix = [u8; 16];

/// The contiguous entries that end at the tip. All zero in an empty chain.
#[derive(Clone, Debug, Default)]
struct LastRun {
    /// The end of the last segment before `start`, or 0 if there is none.
    previous_end: u32,
    start: u32,
    end: u32,
    end_hash_prefix: HashPrefix,
}

impl LastRun {
    fn from_segments(segments: &[Segment]) -> Self {
        let Some(tip) = segments.last() else { return Self::default() };
        let gap =
            segments.windows(2).map(|pair| (pair[0].get_end(), pair[1].get_start())).rfind(|(end, start)| end != start);
        let (previous_end, start) = gap.unwrap_or((0, segments[0].get_start()));
        Self { previous_end, start, end: tip.get_end(), end_hash_prefix: *get_prefix(&tip.get_head().value.hash) }
    }
}

#[inline]
fn get_prefix(hash: &Hash) -> &HashPrefix {
    hash.first_chunk().expect("a hash is longer than its prefix")
}

impl Chain {
    pub const fn new() -> Self {
        let last_run = LastRun { previous_end: 0, start: 0, end: 0, end_hash_prefix: [0; _] };
        Self { segments: Vec::new(), last_run, stripped_end: 0 }
    }

    pub fn list_segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn get_tip(&self) -> Option<&Segment> {
        self.segments.last()
    }

    /// Returns the length of the log at the tip, or 0.
    #[inline]
    pub fn get_end(&self) -> u32 {
        self.last_run.end
    }

    /// Returns the start of the contiguous entries that end at the tip.
    #[inline]
    pub fn get_run_start(&self) -> u32 {
        self.last_run.start
    }

    /// Returns the missing entries before [`Self::get_run_start`], if a segment precedes them.
    #[inline]
    pub fn get_last_gap(&self) -> Option<Range<u32>> {
        Some(self.last_run.previous_end..self.last_run.start).filter(|gap| gap.start > 0)
    }

    /// Returns the segments that end after `length`.
    #[inline]
    pub fn list_after(&self, length: u32) -> &[Segment] {
        if length >= self.get_end() {
            return &[];
        }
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
        if length >= self.last_run.start {
            return segments;
        }
        let mut end = length;
        let is_contiguous = |segment: &&Segment| segment.get_start() <= std::mem::replace(&mut end, segment.get_end());
        &segments[..segments.iter().take_while(is_contiguous).count()]
    }

    /// Returns the first segment that lacks the authorizations of an entry at or beyond `length`. In the usual case
    /// that there is none, it follows no pointer.
    #[inline]
    pub fn find_stripped_segment(&self, length: u32) -> Option<&Segment> {
        let segments = if length < self.stripped_end { self.list_after(length) } else { &[] };
        segments.iter().find(|segment| segment.get_authorized_start() > length.max(segment.get_start()))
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

    /// Like [`Self::get_hash`], but follows no pointer if `length` is the end.
    #[inline]
    pub fn get_hash_prefix(&self, length: u32) -> Option<&HashPrefix> {
        match length > 0 && length == self.get_end() {
            true => Some(&self.last_run.end_hash_prefix),
            false => self.get_hash(length).map(get_prefix),
        }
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
        let inserted = &self.segments[index];
        if inserted.get_authorized_start() > inserted.get_start() {
            self.stripped_end = self.stripped_end.max(inserted.get_authorized_start());
        }
        // Usually the last run has only grown at its end, which the last two segments show.
        let recent_run = LastRun::from_segments(&self.segments[self.segments.len().saturating_sub(2)..]);
        let LastRun { previous_end, start, end, .. } = self.last_run;
        let is_at_tip = index > 0 && index + 1 == self.segments.len();
        self.last_run = match is_at_tip && (start..end).contains(&recent_run.start) && recent_run.previous_end == 0 {
            true => LastRun { previous_end, start, ..recent_run },
            false => LastRun::from_segments(&self.segments),
        };
    }

    /// Drops the authorizations of the segments that end at or before `length`.
    pub fn strip_until(&mut self, length: u32) {
        let count = self.segments.len() - self.list_after(length).len();
        let authorized = self.segments[..count].iter_mut().filter(|held| held.get_authorized_start() < held.get_end());
        authorized.for_each(|segment| *segment = segment.narrow(0, u32::MAX));
        self.stripped_end = self.stripped_end.max(length);
    }

    /// Removes and returns the segments that end at or before `length`.
    pub fn drain_until(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.last_run = LastRun::from_segments(&self.segments[count..]);
        self.segments.drain(..count)
    }

    /// Removes and returns the segments that end after `length`.
    pub fn drain_after(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.last_run = LastRun::from_segments(&self.segments[..count]);
        self.segments.drain(count..)
    }
}
