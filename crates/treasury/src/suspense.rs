//! Money from a payer who has not been identified.

use crate::{Account, NewPayment, Result, Treasury, TreasuryError};

impl Treasury {
    /// Books a bank transaction to the suspense account, once per `id`.
    pub fn record_unmatched(&self, id: &str, amount_minor: i64, time: i64) -> Result<()> {
        if self.execute("INSERT OR IGNORE INTO suspense_items VALUES (?, ?, NULL)", (id, amount_minor))? == 0 {
            return Ok(());
        }
        self.begin_entry("unmatched payment", time).with_reference(id).post(
            Account::Bank,
            Account::Suspense,
            amount_minor,
        )
    }

    /// Returns the item's amount.
    fn close_suspense_item(&self, id: &str, outcome: &str) -> Result<i64> {
        let sql =
            "UPDATE suspense_items SET outcome = ? WHERE reference = ? AND outcome IS NULL RETURNING amount_minor";
        self.find_row(sql, (outcome, id))?.ok_or_else(|| TreasuryError::UnknownPayment(id.into()))
    }

    /// Makes the item with `payment.id` a member's payment.
    pub fn assign_unmatched(&self, payment: &NewPayment, time: i64) -> Result<()> {
        self.write_atomically(|| {
            let amount_minor = self.close_suspense_item(&payment.id, "assigned")?;
            if self.record_payment_from(Account::Suspense, &NewPayment { amount_minor, ..payment.clone() }, time)? {
                return Ok(());
            }
            let entry = self.begin_entry("already recorded", time).with_reference(&payment.id);
            entry.post(Account::Suspense, Account::Bank, amount_minor)
        })
    }

    /// Makes the item payable to its payer. The payable's reference is `id`.
    pub fn return_unmatched(&self, id: &str, time: i64) -> Result<()> {
        self.write_atomically(|| {
            let amount_minor = self.close_suspense_item(id, "returned")?;
            let sql =
                "INSERT INTO payables SELECT NULL, 'return', period, NULL, NULL, NULL, ?, ?, NULL FROM open_period";
            self.execute(sql, (id, amount_minor))?;
            self.begin_entry("return", time).with_reference(id).post(
                Account::Suspense,
                Account::RefundsOwed,
                amount_minor,
            )
        })
    }

    /// Books the bank's reversal of the item.
    pub fn reverse_unmatched(&self, id: &str, time: i64) -> Result<()> {
        self.remove_unmatched(id, "charged back", time)
    }

    /// Takes an item that is no member's money out of the books.
    pub(crate) fn dismiss_unmatched(&self, id: &str, time: i64) -> Result<()> {
        self.remove_unmatched(id, "dismissed", time)
    }

    fn remove_unmatched(&self, id: &str, kind: &str, time: i64) -> Result<()> {
        self.write_atomically(|| {
            let amount_minor = self.close_suspense_item(id, "reversed")?;
            self.begin_entry(kind, time).with_reference(id).post(Account::Suspense, Account::Bank, amount_minor)
        })
    }
}
