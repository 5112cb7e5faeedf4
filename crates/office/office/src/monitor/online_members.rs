//! How many members reach the office over the internet each day.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{DAY_S, DriverId};
use serde::{Deserialize, Serialize};

const MAX_DAY_COUNT: i64 = 28;

/// A member counts once a day, so that a few phones which are always online do not stand for all.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct OnlineMembers {
    counts_by_day: BTreeMap<i64, u32>,
    #[serde(skip)]
    members_of_last_day: BTreeSet<DriverId>,
}

impl OnlineMembers {
    pub fn record_member(&mut self, driver: DriverId, time: i64) {
        let day = time.div_euclid(DAY_S);
        if self.counts_by_day.last_key_value().is_none_or(|(&last_day, _)| last_day != day) {
            self.members_of_last_day.clear();
            self.counts_by_day.retain(|other, _| (day - MAX_DAY_COUNT..day).contains(other));
        }
        *self.counts_by_day.entry(day).or_default() += u32::from(self.members_of_last_day.insert(driver));
    }

    /// Returns the mean over the last four weeks, or since the first contact.
    pub fn compute_daily_count(&self, time: i64) -> f64 {
        let first_day = time.div_euclid(DAY_S) - MAX_DAY_COUNT;
        let start_day = self.counts_by_day.first_key_value().map_or(first_day, |(&day, _)| day.max(first_day));
        let total_count: f64 = self.counts_by_day.range(start_day..).map(|(_, &count)| f64::from(count)).sum();
        total_count * DAY_S as f64 / (time - start_day * DAY_S).max(DAY_S) as f64
    }
}
