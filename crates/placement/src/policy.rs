//! The costs that placement trades against served energy.

/// Ledger bytes of one part of a grant.
pub const GRANT_PART_BYTES: u32 = 5;
/// A transfer whose source is the charger where the phone is.
pub const DIRECT_TRANSFER: TransferCost = TransferCost { bytes: 85, delay_s: 80 * 3_600 };
/// A transfer whose request must first travel to the source.
pub const REQUESTED_TRANSFER: TransferCost = TransferCost { bytes: 170, delay_s: 160 * 3_600 };

/// What one kind of transfer costs.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TransferCost {
    /// Ledger bytes, which every charger must receive.
    pub bytes: u32,
    /// Typical time until the destination can sell against the credit.
    pub delay_s: i64,
}

/// Decides where credit goes. `journal/credit-placement.md` gives the effect of each field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Policy {
    /// Expected served energy, in mean sessions of the driver, that one ledger byte must gain.
    /// Finite and non-negative. Plans are served at any price.
    pub byte_price: f64,
    /// Share of the balance that the driver is expected to spend before the next top-up.
    pub horizon_share: f64,
}

impl Default for Policy {
    fn default() -> Self {
        Self { byte_price: 0.008, horizon_share: 0.65 }
    }
}
