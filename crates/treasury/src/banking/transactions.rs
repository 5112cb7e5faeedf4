//! Stored bank transactions, and what a clerk does with those that matched no member.

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::BankingError;
use crate::{NewPayment, Paged, Result, Treasury};

#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TransactionState {
    /// Waits for a clerk. A credit is in the suspense account; a debit is not booked.
    Unmatched,
    /// A member's payment.
    Credited,
    /// A credit that the bank has taken back.
    Reversed,
    /// The debit that took a credit back.
    Chargeback,
    /// Payable to the payer.
    Returned,
    /// No member's money, a duplicate, or a batch total that was itemized later.
    Dismissed,
    /// An ordinary debit, such as a payout or a fee. It is not booked.
    Outgoing,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct BankTransactionRow {
    pub id: String,
    /// Noon UTC of the booking date, which is on that date in nearly every time zone.
    pub booking_time: i64,
    /// Negative for a debit.
    pub amount_minor: i64,
    pub name: String,
    pub iban: String,
    pub reference: String,
    pub end_to_end_id: String,
    pub text: String,
    pub state: TransactionState,
    /// For an unmatched transaction, only a suggestion.
    pub member_id: Option<String>,
    pub note: Option<String>,
}

impl BankTransactionRow {
    pub(super) fn to_payment(&self, member_id: &str) -> NewPayment {
        let (id, member_id, booking_time) = (self.id.clone(), member_id.into(), Some(self.booking_time));
        NewPayment { id, member_id, amount_minor: self.amount_minor, booking_time, text: None }
    }

    fn reject_action(&self, action: &'static str) -> crate::TreasuryError {
        BankingError::InvalidState { id: self.id.clone(), state: self.state.into(), action }.into()
    }
}

impl Treasury {
    pub(super) fn find_bank_transaction(&self, id: &str) -> Result<Option<BankTransactionRow>> {
        self.find_row("SELECT * FROM bank_transactions WHERE id = ?", [id])
    }

    pub fn get_bank_transaction(&self, id: &str) -> Result<BankTransactionRow> {
        Ok(self.find_bank_transaction(id)?.ok_or_else(|| BankingError::UnknownTransaction(id.into()))?)
    }

    /// Oldest first.
    pub fn list_unmatched_transactions(&self, page_index: u32) -> Result<Paged<BankTransactionRow>> {
        self.query_page(
            "SELECT * FROM bank_transactions WHERE state = 'unmatched' ORDER BY booking_time, rowid",
            [],
            page_index,
        )
    }

    /// Returns the transactions with this ID, bank reference, structured reference, end-to-end ID or IBAN, and the
    /// unmatched ones whose payer or message contains `text`. Newest first.
    pub fn search_bank_transactions(&self, text: &str, page_index: u32) -> Result<Paged<BankTransactionRow>> {
        self.query_page(
            "SELECT * FROM bank_transactions
             WHERE id = ?1 OR substr(id, 14) = ltrim(?1, '0') OR reference = ?1 OR iban = ?1 OR end_to_end_id = ?2
             UNION SELECT * FROM bank_transactions
             WHERE state = 'unmatched' AND instr(lower(name || ' ' || text), lower(?2))
             ORDER BY booking_time DESC, id",
            (String::from_iter(text.split_whitespace()).to_uppercase(), text.trim()),
            page_index,
        )
    }

    pub(super) fn set_transaction_state(
        &self,
        id: &str,
        state: TransactionState,
        member_id: Option<&str>,
        note: Option<&str>,
    ) -> Result<BankTransactionRow> {
        let sql = "UPDATE bank_transactions SET state = ?, member_id = ?, note = ? WHERE id = ?";
        self.execute(sql, (<&str>::from(state), member_id, note, id))?;
        self.get_bank_transaction(id)
    }

