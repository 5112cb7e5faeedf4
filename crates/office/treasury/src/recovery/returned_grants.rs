//! Finds the payments of grants that have come back after a restore.

use std::collections::HashMap;

use cowbridge_office::Office;
use cowbridge_protocol::{DriverId, RecordNumber};

use crate::accounting::grants::hash_references;
use crate::accounting::payments::{Payment, PaymentKind};
use crate::recovery::hold::GRANT_RETURN_TIMEOUT_S;
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    Account, Correction, Grant, Grants, HeldPayments, Journal, LostRepayments, Members, MissingCredit, Payments,
    PhoneLinks, RestoreHold, Result, Treasury, TreasuryError,
};

/// Stored as the make-good's reason, by which [`WRITE_OFFS_SQL`] finds it.
const WRITE_OFF_REASON: &str = "its payment was never found";
const WRITE_OFFS_SQL: &str = "SELECT * FROM payments INDEXED BY make_goods
    WHERE kind = 'make_good' AND reason = ?1 AND reference = 'RECORD-' || record";

/// The greatest number in a reference such as `ID~2` that a returned grant is compared with.
const MAX_ASSIGNMENT_NUMBER: u32 = 9;

fn has_reference(office: &Office, grant: &Grant, payment: &Payment) -> bool {
    grant.reference_hash.is_some_and(|hash| hash_references(office, payment).contains(&hash))
}

