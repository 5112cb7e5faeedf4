//! The accounts of one log: the largest structure in a charger's memory.

mod packed_list;
mod pages;
mod shared;

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize, Serializer};

pub use self::pages::PageReference;
use self::pages::PageTable;
pub(crate) use self::shared::SharedAccounts;
use crate::{Account, Dependency, Rejection, Violation};

/// A list of accounts, stored as differences from a base. An account is *resident* unless it is only in a page.
///
/// The base is only a representation: an account reads the same with any base, or without one. Lists are equal if their
/// resident accounts and their pages are.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "StoredAccounts")]
pub(crate) struct Accounts {
    /// Has the drivers of the first accounts, in order.
    base: Base,
    /// The length of `base`, without the pointer chase.
    base_length: usize,
    /// Sorted by index, each below `base_length`. They replace the accounts in `base`.
    overrides: Vec<(u32, Account)>,
    /// The accounts from `base_length` on.
    appended: Vec<Account>,
}

#[derive(Clone, Debug, Default)]
enum Base {
    #[default]
    Empty,
    /// Common to the nodes of one process, with the index of this node's variant of each account.
    Shared(Arc<SharedAccounts>, Box<[u8]>),
    Paged(Arc<PageTable>),
}

#[derive(Deserialize, Serialize)]
struct StoredAccounts {
    table: Option<Arc<PageTable>>,
    overrides: Vec<(u32, Account)>,
    appended: Vec<Account>,
}

/// Doubling would waste a third of the memory.
fn reserve_one<T>(items: &mut Vec<T>) {
    if items.len() == items.capacity() {
        items.reserve_exact(2 + items.len() / 8);
    }
}

impl Accounts {
    pub fn len(&self) -> usize {
        self.base_length + self.appended.len()
    }

    /// Counts the resident accounts that no other node shares.
    pub fn count_private(&self) -> usize {
        self.overrides.len() + self.appended.len()
    }

    pub fn has_pages(&self) -> bool {
        self.get_page_table().is_some()
    }

    #[inline]
    pub fn get_resident(&self, index: usize) -> Option<&Account> {
        match index.checked_sub(self.base_length) {
            Some(offset) => self.appended.get(offset),
            None => match (self.find_override(index), &self.base) {
                (Ok(position), _) => Some(&self.overrides[position].1),
                (Err(_), Base::Shared(shared, variants)) => Some(shared.get_variant(index, variants[index])),
                (Err(_), _) => None,
            },
        }
    }

    #[inline]
    pub fn read(
        &self,
        index: u32,
        read_page: impl FnOnce(PageReference) -> Option<Vec<u8>>,
    ) -> Result<Account, Rejection> {
        if let Some(account) = self.get_resident(index as usize) {
            return Ok(*account);
        }
        let table = self.get_page_table().filter(|_| (index as usize) < self.base_length);
        let account = table.ok_or(Violation::UnknownAccount(index))?.read_account(index as usize, read_page);
        Ok(account.ok_or(Dependency::AccountPage(index))?)
    }

    pub fn get_driver(&self, index: usize) -> Option<DriverId> {
        match &self.base {
            Base::Paged(table) if index < self.base_length => Some(DriverId(table.drivers.get(index))),
            Base::Shared(shared, _) if index < self.base_length => Some(shared.list_drivers()[index]),
            _ => self.get_resident(index).map(|account| account.driver),
        }
    }

    pub fn find_index(&self, driver: DriverId) -> Option<usize> {
        let base_index = match &self.base {
            Base::Empty => None,
            Base::Shared(shared, _) => shared.list_drivers().iter().position(|&other| other == driver),
            Base::Paged(table) => table.drivers.find_index(driver.0),
        };
        base_index
            .or_else(|| Some(self.base_length + self.appended.iter().position(|account| account.driver == driver)?))
    }

    /// Returns every account in order, with `None` for one that is not resident.
    pub fn iter(&self) -> impl Iterator<Item = Option<&Account>> + Clone {
        let get_shared = |index| match &self.base {
            Base::Shared(shared, variants) => Some(shared.get_variant(index, variants[index])),
            _ => None,
        };
        let mut overrides = self.overrides.iter().peekable();
        let first_accounts = (0..self.base_length).map(move |index| {
            let replacement = overrides.next_if(|(override_index, _)| *override_index as usize == index);
            replacement.map(|(_, account)| account).or_else(|| get_shared(index))
        });
        first_accounts.chain(self.appended.iter().map(Some))
    }

