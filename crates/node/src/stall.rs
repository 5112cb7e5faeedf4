//! Notices that finality has stopped although the node lacks no entries.
//!
//! The statements of peripheral members travel with a low priority, and may be evicted on the way. That is harmless as
//! long as the other members form a quorum, and a stall is the only sign that they no longer do. It affects only what
//! the node asks for, so a wrong clock costs time or bytes, and never safety.

use crate::Node;
use crate::log::Log;

/// Twice the usual time to finality.
const STALL_TIMEOUT_S: u64 = 7 * 24 * 3_600;

#[derive(Default)]
pub(crate) struct StallDetector {
    /// Since when entries have been waiting, and the number of final entries ever since.
    waiting: Option<(i64, u64)>,
}

impl StallDetector {
    pub fn is_stalled(&self, time: i64) -> bool {
        self.waiting.is_some_and(|(start_time, _)| time.abs_diff(start_time) >= STALL_TIMEOUT_S)
    }
}

impl Node {
    pub(crate) fn update_stall_detector(&mut self, time: i64) {
        let logs = &self.replica.logs;
        let awaits_quorum = |log: &Log| !log.ballot.is_stopped() && log.get_checked() > log.get_finalized();
        let is_waiting =
            self.federation.has_peripheral_members() && logs.iter().any(awaits_quorum) && self.count_lag_entries() == 0;
        self.stall_detector.waiting = is_waiting.then(|| {
            let final_count = logs.iter().map(|log| u64::from(log.get_finalized())).sum();
            self.stall_detector.waiting.filter(|&(_, count)| count == final_count).unwrap_or((time, final_count))
        });
    }
}
