//! The message in which a charger states its prices. A cooperative without tariffs never sends it.

use std::sync::Arc;

use cowbridge_protocol::{Rate, RateId, Record};
use serde::{Deserialize, Serialize};

/// The most numbers in [`Message::KnownTariffs`](crate::Message::KnownTariffs), and the most records in a [`Quote`]: a
/// tariff, its assignment and that of the default tariff.
pub const MAX_TARIFF_RECORD_COUNT: usize = 3;

/// It precedes an `Offer`, a lost `Receipt` or an `AccountReport`, unless it would be empty.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Quote {
    /// The rate of the requested purchase. `None` is the base price.
    pub rate: Option<RateId>,
    /// The records that decide `rate`, except those that the phone has listed.
    pub records: Vec<Arc<Record>>,
    /// By sequence number, the rates of the receipts that the next message issues again.
    pub receipt_rates: Vec<(u32, Rate)>,
}
