//! Vouchers in the ledger. Records hold only the hash of each voucher's public key, so the ledger key redeems nothing.

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::crypto::truncate_hash;
use crate::{ChargerId, DriverId, Hash, PublicKey, Signable};

/// The most vouchers in one [`VoucherPage`]. Such a record fits into the QR code of each of them.
pub const VOUCHER_PAGE_LENGTH: usize = 10;
/// The width of an index into a [`VoucherPage`] in an entry.
pub(crate) const VOUCHER_INDEX_BITS: u32 = 4;
/// The office allocates driver numbers below this one.
const FIRST_GUEST: u32 = 1 << 31;

/// Identifies a voucher at one charger.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct VoucherHash(pub [u8; 12]);

impl VoucherHash {
    /// The hash covers `charger`, so one trial of a preimage search tests the vouchers of only one charger.
    pub fn compute(network: &Hash, charger: ChargerId, voucher_key: &PublicKey) -> Self {
        Self(truncate_hash(blake3::derive_key("cowbridge voucher hash v1", &encode(&(network, charger, voucher_key)))))
    }
}

/// Lets `charger` add `amount_wh` to the escrow of one driver for each of `hashes`.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct VoucherPage {
    pub charger: ChargerId,
    pub amount_wh: u32,
    /// The face value of each voucher. No validity rule reads it.
    pub value_minor: u32,
    pub hashes: Vec<VoucherHash>,
}

/// Makes `charger` refuse these vouchers. No validity rule reads it: a log cannot prove that it lacked a record.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct VoucherBlock {
    pub charger: ChargerId,
    pub hashes: Vec<VoucherHash>,
}

/// What a voucher's key signs. It names the beneficiary, so an observer of the signature can credit nobody else.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct VoucherClaim {
    pub charger: ChargerId,
    pub driver: DriverId,
    /// The current key of `driver`.
    pub driver_key: PublicKey,
}

impl Signable for VoucherClaim {
    const DOMAIN: &'static str = "cowbridge voucher claim v1";
}

/// The fields of [`Operation::RedeemVoucher`](crate::Operation::RedeemVoucher) besides its account and its record.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Redemption {
    /// An index into [`VoucherPage::hashes`].
    pub index: u8,
    /// Repeats the page's amount, so that a node that only follows the log needs no record.
    pub amount_wh: u32,
    /// Binds the account of a guest that has no key in this log yet.
    pub guest_key: Option<PublicKey>,
}

/// Returns the driver number of the guest with `key`. Two keys can have the same number, so each log binds the whole key.
pub fn derive_guest(key: &PublicKey) -> DriverId {
    let bits = u32::from_le_bytes(truncate_hash(blake3::derive_key("cowbridge guest number v1", &key.0)));
    // The result is never `DriverId::MAX`, which nodes use as a sentinel.
    DriverId(FIRST_GUEST + bits % (u32::MAX - FIRST_GUEST))
}

/// Returns whether `driver` is in the range of [`derive_guest`].
pub fn is_guest(driver: DriverId) -> bool {
    driver.0 >= FIRST_GUEST
}
