//! Finds the rows of a payment list that may be either a stored payment or the next one of a standing order.

use std::collections::{HashMap, HashSet};

use super::BankTransactions;
use super::TransactionState::Void;
use super::reports::{MAX_DATE_DISTANCE_DAYS, MAX_UNDATED_AGE_DAYS, Report, Reports};
use crate::{DAY_S, Members, NewPayment, Payments, Result, Treasury};

/// Shorter than the interval of a weekly standing order.
const MAX_REPETITION_DELAY_DAYS: i64 = 5;

/// The stored payments that a row may be.
pub(super) enum Resemblance {
    None,
    /// The transaction has the row's payer reference, member, amount and date.
    Known(String),
    /// A payment from the desk has no transaction, so the list may be empty.
    Doubtful(Vec<String>),
}

pub(super) struct StandingOrders<'a> {
    treasury: &'a Treasury,
    /// For each reference of a recent list without transaction IDs, whether the new list has all rows of such a list.
    recent_references: HashMap<String, bool>,
}

impl<'a> StandingOrders<'a> {
    /// Stores `references`, which are those of a list without transaction IDs, and otherwise empty.
    pub fn add_list(treasury: &'a Treasury, digest: &str, references: &[&str], time: i64) -> Result<Self> {
        let mut recent_references = HashMap::new();
        if !references.is_empty() {
            let sql = "DELETE FROM recent_payment_lists WHERE time < ?";
            treasury.execute(sql, [time - MAX_REPETITION_DELAY_DAYS * DAY_S])?;
            let new_references = HashSet::<&str>::from_iter(references.iter().copied());
            for keys in treasury.query_rows::<String>("SELECT match_keys FROM recent_payment_lists", [])? {
                let is_repeated = keys.lines().all(|key| new_references.contains(key));
                keys.lines().for_each(|key| *recent_references.entry(key.to_owned()).or_default() |= is_repeated);
            }
            let sql = "REPLACE INTO recent_payment_lists VALUES (?, ?, ?)";
            treasury.execute(sql, (digest, time, references.join("\n")))?;
        }
        Ok(Self { treasury, recent_references })
    }

    /// For a row with neither a transaction ID nor a date, before it is recorded. Returns whether its reference is
    /// known, and the list does not merely repeat or extend one of the last days.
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
    pub fn find_payment_without_id(&self, payment: &NewPayment, report: &Report) -> Result<Resemblance> {
        let Some(reference) = &payment.text else { return Ok(Resemblance::None) };
        let (owner, reports) =
            (Members::new(self.treasury).get_member(&payment.member_id)?, Reports::new(self.treasury));
        let mut stored_payments = Payments::new(self.treasury).list_payments(reference)?;
        stored_payments.retain(|stored| stored.text.is_none() && stored.matches_payment(payment, &owner));
        let Some(stored) = stored_payments.pop() else { return Ok(Resemblance::None) };
        let row = BankTransactions::new(self.treasury).find_by_payment(reference)?;
        let is_claimed =
            row.as_ref().map_or(Ok(false), |row| reports.has_other_listed_id(&row.id, &stored.match_key))?;
        // Once a clerk has seen the reference recur, an old payment raises no more doubt.
        let is_recurrence =
            |listed: &Report| listed.bank_reference != stored.match_key && listed.booked_member.is_some();
        let is_expired = report.day - stored.get_day() > MAX_UNDATED_AGE_DAYS
            && reports.list_rows_with_text(report)?.iter().any(is_recurrence);
        Ok(match row {
            _ if is_claimed || is_expired => Resemblance::None,
            Some(row) if stored.is_dated && report.is_dated && row.state != Void => Resemblance::Known(row.id),
            row => Resemblance::Doubtful(Vec::from_iter(row.filter(|row| row.state != Void).map(|row| row.id))),
        })
    }

    /// For a row with a new reference and no transaction ID. Finds the rows that had this reference beside an ID.
    pub fn find_payments_with_id(&self, report: &Report) -> Result<Resemblance> {
        let mut listed_reports = Reports::new(self.treasury).list_rows_with_text(report)?;
        listed_reports.retain(|listed| match listed.is_dated {
            _ if !report.is_dated => true,
            true => listed.day == report.day,
            false => report.day <= listed.day + MAX_DATE_DISTANCE_DAYS,
        });
        let ids = Vec::from_iter(listed_reports.into_iter().map(|listed| listed.transaction_id));
        Ok(if ids.is_empty() { Resemblance::None } else { Resemblance::Doubtful(ids) })
    }
}
