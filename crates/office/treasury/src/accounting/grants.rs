//! Books grants. The signed records are the truth about credit: a payment is collected when a grant has its member,
//! reference and amount, whichever of the two reaches the database first.

use cowbridge_office::{FORGIVENESS_GRANT, IssuedGrant, Office};
use cowbridge_protocol::{DriverId, GrantKind, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::accounting::inflows::Inflows;
use crate::accounting::payments::{Payment, PaymentKind, compute_match_key};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{Account, Journal, Payments, Result, ReturnedGrants, SharedBalances, Treasury};

const UNCOLLECTED_PAYMENTS_SQL: &str = "
    SELECT * FROM uncollected_payments WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1)
    UNION ALL SELECT * FROM uncollected_payments WHERE driver = ?1 ORDER BY time, id";

/// A top-up.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Grant {
    pub record: RecordNumber,
    pub driver: DriverId,
    pub amount_wh: i64,
    pub(crate) reference_hash: Option<i64>,
    /// While its payment is unknown: its stated value, or else its value at the price of the day on which it came back.
    pub unmatched_minor: Option<i64>,
    /// The part of its payment that has bought the energy. Grants of release 0.4.0 and earlier do not state it.
    pub stated_value_minor: Option<i64>,
    /// The rest of its payment, which has repaid a debt.
    pub stated_repaid_minor: Option<i64>,
}

impl Grant {
    /// Compares the money of a bank payment if the grant states it, and otherwise the energy.
    pub(crate) fn has_amount_of(&self, payment: &Payment) -> bool {
        match self.stated_value_minor.zip(self.stated_repaid_minor) {
            Some((value_minor, repaid_minor)) if payment.kind == PaymentKind::Bank => {
                value_minor.checked_add(repaid_minor) == Some(payment.amount_minor)
            }
            _ => self.amount_wh == payment.amount_wh,
        }
    }

    pub(crate) fn has_reference_of(&self, office: &Office, payment: &Payment) -> bool {
        self.reference_hash.is_some_and(|hash| hash_references(office, payment).contains(&hash))
    }
}

