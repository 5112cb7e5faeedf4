//! Finds the longest part of an outage for which a station has queued no reading.

use std::ops::Range;

use crate::station_clock::StationClock;

/// The readings of one transaction on one connection. Signed times are the station's, and the others are monotonic.
#[derive(Clone, Copy)]
pub(crate) struct ReadingGaps {
    /// When the last reading before this connection arrived.
    pub previous_at: u64,
    first_time: i64,
    latest_time: i64,
    /// The consecutive readings that are furthest apart. The first may be one whose acknowledgement was lost.
    longest_gap: (i64, i64),
}

impl ReadingGaps {
    pub fn new(previous_at: u64, time: i64) -> Self {
        Self { previous_at, first_time: time, latest_time: time, longest_gap: (time, time) }
    }

    pub fn add_reading(self, time: i64) -> Self {
        let is_longest = time - self.latest_time > self.longest_gap.1 - self.longest_gap.0;
        let longest_gap = if is_longest { (self.latest_time, time) } else { self.longest_gap };
        Self { latest_time: time, longest_gap, ..self }
    }

    /// Returns the longest time within `outage` without a reading.
    pub fn compute_longest_s(self, outage: Range<u64>, clock: &StationClock) -> u64 {
        let convert_time = |time| clock.convert_station_time(time).unwrap_or(0).min(outage.end).max(outage.start);
        let later_gap_s = convert_time(self.longest_gap.1) - convert_time(self.longest_gap.0);
        later_gap_s.max(convert_time(self.first_time) - outage.start)
    }
}
