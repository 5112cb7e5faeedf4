//! Begins and ends the hold of a database that may lack decisions. `docs/reference/restores.md` lists every kind.

use cowbridge_office::{Hold, Office};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::accounting::payments::{Payment, compute_energy_wh, convert_to_local_day, format_day};
use crate::db::history::LAST_CHANGE_TIME_SQL;
use crate::{
    Grants, HeldPayments, LostTransfers, MissingCredit, Payments, RestorePhase, Result, ReturnedGrants, StaffAccount,
    StaffAccounts, Treasury, TreasuryError,
};

/// An invitation may have been used or revoked since. Even with a wrong clock, statement numbers skip more than
/// two years of monthly statements: one to two million for each 40,000 members.
const BEGIN_HOLD_SQL: &str = "
    DELETE FROM invitations;
    DELETE FROM phone_invitations;
    DELETE FROM confirmed_decisions;
    DELETE FROM released_payments;
    DELETE FROM restored_payments;
    INSERT INTO restored_payments SELECT id FROM payments WHERE record IS NULL AND void_period IS NULL;
    DELETE FROM restored_retirements;
    INSERT INTO restored_retirements SELECT charger, due_time FROM retirements;
    UPDATE status SET are_payouts_held = 1, restore_time = NULL, restore_count = restore_count + 1,
        restore_day = NULL, released_payment_id = NULL,
        held_payment_id = (SELECT coalesce(max(id), 0) FROM payments), held_tariff_id = (SELECT max(id) FROM tariffs),
        reserved_statement_number = (SELECT (number / step + 2) * step
            FROM last_statement, (SELECT (count(*) / 40000 + 1) * 1000000 AS step FROM members));";

/// Statement numbers continue from the Unix time in milliseconds. No office issues 1,000 per second, so that is above
/// the numbers of any earlier restore, even of one that this copy knows nothing of. A time from before
/// the backup is replaced once the clock has been corrected.
const SET_RESTORE_TIME_SQL: &str = "
    UPDATE status SET restore_time = ?1, reserved_statement_number = max(reserved_statement_number, ?1 * 1000)
    WHERE restore_time IS NULL AND held_payment_id IS NOT NULL OR restore_time < min_restore_time AND ?1 >= min_restore_time";

fn build_hold_sql() -> String {
    format!("{BEGIN_HOLD_SQL} UPDATE status SET min_restore_time = ({LAST_CHANGE_TIME_SQL})")
}

/// The access that a restore ends, because it may have been withdrawn since the backup.
#[derive(Debug, Default, Serialize)]
pub struct RevokedAccess {
    pub invitation_count: u32,
    /// With the roles that they had in the backup.
    pub staff: Vec<StaffAccount>,
}

/// The result of `resume`.
#[derive(Debug, Deserialize, Serialize)]
pub struct Resumption {
    /// See [`PaymentHold::restore_day`].
    pub restore_date: Option<String>,
    /// Payments that go on waiting.
    pub held_payment_count: u32,
    /// Grants without a payment that have become make-goods.
    pub written_off_count: u32,
    pub written_off_minor: i64,
}

/// How far the treasurer has come with the last restore.
pub struct PaymentHold {
    pub phase: RestorePhase,
    /// The office's clock at the first transaction of the hold.
    pub restore_time: Option<i64>,
    /// The last day on which the lost office can have worked, counted from 1970. It is unknown while `restore_time`
    /// is before the backup.
    pub restore_day: Option<i64>,
    /// The time of the last change before the hold.
    pub backup_time: Option<i64>,
    /// Whether the office began the hold by itself, and not by a restore.
    pub is_stale_copy: bool,
}

impl PaymentHold {
    pub fn is_active(&self) -> bool {
        self.phase == RestorePhase::Held
    }
}

#[derive(Deserialize)]
struct StatusRow {
    held_payment_id: Option<i64>,
    released_payment_id: Option<i64>,
    restore_time: Option<i64>,
    min_restore_time: Option<i64>,
    restore_day: Option<i64>,
    is_stale_copy: bool,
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
            invitation_count: self.treasury.query_row(
                "SELECT (SELECT count(*) FROM invitations) + (SELECT count(*) FROM phone_invitations)",
                [],
            )?,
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
    /// so clerks stay logged in.
    pub fn hold_stale_copy(self) -> Result<()> {
        self.treasury.execute_batch(&build_hold_sql())?;
        self.treasury.execute("UPDATE status SET is_stale_copy = 1", []).map(drop)
    }

    /// Does nothing unless a hold has begun since the last call.
    pub fn set_restore_time(self, time: i64) -> Result<()> {
        self.treasury.execute(SET_RESTORE_TIME_SQL, [time]).map(drop)
    }

    /// Call it for a record of another copy. It proves that copy to have worked at `signing_time`, whatever this
    /// machine's clock or the treasurer has said.
    pub fn raise_restore_day(self, signing_time: i64) -> Result<()> {
        let (hold, day) = (self.load_payment_hold()?, convert_to_local_day(signing_time));
        match hold.restore_day {
            Some(restore_day) if hold.is_active() && restore_day < day => self.store_restore_day(day),
            _ => Ok(()),
        }
    }

    /// Takes the treasurer's word that the lost office has not worked after `day`.
    pub fn confirm_restore_day(self, day: i64, time: i64) -> Result<()> {
        let hold = self.load_payment_hold()?;
        if hold.phase == RestorePhase::Normal {
            return Err(TreasuryError::NotRestored);
        }
        let (first_day, last_day) = (convert_to_local_day(hold.backup_time.unwrap_or(0)), convert_to_local_day(time));
        if !(first_day..=last_day).contains(&day) {
            let [date, backup_date, current_date] = [day, first_day, last_day].map(format_day);
            return Err(TreasuryError::InvalidRestoreDate { date, backup_date, current_date });
        }
        self.store_restore_day(day)
    }

