//! Lists the uncollected payments that wait after a restore, and books the treasurer's decisions about them.

use std::collections::hash_map::{Entry, HashMap};

use cowbridge_office::Office;
use cowbridge_protocol::{DriverId, RecordNumber};
use rusqlite::Params;
use serde::{Deserialize, Serialize};

use crate::accounting::payments::{Payment, PaymentKind, localize_date};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::recovery::phase::{PaymentFacts, PaymentOrigin, classify_payment};
use crate::{
    DAY_S, Grant, Grants, HoldReason, LostDecisions, LostTransfers, Members, MissingCredit, Payments, Positions,
    RestoreHold, RestorePhase, Result, ReturnedGrants, Treasury, TreasuryError,
};

/// Selects [`UncollectedRow`]s from `candidates`, which are rows of `uncollected_payments`.
const FACTS_SQL: &str = "
    SELECT id, reference, coalesce(member_id, '#' || driver) AS member, owner, time, is_dated, amount_minor, amount_wh,
           coalesce((SELECT NOT max(bank_reports.is_dated) FROM bank_transactions AS entry
                     JOIN bank_reports ON transaction_id = entry.id WHERE payment_key = match_key), 0) AS is_date_estimated,
           id IN restored_payments AS is_in_backup, id IN released_payments AS is_released,
           EXISTS (SELECT 1 FROM lost_transfers WHERE holder = member_id AND kind = 'refund') AS has_lost_transfer,
           (SELECT record FROM reference_hashes CROSS JOIN grants ON reference_hash = hash
            WHERE payment = id AND (unmatched_minor IS NOT NULL OR is_written_off)) AS conflicting_record,
           EXISTS (SELECT 1 FROM unpaid_grants WHERE driver = owner)
               OR EXISTS (SELECT 1 FROM missing_credit WHERE driver = owner) AS has_unpaid_credit,
           iif(owner IN (SELECT driver FROM phones) AND member_id NOT NULL, member_id IN closed_members,
               EXISTS (SELECT 1 FROM balances WHERE driver = owner AND is_closed)) AS is_account_closed,
           EXISTS (SELECT 1 FROM receivables WHERE receivables.member = member_id AND receivables.amount_minor > 0) AS has_debt
    FROM (SELECT *, coalesce((SELECT driver FROM members WHERE member_id = candidates.member_id), driver) AS owner
          FROM candidates)
    ORDER BY id";

#[derive(Deserialize)]
struct UncollectedRow {
    id: i64,
    reference: String,
    member: String,
    owner: Option<DriverId>,
    time: i64,
    is_dated: bool,
    /// Whether no bank file or list has stated its booking date.
    is_date_estimated: bool,
    amount_minor: i64,
    amount_wh: i64,
    is_in_backup: bool,
    is_released: bool,
    has_lost_transfer: bool,
    conflicting_record: Option<RecordNumber>,
    has_unpaid_credit: bool,
    is_account_closed: bool,
    has_debt: bool,
}

