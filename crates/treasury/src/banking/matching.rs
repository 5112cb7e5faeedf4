//! Decides what a new bank transaction is, and books it. Anything uncertain waits for a clerk.

use cowbridge_bank::ReferenceIndex;

use super::payment_files::LOST_FILE_NOTE;
use super::{BankTransactionRow, TransactionState};
use crate::{DAY_S, Result, Treasury, TreasuryError};

/// How far apart two sources may date one payment: a weekend and a holiday.
const MAX_DUPLICATE_DISTANCE_S: i64 = 4 * DAY_S;

pub(super) struct Matcher<'a> {
    pub treasury: &'a Treasury,
    pub references: ReferenceIndex<'a>,
    /// `camt`, or the name of the CSV mapping. Transaction IDs are comparable only within one source.
    pub source: &'a str,
    pub time: i64,
}

impl Matcher<'_> {
    /// Books `transaction`, which arrives as unmatched, and sets its `state`, `member_id` and `note`.
    pub fn book_transaction(&self, transaction: &mut BankTransactionRow, is_reversal: bool) -> Result<()> {
        if transaction.amount_minor <= 0 {
            return self.book_debit(transaction, is_reversal);
        }
        transaction.note = self.credit_member(transaction, is_reversal)?.err();
        match transaction.note {
            None => transaction.state = TransactionState::Credited,
            Some(_) => self.treasury.record_unmatched(&transaction.id, transaction.amount_minor, self.time)?,
        }
        Ok(())
    }

    fn find_referenced_members(&self, transaction: &BankTransactionRow) -> Vec<String> {
        let matches =
            [&transaction.reference, &transaction.text].into_iter().map(|text| self.references.find_members(text));
        matches.into_iter().find(|member_ids| !member_ids.is_empty()).into_iter().flatten().map(str::to_owned).collect()
    }

    /// The inner error is the reason why the credit needs a clerk.
    fn credit_member(
        &self,
        transaction: &mut BankTransactionRow,
        is_reversal: bool,
    ) -> Result<std::result::Result<(), String>> {
        if let Some(destination) = self.treasury.find_transfer_destination(&transaction.end_to_end_id)? {
            return Ok(Err(format!(
                "The bank returned the transfer to {}. Correct the account, then pay it again.",
                destination.name
            )));
        }
        if is_reversal {
            return Ok(Err("The bank reversed an earlier debit.".into()));
        }
        let mut member_ids = self.find_referenced_members(transaction);
        if member_ids.is_empty() {
            let sql = "SELECT member_id FROM payer_accounts WHERE iban = ?1
                       UNION SELECT holder FROM bank_accounts INDEXED BY bank_accounts_by_iban
                       WHERE iban = ?1 AND kind = 'member'";
            member_ids = self.treasury.query_rows(sql, [&transaction.iban])?;
        }
        let member_id = match member_ids.as_slice() {
            [] => return Ok(Err("No member has this reference or bank account.".into())),
            [member_id] => member_id,
            _ => return Ok(Err(format!("It matches several members: {}.", member_ids.join(", ")))),
        };
        transaction.member_id = Some(member_id.clone());
        if let Some(reference) = self.find_possible_duplicate(transaction, member_id)? {
            return Ok(Err(format!("It may be payment {reference}, which came from a file of another format.")));
        }
        match self.treasury.record_payment(&transaction.to_payment(member_id), self.time) {
            Ok(_) => Ok(Ok(())),
            Err(
                error @ (TreasuryError::AccountClosed(_)
                | TreasuryError::AmountOutOfRange { .. }
                | TreasuryError::PaymentConflict { .. }),
            ) => Ok(Err(format!("It cannot be credited: {error}."))),
            Err(error) => Err(error),
        }
    }

    fn find_possible_duplicate(&self, transaction: &BankTransactionRow, member_id: &str) -> Result<Option<String>> {
        self.treasury.find_row(
            "SELECT reference FROM payments
             WHERE member_id = ?1 AND kind = 'bank' AND amount_minor = ?2 AND abs(time - ?3) <= ?4
             AND void_kind IS NOT 'void' AND reference != ?5
             AND NOT EXISTS (SELECT 1 FROM bank_transactions WHERE id = payments.reference AND source = ?6)",
            (
                member_id,
                transaction.amount_minor,
                transaction.booking_time,
                MAX_DUPLICATE_DISTANCE_S,
                &transaction.id,
                self.source,
            ),
        )
    }

    fn book_debit(&self, transaction: &mut BankTransactionRow, is_reversal: bool) -> Result<()> {
        transaction.member_id = self.find_referenced_members(transaction).pop();
        if self.treasury.is_from_lost_file(&transaction.end_to_end_id)? {
            transaction.note = Some(LOST_FILE_NOTE.into());
            return Ok(());
        }
        if !is_reversal {
            // CSV files do not mark reversals, and the cooperative's own transfers have no member reference.
            match transaction.member_id {
                Some(_) if transaction.amount_minor < 0 => {
                    transaction.note = Some("A debit with a member's reference may be a reversal.".into())
                }
                _ => transaction.state = TransactionState::Outgoing,
            }
            return Ok(());
        }
        let Some(original) = self.find_reversed_credit(transaction)? else {
            transaction.note = Some("The bank reversed a payment that could not be identified.".into());
            return Ok(());
        };
        let result = match original.state {
            TransactionState::Credited => self.treasury.charge_back(&original.id, &transaction.id, self.time).map(drop),
            _ => self.treasury.reverse_unmatched(&original.id, self.time),
        };
        if let Err(error @ TreasuryError::AlreadyReversed { .. }) = result {
            transaction.note = Some(format!("It cannot be charged back: {error}."));
            return Ok(());
        }
        result?;
        transaction.state = TransactionState::Chargeback;
        transaction.member_id = original.member_id.filter(|_| original.state == TransactionState::Credited);
        transaction.note = Some(format!("Reverses {}.", original.id));
        self.treasury.mark_reversed(&original.id)
    }

    /// Uses the most specific key that finds credits of the same amount. If they all belong to one member, as those of
    /// a standing order do, it takes the latest.
    fn find_reversed_credit(&self, reversal: &BankTransactionRow) -> Result<Option<BankTransactionRow>> {
        let keys = [
            ("end_to_end_id", reversal.end_to_end_id.as_str()),
            ("reference", &reversal.reference),
            ("member_id", reversal.member_id.as_deref().unwrap_or_default()),
            ("iban", &reversal.iban),
        ];
        for (column, value) in keys.into_iter().filter(|(_, value)| !value.is_empty()) {
            // Payers choose end-to-end IDs, so two of them may use the same one.
            let sql = format!(
                "SELECT * FROM bank_transactions WHERE {column} = ?1 AND amount_minor = ?2 AND booking_time <= ?3
                 AND (?4 IN ('', iban) OR iban = '') AND (?5 IN ('', reference) OR reference = '')
                 AND state IN ('credited', 'unmatched') ORDER BY booking_time DESC, rowid DESC"
            );
            let parameters =
                (value, -reversal.amount_minor, reversal.booking_time, &reversal.iban, &reversal.reference);
            let candidates: Vec<BankTransactionRow> = self.treasury.query_rows(&sql, parameters)?;
            if let Some(latest) = candidates.first() {
                let is_same_member = |other: &BankTransactionRow| {
                    other.state == TransactionState::Credited && other.member_id == latest.member_id
                };
                return Ok((candidates.len() == 1 || candidates.iter().all(is_same_member)).then(|| latest.clone()));
            }
        }
        Ok(None)
    }
}
