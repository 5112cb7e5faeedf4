//! The vouchers that the office's records give this node's charger.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{ChargerId, PrivateRecord, RecordNumber, VoucherHash};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// A hash covers its log, so the items of an abandoned log match no request to its successor log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct VoucherIndex {
    pages: BTreeMap<VoucherHash, RecordNumber>,
    blocked: BTreeSet<VoucherHash>,
}

impl VoucherIndex {
    pub(super) fn insert_record(&mut self, number: RecordNumber, record: &PrivateRecord, own_log: Option<ChargerId>) {
        match record {
            PrivateRecord::VoucherPage(page) if Some(page.charger) == own_log => {
                self.pages.extend(page.hashes.iter().map(|&hash| (hash, number)));
            }
            PrivateRecord::VoucherBlock(block) if Some(block.charger) == own_log => self.blocked.extend(&block.hashes),
            _ => {}
        }
    }

    pub fn find_page(&self, hash: &VoucherHash) -> Option<RecordNumber> {
        self.pages.get(hash).copied()
    }

    pub(super) fn list_pages(&self) -> impl Iterator<Item = RecordNumber> {
        self.pages.values().copied()
    }

    pub(crate) fn get_blocked(&self) -> &BTreeSet<VoucherHash> {
        &self.blocked
    }
}

impl Replica {
    pub fn get_voucher_index(&self) -> &VoucherIndex {
        &self.records.vouchers
    }
}
