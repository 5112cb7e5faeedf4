//! Idle accounts, evicted from memory to immutable pages.
//!
//! An account protects against the replay of grants, links and orders, so it is never forgotten. What stays in memory
//! is its driver and the index of its page: with the pages' references about 4 bytes instead of 52. See
//! `journal/decisions/charger/bounded-state.md`.

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChannelLink, DriverId};
use serde::{Deserialize, Serialize};

use super::packed_list::PackedList;
use crate::account::KeyRecordEnd;
use crate::{Account, Channel};

/// Keeps a page within one 4 kB read.
const MAX_PAGE_ACCOUNT_COUNT: usize = 96;
/// Accounts leave a page when they are used, but its reference stays in memory. So the last few move to a new page.
const MIN_PAGE_ACCOUNT_COUNT: usize = 16;

/// Identifies a page to the store that holds it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PageReference {
    pub location: [u8; 8],
    /// Of the page's contents. A stale account would make a valid entry look invalid, so the location is not trusted.
    pub digest: [u8; 4],
}

/// An [`Account`] in a page. Most idle accounts have paid only with signatures, and so have no link.
#[derive(Deserialize, Serialize)]
struct PagedAccount {
    /// Must be first: [`find_in_page`] compares it as a prefix.
    driver: DriverId,
    escrow_wh: u32,
    deposited_wh: u32,
    key_record_end: KeyRecordEnd,
    order_nonce: u32,
    payment_end: u32,
    number: u32,
    position: u16,
    verified_position: u16,
    verified_link: Option<ChannelLink>,
}

impl From<Account> for PagedAccount {
    fn from(account: Account) -> Self {
        let Account { driver, escrow_wh, deposited_wh, key_record_end, order_nonce, payment_end, channel } = account;
        let Channel { number, position, verified_position, verified_link } = channel;
        let verified_link = Some(verified_link).filter(|link| *link != ChannelLink::default());
        Self {
            driver,
            escrow_wh,
            deposited_wh,
            key_record_end,
            order_nonce,
            payment_end,
            number,
            position,
            verified_position,
            verified_link,
        }
    }
}

impl From<PagedAccount> for Account {
    fn from(paged: PagedAccount) -> Self {
        let PagedAccount { driver, escrow_wh, deposited_wh, key_record_end, order_nonce, payment_end, .. } = paged;
        let PagedAccount { number, position, verified_position, verified_link, .. } = paged;
        let channel = Channel { number, position, verified_position, verified_link: verified_link.unwrap_or_default() };
        Self { driver, escrow_wh, deposited_wh, key_record_end, order_nonce, payment_end, channel }
    }
}

/// The first accounts of a log, by account index.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(super) struct PageTable {
    pub drivers: PackedList,
    /// Indexes into `pages`. Meaningless for an account that is resident.
    page_indexes: PackedList,
    pages: Box<[PageReference]>,
}

impl PageTable {
    /// Reads the accounts among `indexes` whose page holds fewer than [`MIN_PAGE_ACCOUNT_COUNT`] of `indexes`. It skips
    /// a damaged page.
    pub fn read_sparse_pages(
        &self,
        indexes: &[u32],
        read_page: impl Fn(PageReference) -> Option<Vec<u8>>,
    ) -> Vec<(u32, Account)> {
        let get_page_index = |&index: &u32| self.page_indexes.get(index as usize) as usize;
        let (mut live_counts, mut accounts) = (vec![0; self.pages.len()], Vec::new());
        indexes.iter().for_each(|index| live_counts[get_page_index(index)] += 1);
        let mut indexes = indexes.to_vec();
        indexes.retain(|index| live_counts[get_page_index(index)] < MIN_PAGE_ACCOUNT_COUNT);
        indexes.sort_by_key(get_page_index);
        for group in indexes.chunk_by(|left, right| get_page_index(left) == get_page_index(right)) {
            let Some(page) = read_page(self.pages[get_page_index(&group[0])]) else { continue };
            let find_account =
                |&index: &u32| Some((index, find_in_page(&page, DriverId(self.drivers.get(index as usize)))?));
            accounts.extend(group.iter().filter_map(find_account));
        }
        accounts
    }

    /// Writes the `evicted` accounts to new pages. `retained` lists the indexes of the accounts that stay in a page of
    /// `previous`; its other pages are dropped.
    pub fn build(
        drivers: &[DriverId],
        previous: Option<&Self>,
        retained: impl Iterator<Item = usize>,
        evicted: &[(u32, Account)],
        mut write_page: impl FnMut(&[u8]) -> PageReference,
    ) -> Self {
        let (mut page_indexes, mut pages) = (vec![0; drivers.len()], Vec::new());
        let mut add_page = |page| {
            pages.push(page);
            pages.len() as u32 - 1
        };
        if let Some(previous) = previous {
            let mut new_page_indexes = vec![None; previous.pages.len()];
            for index in retained {
                let old_index = previous.page_indexes.get(index) as usize;
                page_indexes[index] =
                    *new_page_indexes[old_index].get_or_insert_with(|| add_page(previous.pages[old_index]));
            }
        }
        for chunk in evicted.chunks(MAX_PAGE_ACCOUNT_COUNT) {
            let page_index = add_page(write_page(&encode_page(chunk.iter().map(|&(_, account)| account))));
            chunk.iter().for_each(|&(index, _)| page_indexes[index as usize] = page_index);
        }
        Self {
            drivers: PackedList::new(&Vec::from_iter(drivers.iter().map(|driver| driver.0))),
            page_indexes: PackedList::new(&page_indexes),
            pages: pages.into(),
        }
    }

    pub fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        self.pages.iter_mut().for_each(|page| *page = relocate(*page));
    }

    /// Returns the evicted account at `index`, or `None` if its page is damaged.
    pub fn read_account(
        &self,
        index: usize,
        read_page: impl FnOnce(PageReference) -> Option<Vec<u8>>,
    ) -> Option<Account> {
        let bytes = read_page(self.pages[self.page_indexes.get(index) as usize])?;
        find_in_page(&bytes, DriverId(self.drivers.get(index)))
    }
}

/// Each account follows its length, so that a search decodes only the one that it finds.
fn encode_page(accounts: impl Iterator<Item = Account>) -> Vec<u8> {
    let mut page = Vec::new();
    for bytes in accounts.map(|account| encode(&PagedAccount::from(account))) {
        page.push(bytes.len().try_into().expect("an account takes at most 64 bytes"));
        page.extend(bytes);
    }
    page
}

fn find_in_page(mut page: &[u8], driver: DriverId) -> Option<Account> {
    let prefix = encode(&driver);
    loop {
        let length = usize::from(*page.split_off_first()?);
        let bytes = page.split_off(..length)?;
        if bytes.starts_with(&prefix) {
            return decode::<PagedAccount>(bytes).ok().map(Account::from);
        }
    }
}
