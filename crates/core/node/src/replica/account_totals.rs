//! The sums of each account's operations in a followed log. With the one grant that an account has last deposited, they
//! give its balance, so a node reads that grant only when somebody asks.
//!
//! The totals of idle accounts move to pages in the archive, and leave nothing in memory. A payment or a deposit on such an
//! account reads no page: it starts a *delta*, which a reader adds to the paged totals.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_ledger::{Account, Citations, PageReference};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Directory, DriverId, PrivateRecord, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// Keeps a page within one frame of the archive.
const MAX_PAGE_ACCOUNT_COUNT: usize = 16_384;
/// A search reads all pages of a log, so this many are merged.
const MAX_PAGE_COUNT: usize = 16;
/// Stands for the driver of a delta.
pub(super) const UNKNOWN_DRIVER: DriverId = DriverId::MAX;
/// A smaller code of a deposit is one more than its total.
const FIRST_RECORD_CODE: u64 = (1 << u32::BITS) + 1;

#[derive(Clone, Copy, Deserialize, Hash, PartialEq, Serialize)]
#[repr(C, packed(4))]
pub(crate) struct AccountTotals {
    pub index: u32,
    pub driver: DriverId,
    /// Payments, recalls and transfers out, less returns and transfers in. It wraps, like the sum of all deposits would.
    pub outflow_wh: i32,
    /// See [`AccountRow::payment_end`](cowbridge_protocol::AccountRow::payment_end).
    pub payment_end: u32,
    /// Only whole totals have one.
    pub order_nonce: u32,
    /// 0 before the first deposit. Otherwise the deposited total, or the record that names it.
    deposit_code: u64,
}

impl AccountTotals {
    pub fn new(index: u32, driver: DriverId) -> Self {
        Self { index, driver, outflow_wh: 0, payment_end: 0, order_nonce: 0, deposit_code: 0 }
    }

    pub fn from_account(index: u32, account: &Account, debt_wh: u32) -> Self {
        Self {
            index,
            driver: account.driver,
            outflow_wh: account.deposited_wh.wrapping_sub(account.escrow_wh).wrapping_add(debt_wh).cast_signed(),
            payment_end: account.get_last_payment().map_or(0, |sequence| sequence + 1),
            order_nonce: account.order_nonce,
            deposit_code: u64::from(account.deposited_wh) + 1,
        }
    }

    fn is_delta(&self) -> bool {
        self.driver == UNKNOWN_DRIVER
    }

    pub fn add_outflow(&mut self, amount_wh: u32) {
        self.outflow_wh = self.outflow_wh.wrapping_add_unsigned(amount_wh);
    }

    pub fn add_inflow(&mut self, amount_wh: u32) {
        self.outflow_wh = self.outflow_wh.wrapping_sub_unsigned(amount_wh);
    }

    pub fn set_deposit(&mut self, record: RecordNumber) {
        self.deposit_code = record.saturating_add(FIRST_RECORD_CODE);
    }

    /// Returns the opening balance plus all deposits in `log`, or `None` if the replica lacks the last deposited grant.
    pub fn read_deposited_wh(&self, log: ChargerId, replica: &Replica) -> Option<u32> {
        match self.deposit_code {
            0 => Some(Account::open(self.driver, log, replica.get_founders()).ok()?.deposited_wh),
            code @ ..FIRST_RECORD_CODE => Some((code - 1) as u32),
            code => match replica.read_private_record(code - FIRST_RECORD_CODE)? {
                PrivateRecord::Grant(grant) if grant.driver == self.driver => grant.find_total(log),
                _ => None,
            },
        }
    }

    /// Returns these totals after `later` ones of the same account.
    fn merge_later(self, later: Self) -> Self {
        if !later.is_delta() {
            return later;
        }
        Self {
            outflow_wh: self.outflow_wh.wrapping_add(later.outflow_wh),
            payment_end: self.payment_end.max(later.payment_end),
            deposit_code: if later.deposit_code == 0 { self.deposit_code } else { later.deposit_code },
            ..self
        }
    }
}

/// A page of a [`TotalsTable`] cannot be read, which the replica has noted, or the log has no totals.
pub(crate) struct DamagedPage;

/// Reads a page, like [`Citations::read_account_page`].
pub(crate) trait PageReader: Fn(PageReference) -> Option<Vec<u8>> + Copy {}

impl<T: Fn(PageReference) -> Option<Vec<u8>> + Copy> PageReader for T {}

/// The totals of all accounts of one log. Each list is sorted by account index.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct TotalsTable {
    /// Oldest first. They precede the resident totals.
    pages: Vec<PageReference>,
    /// Resident totals, which the nodes of one process may share.
    base: Option<Arc<Vec<AccountTotals>>>,
    /// Resident totals that replace those in `base`.
    changes: Vec<AccountTotals>,
}

fn find_index(list: &[AccountTotals], index: u32) -> Result<usize, usize> {
    list.binary_search_by_key(&index, |totals| totals.index)
}

impl TotalsTable {
    pub fn from_list(list: Vec<AccountTotals>) -> Self {
        Self { base: Some(list.into()), ..Self::default() }
    }