    /// Credits a payment to `member`, or charges a reversal back to them. A payment that is already credited moves to
    /// `member` if it is uncollected. With `remembers_payer`, later payments from the same account match `member`.
    pub fn assign_transaction(
        &self,
        id: &str,
        member: &str,
        remembers_payer: bool,
        time: i64,
    ) -> Result<BankTransactionRow> {
        let (transaction, member_id) = (self.get_bank_transaction(id)?, self.get_member_id(member)?);
        match transaction.state {
            TransactionState::Unmatched if transaction.amount_minor < 0 => {
                return self.assign_reversal(&transaction, member_id, time);
            }
            TransactionState::Unmatched => self.assign_unmatched(&transaction.to_payment(&member_id), time)?,
            TransactionState::Credited if transaction.member_id.as_ref() != Some(&member_id) => {
                self.void_payment(id, time)?;
                // A payment that was voided for this member before counts as recorded, and is not credited again.
                if !self.record_payment(&transaction.to_payment(&member_id), time)? {
                    return Err(transaction.reject_action("moved back to a member for whom it was voided"));
                }
                let sql = "DELETE FROM payer_accounts WHERE iban = ? AND member_id = ?";
                self.execute(sql, (&transaction.iban, &transaction.member_id))?;
            }
            _ => return Err(transaction.reject_action("assigned")),
        }
        if remembers_payer && !transaction.iban.is_empty() {
            self.execute("REPLACE INTO payer_accounts VALUES (?, ?)", (&transaction.iban, &member_id))?;
        }
        self.set_transaction_state(id, TransactionState::Credited, Some(&member_id), None)
    }

    /// Charges back the member's latest payment of the same amount that is not dated after the reversal.
    fn assign_reversal(
        &self,
        reversal: &BankTransactionRow,
        member_id: String,
        time: i64,
    ) -> Result<BankTransactionRow> {
        let sql = "SELECT reference FROM payments WHERE member_id = ? AND kind = 'bank' AND amount_minor = ?
                   AND void_kind IS NULL AND (time < ? OR NOT is_dated) ORDER BY time DESC LIMIT 1";
        let parameters = (&member_id, -reversal.amount_minor, reversal.booking_time + crate::DAY_S / 2);
        let Some(payment_id) = self.find_row::<String>(sql, parameters)? else {
            let amount = self.get_currency()?.format_amount(-reversal.amount_minor);
            return Err(BankingError::NoPaymentToReverse { member_id, amount }.into());
        };
        self.charge_back(&payment_id, &reversal.id, time)?;
        self.mark_reversed(&payment_id)?;
        self.set_transaction_state(&reversal.id, TransactionState::Chargeback, Some(&member_id), None)
    }

    pub(super) fn mark_reversed(&self, id: &str) -> Result<()> {
        self.execute("UPDATE bank_transactions SET state = 'reversed', note = NULL WHERE id = ?", [id]).map(drop)
    }

    /// Makes an unmatched credit payable to its payer, in the next payment file.
    pub fn return_transaction(&self, id: &str, time: i64) -> Result<BankTransactionRow> {
        let transaction = self.get_bank_transaction(id)?;
        if transaction.state != TransactionState::Unmatched || transaction.amount_minor < 0 {
            return Err(transaction.reject_action("returned"));
        }
        if transaction.iban.is_empty() && self.find_transfer_destination(&transaction.end_to_end_id)?.is_none() {
            return Err(
                transaction.reject_action("returned without the payer's IBAN; return it at the bank and dismiss it")
            );
        }
        self.return_unmatched(id, time)?;
        self.set_transaction_state(id, TransactionState::Returned, None, None)
    }

    /// Removes an unmatched transaction that is no member's money, such as interest or a duplicate, from the books.
    pub fn dismiss_transaction(&self, id: &str, reason: &str, time: i64) -> Result<BankTransactionRow> {
        let transaction = self.get_bank_transaction(id)?;
        if transaction.state != TransactionState::Unmatched {
            return Err(transaction.reject_action("dismissed"));
        }
        if transaction.amount_minor > 0 {
            self.dismiss_unmatched(id, time)?;
        }
        self.set_transaction_state(id, TransactionState::Dismissed, None, Some(reason))
    }
}
