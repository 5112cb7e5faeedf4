//! The costs that placement trades against served energy.

/// Ledger bytes of one part of a grant.
pub const GRANT_PART_BYTES: u32 = 5;
/// A transfer whose source is the charger where the phone is.
pub const DIRECT_TRANSFER: TransferCost = TransferCost { bytes: 85, delay_s: 80 * 3_600 };
/// A transfer whose request must first travel to the source.
pub const REQUESTED_TRANSFER: TransferCost = TransferCost { bytes: 170, delay_s: 160 * 3_600 };

/// Share of the balance that a driver is expected to spend before the next top-up.
pub(crate) const HORIZON_SHARE: f64 = 0.55;

/// What one kind of transfer costs.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TransferCost {
    /// Ledger bytes, which every charger must receive.
    pub bytes: u32,
    /// Typical time until the destination can sell against the credit.
    pub delay_s: i64,
}

/// Decides where credit goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Policy {
    /// Expected served energy, in mean sessions of the driver, that one ledger byte must gain.
    /// Finite and non-negative. Plans are funded at any price. `journal/credit-placement.md` gives
    /// the served share and the bytes per session at each price.
    pub byte_price: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self { byte_price: 0.0012 }
    }
}
