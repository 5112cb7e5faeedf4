//! The validity of a voucher's redemption.

use std::sync::Arc;

use cowbridge_protocol::{
    DriverId, PrivateRecord, PublicKey, RecordNumber, Redemption, VoucherClaim, VoucherHash, derive_guest,
};

use super::{Transition, Undo};
use crate::vouchers::VoucherHolder;
use crate::{Account, Citations, Dependency, LogState, PostingKind, Rejection, Violation};

/// Restores [`RedeemedVouchers`](crate::RedeemedVouchers) to what it was before one redemption.
pub(super) struct RedemptionUndo {
    hash: Option<VoucherHash>,
    driver: DriverId,
    holder: Option<VoucherHolder>,
}

impl RedemptionUndo {
    pub fn apply_to(self, state: &mut LogState) {
        let vouchers = Arc::make_mut(&mut state.declarations.vouchers);
        self.hash.into_iter().for_each(|hash| _ = vouchers.redeemers.remove(&hash));
        match self.holder {
            Some(holder) => vouchers.holders.insert(self.driver, holder),
            None => vouchers.holders.remove(&self.driver),
        };
    }
}

impl<C: Citations> Transition<'_, C> {
    /// It costs no write budget, because the office's records bound the number of redemptions.
    pub(super) fn redeem_voucher(
        &mut self,
        account: &mut Account,
        record: RecordNumber,
        &Redemption { index, amount_wh, guest_key }: &Redemption,
    ) -> Result<PostingKind, Rejection> {
        let (driver, log) = (account.driver, self.state.log);
        let hash = match self.citations.get_record(record) {
            Some(PrivateRecord::VoucherPage(page)) if (page.charger, page.amount_wh) == (log, amount_wh) => {
                page.hashes.get(usize::from(index)).copied()
            }
            _ => None,
        };
        self.resolve_citation(driver, hash, Dependency::Record(record))?;
        let has_key = account.get_key_record().is_some() || self.state.get_vouchers().find_guest_key(driver).is_some();
        if guest_key.is_some_and(|key| has_key || derive_guest(&key) != driver) {
            return Err(Violation::MalformedGuestKey(driver).into());
        }
        if hash.is_some_and(|hash| self.state.get_vouchers().find_redeemer(&hash).is_some()) {
            return Err(Violation::VoucherReused { record, index }.into());
        }
        let vouchers = Arc::make_mut(&mut self.state.declarations.vouchers);
        let undo = RedemptionUndo { hash, driver, holder: vouchers.holders.get(&driver).copied() };
        self.undo_log.push(Undo::RedeemVoucher(undo.into()));
        vouchers.redeemers.extend(hash.map(|hash| (hash, driver)));
        let holder = vouchers.holders.entry(driver).or_default();
        holder.redeemed_wh += u64::from(amount_wh);
        holder.guest_key = holder.guest_key.or(guest_key);
        self.check_claim(account, hash)?;
        self.credit_account(account, amount_wh)?;
        Ok(PostingKind::RedeemVoucher { record, amount_wh })
    }

    /// Consumes the next authorizations as the voucher's public key and its signature. `hash` is `None` only in a partial
    /// state that lacks the page.
    fn check_claim(&mut self, account: &Account, hash: Option<VoucherHash>) -> Result<(), Rejection> {
        let (driver, charger) = (account.driver, self.state.log);
        let Some(reader) = &mut self.authorizations else { return Ok(()) };
        let voucher_key = PublicKey(reader.read_array().map_err(|_| Violation::Unauthorized(driver))?);
        let Some(signature) = self.read_signature(driver)?.filter(|_| self.verifies_authorizations) else {
            return Ok(());
        };
        let network = self.citations.get_network();
        let is_valid = hash.is_none_or(|hash| hash == VoucherHash::compute(network, charger, &voucher_key))
            && self.find_key(account)?.is_some_and(|driver_key| {
                voucher_key.verify(network, &VoucherClaim { charger, driver, driver_key }, &signature)
            });
        if is_valid { Ok(()) } else { Err(Violation::Unauthorized(driver).into()) }
    }

    /// Returns the key of an account that only a redemption has bound. Another key can have the same guest number, so such
    /// an account takes no grant.
    pub(super) fn find_guest_key(&self, account: &Account) -> Option<PublicKey> {
        self.state.get_vouchers().find_guest_key(account.driver).filter(|_| account.get_key_record().is_none())
    }
}
