//! The vouchers that one log has redeemed.

use std::collections::BTreeMap;

use cowbridge_protocol::{DriverId, PublicKey, VoucherHash};
use serde::{Deserialize, Serialize};

/// Few accounts ever get a voucher, so these are not fields of [`Account`](crate::Account).
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct VoucherHolder {
    pub redeemed_wh: u64,
    pub guest_key: Option<PublicKey>,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct RedeemedVouchers {
    /// Keyed by hash and not by record, because two copies of the office can sign the same voucher in two pages.
    pub(crate) redeemers: BTreeMap<VoucherHash, DriverId>,
    pub(crate) holders: BTreeMap<DriverId, VoucherHolder>,
}

impl RedeemedVouchers {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub fn find_redeemer(&self, hash: &VoucherHash) -> Option<DriverId> {
        self.redeemers.get(hash).copied()
    }

    pub fn list_redemptions(&self) -> impl ExactSizeIterator<Item = (VoucherHash, DriverId)> {
        self.redeemers.iter().map(|(&hash, &driver)| (hash, driver))
    }

    pub fn get_redeemed_wh(&self, driver: DriverId) -> u64 {
        self.holders.get(&driver).map_or(0, |holder| holder.redeemed_wh)
    }

    /// Returns the key that a redemption has bound. It applies until the account binds a key record.
    pub fn find_guest_key(&self, driver: DriverId) -> Option<PublicKey> {
        self.holders.get(&driver)?.guest_key
    }

    pub fn list_guests(&self) -> impl Iterator<Item = (DriverId, PublicKey)> {
        self.holders.iter().filter_map(|(&driver, holder)| Some((driver, holder.guest_key?)))
    }
}
