//! When updates reached this node. Phones take the latest arrivals first: whatever came here last has had the least
//! time to reach the next charger.

use std::collections::VecDeque;

use crate::Replica;
use crate::replica::HORIZON_S;

const MIN_INTERVAL_S: i64 = 1_800;
/// Snapshots of a given age are kept at most this fraction of that age apart.
const INTERVAL_DIVISOR: i64 = 3;
/// Of the decay of an arrival's weight. It is about the time that updates need to spread within a valley.
const RECENT_TIME_CONSTANT_S: f32 = 6.0 * 3_600.0;

#[derive(Default)]
pub(super) struct Arrivals {
    /// The held length of every log after the commit at a time, newest first.
    snapshots: VecDeque<(i64, Box<[u32]>)>,
    /// The lengths after the latest commit, which become a snapshot once enough time has passed.
    latest: Option<(i64, Box<[u32]>)>,
    recent_counts: Vec<f32>,
}

impl Arrivals {
    pub fn record(&mut self, replica: &Replica, time: i64) {
        let lengths: Box<[u32]> = replica.list_logs().iter().map(|log| log.get_held()).collect();
        self.update_recent_counts(&lengths, time);
        let previous = self.latest.replace((time, lengths));
        // Before the first commit nothing is known about ages, so everything that is not final counts as recent.
        let previous =
            previous.unwrap_or_else(|| (time, replica.list_logs().iter().map(|log| log.get_finalized()).collect()));
        if self.snapshots.front().is_some_and(|(front_time, _)| front_time.abs_diff(time) < MIN_INTERVAL_S as u64) {
            return;
        }
        // Nothing arrived between the two commits, so `previous` describes the moment before `time`. Ages count the
        // time between contacts only up to the horizon, so that neither a long silence nor a clock step erases the
        // history.
        let elapsed_s = self.snapshots.front().map_or(0, |(front_time, _)| time - front_time);
        let shift_s = elapsed_s - elapsed_s.clamp(MIN_INTERVAL_S, HORIZON_S / 8);
        self.snapshots.iter_mut().for_each(|(snapshot_time, _)| *snapshot_time += shift_s);
        self.snapshots.push_front((time, previous.1));
        let recent_count = self.snapshots.partition_point(|(snapshot_time, _)| time - snapshot_time < HORIZON_S);
        self.snapshots.truncate(recent_count + 1);
        for index in (1..self.snapshots.len() - 1).rev() {
            let (newer_time, older_time) = (self.snapshots[index - 1].0, self.snapshots[index + 1].0);
            if newer_time - older_time <= (time - newer_time) / INTERVAL_DIVISOR {
                self.snapshots.remove(index);
            }
        }
    }

    fn update_recent_counts(&mut self, lengths: &[u32], time: i64) {
        let Some((old_time, old_lengths)) = &self.latest else { return };
        let decay = RECENT_TIME_CONSTANT_S / (RECENT_TIME_CONSTANT_S + time.saturating_sub(*old_time).max(0) as f32);
        self.recent_counts.resize(lengths.len(), 0.0);
        for ((count, length), old_length) in self.recent_counts.iter_mut().zip(lengths).zip(old_lengths) {
            // The floor keeps an idle log's count from becoming subnormal, which is slow to multiply.
            *count = (*count * decay).max(f32::EPSILON) + length.saturating_sub(*old_length) as f32;
        }
    }

    /// Returns per log the entries that have arrived, each with a weight that decays from 1. It may omit the last logs.
    pub fn list_recent_counts(&self) -> &[f32] {
        &self.recent_counts
    }

    /// Estimates the entries that arrive per day, at the rate of the last hours.
    pub fn estimate_daily_count(&self) -> usize {
        (self.recent_counts.iter().sum::<f32>() * 86_400.0 / RECENT_TIME_CONSTANT_S) as usize
    }

    /// Returns held lengths of the past with their ages in seconds, newest first.
    pub fn list_snapshots(&self) -> impl Iterator<Item = (i64, &[u32])> {
        let newest_time = self.snapshots.front().map_or(0, |(time, _)| *time);
        self.snapshots.iter().map(move |(time, lengths)| (newest_time - time, &**lengths))
    }
}
