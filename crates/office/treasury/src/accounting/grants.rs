//! Books grants. The signed records are the truth about credit: a payment is collected when a grant holds the hash of
//! its reference, whichever of the two reaches the database first.

use cowbridge_office::{FORGIVENESS_GRANT, IssuedGrant, Office};
use cowbridge_protocol::{DriverId, GrantKind, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::accounting::payments::{Payment, PaymentKind, compute_match_key};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{Account, Journal, LostRepayments, Prices, Result, ReturnedGrants, Treasury};

/// A top-up.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Grant {
    pub record: RecordNumber,
    pub driver: DriverId,
    pub amount_wh: i64,
    pub(crate) reference_hash: Option<i64>,
    /// Its value at the price of the day on which it came back, while its payment is unknown.
    pub unmatched_minor: Option<i64>,
}

/// Returns the hashes that a grant for the payment can hold. Release 0.1.0 hashed a reference with its spaces.
pub(crate) fn hash_references(office: &Office, payment: &Payment) -> [i64; 3] {
    [&compute_match_key(&payment.reference), &payment.reference, &format_fallback_reference(payment)]
        .map(|text| i64::from_le_bytes(office.hash_reference(text)))
}

/// No match key has a space.
fn format_fallback_reference(payment: &Payment) -> String {
    format!("{} again", compute_match_key(&payment.reference))
}

#[derive(Clone, Copy)]
pub struct Grants<'a> {
    treasury: &'a Treasury,
}

