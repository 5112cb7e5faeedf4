//! Estimates when a transaction began, for how long it has charged, and how old its readings can be.
//!
//! Times are seconds of the state's monotonic clock.

use serde::{Deserialize, Serialize};

use crate::rating::CLOCK_TOLERANCE_S;

/// When a transaction began, which is the origin of its charging profile.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct StartTime {
    pub at: u64,
    /// It may have begun this much earlier than `at`, by the charger's clock. Its meter allows for that.
    #[serde(skip)]
    pub uncertainty_s: u64,
    #[serde(skip)]
    pub confidence: Confidence,
}

/// Ordered from the most to the least certain.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Confidence {
    #[default]
    Observed,
    /// The start may have been queued or delayed.
    Estimated,
    /// The transaction may have run during a downtime, which the charger's clock can show as too short or too long.
    SpansRestart,
}

/// The arrival of a transaction's readings, and the time in which power may have flowed.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct MeterClock {
    received_at: u64,
    /// Until this time, readings may come from the station's offline queue.
    backlog_until: u64,
    /// Charging time before `charging_since`.
    charging_s: u64,
    /// `None` while the station reports that no power flows.
    charging_since: Option<u64>,
}

impl StartTime {
    pub fn new(at: u64) -> Self {
        Self { at, uncertainty_s: 0, confidence: Confidence::Observed }
    }

    /// The clock may have been set in `downtime_s`, so that time counts only once the station confirms it.
    pub fn record_restart(&mut self, downtime_s: u64) {
        *self = Self { at: self.at + downtime_s, uncertainty_s: downtime_s, confidence: Confidence::SpansRestart };
    }

    /// Adds the age that `station_age_s` shows and the charger has missed, in a downtime or while the start was delayed.
    /// A difference above `offline_timeout_s` is a step of the station's clock. Returns the added seconds.
    pub fn apply_station_age(&mut self, station_age_s: u64, offline_timeout_s: u32, now: u64) -> u64 {
        let missed_s = station_age_s.saturating_sub(now - self.at);
        let limit_s = if self.confidence == Confidence::SpansRestart { self.at } else { self.uncertainty_s };
        if missed_s > offline_timeout_s.into() || missed_s.min(limit_s) <= CLOCK_TOLERANCE_S {
            return 0;
        }
        let missed_s = missed_s.min(limit_s);
        self.at -= missed_s;
        self.uncertainty_s = self.uncertainty_s.saturating_sub(missed_s);
        self.confidence = self.confidence.max(Confidence::Estimated);
        missed_s
    }
}

impl MeterClock {
    pub fn new(started_after: u64, now: u64) -> Self {
        Self { received_at: started_after, backlog_until: 0, charging_s: 0, charging_since: Some(now) }
    }

    pub fn is_charging(&self) -> bool {
        self.charging_since.is_some()
    }

    pub fn set_charging(&mut self, is_charging: bool, now: u64) {
        self.charging_s = self.get_charging_s(now);
        self.charging_since = is_charging.then_some(now);
    }

    pub fn get_charging_s(&self, now: u64) -> u64 {
        self.charging_s + self.charging_since.map_or(0, |since| now - since)
    }

    /// Excludes the last `duration_s` from the charging time. No input may have arrived in it.
    pub fn skip_time(&mut self, duration_s: u64) {
        self.charging_since = self.charging_since.map(|since| since + duration_s);
    }

    /// Adds `duration_s` that the charger has missed to the charging time, unless the transaction is paused.
    pub fn add_missed_time(&mut self, duration_s: u64) {
        self.charging_s += if self.is_charging() { duration_s } else { 0 };
    }

    /// Returns the time since the last reading.
    pub fn get_silence_s(&self, now: u64) -> u64 {
        now - self.received_at
    }

    /// After a silence, the station is given as long again to send what it queued.
    pub fn record_arrival(&mut self, sample_timeout_s: u64, now: u64) {
        let silence_s = now - std::mem::replace(&mut self.received_at, now);
        if silence_s > sample_timeout_s {
            self.backlog_until = self.backlog_until.max(now) + silence_s;
        }
    }

    /// Returns the earliest time at which a reading that arrives at `now` was measured.
    pub fn estimate_measurement_time(&self, sample_timeout_s: u64, now: u64) -> u64 {
        if now < self.backlog_until { 0 } else { now.saturating_sub(sample_timeout_s) }
    }
}
