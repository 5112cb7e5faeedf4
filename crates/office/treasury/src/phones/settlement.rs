//! Moves the credit of closed phones into their member's shared balance, repays debts from it, and refunds it.
//!
//! Each step posts the difference between what is due and what is booked, so it can be repeated at any time.

use cowbridge_protocol::DriverId;

use super::balance::EntryKind;
use crate::accounting::payouts::Repayment;
use crate::{Account, Journal, PhoneState, Phones, Positions, Result, SharedBalances, Treasury};

/// The reference of the payables that refund a shared balance.
const REFUND_REFERENCE: &str = "shared balance";

pub struct BalanceSettler<'a> {
    treasury: &'a Treasury,
    member_id: &'a str,
    time: i64,
}

impl<'a> BalanceSettler<'a> {
    pub fn new(treasury: &'a Treasury, member_id: &'a str, time: i64) -> Self {
        Self { treasury, member_id, time }
    }

    /// Returns the closed phones whose credit is still to return, although no charger can sell it any more.
    pub fn list_recalled_drivers(treasury: &Treasury) -> Result<Vec<DriverId>> {
        let sql = "SELECT driver FROM phones CROSS JOIN balances USING (driver)
                   WHERE is_closed AND driver NOT IN (SELECT driver FROM settlements)
                   AND driver NOT IN (SELECT driver FROM awaited_recalls)";
        treasury.query_rows(sql, [])
    }

    /// Returns the members for whom [`Self::settle_balance`] may have work.
    pub fn list_member_ids(treasury: &Treasury) -> Result<Vec<String>> {
        let sql = "SELECT member_id FROM phones
                   WHERE driver IN (SELECT driver FROM settlements) OR member_id IN (SELECT member FROM receivables)
                       OR '#' || driver IN (SELECT member FROM receivables)
                       OR EXISTS (SELECT 1 FROM payables WHERE member_id = '#' || driver AND file_id IS NULL)
                   UNION SELECT member_id FROM balance_entries GROUP BY member_id HAVING sum(amount_minor) < 0 AND member_id NOT NULL";
        treasury.query_rows(sql, [])
    }

    /// Moves `amount_minor` from `account` into the balance.
    fn post_entry(&self, driver: Option<DriverId>, kind: EntryKind, account: Account, amount_minor: i64) -> Result<()> {
        if amount_minor == 0 {
            return Ok(());
        }
        SharedBalances::new(self.treasury).insert_entry(Some(self.member_id), driver, kind, amount_minor, self.time)?;
        let entry = Journal::new(self.treasury).begin_entry("shared balance", self.time).with_party(self.member_id);
        entry.with_reference(kind.into()).post(account, Account::UncollectedCredit, amount_minor)
    }

    fn sum_entries_minor(&self, driver: Option<DriverId>, kind: EntryKind) -> Result<i64> {
        let sql = "SELECT coalesce(sum(amount_minor), 0) FROM balance_entries WHERE member_id = ? AND kind = ? AND driver IS ?";
        self.treasury.query_row(sql, (self.member_id, <&str>::from(kind), driver))
    }

    /// Makes the entries of `driver` and `kind` add up to `total_minor`. Returns the change.
    fn post_total(&self, driver: Option<DriverId>, kind: EntryKind, account: Account, total_minor: i64) -> Result<i64> {
        let change_minor = total_minor - self.sum_entries_minor(driver, kind)?;
        self.post_entry(driver, kind, account, change_minor).map(|()| change_minor)
    }

    /// Pays what the position of a phone refunds into the balance. That of a first phone also has the member's own
    /// refunds, which have references, and go to the bank.
    fn return_refunds(&self, driver: DriverId) -> Result<()> {
        let condition = "WHERE kind = 'refund' AND file_id IS NULL AND (member_id = '#' || ?1
                             OR reference IS NULL AND member_id = (SELECT member_id FROM members WHERE driver = ?1))";
        let sql = format!("SELECT coalesce(sum(amount_minor), 0) FROM payables {condition}");
        if let amount_minor @ 1.. = self.treasury.query_row(&sql, [driver])? {
            self.treasury.execute(&format!("UPDATE payables SET file_id = '' {condition}"), [driver])?;
            self.post_entry(Some(driver), EntryKind::Return, Account::RefundsOwed, amount_minor)?;
        }
        Ok(())
    }

    pub fn settle_balance(&self) -> Result<()> {
        let (balances, positions) = (SharedBalances::new(self.treasury), Positions::new(self.treasury));
        positions.update_positions(self.time)?;
        for phone in Phones::new(self.treasury).list_phones(self.member_id, self.time)? {
            self.return_refunds(phone.driver)?;
            if phone.state == PhoneState::Closed {
                let overdraft_minor = positions.load_position(Some(phone.driver))?.terms.lost_overdraft_minor;
                self.post_total(Some(phone.driver), EntryKind::Overdraft, Account::Losses, -overdraft_minor)?;
            }
        }
        balances.add_payments(self.member_id, self.time)?;
        let refund = Repayment::for_reference(self.member_id.into(), REFUND_REFERENCE.into());
        let (refund_minor, unpaid_minor) = refund.sum_amounts(self.treasury)?;
        let paid_minor = refund_minor - unpaid_minor;
        // The member's money that has not gone to the bank.
        let mut funds_minor = balances.sum_entries_minor(self.member_id)? - paid_minor;
        for kind in [EntryKind::Refund, EntryKind::Forfeit, EntryKind::Loss] {
            funds_minor -= self.sum_entries_minor(None, kind)?;
        }
        for (driver, debt_minor) in balances.list_receivables_minor(self.member_id)? {
            if let repaid_minor @ 1.. = debt_minor.min(funds_minor) {
                self.post_entry(driver, EntryKind::Debt, Account::Chargebacks, -repaid_minor)?;
                let member_id = driver.is_none().then_some(self.member_id);
                self.treasury.execute("INSERT INTO member_changes VALUES (?, ?)", (member_id, driver))?;
                funds_minor -= repaid_minor;
            }
        }
        let sql = "SELECT is_forfeited FROM balance_settlements WHERE member_id = ?";
        if let Some(is_forfeited) = self.treasury.find_row::<bool>(sql, [self.member_id])? {
            let forfeited_minor = if is_forfeited { funds_minor.max(0) } else { 0 };
            let refund_minor = paid_minor + funds_minor.max(0) - forfeited_minor;
            self.post_total(None, EntryKind::Forfeit, Account::ForfeitedCredit, -forfeited_minor)?;
            self.post_total(None, EntryKind::Loss, Account::Losses, (-funds_minor).max(0))?;
            let change_minor = self.post_total(None, EntryKind::Refund, Account::RefundsOwed, -refund_minor)?;
            refund.add_amount(self.treasury, -change_minor)?;
        }
        positions.update_positions(self.time)
    }

    /// Makes the balance of a member who has left payable, or if `is_forfeited` the cooperative's income. A negative one
    /// is a loss. The decision also covers what arrives later. Returns the amount that it has added.
    pub fn refund_balance(&self, is_forfeited: bool) -> Result<i64> {
        let kind = if is_forfeited { EntryKind::Forfeit } else { EntryKind::Refund };
        let previous_minor = self.sum_entries_minor(None, kind)?;
        self.treasury.execute("REPLACE INTO balance_settlements VALUES (?, ?)", (self.member_id, is_forfeited))?;
        self.settle_balance()?;
        Ok(previous_minor - self.sum_entries_minor(None, kind)?)
    }
}
