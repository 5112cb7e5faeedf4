//! The charger's estimate of the true time. It is the median of the charger's own clock and those of its latest members,
//! one per member, so no single phone moves it beyond what an honest clock shows. A phone without an account does not
//! count, because it can make any number of contacts.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use cowbridge_protocol::{DAY_S, DriverId, RecordMetadata, RecordNumber, is_guest};
use cowbridge_storage::{Disk, StorageError, load_or_default, save_value};

use crate::{Node, NodeError, RecordLookup};

const LAST_TIME_FILE: &str = "last-time";
const LAST_TIME_VERSION: u16 = 1;
pub(super) const COMMIT_SAVE_INTERVAL_S: u64 = DAY_S as u64;
const MAX_MEMBER_COUNT: usize = 9;
/// A clock that is set and this close to the median is right.
const TOLERANCE_S: i64 = 15 * 60;
/// Any other difference between two readings of the clock is a step.
const ELAPSED_RANGE_S: RangeInclusive<i64> = -TOLERANCE_S..=90 * DAY_S;
/// A running charger reads its clock more often, so a greater difference between two readings may be a step too.
const MAX_READING_INTERVAL_S: i64 = 3_600;
/// Of private records. Those of early releases have no date.
const MAX_SEARCHED_RECORD_COUNT: usize = 64;

/// Is the same for all phones of a member.
#[derive(Clone, Copy, Eq, PartialEq)]
enum MemberKey {
    Hash([u8; 8]),
    /// A driver whose key record names no member.
    Driver(DriverId),
}

pub(super) struct Clock {
    /// How far each member's clock is ahead of the charger's, since that has last stepped. The oldest comes first.
    member_leads_s: VecDeque<(MemberKey, i64)>,
    /// The same for the last phone, with or without an account.
    visitor_lead_s: Option<i64>,
    /// The clock's reading at the last update since the start.
    last_reading: Option<i64>,
    /// The sum of the differences above `MAX_READING_INTERVAL_S` since the last visitor. They count as elapsed time
    /// unless the next visitor contradicts them.
    possible_step_s: i64,
    /// The time that two sources had confirmed at that update, or else the stored one. An unset clock continues from it.
    confirmed_time: i64,
    saved_time: i64,
}

fn compute_lead_s(unix_minute: i32, time: i64) -> i64 {
    (i64::from(unix_minute) - time.div_euclid(60)).saturating_mul(60)
}

impl Clock {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        let saved_time = load_or_default(disk, LAST_TIME_FILE, LAST_TIME_VERSION)?;
        let (member_leads_s, visitor_lead_s, last_reading, possible_step_s) = Default::default();
        let confirmed_time = saved_time;
        Ok(Self { member_leads_s, visitor_lead_s, last_reading, possible_step_s, confirmed_time, saved_time })
    }

    /// Returns the time from the last update to the reading `time`, or `None` after a start or a step.
    fn measure_elapsed_s(&self, time: i64) -> Option<i64> {
        self.last_reading.map(|last| time.saturating_sub(last)).filter(|elapsed_s| ELAPSED_RANGE_S.contains(elapsed_s))
    }

    /// Returns the median of the members' clocks at the reading `time`. `own_time` breaks a tie, and outranks one member.
    fn compute_median(&self, time: i64, own_time: i64) -> i64 {
        if self.member_leads_s.len() < 2 || self.measure_elapsed_s(time).is_none() {
            return own_time;
        }
        let mut times = Vec::from_iter(self.member_leads_s.iter().map(|&(_, lead_s)| time.saturating_add(lead_s)));
        times.extend(times.len().is_multiple_of(2).then_some(own_time));
        times.sort_unstable();
        times[times.len() / 2]
    }

    /// Reverts a possible step if `visitor_time` is nearer to the time without it.
    fn resolve_possible_step(&mut self, visitor_time: i64) {
        let step_s = std::mem::take(&mut self.possible_step_s);
        let time_without_step = self.confirmed_time.saturating_sub(step_s);
        if visitor_time.abs_diff(time_without_step) < step_s.unsigned_abs() / 2 {
            self.confirmed_time = time_without_step;
            self.member_leads_s.clear();
        }
    }
}

impl Node {
    /// Takes the clock of any phone, which showed `unix_minute` at the reading `time`. It can only confirm a date that
    /// the charger or the office has stated.
    pub fn record_visitor_clock(&mut self, unix_minute: i32, time: i64) {
        self.update_clock(time);
        self.clock.resolve_possible_step(60 * i64::from(unix_minute));
        self.clock.visitor_lead_s = Some(compute_lead_s(unix_minute, time));
    }

