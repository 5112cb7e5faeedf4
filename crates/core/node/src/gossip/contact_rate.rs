//! How often phones come here.

use crate::Replica;
use crate::replica::HORIZON_S;

const LOW_TRAFFIC_INTERVAL_S: i64 = 2 * 3_600;

#[derive(Default)]
pub(super) struct ContactRate {
    last_time: Option<i64>,
    /// A moving average of the time between contacts.
    mean_interval_s: i64,
}

impl ContactRate {
    /// The last own entry, or the founding, stands for the last contact before the start. A quiet charger would otherwise
    /// spend the few windows of its first days as a busy one does.
    pub fn new(replica: &Replica) -> Self {
        let get_entry_time = |id| {
            replica.get_directory().get_roster().start_time
                + 60 * i64::from(replica.get_log(id).get_content().get_prefix().get_minute())
        };
        Self { last_time: replica.get_own_log().map(get_entry_time), mean_interval_s: 0 }
    }

    pub fn record_contact(&mut self, time: i64) {
        let interval_s = self.last_time.replace(time).map_or(0, |last_time| (time - last_time).clamp(0, HORIZON_S));
        self.mean_interval_s += (interval_s - self.mean_interval_s) / 8;
    }

    /// Returns whether so few phones come here that the node matters little as a relay.
    pub fn is_low(&self) -> bool {
        self.mean_interval_s > LOW_TRAFFIC_INTERVAL_S
    }
}