impl UncollectedRow {
    fn get_origin(&self) -> PaymentOrigin {
        match (self.is_in_backup, self.is_dated && !self.is_date_estimated) {
            (true, _) => PaymentOrigin::Backup,
            (false, true) => PaymentOrigin::Dated { day: self.time.div_euclid(DAY_S) },
            (false, false) => PaymentOrigin::Undated,
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct HeldPayment {
    pub member: String,
    pub reference: String,
    pub time: i64,
    pub amount_minor: i64,
    pub amount_wh: i64,
    pub reason: HoldReason,
    /// The likeliest grant without a payment that may have credited it.
    pub record: Option<RecordNumber>,
    /// Whether `record` has its member and amount, and is suggested for no other payment.
    pub is_suggested: bool,
}

/// The result of a decision about many payments.
#[derive(Debug, Deserialize, Serialize)]
pub struct BulkDecision {
    pub payment_count: usize,
    pub amount_minor: i64,
    /// Payments that go on waiting.
    pub held_payment_count: usize,
}

/// One driver's credit that no payment covers.
#[derive(Clone)]
struct UnpaidCredit {
    /// Unmatched ones come first.
    grants: Vec<Grant>,
    unmatched_missing_wh: i64,
    written_off_missing_wh: i64,
}

impl UnpaidCredit {
    fn find_unmatched_record(&self) -> Option<RecordNumber> {
        let grant = self.grants.first().filter(|grant| grant.unmatched_minor.is_some());
        grant.map(|grant| grant.record).or((self.unmatched_missing_wh > 0).then_some(MISSING_RECORD))
    }

    fn find_written_off_record(&self, payment: &Payment) -> Option<RecordNumber> {
        let grant = self.grants.iter().find(|grant| grant.unmatched_minor.is_none() && grant.has_amount_of(payment));
        grant.map(|grant| grant.record).or((self.written_off_missing_wh >= payment.amount_wh).then_some(MISSING_RECORD))
    }

    /// Removes credit with the amount of `payment`, and returns its record.
    fn take_suggestion(&mut self, payment: &Payment) -> Option<RecordNumber> {
        if let Some(index) = self.grants.iter().position(|grant| grant.has_amount_of(payment)) {
            return Some(self.grants.remove(index).record);
        }
        let totals_wh = [&mut self.unmatched_missing_wh, &mut self.written_off_missing_wh];
        *totals_wh.into_iter().find(|total_wh| **total_wh >= payment.amount_wh)? -= payment.amount_wh;
        Some(MISSING_RECORD)
    }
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
        Ok(self.classify_payments("", [])?.into_iter().map(|(_, payment)| payment).collect())
    }

    /// Returns the driver's uncollected payments that are not held.
    pub fn list_collectable(self, driver: DriverId) -> Result<Vec<Payment>> {
        let condition = "WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1)
                         UNION ALL SELECT * FROM uncollected_payments WHERE driver = ?1";
        self.remove_held_payments(Grants::new(self.treasury).list_uncollected_payments(driver)?, condition, [driver])
    }

    /// Returns the member's uncollected payments that are not held, oldest first.
    pub(crate) fn list_collectable_of_member(self, member_id: &str) -> Result<Vec<Payment>> {
        let sql = "SELECT * FROM uncollected_payments WHERE member_id = ? ORDER BY time, id";
        self.remove_held_payments(self.treasury.query_rows(sql, [member_id])?, "WHERE member_id = ?", [member_id])
    }

    /// `condition` selects `payments`.
    fn remove_held_payments(
        self,
        mut payments: Vec<Payment>,
        condition: &str,
        parameters: impl Clone + Params,
    ) -> Result<Vec<Payment>> {
        if !payments.is_empty() {
            let held_ids = Vec::from_iter(self.classify_payments(condition, parameters)?.iter().map(|(row, _)| row.id));
            payments.retain(|payment| held_ids.binary_search(&payment.id).is_err());
        }
        Ok(payments)
    }

    /// Returns the held ones among the uncollected payments that `condition` selects, by ascending ID.
    fn classify_payments(
        self,
        condition: &str,
        parameters: impl Clone + Params,
    ) -> Result<Vec<(UncollectedRow, HeldPayment)>> {
        let (hold, mut held_payments) = (RestoreHold::new(self.treasury).load_payment_hold()?, Vec::new());
        let sql = "SELECT EXISTS (SELECT 1 FROM lost_transfers) OR EXISTS (SELECT 1 FROM unpaid_grants)";
        if hold.phase == RestorePhase::Normal && !self.treasury.query_row::<bool>(sql, [])? {
            return Ok(held_payments);
        }
        // Each driver's unpaid credit, and the part of it that has not been suggested yet.
        let mut credits = HashMap::<DriverId, [UnpaidCredit; 2]>::new();
        let sql = format!("WITH candidates AS (SELECT * FROM uncollected_payments {condition}) {FACTS_SQL}");
        for row in self.treasury.query_rows::<UncollectedRow>(&sql, parameters)? {
            let (mut unmatched_record, mut written_off_record, mut suggestion_source) = (None, None, None);
            if let Some(driver) = row.owner.filter(|_| row.has_unpaid_credit) {
                let [credit, unsuggested] = match credits.entry(driver) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        let credit = self.load_unpaid_credit(driver)?;
                        entry.insert([credit.clone(), credit])
                    }
                };
                let payment = Payments::new(self.treasury).get_payment(row.id)?;
                unmatched_record = credit.find_unmatched_record();
                written_off_record = credit.find_written_off_record(&payment);
                suggestion_source = Some((unsuggested, payment));
            }
            let facts = PaymentFacts {
                id: row.id,
                origin: row.get_origin(),
                is_released: row.is_released,
                has_lost_refund: row.has_lost_transfer
                    && LostTransfers::new(self.treasury).has_unexplained_refund(&row.member)?,
                has_conflicting_grant: row.conflicting_record.is_some(),
                has_unmatched_credit: unmatched_record.is_some(),
                fits_written_off_credit: written_off_record.is_some(),
                is_account_closed: row.is_account_closed,
            };
            let Some(reason) = classify_payment(hold.phase, hold.restore_day, &facts) else { continue };
            let suggestion = suggestion_source.and_then(|(credit, payment)| credit.take_suggestion(&payment));
            let payment = HeldPayment {
                member: row.member.clone(),
                reference: row.reference.clone(),
                time: if row.is_dated { localize_date(row.time) } else { row.time },
                amount_minor: row.amount_minor,
                amount_wh: row.amount_wh,
                reason,
                record: suggestion.or(row.conflicting_record).or(unmatched_record).or(written_off_record),
                is_suggested: suggestion.is_some(),
            };
            held_payments.push((row, payment));
        }
        Ok(held_payments)
    }

