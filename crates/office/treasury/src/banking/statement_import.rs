//! Stores the transactions of one statement, each once.

use cowbridge_bank::{BankEntry, BankStatement, BankTransaction, ReferenceIndex};

use super::TransactionState::{Dismissed, Doubtful, Duplicate, Outgoing, Unmatched, Void};
use super::bookings::Bookings;
use super::identity::{Identity, identify_reports};
use super::matching::Matcher;
use super::reports::{Report, ReportKind, Reports};
use super::transactions::convert_to_day;
use super::{BankTransactionRow, BankTransactions, BankingError};
use crate::{Prices, ProgressTracker, Result, Treasury};

/// A transaction as one statement has it.
struct Occurrence {
    row: BankTransactionRow,
    report: Report,
    identity: Identity,
}

/// An amount of a statement, with the transaction that it has added or booked, if any.
pub(super) type ImportedAmount = (i64, Option<String>);

pub(super) struct StatementImport<'a> {
    treasury: &'a Treasury,
    transactions: BankTransactions<'a>,
    reports: Reports<'a>,
    bookings: Bookings<'a>,
    matcher: Matcher<'a>,
    references: ReferenceIndex<'a>,
}

impl<'a> StatementImport<'a> {
    pub fn new(treasury: &'a Treasury, member_ids: &'a [String], time: i64) -> Self {
        Self {
            treasury,
            transactions: BankTransactions::new(treasury),
            reports: Reports::new(treasury),
            bookings: Bookings::new(treasury, time),
            matcher: Matcher::new(treasury, time),
            references: ReferenceIndex::new(member_ids.iter().map(String::as_str)),
        }
    }

    pub fn import_statement(
        &self,
        statement: &BankStatement,
        progress: &ProgressTracker,
    ) -> Result<Vec<ImportedAmount>> {
        // A reversal may precede its payment in the file.
        let mut entries = (statement.entries.iter())
            .map(|entry| Ok((&entry.total, self.select_items(statement, entry)?)))
            .collect::<Result<Vec<_>>>()?;
        entries.sort_by_key(|(total, _)| (total.booking_date, total.amount_minor < 0));
        let (rows, mut reports): (Vec<_>, Vec<_>) = (entries.iter())
            .flat_map(|&(total, items)| {
                let kind = if items.is_some() { ReportKind::Batch } else { ReportKind::Entry };
                [(total, kind)].into_iter().chain(items.into_iter().flatten().map(|item| (item, ReportKind::Item)))
            })
            .map(|(transaction, kind)| self.convert_transaction(statement, transaction, kind))
            .unzip();
        let days = reports.iter().map(|report| report.day);
        let (first_day, last_day) = (days.clone().min(), days.max());
        for report in &mut reports {
            (report.is_on_first_day, report.is_on_last_day) =
                (Some(report.day) == first_day, Some(report.day) == last_day);
        }
        let identities = identify_reports(&reports, &self.reports.list_nearby(&reports)?);
        let mut occurrences = (rows.into_iter().zip(reports).zip(identities))
            .map(|((row, report), identity)| Occurrence { row, report, identity });
        let mut amounts = Vec::new();
        for (index, (_, items)) in entries.iter().enumerate() {
            progress.set_progress("importing transactions", index as u64, entries.len() as u64);
            let total = occurrences.next().expect("each entry has an occurrence");
            match items {
                None => amounts.push(self.import_transaction(total)?),
                Some(items) => amounts.extend(self.import_batch(total, occurrences.by_ref().take(items.len()))?),
            }
        }
        Ok(amounts)
    }

