//! The messages with which a phone redeems vouchers.

use cowbridge_protocol::{PublicKey, Signed, VoucherClaim};
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The most items in one `Vouchers` message.
pub const MAX_VOUCHER_REQUEST_COUNT: usize = 8;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct VoucherRequest {
    pub voucher_key: PublicKey,
    /// Signed by `voucher_key`.
    pub claim: Signed<VoucherClaim>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum VoucherResult {
    /// The claim's driver has the credit, from this request or from an earlier one.
    Redeemed {
        amount_wh: u32,
        value_minor: u32,
    },
    /// Another driver has the credit.
    AlreadyUsed,
    Blocked,
    /// The voucher is for another charger, or its page has not arrived.
    Unknown,
    /// The voucher is unchanged.
    Refused(Refusal),
}