/// A grant that its member owes, because its payment had bought other credit, or had been reversed, when it came back.
#[derive(Debug, Deserialize, Serialize)]
pub struct OwedGrant {
    pub record: RecordNumber,
    pub member: String,
    /// That of the payment.
    pub reference: String,
    pub amount_wh: i64,
    pub value_minor: i64,
    /// When it was booked.
    pub period: u32,
    pub time: i64,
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
        self.treasury.query_rows(UNCOLLECTED_PAYMENTS_SQL, [driver])
    }

    /// Returns the reference to sign for a collectable payment. Its own may be taken by a grant that has turned out to
    /// be for another payment, which had that reference before a restore, or that its member owes.
    pub fn choose_grant_reference(self, office: &Office, payment: &Payment) -> Result<String> {
        let reference = compute_match_key(&payment.reference);
        Ok(if office.find_top_up(&reference)?.is_some() { format_fallback_reference(payment) } else { reference })
    }

    /// Returns the top-ups whose payment is not in the database.
    pub fn list_unmatched_grants(self) -> Result<Vec<Grant>> {
        self.treasury
            .query_rows("SELECT * FROM grants INDEXED BY unmatched_grants WHERE unmatched_minor IS NOT NULL", [])
    }

    /// Returns the grant `record` if it is unmatched or written off.
    pub fn find_unpaid_grant(self, record: RecordNumber) -> Result<Option<Grant>> {
        let sql = "SELECT * FROM grants WHERE record = ? AND (unmatched_minor IS NOT NULL OR is_written_off)";
        self.treasury.find_row(sql, [record])
    }

    /// Returns those of `driver` or of all drivers, newest first.
    pub fn list_owed_grants(self, driver: Option<DriverId>) -> Result<Vec<OwedGrant>> {
        let condition = if driver.is_some() { "owed.driver = ?" } else { "? IS NULL" };
        let sql = format!(
            "SELECT owed.*, coalesce(members.member_id, '#' || owed.driver) AS member, reference, grants.amount_wh,
                    surplus_grants.value_minor
             FROM owed_grants AS owed JOIN surplus_grants USING (record) JOIN grants USING (record) JOIN payments ON id = payment
             LEFT JOIN members ON members.driver = owed.driver WHERE {condition} ORDER BY owed.time DESC, owed.record"
        );
        self.treasury.query_rows(&sql, [driver])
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
        let (stated_value_minor, stated_repaid_minor) =
            issued.value.map(|value| (value.value_minor, value.repaid_minor)).unzip();
        let sql = "INSERT OR IGNORE INTO grants
                   (record, driver, amount_wh, stranded_at, kind, period, reference_hash, stated_value_minor, stated_repaid_minor)
                   VALUES (?, ?, ?, ?, ?, (SELECT period FROM open_period), ?, ?, ?)";
        let row =
            (record, driver, amount_wh, stranded_at, kind, reference_hash, stated_value_minor, stated_repaid_minor);
        if self.treasury.execute(sql, row)? == 0 {
            return Ok(());
        }
        Inflows::new(self.treasury).order_grant(driver, issued)?;
        if issued.kind == FORGIVENESS_GRANT {
            // The next refresh books it together with the write-off that it replaces.
            return Ok(());
        }
        // Such a grant only records that the driver's wallet is online.
        if issued.kind == GrantKind::Settlement && amount_wh == 0 {
            return Ok(());
        }
        if reference_hash.is_none() {
            // It moves credit between chargers, at the price at which that was bought.
            let reference = format!("record {record}");
            let entry =
                Journal::new(self.treasury).begin_entry(kind, time).with_driver(driver)?.with_reference(&reference);
            return entry.with_energy(amount_wh).post(Account::PrepaidCredit, Account::PrepaidCredit, 0);
        }
        let sql = "UPDATE balances SET granted_wh = granted_wh + ?1, escrow_wh = escrow_wh + ?1 WHERE driver = ?2";
        self.treasury.execute(sql, (amount_wh, driver))?;
        if office.is_draw(issued) {
            return SharedBalances::new(self.treasury).book_draw(driver, issued, time);
        }
        let unmatched_minor = None;
        let grant = Grant {
            record,
            driver,
            amount_wh,
            reference_hash,
            unmatched_minor,
            stated_value_minor,
            stated_repaid_minor,
        };
        let is_exact = |payment: &Payment| grant.has_amount_of(payment) && grant.has_reference_of(office, payment);
        let (returned_grants, mut exact_payment) = (ReturnedGrants::new(self.treasury), None);
        // A collection signs the oldest payment first, so this reads one row for each of its grants.
        self.treasury.visit_rows_while(UNCOLLECTED_PAYMENTS_SQL, [driver], |payment| {
            exact_payment = Some(payment).filter(is_exact);
            Ok(exact_payment.is_none())
        })?;
        match exact_payment {
            Some(payment) => returned_grants.collect_payment(&grant, payment, stated_value_minor, time),
            None => returned_grants.match_exactly(office, self.credit_unmatched_grant(grant, time)?, time),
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
        let value_minor =
            Payments::new(self.treasury).choose_value_minor(grant.amount_wh, grant.stated_value_minor, time)?;
        self.add_lot(&grant, value_minor, Account::UnmatchedGrants, time)?;
        self.mark_unmatched(grant, value_minor)
    }

    pub(crate) fn mark_unmatched(self, grant: Grant, value_minor: i64) -> Result<Grant> {
        self.treasury.execute("UPDATE grants SET unmatched_minor = ? WHERE record = ?", (value_minor, grant.record))?;
        Ok(Grant { unmatched_minor: Some(value_minor), ..grant })
    }

    /// Books an unmatched grant whose payment has bought other credit, or has been reversed. A signed grant stays
    /// spendable, so its member owes its value, as after a chargeback.
    pub(crate) fn charge_surplus_grant(self, grant: &Grant, payment: &Payment, time: i64) -> Result<()> {
        let value_minor = grant.unmatched_minor.expect("the grant is unmatched");
        self.treasury.execute("UPDATE grants SET unmatched_minor = NULL WHERE record = ?", [grant.record])?;
        let sql = "INSERT INTO owed_grants SELECT ?, ?, ?, period, ? FROM open_period";
        self.treasury.execute(sql, (grant.record, grant.driver, payment.id, time))?;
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
        self.treasury.execute(sql, (record, payment.id))?;
        self.treasury.execute("DELETE FROM reference_hashes WHERE payment = ?", [payment.id]).map(drop)
    }

    /// An unmatched grant gets the payment's value instead of its provisional one.
    pub(crate) fn match_grant(self, grant: &Grant, payment: &Payment, time: i64) -> Result<()> {
        self.mark_collected(payment, grant.record)?;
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