    /// Replaces the account at `index` with one of the same driver, which is resident afterwards.
    #[inline]
    pub fn set(&mut self, index: usize, account: Account) {
        if let Some(offset) = index.checked_sub(self.base_length) {
            self.appended[offset] = account;
            return;
        }
        match self.find_override(index) {
            Ok(position) => self.overrides[position].1 = account,
            Err(_)
                if let Base::Shared(shared, variants) = &mut self.base
                    && let Some(variant_index) = shared.insert_variant(index, &account) =>
            {
                variants[index] = variant_index
            }
            Err(position) => {
                reserve_one(&mut self.overrides);
                self.overrides.insert(position, (index as u32, account));
            }
        }
    }

    pub fn push(&mut self, account: Account) {
        reserve_one(&mut self.appended);
        self.appended.push(account);
    }

    /// Undoes a [`Self::push`] that no change of the base has followed.
    pub fn pop(&mut self) {
        self.appended.pop().expect("an account was pushed after the last change of the base");
    }

    /// Moves all accounts to `shared`. Does nothing if that has other drivers, as it may on a fork.
    pub fn rebase(&mut self, shared: Arc<SharedAccounts>) {
        if shared.list_drivers().len() != self.len() || self.has_pages() {
            return;
        }
        let mut variants = Vec::with_capacity(self.len());
        if let Base::Shared(previous, previous_variants) = &self.base
            && self.overrides.is_empty()
        {
            variants.extend(shared.translate_variants(previous, previous_variants).map_while(|variant| variant));
        }
        let rest = variants.len()..self.len();
        variants.extend(rest.map_while(|index| shared.insert_variant(index, self.get_resident(index)?)));
        if variants.len() == self.len() {
            *self = Self { base_length: self.len(), base: Base::Shared(shared, variants.into()), ..Self::default() };
        }
    }

    /// Returns the same accounts, with the half of the resident ones that paid least recently moved to new pages,
    /// together with the accounts of nearly empty pages.
    pub fn evict_older_half(
        &self,
        read_page: impl Fn(PageReference) -> Option<Vec<u8>>,
        write_page: impl FnMut(&[u8]) -> PageReference,
    ) -> Self {
        let mut resident = Vec::from_iter((0..).zip(self.iter()).filter_map(|(index, it)| Some((index, *it?))));
        resident.sort_by_key(|(_, account)| account.payment_end);
        let mut overrides = resident.split_off(resident.len().div_ceil(2));
        overrides.sort_unstable_by_key(|&(index, _)| index);
        let drivers = Vec::from_iter((0..self.len()).filter_map(|index| self.get_driver(index)));
        let paged = Vec::from_iter((0..).zip(self.iter()).filter_map(|(index, it)| it.is_none().then_some(index)));
        let previous = self.get_page_table().map(Arc::as_ref);
        let mut evicted = previous.map_or_else(Vec::new, |table| table.read_sparse_pages(&paged, read_page));
        let moved = BTreeSet::from_iter(evicted.iter().map(|&(index, _)| index));
        let retained = paged.into_iter().filter(|index| !moved.contains(index)).map(|index| index as usize);
        evicted.extend(resident);
        let table = PageTable::build(&drivers, previous, retained, &evicted, write_page);
        StoredAccounts { table: Some(table.into()), overrides, appended: Vec::new() }.into()
    }

    pub fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        if let Base::Paged(table) = &mut self.base {
            Arc::make_mut(table).relocate_pages(relocate);
        }
    }

    fn get_page_table(&self) -> Option<&Arc<PageTable>> {
        if let Base::Paged(table) = &self.base { Some(table) } else { None }
    }

    #[inline]
    fn find_override(&self, index: usize) -> Result<usize, usize> {
        self.overrides.binary_search_by_key(&index, |(override_index, _)| *override_index as usize)
    }
}

impl From<Vec<Account>> for Accounts {
    fn from(appended: Vec<Account>) -> Self {
        Self { appended, ..Self::default() }
    }
}

impl From<StoredAccounts> for Accounts {
    fn from(StoredAccounts { table, overrides, appended }: StoredAccounts) -> Self {
        let base_length = table.as_ref().map_or(0, |table| table.drivers.len());
        Self { base: table.map_or(Base::Empty, Base::Paged), base_length, overrides, appended }
    }
}

impl PartialEq for Accounts {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter()) && self.get_page_table() == other.get_page_table()
    }
}

impl Eq for Accounts {}

impl Serialize for Accounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let table = self.get_page_table().cloned();
        let (overrides, appended) = match table {
            Some(_) => (self.overrides.clone(), self.appended.clone()),
            None => (Vec::new(), self.iter().flatten().copied().collect()),
        };
        StoredAccounts { table, overrides, appended }.serialize(serializer)
    }
}

#[cfg(test)]
mod tests;
