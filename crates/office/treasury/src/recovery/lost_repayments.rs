//! Which part of a payment has repaid a chargeback. A restored office learns of payments, debts and grants in another
//! order than the lost one, so a returned grant decides: what has not bought its energy has repaid a debt.

use cowbridge_office::Office;
use cowbridge_protocol::DriverId;

use crate::accounting::payments::Payment;
use crate::recovery::hold::GRANT_RETURN_TIMEOUT_S;
use crate::{Account, Grant, Journal, Members, Payments, Positions, Prices, RestoreHold, Result, Treasury};

const ENTRY_KIND: &str = "repayment corrected";

/// The mismatched payments whose value can change now. Their member has a debt, or has repaid one since the backup.
const CORRECTABLE_PAYMENTS_SQL: &str = "
    SELECT * FROM (
        SELECT id, EXISTS (SELECT 1 FROM payments AS other WHERE other.member_id = payments.member_id
                AND other.id > backup_payment_id AND other.id != payments.id AND other.kind = 'bank'
                AND other.void_kind IS NULL AND other.amount_minor > other.value_minor) AS has_other_repayment,
            member_id IN (SELECT member FROM receivables) OR amount_minor > value_minor AS has_debt
        FROM status, mismatched_payments CROSS JOIN payments USING (id) CROSS JOIN grants USING (record))
    WHERE has_other_repayment OR has_debt";

#[derive(serde::Deserialize)]
struct CorrectablePayment {
    id: i64,
    has_other_repayment: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct LostRepayments<'a> {
    treasury: &'a Treasury,
}

