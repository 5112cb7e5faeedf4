//! How much of the ledger's growth the node's windows carry.

use cowbridge_protocol::BLOCK_LENGTH;
use cowbridge_sync::policy::SIZES;

/// The node is *overloaded* once the entries that it lacks fill this many windows, and until they fit into one. Fewer are
/// the usual result of random gaps between visits.
const OVERLOAD_WINDOW_COUNT: u64 = 6;
/// Each contact has this fraction of the weight in the moving sums.
const WEIGHT_DIVISOR: u64 = 16;
/// Of an overloaded node's windows, in percent. Records and certificates need the rest.
const FOLLOWED_PERCENT: u64 = 75;

/// It is in memory only.
#[derive(Default)]
pub(super) struct WindowLoad {
    known_entry_count: Option<u64>,
    /// Moving sums over the contacts.
    window_entry_count: u64,
    new_entry_count: u64,
    is_overloaded: bool,
}

impl WindowLoad {
    /// `known_entry_count` is the size of the ledger as far as the node knows it, and includes `missing_entry_count`.
    pub fn record_contact(&mut self, window_bytes: usize, known_entry_count: u64, missing_entry_count: u64) {
        let block_bytes = BLOCK_LENGTH as usize * SIZES.operations_bytes + SIZES.segment_header_bytes;
        let window_entry_count = window_bytes as u64 * u64::from(BLOCK_LENGTH) / block_bytes as u64;
        // After a start, the backlog stands for the growth.
        let previous_count = self.known_entry_count.replace(known_entry_count);
        let new_entry_count =
            previous_count.map_or(missing_entry_count, |count| known_entry_count.saturating_sub(count));
        for (sum, count) in
            [(&mut self.window_entry_count, window_entry_count), (&mut self.new_entry_count, new_entry_count)]
        {
            *sum = *sum - *sum / WEIGHT_DIVISOR + count;
        }
        let max_window_count = if self.is_overloaded { 1 } else { OVERLOAD_WINDOW_COUNT };
        self.is_overloaded = missing_entry_count > max_window_count * window_entry_count;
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

    #[test]
    fn node_follows_what_its_windows_carry_from_a_long_backlog_until_that_has_gone() {
        let (mut load, mut known_count, mut missing_count) = (WindowLoad::default(), 0, 0_u64);
        // The growth per contact, the contacts, and the followed logs of 1,000 afterwards.
        for (growth_count, contact_count, expected) in [
            (60_000, 100, None),
            (300_000, 1, None),
            (0, 100, None),
            (128_000, 100, Some(370)),
            (0, 98, Some(750)),
            (0, 3, None),
        ] {
            for _ in 0..contact_count {
                known_count += growth_count;
                missing_count = (missing_count + growth_count).saturating_sub(64_000);
                load.record_contact(WINDOW_BYTES, known_count, missing_count);
            }
            assert_eq!(load.find_max_followed_count(1_000), expected, "growth_count={growth_count}");
        }
    }

    #[test]
    fn new_node_with_a_long_history_follows_nothing_further() {
        let mut load = WindowLoad::default();
        load.record_contact(WINDOW_BYTES, 200_000_000, 200_000_000);
        assert_eq!(load.find_max_followed_count(1_800), Some(0));
    }
}
