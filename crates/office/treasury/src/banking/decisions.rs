//! What a clerk decides about bank transactions. [`Decisions::undo_decision`] takes each decision back.

use super::TransactionState::{
    Chargeback, Credited, Dismissed, Doubtful, Duplicate, Itemized, Outgoing, Refunded, Returned, Reversed, Unmatched,
    Void,
};
use super::bookings::Bookings;
use super::matching::Matcher;
use super::reports::{CLERK_SOURCE, Reports};
use super::{BankTransactionRow, BankTransactions, BankingError, Duplicates, Transfer, Transfers};
use crate::accounting::reversals::Reversals;
use crate::{LostTransfers, Payments, Prices, Result, Reversal, Treasury, TreasuryError};

#[derive(Clone, Copy)]
pub struct Decisions<'a> {
    treasury: &'a Treasury,
    transactions: BankTransactions<'a>,
    bookings: Bookings<'a>,
    transfers: Transfers<'a>,
    reversals: Reversals<'a>,
    time: i64,
}

impl<'a> Decisions<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self {
            treasury,
            transactions: BankTransactions::new(treasury),
            bookings: Bookings::new(treasury, time),
            transfers: Transfers::new(treasury),
            reversals: Reversals::new(treasury, time),
            time,
        }
    }

    /// Credits a payment to `member`, or charges a reversal back to them. A payment that is already credited moves to
    /// `member` if it is uncollected. With `remembers_payer`, later payments from the same account match `member`.
    pub fn assign_transaction(self, id: &str, member: &str, remembers_payer: bool) -> Result<BankTransactionRow> {
        let (mut row, member_id) =
            (self.transactions.get_transaction(id)?, Payments::new(self.treasury).get_member_id(member)?);
        let note = match row.state {
            Unmatched | Outgoing if row.amount_minor < 0 => {
                return self.link_debit(id, &self.get_reversed_id(&row, member_id)?);
            }
            // A clerk may have linked it to a transfer by mistake.
            Unmatched if row.is_manual => self.transfers.unlink_transaction(&row.id, self.time).map(|()| None)?,
            Unmatched => None,
            Credited if row.member_id.as_ref() != Some(&member_id) => {
                if self.bookings.get_payment(&row)?.record.is_some() {
                    return Err(row.reject_action("moved, because its credit has been issued; undo it first"));
                }
                self.bookings.release_credit(&mut row)?;
                row.note.take()
            }
            _ => return Err(row.reject_action("assigned")),
        };
        row.is_manual = true;
        self.bookings.credit_member(&mut row, &member_id)?;
        if remembers_payer && !row.iban.is_empty() {
            self.treasury.execute("REPLACE INTO payer_accounts VALUES (?, ?)", (&row.iban, &member_id))?;
        }
        self.bookings.set_state(&mut row, Credited, note).map(|()| row)
    }

    /// Returns the member's latest payment of the debit's amount, or else the next smaller one if the difference can be
    /// the bank's charges.
    fn get_reversed_id(self, debit: &BankTransactionRow, member_id: String) -> Result<String> {
        let sql = "SELECT id FROM bank_transactions WHERE member_id = ?1 AND +booking_time <= ?2
                   AND amount_minor <= ?3 AND 2 * amount_minor > ?3 - ?4
                   AND state IN ('credited', 'refunded', 'reversed') AND counterpart_id IS NULL
                   ORDER BY abs(?3 - ?4 - amount_minor), state != 'reversed', state != 'credited', booking_time DESC LIMIT 1";
        let id =
            self.treasury.find_row(sql, (&member_id, debit.booking_time, -debit.amount_minor, debit.charges_minor))?;
        let amount = Prices::new(self.treasury).get_currency()?.format_amount(-debit.amount_minor);
        Ok(id.ok_or(BankingError::NoPaymentToReverse { member_id, amount })?)
    }

    /// Books a debit as the reversal of the credit `target_id`, or as the execution of the order `target_id`. What it
    /// has beyond their amount is the bank's charges. The debit of a lost payment file may have returned several credits.
    /// An unmatched credit is marked as the return of the transfer `target_id`.
    pub fn link_debit(self, id: &str, target_id: &str) -> Result<BankTransactionRow> {
        let mut debit = self.transactions.get_transaction(id)?;
        if debit.state == Unmatched && debit.amount_minor > 0 && !self.transfers.list_transfers(target_id)?.is_empty() {
            return self.link_returned_transfer(debit, target_id);
        }
        let is_further_credit = debit.state == Chargeback
            && !debit.order_id.is_empty()
            && self.transfers.list_transfers(&debit.order_id)?.is_empty()
            && self.transfers.list_transfers(target_id)?.is_empty();
        if !(is_further_credit || matches!(debit.state, Unmatched | Outgoing)) || debit.amount_minor >= 0 {
            return Err(debit.reject_action("linked, which takes a debit that reverses nothing yet"));
        }
        let currency = Prices::new(self.treasury).get_currency()?;
        let (_, debit_minor) = self.bookings.list_reversed_credits(&debit)?;
        let check_amount = |target_minor: i64| match target_minor {
            _ if (1..=debit_minor).contains(&target_minor) => Ok(()),
            _ => Err(BankingError::reject_amounts(&currency, [(id, -debit_minor), (target_id, target_minor)])),
        };
        if !is_further_credit {
            self.bookings.remove_booking(&mut debit, "linked")?;
        }
        if self.transfers.list_transfers(target_id)?.is_empty() {
            let mut credit = self.transactions.get_original(target_id)?;
            check_amount(credit.amount_minor)?;
            self.bookings.reverse_credit(&mut credit, Some(&mut debit))?;
        } else {
            let mut transfers =
                self.transfers.select_transfers(target_id, "debited again", |transfer| transfer.debit_id.is_none())?;
            if transfers.iter().any(|transfer| transfer.reason.is_none()) {
                transfers.retain(|transfer| transfer.reason.is_none());
            }
            check_amount(transfers.iter().map(|transfer| transfer.amount_minor).sum())?;
            let note = self.transfers.execute_transfers(&transfers, Some(id), self.time)?;
            self.bookings.set_state(&mut debit, Outgoing, Some(note))?;
        }
        Matcher::new(self.treasury, self.time).rematch_debits().map(|()| debit)
    }

    /// It replaces an earlier link of `credit`.
    fn link_returned_transfer(self, mut credit: BankTransactionRow, transfer_id: &str) -> Result<BankTransactionRow> {
        self.transfers.unlink_transaction(&credit.id, self.time)?;
        let transfers = self.transfers.select_transfers(transfer_id, "returned", Transfer::is_returnable)?;
        let [transfer] = &transfers[..] else {
            return Err(credit.reject_action("linked to a whole payment file; give the ID of one transfer"));
        };
        if credit.amount_minor > transfer.amount_minor {
            let amounts = [(&*credit.id, credit.amount_minor), (transfer_id, transfer.amount_minor)];
            return Err(BankingError::reject_amounts(&Prices::new(self.treasury).get_currency()?, amounts).into());
        }
        self.transfers.mark_returned(transfer, &credit.id, self.time)?;
        let note = self.transfers.describe_return(transfer, &credit)?;
        (credit.member_id, credit.is_manual) = (None, true);
        self.bookings.set_state(&mut credit, Unmatched, Some(note)).map(|()| credit)
    }

    /// Makes an unmatched credit payable to its payer, or a returned transfer to its payee, in the next payment file.
    pub fn return_transaction(self, id: &str) -> Result<BankTransactionRow> {
        let mut row = self.transactions.get_transaction(id)?;
        if row.state != Unmatched || row.amount_minor < 0 {
            return Err(row.reject_action("returned"));
        }
        match self.transfers.find_returned_transfer(&row)? {
            Some(transfer) => self.transfers.mark_returned(&transfer, id, self.time)?,
            None if !row.order_id.is_empty() => {
                return Err(row.reject_action("returned, because it matches no single executed transfer of its order; link it to its transfer first"));
            }
            None if row.iban.is_empty() => {
                return Err(
                    row.reject_action("returned without the payer's IBAN; return it at the bank and dismiss it")
                );
            }
            None => {}
        }
        self.bookings.return_credit(&mut row).map(|()| row)
    }

    /// Removes an unmatched transaction that is no member's money from the books. A doubtful one becomes a duplicate.
    pub fn dismiss_transaction(self, id: &str, reason: &str) -> Result<BankTransactionRow> {
        let mut row = self.transactions.get_transaction(id)?;
        match row.state {
            Doubtful => return Duplicates::new(self.treasury, self.time).merge_transaction(id, None),
            Unmatched => self.bookings.remove_booking(&mut row, "dismissed")?,
            _ => return Err(row.reject_action("dismissed")),
        }
        row.member_id = None;
        self.bookings.set_state(&mut row, Dismissed, Some(reason.into())).map(|()| row)
    }

    /// Takes back the transaction's last booking, whether a clerk or an import made it, by further entries.
    pub fn undo_decision(self, id: &str) -> Result<BankTransactionRow> {
        let (mut row, duplicates) = (self.transactions.get_transaction(id)?, Duplicates::new(self.treasury, self.time));
        match (row.state, row.counterpart_id.clone()) {
            (Credited | Refunded | Returned, _) => self.bookings.release_credit(&mut row)?,
            (Reversed | Void, _) => self.bookings.reinstate_credit(&mut row)?,
            (Chargeback, Some(credit_id)) => {
                self.bookings.reinstate_credit(&mut self.transactions.get_transaction(&credit_id)?)?
            }
            (Duplicate, _) => duplicates.undo_merge(&mut row)?,
            (Unmatched, _) if row.is_split_part() => duplicates.undo_split(&mut row)?,
            (Unmatched, _) if self.transfers.find_marked_transfer(&row)?.is_some() => {
                self.transfers.unlink_transaction(&row.id, self.time)?;
                row.is_manual = true;
                self.bookings.set_state(&mut row, Unmatched, Some("Its link to a transfer was undone.".into()))?
            }
            // An accepted difference is no movement of its own.
            (Dismissed, _) if row.source == CLERK_SOURCE && !row.is_split_part() => {
                self.bookings.set_state(&mut row, Duplicate, None)?
            }
            (Dismissed | Outgoing, _) => {
                self.bookings.remove_booking(&mut row, "undone")?;
                row.is_manual = true;
                Matcher::new(self.treasury, self.time).book_transaction(&mut row)?;
            }
            (Unmatched | Doubtful | Itemized | Chargeback, _) => return Err(row.reject_action("undone")),
        }
        self.transactions.get_transaction(id)
    }

    /// Makes the amounts of a payment file, a transfer or a `mark-paid` reference payable again. Returns their sum.
    pub fn reject_order(self, order_id: &str, reason: &str) -> Result<i64> {
        let amount_minor = self.transfers.reject_order(order_id, reason, self.time)?;
        Matcher::new(self.treasury, self.time).rematch_debits().map(|()| amount_minor)
    }

    /// Returns the bank transaction of a payment, and the reference of that transaction's latest payment.
    fn resolve_reference(self, reference: &str) -> Result<(Option<BankTransactionRow>, String)> {
        let row = self.transactions.find_by_payment(reference)?;
        let payment = row.as_ref().map(|row| self.bookings.get_payment(row)).transpose()?;
        Ok((row, payment.map_or_else(|| reference.into(), |payment| payment.reference)))
    }

    /// Cancels an uncollected payment that was recorded in error. Money that the bank has reported becomes unmatched.
    /// Importing the same row again changes nothing, and a corrected row may reuse the reference.
    pub fn void_payment(self, reference: &str) -> Result<Reversal> {
        let (row, reference) = self.resolve_reference(reference)?;
        let payment = self.reversals.get_uncollected_payment(&reference)?;
        if let Some(mut row) = row.filter(|row| row.state == Credited) {
            if Reports::new(self.treasury).is_reported_by_bank(&row.id)? {
                self.bookings.release_credit(&mut row)?;
                return self.reversals.describe_payment(&payment);
            }
            row.previous_state = Some(Credited);
            self.bookings.set_state(&mut row, Void, None)?;
        }
        self.reversals.reverse_payment(&payment, "void", payment.kind.get_source(), &payment.reference)
    }

    /// Books the reversal of a payment. Credit that has been collected cannot be taken back, so it becomes a debt.
    pub fn charge_back(self, reference: &str) -> Result<Reversal> {
        let (row, reference) = self.resolve_reference(reference)?;
        let payment = self.reversals.get_payment(&reference)?.require_money()?;
        match row {
            None => {
                return self.reversals.reverse_payment(&payment, "charged back", payment.kind.get_source(), &reference);
            }
            Some(row) if row.state == Reversed => {}
            Some(mut row) if matches!(row.state, Credited | Refunded) => {
                self.bookings.reverse_credit(&mut row, None)?
            }
            Some(_) => return Err(TreasuryError::AlreadyReversed { reference, state: "void".into() }),
        }
        self.reversals.describe_payment(&payment)
    }

    /// Cancels an uncollected payment, and makes its amount payable to the member. After a restore, it also repeats the
    /// paid refund of a payment whose later chargeback has been entered first.
    pub fn refund_payment(self, reference: &str) -> Result<Reversal> {
        let (row, reference) = self.resolve_reference(reference)?;
        match row {
            Some(mut row) if matches!(row.state, Credited | Refunded) => {
                self.bookings.set_state(&mut row, Refunded, None)?
            }
            Some(row) => {
                let payment = self.bookings.get_payment(&row)?;
                return match LostTransfers::new(self.treasury).attribute_to_reversed_payment(&payment)? {
                    true => self.reversals.describe_payment(&payment),
                    false => Err(row.reject_action("refunded")),
                };
            }
            None => {}
        }
        self.reversals.refund_payment(&reference)
    }
}