impl<'a> Grants<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_uncollected_payments(self, driver: DriverId) -> Result<Vec<Payment>> {
        let sql =
            "SELECT * FROM uncollected_payments WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1)
                   UNION ALL SELECT * FROM uncollected_payments WHERE driver = ?1 ORDER BY time, id";
        self.treasury.query_rows(sql, [driver])
    }

    /// Returns the reference to sign for an uncollected payment. Its own may be taken by a grant that has turned out to
    /// be for another payment, which had that reference before a restore, or that its member owes.
    pub fn choose_grant_reference(self, office: &Office, payment: &Payment) -> Result<String> {
        let reference = compute_match_key(&payment.reference);
        let Some((_, grant)) = office.find_top_up(&reference)? else { return Ok(reference) };
        let sql = "SELECT EXISTS (SELECT 1 FROM payments WHERE record = ?1 AND (kind != 'make_good' OR ?2))
                       OR EXISTS (SELECT 1 FROM contested_payments WHERE id = ?3)
                       OR EXISTS (SELECT 1 FROM grants WHERE record = ?1 AND unmatched_minor IS NULL)
                       AND NOT EXISTS (SELECT 1 FROM payments WHERE record = ?1 AND reference = 'RECORD-' || record)";
        let is_shared = ReturnedGrants::new(self.treasury).has_shared_reference(payment)?;
        let is_taken = self.treasury.query_row(sql, (grant.record, is_shared, payment.id))?;
        Ok(if is_taken { format_fallback_reference(payment) } else { reference })
    }

    /// Returns the top-ups whose payment is not in the database.
    pub fn list_unmatched_grants(self) -> Result<Vec<Grant>> {
        self.treasury
            .query_rows("SELECT * FROM grants INDEXED BY unmatched_grants WHERE unmatched_minor IS NOT NULL", [])
    }

    /// Books a grant of any kind, once.
    pub fn book_grant(self, office: &Office, driver: DriverId, issued: &IssuedGrant, time: i64) -> Result<()> {
        let (record, amount_wh) = (issued.record, issued.sum_amount_wh() as i64);
        let (kind, stranded_at, reference_hash) = match issued.kind {
            FORGIVENESS_GRANT => ("forgiveness", None, None),
            GrantKind::TopUp { reference } => ("top-up", None, Some(i64::from_le_bytes(reference))),
            GrantKind::Replacement { stranded_at } => ("replacement", Some(stranded_at), None),
            GrantKind::Settlement => ("settlement", None, None),
            GrantKind::Correction => ("correction", None, None),
        };
        let sql = "INSERT OR IGNORE INTO grants VALUES (?, ?, ?, ?, ?, (SELECT period FROM open_period), ?, NULL)";
        if self.treasury.execute(sql, (record, driver, amount_wh, stranded_at, kind, reference_hash))? == 0 {
            return Ok(());
        }
        if issued.kind == FORGIVENESS_GRANT {
            // The next refresh books it together with the write-off that it replaces.
            return Ok(());
        }
        let Some(hash) = reference_hash else {
            // It moves credit between chargers, at the price at which that was bought.
            let reference = format!("record {record}");
            let entry =
                Journal::new(self.treasury).begin_entry(kind, time).with_driver(driver)?.with_reference(&reference);
            return entry.with_energy(amount_wh).post(Account::PrepaidCredit, Account::PrepaidCredit, 0);
        };
        let sql = "UPDATE balances SET granted_wh = granted_wh + ?1, escrow_wh = escrow_wh + ?1 WHERE driver = ?2";
        self.treasury.execute(sql, (amount_wh, driver))?;
        let grant = Grant { record, driver, amount_wh, reference_hash, unmatched_minor: None };
        let sql = "SELECT EXISTS (SELECT 1 FROM grants WHERE reference_hash = ? AND record != ? AND +driver = ?)";
        if self.treasury.query_row(sql, (hash, record, driver))? {
            return self.charge_surplus_grant(&self.credit_unmatched_grant(grant, time)?, time);
        }
        match self
            .list_uncollected_payments(driver)?
            .iter()
            .find(|payment| hash_references(office, payment).contains(&hash))
        {
            Some(payment)
                if !ReturnedGrants::new(self.treasury).may_be_other_payment(&grant, payment, false, time)? =>
            {
                self.match_grant(&grant, payment, time)?;
                match grant.amount_wh == payment.amount_wh {
                    true => Ok(()),
                    false => LostRepayments::new(self.treasury).correct_repayments(office, time),
                }
            }
            _ => self.credit_unmatched_grant(grant, time).map(drop),
        }
    }

    fn add_lot(self, grant: &Grant, value_minor: i64, source: Account, time: i64) -> Result<()> {
        let reference = format!("record {}", grant.record);
        let entry = Journal::new(self.treasury)
            .begin_entry("top-up", time)
            .with_driver(grant.driver)?
            .with_reference(&reference);
        // The position decides which payments for lost records count, and moves their value on.
        let account = if grant.record == MISSING_RECORD { Account::MakeGoods } else { Account::PrepaidCredit };
        entry.with_energy(grant.amount_wh).post(source, account, value_minor)
    }

    pub(crate) fn credit_payment(self, grant: &Grant, payment: &Payment, time: i64) -> Result<()> {
        self.add_lot(grant, payment.value_minor, Account::UncollectedCredit, time)
    }

    /// Returns the grant with its provisional value.
    pub(crate) fn credit_unmatched_grant(self, grant: Grant, time: i64) -> Result<Grant> {
        let value_minor = Prices::new(self.treasury).load_tariffs()?.get_at(time).compute_value_minor(grant.amount_wh);
        self.add_lot(&grant, value_minor, Account::UnmatchedGrants, time)?;
        self.mark_unmatched(grant, value_minor)
    }

    pub(crate) fn mark_unmatched(self, grant: Grant, value_minor: i64) -> Result<Grant> {
        self.treasury.execute("UPDATE grants SET unmatched_minor = ? WHERE record = ?", (value_minor, grant.record))?;
        Ok(Grant { unmatched_minor: Some(value_minor), ..grant })
    }

    /// Books an unmatched grant whose payment has bought other credit, or has been reversed. A signed grant stays
    /// spendable, so its member owes its value, as after a chargeback.
    pub(crate) fn charge_surplus_grant(self, grant: &Grant, time: i64) -> Result<()> {
        let value_minor = grant.unmatched_minor.expect("the grant is unmatched");
        self.treasury.execute("UPDATE grants SET unmatched_minor = NULL WHERE record = ?", [grant.record])?;
        let reference = format!("record {}", grant.record);
        let entry = Journal::new(self.treasury)
            .begin_entry("surplus grant", time)
            .with_driver(grant.driver)?
            .with_reference(&reference);
        self.treasury.execute("INSERT INTO surplus_grants VALUES (?, ?)", (grant.record, value_minor))?;
        entry.post(Account::Chargebacks, Account::UnmatchedGrants, value_minor)
    }

    pub(crate) fn mark_collected(self, payment: &Payment, record: RecordNumber) -> Result<()> {
        let sql = "UPDATE payments SET record = ?, collect_period = coalesce(collect_period, (SELECT period FROM open_period))
                   WHERE id = ?";
        self.treasury.execute(sql, (record, payment.id)).map(drop)
    }

    /// An unmatched grant gets the payment's value instead of its provisional one.
    pub(crate) fn match_grant(self, grant: &Grant, payment: &Payment, time: i64) -> Result<()> {
        self.mark_collected(payment, grant.record)?;
        if payment.kind == PaymentKind::Bank && payment.amount_wh != grant.amount_wh {
            LostRepayments::new(self.treasury).add_mismatched_payment(payment)?;
        }
        let Some(provisional_minor) = grant.unmatched_minor else { return self.credit_payment(grant, payment, time) };
        self.treasury.execute("UPDATE grants SET unmatched_minor = NULL WHERE record = ?", [grant.record])?;
        let entry = Journal::new(self.treasury)
            .begin_entry("grant matched", time)
            .with_driver(grant.driver)?
            .with_reference(&payment.reference);
        entry.post(Account::UncollectedCredit, Account::UnmatchedGrants, provisional_minor)?;
        entry.post(Account::UncollectedCredit, Account::PrepaidCredit, payment.value_minor - provisional_minor)
    }
}
