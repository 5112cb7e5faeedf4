//! Finds the payments of grants that have come back after a restore. A match is automatic only if it is exact: the
//! grant has the payment's reference and amount. The treasurer decides any other.

use cowbridge_office::Office;
use cowbridge_protocol::RecordNumber;

use crate::accounting::grants::hash_references;
use crate::accounting::payments::{Payment, PaymentKind};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    Account, Correction, Grant, Grants, HeldPayments, Journal, Members, MissingCredit, Payments, PhoneLinks, Result,
    Treasury, TreasuryError,
};

/// The payments of the driver `?1` that a grant can be for, the likeliest first: uncollected, collected, void. One that
/// was void in the backup has no lost grant, and one of missing credit is reopened by the next refresh.
const OWN_PAYMENTS_SQL: &str = "
    SELECT * FROM (SELECT * FROM payments WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1)
                   UNION ALL SELECT * FROM payments WHERE driver = ?1)
    WHERE record IS NOT ?2 AND (record IS NOT NULL OR void_kind IS NULL OR id IN restored_payments
                                OR id > (SELECT backup_payment_id FROM status))
    ORDER BY void_kind IS NOT NULL, record IS NOT NULL, id DESC";

/// The payments of the backup with the hash `?` that nobody has changed since. The lost office had the same rows, so
/// a grant of another member proves that a clerk has moved one. Any other may only share its reference.
const MOVABLE_PAYMENTS_SQL: &str = "
    SELECT payments.* FROM reference_hashes CROSS JOIN payments ON id = payment
    WHERE hash = ? AND record IS NULL AND void_kind IS NULL AND id IN restored_payments
    AND id <= (SELECT backup_payment_id FROM status)";

fn is_open(payment: &Payment) -> bool {
    payment.record.is_none() && payment.void_kind.is_none()
}

#[derive(Clone, Copy)]
pub struct ReturnedGrants<'a> {
    treasury: &'a Treasury,
}

