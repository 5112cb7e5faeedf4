//! Finds the rows of a payment list that may be either a stored payment or the next one of a standing order.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use cowbridge_bank::compute_digest;

use super::BankTransactions;
use super::TransactionState::Void;
use super::reports::{MAX_DATE_DISTANCE_DAYS, MAX_UNDATED_AGE_DAYS, Report, Reports};
use crate::accounting::payments::compute_match_key;
use crate::{DAY_S, Members, NewPayment, Payments, Result, Treasury};

/// Shorter than the interval of a weekly standing order.
const MAX_REPETITION_DELAY_DAYS: i64 = 5;

/// The stored payments that a row may be.
pub(super) enum DuplicateMatch {
    None,
    /// The transaction has the row's payer reference, member, amount and date.
    Known(String),
    /// A payment from the desk has no transaction, so the list may be empty.
    Doubtful(Vec<String>),
}

/// The file that a list was read from. Two months' lists of standing orders differ in nothing else.
#[derive(Clone, Copy)]
pub struct ListFile<'a> {
    /// Labels errors.
    pub path: &'a Path,
    pub canonical_path: &'a Path,
    pub modification_time: Option<SystemTime>,
}

pub(super) struct StandingOrders<'a> {
    treasury: &'a Treasury,
    /// For each reference of a recent list without transaction IDs, whether the new list has its `file_version`.
    recent_references: HashMap<String, bool>,
    file_version: String,
}

impl<'a> StandingOrders<'a> {
    /// Stores the references of `payments`, unless `file` is `None` because the list has transaction IDs.
    pub fn add_list(
        treasury: &'a Treasury,
        payments: &[NewPayment],
        file: Option<ListFile>,
        time: i64,
    ) -> Result<Self> {
        let mut orders = Self { treasury, recent_references: HashMap::new(), file_version: String::new() };
        let Some(file) = file else { return Ok(orders) };
        let sql = "DELETE FROM recent_payment_lists WHERE time < ?";
        treasury.execute(sql, [time - MAX_REPETITION_DELAY_DAYS * DAY_S])?;
        let rows = BTreeMap::from_iter(
            payments.iter().map(|payment| (compute_match_key(&payment.id), (&payment.member_id, payment.amount_minor))),
        );
        let (path, rows_digest) = (file.canonical_path.to_string_lossy(), compute_digest(&serde_json::to_vec(&rows)?));
        let modification_time = file.modification_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        orders.file_version = compute_digest(&serde_json::to_vec(&(&path, modification_time, &rows_digest))?);
        // An edited file cannot be told from the next list that has overwritten it.
        let sql = "SELECT file_version = ?, match_keys FROM recent_payment_lists";
        for (is_repeated, match_keys) in treasury.query_rows::<(bool, String)>(sql, [&orders.file_version])? {
            for key in match_keys.lines() {
                *orders.recent_references.entry(key.to_owned()).or_default() |= is_repeated;
            }
        }
        let match_keys = Vec::from_iter(rows.into_keys()).join("\n");
        let sql = "REPLACE INTO recent_payment_lists VALUES (?, ?, ?)";
        treasury.execute(sql, (&orders.file_version, time, match_keys))?;
        Ok(orders)
    }

    /// Returns a digest of the path, the modification time and the rows.
    pub fn get_file_version(&self) -> &str {
        &self.file_version
    }

    /// For a row with neither a transaction ID nor a date, before it is recorded. Returns whether its reference is
    /// known, and the list is not an unmodified file of the last days.
    pub fn may_be_next_payment(&self, report: &Report) -> Result<bool> {
        if let Some(is_repeated) = self.recent_references.get(&report.bank_reference) {
            return Ok(!is_repeated);
        }
        let payment = Payments::new(self.treasury).list_payments(&report.bank_reference)?.pop();
        let last_day = Reports::new(self.treasury).find_last_listed_day(report)?.max(payment.map(|row| row.get_day()));
        Ok(last_day.is_some_and(|day| report.day - day > MAX_REPETITION_DELAY_DAYS))
    }

    /// For a row with a new transaction ID. Finds the payment that a list without transaction IDs has identified by the
    /// row's reference. Only one ID can be that payment's.
    pub fn find_payment_without_id(&self, payment: &NewPayment, report: &Report) -> Result<DuplicateMatch> {
        let Some(reference) = &payment.text else { return Ok(DuplicateMatch::None) };
        let (owner, reports) =
            (Members::new(self.treasury).get_member(&payment.member_id)?, Reports::new(self.treasury));
        let mut stored_payments = Payments::new(self.treasury).list_payments(reference)?;
        stored_payments.retain(|stored| stored.text.is_none() && stored.matches_payment(payment, &owner));
        let Some(stored) = stored_payments.pop() else { return Ok(DuplicateMatch::None) };
        let row = BankTransactions::new(self.treasury).find_by_payment(reference)?;
        let is_claimed =
            row.as_ref().map_or(Ok(false), |row| reports.has_other_listed_id(&row.id, &stored.match_key))?;
        // Once a clerk has seen the reference recur, an old payment raises no more doubt.
        let is_recurrence =
            |listed: &Report| listed.bank_reference != stored.match_key && listed.booked_member.is_some();
        let is_expired = report.day - stored.get_day() > MAX_UNDATED_AGE_DAYS
            && reports.list_rows_with_text(report)?.iter().any(is_recurrence);
        Ok(match row {
            _ if is_claimed || is_expired => DuplicateMatch::None,
            Some(row) if stored.is_dated && report.is_dated && row.state != Void => DuplicateMatch::Known(row.id),
            row => DuplicateMatch::Doubtful(Vec::from_iter(row.filter(|row| row.state != Void).map(|row| row.id))),
        })
    }

    /// For a row with a new reference and no transaction ID. Finds the rows that had this reference beside an ID.
    pub fn find_payments_with_id(&self, report: &Report) -> Result<DuplicateMatch> {
        let mut listed_reports = Reports::new(self.treasury).list_rows_with_text(report)?;
        listed_reports.retain(|listed| match listed.is_dated {
            _ if !report.is_dated => true,
            true => listed.day == report.day,
            false => report.day <= listed.day + MAX_DATE_DISTANCE_DAYS,
        });
        let ids = Vec::from_iter(listed_reports.into_iter().map(|listed| listed.transaction_id));
        Ok(if ids.is_empty() { DuplicateMatch::None } else { DuplicateMatch::Doubtful(ids) })
    }
}
