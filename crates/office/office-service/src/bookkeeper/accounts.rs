//! Enrolling and replacing a phone, blocking an account and closing it.

use cowbridge_office::{AccountKeys, OfficeError, PendingEntries};
use cowbridge_protocol::{DriverId, PublicKey};
use cowbridge_treasury::{
    DAY_S, Grants, InvitationRow, Invitations, LateSaleIndex, LateSaleState, Members, NetworkReports, PhoneLinks,
    Phones, Positions, Result, SharedBalances, TreasuryError,
};
use serde::{Deserialize, Serialize};

use super::Bookkeeper;

/// Whom a change to an account affects, and what is at stake.
#[derive(Debug, Deserialize, Serialize)]
pub struct AccountChange {
    pub driver: DriverId,
    pub name: Option<String>,
    /// The unspent credit according to the final ledger, less any debt for advances.
    pub credit_wh: i64,
    /// What that credit was bought for, less any debt.
    pub credit_minor: i64,
}

impl Bookkeeper {
    /// Enrols `key` as the member's first phone. Repeating it changes nothing.
    pub fn link_phone(&mut self, member: &str, key: PublicKey, time: i64) -> Result<()> {
        let (row, key_driver) =
            (Members::new(&self.treasury).get_member(member)?, self.office.get_registry()?.find_driver(&key));
        if Members::new(&self.treasury).list_drivers(member)?.into_iter().any(|driver| Some(driver) == key_driver) {
            return Ok(());
        }
        if row.driver.is_some() {
            return Err(TreasuryError::OtherPhone(member.into()));
        }
        if let Some(owner) = key_driver.map_or(Ok(None), |driver| Phones::new(&self.treasury).find_owner_id(driver))? {
            return Err(TreasuryError::OtherMember(owner));
        }
        if row.is_closed {
            return Err(TreasuryError::AccountClosed(member.into()));
        }
        let driver = AccountKeys::new(&mut self.office).enroll_member(key, &row.format_key(), time)?.driver;
        PhoneLinks::new(&self.treasury).link_driver(driver, &row.format_key())?;
        self.store_records(time)
    }

    /// Stores a key record that the wallet itself has requested. Unlike any other, it leaves the member's invitation
    /// valid: a thief could otherwise cancel each code that the owner gets.
    pub fn store_rotated_key(&mut self, driver: DriverId, enrollment: &str, time: i64) -> Result<()> {
        let invitation = Invitations::new(&self.treasury).find_invitation_of(driver)?;
        self.store_records(time)?;
        let Some((code_hash, row)) = invitation else { return Ok(()) };
        let row = InvitationRow { replaced_enrolment: Some(enrollment.into()), ..row };
        Invitations::new(&self.treasury).insert_invitation(&code_hash, &row)
    }

    /// For a member with several phones, it adds up those that are not closed, and names the first.
    pub fn describe_account(&mut self, member: &str, time: i64) -> Result<AccountChange> {
        self.refresh_if_complete(time)?;
        let drivers = Members::new(&self.treasury).list_drivers(member)?;
        let row = Members::new(&self.treasury).get_member(member)?;
        let &driver = drivers.first().ok_or_else(|| row.build_no_phone_error(member))?;
        let (mut credit_wh, mut credit_minor) = (0, 0);
        for &driver in &drivers {
            if drivers.len() == 1 || !self.office.get_member(driver)?.is_closed {
                let credit = Positions::new(&self.treasury).sum_unspent_credit(driver)?;
                (credit_wh, credit_minor) = (credit_wh + credit.0, credit_minor + credit.1);
            }
        }
        Ok(AccountChange { driver, name: row.name, credit_wh, credit_minor })
    }

    /// Fails while the office holds payments or closes of a closed account that are expected to be booked.
    pub fn require_final_sessions(&self, member: &str) -> Result<()> {
        let row = Members::new(&self.treasury).get_member(member)?;
        let Some(driver) = row.driver.filter(|_| row.is_closed) else { return Ok(()) };
        let pending = PendingEntries::new(&self.office).list_pending_sales_of(driver);
        let late_sales = LateSaleIndex::new(&self.treasury).list_late_sales()?;
        if pending.iter().any(|(_, sales)| !sales.sessions.is_empty() || !sales.closes.is_empty())
            || late_sales.iter().any(|sale| (sale.driver, sale.state) == (driver, LateSaleState::Open))
        {
            return Err(TreasuryError::PendingSessions(member.into()));
        }
        Ok(())
    }

    /// Checks that the account has been blocked for `waiting_days`, so that its last payments have become final. Call
    /// it after a refresh.
    pub(crate) fn check_closure(&self, driver: DriverId, waiting_days: u32, time: i64) -> Result<()> {
        let owner = Members::new(&self.treasury).get_owner(driver)?;
        let block_time = owner.block_time.ok_or(OfficeError::NotBlocked(driver))?;
        let elapsed_days = (NetworkReports::new(&self.treasury).bound_time(time)?.start() - block_time).max(0) / DAY_S;
        if elapsed_days < waiting_days.into() {
            return Err(TreasuryError::StillWaiting { driver, elapsed_days, waiting_days });
        }
        let mut payments = Grants::new(&self.treasury).list_uncollected_payments(driver)?;
        SharedBalances::new(&self.treasury).remove_shared_payments(driver, &mut payments)?;
        if !payments.is_empty() {
            return Err(TreasuryError::UncollectedPayments(owner.format_key()));
        }
        Ok(())
    }
}