    /// Counts the clock of an authenticated `driver`, which showed `unix_minute` at the reading `time`. Anybody can
    /// create guests.
    pub fn record_driver_clock(&mut self, driver: DriverId, unix_minute: i32, time: i64) {
        if is_guest(driver) {
            return;
        }
        self.update_clock(time);
        let key_record = RecordLookup::new(&self.replica).find_key_record(driver);
        let member_hash = key_record.and_then(|number| self.read_record_metadata(number)??.member_hash);
        let member = member_hash.map_or(MemberKey::Driver(driver), MemberKey::Hash);
        let leads_s = &mut self.clock.member_leads_s;
        leads_s.retain(|&(other, _)| other != member);
        leads_s.push_back((member, compute_lead_s(unix_minute, time)));
        leads_s.drain(..leads_s.len().saturating_sub(MAX_MEMBER_COUNT));
    }

    /// Advances an unset clock to the date of the grant that a sale to `driver` cites. It needs no confirmation, which
    /// that driver could withhold.
    pub fn record_grant_time(&mut self, driver: DriverId, time: i64) {
        if self.is_clock_unset(time)
            && let Some(number) = RecordLookup::new(&self.replica).find_grant_record(driver)
            && let Some(Some(metadata)) = self.read_record_metadata(number)
        {
            self.update_clock(time);
            let grant_time = self.replica.get_directory().get_roster().start_time + i64::from(metadata.elapsed_s);
            self.clock.confirmed_time = self.clock.confirmed_time.max(grant_time);
        }
    }

    /// Returns the true time at which the clock shows `time`.
    pub fn estimate_true_time(&self, time: i64) -> i64 {
        if self.is_clock_unset(time) {
            return self.clock.compute_median(time, self.compute_confirmed_time(time));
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

    /// Returns `None` unless record `number` is held and private, and `Some(None)` if it has no metadata.
    fn read_record_metadata(&self, number: RecordNumber) -> Option<Option<RecordMetadata>> {
        let (network, keys) = (self.replica.get_directory().get_network(), self.replica.get_ledger_keys());
        Some(self.replica.read_record(number)?.value.read_with_metadata(network, keys)?.1)
    }

    /// Returns the date of the last own entry or of the newest private record, whichever is later.
    fn find_signed_time(&self) -> i64 {
        let numbers = self.replica.get_held_records().iter().rev().flat_map(|run| run.clone().rev());
        let metadata = numbers.filter_map(|number| self.read_record_metadata(number)).take(MAX_SEARCHED_RECORD_COUNT);
        let record_age_s = metadata.flatten().next().map_or(0, |metadata| i64::from(metadata.elapsed_s));
        let entry_age_s = self.get_own_state().map_or(0, |state| 60 * i64::from(state.get_minute()));
        self.replica.get_directory().get_roster().start_time + record_age_s.max(entry_age_s)
    }

    /// Continues the confirmed time to the reading `time`. It moves only as far as both the last visitor and a second
    /// source require: the clock if it is set, or else a signed date. So no single wrong clock moves it.
    fn compute_confirmed_time(&self, time: i64) -> i64 {
        let elapsed_s = self.clock.measure_elapsed_s(time);
        let continued_time = self.clock.confirmed_time.saturating_add(elapsed_s.unwrap_or(0));
        let visitor_time = elapsed_s.and(self.clock.visitor_lead_s).map(|lead_s| time.saturating_add(lead_s));
        let has_saved_time = self.clock.saved_time >= self.replica.get_directory().get_roster().start_time.max(1);
        match (self.is_clock_unset(time), visitor_time) {
            (true, _) if !has_saved_time => continued_time.max(self.find_signed_time()),
            (true, Some(visitor_time)) => continued_time.max(self.find_signed_time().min(visitor_time)),
            (false, Some(visitor_time)) => continued_time.clamp(time.min(visitor_time), time.max(visitor_time)),
            (_, None) => continued_time,
        }
    }

    fn update_clock(&mut self, time: i64) {
        self.clock.confirmed_time = self.clock.compute_median(time, self.compute_confirmed_time(time));
        match self.clock.measure_elapsed_s(time) {
            Some(elapsed_s) if elapsed_s > MAX_READING_INTERVAL_S => self.clock.possible_step_s += elapsed_s,
            Some(_) => {}
            None => {
                self.clock.member_leads_s.clear();
                (self.clock.visitor_lead_s, self.clock.possible_step_s) = (None, 0);
            }
        }
        self.clock.last_reading = Some(time);
    }

    /// Stores a charger's confirmed time if it has moved by `interval_s`, for a start with an unset clock.
    pub fn save_clock(&mut self, interval_s: u64, time: i64) -> Result<(), NodeError> {
        self.update_clock(time);
        let confirmed_time = self.clock.confirmed_time;
        if self.replica.get_own_log().is_some() && confirmed_time.abs_diff(self.clock.saved_time) >= interval_s {
            self.write_data(|disk| save_value(disk, LAST_TIME_FILE, LAST_TIME_VERSION, &confirmed_time))?;
            self.clock.saved_time = confirmed_time;
        }
        Ok(())
    }
}
