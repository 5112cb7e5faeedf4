//! How much of the ledger's growth the node's windows carry. See `journal/bugs/0.6.0/overloaded-chargers.md`.

use cowbridge_protocol::{BLOCK_LENGTH, DAY_S};
use cowbridge_sync::policy::SIZES;
use serde::{Deserialize, Serialize};

/// A low-traffic node whose backlog fills this many windows is overloaded at once. Fewer may be the result of a random
/// gap between visits.
const OVERLOAD_WINDOW_COUNT: u64 = 6;
/// Each contact has this fraction of the weight in the moving sums.
const WEIGHT_DIVISOR: u64 = 16;
/// Of an overloaded node's windows, in percent. Records and certificates need the rest.
const FOLLOWED_PERCENT: u64 = 75;

/// The node after a contact's upload.
#[derive(Clone, Copy)]
pub(super) struct BacklogSample {
    /// The size of the ledger as far as the node knows it. It includes `missing_entry_count`.
    pub known_entry_count: u64,
    /// The *backlog*.
    pub missing_entry_count: u64,
    pub is_low_traffic: bool,
}

/// The node is *overloaded* once its backlog has exceeded its capacity at the ends of three successive periods, and has
/// grown over them. It stays so until the backlog fits into the capacity.
///
/// A *period* ends with the first contact that is a day after its start, so a burst of visits ends at most one.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct WindowLoad {
    known_entry_count: Option<u64>,
    /// Moving sums over the contacts.
    window_entry_count: u64,
    new_entry_count: u64,
    period_start_time: Option<i64>,
    /// What the windows of the current period hold.
    period_entry_count: u64,
    /// The same of the last period, per day. The *capacity* is this, or one window if that is more.
    daily_entry_count: u64,
    /// At the ends of the last two periods, oldest first: the backlog, if it exceeded the capacity.
    excess_backlogs: [Option<u64>; 2],
    is_overloaded: bool,
    /// What the last window holds, until [`Self::record_backlog`] has counted it.
    #[serde(skip)]
    last_window_entry_count: Option<u64>,
}

impl WindowLoad {
    pub fn record_window(&mut self, window_bytes: usize) {
        let block_bytes = BLOCK_LENGTH as usize * SIZES.operations_bytes + SIZES.segment_header_bytes;
        let entry_count = window_bytes as u64 * u64::from(BLOCK_LENGTH) / block_bytes as u64;
        self.window_entry_count = self.window_entry_count - self.window_entry_count / WEIGHT_DIVISOR + entry_count;
        self.new_entry_count -= self.new_entry_count / WEIGHT_DIVISOR;
        self.period_entry_count += entry_count;
        self.last_window_entry_count = Some(entry_count);
    }

    /// Does nothing unless a window has been recorded since the last call. Returns whether the state must be stored.
    pub fn record_backlog(&mut self, take_sample: impl FnOnce() -> BacklogSample, time: i64) -> bool {
        let Some(window_entry_count) = self.last_window_entry_count.take() else { return false };
        let BacklogSample { known_entry_count, missing_entry_count, is_low_traffic } = take_sample();
        // At the first contact the backlog stands for the growth. A restart loses what only statements have claimed.
        let previous_count = self.known_entry_count.unwrap_or(known_entry_count - missing_entry_count);
        self.new_entry_count += known_entry_count.saturating_sub(previous_count);
        self.known_entry_count = Some(known_entry_count.max(previous_count));

        let period_s = time.abs_diff(*self.period_start_time.get_or_insert(time));
        let is_period_over = period_s >= DAY_S as u64;
        if is_period_over {
            self.daily_entry_count = std::mem::take(&mut self.period_entry_count) * DAY_S as u64 / period_s;
            self.period_start_time = Some(time);
        }
        let excess_backlog =
            Some(missing_entry_count).filter(|&count| count > self.daily_entry_count.max(window_entry_count));
        let [oldest, previous] = self.excess_backlogs;
        let is_growing = is_period_over && previous.and(oldest).is_some_and(|count| count < missing_entry_count);
        let is_far_behind = is_low_traffic && missing_entry_count > OVERLOAD_WINDOW_COUNT * window_entry_count;
        let was_overloaded = self.is_overloaded;
        self.is_overloaded = excess_backlog.is_some() && (was_overloaded || is_growing || is_far_behind);
        if is_period_over {
            self.excess_backlogs = [previous, excess_backlog];
        }
        is_period_over || is_low_traffic || was_overloaded || missing_entry_count > window_entry_count
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Returns how many of `log_count` logs the windows keep current, if the node is overloaded.
    pub fn find_max_followed_count(&self, log_count: usize) -> Option<usize> {
        let percent =
            FOLLOWED_PERCENT * self.window_entry_count / self.new_entry_count.max(self.window_entry_count).max(1);
        self.is_overloaded.then_some(log_count * percent as usize / 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It holds 64,000 entries.
    const WINDOW_BYTES: usize = 600_000;

    #[derive(Default)]
    struct SimulatedNode {
        load: WindowLoad,
        known_entry_count: u64,
        missing_entry_count: u64,
        time: i64,
    }

    impl SimulatedNode {
        fn run_contact(&mut self, growth_count: u64, interval_s: i64, is_low_traffic: bool) {
            self.known_entry_count += growth_count;
            self.missing_entry_count = (self.missing_entry_count + growth_count).saturating_sub(64_000);
            self.time += interval_s;
            let Self { known_entry_count, missing_entry_count, time, .. } = *self;
            self.load.record_window(WINDOW_BYTES);
            self.load.record_backlog(|| BacklogSample { known_entry_count, missing_entry_count, is_low_traffic }, time);
        }
    }

    #[test]
    fn node_follows_what_its_windows_carry_from_a_long_backlog_until_that_has_gone() {
        let mut node = SimulatedNode::default();
        // The growth per contact, the contacts, and the followed logs of 1,000 afterwards.
        for (growth_count, contact_count, expected) in [
            (60_000, 100, None),
            (300_000, 1, None),
            (0, 100, None),
            (128_000, 100, Some(370)),
            (0, 98, Some(750)),
            (0, 3, None),
        ] {
            (0..contact_count).for_each(|_| node.run_contact(growth_count, DAY_S, true));
            assert_eq!(node.load.find_max_followed_count(1_000), expected, "growth_count={growth_count}");
        }
    }

    #[test]
    fn backlog_that_grows_over_three_periods_overloads_and_one_that_shrinks_does_not() {
        for (growth_count, expected) in [(70_000, [false, false, true]), (60_000, [false; 3])] {
            let mut node = SimulatedNode::default();
            node.run_contact(200_000, DAY_S, true);
            let states = expected.map(|_| {
                node.run_contact(growth_count, DAY_S, true);
                node.load.is_overloaded()
            });
            assert_eq!(states, expected, "growth_count={growth_count}");
        }
    }

    #[test]
    fn busy_node_is_not_overloaded_by_a_backlog_that_a_day_of_its_windows_holds() {
        let mut node = SimulatedNode::default();
        for _ in 0..10 * 48 {
            node.run_contact(65_000, 1_800, false);
            assert!(!node.load.is_overloaded(), "missing_entry_count={}", node.missing_entry_count);
        }
    }

    #[test]
    fn new_node_with_a_long_history_follows_nothing_further() {
        let mut node = SimulatedNode::default();
        node.run_contact(200_000_000, DAY_S, true);
        assert_eq!(node.load.find_max_followed_count(1_800), Some(0));
    }
}
