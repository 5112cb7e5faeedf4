//! When the entries that are not final have arrived.

use std::collections::VecDeque;

use cowbridge_node::Replica;
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

const MIN_RUN_DURATION_S: i64 = 3_600;
/// A run takes arrivals for this fraction of the oldest run's age, so a stall of a year needs about 120 runs.
const RUN_DURATION_DIVISOR: i64 = 16;

/// The entries from the end of the previous run, of which the first arrived at `start_time`.
#[derive(Deserialize, Serialize)]
struct ArrivalRun {
    end: u32,
    start_time: i64,
}

/// Indexed by log. A log's runs ascend.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct PendingArrivals(Vec<VecDeque<ArrivalRun>>);

impl PendingArrivals {
    pub fn record_arrivals(&mut self, replica: &Replica, time: i64) {
        self.0.resize_with(replica.list_log_ids().len(), VecDeque::new);
        for (runs, log) in self.0.iter_mut().zip(replica.list_log_ids()) {
            let (held_length, final_length) = (replica.get_held_length(log), replica.get_final_length(log));
            // A repair can shorten the log, and the clock can be set back.
            runs.retain_mut(|run| {
                (run.end, run.start_time) = (run.end.min(held_length), run.start_time.min(time));
                run.end > final_length
            });
            let oldest_age_s = runs.front().map_or(0, |run| time - run.start_time);
            let run_duration_s = MIN_RUN_DURATION_S.max(oldest_age_s / RUN_DURATION_DIVISOR);
            match runs.back_mut() {
                Some(run) if run.end == held_length || time - run.start_time < run_duration_s => run.end = held_length,
                _ if held_length > final_length => runs.push_back(ArrivalRun { end: held_length, start_time: time }),
                _ => {}
            }
        }
    }

    pub fn find_oldest_arrival_time(&self, log: ChargerId, replica: &Replica) -> Option<i64> {
        let is_pending = |run: &&ArrivalRun| run.end.min(replica.get_held_length(log)) > replica.get_final_length(log);
        Some(self.0.get(log.to_index())?.iter().find(is_pending)?.start_time)
    }
}
