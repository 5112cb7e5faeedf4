//! Which uncollected payments wait after a restore, and why.

use cowbridge_protocol::{DriverId, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::accounting::payments::Payment;
use crate::banking::MAX_UNDATED_AGE_DAYS;
use crate::recovery::hold::{GRANT_RETURN_TIMEOUT_S, PaymentHold};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    DAY_S, Grants, LostTransfers, Members, MissingCredit, Payments, RestoreHold, Result, ReturnedGrants, Treasury,
    TreasuryError,
};

/// Why the lost office may have credited or cancelled a payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    #[error("the treasurer has not finished the restore")]
    Restore,
    #[error("a lost payment file has refunded the member")]
    LostRefund,
    #[error("the member has a grant without a payment")]
    UnmatchedGrant,
    #[error("a grant of another member has its reference; assign it to that member, or release it")]
    OtherMembersGrant,
    #[error("it may be the payment of written-off credit")]
    WrittenOffGrant,
    #[error("records of the lost office are still missing")]
    MissingRecords,
    #[error("the lost office may have delivered it, and that grant may still come back")]
    PossibleDelivery,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct HeldPayment {
    pub member: String,
    pub reference: String,
    pub time: i64,
    pub amount_wh: i64,
    pub reason: HoldReason,
    /// The likeliest grant without a payment that may have credited it.
    pub record: Option<RecordNumber>,
}

#[derive(Clone, Copy)]
pub struct HeldPayments<'a> {
    treasury: &'a Treasury,
}