    pub fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        self.pages.iter_mut().for_each(|page| *page = relocate(*page));
    }

    fn get_base(&self) -> &[AccountTotals] {
        self.base.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Counts the totals that take memory at this node alone.
    pub fn count_resident_accounts(&self, directory: &Directory) -> usize {
        self.changes.len() + if self.is_shared(directory) { 0 } else { self.get_base().len() }
    }

    fn is_shared(&self, directory: &Directory) -> bool {
        self.pages.is_empty() && directory.has_shared_cache()
    }

    fn find_resident(&self, index: u32) -> Option<AccountTotals> {
        [&self.changes, self.get_base()].into_iter().find_map(|list| Some(list[find_index(list, index).ok()?]))
    }

    /// Returns the whole totals of `driver`, if they are in memory.
    pub fn find_resident_driver(&self, driver: DriverId) -> Option<AccountTotals> {
        self.changes.iter().chain(self.get_base()).find(|totals| totals.driver == driver).copied()
    }

    fn read_pages(&self, read_page: impl PageReader, mut visit: impl FnMut(AccountTotals)) -> Result<(), DamagedPage> {
        for &page in &self.pages {
            let list = read_page(page).and_then(|bytes| decode::<Vec<AccountTotals>>(&bytes).ok());
            list.ok_or(DamagedPage)?.into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    /// Returns the whole totals of the first account that `is_match` selects in a page.
    fn search_pages(
        &self,
        read_page: impl PageReader,
        is_match: impl Fn(&AccountTotals) -> bool,
    ) -> Result<Option<AccountTotals>, DamagedPage> {
        let mut result = None::<AccountTotals>;
        self.read_pages(read_page, |totals| match result {
            Some(earlier) if earlier.index == totals.index => result = Some(earlier.merge_later(totals)),
            None if is_match(&totals) => result = Some(totals),
            _ => {}
        })?;
        Ok(result.map(|paged| self.find_resident(paged.index).map_or(paged, |delta| paged.merge_later(delta))))
    }

    pub fn read_account(&self, index: u32, read_page: impl PageReader) -> Result<Option<AccountTotals>, DamagedPage> {
        match self.find_resident(index).filter(|totals| !totals.is_delta()) {
            Some(totals) => Ok(Some(totals)),
            None => self.search_pages(read_page, |totals| totals.index == index),
        }
    }

    pub fn read_driver(
        &self,
        driver: DriverId,
        read_page: impl PageReader,
    ) -> Result<Option<AccountTotals>, DamagedPage> {
        match self.find_resident_driver(driver) {
            Some(totals) => Ok(Some(totals)),
            None => self.search_pages(read_page, |totals| totals.driver == driver),
        }
    }

    /// Makes the totals of the account at `index` whole and resident.
    pub fn load_account(&mut self, index: u32, read_page: impl PageReader) -> Result<(), DamagedPage> {
        if let Some(totals) = self.read_account(index, read_page)? {
            *self.edit_account(index) = totals;
        }
        Ok(())
    }

    /// Returns the resident totals at `index`, or else a new delta.
    pub fn edit_account(&mut self, index: u32) -> &mut AccountTotals {
        let position = find_index(&self.changes, index).unwrap_or_else(|position| {
            let base = self.get_base();
            let totals = find_index(base, index).map_or(AccountTotals::new(index, UNKNOWN_DRIVER), |it| base[it]);
            self.changes.insert(position, totals);
            position
        });
        &mut self.changes[position]
    }

    /// Moves the changes into the base. Nodes that do so at the same length of a log can share the result.
    pub fn merge_changes(&mut self, directory: &Directory) {
        if self.changes.is_empty() {
            return;
        }
        let is_shared = self.is_shared(directory);
        let shared_base = self.base.get_or_insert_default();
        let base = Arc::make_mut(shared_base);
        for totals in std::mem::take(&mut self.changes) {
            match find_index(base, totals.index) {
                Ok(position) => base[position] = totals,
                Err(position) => {
                    if base.len() == base.capacity() {
                        base.reserve_exact(2 + base.len() / 16);
                    }
                    base.insert(position, totals);
                }
            }
        }
        if is_shared {
            directory.share_value(shared_base);
        }
    }

    /// Returns the same totals, with the third of the resident ones that paid least recently moved to a new page. The
    /// others become whole. An account with more inflow than outflow stays: no grant leads a reader to that credit.
    pub fn evict_accounts(
        &self,
        read_page: impl PageReader,
        mut write_page: impl FnMut(&[u8]) -> PageReference,
    ) -> Result<Self, DamagedPage> {
        let mut whole = BTreeMap::<u32, AccountTotals>::new();
        let mut add_totals = |later: AccountTotals| {
            whole.entry(later.index).and_modify(|earlier| *earlier = earlier.merge_later(later)).or_insert(later);
        };
        self.read_pages(read_page, &mut add_totals)?;
        let resident = BTreeMap::from_iter(self.get_base().iter().chain(&self.changes).map(|it| (it.index, *it)));
        resident.values().copied().for_each(add_totals);
        let mut resident = Vec::from_iter(resident.keys().filter_map(|index| whole.remove(index)));
        resident.sort_by_key(|totals| (totals.outflow_wh < 0, totals.payment_end));
        let evictable_count = resident.partition_point(|totals| totals.outflow_wh >= 0);
        let mut evicted = Vec::from_iter(resident.drain(..resident.len().div_ceil(3).min(evictable_count)));
        let mut pages = self.pages.clone();
        if pages.len() >= MAX_PAGE_COUNT + whole.len() / MAX_PAGE_ACCOUNT_COUNT {
            pages.clear();
            evicted.extend(whole.into_values());
        }
        pages.extend(evicted.chunks(MAX_PAGE_ACCOUNT_COUNT).map(|chunk| write_page(&encode(&chunk))));
        resident.sort_unstable_by_key(|totals| totals.index);
        resident.shrink_to_fit();
        Ok(Self { pages, ..Self::from_list(resident) })
    }
}
