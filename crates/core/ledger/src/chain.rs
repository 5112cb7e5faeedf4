//! The segments of one branch of one log that a party holds in memory.

mod sharing;

use std::ops::Range;

use cowbridge_protocol::{BLOCK_LENGTH, Hash, Segment};

pub use self::sharing::SuffixEdit;

/// At most one segment per block, in order. A charger's chain is contiguous; a phone's may have gaps.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    segments: Vec<Segment>,
    /// A function of `segments`. Every contact reads it for every log, so it is stored inline.
    last_run: LastRun,
    /// Shorter segments with authorizations that `segments` lacks. Authorizations verify only up to a signed head, so a
    /// copy without them that has overtaken them cannot absorb them.
    overtaken: Box<[Segment]>,
}

/// Only the last few blocks of a log are being voted on.
const MAX_OVERTAKEN_COUNT: usize = 4;

/// The contiguous entries that end at the tip. All zero in an empty chain.
#[derive(Clone, Debug, Default)]
struct LastRun {
    /// The end of the last segment before `start`, or 0 if there is none.
    previous_end: u32,
    start: u32,
    end: u32,
    end_hash: Hash,
}

impl LastRun {
    fn from_segments(segments: &[Segment]) -> Self {
        let Some(tip) = segments.last() else { return Self::default() };
        let gap =
            segments.windows(2).map(|pair| (pair[0].get_end(), pair[1].get_start())).rfind(|(end, start)| end != start);
        let (previous_end, start) = gap.unwrap_or((0, segments[0].get_start()));
        Self { previous_end, start, end: tip.get_end(), end_hash: tip.get_head().value.hash }
    }
}

#[inline]
fn has_authorizations(segment: &Segment, sequence: u32) -> bool {
    (segment.get_authorized_start()..segment.get_end()).contains(&sequence)
}

