//! Disputed sessions. A final session never changes, so a justified complaint ends in a make-good.

use std::collections::BTreeMap;

use cowbridge_office::LimitedAdvances;
use cowbridge_protocol::{ChargerId, DriverId};
use serde::{Deserialize, Serialize};

use crate::accounting::money::scale_rounded;
use crate::accounting::payments::{Payment, PaymentKind};
use crate::{Account, ChargerIndex, Members, Paged, Payments, Result, Reversals, SessionRow, Statements, Treasury};

/// What a receipt shows.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SessionKey {
    pub charger: String,
    pub sequence: u32,
}

impl SessionKey {
    /// Returns the key with the Unicode form that the charger's name has in the roster.
    pub fn resolve_name(&self, treasury: &Treasury) -> Result<Self> {
        let found = ChargerIndex::new(treasury).find_charger(&self.charger)?;
        Ok(Self { charger: found.map_or_else(|| self.charger.clone(), |(_, name)| name), sequence: self.sequence })
    }
}

impl std::fmt::Display for SessionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}, entry {}", self.charger, self.sequence)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DisputeError {
    #[error("the office knows of no session {0}")]
    UnknownSession(SessionKey),
    #[error("the end of {0} is not final, so its cost can still change; give credit back once it is final")]
    NotFinal(SessionKey),
    #[error("{0} already has a dispute")]
    AlreadyDisputed(SessionKey),
    #[error("{0} has no open dispute")]
    NotOpen(SessionKey),
    #[error(
        "made_good_wh={made_good_wh} exceeds the spent_wh={spent_wh} that the member is billed and has not got back"
    )]
    ExcessiveMakeGood { made_good_wh: u32, spent_wh: i64 },
    #[error("member={member} owes overdraft_wh={overdraft_wh}; deliver the make-good, which repays that first")]
    Overdrawn { member: String, overdraft_wh: i64 },
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Dispute {
    pub charger: String,
    pub sequence: u32,
    pub driver: DriverId,
    pub member: String,
    pub name: Option<String>,
    pub time: i64,
    pub complaint: String,
    /// `None` while it is open.
    pub resolution: Option<String>,
    pub made_good_wh: u32,
    /// Whether its make-good has been voided since. It can then be decided again.
    #[serde(default)]
    pub is_voided: bool,
}

/// What a driver's disputes have returned of advances that are forgiven too.
pub struct DisputedForgiveness {
    pub(crate) driver: DriverId,
    pub(crate) energy_wh: i64,
    /// All that write-offs and grants forgive the driver.
    pub(crate) forgiven_wh: i64,
    /// That of the first disputed advance.
    pub(crate) tariff: u32,
}

struct BilledSession {
    driver: DriverId,
    charger: ChargerId,
    sequence: u32,
    billed_wh: i64,
}

const DISPUTES_SQL: &str = "SELECT *, coalesce(member_id, '#' || driver) AS member,
    EXISTS (SELECT 1 FROM payments WHERE id = payment AND void_kind = 'void') AS is_voided
    FROM disputes LEFT JOIN members USING (driver)";

fn format_reference(key: &SessionKey) -> String {
    format!("dispute {key}")
}

#[derive(Clone, Copy)]
pub struct Disputes<'a> {
    treasury: &'a Treasury,
}

