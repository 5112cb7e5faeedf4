//! Negotiation of the version of the messages.

use std::fmt;

use cowbridge_protocol::{Directory, LedgerFormat};
use serde::{Deserialize, Serialize};

/// An inclusive range of wire versions.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct WireVersions {
    pub oldest: u32,
    pub newest: u32,
}

impl WireVersions {
    /// What this release speaks.
    pub const SUPPORTED: Self = Self { oldest: 3, newest: 5 };

    /// Returns the newest version in both ranges.
    pub fn find_common(self, other: Self) -> Option<u32> {
        Some(self.newest.min(other.newest)).filter(|&version| version >= self.oldest.max(other.oldest))
    }
}

impl fmt::Display for WireVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(formatter, "wire version {newest}"),
            Self { oldest, newest } => write!(formatter, "wire versions {oldest} to {newest}"),
        }
    }
}

/// What one end says about itself in the handshake.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Greeting {
    pub versions: WireVersions,
    /// Its clock, too coarse for the skew to identify a phone.
    pub unix_minute: Option<i32>,
}

impl Greeting {
    pub fn new(directory: &Directory, time: i64) -> Self {
        // A release raises the wire version together with the ledger format. During a trial a charger speaks the version
        // of its fallback, so version 5 tells a phone that the charger can write format 5.
        let newest = directory.get_release().format.max(LedgerFormat::VERSION_4).0;
        let versions = WireVersions { newest, ..WireVersions::SUPPORTED };
        Self { versions, unix_minute: Some((time / 60).clamp(i32::MIN.into(), i32::MAX.into()) as i32) }
    }
}

impl From<WireVersions> for Greeting {
    fn from(versions: WireVersions) -> Self {
        Self { versions, unix_minute: None }
    }
}

/// The two ends of a link have no wire version in common.
#[derive(Debug, thiserror::Error)]
#[error(
    "the peer speaks {peer}, and cowbridge {release} speaks {own}; install the current release on {outdated_end}, \
     which keeps its data",
    release = env!("CARGO_PKG_VERSION"),
    outdated_end = if self.is_peer_newer() { "this device" } else { "the peer" },
)]
pub struct VersionMismatch {
    pub own: WireVersions,
    pub peer: WireVersions,
    /// The responder's handshake message, from which the initiator learns of the mismatch. Empty at the initiator.
    pub(crate) reply: Vec<u8>,
}

impl VersionMismatch {
    pub fn is_peer_newer(&self) -> bool {
        self.peer.newest > self.own.newest
    }
}
