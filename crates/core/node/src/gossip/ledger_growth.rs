//! Whether the ledger grows so fast that the node follows only the nearest valleys. Following all is a day faster than
//! certificates at any window, but its memory grows with the entries in flight. See
//! `journal/decisions/gossip/distant-valleys.md`.

use cowbridge_protocol::{DAY_S, Directory};
use cowbridge_sync::policy::SIZES;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, StatementCache};

use super::arrivals::Arrivals;
use crate::Replica;

/// A measurement reads the length of every log.
const SAMPLE_INTERVAL_S: u64 = 3 * 3_600;
/// Per log and measurement, so that neither floods nor a history that arrives at once count as growth.
const MAX_ENTRY_COUNT: u32 = 512;
/// The ledger is *large* once a day's entries fill this many windows, which is what a phone carries in a day.
const LARGE_WINDOW_COUNT: usize = 3;
/// It stays large until they fit into this many.
const SMALL_WINDOW_COUNT: usize = 2;
/// Each measurement has this fraction of the weight in the mean. At eight a day, a reopened road hardly moves it.
const SAMPLE_DIVISOR: usize = 32;
/// Each contact lowers the remembered window by at most this fraction, so that a few short ones change nothing.
const WINDOW_DECAY_DIVISOR: usize = 64;

/// It is in memory only. After a start, the roster's figures and [`Self::assume_large`] stand in.
#[derive(Default)]
pub(super) struct LedgerGrowth {
    listed_daily_bytes: usize,
    /// A moving average.
    measured_daily_bytes: usize,
    /// The time of the last measurement, and its entries with one statement of each signer.
    last_sample: Option<(i64, usize)>,
    window_bytes: Option<usize>,
    is_large: bool,
}

/// Estimates a day's entries from the sessions that `directory` lists for each charger.
pub(super) fn estimate_listed_bytes(directory: &Directory) -> usize {
    let estimate_log = |sessions: f32| {
        (sessions * SIZES.operations_bytes as f32 + sessions.min(1.0) * SIZES.segment_header_bytes as f32) as usize
    };
    let active = directory.list_chargers().filter(|&(id, _)| !directory.is_retired(id));
    active.map(|(_, info)| estimate_log(info.daily_sessions)).fold(0, usize::saturating_add)
}

impl LedgerGrowth {
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    pub fn set_listed_bytes(&mut self, daily_bytes: usize) {
        self.listed_daily_bytes = daily_bytes;
        self.update_state();
    }

    /// The ledger then counts as large until the measurements of about two days have shown otherwise.
    pub fn assume_large(&mut self) {
        let min_bytes = self.get_window_bytes().saturating_mul(LARGE_WINDOW_COUNT);
        (self.measured_daily_bytes, self.is_large) = (self.measured_daily_bytes.max(min_bytes), true);
    }

    fn get_window_bytes(&self) -> usize {
        self.window_bytes.unwrap_or(DEFAULT_WINDOW_BYTES as usize)
    }

    /// Returns the bytes of the entries that have arrived in the last day, and of one statement per signer.
    pub fn get_daily_bytes(&self) -> usize {
        self.last_sample.map_or(0, |(_, byte_count)| byte_count).max(self.listed_daily_bytes)
    }

    /// It does nothing if the last measurement is recent, unless that found no arrivals.
    pub fn measure_arrivals(&mut self, arrivals: &Arrivals, statements: &StatementCache, replica: &Replica, time: i64) {
        if self.last_sample.is_some_and(|(last, byte_count)| byte_count > 0 && time.abs_diff(last) < SAMPLE_INTERVAL_S)
        {
            return;
        }
        let snapshot = arrivals.list_snapshots().find(|&(age_s, _)| age_s >= DAY_S);
        let Some((age_s, old_lengths)) = snapshot.or_else(|| arrivals.list_snapshots().last()) else { return };
        let counts =
            replica.list_logs().iter().zip(old_lengths).map(|(log, &length)| log.get_held().saturating_sub(length));
        let estimate_bytes = |count: u32| {
            count.min(MAX_ENTRY_COUNT) as usize * SIZES.operations_bytes
                + usize::from(count > 0) * SIZES.segment_header_bytes
        };
        let entry_bytes = (counts.map(estimate_bytes).sum::<usize>() as i64 * DAY_S / age_s.max(DAY_S)) as usize;
        let statement_bytes = statements.list_statements().map(|statement| statement.estimate_coded_bytes());
        self.last_sample = Some((time, statement_bytes.fold(entry_bytes, usize::saturating_add)));
        self.record_arrivals(entry_bytes);
    }

    fn record_arrivals(&mut self, daily_bytes: usize) {
        self.measured_daily_bytes -= self.measured_daily_bytes / SAMPLE_DIVISOR;
        self.measured_daily_bytes += daily_bytes / SAMPLE_DIVISOR;
        self.update_state();
    }

    pub fn record_window(&mut self, window_bytes: usize) {
        let decayed_bytes = self.window_bytes.map_or(0, |bytes| bytes - bytes / WINDOW_DECAY_DIVISOR);
        self.window_bytes = Some(window_bytes.max(decayed_bytes));
        self.update_state();
    }

    fn update_state(&mut self) {
        let window_count = if self.is_large { SMALL_WINDOW_COUNT } else { LARGE_WINDOW_COUNT };
        let max_bytes = self.get_window_bytes().saturating_mul(window_count);
        self.is_large = self.listed_daily_bytes.max(self.measured_daily_bytes) > max_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roster_decides_before_the_first_contact() {
        for (log_count, sessions, expected) in
            [(1_800, 67, false), (5_400, 67, false), (18_000, 67, true), (18_000, 2, false)]
        {
            let mut growth = LedgerGrowth::default();
            growth.set_listed_bytes(log_count * (sessions * SIZES.operations_bytes + SIZES.segment_header_bytes));
            assert_eq!(growth.is_large(), expected, "log_count={log_count}, sessions={sessions}");
        }
    }

    #[test]
    fn only_lasting_growth_or_lasting_short_windows_change_the_state() {
        let mut growth = LedgerGrowth::default();
        // The arrivals per day, the window, the measurements and contacts, and the state afterwards.
        for (daily_bytes, window_bytes, count, expected) in [
            (3_400_000, 2_000_000, 100, false),
            (12_000_000, 2_000_000, 8, false),
            (3_400_000, 2_000_000, 100, false),
            (3_400_000, 1_000, 20, false),
            (11_000_000, 2_000_000, 40, true),
            (5_000_000, 2_000_000, 200, true),
            (3_400_000, 2_000_000, 100, false),
            (3_400_000, 500_000, 100, true),
        ] {
            for _ in 0..count {
                growth.record_arrivals(daily_bytes);
                growth.record_window(window_bytes);
            }
            assert_eq!(growth.is_large(), expected, "daily_bytes={daily_bytes}, window_bytes={window_bytes}");
        }
    }
}
