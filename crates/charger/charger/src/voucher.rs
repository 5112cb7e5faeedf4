//! Redeems vouchers. A request needs no authenticated driver: the voucher's signature names the beneficiary.

use cowbridge_node::{NodeError, RecordLookup};
use cowbridge_protocol::{
    LedgerFormat, Operation, PrivateRecord, RecordNumber, Redemption, VoucherClaim, VoucherHash, derive_guest,
};
use cowbridge_sync::{Refusal, VoucherRequest, VoucherResult};

use crate::Charger;
use crate::draft::Draft;

/// The entry that redeems one voucher.
struct RedemptionDraft {
    draft: Draft,
    record: RecordNumber,
    redemption: Redemption,
    value_minor: u32,
}

impl Charger {
    /// Writes the redemption durably. A repeated request gets the same result, and writes nothing.
    pub(crate) fn redeem_voucher(&mut self, request: &VoucherRequest, time: i64) -> Result<VoucherResult, NodeError> {
        let RedemptionDraft { draft, record, redemption, value_minor } = match self.draft_redemption(request) {
            Ok(draft) => draft,
            Err(result) => return Ok(result),
        };
        let amount_wh = redemption.amount_wh;
        let operation =
            Operation::RedeemVoucher { account: draft.account_index, record, redemption: redemption.into() };
        let authorizations = [&request.voucher_key.0, request.claim.signature.as_bytes()].concat();
        match self.append_draft(draft, vec![operation], &authorizations, time) {
            Ok(claim) => tracing::info!(sequence = claim.length - 1, amount_wh, "redeemed a voucher"),
            Err(NodeError::Rejected(rejection)) => {
                return Ok(VoucherResult::Refused(crate::sale::explain_rejection(&rejection)));
            }
            Err(error) => return Err(error),
        }
        self.node.persist_own_log()?;
        Ok(VoucherResult::Redeemed { amount_wh, value_minor })
    }

    /// The error is the result of a request that needs no entry.
    fn draft_redemption(&self, request: &VoucherRequest) -> Result<RedemptionDraft, VoucherResult> {
        let (replica, VoucherRequest { voucher_key, claim }) = (self.node.get_replica(), request);
        let (directory, VoucherClaim { charger, driver, driver_key }) = (replica.get_directory(), claim.value);
        if charger != self.id || !directory.verify_value(voucher_key, &claim.value, &claim.signature) {
            return Err(VoucherResult::Refused(Refusal::InvalidPayment));
        }
        let hash = VoucherHash::compute(directory.get_network(), self.id, voucher_key);
        let record = replica.get_voucher_index().find_page(&hash);
        let record = record.filter(|_| directory.can_write_format(LedgerFormat::VERSION_4));
        let record = record.ok_or(VoucherResult::Unknown)?;
        let Some(PrivateRecord::VoucherPage(page)) = replica.read_private_record(record) else {
            return Err(VoucherResult::Refused(Refusal::Recovering));
        };
        let (amount_wh, value_minor) = (page.amount_wh, page.value_minor);
        let draft = self.draft_account(driver).map_err(VoucherResult::Refused)?;
        let state = self.node.get_own_state().map_err(|_| VoucherResult::Refused(Refusal::OutOfService))?;
        match state.get_vouchers().find_redeemer(&hash) {
            Some(redeemer) if redeemer == driver => return Err(VoucherResult::Redeemed { amount_wh, value_minor }),
            Some(_) => return Err(VoucherResult::AlreadyUsed),
            None if self.node.is_voucher_blocked(&hash) => return Err(VoucherResult::Blocked),
            // That record may be the voucher's block.
            None if RecordLookup::new(replica).has_skipped_record_after(record) => {
                return Err(VoucherResult::Refused(Refusal::Recovering));
            }
            None => {}
        }
        let guest_key = match self.find_driver_key(driver) {
            Ok(key) if key == driver_key => None,
            Ok(_) => return Err(VoucherResult::Refused(Refusal::UnknownKey)),
            Err(Refusal::UnknownKey) if derive_guest(&driver_key) == driver => Some(driver_key),
            Err(refusal) => return Err(VoucherResult::Refused(refusal)),
        };
        let index = page.hashes.iter().position(|&listed| listed == hash).ok_or(VoucherResult::Unknown)? as u8;
        Ok(RedemptionDraft { draft, record, redemption: Redemption { index, amount_wh, guest_key }, value_minor })
    }
}
