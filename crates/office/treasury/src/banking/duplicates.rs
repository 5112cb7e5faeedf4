//! What a clerk decides about how many movements there are: merging, separating and splitting transactions.

use super::TransactionState::{Dismissed, Doubtful, Duplicate, Outgoing, Unmatched, Void};
use super::bookings::Bookings;
use super::matching::Matcher;
use super::reports::{CLERK_SOURCE, Report, ReportKind, Reports};
use super::{BankTransactionRow, BankTransactions, BankingError};
use crate::{Prices, Result, Treasury};

#[derive(Clone, Copy)]
pub struct Duplicates<'a> {
    treasury: &'a Treasury,
    transactions: BankTransactions<'a>,
    reports: Reports<'a>,
    bookings: Bookings<'a>,
    matcher: Matcher<'a>,
}

/// Orders rows by how much they help to book a transaction.
fn rank_details(row: &BankTransactionRow) -> (i64, [bool; 4]) {
    let [has_order, has_member, has_iban] =
        [&row.order_id, &row.referenced_members, &row.iban].map(|text| !text.is_empty());
    (-row.amount_minor.abs(), [has_order, row.is_reversal, has_member, has_iban])
}

/// Returns whether `row` is an item, and `total` its batch, a candidate for the total of its batch, or a larger part that
/// a clerk has split off its batch.
fn is_part_of(row: &BankTransactionRow, total: &BankTransactionRow) -> bool {
    let is_larger_part =
        total.is_split_part() && total.entry_id == row.entry_id && total.amount_minor.abs() > row.amount_minor.abs();
    row.entry_id != row.id
        && (row.entry_id == total.id
            || is_larger_part
            || row.candidate_ids == total.id && row.amount_minor != total.amount_minor)
}