impl<'a> ReturnedGrants<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Books an unmatched grant at the cooperative's cost, and returns that cost.
    pub(crate) fn write_off_grant(self, grant: &Grant, time: i64) -> Result<i64> {
        let correction =
            Correction { reference: format!("RECORD-{}", grant.record), reason: "its payment was never found".into() };
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        let make_good = Payments::new(self.treasury).insert_make_good(&owner, grant.amount_wh, &correction, time)?;
        let value_minor = grant.stated_value_minor.unwrap_or(make_good.value_minor);
        self.collect_payment(grant, make_good, Some(value_minor), time)?;
        self.treasury.execute("UPDATE grants SET is_written_off = 1 WHERE record = ?", [grant.record])?;
        Ok(value_minor)
    }

    /// Matches grants that came back before their payments were recorded again. It runs in every transaction, so it
    /// reads only the new payments, and the grants that those or newly linked members may match.
    pub fn match_returned_grants(self, office: &Office, time: i64) -> Result<()> {
        PhoneLinks::new(self.treasury).link_returned_drivers(office)?;
        if !self.treasury.query_row::<bool>("SELECT EXISTS (SELECT 1 FROM unpaid_grants)", [])? {
            return Ok(());
        }
        self.hash_new_payments(office)?;
        for record in self.treasury.query_rows("SELECT record FROM unchecked_grants", [])? {
            self.treasury.execute("DELETE FROM unchecked_grants WHERE record = ?", [record])?;
            if let Some(grant) = Grants::new(self.treasury).find_unpaid_grant(record)? {
                self.match_exactly(office, grant, time)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::match_returned_grants`], after the energy of payments has changed.
    pub(crate) fn match_all_grants(self, office: &Office, time: i64) -> Result<()> {
        self.treasury.execute("INSERT OR IGNORE INTO unchecked_grants SELECT record FROM unpaid_grants", [])?;
        self.match_returned_grants(office, time)
    }

    fn hash_new_payments(self, office: &Office) -> Result<()> {
        let sql = "SELECT * FROM payments NOT INDEXED
                   WHERE id > (SELECT hashed_payment_id FROM status) AND record IS NULL AND void_period IS NULL";
        for payment in self.treasury.query_rows(sql, [])? {
            self.hash_payment(office, &payment)?;
        }
        let sql = "UPDATE status SET hashed_payment_id = (SELECT max(id) FROM payments)
                   WHERE hashed_payment_id < (SELECT max(id) FROM payments)";
        self.treasury.execute(sql, []).map(drop)
    }

    /// Stores the hashes of an uncollected payment, and queues the grants that hold one.
    pub(crate) fn hash_payment(self, office: &Office, payment: &Payment) -> Result<()> {
        for hash in hash_references(office, payment) {
            self.treasury.execute("INSERT OR IGNORE INTO reference_hashes VALUES (?, ?)", (payment.id, hash))?;
            let sql = "INSERT OR IGNORE INTO unchecked_grants SELECT record FROM grants WHERE reference_hash = ?";
            self.treasury.execute(sql, [hash])?;
        }
        Ok(())
    }

    /// Settles an unpaid grant if a payment has its reference and amount.
    pub(crate) fn match_exactly(self, office: &Office, grant: Grant, time: i64) -> Result<()> {
        self.hash_new_payments(office)?;
        let is_exact = |payment: &Payment| grant.has_amount_of(payment) && grant.has_reference_of(office, payment);
        let own_payments = self.treasury.query_rows(OWN_PAYMENTS_SQL, (grant.driver, MISSING_RECORD))?;
        let mut payment = own_payments.into_iter().find(is_exact);
        if !payment.as_ref().is_some_and(is_open)
            && let Some(other) =
                self.treasury.query_rows(MOVABLE_PAYMENTS_SQL, [grant.reference_hash])?.into_iter().find(is_exact)
            && let Some(member_id) = Members::new(self.treasury).find_member_id(grant.driver)?
        {
            payment = Some(self.move_payment(other, &member_id, time)?);
        }
        payment.map_or(Ok(()), |payment| self.settle_grant(grant, payment, grant.stated_value_minor, time))
    }

    /// Records the treasurer's finding that the grant `record` has credited the payment that now has `reference`.
    /// If that payment has been collected again or reversed, or released to another member, the member owes the grant.
    ///
    /// `repaid_minor` is the part of the payment that has repaid a debt. It is required if the amounts differ.
    pub fn assign_grant(
        self,
        office: &Office,
        record: RecordNumber,
        reference: &str,
        repaid_minor: Option<i64>,
        time: i64,
    ) -> Result<Grant> {
        let mut payments = Payments::new(self.treasury).list_payments(reference)?;
        if record == MISSING_RECORD {
            let payment =
                payments.pop().filter(Payment::is_uncollected).ok_or(TreasuryError::NotHeld(reference.into()))?;
            return MissingCredit::new(self.treasury).match_missing_credit(&payment, time);
        }
        let grant = Grants::new(self.treasury).find_unpaid_grant(record)?.ok_or(TreasuryError::UnknownGrant(record))?;
        let owner = Members::new(self.treasury).get_owner(grant.driver)?;
        payments.sort_by_key(|payment| payment.belongs_to(&owner));
        match payments.pop().filter(|payment| payment.record != Some(record)) {
            Some(payment) if payment.belongs_to(&owner) => {
                let value_minor = find_bought_minor(&grant, &payment, repaid_minor)?;
                self.settle_grant(grant, payment, value_minor, time)?
            }
            Some(payment)
                if (grant.has_reference_of(office, &payment) || grant.has_amount_of(&payment))
                    && (!payment.is_uncollected() || HeldPayments::new(self.treasury).is_released(&payment)?) =>
            {
                Grants::new(self.treasury).charge_surplus_grant(&self.cancel_write_off(grant, time)?, &payment, time)?
            }
            _ => {
                return Err(TreasuryError::NoMemberPayment { member: owner.format_key(), reference: reference.into() });
            }
        }
        Ok(grant)
    }

    /// Books an unpaid grant against a payment of its member. `value_minor` is the part of the payment that has bought
    /// the grant's energy, if that may differ from the payment's own value.
    fn settle_grant(self, grant: Grant, payment: Payment, value_minor: Option<i64>, time: i64) -> Result<()> {
        let grant = self.cancel_write_off(grant, time)?;
        if is_open(&payment) {
            return self.collect_payment(&grant, payment, value_minor, time);
        }
        let value_minor = value_minor.or(Some(payment.value_minor));
        let value_minor = Payments::new(self.treasury).choose_value_minor(grant.amount_wh, value_minor, time)?;
        let grant = self.revalue_grant(grant, value_minor, time)?;
        if payment.record.is_none() && payment.kind == PaymentKind::Bank {
            Grants::new(self.treasury).mark_collected(&payment, grant.record)?;
        }
        Grants::new(self.treasury).charge_surplus_grant(&grant, &payment, time)
    }

    /// Matches a grant to an uncollected payment of its member, which first gets `value_minor`.
    pub(crate) fn collect_payment(
        self,
        grant: &Grant,
        payment: Payment,
        value_minor: Option<i64>,
        time: i64,
    ) -> Result<()> {
        let payments = Payments::new(self.treasury);
        let value_minor =
            payments.choose_value_minor(grant.amount_wh, value_minor.or(Some(payment.value_minor)), time)?;
        let payment = payments.set_value(payment, value_minor, time)?;
        Grants::new(self.treasury).match_grant(grant, &payment, time)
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
        let sql = "SELECT * FROM payments WHERE match_key = 'RECORD-' || ?1 AND record = ?1";
        let make_good: Payment = self.treasury.query_row(sql, [grant.record])?;
        self.treasury.execute("UPDATE grants SET is_written_off = 0 WHERE record = ?", [grant.record])?;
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

/// Returns the part of `payment` that has bought the energy of `grant`, if the treasurer or the grant states it.
fn find_bought_minor(grant: &Grant, payment: &Payment, repaid_minor: Option<i64>) -> Result<Option<i64>> {
    let (reference, is_bank) = (payment.reference.clone(), payment.kind == PaymentKind::Bank);
    let max_minor = if is_bank { payment.amount_minor - 1 } else { 0 };
    match repaid_minor {
        None if grant.has_amount_of(payment) => Ok(grant.stated_value_minor),
        None => Err(TreasuryError::GrantAmountDiffers {
            record: grant.record,
            reference,
            granted_wh: grant.amount_wh,
            payment_wh: payment.amount_wh,
        }),
        Some(repaid_minor) if (0..=max_minor).contains(&repaid_minor) => {
            Ok(is_bank.then_some(payment.amount_minor - repaid_minor))
        }
        Some(repaid_minor) => Err(TreasuryError::InvalidRepayment { reference, repaid_minor, max_minor }),
    }
}