impl<'a> HeldPayments<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the held payments of all members.
    pub fn list_payments(self) -> Result<Vec<HeldPayment>> {
        let (hold, mut rows) = (RestoreHold::new(self.treasury).load_payment_hold()?, Vec::new());
        if !hold.has_begun {
            return Ok(rows);
        }
        for payment in self.treasury.query_rows::<Payment>("SELECT * FROM uncollected_payments ORDER BY id", [])? {
            let member = payment.format_owner();
            let driver = Members::new(self.treasury).get_member(&member)?.driver;
            if let Some(reason) = self.find_reason(&hold, &payment, driver, false)? {
                let record = self.find_candidate(&hold, &payment, driver)?.map(|(_, record)| record);
                let (time, Payment { reference, amount_wh, .. }) = (payment.get_instant(), payment);
                rows.push(HeldPayment { member, reference, time, amount_wh, reason, record });
            }
        }
        Ok(rows)
    }

    /// Records the treasurer's finding that the lost office has neither credited nor cancelled a held payment.
    pub fn release_payment(self, reference: &str) -> Result<()> {
        let (hold, error) =
            (RestoreHold::new(self.treasury).load_payment_hold()?, || TreasuryError::NotHeld(reference.into()));
        let payment = Payments::new(self.treasury)
            .list_payments(reference)?
            .pop()
            .filter(Payment::is_uncollected)
            .ok_or_else(error)?;
        let driver = Members::new(self.treasury).get_member(&payment.format_owner())?.driver;
        self.find_reason(&hold, &payment, driver, false)?.ok_or_else(error)?;
        self.treasury.execute("INSERT INTO released_payments VALUES (?)", [payment.id]).map(drop)
    }

    /// Returns the driver's uncollected payments that are not held. `is_at_desk` means that a clerk has named the member.
    pub fn list_collectable(self, driver: DriverId, is_at_desk: bool) -> Result<Vec<Payment>> {
        let payments = Grants::new(self.treasury).list_uncollected_payments(driver)?;
        if payments.is_empty() {
            return Ok(payments);
        }
        let (hold, mut collectable) = (RestoreHold::new(self.treasury).load_payment_hold()?, Vec::new());
        for payment in payments {
            if self.find_reason(&hold, &payment, Some(driver), is_at_desk)?.is_none() {
                collectable.push(payment);
            }
        }
        Ok(collectable)
    }

    /// Sums the driver's uncollected payments that are not held.
    pub fn sum_collectable_wh(self, driver: DriverId) -> Result<i64> {
        Ok(self.list_collectable(driver, false)?.iter().map(|payment| payment.amount_wh).sum())
    }

    /// Returns whether the driver's phone may hold a lost grant for a payment that `resume` has released. Unless
    /// `is_automatic`, a payment that was recorded after `resume` can count as new.
    pub fn may_await_lost_grant(self, driver: DriverId, is_automatic: bool, time: i64) -> Result<bool> {
        let hold = RestoreHold::new(self.treasury).load_payment_hold()?;
        if hold.restore_time <= Some(time - GRANT_RETURN_TIMEOUT_S) || self.is_new_driver(Some(driver))? {
            return Ok(false);
        }
        for payment in self.list_collectable(driver, false)? {
            if (is_automatic || hold.is_old(&payment)) && self.is_in_doubt(&hold, &payment)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the payment may be from before the restore, and the treasurer has not released it by itself.
    fn is_in_doubt(self, hold: &PaymentHold, payment: &Payment) -> Result<bool> {
        Ok(hold.may_predate_restore(payment) && !self.is_released(payment)?)
    }

    pub(crate) fn is_released(self, payment: &Payment) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM released_payments WHERE id = ?)", [payment.id])
    }

    /// A grant needs an enrolled phone, so the lost office has signed none for a driver who is new since the restore.
    fn is_new_driver(self, driver: Option<DriverId>) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM new_drivers WHERE driver = ?)", [driver])
    }

    fn find_reason(
        self,
        hold: &PaymentHold,
        payment: &Payment,
        driver: Option<DriverId>,
        is_at_desk: bool,
    ) -> Result<Option<HoldReason>> {
        if !hold.has_begun || !self.is_in_doubt(hold, payment)? {
            return Ok(None);
        }
        if LostTransfers::new(self.treasury).has_unexplained_refund(payment.member_id.as_deref())? {
            return Ok(Some(HoldReason::LostRefund));
        }
        if ReturnedGrants::new(self.treasury).is_contested(payment)? {
            return Ok(Some(HoldReason::OtherMembersGrant));
        }
        let is_new_driver = self.is_new_driver(driver)?;
        // Neither the backup nor a date shows that the lost office knew it, so it rests on the treasurer's entry alone.
        let is_new_entry = !payment.is_dated && !hold.is_in_backup(payment);
        if hold.is_active() && !(hold.is_stale_copy && is_at_desk || is_new_driver && is_new_entry) {
            return Ok(Some(HoldReason::Restore));
        }
        let awaited_reason = if hold.awaits_records && hold.is_old(payment) {
            Some(HoldReason::MissingRecords)
        } else {
            (hold.awaits_unknown_records && hold.may_be_delivered(payment)).then_some(HoldReason::PossibleDelivery)
        };
        let reason = self.find_candidate(hold, payment, driver)?.map(|(reason, _)| reason);
        Ok(reason.or(awaited_reason.filter(|_| !is_new_driver)))
    }

    /// An unmatched grant may be for any of its member's old payments. A written-off one stays for good, so it counts
    /// only if the energy fits, and not for an undated payment that is entered long after the restore.
    fn find_candidate(
        self,
        hold: &PaymentHold,
        payment: &Payment,
        driver: Option<DriverId>,
    ) -> Result<Option<(HoldReason, RecordNumber)>> {
        let Some(driver) = driver else { return Ok(None) };
        let sql =
            "SELECT record FROM grants INDEXED BY unmatched_grants WHERE unmatched_minor IS NOT NULL AND driver = ?
                   ORDER BY amount_wh != ?, record LIMIT 1";
        if let Some(record) = self.treasury.find_row(sql, (driver, payment.amount_wh))? {
            return Ok(Some((HoldReason::UnmatchedGrant, record)));
        }
        if Some(payment.time - MAX_UNDATED_AGE_DAYS * DAY_S) > hold.restore_time {
            return Ok(None);
        }
        let is_missing = payment.amount_wh <= MissingCredit::new(self.treasury).sum_written_off_missing_wh(driver)?;
        let record = ReturnedGrants::new(self.treasury).find_written_off_grant(driver, payment.amount_wh)?;
        Ok(record.or(is_missing.then_some(MISSING_RECORD)).map(|record| (HoldReason::WrittenOffGrant, record)))
    }
}
