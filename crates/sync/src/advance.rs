//! The messages of a sale under the rescue allowance. None is sent in a cooperative that has signed no allowance.

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

/// The most orders in one [`Message::RepaymentOrders`](crate::Message::RepaymentOrders).
pub const MAX_REPAYMENT_ORDER_COUNT: usize = 8;

/// Precedes the [`Offer`](crate::Offer). Both lists are the charger's view, which is about a day old.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct AdvanceOffer {
    /// The most that the charger would sell beyond the escrow.
    pub limit_wh: u32,
    /// The driver's credit at other chargers. Repayment orders may name only these, each once, for at most this much.
    pub sources_wh: Vec<(ChargerId, u32)>,
    /// What the driver owes, here and elsewhere.
    pub debts_wh: Vec<(ChargerId, u32)>,
}