    fn store_restore_day(self, day: i64) -> Result<()> {
        self.treasury.execute("UPDATE status SET restore_day = ?", [day]).map(drop)
    }

    /// Cancels the charger's retirement, unless the treasurer has scheduled it since the restore.
    pub fn cancel_restored_retirement(self, charger: ChargerId) -> Result<()> {
        let sql = "DELETE FROM retirements WHERE charger = ? AND (charger, due_time) IN restored_retirements";
        self.treasury.execute(sql, [charger]).map(drop)
    }

    /// Returns whether this database has ever continued from a state that may lack changes.
    pub fn has_been_held(self) -> Result<bool> {
        self.load_payment_hold().map(|hold| hold.phase != RestorePhase::Normal)
    }

    /// Returns whether the office has ever been unable to notice a rollback. Its mirror may then lack records too.
    pub fn may_be_rolled_back(self) -> Result<bool> {
        self.treasury.query_row("SELECT may_be_rolled_back FROM status", [])
    }

    pub fn store_possible_rollback(self) -> Result<()> {
        self.treasury.execute("UPDATE status SET may_be_rolled_back = 1 WHERE NOT may_be_rolled_back", []).map(drop)
    }

    pub fn load_payment_hold(self) -> Result<PaymentHold> {
        let row: StatusRow = self.treasury.query_row(
            "SELECT held_payment_id, released_payment_id, restore_time, min_restore_time, restore_day, is_stale_copy
             FROM status",
            [],
        )?;
        let phase = match (row.held_payment_id, row.restore_time, row.released_payment_id) {
            (Some(_), ..) => RestorePhase::Held,
            (None, None, _) => RestorePhase::Normal,
            (None, Some(_), None) => RestorePhase::Resumed,
            (None, Some(_), Some(last_payment_id)) => RestorePhase::Released { last_payment_id },
        };
        let plausible_time = row.restore_time.filter(|_| row.restore_time >= row.min_restore_time);
        Ok(PaymentHold {
            phase,
            restore_time: row.restore_time,
            restore_day: row.restore_day.or(plausible_time.map(convert_to_local_day)),
            backup_time: row.min_restore_time,
            is_stale_copy: row.is_stale_copy,
        })
    }

    /// Fails if a returned grant states that the lost office had another price, and none has been entered since.
    fn require_lost_prices(self, time: i64) -> Result<()> {
        let sql =
            "SELECT * FROM payments WHERE id > (SELECT held_payment_id FROM status) AND is_dated AND record IS NOT NULL
                   AND (SELECT held_tariff_id FROM status) = (SELECT max(id) FROM tariffs) ORDER BY time";
        for payment in self.treasury.query_rows::<Payment>(sql, [])? {
            let sql =
                "SELECT amount_wh, stated_value_minor FROM grants WHERE record = ? AND stated_value_minor IS NOT NULL";
            let Some((granted_wh, value_minor)) = self.treasury.find_row(sql, [payment.record])? else { continue };
            let price = Payments::new(self.treasury).get_payment_price(&payment, time)?;
            let expected_wh = compute_energy_wh(value_minor, price);
            if granted_wh != expected_wh {
                return Err(TreasuryError::LostPrice { reference: payment.reference, granted_wh, expected_wh });
            }
        }
        Ok(())
    }

    /// The restore was not after `time`, so a later restore time or day comes from a clock that was ahead.
    fn lower_restore_time(self, time: i64) -> Result<()> {
        let sql = "UPDATE status SET restore_time = min(restore_time, ?1), restore_day = min(restore_day, ?2)
                   WHERE restore_time IS NOT NULL AND ?1 >= coalesce(min_restore_time, refresh_time, 0)";
        self.treasury.execute(sql, [time, convert_to_local_day(time)]).map(drop)
    }

    /// Takes the treasurer's word that every returned grant has its payment, or is to be written off. It releases no
    /// payment. Unless this is a dry run, the caller passes it on to the office. The index must be current.
    pub fn end_hold(self, office: &Office, writes_off_unmatched: bool, time: i64) -> Result<Resumption> {
        let (grants, missing_credit) = (ReturnedGrants::new(self.treasury), MissingCredit::new(self.treasury));
        self.lower_restore_time(time)?;
        LostTransfers::new(self.treasury).require_lost_transfers()?;
        Payments::new(self.treasury).reprice_held_payments(time)?;
        grants.match_all_grants(office, time)?;
        self.require_lost_prices(time)?;
        let written_off_count = missing_credit.count_unmatched_grants()?;
        if written_off_count > 0 && !writes_off_unmatched {
            return Err(TreasuryError::UnmatchedGrants(written_off_count));
        }
        let mut written_off_minor = missing_credit.make_good_missing_credit(time)?;
        for grant in Grants::new(self.treasury).list_unmatched_grants()? {
            written_off_minor += grants.write_off_grant(&grant, time)?;
        }
        let sql = "UPDATE status SET held_payment_id = NULL, restore_time = coalesce(restore_time, ?)
                   WHERE held_payment_id IS NOT NULL";
        self.treasury.execute(sql, [time])?;
        Ok(Resumption {
            restore_date: self.load_payment_hold()?.restore_day.map(format_day),
            held_payment_count: HeldPayments::new(self.treasury).list_payments()?.len() as u32,
            written_off_count,
            written_off_minor,
        })
    }
}
