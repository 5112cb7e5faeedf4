//! The accounts of one log: the largest structure in a charger's memory.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize, Serializer};

use crate::Account;

/// A list of accounts. The nodes of one process can store theirs as differences from a common base.
///
/// The base is only a representation: every method returns the same with any base, or without one.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Account>")]
pub struct Accounts {
    /// Has the drivers of the first accounts, in order.
    base: Option<Arc<Vec<Account>>>,
    /// The length of `base`, without the pointer chase.
    base_length: usize,
    /// Sorted by index, each below `base_length`. They replace the accounts in `base`.
    overrides: Vec<(u32, Account)>,
    /// The accounts from `base_length` on.
    appended: Vec<Account>,
}

/// Doubling would waste a third of the memory.
fn reserve_one<T>(items: &mut Vec<T>) {
    if items.len() == items.capacity() {
        items.reserve_exact(4 + items.len() / 8);
    }
}

impl Accounts {
    pub fn len(&self) -> usize {
        self.base_length + self.appended.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&Account> {
        match index.checked_sub(self.base_length) {
            Some(offset) => self.appended.get(offset),
            None => {
                Some(self.find_override(index).map_or_else(|_| &self.get_base()[index], |at| &self.overrides[at].1))
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Account> + Clone {
        let mut overrides = self.overrides.iter().peekable();
        let first_accounts = (0..).zip(self.get_base()).map(move |(index, account)| {
            overrides.next_if(|(override_index, _)| *override_index == index).map_or(account, |(_, account)| account)
        });
        first_accounts.chain(&self.appended)
    }

    pub(crate) fn find_index(&self, driver: DriverId) -> Option<usize> {
        self.get_base().iter().chain(&self.appended).position(|account| account.driver == driver)
    }

    pub(crate) fn push(&mut self, account: Account) {
        reserve_one(&mut self.appended);
        self.appended.push(account);
    }

    /// Undoes a [`Self::push`] that no [`Self::rebase`] has followed.
    pub(crate) fn pop(&mut self) {
        self.appended.pop().expect("an account was pushed after the last rebase");
    }

    /// Stores only what differs from `base`. Does nothing unless `base` has the same drivers, as it may on a fork.
    pub(crate) fn rebase(&mut self, base: Arc<Vec<Account>>) {
        if base.len() != self.len() {
            return;
        }
        let pairs = (0..).zip(self.iter()).zip(base.iter());
        let mut overrides =
            Vec::from_iter(pairs.filter(|((_, own), shared)| own != shared).map(|((index, own), _)| (index, *own)));
        if overrides.iter().all(|(index, own)| own.driver == base[*index as usize].driver) {
            overrides.shrink_to_fit();
            *self = Self { base_length: base.len(), base: Some(base), overrides, appended: Vec::new() };
        }
    }

    #[inline]
    fn get_base(&self) -> &[Account] {
        self.base.as_deref().map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn find_override(&self, index: usize) -> Result<usize, usize> {
        self.overrides.binary_search_by_key(&index, |(override_index, _)| *override_index as usize)
    }
}

impl Index<usize> for Accounts {
    type Output = Account;

    fn index(&self, index: usize) -> &Account {
        self.get(index).unwrap_or_else(|| panic!("index={index} exceeds account_count={}", self.len()))
    }
}

/// The caller must not change the account's driver.
impl IndexMut<usize> for Accounts {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut Account {
        if let Some(offset) = index.checked_sub(self.base_length) {
            return &mut self.appended[offset];
        }
        let position = self.find_override(index).unwrap_or_else(|position| {
            let account = self.get_base()[index];
            reserve_one(&mut self.overrides);
            self.overrides.insert(position, (index as u32, account));
            position
        });
        &mut self.overrides[position].1
    }
}

impl From<Vec<Account>> for Accounts {
    fn from(appended: Vec<Account>) -> Self {
        Self { appended, ..Self::default() }
    }
}

impl PartialEq for Accounts {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Accounts {}

impl Serialize for Accounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::codec::{decode, encode};

    use super::*;

    fn create_accounts(fields: &[(DriverId, u32)]) -> Vec<Account> {
        fields.iter().map(|&(driver, escrow_wh)| Account { driver, escrow_wh, ..Account::default() }).collect()
    }

    #[test]
    fn no_base_changes_a_result() {
        let equal = [(7, 1), (8, 2), (9, 3)];
        let bases: [(&[_], bool); 4] = [
            (&equal, true),
            (&[(7, 1), (8, 5), (9, 6)], true),
            (&[(7, 1), (4, 2), (9, 3)], false),
            (&equal[..2], false),
        ];
        for (fields, is_adopted) in bases {
            let mut accounts = Accounts::from(create_accounts(&equal));
            accounts.rebase(create_accounts(fields).into());
            assert_eq!(accounts.base.is_some(), is_adopted, "base={fields:?}");
            accounts[2].escrow_wh += 10;
            accounts[0].escrow_wh += 10;
            create_accounts(&[(5, 4), (6, 4)]).into_iter().for_each(|account| accounts.push(account));
            accounts.pop();
            let expected = create_accounts(&[(7, 11), (8, 2), (9, 13), (5, 4)]);
            for (index, account) in expected.iter().enumerate() {
                assert_eq!((accounts.get(index), accounts.find_index(account.driver)), (Some(account), Some(index)));
            }
            assert_eq!((accounts.get(4), accounts.find_index(4)), (None, None), "base={fields:?}");
            assert_eq!(encode(&accounts), encode(&expected), "base={fields:?}");
            assert_eq!(decode::<Accounts>(&encode(&expected)).unwrap(), accounts, "base={fields:?}");
        }
    }
}
