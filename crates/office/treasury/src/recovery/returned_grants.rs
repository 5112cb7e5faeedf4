//! Finds the payments of grants that have come back after a restore.

use std::collections::HashMap;

use cowbridge_balance::Lot;
use cowbridge_office::Office;
use cowbridge_protocol::{DriverId, RecordNumber};

use crate::accounting::grants::{build_lot, hash_references};
use crate::accounting::payments::Payment;
use crate::recovery::hold::GRANT_RETURN_TIMEOUT_S;
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    Account, Correction, Credits, Grant, Grants, Journal, Members, MissingCredit, Payments, PhoneLinks, RestoreHold,
    Result, Treasury, TreasuryError,
};

/// Stored as the make-good's reason, by which [`WRITE_OFFS_SQL`] finds it.
const WRITE_OFF_REASON: &str = "its payment was never found";
const WRITE_OFFS_SQL: &str = "SELECT * FROM payments INDEXED BY make_goods
    WHERE kind = 'make_good' AND reason = ?1 AND reference = 'RECORD-' || record";

#[derive(Clone, Copy)]
pub struct ReturnedGrants<'a> {
    treasury: &'a Treasury,
}

impl<'a> ReturnedGrants<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Books a grant that no payment covers at the cooperative's cost.
    pub(crate) fn write_off_grant(self, grant: &Grant, time: i64) -> Result<()> {
        let correction = Correction { reference: format!("RECORD-{}", grant.record), reason: WRITE_OFF_REASON.into() };
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        Grants::new(self.treasury).match_grant(
            grant,
            &Payments::new(self.treasury).insert_make_good(&owner, grant.amount_wh, &correction, time)?,
            time,
        )
    }

    pub(crate) fn find_written_off_grant(self, driver: DriverId, amount_wh: i64) -> Result<Option<RecordNumber>> {
        let sql = format!(
            "SELECT record FROM grants WHERE record IN (SELECT record FROM ({WRITE_OFFS_SQL} AND amount_wh = ?2))
             AND +driver = ?3"
        );
        self.treasury.find_row(&sql, (WRITE_OFF_REASON, amount_wh, driver))
    }

    /// Returns the top-ups that are unmatched or written off.
    pub fn list_unpaid_grants(self) -> Result<Vec<Grant>> {
        let sql = format!("SELECT * FROM grants WHERE record IN (SELECT record FROM ({WRITE_OFFS_SQL}))");
        let mut grants = Grants::new(self.treasury).list_unmatched_grants()?;
        grants.append(&mut self.treasury.query_rows(&sql, [WRITE_OFF_REASON])?);
        Ok(grants)
    }

    /// Matches grants that came back before their payments were recorded again, by the hash of the reference.
    pub fn match_returned_grants(self, office: &Office, is_resuming: bool, time: i64) -> Result<()> {
        PhoneLinks::new(self.treasury).link_returned_drivers(office)?;
        let mut grants: HashMap<_, _> =
            self.list_unpaid_grants()?.into_iter().map(|grant| (grant.reference_hash, grant)).collect();
        if grants.is_empty() {
            return Ok(());
        }
        // An uncollected payment goes before a void one with the same reference.
        let sql = "SELECT * FROM payments WHERE record IS NULL AND void_period IS NULL
                   UNION ALL SELECT * FROM payments WHERE record IS NULL AND void_period IS NOT NULL";
        for payment in self.treasury.query_rows::<Payment>(sql, [])? {
            if let Some(grant) = hash_references(office, &payment).iter().find_map(|&hash| grants.remove(&Some(hash)))
                && !PhoneLinks::new(self.treasury).is_member_missing(grant.driver)?
                && !self.may_be_other_payment(&grant, &payment, is_resuming, time)?
                && (payment.is_uncollected()
                    || payment.belongs_to(&Members::new(self.treasury).get_owner(grant.driver)?))
            {
                self.settle_grant(grant, payment, time)?;
            }
        }
        Ok(())
    }

    /// Transactions that share a bank reference are numbered in the order of their import, which a restore can change.
    pub(crate) fn has_shared_reference(self, payment: &Payment) -> Result<bool> {
        let sql = "SELECT instr(?1, '#') OR EXISTS (SELECT 1 FROM bank_transactions WHERE id = ?1 || '#2')";
        self.treasury.query_row(sql, [&payment.match_key])
    }

    /// Until the treasurer resumes, the bank file with another transaction of the same reference may still be missing.
    /// After an early `resume` it may be too, so a grant moves no payment while lost grants count as on their way back,
    /// and never one with another energy.
    pub(crate) fn may_be_other_payment(
        self,
        grant: &Grant,
        payment: &Payment,
        is_resuming: bool,
        time: i64,
    ) -> Result<bool> {
        let is_same_energy = payment.amount_wh == grant.amount_wh;
        let is_same_member = payment.belongs_to(&Members::new(self.treasury).get_owner(grant.driver)?);
        if is_same_energy && is_same_member {
            return Ok(false);
        }
        let hold = RestoreHold::new(self.treasury).load_payment_hold()?;
        let is_recent = hold.restore_time > Some(time - GRANT_RETURN_TIMEOUT_S);
        let awaits_files = hold.is_active() || !is_same_member && (is_recent || !is_same_energy);
        Ok(payment.is_dated && !is_resuming && awaits_files || self.has_shared_reference(payment)?)
    }

    /// Records the treasurer's finding that the grant `record` has credited the payment that now has `reference`.
    /// If that payment has been collected again or reversed, the member owes the grant.
    pub fn assign_grant(self, record: RecordNumber, reference: &str, time: i64) -> Result<Grant> {
        let payment = Payments::new(self.treasury).list_payments(reference)?.pop();
        if record == MISSING_RECORD {
            let payment = payment.filter(Payment::is_uncollected);
            return MissingCredit::new(self.treasury)
                .match_written_off_credit(&payment.ok_or(TreasuryError::NotVoidable(reference.into()))?, time);
        }
        let grant = self.list_unpaid_grants()?.into_iter().find(|grant| grant.record == record);
        let grant = grant.ok_or(TreasuryError::UnknownGrant(record))?;
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        match payment.filter(|payment| payment.belongs_to(&owner) && payment.record != Some(record)) {
            Some(payment) => self.settle_grant(grant, payment, time).map(|()| grant),
            None => Err(TreasuryError::NoMemberPayment { member: owner.format_key(), reference: reference.into() }),
        }
    }

    fn settle_grant(self, grant: Grant, mut payment: Payment, time: i64) -> Result<()> {
        let grant = if grant.unmatched_minor.is_some() { grant } else { self.cancel_write_off(grant, time)? };
        if !payment.is_uncollected() {
            return Grants::new(self.treasury).charge_surplus_grant(&grant, time);
        }
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        if let Some(member_id) = owner.member_id.as_ref().filter(|_| !payment.belongs_to(&owner)) {
            payment = self.move_payment(payment, member_id, time)?;
        }
        Grants::new(self.treasury).match_grant(&grant, &payment, time)
    }

    /// Repeats the lost decision of a clerk, which the grant proves. It runs in every transaction, so it never refuses.
    fn move_payment(self, payment: Payment, member_id: &str, time: i64) -> Result<Payment> {
        let repaid_minor = payment.compute_repaid_minor();
        let entry = Journal::new(self.treasury).begin_entry("payment moved", time).with_reference(&payment.reference);
        let debt_entry = entry.clone().with_party(&payment.format_owner());
        Payments::new(self.treasury).add_chargeback_debt(
            &payment,
            (&debt_entry, Account::UncollectedCredit),
            repaid_minor,
            time,
        )?;
        let entry = entry.with_party(member_id).with_energy(payment.amount_wh);
        entry.post(Account::UncollectedCredit, Account::UncollectedCredit, payment.value_minor)?;
        let sql = "DELETE FROM payer_accounts WHERE (iban, member_id) IN
                   (SELECT iban, member_id FROM bank_transactions WHERE payment_key = ?)";
        self.treasury.execute(sql, [&payment.match_key])?;
        self.treasury.execute(
            "UPDATE bank_transactions SET member_id = ? WHERE payment_key = ?",
            (member_id, &payment.match_key),
        )?;
        // The statements of a closed period list the row, so it is voided and replaced.
        let sql = "UPDATE payments SET void_kind = 'void', void_period = (SELECT period FROM open_period)
                   WHERE id = ? AND period NOT IN open_period";
        if self.treasury.execute(sql, [payment.id])? > 0 {
            let value_minor = payment.value_minor + repaid_minor;
            let moved = Payment { member_id: Some(member_id.into()), driver: None, value_minor, ..payment };
            return Payments::new(self.treasury).insert_payment(moved, Account::UncollectedCredit, time);
        }
        let sql =
            "UPDATE payments SET member_id = ?, driver = NULL, value_minor = value_minor + ? WHERE id = ? RETURNING *";
        self.treasury.query_row(sql, (member_id, repaid_minor, payment.id))
    }

    /// Voids the grant's make-good, and returns it as an unmatched grant.
    fn cancel_write_off(self, grant: Grant, time: i64) -> Result<Grant> {
        let make_good: Payment =
            self.treasury.query_row(&format!("{WRITE_OFFS_SQL} AND record = ?2"), (WRITE_OFF_REASON, grant.record))?;
        let sql =
            "UPDATE payments SET record = NULL, void_kind = 'void', void_period = (SELECT period FROM open_period)
                   WHERE id = ?";
        self.treasury.execute(sql, [make_good.id])?;
        let lots = (build_lot(&grant, &make_good), Lot::new(grant.amount_wh, make_good.value_minor, false));
        let gain_minor = Credits::new(self.treasury)
            .change_credit(grant.driver, time, |credit| credit.lots.revalue(lots.0, lots.1))?;
        let entry = Journal::new(self.treasury).begin_entry("make-good reversed", time).with_driver(grant.driver)?;
        let entry = entry.with_reference(&make_good.reference);
        entry.post(Account::Losses, Account::PrepaidCredit, gain_minor)?;
        entry.post(Account::UnmatchedGrants, Account::MakeGoods, make_good.value_minor)?;
        Grants::new(self.treasury).mark_unmatched(grant, make_good.value_minor)
    }
}
