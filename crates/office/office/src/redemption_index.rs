//! Where and when one log has redeemed each voucher. A log's state has only the redeemers.

use std::collections::HashMap;

use cowbridge_ledger::PostingKind;
use cowbridge_node::{AppliedEntry, Replica};
use cowbridge_protocol::{PrivateRecord, RecordNumber, VoucherHash};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct IndexedRedemption {
    pub sequence: u32,
    /// By the charger's clock.
    pub minute: u32,
    /// The highest grant or page that the log had cited by then. It was signed earlier, whatever that clock shows.
    pub cited_record: RecordNumber,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct RedemptionIndex {
    cited_record: RecordNumber,
    pub redemptions: HashMap<VoucherHash, IndexedRedemption>,
}

impl RedemptionIndex {
    /// Call it for each entry of the log, in order.
    pub fn apply_entry(&mut self, entry: &AppliedEntry, replica: &Replica) {
        for posting in entry.postings {
            let (PostingKind::Deposit { record, .. } | PostingKind::RedeemVoucher { record, .. }) = posting.kind else {
                continue;
            };
            self.cited_record = self.cited_record.max(record);
            if posting.kind.is_redemption()
                && let Some(PrivateRecord::VoucherPage(page)) = replica.read_private_record(record)
            {
                let (sequence, minute, cited_record) = (entry.sequence, entry.state.get_minute(), self.cited_record);
                for hash in page.hashes.into_iter().filter(|it| entry.state.get_vouchers().find_redeemer(it).is_some())
                {
                    self.redemptions.entry(hash).or_insert(IndexedRedemption { sequence, minute, cited_record });
                }
            }
        }
    }
}
