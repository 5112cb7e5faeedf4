//! Money that left in payment files which a restore has lost.
//!
//! No phone carries a payment file, and the bank may execute one days later, so only the treasurer can know of all of
//! them. A lost transfer is booked as a negative payable. That cancels the payout or refund in the payee's next
//! transfer, whether it is owed already or only after its period has been closed again.

use crate::accounting::payments::Payment;
use crate::accounting::payouts::Repayment;
use crate::banking::{AccountHolder, BankAccounts};
use crate::{Account, Journal, Members, Prices, Result, Treasury, TreasuryError};

/// Selects the rows of `payables` of the member `?1`.
const UNPAID_REFUNDS_SQL: &str = "kind = 'refund' AND member_id = ?1 AND +file_id IS NULL";

#[derive(Clone, Copy)]
pub struct LostTransfers<'a> {
    treasury: &'a Treasury,
}

impl<'a> LostTransfers<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Sets what the file has paid to the holder. Repeating it changes nothing, and another amount corrects it. For
    /// the cooperative it sets the bank's charges, which are outside these books.
    pub fn record_lost_transfer(
        self,
        file_id: &str,
        holder: AccountHolder,
        amount_minor: i64,
        time: i64,
    ) -> Result<()> {
        if self.treasury.find_row::<u32>("SELECT 1 FROM payment_files WHERE file_id = ?", [file_id])?.is_some() {
            return Err(TreasuryError::KnownPaymentFile(file_id.into()));
        }
        let (kind, account, holder, member) = match BankAccounts::new(self.treasury).resolve_holder(holder)? {
            AccountHolder::Host(payee) => ("payout", Account::OwedToHosts, payee, None),
            AccountHolder::Member(id) => {
                ("refund", Account::RefundsOwed, id.clone(), Some(Members::new(self.treasury).get_member(&id)?))
            }
            AccountHolder::Cooperative => {
                return self
                    .treasury
                    .execute("REPLACE INTO lost_file_charges VALUES (?, ?)", (file_id, amount_minor))
                    .map(drop);
            }
            AccountHolder::CooperativeQr => return Err(TreasuryError::TransferToCooperative),
        };
        let sql = "SELECT amount_minor FROM lost_transfers WHERE (file_id, kind, holder) = (?, ?, ?)";
        let change_minor = amount_minor - self.treasury.find_row(sql, (file_id, kind, &holder))?.unwrap_or(0);
        if change_minor == 0 {
            return Ok(());
        }
        self.treasury
            .execute("REPLACE INTO lost_transfers VALUES (?, ?, ?, ?)", (file_id, kind, &holder, amount_minor))?;
        let (payee, member_id) = member.map_or((Some(holder.clone()), None), |member| (member.name, member.member_id));
        let sql = "INSERT INTO payables (kind, period, payee, member_id, amount_minor)
                   SELECT ?, period, ?, ?, ? FROM open_period";
        self.treasury.execute(sql, (kind, payee, &member_id, -change_minor))?;
        member_id.map_or(Ok(()), |member_id| self.settle_paid_refunds(&member_id))?;
        let entry =
            Journal::new(self.treasury).begin_entry("paid out", time).with_party(&holder).with_reference(file_id);
        entry.post(account, Account::Bank, change_minor)
    }

    /// Returns whether lost files have paid the member more than the refunds in the books.
    pub(crate) fn has_unexplained_refund(self, member_id: &str) -> Result<bool> {
        Ok(self.sum_unpaid_refunds_minor(member_id)? < 0)
    }

    /// Lost transfers count as negative.
    fn sum_unpaid_refunds_minor(self, member_id: &str) -> Result<i64> {
        self.treasury.query_row(
            &format!("SELECT coalesce(sum(amount_minor), 0) FROM payables WHERE {UNPAID_REFUNDS_SQL}"),
            [member_id],
        )
    }

    /// Marks the member's refunds as paid once they add up to the lost transfers. No payment file does so, because it
    /// has no transfer of 0, and the member's position must know which refunds are paid.
    pub(crate) fn settle_paid_refunds(self, member_id: &str) -> Result<()> {
        if self.sum_unpaid_refunds_minor(member_id)? != 0 {
            return Ok(());
        }
        let sql = format!(
            "UPDATE payables SET file_id = '' WHERE {UNPAID_REFUNDS_SQL}
             AND EXISTS (SELECT 1 FROM lost_transfers WHERE kind = 'refund' AND holder = ?1)"
        );
        self.treasury.execute(&sql, [member_id]).map(drop)
    }

    /// Records that a lost transfer has refunded an uncollected `payment` before its chargeback, so that its member owes
    /// the amount. Returns false, and changes nothing, unless the lost transfers that no refund explains cover it.
    pub(crate) fn attribute_to_reversed_payment(self, payment: &Payment) -> Result<bool> {
        let (member, refund) = (payment.format_owner(), Repayment::for_payment(payment));
        let sql = "SELECT EXISTS (SELECT 1 FROM payables WHERE kind = 'refund' AND member_id = ? AND reference = ?)";
        if payment.record.is_some()
            || payment.void_kind.as_deref() != Some("charged back")
            || self.sum_unpaid_refunds_minor(&member)? > -payment.amount_minor
            || self.treasury.query_row(sql, (&member, &refund.reference))?
        {
            return Ok(false);
        }
        let sql = "INSERT INTO payables (kind, period, member_id, reference, amount_minor, file_id)
                   SELECT 'refund', period, ?1, ?2, ?3, '' FROM open_period
                   UNION ALL SELECT 'refund', period, ?1, NULL, -?3, '' FROM open_period";
        self.treasury.execute(sql, (&member, &refund.reference, payment.amount_minor))?;
        Repayment::for_account(member).add_amount(self.treasury, payment.amount_minor)?;
        refund.add_amount(self.treasury, -payment.amount_minor).map(|()| true)
    }

    /// Fails while the bank has debited more for a lost file than the books attribute to payees.
    pub(crate) fn require_lost_transfers(self) -> Result<()> {
        for (file_id, debited_minor) in self.list_lost_payment_files()? {
            let sql = "SELECT (SELECT coalesce(sum(amount_minor), 0) FROM lost_transfers WHERE file_id = ?1)
                            + (SELECT coalesce(sum(amount_minor), 0) FROM payables WHERE file_id = ?1)
                            + (SELECT coalesce(sum(amount_minor), 0) FROM lost_file_charges WHERE file_id = ?1)";
            if let missing_minor @ 1.. = debited_minor - self.treasury.query_row::<i64>(sql, [&file_id])? {
                let amount = Prices::new(self.treasury).get_currency()?.format_amount(missing_minor);
                return Err(TreasuryError::UnexplainedPaymentFile { file_id, amount });
            }
        }
        Ok(())
    }

    /// A transfer whose return has been dismissed does not count, so its payee stays owed. Nor do the credits that a
    /// clerk has linked to a debit, and any charges. Those are the ones that the bank reports, or the rest of a linked
    /// debit that quotes one transfer, if the credits are more than half of it.
    fn list_lost_payment_files(self) -> Result<Vec<(String, i64)>> {
        let sql = "SELECT lost_id, sum(CASE WHEN linked_minor IS NULL THEN -amount_minor - charges_minor
                                            WHEN order_id != lost_id AND 2 * linked_minor > -amount_minor THEN 0
                                            ELSE max(0, -amount_minor - linked_minor - charges_minor) END)
                   FROM (SELECT order_id, substr(order_id, 1, instr(order_id, '-') + 14) AS lost_id, amount_minor, charges_minor,
                                (SELECT sum(credit.amount_minor) FROM bank_transactions credit
                                 WHERE credit.counterpart_id = entry.id AND credit.state = 'reversed') AS linked_minor
                         FROM bank_transactions entry WHERE order_id != ''
                         AND iif(amount_minor < 0, state != 'duplicate', state = 'dismissed'))
                   WHERE lost_id NOT IN (SELECT file_id FROM payment_files) GROUP BY lost_id";
        self.treasury.query_rows(sql, [])
    }

    pub fn are_payouts_held(self) -> Result<bool> {
        self.treasury.query_row("SELECT are_payouts_held FROM status", [])
    }

    /// Holds payment files until [`Self::confirm_payouts`].
    pub fn hold_payouts(self) -> Result<()> {
        self.treasury.execute("UPDATE status SET are_payouts_held = 1", []).map(drop)
    }

    /// Whatever orders a transfer must call it first.
    pub fn require_confirmed_payouts(self) -> Result<()> {
        if self.are_payouts_held()? { Err(TreasuryError::PayoutsHeld) } else { self.require_lost_transfers() }
    }

    /// Takes the treasurer's word that every transfer since the backup is in the books.
    pub fn confirm_payouts(self) -> Result<()> {
        self.require_lost_transfers()?;
        self.treasury.execute("UPDATE status SET are_payouts_held = 0", []).map(drop)
    }
}
