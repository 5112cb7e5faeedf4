//! One row for each movement on the bank account, however many files report it.

use std::collections::BTreeSet;

use cowbridge_bank::{BankTransaction, ReferenceIndex};
use jiff::civil::{Date, date};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::BankingError;
use super::reports::CLERK_SOURCE;
use super::transfers::find_order_id;
use crate::{DAY_S, Paged, Payments, Result, Treasury, TreasuryError};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TransactionState {
    /// May be one of `candidate_ids`, and is not booked until a clerk decides.
    #[default]
    Doubtful,
    /// Another report of `counterpart_id`, or of several transactions.
    Duplicate,
    /// A row of `import-payments` whose money never arrived.
    Void,
    /// A batch whose items have its whole amount.
    Itemized,
    /// Waits for a clerk. A credit is in the suspense account; a debit is not booked.
    Unmatched,
    /// A member's payment.
    Credited,
    /// A member's payment that is payable to the member again.
    Refunded,
    /// A credit that the bank has taken back.
    Reversed,
    /// The debit that took a credit back.
    Chargeback,
    /// Payable to the payer.
    Returned,
    /// No member's money, such as interest.
    Dismissed,
    /// A debit for transfers of a payment file, or one outside these books, such as a fee.
    Outgoing,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct BankTransactionRow {
    /// From its first report.
    pub id: String,
    /// The ID of its batch, or else its own.
    pub(super) entry_id: String,
    /// The source of its first report.
    pub(super) source: String,
    /// Noon UTC of the booking date. [`crate::localize_date`] gives the cooperative's noon.
    pub booking_time: i64,
    /// Negative for a debit. A batch keeps only the part that is not itemized.
    pub amount_minor: i64,
    pub name: String,
    pub iban: String,
    pub reference: String,
    pub end_to_end_id: String,
    pub text: String,
    pub state: TransactionState,
    /// While the transaction waits for a clerk, only a suggestion.
    pub member_id: Option<String>,
    pub note: Option<String>,
    pub(super) charges_minor: i64,
    pub(super) is_reversal: bool,
    pub is_batch: bool,
    /// A clerk has undone its booking, so only a clerk books it again.
    pub(super) is_manual: bool,
    pub(super) town: String,
    pub(super) country: String,
    /// The members whose references it quotes, one per line.
    pub(crate) referenced_members: String,
    /// The payment file or transfer that it quotes.
    pub order_id: String,
    /// The transactions that it may repeat, likeliest first, separated by spaces.
    pub candidate_ids: String,
    /// The original of a duplicate, the credit of a chargeback, or the debit of a reversed credit.
    pub counterpart_id: Option<String>,
    /// The `match_key` of its latest payment.
    pub(super) payment_key: Option<String>,
    /// The earlier state of a reversed or void credit.
    pub(super) previous_state: Option<TransactionState>,
}

/// Returns the number of days since 1970.
pub(super) fn convert_to_day(booking_date: Date) -> i64 {
    booking_date.duration_since(date(1970, 1, 1)).as_secs() / DAY_S
}

pub(super) fn convert_to_booking_time(day: i64) -> i64 {
    day * DAY_S + DAY_S / 2
}

impl BankTransactionRow {
    pub(super) fn new(transaction: &BankTransaction, source: &str, references: &ReferenceIndex) -> Self {
        let transaction = transaction.clone();
        let mut row = Self {
            entry_id: transaction.id.clone(),
            id: transaction.id,
            source: source.into(),
            booking_time: convert_to_booking_time(convert_to_day(transaction.booking_date)),
            amount_minor: transaction.amount_minor,
            name: transaction.counterparty_name,
            iban: transaction.counterparty_iban,
            reference: transaction.reference,
            end_to_end_id: transaction.end_to_end_id,
            text: transaction.text,
            charges_minor: transaction.charges_minor,
            is_reversal: transaction.is_reversal,
            town: transaction.counterparty_town,
            country: transaction.counterparty_country,
            ..Self::default()
        };
        row.resolve_references(references, &transaction.detail_text, &transaction.order_ids);
        row
    }

    /// Sets `referenced_members` and `order_id`.
    pub(super) fn resolve_references(&mut self, references: &ReferenceIndex, detail_text: &str, order_ids: &[String]) {
        let texts = [&self.reference, &self.text, detail_text];
        let member_ids = BTreeSet::from_iter(texts.iter().flat_map(|text| references.find_members(text)));
        self.referenced_members = Vec::from_iter(member_ids).join("\n");
        let quoted_ids = texts
            .into_iter()
            .chain([&*self.end_to_end_id])
            .chain(order_ids.iter().map(String::as_str))
            .filter_map(find_order_id);
        // A transfer's ID extends that of its file.
        self.order_id = quoted_ids.max_by_key(String::len).unwrap_or_default();
    }

    /// Fills the empty fields from another report of the same transaction. Returns whether that changed any.
    pub(super) fn add_details(&mut self, other: &Self) -> bool {
        let previous = self.clone();
        for (field, value) in [
            (&mut self.name, &other.name),
            (&mut self.iban, &other.iban),
            (&mut self.reference, &other.reference),
            (&mut self.end_to_end_id, &other.end_to_end_id),
            (&mut self.text, &other.text),
            (&mut self.town, &other.town),
            (&mut self.country, &other.country),
            (&mut self.referenced_members, &other.referenced_members),
            (&mut self.order_id, &other.order_id),
        ] {
            if field.is_empty() {
                field.clone_from(value);
            }
        }
        self.is_reversal |= other.is_reversal;
        if self.charges_minor == 0 {
            self.charges_minor = other.charges_minor;
        }
        *self != previous
    }

    /// Returns whether a clerk has split it off another transaction.
    pub fn is_split_part(&self) -> bool {
        self.source == CLERK_SOURCE && self.entry_id != self.id
    }

    /// Returns whether it is not booked, and an import has found a transaction that it may repeat.
    pub fn has_possible_original(&self) -> bool {
        self.state == TransactionState::Doubtful && !self.candidate_ids.is_empty()
    }

    pub(super) fn has_candidate(&self, id: &str) -> bool {
        self.candidate_ids.split(' ').any(|candidate_id| candidate_id == id)
    }

    /// Returns whether a member's or a payee's money depends on it.
    pub(super) fn is_allocated(&self) -> bool {
        use TransactionState::{Chargeback, Credited, Refunded, Returned, Reversed};
        matches!(self.state, Credited | Refunded | Reversed | Chargeback | Returned)
    }

    pub(super) fn reject_action(&self, action: &'static str) -> TreasuryError {
        match self.state {
            TransactionState::Doubtful => {
                BankingError::Doubtful { id: self.id.clone(), candidate_ids: self.candidate_ids.clone() }
            }
            state => BankingError::InvalidState { id: self.id.clone(), state: state.into(), action },
        }
        .into()
    }
}

/// Reads and writes the rows. It books nothing.
#[derive(Clone, Copy)]
pub struct BankTransactions<'a> {
    treasury: &'a Treasury,
}