impl<'a> Disputes<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    fn query_disputes(self, clauses: &str, parameters: impl Clone + rusqlite::Params) -> Result<Vec<Dispute>> {
        self.treasury.query_rows(&format!("{DISPUTES_SQL} {clauses}"), parameters)
    }

    fn list_disputes_at(self, key: &SessionKey) -> Result<Vec<Dispute>> {
        self.query_disputes("WHERE charger = ? AND sequence = ? ORDER BY time", (&key.charger, key.sequence))
    }

    fn find_session(self, key: &SessionKey) -> Result<Option<SessionRow>> {
        Statements::new(self.treasury).find_session(&key.charger, key.sequence)
    }

    /// Once a session is final, only the dispute of its driver is about it.
    pub fn find_dispute(self, key: &SessionKey) -> Result<Option<Dispute>> {
        let (disputes, session) = (self.list_disputes_at(key)?, self.find_session(key)?);
        Ok(disputes.into_iter().find(|dispute| session.as_ref().is_none_or(|session| session.driver == dispute.driver)))
    }

    pub(crate) fn list_disputes_of(self, driver: Option<DriverId>) -> Result<Vec<Dispute>> {
        self.query_disputes("WHERE driver = ? ORDER BY time DESC", [driver])
    }

    /// Returns open disputes first, then the newest.
    pub fn list_disputes(self, page_index: u32) -> Result<Paged<Dispute>> {
        let sql = format!("{DISPUTES_SQL} ORDER BY resolution IS NOT NULL AND NOT is_voided, time DESC");
        self.treasury.query_page(&sql, [], page_index)
    }

    pub(crate) fn count_open_disputes(self) -> Result<usize> {
        self.treasury
            .query_row(&format!("SELECT count(*) FROM ({DISPUTES_SQL}) WHERE resolution IS NULL OR is_voided"), [])
    }

    pub(crate) fn has_make_good(self, payment: &Payment) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM disputes WHERE payment = ?)", [payment.id])
    }

    /// Returns the energy and the cost that `driver` is billed for the session. A stopped charger's log may never get
    /// the close, so nothing waits for it; if it does come, what it returns counts as compensated.
    fn get_bill(self, key: &SessionKey, driver: DriverId) -> Result<(i64, i64)> {
        let is_stopped =
            self.treasury.query_row("SELECT standing != 'good' FROM chargers WHERE name = ?", [&key.charger])?;
        match self.find_session(key)? {
            Some(session) if session.driver != driver => Ok((0, 0)),
            Some(session) if is_stopped || session.duration_minutes.is_some() => {
                Ok((session.spent_wh, session.cost_minor))
            }
            None if is_stopped => Ok((0, 0)),
            _ => Err(DisputeError::NotFinal(key.clone()).into()),
        }
    }

    /// Gives the member `made_good_wh`, which is 0 for a rejected complaint. Returns its share of the session's cost in
    /// minor units. A member whose account is closed is refunded instead, as far as they have paid for that energy.
    ///
    /// `assess_forgiveness` returns the forgiven part of a driver's debt at the session's charger, and their advances
    /// under revoked keys.
    pub fn resolve_dispute(
        self,
        key: &SessionKey,
        made_good_wh: u32,
        resolution: &str,
        assess_forgiveness: impl FnOnce(DriverId) -> Result<(i64, LimitedAdvances)>,
        time: i64,
    ) -> Result<i64> {
        let mut disputes = self.list_disputes_at(key)?.into_iter();
        let dispute = disputes.rfind(|dispute| dispute.resolution.is_none() || dispute.is_voided);
        let driver = dispute.ok_or_else(|| DisputeError::NotOpen(key.clone()))?.driver;
        self.treasury.write_atomically(|| {
            let (payment, billed_wh) = (made_good_wh > 0)
                .then(|| self.make_good(key, driver, made_good_wh, resolution, assess_forgiveness(driver)?, time))
                .transpose()?
                .unzip();
            let payment_id = payment.as_ref().map(|payment| payment.id);
            self.treasury.execute(
                "UPDATE disputes SET (resolution, made_good_wh, payment, billed_wh) = (?, ?, ?, ?)
                 WHERE charger = ? AND sequence = ? AND driver = ?",
                (resolution, made_good_wh, payment_id, billed_wh, &key.charger, key.sequence, driver),
            )?;
            let Some(payment) = payment else { return Ok(0) };
            if Members::new(self.treasury).get_owner(driver)?.is_closed {
                Reversals::new(self.treasury, time).refund_payment(&payment.reference)?;
            }
            Ok(payment.value_minor)
        })
    }

    /// Returns the part of `debt_wh` that `session` has borrowed. A debt is that of the driver's last sessions among the
    /// first `log_length` entries of its charger.
    fn compute_advanced_wh(self, session: &BilledSession, log_length: u32, debt_wh: i64) -> Result<i64> {
        let sql = "SELECT coalesce(sum(paid_wh - coalesce(returned_wh, 0)), 0) FROM sessions
                   WHERE charger = ? AND sequence > ? AND sequence < ? AND driver = ?";
        let later_wh: i64 =
            self.treasury.query_row(sql, (session.charger, session.sequence, log_length, session.driver))?;
        Ok(if session.sequence < log_length { (debt_wh - later_wh).clamp(0, session.billed_wh) } else { 0 })
    }

    /// Returns the part of `advances` that `session` has borrowed.
    fn sum_limited_wh(self, session: &BilledSession, advances: &LimitedAdvances) -> Result<i64> {
        let amounts_wh = advances.amounts_wh.iter().filter(|&&(charger, ..)| charger == session.charger);
        let parts_wh =
            amounts_wh.map(|&(_, log_length, amount_wh)| self.compute_advanced_wh(session, log_length, amount_wh));
        Ok(parts_wh.sum::<Result<i64>>()?.min(session.billed_wh))
    }

    /// Returns the part of `advances` that neither forgiveness nor a dispute has given back.
    fn compute_returnable_wh(self, driver: DriverId, advances: &LimitedAdvances) -> Result<i64> {
        let sql = "SELECT charger, sequence, billed_wh, made_good_wh FROM granted_disputes WHERE driver = ?";
        let mut returnable_wh = advances.unforgiven_wh;
        for (charger, sequence, billed_wh, made_good_wh) in
            self.treasury.query_rows::<(_, _, i64, i64)>(sql, [driver])?
        {
            let limited_wh = self.sum_limited_wh(&BilledSession { driver, charger, sequence, billed_wh }, advances)?;
            returnable_wh -= (made_good_wh - (billed_wh - limited_wh)).max(0);
        }
        Ok(returnable_wh.max(0))
    }

    /// Returns the part of each driver's granted disputes that [`Self::make_good`] would now refuse.
    /// `assess_forgiveness` is that of [`Self::resolve_dispute`], for a charger.
    pub fn list_disputed_forgiveness(
        self,
        mut assess_forgiveness: impl FnMut(DriverId, ChargerId) -> Result<(i64, LimitedAdvances)>,
    ) -> Result<Vec<DisputedForgiveness>> {
        let sql = "SELECT * FROM (
                       SELECT granted.driver, charger, sequence, billed_wh, made_good_wh, standing != 'good', tariff,
                              forgiven_wh + (SELECT coalesce(sum(amount_wh), 0) FROM grants
                                             WHERE driver = granted.driver AND kind = 'forgiveness') AS total_wh
                       FROM granted_disputes AS granted CROSS JOIN chargers USING (charger)
                       CROSS JOIN sessions USING (charger, sequence) CROSS JOIN balances ON balances.driver = granted.driver
                       ORDER BY start_time, charger, sequence)
                   WHERE total_wh > 0";
        // Per driver: what was returned of debts at stopped chargers, and what is left of the part that the member bears.
        let mut sums = BTreeMap::<DriverId, (DisputedForgiveness, i64)>::new();
        for (driver, charger, sequence, billed_wh, made_good_wh, is_stopped, tariff, forgiven_wh) in
            self.treasury.query_rows::<(_, _, _, i64, i64, bool, _, _)>(sql, [])?
        {
            let (debt_wh, advances) = assess_forgiveness(driver, charger)?;
            let session = BilledSession { driver, charger, sequence, billed_wh };
            // Which active charger gets a write-off is arbitrary, so only the driver's total counts there.
            let advanced_wh = self.compute_advanced_wh(&session, u32::MAX, if is_stopped { debt_wh } else { 0 })?;
            let overlap_wh = (made_good_wh - (billed_wh - advanced_wh)).max(0);
            let own_wh = billed_wh - self.sum_limited_wh(&session, &advances)?;
            let limited_wh = (made_good_wh - overlap_wh - own_wh).max(0);
            if overlap_wh + limited_wh > 0 {
                let first = DisputedForgiveness { driver, energy_wh: 0, forgiven_wh, tariff };
                let (disputed, returnable_wh) = sums.entry(driver).or_insert((first, advances.unforgiven_wh));
                disputed.energy_wh += overlap_wh;
                *returnable_wh -= limited_wh;
            }
        }
        let add_excess = |(disputed, returnable_wh): (DisputedForgiveness, i64)| DisputedForgiveness {
            energy_wh: disputed.energy_wh - returnable_wh.min(0),
            ..disputed
        };
        Ok(sums.into_values().map(add_excess).collect())
    }

    /// Returns the make-good, and the energy that the session is billed with.
    fn make_good(
        self,
        key: &SessionKey,
        driver: DriverId,
        made_good_wh: u32,
        reason: &str,
        (forgiven_wh, advances): (i64, LimitedAdvances),
        time: i64,
    ) -> Result<(Payment, i64)> {
        let ((billed_wh, cost_minor), amount_wh) = (self.get_bill(key, driver)?, i64::from(made_good_wh));
        let charger = self.treasury.query_row("SELECT charger FROM chargers WHERE name = ?", [&key.charger])?;
        let session = BilledSession { driver, charger, sequence: key.sequence, billed_wh };
        let forgiven_wh = self
            .compute_advanced_wh(&session, u32::MAX, forgiven_wh)?
            .max(self.sum_limited_wh(&session, &advances)? - self.compute_returnable_wh(driver, &advances)?);
        let spent_wh = (billed_wh - forgiven_wh).max(0);
        if amount_wh > spent_wh {
            return Err(DisputeError::ExcessiveMakeGood { made_good_wh, spent_wh }.into());
        }
        let (payments, mut reference) = (Payments::new(self.treasury), format_reference(key));
        if payments.list_payments(&reference)?.pop().is_some_and(|other| other.void_kind.is_none()) {
            reference += &format!(", driver {driver}");
        }
        let payment = Payment {
            value_minor: scale_rounded(cost_minor, amount_wh, billed_wh),
            amount_wh,
            reason: Some(reason.into()),
            ..Payment::new(PaymentKind::MakeGood, &reference, &Members::new(self.treasury).get_owner(driver)?, time)
        };
        Ok((payments.insert_payment(payment, Account::MakeGoods, time)?, billed_wh))
    }

    /// Closes the dispute of another driver, whose receipt has the same number on a branch that is not the final one.
    pub fn insert_dispute(self, key: &SessionKey, driver: DriverId, complaint: &str, time: i64) -> Result<()> {
        if self.find_dispute(key)?.is_some() {
            return Err(DisputeError::AlreadyDisputed(key.clone()).into());
        }
        let sql = "UPDATE disputes SET resolution = ? WHERE charger = ? AND sequence = ? AND resolution IS NULL";
        let resolution = "This receipt is not billed: another session has become final under its number.";
        self.treasury.execute(sql, (resolution, &key.charger, key.sequence))?;
        let row = (&key.charger, key.sequence, driver, time, complaint);
        self.treasury.execute("INSERT INTO disputes VALUES (?, ?, ?, ?, ?, NULL, 0, NULL, NULL)", row).map(drop)
    }

    /// Converts the disputes of schema version 3, which found their make-goods by reference.
    pub(crate) fn link_make_goods(self) -> Result<()> {
        for Dispute { charger, sequence, made_good_wh, .. } in self.query_disputes("WHERE made_good_wh > 0", [])? {
            let key = SessionKey { charger, sequence };
            let payment = Payments::new(self.treasury).list_payments(&format_reference(&key))?.pop();
            let billed_wh = self.find_session(&key)?.map_or(0, |session| session.spent_wh).max(made_good_wh.into());
            let sql = "UPDATE disputes SET payment = ?, billed_wh = ? WHERE charger = ? AND sequence = ?";
            self.treasury.execute(sql, (payment.map(|payment| payment.id), billed_wh, &key.charger, sequence))?;
        }
        Ok(())
    }
}