    fn load_unpaid_credit(self, driver: DriverId) -> Result<UnpaidCredit> {
        let sql = "SELECT * FROM unpaid_grants WHERE driver = ? ORDER BY is_written_off, record";
        Ok(UnpaidCredit {
            grants: self.treasury.query_rows(sql, [driver])?,
            unmatched_missing_wh: MissingCredit::new(self.treasury).sum_unmatched_missing_wh(driver)?,
            written_off_missing_wh: MissingCredit::new(self.treasury).sum_written_off_missing_wh(driver)?,
        })
    }

    /// Returns whether the treasurer has released the payment by its reference.
    pub(crate) fn is_released(self, payment: &Payment) -> Result<bool> {
        self.treasury.query_row("SELECT ? IN released_payments", [payment.id])
    }

    /// Records the treasurer's finding that the lost office has neither credited nor cancelled a held payment.
    pub fn release_payment(self, reference: &str, time: i64) -> Result<()> {
        let id = Payments::new(self.treasury).list_payments(reference)?.pop().map(|payment| payment.id);
        let held_payment = self.classify_payments("WHERE id = ?", [id])?.pop();
        let (row, _) = held_payment.ok_or_else(|| TreasuryError::NotHeld(reference.into()))?;
        self.treasury.execute("INSERT INTO released_payments VALUES (?)", [row.id])?;
        self.repay_debt(&row, time)
    }

    /// Like [`Self::release_payment`], for every payment that waits for no other reason than [`HoldReason::Restore`].
    /// A grant that returns before a payment is collected still holds it again.
    pub fn release_all_payments(self, time: i64) -> Result<BulkDecision> {
        match RestoreHold::new(self.treasury).load_payment_hold()?.phase {
            RestorePhase::Normal => return Err(TreasuryError::NotRestored),
            RestorePhase::Held => return Err(TreasuryError::Held("the office is on hold".into())),
            RestorePhase::Resumed | RestorePhase::Released { .. } => {}
        }
        LostDecisions::new(self.treasury).require_confirmed_decisions()?;
        let (released, held): (Vec<_>, Vec<_>) =
            self.classify_payments("", [])?.into_iter().partition(|(_, payment)| payment.reason == HoldReason::Restore);
        released.iter().try_for_each(|(row, _)| self.repay_debt(row, time))?;
        self.treasury
            .execute("UPDATE status SET released_payment_id = (SELECT coalesce(max(id), 0) FROM payments)", [])?;
        Ok(BulkDecision {
            payment_count: released.len(),
            amount_minor: released.iter().map(|(row, _)| row.amount_minor).sum(),
            held_payment_count: held.len(),
        })
    }

    /// Lets a released bank payment repay the debt that was booked after its second import, as it would have before.
    fn repay_debt(self, row: &UncollectedRow, time: i64) -> Result<()> {
        if !row.has_debt || row.is_in_backup {
            return Ok(());
        }
        let (payments, owner) = (Payments::new(self.treasury), Members::new(self.treasury).get_member(&row.member)?);
        let payment = payments.get_payment(row.id)?;
        let debt_minor = Positions::new(self.treasury).compute_receivable_minor(&owner, time)?;
        if payment.kind != PaymentKind::Bank || debt_minor <= 0 {
            return Ok(());
        }
        let value_minor = (payment.value_minor - debt_minor).max(0);
        payments.reprice_payment(&payments.set_value(payment, value_minor, time)?, time)
    }

    /// Records the treasurer's finding that each held payment with a suggested grant has been credited by it.
    pub fn match_suggested_grants(self, office: &Office, time: i64) -> Result<BulkDecision> {
        let mut payments = self.list_payments()?;
        payments.retain(|payment| payment.is_suggested);
        for HeldPayment { record, reference, .. } in &payments {
            let record = record.expect("a suggestion has a record");
            ReturnedGrants::new(self.treasury).assign_grant(office, record, reference, None, time)?;
        }
        Ok(BulkDecision {
            payment_count: payments.len(),
            amount_minor: payments.iter().map(|payment| payment.amount_minor).sum(),
            held_payment_count: self.list_payments()?.len(),
        })
    }
}
