//! What a connector can deliver in a given time.

use serde::{Deserialize, Serialize};

/// Covers mains voltage 10% above nominal, and meter error.
const POWER_TOLERANCE_PERCENT: u64 = 120;
/// Both ends of a duration are truncated to whole seconds.
pub(crate) const CLOCK_TOLERANCE_S: u64 = 2;
/// Many registers count in steps of 0.1 kWh.
pub(crate) const RESOLUTION_WH: u64 = 100;

/// The physical limits of one connector.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Rating {
    pub maximum_power_w: u32,
    /// The time within which the next sample is expected.
    pub sample_timeout_s: u64,
}

impl Rating {
    /// Returns the time in which the connector delivers `energy_wh` at its maximum power.
    pub fn compute_duration_s(self, energy_wh: u64) -> u64 {
        energy_wh.saturating_mul(3_600).div_ceil(self.maximum_power_w.into())
    }

    pub fn compute_energy_wh(self, duration_s: u64) -> u64 {
        duration_s.saturating_mul(self.maximum_power_w.into()) / 3_600
    }

    /// Returns the largest plausible rise of the register in `duration_s`.
    pub fn compute_limit_wh(self, duration_s: u64) -> u64 {
        self.compute_energy_wh(duration_s + CLOCK_TOLERANCE_S) * POWER_TOLERANCE_PERCENT / 100 + RESOLUTION_WH
    }
}
