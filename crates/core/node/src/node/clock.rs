//! The charger's estimate of the true time. It is the median of the charger's own clock and those of its latest members,
//! one per account, so no single phone moves it beyond what an honest clock shows. A phone without an account does not
//! count, because it can make any number of contacts.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use cowbridge_protocol::{DAY_S, DriverId, is_guest};
use cowbridge_storage::{Disk, StorageError, load_or_default, save_value};

use crate::{Node, NodeError};

const LAST_TIME_FILE: &str = "last-time";
const LAST_TIME_VERSION: u16 = 1;
const SAVE_INTERVAL_S: u64 = DAY_S as u64;
const MAX_DRIVER_COUNT: usize = 9;
/// A clock that is set and this close to the median is right.
const TOLERANCE_S: i64 = 15 * 60;
/// Any other difference between two readings of the clock is a step.
const ELAPSED_RANGE_S: RangeInclusive<i64> = -TOLERANCE_S..=90 * DAY_S;
/// Public records have no date, and come in runs.
const MAX_SEARCHED_RECORD_COUNT: usize = 64;

pub(super) struct Clock {
    /// How far each driver's clock is ahead of the charger's, since that has last stepped. The oldest comes first.
    driver_leads_s: VecDeque<(DriverId, i64)>,
    /// The clock's reading at the last update since the start.
    last_reading: Option<i64>,
    /// The estimate at that update, or else the stored one.
    last_estimate: i64,
    saved_estimate: i64,
}

impl Clock {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        let saved_estimate = load_or_default(disk, LAST_TIME_FILE, LAST_TIME_VERSION)?;
        Ok(Self { driver_leads_s: VecDeque::new(), last_reading: None, last_estimate: saved_estimate, saved_estimate })
    }

    /// Returns the time from the last update to the reading `time`, or `None` after a start or a step.
    fn measure_elapsed_s(&self, time: i64) -> Option<i64> {
        self.last_reading.map(|last| time.saturating_sub(last)).filter(|elapsed_s| ELAPSED_RANGE_S.contains(elapsed_s))
    }

    /// Returns the median of the drivers' clocks at the reading `time`. `own_time` breaks a tie, and outranks one driver.
    fn compute_median(&self, time: i64, own_time: i64) -> i64 {
        if self.driver_leads_s.len() < 2 || self.measure_elapsed_s(time).is_none() {
            return own_time;
        }
        let mut times = Vec::from_iter(self.driver_leads_s.iter().map(|&(_, lead_s)| time.saturating_add(lead_s)));
        times.extend(times.len().is_multiple_of(2).then_some(own_time));
        times.sort_unstable();
        times[times.len() / 2]
    }
}

impl Node {
    /// Counts the clock of an authenticated `driver`, which showed `unix_minute` at the reading `time`. Anybody can
    /// create guests.
    pub fn record_driver_clock(&mut self, driver: DriverId, unix_minute: i32, time: i64) {
        if is_guest(driver) {
            return;
        }
        self.update_clock(time);
        let leads_s = &mut self.clock.driver_leads_s;
        leads_s.retain(|&(other, _)| other != driver);
        leads_s.push_back((driver, (i64::from(unix_minute) - time.div_euclid(60)).saturating_mul(60)));
        leads_s.drain(..leads_s.len().saturating_sub(MAX_DRIVER_COUNT));
    }

    /// Returns the true time at which the clock shows `time`.
    pub fn estimate_true_time(&self, time: i64) -> i64 {
        if self.is_clock_unset(time) {
            return self.clock.compute_median(time, self.find_earliest_time(time));
        }
        let median = self.clock.compute_median(time, time);
        if median.abs_diff(time) > TOLERANCE_S as u64 { median } else { time }
    }

    /// Returns the time with which to date an entry. Only a clock that is certainly wrong is replaced.
    pub fn correct_entry_time(&self, time: i64) -> i64 {
        if self.is_clock_unset(time) { self.estimate_true_time(time) } else { time }
    }

    /// Returns whether the reading `time` precedes the founding.
    pub fn is_clock_unset(&self, time: i64) -> bool {
        time < self.replica.get_directory().get_roster().start_time
    }

    /// Returns a lower bound of the true time at the reading `time` of an unset clock, which no phone can raise.
    fn find_earliest_time(&self, time: i64) -> i64 {
        let (replica, elapsed_s) = (&self.replica, self.clock.measure_elapsed_s(time).unwrap_or(0));
        let read_record_age_s = |number| {
            let (network, keys) = (replica.get_directory().get_network(), replica.get_ledger_keys());
            Some(i64::from(replica.read_record(number)?.value.read_with_metadata(network, keys)?.1?.elapsed_s))
        };
        let numbers = replica.get_held_records().iter().rev().flat_map(|run| run.clone().rev());
        let record_age_s = numbers.take(MAX_SEARCHED_RECORD_COUNT).find_map(read_record_age_s).unwrap_or(0);
        let entry_age_s = self.get_own_state().map_or(0, |state| 60 * i64::from(state.get_minute()));
        let signed_time = replica.get_directory().get_roster().start_time + record_age_s.max(entry_age_s);
        signed_time.max(self.clock.last_estimate.saturating_add(elapsed_s))
    }

    fn update_clock(&mut self, time: i64) {
        self.clock.last_estimate = self.estimate_true_time(time);
        if self.clock.measure_elapsed_s(time).is_none() {
            self.clock.driver_leads_s.clear();
        }
        self.clock.last_reading = Some(time);
    }

    /// Stores a charger's estimate once a day, for a start with an unset clock.
    pub(super) fn save_clock(&mut self, time: i64) -> Result<(), NodeError> {
        self.update_clock(time);
        let estimate = self.clock.last_estimate;
        if self.replica.get_own_log().is_some() && estimate.abs_diff(self.clock.saved_estimate) >= SAVE_INTERVAL_S {
            self.write_data(|disk| save_value(disk, LAST_TIME_FILE, LAST_TIME_VERSION, &estimate))?;
            self.clock.saved_estimate = estimate;
        }
        Ok(())
    }
}
