//! The messages of a sale.

use cowbridge_protocol::{ChannelLink, ChannelOpening, DriverId, Receipt, Signature, Signed};
use serde::{Deserialize, Serialize};

/// Identifies the driver.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Customer {
    pub driver: DriverId,
    /// The driver's signature of the [`LinkBinding`](crate::LinkBinding).
    pub signature: Signature,
    pub purchase: Option<Purchase>,
    /// The wallet has sent a payment here and has no receipt for it.
    pub lacks_receipt: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Purchase {
    /// The site-wide connector number; 0 at a charger that controls no station.
    pub connector: u16,
    /// Energy. The amounts of an [`Offer`] and a [`Payment`] are credit.
    pub requested_wh: u32,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct ChannelOffer {
    pub number: u32,
    pub position: u32,
    /// The link at `position`, which lets a wallet restored from a backup skip ahead without trusting the charger.
    pub link: Option<ChannelLink>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Offer {
    pub escrow_wh: u32,
    /// Transfers to here that the charger has seen but cannot count yet.
    pub incoming_wh: u32,
    /// The most that the charger would lend from its rescue allowance.
    pub advance_limit_wh: u32,
    /// The part of `escrow_wh` that the charger does not sell, because the driver's debts exceed their other credit.
    pub withheld_wh: u32,
    /// The nonce of the last order that this charger has executed for the wallet's key.
    pub order_nonce: u32,
    /// One more than the sequence number of the driver's last payment here; 0 if there is none.
    pub payment_end: u32,
    pub channel: Option<ChannelOffer>,
    /// If the customer lacks a receipt: that of their last payment, and whether its session is running at the
    /// requested connector.
    pub last_receipt: Option<(Receipt, bool)>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Payment {
    pub amount_wh: u32,
    pub opening: Option<Signed<ChannelOpening>>,
    /// Number and position of the channel after this payment. They make a replay recognizable.
    pub channel_number: u32,
    pub position: u32,
    pub link: ChannelLink,
}

/// Why a charger sells nothing. It has written no payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub enum Refusal {
    #[error("the driver has no credit at this charger")]
    NoEscrow,
    #[error("the driver's credit for this charger is still in transit")]
    CreditInTransit,
    #[error("the charger does not know this wallet's key; it was replaced, or never enrolled")]
    UnknownKey,
    #[error("the office has blocked this account")]
    AccountBlocked,
    #[error("the connector is offline, faulted or in use")]
    ConnectorUnavailable,
    #[error("the charger is recovering its history after a disk fault")]
    Recovering,
    #[error("the charger is out of service")]
    OutOfService,
    #[error("the charger has been convicted of misbehaviour or retired")]
    Untrusted,
    #[error("the driver has too many open or empty sessions at this charger")]
    RateLimited,
    #[error("the payment is not authorized by this driver's channel")]
    InvalidPayment,
    #[error("the driver's debts use up all their credit")]
    CreditExhausted,
    /// The wallet concludes this from a quote; no charger sends it.
    #[error("the charger's price is above the one that the driver has accepted")]
    PriceExceeded,
}

/// What a charger did with a transfer order.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OrderResult {
    /// The charger is the source, and has written the transfer.
    Executed {
        sequence: u32,
        amount_wh: u32,
    },
    /// The order is in the charger's log, on its way to the source.
    Forwarded,
    Declined,
}
