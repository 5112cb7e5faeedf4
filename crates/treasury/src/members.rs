//! A member's phone and account: collecting payments, replacing a lost phone, blocking and closing.

use cowbridge_office::{OfficeError, normalize_identifier, split_amount};
use cowbridge_protocol::{DriverId, PublicKey, TopUpRequest, WalletUpdate};
use serde::{Deserialize, Serialize};

use crate::{Bookkeeper, DAY_S, Result, Treasury, TreasuryError};

const UNCOLLECTED_PAYMENTS_SQL: &str = "SELECT reference, amount_wh FROM payments JOIN members USING (member_id)
    WHERE driver = ? AND record IS NULL AND void_period IS NULL ORDER BY time, reference";

#[derive(Debug, Deserialize, Serialize)]
pub struct Collection {
    pub driver: DriverId,
    pub payment_count: usize,
    pub amount_wh: u64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AccountChange {
    pub driver: DriverId,
    /// The unspent credit according to the final ledger. It bounds what the old key can still spend.
    pub credit_wh: i64,
}

impl Treasury {
    fn get_driver(&self, member: &str) -> Result<DriverId> {
        self.get_member(member)?.driver.ok_or_else(|| TreasuryError::NoPhone(member.into()))
    }
}

impl Bookkeeper {
    /// Credits all uncollected payments of the phone's member, split in the proportions of `request`. With `member`, a
    /// member's first phone is enrolled. Repeating a request credits nothing and returns the same update.
    pub fn collect_payments(&mut self, request: &TopUpRequest, member: Option<&str>, time: i64) -> Result<Collection> {
        if let Some(member) = member {
            self.link_phone(member, request.key, time)?;
        }
        let driver = self.office.get_registry()?.find_driver(&request.key).ok_or(TreasuryError::UnknownPhone)?;
        self.treasury.write_atomically(|| self.treasury.mark_collected_payments(&self.office))?;
        let payments: Vec<(String, u32)> = self.treasury.query_rows(UNCOLLECTED_PAYMENTS_SQL, [driver])?;
        let parts_wh = request.parts_wh.iter().map(|&(charger, amount_wh)| (charger, i64::from(amount_wh)));
        let node = self.office.get_node();
        let weights =
            Vec::from_iter(parts_wh.filter(|&(charger, weight)| weight > 0 && node.is_in_good_standing(charger)));
        if weights.is_empty() && !payments.is_empty() {
            return Err(TreasuryError::NoUsableCharger);
        }
        for (reference, amount_wh) in &payments {
            let request = TopUpRequest { parts_wh: split_amount(*amount_wh, &weights), ..request.clone() };
            self.office.top_up(&request, reference, time)?;
        }
        self.refresh_if_complete(time)?;
        Ok(Collection {
            driver,
            payment_count: payments.len(),
            amount_wh: payments.iter().map(|&(_, amount_wh)| u64::from(amount_wh)).sum(),
        })
    }

    fn link_phone(&mut self, member: &str, key: PublicKey, time: i64) -> Result<()> {
        let (row, key_driver) = (self.treasury.get_member(member)?, self.office.get_registry()?.find_driver(&key));
        if row.driver.is_some() {
            return if row.driver == key_driver { Ok(()) } else { Err(TreasuryError::OtherPhone(member.into())) };
        }
        if let Some(owner) = self.treasury.find_row("SELECT member_id FROM members WHERE driver = ?", [key_driver])? {
            return Err(TreasuryError::OtherMember(owner));
        }
        let driver = self.office.enroll_driver(key, time)?.driver;
        self.treasury.execute("UPDATE members SET driver = ? WHERE member_id = ?", (driver, row.member_id)).map(drop)
    }

    /// Moves the account to a new wallet, and unblocks it.
    pub fn replace_phone(&mut self, member: &str, key: PublicKey, time: i64) -> Result<(AccountChange, WalletUpdate)> {
        let update = self.office.replace_key(self.treasury.get_driver(member)?, key, time)?;
        Ok((self.describe_change(update.driver, time)?, update))
    }

    pub fn block_account(&mut self, member: &str, time: i64) -> Result<AccountChange> {
        let driver = self.treasury.get_driver(member)?;
        self.office.block_account(driver, time)?;
        self.describe_change(driver, time)
    }

    /// Closes an account that has been blocked for `waiting_days`, so that its last payments have become final.
    pub fn close_account(&mut self, member: &str, waiting_days: u32, time: i64) -> Result<AccountChange> {
        let driver = self.treasury.get_driver(member)?;
        self.refresh(time)?;
        let block_time = self.treasury.get_member(member)?.block_time.ok_or(OfficeError::NotBlocked(driver))?;
        let elapsed_days = (time - block_time) / DAY_S;
        if elapsed_days < waiting_days.into() {
            return Err(TreasuryError::StillWaiting { driver, elapsed_days, waiting_days });
        }
        if self.treasury.find_row::<(String, u32)>(UNCOLLECTED_PAYMENTS_SQL, [driver])?.is_some() {
            return Err(TreasuryError::UncollectedPayments(member.into()));
        }
        self.office.close_account(driver, time)?;
        self.describe_change(driver, time)
    }

    /// Cancels a payment that has not been collected. It stays on the statement, and importing it again changes
    /// nothing.
    pub fn void_payment(&mut self, reference: &str) -> Result<()> {
        let change_count = self.treasury.write_atomically(|| {
            self.treasury.mark_collected_payments(&self.office)?;
            self.treasury.execute(
                "UPDATE payments SET void_period = coalesce(void_period, (SELECT period FROM open_period))
                 WHERE reference = ? AND record IS NULL",
                [normalize_identifier(reference)],
            )
        })?;
        if change_count == 0 { Err(TreasuryError::NotVoidable(reference.into())) } else { Ok(()) }
    }

    fn describe_change(&mut self, driver: DriverId, time: i64) -> Result<AccountChange> {
        self.refresh_if_complete(time)?;
        // Grants come from the records, because the stored balance is old while the ledger is incomplete.
        let spent_wh = self.treasury.find_row("SELECT spent_wh FROM balances WHERE driver = ?", [driver])?.unwrap_or(0);
        Ok(AccountChange { driver, credit_wh: self.office.sum_granted_wh(driver) - spent_wh })
    }
}
