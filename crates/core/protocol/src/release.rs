//! What a release can read, and what a charger reports about itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Directory, Entry};

/// A set of operation kinds and validity rules. Each format includes the earlier ones.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LedgerFormat(pub u32);

impl LedgerFormat {
    /// Needs no activation: every release that speaks wire version 2 reads it, and no other receives it.
    pub const BASE: Self = Self(2);
    /// Adds echo rules, the statements that they need, entropy-coded entries and top-ups, and reports with [`Resources`].
    pub const VERSION_3: Self = Self(3);
    /// Adds joint ledger keys, key changes that spare a retired validator, and further evidence of double votes. Entries
    /// keep the coding of format 3.
    pub const VERSION_4: Self = Self(4);
    /// Guard the writer of each addition with [`Directory::can_write_format`], and let every reader accept it
    /// unconditionally.
    pub const VERSION_5: Self = Self(5);
}

impl fmt::Display for LedgerFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Major, minor and patch number.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct SoftwareVersion(pub [u32; 3]);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Release {
    pub software_version: SoftwareVersion,
    /// The newest format that it reads.
    pub format: LedgerFormat,
}

impl Release {
    pub fn get_current() -> Self {
        let numbers =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        let software_version =
            SoftwareVersion(numbers.map(|number| number.parse().expect("cargo sets a decimal number")));
        Self { software_version, format: LedgerFormat::VERSION_5 }
    }
}

impl Directory {
    /// Returns the release that this party runs.
    pub fn get_release(&self) -> Release {
        #[cfg(feature = "tamper")]
        if self.has_next_release() {
            return Release::get_next();
        }
        self.release
    }

    /// Makes this party act as an earlier release, whose format then limits what it writes.
    pub fn set_release(&mut self, release: Release) {
        self.release = release;
    }

    /// Returns whether this party may write the operations that `format` has introduced.
    pub fn can_write_format(&self, format: LedgerFormat) -> bool {
        format <= self.get_active_format() && format <= self.get_release().format
    }

    /// Returns whether this party acts as an earlier release, and reads active operations that the latter cannot.
    pub fn reads_beyond_release(&self) -> bool {
        self.get_release().format < self.get_active_format().min(Release::get_current().format)
    }

    /// Encodes an entry in the `format` that its log has selected, as this party's release does.
    pub fn encode_entry(&self, entry: &Entry, format: LedgerFormat) -> Vec<u8> {
        #[cfg(feature = "tamper")]
        if self.has_next_release() && self.can_write_format(Release::get_next().format) {
            return entry.encode_with_kind(format, Some(crate::next_release::NEXT_KIND_INDEX));
        }
        entry.encode(format)
    }

    /// Decodes an entry in the `format` that its log has selected, as this party's release does.
    #[inline]
    pub fn decode_entry(&self, entry: &mut Entry, bytes: &[u8], format: LedgerFormat) -> Result<(), DecodeError> {
        #[cfg(feature = "tamper")]
        if self.has_next_release() {
            return entry.decode_with_kind(bytes, format, Some(crate::next_release::NEXT_KIND_INDEX));
        }
        entry.decode_from(bytes, format)
    }
}

impl fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

impl std::str::FromStr for SoftwareVersion {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Option<Vec<u32>> = text.split('.').map(|number| number.parse().ok()).collect();
        let numbers = numbers.and_then(|numbers| numbers.try_into().ok());
        numbers.map(Self).ok_or_else(|| format!("version={text:?} is not MAJOR.MINOR.PATCH"))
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
    /// Stations that need a technician. From format 4 on, it may include [`Self::NO_CONNECTOR_FLAG`].
    pub station_fault_count: u32,
    /// Any other value than the default needs format 3.
    pub resources: Resources,
}

impl ChargerReport {
    /// Set in `station_fault_count` while every connector is out of service.
    pub const NO_CONNECTOR_FLAG: u32 = 1 << 24;

    pub fn count_station_faults(&self) -> u32 {
        self.station_fault_count & !Self::NO_CONNECTOR_FLAG
    }

    pub fn lacks_working_connector(&self) -> bool {
        self.station_fault_count & Self::NO_CONNECTOR_FLAG != 0
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Resources {
    /// Accepted entries that the charger has lacked for over a day; 0 if they are few.
    pub backlog_entry_count: u32,
    /// For the data directory.
    pub free_disk_mib: Option<u32>,
}

impl Resources {
    /// Leaves a charger of the full region room for its next snapshot and for months of entries.
    pub const LOW_DISK_MIB: u32 = 512;

    pub fn is_disk_low(&self) -> bool {
        self.free_disk_mib.is_some_and(|free_mib| free_mib < Self::LOW_DISK_MIB)
    }
}