impl<'a> LostRepayments<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Notes a bank payment whose grant may not be what its `value_minor` buys.
    pub fn add_mismatched_payment(self, payment: &Payment) -> Result<()> {
        self.treasury.execute("INSERT OR IGNORE INTO mismatched_payments VALUES (?)", [payment.id]).map(drop)
    }

    /// Call it before the reversal of `payment` books a debt. After the hold, and [`GRANT_RETURN_TIMEOUT_S`] after the
    /// restore, a reversal repeats none of the lost office, so no mismatched payment of that member has repaid it.
    pub fn expire_mismatched_payments(self, payment: &Payment, time: i64) -> Result<()> {
        let sql = "DELETE FROM mismatched_payments
                   WHERE (SELECT member_id FROM payments WHERE payments.id = mismatched_payments.id) = ?
                   AND (SELECT held_payment_id IS NULL AND restore_time < ? FROM status)";
        self.treasury.execute(sql, (&payment.member_id, time - GRANT_RETURN_TIMEOUT_S)).map(drop)
    }

    /// Returns the part of the bank payment that has bought the grant's energy, at the price of the lost office.
    pub fn compute_bought_minor(self, office: &Office, grant: &Grant, payment: &Payment, time: i64) -> Result<i64> {
        let signing_time = office.get_registry()?.find_grant(grant.record).and_then(|(_, issued)| issued.time);
        let price_time = payment.get_instant().min(signing_time.unwrap_or(time)).min(time);
        // The lost office has recorded an undated payment at any time between the backup and its grant.
        let (backup_time,): (Option<i64>,) = self.treasury.query_row("SELECT min_restore_time FROM status", [])?;
        let earliest_time = backup_time.filter(|_| !payment.is_dated).unwrap_or(price_time).min(price_time);
        let tariffs = Prices::new(self.treasury).load_tariffs()?;
        let prices = [price_time, earliest_time].map(|time| i64::from(tariffs.get_at(time).price_minor_per_kwh).max(1));
        let buys_grant = |value_minor: &i64| prices.iter().any(|price| value_minor * 1_000 / price == grant.amount_wh);
        let cost_minor = ((grant.amount_wh * prices[0] + 999) / 1_000).min(payment.amount_minor);
        Ok([payment.amount_minor, payment.value_minor].into_iter().find(buys_grant).unwrap_or(cost_minor))
    }

    /// Gives each mismatched payment the value of its grant, against its member's debt. One that has repaid more waits
    /// until that debt is booked again, because a lost price also makes a grant smaller.
    pub fn correct_repayments(self, office: &Office, time: i64) -> Result<()> {
        Positions::new(self.treasury).update_positions(time)?;
        let mut changes = Vec::new();
        for row in self.treasury.query_rows::<CorrectablePayment>(CORRECTABLE_PAYMENTS_SQL, [])? {
            let payment: Payment = self.treasury.query_row("SELECT * FROM payments WHERE id = ?", [row.id])?;
            let grant: Grant = self.treasury.query_row("SELECT * FROM grants WHERE record = ?", [payment.record])?;
            let change_minor = self.compute_bought_minor(office, &grant, &payment, time)? - payment.value_minor;
            changes.push((change_minor, row.has_other_repayment, grant, payment));
        }
        // The debts that rise come first, so that the others can lower them.
        changes.sort_by_key(|change| -change.0);
        for (required_minor, has_other_repayment, grant, payment) in changes {
            let debt_minor = self.compute_debt_minor(grant.driver, time)?;
            let change_minor = if has_other_repayment { required_minor } else { required_minor.max(-debt_minor) };
            if change_minor != 0 {
                self.change_value(&grant, &payment, change_minor, time)?;
            }
            // During the hold, a lost price may still be entered.
            if change_minor == required_minor && !RestoreHold::new(self.treasury).load_payment_hold()?.is_active() {
                self.treasury.execute("DELETE FROM mismatched_payments WHERE id = ?", [payment.id])?;
            }
        }
        Ok(())
    }

    fn change_value(self, grant: &Grant, payment: &Payment, change_minor: i64, time: i64) -> Result<()> {
        let value_minor = payment.value_minor + change_minor;
        self.treasury.execute("UPDATE payments SET value_minor = ? WHERE id = ?", (value_minor, payment.id))?;
        let entry = Journal::new(self.treasury).begin_entry(ENTRY_KIND, time).with_driver(grant.driver)?;
        entry.with_reference(&payment.reference).post(Account::Chargebacks, Account::PrepaidCredit, change_minor)
    }

    fn compute_debt_minor(self, driver: DriverId, time: i64) -> Result<i64> {
        Positions::new(self.treasury).compute_receivable_minor(&Members::new(self.treasury).get_owner(driver)?, time)
    }

    /// Lets the uncollected bank payments that were imported during the hold repay the debts that were booked after them.
    /// It skips the drivers for whom `is_skipped` is true.
    pub fn repay_debts(self, is_skipped: impl Fn(DriverId) -> Result<bool>, time: i64) -> Result<()> {
        let sql = "SELECT id, members.driver FROM uncollected_payments JOIN members USING (member_id)
                   WHERE kind = 'bank' AND id > (SELECT held_payment_id FROM status) AND members.driver NOT NULL
                   ORDER BY uncollected_payments.time, id";
        for (id, driver) in self.treasury.query_rows::<(i64, DriverId)>(sql, [])? {
            let payment: Payment = self.treasury.query_row("SELECT * FROM payments WHERE id = ?", [id])?;
            let debt_minor = self.compute_debt_minor(driver, time)?;
            if debt_minor <= 0 || is_skipped(driver)? {
                continue;
            }
            let value_minor = (payment.value_minor - debt_minor).max(0);
            let price = Payments::new(self.treasury).get_payment_price(&payment, time)?;
            let amount_wh = (value_minor * 1_000 / price).max(value_minor.signum());
            let sql = "UPDATE payments SET value_minor = ?, amount_wh = ? WHERE id = ?";
            self.treasury.execute(sql, (value_minor, amount_wh, id))?;
            let entry = Journal::new(self.treasury).begin_entry(ENTRY_KIND, time).with_driver(driver)?;
            let (entry, change_minor) = (entry.with_reference(&payment.reference), value_minor - payment.value_minor);
            entry.post(Account::Chargebacks, Account::UncollectedCredit, change_minor)?;
            let entry = entry.with_energy(amount_wh - payment.amount_wh);
            entry.post(Account::UncollectedCredit, Account::UncollectedCredit, 0)?;
        }
        Ok(())
    }
}
