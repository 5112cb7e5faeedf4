//! How often phones come here.

use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::replica::HORIZON_S;

const LOW_TRAFFIC_INTERVAL_S: i64 = 2 * 3_600;

#[derive(Default, Deserialize, Serialize)]
pub(super) struct ContactRate {
    last_time: Option<i64>,
    /// A moving average of the time between contacts.
    mean_interval_s: i64,
    /// Whether an interval of a low-traffic node has ended since [`Self::take_long_interval`].
    #[serde(skip)]
    has_long_interval: bool,
}

impl ContactRate {
    /// The last own entry, or the founding, stands for the last contact before the start, unless a later one is stored. A
    /// quiet charger would otherwise spend the few windows of its first days as a busy one does.
    pub fn resume_from_own_log(&mut self, replica: &Replica) {
        let get_entry_time = |id| {
            replica.get_directory().get_roster().start_time
                + 60 * i64::from(replica.get_log(id).get_content().get_prefix().get_minute())
        };
        self.last_time = self.last_time.max(replica.get_own_log().map(get_entry_time));
    }

    pub fn record_contact(&mut self, time: i64) {
        let interval_s = self.last_time.replace(time).map_or(0, |last_time| (time - last_time).clamp(0, HORIZON_S));
        self.mean_interval_s += (interval_s - self.mean_interval_s) / 8;
        self.has_long_interval |= interval_s > LOW_TRAFFIC_INTERVAL_S;
    }

    pub fn take_long_interval(&mut self) -> bool {
        std::mem::take(&mut self.has_long_interval)
    }

    /// Returns whether so few phones come here that the node matters little as a relay.
    pub fn is_low(&self) -> bool {
        self.mean_interval_s > LOW_TRAFFIC_INTERVAL_S
    }
}