/// A transaction that is assigned again after its collection gets the references `ID~2`, `ID~3` and so on. The restored
/// office may know of fewer or more such collections than the lost one.
fn has_renumbered_reference(office: &Office, grant: &Grant, payment: &Payment) -> bool {
    let parts = payment.match_key.rsplit_once('~').filter(|(_, number)| number.parse::<u32>().is_ok());
    let id = parts.map_or(&*payment.match_key, |(id, _)| id);
    let mut references = (2..=MAX_ASSIGNMENT_NUMBER).map(|number| format!("{id}~{number}")).chain([id.into()]);
    payment.kind == PaymentKind::Bank
        && references.any(|text| Some(i64::from_le_bytes(office.hash_reference(&text))) == grant.reference_hash)
}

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
        let mut grants = Vec::new();
        for grant in self.list_unpaid_grants()? {
            if !PhoneLinks::new(self.treasury).is_member_missing(grant.driver)?
                && !self.match_own_payment(office, grant, is_resuming, time)?
            {
                grants.push(grant);
            }
        }
        self.match_other_payments(office, grants, is_resuming, time)?;
        LostRepayments::new(self.treasury).correct_repayments(office, time)
    }

    /// Returns the payments of the grant's member that have no grant, void ones included.
    fn list_own_payments(self, grant: &Grant) -> Result<Vec<Payment>> {
        let sql = "SELECT * FROM payments WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1) AND +record IS NULL
                   UNION ALL SELECT * FROM payments WHERE driver = ?1 AND +record IS NULL";
        self.treasury.query_rows(sql, [grant.driver])
    }

    /// Returns whether a valid payment of the grant's member has settled it.
    fn match_own_payment(self, office: &Office, grant: Grant, is_resuming: bool, time: i64) -> Result<bool> {
        let mut payments = self.list_own_payments(&grant)?;
        payments.retain(|payment| payment.void_kind.is_none());
        let index = (payments.iter().position(|payment| has_reference(office, &grant, payment)))
            .or_else(|| payments.iter().position(|payment| has_renumbered_reference(office, &grant, payment)));
        match index.map(|index| payments.swap_remove(index)) {
            Some(payment) if !self.may_be_other_payment(&grant, &payment, is_resuming, time)? => {
                self.settle_grant(office, grant, payment, time).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// Matches `grants` to the payments that another member has, or that are void. A grant proves a decision of the lost
    /// office, so it moves no payment that a clerk has assigned since the restore.
    fn match_other_payments(self, office: &Office, grants: Vec<Grant>, is_resuming: bool, time: i64) -> Result<()> {
        if grants.is_empty() {
            return Ok(());
        }
        let (hold, mut payment_ids) = (RestoreHold::new(self.treasury).load_payment_hold()?, HashMap::new());
        let sql = "SELECT * FROM payments WHERE record IS NULL AND void_period IS NULL";
        for payment in self.treasury.query_rows::<Payment>(sql, [])? {
            payment_ids.extend(hash_references(office, &payment).map(|hash| (Some(hash), payment.id)));
        }
        for grant in grants {
            let owner = Members::new(self.treasury).get_owner(grant.driver)?;
            let sql = "SELECT * FROM payments WHERE id = ? AND record IS NULL AND void_period IS NULL";
            let payment: Option<Payment> = self.treasury.find_row(sql, [payment_ids.get(&grant.reference_hash)])?;
            let is_assigned = match &payment {
                Some(payment) if payment.belongs_to(&owner) => continue,
                Some(payment) => hold.is_recorded_since_backup(payment) && self.is_assigned_by_clerk(payment)?,
                None => false,
            };
            let mut void_payments = self.list_own_payments(&grant)?;
            void_payments.retain(|own| own.void_kind.is_some());
            let is_renumbered =
                |own| hold.is_recorded_since_backup(own) && has_renumbered_reference(office, &grant, own);
            let index = (void_payments.iter().position(|own| has_reference(office, &grant, own)))
                .or_else(|| void_payments.iter().position(is_renumbered));
            let void_payment = index.map(|index| void_payments.swap_remove(index));
            let contested_id = payment.as_ref().map(|payment| payment.id);
            match payment.filter(|payment| !is_assigned && hold.may_predate_restore(payment)).or(void_payment) {
                Some(payment) if !self.may_be_other_payment(&grant, &payment, is_resuming, time)? => {
                    self.settle_grant(office, grant, payment, time)?
                }
                _ => {
                    let sql = "INSERT OR IGNORE INTO contested_payments SELECT ?1, ?2 WHERE ?1 IS NOT NULL";
                    self.treasury.execute(sql, (contested_id, grant.record))?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether a clerk has chosen the payment's member, or has voided an earlier payment with its reference.
    fn is_assigned_by_clerk(self, payment: &Payment) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM bank_transactions WHERE payment_key = ?1 AND is_manual)
                       OR EXISTS (SELECT 1 FROM payments WHERE match_key = ?1 AND void_kind = 'void')";
        self.treasury.query_row(sql, [&payment.match_key])
    }

    /// Returns whether an unmatched or written-off grant of another member has the payment's reference.
    pub(crate) fn is_contested(self, payment: &Payment) -> Result<bool> {
        let sql = "SELECT record FROM contested_payments WHERE id = ?";
        let Some(record) = self.treasury.find_row::<RecordNumber>(sql, [payment.id])? else { return Ok(false) };
        Ok(self.list_unpaid_grants()?.iter().any(|grant| grant.record == record))
    }

    /// Transactions that share a bank reference are numbered in the order of their import, which a restore can change.
    pub(crate) fn has_shared_reference(self, payment: &Payment) -> Result<bool> {
        let sql = "SELECT instr(?1, '#') OR EXISTS (SELECT 1 FROM bank_transactions WHERE id = ?1 || '#2')";
        self.treasury.query_row(sql, [&payment.match_key])
    }

    /// Until the treasurer resumes, the bank file with another transaction of the same reference may still be missing.
    /// After an early `resume` it may be too, so a grant moves no payment while lost grants count as on their way back,
    /// and never one with another energy, or one that the backup lacks. A payment whose energy differs may also have been
    /// corrected by the lost office, and one in the backup has been, because its energy was fixed.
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
        let is_in_backup = hold.is_in_backup(payment) || !hold.is_recorded_since_backup(payment);
        if is_same_member && (is_in_backup || hold.is_active() && !is_resuming) {
            return Ok(true);
        }
        let is_recent = hold.restore_time > Some(time - GRANT_RETURN_TIMEOUT_S);
        let is_doubtful = is_recent || !is_same_energy || hold.is_recorded_since_backup(payment);
        let awaits_files = hold.is_active() || !is_same_member && is_doubtful;
        Ok((payment.is_dated || !is_same_energy) && !is_resuming && awaits_files
            || self.has_shared_reference(payment)?)
    }

    /// Records the treasurer's finding that the grant `record` has credited the payment that now has `reference`.
    /// If that payment has been collected again or reversed, or released to another member, the member owes the grant.
    pub fn assign_grant(self, office: &Office, record: RecordNumber, reference: &str, time: i64) -> Result<Grant> {
        let payment = Payments::new(self.treasury).list_payments(reference)?.pop();
        if record == MISSING_RECORD {
            let payment = payment.filter(Payment::is_uncollected);
            return MissingCredit::new(self.treasury)
                .match_written_off_credit(&payment.ok_or(TreasuryError::NotVoidable(reference.into()))?, time);
        }
        let grant = self.list_unpaid_grants()?.into_iter().find(|grant| grant.record == record);
        let grant = grant.ok_or(TreasuryError::UnknownGrant(record))?;
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        match payment.filter(|payment| payment.record != Some(record)) {
            Some(payment) if payment.belongs_to(&owner) => {
                self.settle_grant(office, grant, payment, time).map(|()| grant)
            }
            Some(payment)
                if (has_reference(office, &grant, &payment) || has_renumbered_reference(office, &grant, &payment))
                    && (!payment.is_uncollected() || HeldPayments::new(self.treasury).is_released(&payment)?) =>
            {
                let unmatched = self.cancel_write_off(grant, time)?;
                Grants::new(self.treasury).charge_surplus_grant(&unmatched, time).map(|()| grant)
            }
            _ => Err(TreasuryError::NoMemberPayment { member: owner.format_key(), reference: reference.into() }),
        }
    }

    fn settle_grant(self, office: &Office, grant: Grant, mut payment: Payment, time: i64) -> Result<()> {
        let mut grant = self.cancel_write_off(grant, time)?;
        if payment.record.is_some() || payment.void_kind.is_some() {
            if payment.record.is_none() && payment.kind == PaymentKind::Bank {
                let value_minor =
                    LostRepayments::new(self.treasury).compute_bought_minor(office, &grant, &payment, time)?;
                grant = self.revalue_grant(grant, value_minor, time)?;
                Grants::new(self.treasury).mark_collected(&payment, grant.record)?;
            }
            return Grants::new(self.treasury).charge_surplus_grant(&grant, time);
        }
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        if let Some(member_id) = owner.member_id.as_ref().filter(|_| !payment.belongs_to(&owner)) {
            let has_repaid = payment.compute_repaid_minor() > 0;
            payment = self.move_payment(payment, member_id, time)?;
            if has_repaid {
                LostRepayments::new(self.treasury).add_mismatched_payment(&payment)?;
            }
        }
        Grants::new(self.treasury).match_grant(&grant, &payment, time)
    }

    /// Replaces the provisional value of an unmatched grant.
    fn revalue_grant(self, grant: Grant, value_minor: i64, time: i64) -> Result<Grant> {
        let provisional_minor = grant.unmatched_minor.expect("the grant is unmatched");
        let entry = Journal::new(self.treasury).begin_entry("grant matched", time).with_driver(grant.driver)?;
        entry.post(Account::UnmatchedGrants, Account::PrepaidCredit, value_minor - provisional_minor)?;
        Grants::new(self.treasury).mark_unmatched(grant, value_minor)
    }

    /// Repeats the lost decision of a clerk, which the grant proves. It runs in every transaction, so it never refuses.
    fn move_payment(self, payment: Payment, member_id: &str, time: i64) -> Result<Payment> {
        let repaid_minor = payment.compute_repaid_minor();
        let entry = Journal::new(self.treasury).begin_entry("payment moved", time).with_reference(&payment.reference);
        let debt_entry = entry.clone().with_party(&payment.format_owner());
        debt_entry.post(Account::Chargebacks, Account::UncollectedCredit, repaid_minor)?;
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

    /// Voids the grant's make-good, if it has one, and returns it as an unmatched grant.
    fn cancel_write_off(self, grant: Grant, time: i64) -> Result<Grant> {
        if grant.unmatched_minor.is_some() {
            return Ok(grant);
        }
        let make_good: Payment =
            self.treasury.query_row(&format!("{WRITE_OFFS_SQL} AND record = ?2"), (WRITE_OFF_REASON, grant.record))?;
        let sql =
            "UPDATE payments SET record = NULL, void_kind = 'void', void_period = (SELECT period FROM open_period)
                   WHERE id = ?";
        self.treasury.execute(sql, [make_good.id])?;
        let entry = Journal::new(self.treasury).begin_entry("make-good reversed", time).with_driver(grant.driver)?;
        let entry = entry.with_reference(&make_good.reference);
        entry.post(Account::UnmatchedGrants, Account::MakeGoods, make_good.value_minor)?;
        Grants::new(self.treasury).mark_unmatched(grant, make_good.value_minor)
    }
}
