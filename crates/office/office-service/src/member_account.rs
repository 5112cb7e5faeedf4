//! What a member's app reads from the office.

use cowbridge_protocol::DriverId;
use cowbridge_treasury::{AccountRevision, MemberAccount, MemberAccounts, SharedBalances, Treasury};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{OfficeService, Query};

const READER_COUNT: usize = 32;
const READER_CACHE_KIB: i32 = 4_096;

/// Connections that stay open, because opening one and preparing its statements costs more than a poll's queries.
#[derive(Default)]
pub(crate) struct TreasuryReaders([Mutex<Option<Treasury>>; READER_COUNT]);

#[derive(Deserialize, Serialize)]
pub struct GetMemberAccount {
    pub driver: DriverId,
}

impl Query for GetMemberAccount {
    type Output = MemberAccount;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<MemberAccount> {
        Ok(MemberAccounts::new(treasury).build_member_account(self.driver, time)?.0)
    }
}

impl OfficeService {
    fn read_treasury<T>(
        &self,
        driver: DriverId,
        read: impl FnOnce(&Treasury) -> cowbridge_treasury::Result<T>,
    ) -> anyhow::Result<T> {
        let mut reader = self.readers.0[driver.to_index() % READER_COUNT].lock();
        let treasury = match reader.take() {
            Some(treasury) => treasury,
            None => self.get_directory().open_treasury()?.with_cache_kib(READER_CACHE_KIB)?,
        };
        Ok(read(reader.insert(treasury))?)
    }

    /// Like [`GetMemberAccount`], on a connection that stays open.
    pub fn get_member_account(&self, driver: DriverId) -> anyhow::Result<(MemberAccount, AccountRevision)> {
        self.read_treasury(driver, |treasury| {
            MemberAccounts::new(treasury).build_member_account(driver, self.get_time())
        })
    }

    /// Waits for no command.
    pub fn get_account_revision(&self, driver: DriverId) -> anyhow::Result<AccountRevision> {
        self.read_treasury(driver, |treasury| {
            MemberAccounts::new(treasury).get_account_revision(driver, self.get_time())
        })
    }

    pub fn sum_collectable_wh(&self, driver: DriverId) -> anyhow::Result<i64> {
        self.read_treasury(driver, |treasury| SharedBalances::new(treasury).sum_collectable_wh(driver, self.get_time()))
    }
}
