//! The changes of a bank transaction's state, each with its journal entries. Each saves the rows that it changes.
//!
//! Money always passes through the state `Unmatched`, so every booking has an inverse.

use super::TransactionState::{self, Chargeback, Credited, Doubtful, Refunded, Returned, Reversed, Unmatched, Void};
use super::identity::MAX_CANDIDATE_COUNT;
use super::{BankTransactionRow, BankTransactions, Transfers};
use crate::accounting::payments::{Payment, compute_match_key};
use crate::accounting::payouts::Repayment;
use crate::accounting::reversals::Reversals;
use crate::{Account, Journal, NewPayment, Payments, Prices, Result, Treasury, TreasuryError};

#[derive(Clone, Copy)]
pub(super) struct Bookings<'a> {
    treasury: &'a Treasury,
    time: i64,
}

impl<'a> Bookings<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self { treasury, time }
    }

    /// Only for a change that moves no money.
    pub fn set_state(self, row: &mut BankTransactionRow, state: TransactionState, note: Option<String>) -> Result<()> {
        (row.state, row.note) = (state, note);
        row.previous_state.take_if(|_| !matches!(state, Reversed | Void));
        BankTransactions::new(self.treasury).save_transaction(row)
    }

    fn post_credit(self, row: &BankTransactionRow, kind: &str, debit: Account, credit: Account) -> Result<()> {
        Journal::new(self.treasury).begin_entry(kind, self.time).with_reference(&row.id).post(
            debit,
            credit,
            row.amount_minor.max(0),
        )
    }

    /// Leaves a transaction that is not booked to a clerk.
    pub fn book_unmatched(self, row: &mut BankTransactionRow, note: String) -> Result<()> {
        self.post_credit(row, "unmatched payment", Account::Bank, Account::Suspense)?;
        self.set_state(row, Unmatched, Some(note))
    }

    /// Takes a transaction that is not allocated out of the books. The caller sets its state.
    pub fn remove_booking(self, row: &mut BankTransactionRow, kind: &str) -> Result<()> {
        assert!(!row.is_allocated(), "id={} has state={:?}", row.id, row.state);
        if std::mem::take(&mut row.state) == Unmatched {
            self.post_credit(row, kind, Account::Suspense, Account::Bank)?;
        }
        Transfers::new(self.treasury).unlink_transaction(&row.id, self.time)
    }

    /// `row` is not booked.
    pub fn mark_doubtful(self, row: &mut BankTransactionRow, candidate_ids: &[String]) -> Result<()> {
        row.candidate_ids = candidate_ids.join(" ");
        let others = match candidate_ids {
            [] => "a payment that is no bank transaction".into(),
            [first, second, ..] if candidate_ids.len() > MAX_CANDIDATE_COUNT => format!(
                "{first}, {second} or one of more than {} others. Only the likeliest are listed, so search for its payer",
                MAX_CANDIDATE_COUNT - 2
            ),
            [first, second, rest @ ..] if rest.len() > 1 => format!("{first}, {second} or {} others", rest.len()),
            ids => ids.join(" or "),
        };
        self.set_state(row, Doubtful, Some(format!("It may be a duplicate of {others}.")))
    }

    /// `row` is unmatched or not booked. A refusal comes before the first write.
    pub fn credit_member(self, row: &mut BankTransactionRow, member_id: &str) -> Result<()> {
        // A grant holds the hash of its payment's reference, so a reference that was collected cannot be used again.
        let (mut reference, mut number) = (row.id.clone(), 1);
        while Payments::new(self.treasury)
            .list_payments(&reference)?
            .iter()
            .any(|payment| payment.record.is_some() || payment.void_kind.is_none())
        {
            number += 1;
            reference = format!("{}~{number}", row.id);
        }
        let payment = NewPayment {
            id: reference,
            member_id: member_id.into(),
            amount_minor: row.amount_minor,
            booking_time: Some(row.booking_time),
            utc_time: None,
            text: None,
        };
        self.credit_payment(row, &payment)
    }

    pub fn credit_payment(self, row: &mut BankTransactionRow, payment: &NewPayment) -> Result<()> {
        let source = if row.state == Unmatched { Account::Suspense } else { Account::Bank };
        row.member_id = Payments::new(self.treasury).book_bank_payment(source, payment, self.time)?.member_id;
        row.payment_key = Some(compute_match_key(&payment.id));
        self.set_state(row, Credited, None)
    }

    /// Like [`Self::credit_member`], but returns the reason for a refusal.
    pub fn try_credit_member(self, row: &mut BankTransactionRow, member_id: &str) -> Result<Option<String>> {
        match self.credit_member(row, member_id) {
            Err(error @ (TreasuryError::AccountClosed(_) | TreasuryError::AmountOutOfRange { .. })) => {
                Ok(Some(format!("It cannot be credited: {error}.")))
            }
            result => result.map(|()| None),
        }
    }

    /// Returns the latest payment of a transaction that has been credited.
    pub fn get_payment(self, row: &BankTransactionRow) -> Result<Payment> {
        self.treasury
            .query_row("SELECT * FROM payments WHERE match_key = ? ORDER BY id DESC LIMIT 1", [&row.payment_key])
    }

    fn get_repayment(self, row: &BankTransactionRow) -> Result<Repayment> {
        Ok(match row.state {
            Refunded => Repayment::for_payment(&self.get_payment(row)?),
            _ => Repayment::for_transaction(&row.id),
        })
    }

    /// Adds `sign` times the amount of a refunded or returned credit to what is payable for it, against `account`. A
    /// returned transfer is payable in full, so its charges are a loss.
    fn change_repayment(self, row: &BankTransactionRow, sign: i64, kind: &str, account: Account) -> Result<()> {
        let repayment = self.get_repayment(row)?;
        let charges_minor = match row.state {
            Refunded => 0,
            _ if sign > 0 => Transfers::new(self.treasury).compute_return_charges(row)?,
            _ => (repayment.sum_amounts(self.treasury)?.0 - row.amount_minor).max(0),
        };
        repayment.add_amount(self.treasury, sign * (row.amount_minor + charges_minor))?;
        let entry = Journal::new(self.treasury).begin_entry(kind, self.time).with_reference(&row.id);
        entry.post(account, Account::RefundsOwed, sign * row.amount_minor)?;
        entry.post(Account::Losses, Account::RefundsOwed, sign * charges_minor)
    }

    pub fn return_credit(self, row: &mut BankTransactionRow) -> Result<()> {
        self.change_repayment(row, 1, "return", Account::Suspense)?;
        row.member_id = None;
        self.set_state(row, Returned, None)
    }

    /// Moves a credited, refunded or returned credit to the suspense account. Collected credit becomes a debt.
    pub fn release_credit(self, row: &mut BankTransactionRow) -> Result<()> {
        let note = if row.state == Credited {
            let payment = self.get_payment(row)?;
            Reversals::new(self.treasury, self.time).reverse_payment(&payment, "void", Account::Suspense, &row.id)?;
            self.treasury.execute(
                "DELETE FROM payer_accounts WHERE iban = ? AND member_id = ?",
                (&row.iban, &payment.member_id),
            )?;
            let debt =
                if payment.record.is_some() { ", who has collected its credit and now owes the amount" } else { "" };
            format!("It was taken from {}{debt}.", payment.format_owner())
        } else {
            if self.get_repayment(row)?.sum_amounts(self.treasury)?.1 < row.amount_minor {
                return Err(row.reject_action("undone after it was paid, unless the bank rejects the transfer"));
            }
            self.change_repayment(row, -1, "repayment cancelled", Account::Suspense)?;
            "Its repayment was cancelled.".into()
        };
        (row.member_id, row.is_manual) = (None, true);
        self.set_state(row, Unmatched, Some(note))
    }

    /// Books that the bank has taken `credit` back. If it was repaid as well, its payer owes the amount.
    pub fn reverse_credit(self, credit: &mut BankTransactionRow, debit: Option<&mut BankTransactionRow>) -> Result<()> {
        let debit_id = debit.as_ref().map(|debit| debit.id.clone());
        match credit.state {
            Credited => {
                let (payment, reference) = (self.get_payment(credit)?, debit_id.as_ref().unwrap_or(&credit.id));
                Reversals::new(self.treasury, self.time).reverse_payment(
                    &payment,
                    "charged back",
                    Account::Bank,
                    reference,
                )?;
            }
            Unmatched => {
                credit.member_id = None;
                self.post_credit(credit, "charged back", Account::Suspense, Account::Bank)?;
            }
            Refunded | Returned => self.change_repayment(credit, -1, "charged back", Account::Bank)?,
            // A clerk has entered the reversal before a statement reported it.
            Reversed if credit.counterpart_id.is_none() => {}
            _ => return Err(credit.reject_action("reversed")),
        }
        if credit.state != Reversed {
            credit.previous_state = Some(credit.state);
        }
        credit.counterpart_id = debit_id;
        self.set_state(credit, Reversed, None)?;
        debit.map_or(Ok(()), |debit| self.update_chargeback(debit, &credit.id))
    }

    /// Returns the credits that `debit` reverses, and the amount by which it exceeds them.
    pub fn list_reversed_credits(self, debit: &BankTransactionRow) -> Result<(Vec<BankTransactionRow>, i64)> {
        let sql = "SELECT * FROM bank_transactions WHERE counterpart_id = ? AND +state = 'reversed' ORDER BY rowid";
        let credits: Vec<BankTransactionRow> = self.treasury.query_rows(sql, [&debit.id])?;
        let excess_minor = -debit.amount_minor - credits.iter().map(|credit| credit.amount_minor).sum::<i64>();
        Ok((credits, excess_minor))
    }

    /// Derives the state of `debit` from its credits, after the link to `changed_id` has been added or removed.
    fn update_chargeback(self, debit: &mut BankTransactionRow, changed_id: &str) -> Result<()> {
        let (credits, excess_minor) = self.list_reversed_credits(debit)?;
        let Some(credit) = credits.iter().max_by_key(|credit| credit.id == changed_id) else {
            (debit.member_id, debit.counterpart_id, debit.is_manual) = (None, None, true);
            return self.set_state(debit, Unmatched, Some(format!("It does not reverse {changed_id}.")));
        };
        (debit.member_id, debit.counterpart_id) = (credit.member_id.clone(), Some(credit.id.clone()));
        let charges = match excess_minor {
            0 => String::new(),
            _ => {
                let amount = Prices::new(self.treasury).get_currency()?.format_amount(excess_minor);
                let kind = if debit.order_id.is_empty() { "charges" } else { "other transfers or charges" };
                format!(", with {kind} of {amount}")
            }
        };
        let credit_ids = Vec::from_iter(credits.iter().map(|credit| credit.id.as_str())).join(", ");
        self.set_state(debit, Chargeback, Some(format!("Reverses {credit_ids}{charges}.")))
    }

    /// The inverse of [`Self::reverse_credit`].
    pub fn reinstate_credit(self, credit: &mut BankTransactionRow) -> Result<()> {
        if let Some(debit_id) = credit.counterpart_id.take() {
            let transactions = BankTransactions::new(self.treasury);
            transactions.save_transaction(credit)?;
            self.update_chargeback(&mut transactions.get_transaction(&debit_id)?, &credit.id)?;
        }
        let note = match (credit.previous_state.take(), credit.member_id.clone()) {
            (Some(state @ (Refunded | Returned)), _) => {
                self.set_state(credit, state, None)?;
                return self.change_repayment(credit, 1, "reversal undone", Account::Bank);
            }
            (Some(Credited), Some(member_id)) => self.try_credit_member(credit, &member_id)?,
            _ => Some("Its reversal was undone.".into()),
        };
        note.map_or(Ok(()), |note| self.book_unmatched(credit, note))
    }
}
