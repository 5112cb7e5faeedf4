//! The costs that placement trades against served energy.

/// One part of a grant: its share of the record, and its deposit.
pub const GRANT_PART: LedgerBytes = LedgerBytes { fresh: 5, finalized: 5 };
/// A transfer whose source is the charger where the phone is.
pub const DIRECT_TRANSFER: LedgerBytes = LedgerBytes { fresh: 80, finalized: 16 };
/// A transfer whose request must first travel to the source. It is weighed as a request that keeps its signature
/// once it is final. An expiring one takes 64 bytes less then, but as many while it is fresh.
pub const REQUESTED_TRANSFER: LedgerBytes = LedgerBytes { fresh: 158, finalized: 94 };

/// Typical time from a transfer's entry until the destination can sell against the credit.
pub const TRANSFER_DELAY_S: i64 = 72 * 3_600;
/// Typical time until a request reaches a source in the same valley. It needs delivery, but no finality.
pub const LOCAL_REQUEST_DELAY_S: i64 = 8 * 3_600;
/// The same for a source in another valley.
pub const REMOTE_REQUEST_DELAY_S: i64 = 30 * 3_600;

/// The approximate size of an operation, which every charger must receive.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LedgerBytes {
    /// With its authorization.
    pub fresh: u32,
    /// Without it, as a range travels once it is final.
    pub finalized: u32,
}

/// Decides where credit goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Policy {
    /// Expected served energy, in Wh, that one byte of the final ledger must gain.
    /// Finite and non-negative. Plans are funded at any price. `journal/credit-placement.md` gives
    /// the served share and the bytes per session at each price.
    pub byte_price: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self { byte_price: 8.0 }
    }
}

impl Policy {
    /// Returns the served energy that an operation of size `bytes` must gain.
    pub(crate) fn get_cost_wh(&self, bytes: LedgerBytes) -> f64 {
        self.byte_price * f64::from(bytes.finalized)
    }
}
