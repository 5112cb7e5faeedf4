//! What waits for the treasurer while the database may lack decisions. `docs/office-recovery.md` lists every kind.

use std::collections::HashSet;

use cowbridge_office::{Hold, Office, RecordStatus};
use cowbridge_protocol::{ChargerId, DriverId, RecordNumber};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::accounting::payments::{Payment, PaymentKind};
use crate::db::history::LAST_CHANGE_TIME_SQL;
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    DAY_S, Grants, HeldPayments, LostRepayments, LostTransfers, MissingCredit, Payments, Result, ReturnedGrants,
    StaffAccount, StaffAccounts, Treasury, TreasuryError,
};

/// An invitation may have been used or revoked since. Even with a wrong clock, statement numbers skip one to two
/// million, which is more than 40,000 members get in two years.
const BEGIN_HOLD_SQL: &str = "
    DELETE FROM invitations;
    DELETE FROM new_drivers;
    DELETE FROM released_payments;
    DELETE FROM restored_retirements;
    INSERT INTO restored_retirements SELECT charger, due_time FROM retirements;
    UPDATE status SET are_payouts_held = 1, restore_time = NULL, restore_count = restore_count + 1,
        held_payment_id = (SELECT coalesce(max(id), 0) FROM payments), held_tariff_id = (SELECT max(id) FROM tariffs),
        reserved_statement_number = (SELECT (number / 1000000 + 2) * 1000000 FROM last_statement);";

/// Statement numbers continue from the Unix time in milliseconds. No office issues 1,000 per second, so that is above
/// the numbers of any earlier restore, even of one that this copy knows nothing of. A time from before
/// the backup is replaced once the clock has been corrected.
const SET_RESTORE_TIME_SQL: &str = "
    UPDATE status SET restore_time = ?1, reserved_statement_number = max(reserved_statement_number, ?1 * 1000)
    WHERE restore_time IS NULL AND held_payment_id IS NOT NULL OR restore_time < min_restore_time AND ?1 >= min_restore_time";

fn build_hold_sql() -> String {
    format!("{BEGIN_HOLD_SQL} UPDATE status SET min_restore_time = ({LAST_CHANGE_TIME_SQL})")
}

/// For this long after a restore, a lost grant counts as on its way back.
pub(crate) const GRANT_RETURN_TIMEOUT_S: i64 = 7 * DAY_S;

/// The access that a restore ends, because it may have been withdrawn since the backup.
#[derive(Debug, Default, Serialize)]
pub struct RevokedAccess {
    pub invitation_count: u32,
    /// With the roles that they had in the backup.
    pub staff: Vec<StaffAccount>,
}

/// What the end of a hold releases.
#[derive(Debug, Deserialize, Serialize)]
pub struct Resumption {
    /// Held payments that can now be collected.
    pub released_payment_count: u32,
    pub released_minor: i64,
    /// Payments that go on waiting.
    pub held_payment_count: u32,
    /// Grants without a payment that have become make-goods.
    pub written_off_count: u32,
    pub written_off_minor: i64,
}

/// The payments that the lost office may have credited, moved, voided or refunded.
#[derive(Deserialize)]
pub struct PaymentHold {
    /// The last payment of the backup. `None` after the end of the hold.
    held_payment_id: Option<i64>,
    /// Like `held_payment_id`, but it outlasts the hold, and only a restore sets it.
    backup_payment_id: i64,
    /// The last payment at the end of the hold.
    resumed_payment_id: Option<i64>,
    /// Whether the office has ever been on hold, or has booked a lost transfer.
    pub(crate) has_begun: bool,
    /// Whether records that were missing at the end of the hold are still expected.
    pub(crate) awaits_records: bool,
    /// Whether records that the office does not know to be missing are still expected.
    pub(crate) awaits_unknown_records: bool,
    pub restore_time: Option<i64>,
    /// Whether `restore_time` is before the backup, so that it shows no payment to be new.
    is_clock_behind: bool,
    pub is_stale_copy: bool,
}

impl PaymentHold {
    pub fn is_active(&self) -> bool {
        self.held_payment_id.is_some()
    }

    pub fn is_in_backup(&self, payment: &Payment) -> bool {
        Some(payment.id) <= self.held_payment_id
    }

    pub(crate) fn is_recorded_since_backup(&self, payment: &Payment) -> bool {
        payment.id > self.backup_payment_id
    }

    /// Returns whether `payment`, which may predate the restore, counts as old. One that is recorded after the end of
    /// the hold does so only while a grant may be missing.
    pub fn is_old(&self, payment: &Payment) -> bool {
        self.awaits_records || self.awaits_unknown_records || Some(payment.id) <= self.resumed_payment_id
    }

    /// Returns the days from the day of the restore to that of the payment's booking, if it has a date.
    fn count_days_after_restore(&self, payment: &Payment) -> Option<i64> {
        let time = self.restore_time.filter(|_| payment.is_dated && !self.is_clock_behind)?;
        let offset_s = TimeZone::system().to_offset(Timestamp::from_second(time).unwrap_or_default()).seconds();
        Some(payment.time.div_euclid(DAY_S) - (time + i64::from(offset_s)).div_euclid(DAY_S))
    }

