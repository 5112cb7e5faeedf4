//! Loads data into the CPU cache ahead of its use.
//!
//! A contact visits every log, and each visit follows pointers from a segment to its run, a mark and the streams. Taken
//! one log at a time, each of those cache misses waits for the previous one. Here each level has a short loop of
//! prefetches, whose misses overlap. Nothing here affects a result. See `journal/decisions/testing/simulator-cost.md`.

use std::ops::Range;

use crate::Segment;
use crate::segment::Run;

const CACHE_LINE_BYTES: usize = 64;
const L1_CACHE: i32 = 0;

/// How much of a segment the caller is about to read. Each includes those before it.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum PrefetchDepth {
    Head,
    /// The hash at a length, and the size of the entries from there on.
    Hash,
    /// The entries from a length on.
    Streams,
    /// Every hash and entry, as a merge does.
    Whole,
}

/// `address` need not be valid.
#[inline]
pub(crate) fn prefetch_address(address: *const u8) {
    branches::prefetch_read_data::<u8, L1_CACHE>(address);
}

/// Prefetches `items`, but not what they point to.
#[inline]
pub fn prefetch_slice<T>(items: &[T]) {
    let Range { start, end } = items.as_ptr_range();
    let mut line = start.map_addr(|address| address / CACHE_LINE_BYTES * CACHE_LINE_BYTES);
    while line < end && start < end {
        prefetch_address(line.cast());
        line = line.wrapping_byte_add(CACHE_LINE_BYTES);
    }
}

#[inline]
pub fn prefetch_value<T>(value: &T) {
    prefetch_slice(std::slice::from_ref(value));
}

/// Takes each run with a `start` and an `authorized_start`, which need not lie within it.
pub(crate) fn prefetch_runs<'a>(runs: impl Iterator<Item = (&'a Run, u32, u32)> + Clone, depth: PrefetchDepth) {
    runs.clone().for_each(|(run, ..)| prefetch_value(run));
    if depth == PrefetchDepth::Head {
        return;
    } else if depth == PrefetchDepth::Whole {
        return runs.for_each(|(run, ..)| {
            run.operations.prefetch_all();
            run.authorizations.prefetch_all();
        });
    }
    let runs = runs.map(|(run, start, authorized_start)| {
        (run, start.max(run.operations.start), authorized_start.max(run.authorizations.start))
    });
    for (run, start, authorized_start) in runs.clone() {
        run.operations.prefetch_mark(start);
        run.authorizations.prefetch_mark(authorized_start);
    }
    if depth == PrefetchDepth::Streams {
        for (run, start, authorized_start) in runs {
            run.get_streams(start, authorized_start).into_iter().for_each(prefetch_slice);
        }
    }
}

impl Segment {
    /// Prefetches `segment.narrow(start, authorized_start)` for each item.
    pub fn prefetch_batch(items: &[(&Self, u32, u32)], depth: PrefetchDepth) {
        let runs = items.iter().map(|&(segment, start, authorized_start)| {
            (
                &*segment.run,
                start.max(segment.get_start()),
                authorized_start.max(start).max(segment.get_authorized_start()),
            )
        });
        prefetch_runs(runs, depth);
    }
}