impl<'a> Duplicates<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self {
            treasury,
            transactions: BankTransactions::new(treasury),
            reports: Reports::new(treasury),
            bookings: Bookings::new(treasury, time),
            matcher: Matcher::new(treasury, time),
        }
    }

    /// Records that `id` and `original_id` are one movement. The default is the likeliest candidate of a doubtful
    /// transaction. Any other becomes a duplicate of no single one, such as a total whose items came as entries.
    pub fn merge_transaction(self, id: &str, original_id: Option<&str>) -> Result<BankTransactionRow> {
        let mut row = self.transactions.get_transaction(id)?;
        if !matches!(row.state, Doubtful | Unmatched | Outgoing | Dismissed) {
            return Err(row.reject_action("merged"));
        }
        let original = match original_id {
            Some(original_id) => Some(self.get_mergeable(&row, original_id)?),
            None if row.state == Doubtful => {
                let results = row.candidate_ids.split_whitespace().map(|id| self.get_mergeable(&row, id));
                results.min_by_key(Result::is_err).transpose()?
            }
            None => None,
        };
        match original {
            Some(original) if !is_part_of(&row, &original) && !self.is_remainder_of(&row, &original)? => {
                self.merge_pair(row, original)?
            }
            // An item is only a part of its batch, and keeps its reports.
            _ => {
                self.bookings.remove_booking(&mut row, "duplicate")?;
                self.bookings.set_state(&mut row, Duplicate, None)?;
            }
        }
        self.matcher.rematch_debits()?;
        self.transactions.get_transaction(id)
    }

    /// Returns whether `row` has the amount that a clerk has not split off `total`.
    fn is_remainder_of(self, row: &BankTransactionRow, total: &BankTransactionRow) -> Result<bool> {
        Ok(row.id != total.id
            && row.amount_minor == total.amount_minor
            && self.transactions.has_split_parts(&total.id)?)
    }

    fn get_mergeable(self, row: &BankTransactionRow, original_id: &str) -> Result<BankTransactionRow> {
        let original = self.transactions.get_original(original_id)?;
        if is_part_of(row, &original) || self.is_remainder_of(row, &original)? {
            return Ok(original);
        }
        if original.id == row.id || self.reports.share_statement(&row.id, &original.id)? {
            return Err(BankingError::Distinct { id: row.id.clone(), other_id: original.id }.into());
        }
        let get_amount =
            |row: &BankTransactionRow| Result::Ok(self.reports.find_amount(&row.id)?.unwrap_or(row.amount_minor));
        let amounts = [(&*row.id, get_amount(row)?), (&original.id, get_amount(&original)?)];
        if amounts[0].1 != amounts[1].1 {
            return Err(BankingError::reject_amounts(&Prices::new(self.treasury).get_currency()?, amounts).into());
        }
        Ok(original)
    }

    /// Unless somebody has decided on the original, the row with more details is kept and booked.
    fn merge_pair(self, mut duplicate: BankTransactionRow, mut original: BankTransactionRow) -> Result<()> {
        let is_undecided = matches!(original.state, Unmatched | Outgoing) && !original.is_manual;
        let is_swapped = original.state == Void
            || original.state == Doubtful && duplicate.state != Doubtful
            || is_undecided && rank_details(&duplicate) > rank_details(&original);
        self.bookings.remove_booking(&mut duplicate, "duplicate")?;
        if is_swapped {
            self.bookings.remove_booking(&mut original, "duplicate")?;
            std::mem::swap(&mut duplicate, &mut original);
        }
        (duplicate.counterpart_id, duplicate.member_id) = (Some(original.id.clone()), None);
        self.bookings.set_state(&mut duplicate, Duplicate, Some(format!("Repeats {}.", original.id)))?;
        self.reports.merge_reports(&duplicate.id, &original.id)?;
        self.update_booking_time(&mut original)?;
        match original.state {
            _ if is_swapped => self.matcher.book_transaction(&mut original),
            Doubtful => self.update_candidates(&mut original),
            _ => Ok(()),
        }
    }

    /// Removes the candidates that have been merged into `row`, and books it if none is left.
    fn update_candidates(self, row: &mut BankTransactionRow) -> Result<()> {
        let mut ids = Vec::new();
        for id in row.candidate_ids.split_whitespace() {
            ids.extend((self.transactions.get_original(id)?.id != row.id).then(|| id.to_owned()));
        }
        if ids.is_empty() { self.matcher.book_transaction(row) } else { self.bookings.mark_doubtful(row, &ids) }
    }

    fn update_booking_time(self, row: &mut BankTransactionRow) -> Result<()> {
        row.booking_time = self.reports.find_booking_time(&row.id)?.unwrap_or(row.booking_time);
        self.transactions.save_transaction(row)
    }

    pub(super) fn undo_merge(self, row: &mut BankTransactionRow) -> Result<()> {
        let mut candidate_ids = Vec::from_iter(row.candidate_ids.split_whitespace().map(str::to_owned));
        match row.counterpart_id.take() {
            Some(original_id) => {
                let mut original = self.transactions.get_original(&original_id)?;
                self.reports.unmerge_reports(&row.id, &original.id)?;
                self.update_booking_time(&mut original)?;
                candidate_ids.retain(|id| *id != original.id);
                candidate_ids.insert(0, original.id);
            }
            None if row.source == CLERK_SOURCE => return Err(row.reject_action("undone")),
            None if candidate_ids.is_empty() => return self.matcher.book_transaction(row),
            None => {}
        }
        self.bookings.mark_doubtful(row, &candidate_ids)
    }

    /// Makes the unmatched totals of a day doubtful if the credits that only other statements list add up to them.
    pub(crate) fn mark_repeated_totals(self) -> Result<()> {
        let sql = "SELECT * FROM bank_transactions INDEXED BY unmatched_transactions
                   WHERE state = 'unmatched' AND amount_minor > 0 AND NOT is_manual AND entry_id = id AND order_id = ''
                   AND (is_batch OR name || iban || referenced_members = '') ORDER BY booking_time";
        let mut totals: Vec<BankTransactionRow> = self.treasury.query_rows(sql, [])?;
        for day_totals in totals.chunk_by_mut(|left, right| left.booking_time == right.booking_time) {
            let sql = "SELECT count(*), coalesce(sum(amount_minor), 0) FROM bank_transactions AS entry
                       WHERE booking_time = ?1 AND amount_minor > 0 AND entry_id = id AND NOT is_batch AND source != ?2
                       AND state NOT IN ('doubtful', 'duplicate', 'void')
                       AND NOT EXISTS (SELECT 1 FROM bank_reports WHERE transaction_id = entry.id AND source = ?2)";
            let (entry_count, sum_minor): (usize, i64) =
                self.treasury.query_row(sql, (day_totals[0].booking_time, &day_totals[0].source))?;
            let has_one_source = day_totals.iter().all(|total| total.source == day_totals[0].source);
            let total_minor: i64 = day_totals.iter().map(|total| total.amount_minor).sum();
            if !has_one_source || entry_count <= day_totals.len() || sum_minor != total_minor {
                continue;
            }
            for total in day_totals {
                self.bookings.remove_booking(total, "possible duplicate")?;
                // If a clerk separates it, it stays so.
                (total.is_manual, total.candidate_ids) = (true, String::new());
                let note = format!("Other files list {entry_count} credits on its day, which it may be the total of.");
                self.bookings.set_state(total, Doubtful, Some(note))?;
            }
        }
        Ok(())
    }

    /// Records that a doubtful transaction is none of its candidates, and books it.
    pub fn separate_transaction(self, id: &str) -> Result<BankTransactionRow> {
        let mut row = self.transactions.get_transaction(id)?;
        if row.state != Doubtful {
            return Err(row.reject_action("separated"));
        }
        if row.has_candidate(&row.entry_id) {
            let remainder_minor = self.transactions.get_transaction(&row.entry_id)?.amount_minor;
            if row.amount_minor.abs() > remainder_minor.abs() && self.transactions.has_split_parts(&row.entry_id)? {
                return Err(BankingError::ExceededBatch { id: row.id, batch_id: row.entry_id }.into());
            }
            self.change_amount(&row.entry_id, -row.amount_minor)?;
        }
        self.matcher.book_transaction(&mut row)?;
        self.matcher.rematch_debits()?;
        self.transactions.get_transaction(id)
    }

    /// Adds `change_minor` to the part of a transaction that is not itemized.
    fn change_amount(self, id: &str, change_minor: i64) -> Result<()> {
        let mut batch = self.transactions.get_transaction(id)?;
        if batch.is_allocated() || matches!(batch.state, Doubtful | Duplicate) {
            return Err(batch.reject_action("split or joined; undo it first"));
        }
        self.bookings.remove_booking(&mut batch, "itemized")?;
        (batch.amount_minor, batch.is_batch) = (batch.amount_minor + change_minor, true);
        self.matcher.book_transaction(&mut batch)
    }

    /// Makes `part_minor`, which is positive, of an unmatched transaction one of its own, and returns that.
    pub fn split_transaction(self, id: &str, part_minor: i64) -> Result<BankTransactionRow> {
        let row = self.transactions.get_transaction(id)?;
        if row.state != Unmatched || !(1..row.amount_minor.abs()).contains(&part_minor) {
            return Err(row.reject_action("split, which takes an unmatched transaction and a part of its amount"));
        }
        let mut part = BankTransactionRow {
            source: CLERK_SOURCE.into(),
            amount_minor: part_minor * row.amount_minor.signum(),
            is_batch: false,
            is_manual: true,
            charges_minor: 0,
            candidate_ids: String::new(),
            referenced_members: String::new(),
            payment_key: None,
            ..row
        };
        self.transactions.make_id_unique(&mut part)?;
        part.entry_id = id.into();
        self.change_amount(id, -part.amount_minor)?;
        self.reports.add_report(&part.id, &Report::new(&part, &part.id, ReportKind::Item))?;
        self.bookings.book_unmatched(&mut part, format!("It is a part of {id}.")).map(|()| part)
    }

    pub(super) fn undo_split(self, part: &mut BankTransactionRow) -> Result<()> {
        self.change_amount(&part.entry_id, part.amount_minor)?;
        self.reports.delete_reports(&part.id)?;
        self.bookings.remove_booking(part, "joined")?;
        self.bookings.set_state(part, Duplicate, Some(format!("It is a part of {} again.", part.entry_id)))
    }
}
