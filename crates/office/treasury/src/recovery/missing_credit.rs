//! Credit whose record has not come back after a restore. The running totals of later grants prove it, and drivers can
//! spend it, but nothing says which payment it was for.

use cowbridge_office::Office;
use cowbridge_protocol::DriverId;

use crate::accounting::grants::hash_references;
use crate::accounting::payments::Payment;
use crate::{
    Account, Correction, Grant, Grants, Journal, Members, Payments, Result, ReturnedGrants, Treasury, TreasuryError,
};

/// No record has this number.
pub(crate) const MISSING_RECORD: u64 = i64::MAX as u64;

fn build_missing_grant(driver: DriverId, amount_wh: i64) -> Grant {
    let (reference_hash, unmatched_minor, stated_value_minor, stated_repaid_minor) = Default::default();
    Grant {
        record: MISSING_RECORD,
        driver,
        amount_wh,
        reference_hash,
        unmatched_minor,
        stated_value_minor,
        stated_repaid_minor,
    }
}

#[derive(Clone, Copy)]
pub struct MissingCredit<'a> {
    treasury: &'a Treasury,
}

impl<'a> MissingCredit<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// If a record comes back after its credit was made good, the make-good is reversed.
    pub fn store_missing_credit(self, office: &Office, time: i64) -> Result<()> {
        self.treasury.execute("UPDATE missing_credit SET missing_wh = 0", [])?;
        for (driver, member) in office.get_registry()?.list_members() {
            if let missing_wh @ 1.. = member.sum_missing_wh() {
                let sql = "INSERT INTO missing_credit VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET missing_wh = ?2";
                self.treasury.execute(sql, (driver, missing_wh))?;
            }
        }
        let sql = "SELECT driver FROM missing_credit WHERE made_good_wh > missing_wh";
        for driver in self.treasury.query_rows(sql, [])? {
            self.reopen_payments(office, driver, time)?;
        }
        self.treasury.execute_batch(
            "DELETE FROM missing_credit WHERE missing_wh = 0;
             UPDATE missing_credit SET made_good_wh = min(made_good_wh, missing_wh)",
        )
    }

    /// Returns the missing credit that is neither made good nor matched to a payment.
    pub(crate) fn sum_unmatched_missing_wh(self, driver: DriverId) -> Result<i64> {
        let sql = "SELECT missing_wh - made_good_wh FROM missing_credit WHERE driver = ?";
        Ok(self.treasury.find_row(sql, [driver])?.unwrap_or(0))
    }

    /// Returns the missing credit that has been made good, and that no payment has been matched to since.
    pub(crate) fn sum_written_off_missing_wh(self, driver: DriverId) -> Result<i64> {
        let sql = "SELECT made_good_wh - (SELECT coalesce(sum(amount_wh), 0) FROM payments WHERE record = ?2
                       AND member_id = (SELECT member_id FROM members WHERE driver = ?1) AND reference NOT LIKE 'LOST-%')
                   FROM missing_credit WHERE driver = ?1";
        Ok(self.treasury.find_row(sql, (driver, MISSING_RECORD))?.unwrap_or(0))
    }

    /// Makes an uncollected payment pay for as much of its member's missing credit, instead of the cooperative.
    pub(crate) fn match_missing_credit(self, payment: &Payment, time: i64) -> Result<Grant> {
        let driver = Members::new(self.treasury).get_member(&payment.format_owner())?.driver;
        let driver = driver.ok_or_else(|| TreasuryError::NoPhone(payment.format_owner()))?;
        let grant = build_missing_grant(driver, payment.amount_wh);
        if self.sum_unmatched_missing_wh(grant.driver)? >= grant.amount_wh {
            let sql = "UPDATE missing_credit SET made_good_wh = made_good_wh + ? WHERE driver = ?";
            self.treasury.execute(sql, (grant.amount_wh, grant.driver))?;
            return Grants::new(self.treasury).match_grant(&grant, payment, time).map(|()| grant);
        }
        if self.sum_written_off_missing_wh(grant.driver)? < grant.amount_wh {
            return Err(TreasuryError::UnknownGrant(MISSING_RECORD));
        }
        Grants::new(self.treasury).match_grant(&grant, payment, time).map(|()| grant)
    }

    /// Undoes [`Self::match_missing_credit`] for the payments whose own grant has come back, and for those that the
    /// remaining missing credit no longer covers.
    fn reopen_payments(self, office: &Office, driver: DriverId, time: i64) -> Result<()> {
        let mut missing_wh = office.get_member(driver)?.sum_missing_wh() as i64;
        let sql = "SELECT * FROM payments WHERE member_id = ? AND record = ? AND reference NOT LIKE 'LOST-%' AND void_kind IS NULL";
        for payment in self
            .treasury
            .query_rows::<Payment>(sql, (Members::new(self.treasury).find_member_id(driver)?, MISSING_RECORD))?
        {
            let sql = "SELECT EXISTS (SELECT 1 FROM grants WHERE reference_hash IN (?, ?, ?))";
            if payment.amount_wh <= missing_wh
                && !self.treasury.query_row::<bool>(sql, hash_references(office, &payment))?
            {
                missing_wh -= payment.amount_wh;
                continue;
            }
            self.treasury.execute("UPDATE payments SET record = NULL WHERE id = ?", [payment.id])?;
            let entry = Journal::new(self.treasury)
                .begin_entry("make-good reversed", time)
                .with_driver(driver)?
                .with_reference(&payment.reference);
            entry.post(Account::MakeGoods, Account::UncollectedCredit, payment.value_minor)?;
            ReturnedGrants::new(self.treasury).hash_payment(office, &payment)?;
        }
        ReturnedGrants::new(self.treasury).match_returned_grants(office, time)
    }

    /// Counts the top-ups without a payment, and one for each driver with missing credit that is not booked.
    pub(crate) fn count_unmatched_grants(self) -> Result<u32> {
        self.treasury.query_row(
            "SELECT (SELECT count(*) FROM grants WHERE unmatched_minor IS NOT NULL)
                  + (SELECT count(*) FROM missing_credit WHERE missing_wh > made_good_wh)",
            [],
        )
    }

    /// Returns the cost.
    pub(crate) fn make_good_missing_credit(self, time: i64) -> Result<i64> {
        let sql = "SELECT driver, missing_wh - made_good_wh FROM missing_credit WHERE missing_wh > made_good_wh";
        let mut cost_minor = 0;
        for (driver, energy_wh) in self.treasury.query_rows::<(DriverId, i64)>(sql, [])? {
            let correction =
                Correction { reference: format!("LOST-{driver}-{time}"), reason: "its record never came back".into() };
            let grant = build_missing_grant(driver, energy_wh);
            let payment = Payments::new(self.treasury).insert_make_good(
                &Members::new(self.treasury).get_owner(driver)?,
                energy_wh,
                &correction,
                time,
            )?;
            Grants::new(self.treasury).match_grant(&grant, &payment, time)?;
            cost_minor += payment.value_minor;
        }
        self.treasury.execute("UPDATE missing_credit SET made_good_wh = missing_wh", []).map(|_| cost_minor)
    }
}
