//! What a release can read, and what a charger reports about itself.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of operation kinds and validity rules. Each format includes the earlier ones.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LedgerFormat(pub u32);

impl LedgerFormat {
    /// Needs no activation: every release that speaks wire version 2 reads it, and no other receives it.
    pub const BASE: Self = Self(2);
    /// The newest format that this release reads.
    pub const SUPPORTED: Self = Self(2);
}

impl fmt::Display for LedgerFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Major, minor and patch number.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct SoftwareVersion(pub [u32; 3]);

impl SoftwareVersion {
    pub fn get_current() -> Self {
        let numbers =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Self(numbers.map(|number| number.parse().expect("cargo sets a decimal number")))
    }
}

impl fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// A charger's own word on its condition. It reaches the office in the charger's log, and no validity rule reads it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ChargerReport {
    pub software_version: SoftwareVersion,
    /// The newest format that the charger reads.
    pub format: LedgerFormat,
    /// How far its clock is ahead of its visitors' clocks; 0 while they agree.
    pub clock_offset_minutes: i32,
    /// Stations that need a technician.
    pub station_fault_count: u32,
}
