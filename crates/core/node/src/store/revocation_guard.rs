//! The part of the secure directory that names the revocations and voucher blocks which a charger has held. No entry
//! cites either, so nothing else would tell a charger with an old or damaged data directory of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_protocol::{DriverId, PrivateRecord, Record, RecordNumber, VoucherHash};
use cowbridge_storage::{load_value, save_value};

use super::Store;
use crate::{NodeError, RecordLookup, Replica};

const REVOCATION_GUARD_FILE: &str = "revocations";
const VOUCHER_BLOCK_FILE: &str = "voucher-blocks";
const REVOCATION_GUARD_VERSION: u16 = 1;
/// About 36 kB. A full page moves to a file that is never written again, so that a write stays this small.
const PAGE_REVOCATION_COUNT: usize = 4_096;

/// Per driver, the latest record that blocks the account or replaces its key.
type Page = BTreeMap<DriverId, RecordNumber>;

fn format_page_file(index: usize) -> String {
    format!("{REVOCATION_GUARD_FILE}-{index}")
}

pub(super) struct Revocations {
    open_page: Page,
    full_pages: Vec<Page>,
    blocked_vouchers: BTreeSet<VoucherHash>,
    /// The [urgent](cowbridge_protocol::RecordContent::is_urgent) sealed records since the last write.
    unguarded_records: Vec<Arc<Record>>,
}

impl Revocations {
    fn find_latest_record(&self, driver: DriverId) -> Option<RecordNumber> {
        self.full_pages.iter().chain([&self.open_page]).filter_map(|page| page.get(&driver)).max().copied()
    }
}

impl Store {
    /// The file is absent until the first revocation. Releases up to 0.3.0 do not write it, so the next write adds the
    /// revocations that the data directory holds.
    pub fn open_revocation_guard(&mut self, replica: &Replica) -> Result<(), NodeError> {
        if replica.get_own_log().is_none() {
            return Ok(());
        }
        let load_page = |file: &str| load_value::<Page>(&*self.secure_disk, file, REVOCATION_GUARD_VERSION);
        let open_page = load_page(REVOCATION_GUARD_FILE)?;
        let full_pages = (0..).map_while(|index| load_page(&format_page_file(index)).transpose());
        let full_pages = full_pages.collect::<Result<_, _>>()?;
        let numbers = match open_page {
            Some(_) => Vec::from_iter(replica.list_urgent_records()),
            None => Vec::from_iter(RecordLookup::new(replica).list_key_records()),
        };
        let blocked_vouchers = load_value(&*self.secure_disk, VOUCHER_BLOCK_FILE, REVOCATION_GUARD_VERSION)?;
        self.revocations = Some(Revocations {
            open_page: open_page.unwrap_or_default(),
            full_pages,
            blocked_vouchers: blocked_vouchers.unwrap_or_default(),
            unguarded_records: Vec::new(),
        });
        numbers
            .into_iter()
            .filter_map(|number| replica.read_record(number))
            .for_each(|it| self.note_urgent_record(&it));
        Ok(())
    }

    /// See [`Node::has_lost_revocation`](crate::Node::has_lost_revocation).
    pub fn has_lost_revocation(&self, driver: DriverId, replica: &Replica) -> bool {
        let guarded = self.revocations.as_ref().and_then(|revocations| revocations.find_latest_record(driver));
        guarded > RecordLookup::new(replica).find_key_record(driver)
    }

    /// See [`Node::is_voucher_blocked`](crate::Node::is_voucher_blocked).
    pub fn is_voucher_blocked(&self, hash: &VoucherHash, replica: &Replica) -> bool {
        replica.get_voucher_index().get_blocked().contains(hash)
            || self.revocations.as_ref().is_some_and(|revocations| revocations.blocked_vouchers.contains(hash))
    }

    pub fn note_urgent_record(&mut self, record: &Arc<Record>) {
        if let Some(revocations) = &mut self.revocations
            && record.value.is_sealed
            && record.value.is_urgent()
        {
            revocations.unguarded_records.push(record.clone());
        }
    }

    pub(super) fn has_unguarded_records(&self) -> bool {
        self.revocations.as_ref().is_some_and(|revocations| !revocations.unguarded_records.is_empty())
    }

    pub(super) fn write_revocation_guard(&mut self, replica: &Replica) -> Result<(), NodeError> {
        let Some(revocations) = &mut self.revocations else { return Ok(()) };
        let blocked_vouchers = replica.get_voucher_index().get_blocked();
        if !revocations.unguarded_records.is_empty() && !blocked_vouchers.is_subset(&revocations.blocked_vouchers) {
            let guarded_vouchers = &mut revocations.blocked_vouchers;
            guarded_vouchers.extend(blocked_vouchers);
            save_value(&mut *self.secure_disk, VOUCHER_BLOCK_FILE, REVOCATION_GUARD_VERSION, guarded_vouchers)?;
        }
        let mut has_changed = false;
        for record in std::mem::take(&mut revocations.unguarded_records) {
            let content = record.value.read_private(&self.network, replica.get_ledger_keys());
            if let Some(PrivateRecord::DriverKey { driver, .. }) = content
                && revocations.find_latest_record(driver) < Some(record.value.number)
            {
                revocations.open_page.insert(driver, record.value.number);
                has_changed = true;
            }
        }
        if !has_changed {
            return Ok(());
        }
        let Revocations { open_page, full_pages, .. } = revocations;
        let mut save_page =
            |file: &str, page: &Page| save_value(&mut *self.secure_disk, file, REVOCATION_GUARD_VERSION, page);
        if open_page.len() >= PAGE_REVOCATION_COUNT {
            save_page(&format_page_file(full_pages.len()), open_page)?;
            full_pages.push(std::mem::take(open_page));
        }
        Ok(save_page(REVOCATION_GUARD_FILE, open_page)?)
    }
}
