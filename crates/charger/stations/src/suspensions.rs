//! Takes a connector out of sale while it delivers nothing to the cars that are plugged in.
//!
//! Each empty session costs its driver a wait, and the charger's log a part of its write budget. A suspension is
//! volatile, so a restart of the charger ends it.

use std::collections::BTreeMap;

use crate::ledger::Close;

/// A station that trips at once can still count this much.
const MAX_EMPTY_SESSION_WH: u32 = 10;
/// A few cars in a row may be full, or their drivers may cancel.
const TOLERATED_EMPTY_SESSION_COUNT: u32 = 7;
/// It doubles with each further empty session.
const INITIAL_DURATION_S: u64 = 60;
const MAX_DURATION_S: u64 = 86_400;
/// An earlier boot is part of the fault, and a later one may follow a repair.
const MINIMUM_REPAIR_DURATION_S: u64 = 600;

/// By connector number.
#[derive(Default)]
pub(crate) struct Suspensions(BTreeMap<u16, History>);

#[derive(Default)]
struct History {
    last_sequence: Option<u32>,
    consecutive_empty_count: u32,
    /// Unix seconds.
    suspended_at: i64,
    /// 0 if the connector may sell.
    duration_s: u64,
}

impl Suspensions {
    /// A repeated close counts once.
    pub fn record_close(&mut self, connector: u16, close: Close, had_car: bool) {
        let history = self.0.entry(connector).or_default();
        if history.last_sequence >= Some(close.sequence) {
            return;
        }
        history.last_sequence = Some(close.sequence);
        if close.delivered_wh > MAX_EMPTY_SESSION_WH {
            history.consecutive_empty_count = 0;
        } else if had_car {
            history.consecutive_empty_count += 1;
            if let Some(exponent) = history.consecutive_empty_count.checked_sub(TOLERATED_EMPTY_SESSION_COUNT + 1) {
                let duration_s = INITIAL_DURATION_S.saturating_mul(2_u64.saturating_pow(exponent));
                (history.suspended_at, history.duration_s) = (close.time, duration_s.min(MAX_DURATION_S));
            }
        }
    }

    pub fn record_boot(&mut self, connector: u16, unix_s: i64) {
        if let Some(history) = self.0.get_mut(&connector) {
            history.end_suspension_after(MINIMUM_REPAIR_DURATION_S, unix_s);
        }
    }

    pub fn expire_suspensions(&mut self, unix_s: i64) {
        self.0.values_mut().for_each(|history| history.end_suspension_after(history.duration_s, unix_s));
    }

    pub fn is_suspended(&self, connector: u16) -> bool {
        self.0.get(&connector).is_some_and(|history| history.duration_s > 0)
    }
}

impl History {
    /// The absolute difference keeps a clock that was set back from holding the suspension.
    fn end_suspension_after(&mut self, duration_s: u64, unix_s: i64) {
        if unix_s.abs_diff(self.suspended_at) >= duration_s {
            self.duration_s = 0;
        }
    }
}