impl Chain {
    pub fn list_segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Returns the segments that hold authorizations beyond those of [`Self::list_segments`], at most one per block and
    /// in order. Inserting both lists in turn restores the chain.
    pub fn list_overtaken(&self) -> &[Segment] {
        &self.overtaken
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

    /// Returns the first sequence number from `length` on that the chain lacks.
    #[inline]
    pub fn find_contiguous_end(&self, length: u32) -> u32 {
        match length {
            _ if length >= self.last_run.start => length.max(self.last_run.end),
            _ if length >= self.last_run.previous_end => length,
            _ => self.list_contiguous(length).last().map_or(length, Segment::get_end),
        }
    }

    /// Returns the start of the first segment after `sequence`, which the chain must lack.
    #[inline]
    pub fn find_gap_end(&self, sequence: u32) -> Option<u32> {
        match (self.last_run.previous_end..self.last_run.start).contains(&sequence) {
            true => Some(self.last_run.start),
            false => self.list_after(sequence).first().map(Segment::get_start),
        }
    }

    /// Returns the segment that holds the entry at `sequence`, and if possible the authorizations from
    /// `authorized_start` on.
    #[inline]
    pub fn select_segment(&self, sequence: u32, authorized_start: u32) -> Option<&Segment> {
        let (segment, authorized_start) = (self.find_segment(sequence)?, authorized_start.max(sequence));
        let is_better = |other: &&Segment| {
            authorized_start < segment.get_authorized_start()
                && other.get_start() <= sequence
                && has_authorizations(other, authorized_start)
        };
        Some(self.overtaken.iter().find(is_better).unwrap_or(segment))
    }

    /// Returns the first sequence number from `start` on whose authorizations the chain lacks.
    #[inline]
    pub fn find_authorized_end(&self, mut start: u32) -> u32 {
        while let Some(segment) = self.select_segment(start, start).filter(|segment| has_authorizations(segment, start))
        {
            start = segment.get_end();
        }
        start
    }

    /// Returns the end of the last entries after `length` whose authorizations the chain has, or `length`.
    pub fn find_last_authorized_end(&self, length: u32) -> u32 {
        let find_end = |segments: &[Segment]| {
            segments.iter().rfind(|it| it.get_authorized_start() < it.get_end()).map_or(0, Segment::get_end)
        };
        length.max(find_end(self.list_after(length))).max(find_end(&self.overtaken))
    }

    /// Returns the segment that holds the entry at `sequence`.
    #[inline]
    pub fn find_segment(&self, sequence: u32) -> Option<&Segment> {
        self.list_after(sequence).first().filter(|segment| segment.get_start() <= sequence)
    }

    #[inline]
    pub fn get_hash(&self, length: u32) -> Option<&Hash> {
        if length > 0 && length == self.get_end() {
            return Some(&self.last_run.end_hash);
        }
        self.list_after(length.saturating_sub(1)).iter().take(2).find_map(|segment| segment.get_hash(length))
    }

    /// Like [`Self::get_hash`]; see [`Segment::compute_hash`].
    #[inline]
    pub fn compute_hash(&self, length: u32) -> Option<Hash> {
        if length > 0 && length == self.get_end() {
            return Some(self.last_run.end_hash);
        }
        self.list_after(length.saturating_sub(1)).iter().take(2).find_map(|segment| segment.compute_hash(length))
    }

    /// See [`Segment::drop_hashes`].
    pub fn drop_hashes(&mut self) {
        self.segments.iter_mut().for_each(Segment::drop_hashes);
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
                Some(merged) => {
                    let authorized_start = merged.get_authorized_start();
                    for part in [std::mem::replace(held, merged), segment] {
                        if part.get_authorized_start() < part.get_end().min(authorized_start) {
                            self.keep_overtaken(part);
                        }
                    }
                }
                None if segment.get_end() > held.get_end() => *held = segment,
                None => {}
            },
            None => {
                if self.segments.len() == self.segments.capacity() {
                    self.segments.reserve_exact(1 + self.segments.len() / 4);
                }
                self.segments.insert(index, segment);
                if !self.overtaken.is_empty() {
                    self.retain_overtaken(|overtaken| overtaken.get_block_index() + 1 >= block_index);
                }
            }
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

    fn keep_overtaken(&mut self, segment: Segment) {
        match self.overtaken.binary_search_by_key(&segment.get_block_index(), Segment::get_block_index) {
            Ok(index) => self.overtaken[index] = self.overtaken[index].merge(&segment).unwrap_or(segment),
            Err(index) => {
                let mut overtaken = std::mem::take(&mut self.overtaken).into_vec();
                overtaken.insert(index, segment);
                self.overtaken = overtaken.split_off(overtaken.len().saturating_sub(MAX_OVERTAKEN_COUNT)).into();
            }
        }
    }

    fn retain_overtaken(&mut self, is_kept: impl Fn(&Segment) -> bool) {
        self.overtaken = std::mem::take(&mut self.overtaken).into_iter().filter(is_kept).collect();
    }

    /// Returns whether [`Self::strip_until`] would drop anything.
    pub fn has_authorizations_until(&self, length: u32) -> bool {
        let mut segments = self.segments.iter().chain(&self.overtaken);
        segments.any(|segment| segment.get_end() <= length && segment.get_authorized_start() < segment.get_end())
    }

    /// Drops the authorizations of the segments that end at or before `length`.
    pub fn strip_until(&mut self, length: u32) {
        let count = self.segments.len() - self.list_after(length).len();
        let authorized = self.segments[..count].iter_mut().filter(|held| held.get_authorized_start() < held.get_end());
        authorized.for_each(|segment| *segment = segment.narrow(0, u32::MAX));
        self.retain_overtaken(|segment| segment.get_end() > length);
    }

    /// Removes and returns the segments that end at or before `length`.
    pub fn drain_until(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.last_run = LastRun::from_segments(&self.segments[count..]);
        self.retain_overtaken(|segment| segment.get_end() > length);
        self.segments.drain(..count)
    }

    /// Removes and returns the segments that end after `length`.
    pub fn drain_after(&mut self, length: u32) -> std::vec::Drain<'_, Segment> {
        let count = self.segments.len() - self.list_after(length).len();
        self.last_run = LastRun::from_segments(&self.segments[..count]);
        let end = self.get_end();
        self.retain_overtaken(|segment| segment.get_end() <= end);
        self.segments.drain(count..)
    }
}