impl<'a> BankTransactions<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(super) fn find_transaction(self, id: &str) -> Result<Option<BankTransactionRow>> {
        self.treasury.find_row("SELECT * FROM bank_transactions WHERE id = ?", [id])
    }

    pub fn get_transaction(self, id: &str) -> Result<BankTransactionRow> {
        Ok(self.find_transaction(id)?.ok_or_else(|| BankingError::UnknownTransaction(id.into()))?)
    }

    /// Returns the parts that a clerk has split off the transaction `id`, and the other transactions of that batch.
    pub(super) fn list_parts(self, id: &str) -> Result<Vec<BankTransactionRow>> {
        let sql = "SELECT * FROM bank_transactions WHERE entry_id = ?1 AND id != ?1 AND state != 'duplicate'";
        self.treasury.query_rows(sql, [id])
    }

    pub(super) fn has_split_parts(self, id: &str) -> Result<bool> {
        let sql = "SELECT count(*) > 0 FROM bank_transactions
                   WHERE entry_id = ?1 AND id != ?1 AND source = ?2 AND state != 'duplicate'";
        self.treasury.query_row(sql, (id, CLERK_SOURCE))
    }

    /// Follows merges to the transaction that counts.
    pub fn get_original(self, id: &str) -> Result<BankTransactionRow> {
        match self.get_transaction(id)? {
            BankTransactionRow { state: TransactionState::Duplicate, counterpart_id: Some(id), .. } => {
                self.get_original(&id)
            }
            row => Ok(row),
        }
    }

    /// `reference` is that of the transaction's payment, or its ID.
    pub(super) fn find_by_payment(self, reference: &str) -> Result<Option<BankTransactionRow>> {
        let match_key = Payments::new(self.treasury).list_payments(reference)?.pop().map(|payment| payment.match_key);
        let sql = "SELECT * FROM bank_transactions WHERE payment_key = ?1 OR (id = ?1 AND +payment_key NOT NULL)";
        self.treasury.find_row(sql, [match_key])
    }

    /// Returns the unmatched and doubtful transactions, oldest first.
    pub fn list_waiting(self, page_index: u32) -> Result<Paged<BankTransactionRow>> {
        let sql = "SELECT * FROM bank_transactions INDEXED BY waiting_transactions
                   WHERE state IN ('unmatched', 'doubtful') ORDER BY booking_time, id";
        self.treasury.query_page(sql, [], page_index)
    }

    /// Returns the transactions with this ID, bank reference, structured reference, end-to-end ID, IBAN or member.
    /// Newest first.
    pub(crate) fn search_transactions(self, text: &str, page_index: u32) -> Result<Paged<BankTransactionRow>> {
        self.treasury.query_page(
            "SELECT * FROM bank_transactions
             WHERE id = ?1 OR substr(id, 14) = nullif(ltrim(?1, '0'), '') OR reference = ?1 OR iban = ?1
             OR end_to_end_id = ?2 OR member_id = ?1
             ORDER BY booking_time DESC, id",
            (String::from_iter(text.split_whitespace()).to_uppercase(), text.trim()),
            page_index,
        )
    }

    /// Gives a new row an ID that no other has. Banks repeat references.
    pub(super) fn make_id_unique(self, row: &mut BankTransactionRow) -> Result<()> {
        let (first_id, mut number) = (row.id.clone(), 1);
        while self.find_transaction(&row.id)?.is_some() {
            number += 1;
            row.id = format!("{first_id}#{number}");
        }
        if row.entry_id == first_id {
            row.entry_id.clone_from(&row.id);
        }
        Ok(())
    }

    pub(super) fn save_transaction(self, row: &BankTransactionRow) -> Result<()> {
        let (state, previous_state) = (<&str>::from(row.state), row.previous_state.map(<&str>::from));
        let values = params![
            row.id,
            row.entry_id,
            row.source,
            row.booking_time,
            row.amount_minor,
            row.name,
            row.iban,
            row.reference,
            row.end_to_end_id,
            row.text,
            state,
            row.member_id,
            row.note,
            row.charges_minor,
            row.is_reversal,
            row.is_batch,
            row.is_manual,
            row.town,
            row.country,
            row.referenced_members,
            row.order_id,
            row.candidate_ids,
            row.counterpart_id,
            row.payment_key,
            previous_state,
            row.amount_minor
        ];
        let sql = format!("REPLACE INTO bank_transactions VALUES (?{})", ", ?".repeat(values.len() - 1));
        self.treasury.execute(&sql, values).map(drop)
    }
}