    /// Whether a CSV row is a batch depends on its mapping. A row that is stored keeps its kind, so that an edited mapping
    /// cannot book both a total and its items.
    fn select_items<'entry>(
        &self,
        statement: &BankStatement,
        entry: &'entry BankEntry,
    ) -> Result<Option<&'entry [BankTransaction]>> {
        let items = entry.items.as_deref();
        if !statement.source.starts_with("csv ") || entry.total.amount_minor <= 0 {
            return Ok(items);
        }
        let sql = "SELECT kind FROM bank_reports WHERE transaction_id = ?1 AND origin_id = ?1 AND source LIKE 'csv %'
                   AND amount_minor = ?2 ORDER BY rowid LIMIT 1";
        Ok(match self.treasury.find_row(sql, (&entry.total.id, entry.total.amount_minor))? {
            Some(ReportKind::Entry) => None,
            Some(ReportKind::Batch) => Some(items.unwrap_or_default()),
            _ => items,
        })
    }

    fn convert_transaction(
        &self,
        statement: &BankStatement,
        transaction: &BankTransaction,
        kind: ReportKind,
    ) -> (BankTransactionRow, Report) {
        let row = BankTransactionRow::new(transaction, &statement.source, &self.references);
        let report = Report {
            is_dated: transaction.is_dated,
            utc_day: transaction.utc_date.map(convert_to_day),
            statement_id: statement.id.clone(),
            bank_reference: transaction.bank_reference.clone(),
            entry_reference: transaction.entry_reference.clone(),
            uetr: transaction.uetr.clone(),
            opening_minor: statement.balances.map(|balances| balances.opening_minor),
            closing_minor: statement.balances.map(|balances| balances.closing_minor),
            // The text of a batch names whichever payers this file does not itemize.
            members: if kind == ReportKind::Batch { String::new() } else { row.referenced_members.clone() },
            ..Report::new(&row, &statement.digest, kind)
        };
        (row, report)
    }

    /// Stores the report. Returns its transaction, which is not saved yet, and whether the report has added to it.
    fn add_report(&self, Occurrence { row, report, identity }: &Occurrence) -> Result<(BankTransactionRow, bool)> {
        match identity {
            Identity::Changed { id, amount_minor } => {
                let currency = Prices::new(self.treasury).get_currency()?;
                let [stored_amount, amount] =
                    [*amount_minor, row.amount_minor].map(|minor| currency.format_amount(minor));
                Err(BankingError::ConflictingTransaction { id: id.clone(), stored_amount, amount }.into())
            }
            Identity::Known(id) => {
                let mut stored = self.transactions.get_transaction(id)?;
                if self.reports.add_report(id, report)? {
                    stored.booking_time = self.reports.find_booking_time(id)?.unwrap_or(stored.booking_time);
                }
                let has_new_details = stored.add_details(row);
                Ok((stored, has_new_details))
            }
            Identity::New | Identity::Doubtful(_) => {
                let mut row = row.clone();
                self.transactions.make_id_unique(&mut row)?;
                self.reports.add_report(&row.id, report).map(|_| (row, true))
            }
        }
    }

    fn import_transaction(&self, occurrence: Occurrence) -> Result<ImportedAmount> {
        let (mut row, has_new_details) = self.add_report(&occurrence)?;
        let (amount_minor, previous_state) = (occurrence.report.amount_minor, row.state);
        let is_unexplained = row.state == Unmatched || row.state == Outgoing && row.note.is_none();
        match &occurrence.identity {
            Identity::Doubtful(candidate_ids) => self.bookings.mark_doubtful(&mut row, candidate_ids)?,
            Identity::Known(_) => {
                if row.state == Void {
                    row.is_manual = true;
                    self.bookings
                        .book_unmatched(&mut row, "Its payment was voided, but the bank has received it.".into())?;
                } else if has_new_details && is_unexplained && !row.is_manual {
                    self.matcher.book_transaction(&mut row)?;
                } else {
                    self.transactions.save_transaction(&row)?;
                }
                return Ok((amount_minor, (row.state != previous_state).then_some(row.id)));
            }
            _ => self.matcher.book_transaction(&mut row)?,
        }
        Ok((amount_minor, Some(row.id)))
    }

    /// The batch's own row keeps the amount that no file has itemized.
    fn import_batch(&self, total: Occurrence, items: impl Iterator<Item = Occurrence>) -> Result<Vec<ImportedAmount>> {
        let ((mut batch, _), is_known) = (self.add_report(&total)?, matches!(total.identity, Identity::Known(_)));
        let candidate_ids = match total.identity {
            Identity::Doubtful(ids) => ids,
            _ if batch.state == Doubtful => batch.candidate_ids.split_whitespace().map(str::to_owned).collect(),
            _ => Vec::new(),
        };
        let mut candidates =
            candidate_ids.iter().map(|id| self.transactions.get_original(id)).collect::<Result<Vec<_>>>()?;
        let mut seen_ids = std::collections::HashSet::from([batch.id.clone()]);
        candidates.retain(|candidate| seen_ids.insert(candidate.id.clone()));
        batch.is_batch = true;
        self.transactions.save_transaction(&batch)?;

        // If a clerk has given the total or a part of it to somebody, its items must not be credited as well.
        let items = Vec::from_iter(items);
        let parts = self.list_conflicting_parts(&batch, &items)?;
        let mut allocated_id = (batch.is_allocated() || !parts.is_empty()).then(|| batch.id.clone());
        for candidate in &candidates {
            if allocated_id.is_none()
                && (candidate.is_allocated() || self.transactions.has_split_parts(&candidate.id)?)
            {
                allocated_id = Some(candidate.id.clone());
            }
        }
        let (mut amounts, mut stored_minor, mut reported_minor) =
            (Vec::new(), batch.amount_minor, total.report.amount_minor);
        for mut item in items {
            item.row.entry_id.clone_from(&batch.id);
            reported_minor -= item.row.amount_minor;
            match (&mut item.identity, &allocated_id) {
                (Identity::New, Some(id)) => item.identity = Identity::Doubtful(vec![id.clone()]),
                (Identity::New, None) => stored_minor -= item.row.amount_minor,
                (Identity::Doubtful(ids), _) if !parts.is_empty() => ids.push(batch.id.clone()),
                _ => {}
            }
            amounts.push(self.import_transaction(item)?);
        }
        // The pages of one statement itemize different parts, and different messages itemize the same part. Beside
        // conflicting parts, an item leaves the remainder only when a clerk separates it.
        let remainder_minor = match parts.is_empty() {
            true => std::cmp::min_by_key(reported_minor, stored_minor, |amount_minor| amount_minor.abs()),
            false => stored_minor,
        };
        let is_changed =
            !is_known || remainder_minor != batch.amount_minor && !batch.is_allocated() && batch.state != Duplicate;
        if is_changed {
            self.bookings.remove_booking(&mut batch, "itemized")?;
            batch.amount_minor = remainder_minor;
            self.book_remainder(&mut batch, candidates)?;
        }
        amounts.extend(
            (reported_minor != 0).then_some((reported_minor, (is_changed && remainder_minor != 0).then_some(batch.id))),
        );
        Ok(amounts)
    }

    /// Returns the parts that a clerk has split off `batch`, unless each is one of `items` and no earlier item waits.
    fn list_conflicting_parts(
        &self,
        batch: &BankTransactionRow,
        items: &[Occurrence],
    ) -> Result<Vec<BankTransactionRow>> {
        if !self.transactions.has_split_parts(&batch.id)? {
            return Ok(Vec::new());
        }
        let (parts, earlier_items): (Vec<_>, Vec<_>) =
            self.transactions.list_parts(&batch.id)?.into_iter().partition(BankTransactionRow::is_split_part);
        let mut unclaimed_items = Vec::from_iter(items);
        let is_itemized = |part: &BankTransactionRow| {
            let is_part = |item: &&Occurrence| match &item.identity {
                Identity::Known(id) => *id == part.id,
                Identity::Doubtful(ids) => {
                    ids.contains(&part.id)
                        && part.member_id.as_ref().is_none_or(|id| *id == item.row.referenced_members)
                }
                _ => false,
            };
            unclaimed_items.iter().position(is_part).map(|index| unclaimed_items.swap_remove(index)).is_some()
        };
        let has_waiting_item = earlier_items.iter().any(|item| item.state == Doubtful && item.has_candidate(&batch.id));
        Ok(if has_waiting_item || !parts.iter().all(is_itemized) { parts } else { Vec::new() })
    }

    /// Of two totals that may be one, the one that is less itemized waits for a clerk.
    fn book_remainder(&self, batch: &mut BankTransactionRow, candidates: Vec<BankTransactionRow>) -> Result<()> {
        let mut candidate_ids = Vec::new();
        for candidate in candidates {
            let mut candidate = self.transactions.get_transaction(&candidate.id)?;
            if matches!(candidate.state, Unmatched | Outgoing | Dismissed | Doubtful)
                && candidate.amount_minor.abs() > batch.amount_minor.abs()
            {
                let earlier_ids = candidate.candidate_ids.split_whitespace().filter(|id| *id != batch.id);
                let ids = Vec::from_iter([&*batch.id].into_iter().chain(earlier_ids).map(str::to_owned));
                self.bookings.remove_booking(&mut candidate, "possible duplicate")?;
                self.bookings.mark_doubtful(&mut candidate, &ids)?;
            } else {
                candidate_ids.push(candidate.id);
            }
        }
        match batch.amount_minor == 0 || candidate_ids.is_empty() {
            true => self.matcher.book_transaction(batch),
            false => self.bookings.mark_doubtful(batch, &candidate_ids),
        }
    }
}
