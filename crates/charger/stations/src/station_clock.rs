//! Estimates a station's clock from the timestamps of one connection, for absolute profiles.

use crate::central_system::Time;
use crate::rating::CLOCK_TOLERANCE_S;

/// An offset is a clock's time, less the monotonic one. A message may have been queued, so its offset is a lower bound.
pub(crate) struct StationClock {
    /// That of the charger's wall clock, to which heartbeats set the station's.
    wall_offset_s: i64,
    /// That of the latest transaction message.
    latest_offset_s: Option<i64>,
    /// The offset and the arrival time of the transaction message with which later ones are compared.
    reference: Option<(i64, u64)>,
    /// True once the messages have caught up with the present. A later jump is a step of the clock.
    pub is_current: bool,
    /// The highest offset since the last message that was not queued.
    present_offset_s: Option<i64>,
    /// When the latest timestamp arrived, or else the connection began.
    pub received_at: u64,
}

impl StationClock {
    pub fn new(now: Time) -> Self {
        Self {
            wall_offset_s: now.unix_s - now.monotonic_s as i64,
            latest_offset_s: None,
            reference: None,
            is_current: false,
            present_offset_s: None,
            received_at: now.monotonic_s,
        }
    }

    /// Records a timestamp that may be old. Returns its offset.
    pub fn record_timestamp(&mut self, station_time: Option<i64>, now: Time) -> Option<i64> {
        let offset_s = station_time? - now.monotonic_s as i64;
        (self.wall_offset_s, self.received_at) = (now.unix_s - now.monotonic_s as i64, now.monotonic_s);
        self.present_offset_s = self.present_offset_s.max(Some(offset_s));
        Some(offset_s)
    }

    /// Records the timestamp of a transaction message.
    pub fn record_report(&mut self, station_time: Option<i64>, is_offline: bool, now: Time) {
        let Some(offset_s) = self.record_timestamp(station_time, now) else { return };
        self.latest_offset_s = Some(offset_s);
        // The messages of a queue follow each other at once, or gain on the present.
        if let Some((reference_s, received_at)) = self.reference
            && !is_offline
            && offset_s <= reference_s + CLOCK_TOLERANCE_S as i64
        {
            if now.monotonic_s - received_at <= CLOCK_TOLERANCE_S {
                return;
            }
            (self.present_offset_s, self.is_current) = (Some(offset_s), true);
        }
        self.reference = Some((offset_s, now.monotonic_s));
    }

    /// After a pause of this process, an old timestamp is that of a queued message, and no step of the clock.
    pub fn record_pause(&mut self) {
        self.reference = None;
    }

    /// Returns how long the latest transaction message was queued, as far as newer timestamps show.
    pub fn get_report_age_s(&self) -> u64 {
        self.present_offset_s.zip(self.latest_offset_s).map_or(0, |(present_s, latest_s)| present_s.abs_diff(latest_s))
    }

    /// Returns how far the station's clock is ahead of the charger's, once its messages have caught up with the present.
    pub fn get_error_s(&self) -> Option<i64> {
        self.present_offset_s.filter(|_| self.is_current).map(|offset_s| offset_s - self.wall_offset_s)
    }

    /// Returns true if the station may still be sending its queue, with a message at `since` or later.
    pub fn is_catching_up(&self, since: u64) -> bool {
        !self.is_current && self.reference.is_some_and(|(_, received_at)| received_at >= since)
    }

    pub fn has_timestamp(&self) -> bool {
        self.present_offset_s.is_some()
    }

    /// The profile of a charging car is dated by the latest message, whose reading is as old. The next sample corrects
    /// it. An idle connector may send none, so it gets the present time.
    fn find_offset_s(&self, is_charging: bool) -> Option<i64> {
        self.latest_offset_s.filter(|_| is_charging).or(self.present_offset_s)
    }

    pub fn is_synchronized(&self, is_charging: bool, tolerance_s: u64) -> bool {
        self.find_offset_s(is_charging).is_some_and(|offset_s| offset_s.abs_diff(self.wall_offset_s) <= tolerance_s)
    }

    /// Converts the monotonic `time` to the station's clock.
    pub fn convert_time(&self, time: u64, is_charging: bool) -> Option<jiff::Timestamp> {
        jiff::Timestamp::from_second(time as i64 + self.find_offset_s(is_charging).unwrap_or(self.wall_offset_s)).ok()
    }
}
