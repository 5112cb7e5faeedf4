//! What the office signs when it closes a period. These encodings are signed, so they never change.

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, Hash, Signable};
use serde::{Deserialize, Serialize};

/// Every host gets the same value, and it names no host. Two signed values for one period prove equivocation.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PeriodClose {
    pub period: u32,
    pub close_time: i64,
    /// `None` if the previous period is absent or unsigned.
    pub previous_digest: Option<Hash>,
    pub currency_code: String,
    pub decimal_places: u32,
    /// In ascending order of `id`.
    pub base_rates: Vec<BaseRate>,
    pub share_count: u32,
    /// The Merkle root of the period's [`Share`]s.
    pub share_root: Hash,
}

impl Signable for PeriodClose {
    const DOMAIN: &'static str = "cowbridge period close v1";
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct BaseRate {
    pub id: u32,
    pub payout_minor_per_kwh: u32,
    pub effective_time: i64,
    /// A cancelled rate still applies to the sessions that were booked with it.
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Figures {
    pub session_count: i64,
    pub sold_wh: i64,
    pub correction_minor: i64,
    pub released_minor: i64,
    pub payable_minor: i64,
    pub withheld_minor: i64,
}

impl Figures {
    /// Returns the part of the payout that sales account for.
    pub(crate) fn compute_sales_minor(&self) -> i128 {
        i128::from(self.payable_minor) + i128::from(self.withheld_minor)
            - i128::from(self.correction_minor)
            - i128::from(self.released_minor)
    }

    pub(crate) fn list_fields(&self) -> [(&'static str, i64); 6] {
        [
            ("session_count", self.session_count),
            ("sold_wh", self.sold_wh),
            ("correction_minor", self.correction_minor),
            ("released_minor", self.released_minor),
            ("payable_minor", self.payable_minor),
            ("withheld_minor", self.withheld_minor),
        ]
    }
}

/// One host's payout for one log and period. Every log has at least one in each period, even without sales.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Share {
    /// Prevents another host, whose Merkle path contains this share's hash, from testing guesses.
    pub salt: [u8; 16],
    pub charger: ChargerId,
    /// `None` if the charger had no host at the close.
    pub payee: Option<String>,
    /// The number of this log's shares in the period.
    pub host_count: u32,
    /// The period books the entries `start_length..length`.
    pub start_length: u32,
    pub length: u32,
    /// The log's hash at `length`.
    pub hash: Hash,
    pub figures: Figures,
}

impl Share {
    pub fn compute_hash(&self) -> Hash {
        blake3::derive_key("cowbridge period share v1", &encode(self))
    }
}