    /// Only a booking date after the day of the restore, or a clerk who takes the cash, shows that a payment is new.
    pub fn may_predate_restore(&self, payment: &Payment) -> bool {
        let is_booked_later = self.count_days_after_restore(payment) > Some(0);
        self.is_in_backup(payment) || payment.kind != PaymentKind::Desk && !is_booked_later
    }

    /// Returns whether the lost office may have delivered the payment, which `deliver-payments` does at any age. The
    /// member's phone may then collect it without knowing of that grant.
    pub fn may_be_delivered(&self, payment: &Payment) -> bool {
        self.count_days_after_restore(payment) <= Some(0)
    }
}

#[derive(Clone, Copy)]
pub struct RestoreHold<'a> {
    treasury: &'a Treasury,
}

impl<'a> RestoreHold<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Marks the database as a copy that may lack later changes, until [`Self::end_hold`].
    pub fn begin_hold(self) -> Result<RevokedAccess> {
        let revoked = RevokedAccess {
            invitation_count: self.treasury.query_row("SELECT count(*) FROM invitations", [])?,
            staff: StaffAccounts::new(self.treasury)
                .list_staff()?
                .into_iter()
                .filter(|account| account.role.is_some())
                .collect(),
        };
        let problem = TreasuryError::Held(Hold::Restored.to_string()).to_string();
        self.treasury.write_uncounted(|connection| {
            connection.execute_batch(&build_hold_sql())?;
            connection.execute("UPDATE staff SET role = NULL", [])?;
            let sql = "UPDATE status SET is_stale_copy = 0, backup_payment_id = held_payment_id, record_problem = ?";
            connection.execute(sql, [problem]).map(drop)
        })?;
        Ok(revoked)
    }

    /// Begins the hold in a running office that has found itself to be a stale copy. No treasurer may know of that yet,
    /// so clerks stay logged in, and can credit the payments of a member whom they name.
    pub fn hold_stale_copy(self) -> Result<()> {
        self.treasury.execute_batch(&build_hold_sql())?;
        self.treasury.execute("UPDATE status SET is_stale_copy = 1", []).map(drop)
    }

    /// Does nothing unless a hold has begun since the last call.
    pub fn set_restore_time(self, office: &Office, time: i64) -> Result<()> {
        if self.treasury.execute(SET_RESTORE_TIME_SQL, [time])? > 0 && !office.knows_last_record(time) {
            self.add_awaited_record(MISSING_RECORD)?;
        }
        Ok(())
    }

    /// Cancels the charger's retirement, unless the treasurer has scheduled it since the restore.
    pub fn cancel_restored_retirement(self, charger: ChargerId) -> Result<()> {
        let sql = "DELETE FROM retirements WHERE charger = ? AND (charger, due_time) IN restored_retirements";
        self.treasury.execute(sql, [charger]).map(drop)
    }

    /// Returns whether this database has ever continued from a state that may lack changes.
    pub fn has_been_held(self) -> Result<bool> {
        self.load_payment_hold().map(|hold| hold.is_active() || hold.restore_time.is_some())
    }

    /// Returns whether the office has ever been unable to notice a rollback. Its mirror may then lack records too.
    pub fn may_be_rolled_back(self) -> Result<bool> {
        self.treasury.query_row("SELECT may_be_rolled_back FROM status", [])
    }

    pub fn store_possible_rollback(self) -> Result<()> {
        self.treasury.execute("UPDATE status SET may_be_rolled_back = 1 WHERE NOT may_be_rolled_back", []).map(drop)
    }

    pub fn load_payment_hold(self) -> Result<PaymentHold> {
        self.treasury.query_row(
            "SELECT held_payment_id, backup_payment_id, resumed_payment_id, restore_time, is_stale_copy,
                    coalesce(restore_time < min_restore_time, 0) AS is_clock_behind,
                    coalesce(held_payment_id, restore_time) IS NOT NULL OR EXISTS (SELECT 1 FROM lost_transfers) AS has_begun,
                    EXISTS (SELECT 1 FROM awaited_records WHERE record < ?1) AS awaits_records,
                    EXISTS (SELECT 1 FROM awaited_records WHERE record = ?1) AS awaits_unknown_records FROM status",
            [MISSING_RECORD],
        )
    }

    /// Notes a member's first phone that is enrolled after a restore, while no record is known to be missing.
    pub fn add_new_driver(self, driver: DriverId) -> Result<()> {
        self.treasury
            .execute("INSERT INTO new_drivers SELECT ? FROM status WHERE restore_time IS NOT NULL", [driver])
            .map(drop)
    }

    /// [`MISSING_RECORD`] stands for those whose numbers are unknown.
    fn add_awaited_record(self, record: RecordNumber) -> Result<()> {
        self.treasury.execute("INSERT OR IGNORE INTO awaited_records VALUES (?)", [record]).map(drop)
    }

    pub fn remove_awaited_record(self, record: RecordNumber) -> Result<()> {
        self.treasury.execute("DELETE FROM awaited_records WHERE record = ?", [record]).map(drop)
    }

    /// A record that never left the lost office does not come back.
    pub fn expire_awaited_records(self, time: i64) -> Result<()> {
        let sql = "DELETE FROM awaited_records WHERE (SELECT restore_time FROM status) <= ?";
        self.treasury.execute(sql, [time - GRANT_RETURN_TIMEOUT_S]).map(drop)
    }

    /// Fails if a returned grant shows that the lost office had another price, and none has been entered since.
    /// It skips members with a reversal, a repaid debt or an undecided late sale, whose payments may have bought less for that reason.
    fn require_lost_prices(self) -> Result<()> {
        let sql =
            "SELECT reference, grants.amount_wh, payments.amount_wh FROM status, payments JOIN grants USING (record)
                   WHERE payments.id > held_payment_id AND is_dated AND grants.amount_wh != payments.amount_wh
                   AND NOT EXISTS (SELECT 1 FROM payments AS other WHERE other.member_id = payments.member_id
                       AND (other.void_kind IS NOT NULL OR other.kind = 'bank' AND other.amount_minor != other.value_minor))
                   AND grants.driver NOT IN (SELECT driver FROM open_late_sales)
                   AND held_tariff_id = (SELECT max(id) FROM tariffs) ORDER BY payments.time LIMIT 1";
        self.treasury.find_row(sql, [])?.map_or(Ok(()), |(reference, granted_wh, expected_wh)| {
            Err(TreasuryError::LostPrice { reference, granted_wh, expected_wh })
        })
    }

    /// Takes the treasurer's word that the lost decisions have been entered again. Unless this is a dry run, the caller
    /// passes it on to the office. The released payments go on waiting for records that are known to be missing.
    /// The index must be current.
    pub fn end_hold(self, office: &Office, writes_off_unmatched: bool, time: i64) -> Result<Resumption> {
        // The restore was not in the future, so the clock was ahead then.
        let sql = "UPDATE status SET restore_time = ?1 WHERE ?1 < restore_time AND ?1 >= coalesce(min_restore_time, refresh_time, 0)";
        self.treasury.execute(sql, [time])?;
        let hold = self.load_payment_hold()?;
        ReturnedGrants::new(self.treasury).match_returned_grants(office, true, time)?;
        LostTransfers::new(self.treasury).require_lost_transfers()?;
        self.require_lost_prices()?;
        Payments::new(self.treasury).reprice_held_payments(time)?;
        MissingCredit::new(self.treasury).match_missing_credit(time)?;
        let (written_off_count, grants) = (
            MissingCredit::new(self.treasury).count_unmatched_grants()?,
            Grants::new(self.treasury).list_unmatched_grants()?,
        );
        if written_off_count > 0 && !writes_off_unmatched {
            return Err(TreasuryError::UnmatchedGrants(written_off_count));
        }
        grants.iter().try_for_each(|grant| ReturnedGrants::new(self.treasury).write_off_grant(grant, time))?;
        let missing_minor = MissingCredit::new(self.treasury).make_good_missing_credit(time)?;
        // A payment that may belong to written-off credit keeps the energy by which it is recognized.
        let unpaid_grants = ReturnedGrants::new(self.treasury).list_unpaid_grants()?;
        let has_written_off_credit = |driver| {
            Ok(unpaid_grants.iter().any(|grant| grant.driver == driver)
                || MissingCredit::new(self.treasury).sum_written_off_missing_wh(driver)? > 0)
        };
        LostRepayments::new(self.treasury).repay_debts(has_written_off_credit, time)?;
        let mut released: Vec<Payment> = self.treasury.query_rows("SELECT * FROM uncollected_payments", [])?;
        released.retain(|payment| hold.is_active() && hold.may_predate_restore(payment));
        let sql = "UPDATE status SET held_payment_id = NULL, restore_time = coalesce(restore_time, ?),
                   resumed_payment_id = (SELECT max(id) FROM payments) WHERE held_payment_id IS NOT NULL";
        self.treasury.execute(sql, [time])?;
        for record in RecordStatus::new(office).list_missing_records().into_iter().flatten() {
            self.add_awaited_record(record)?;
        }
        self.expire_awaited_records(time)?;
        let held_references = HashSet::<_>::from_iter(
            HeldPayments::new(self.treasury).list_payments()?.into_iter().map(|row| row.reference),
        );
        released.retain(|payment| !held_references.contains(&payment.reference));
        Ok(Resumption {
            released_payment_count: released.len() as u32,
            released_minor: released.iter().map(|payment| payment.value_minor).sum(),
            held_payment_count: held_references.len() as u32,
            written_off_count,
            written_off_minor: grants.iter().filter_map(|grant| grant.unmatched_minor).sum::<i64>() + missing_minor,
        })
    }
}
