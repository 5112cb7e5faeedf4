//! What each statement has said about a transaction.

use std::collections::BTreeSet;

use cowbridge_bank::{STATEMENT_SOURCE, compute_digest};
use rusqlite::params;
use serde::Deserialize;
use strum::IntoStaticStr;

use super::transactions::convert_to_booking_time;
use super::{BankTransactionRow, BankTransactions};
use crate::{DAY_S, Result, Treasury};

/// The source of the rows of `import-payments`.
pub(super) const LIST_SOURCE: &str = "list";
/// The source of a transaction that a clerk has entered.
pub(super) const CLERK_SOURCE: &str = "clerk";
/// How far apart two sources may date one transaction: a weekend with a holiday on each side.
pub(super) const MAX_DATE_DISTANCE_DAYS: i64 = 5;
/// How long before its estimated date a transaction without a booking date may have been booked.
pub(crate) const MAX_UNDATED_AGE_DAYS: i64 = 35;

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, IntoStaticStr, PartialEq)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(super) enum ReportKind {
    /// A whole entry. Without a payer, it may be the total of a batch.
    #[default]
    Entry,
    Batch,
    Item,
}

/// One occurrence of a transaction in a statement. Texts are empty where the statement has no value.
#[derive(Clone, Debug, Default, Deserialize)]
pub(super) struct Report {
    pub transaction_id: String,
    /// Its transaction before any merge. Until the report is stored, the ID that its file suggests.
    pub origin_id: String,
    pub source: String,
    /// Identifies the statement. Empty for a report from schema version 2.
    pub digest: String,
    pub day: i64,
    pub is_dated: bool,
    pub amount_minor: i64,
    pub kind: ReportKind,
    pub bank_reference: String,
    pub entry_reference: String,
    pub uetr: String,
    pub end_to_end_id: String,
    pub iban: String,
    pub reference: String,
    pub members: String,
    /// Words of lower-case ASCII.
    pub name: String,
    pub text_digest: String,
    /// The balances of its statement.
    pub opening_minor: Option<i64>,
    pub closing_minor: Option<i64>,
    /// Whether its statement has no entry of an earlier day, and none of a later one.
    pub is_on_first_day: bool,
    pub is_on_last_day: bool,
    /// The bank's ID of its statement, if each of that source's statements has entries of its own.
    pub statement_id: String,
    /// Whether it is from before schema version 4, when a time with an offset gave the day in UTC.
    pub has_utc_date: bool,
    /// The day that a new report would have had then, if that differs. It is not stored, nor are the following.
    #[serde(default)]
    pub utc_day: Option<i64>,
    /// The message of a new report, or of a stored report's transaction, in the form of `name`.
    #[serde(default)]
    pub text: String,
    /// The member who has its transaction. Empty if a clerk has taken it from a member and given it to none.
    #[serde(default)]
    pub booked_member: Option<String>,
    /// It stands for what a clerk has not split off a transaction.
    #[serde(default)]
    pub is_remainder: bool,
}

const REPORTS_SQL: &str = "SELECT bank_reports.*, text,
    CASE WHEN state IN ('credited', 'refunded', 'reversed') THEN member_id WHEN is_manual THEN '' END AS booked_member
    FROM bank_reports CROSS JOIN bank_transactions ON id = transaction_id";

/// Returns the words of `text` as they are in the `name` of a report.
fn normalize_name(text: &str) -> String {
    normalize_words(text).replace("ae", "a").replace("oe", "o").replace("ue", "u")
}

fn normalize_words(text: &str) -> String {
    let text = deunicode::deunicode(text).to_lowercase();
    Vec::from_iter(text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())).join(" ")
}

impl Report {
    /// Returns a dated report without the bank's references.
    pub fn new(row: &BankTransactionRow, digest: &str, kind: ReportKind) -> Self {
        let text = normalize_words(&row.text);
        Self {
            origin_id: row.id.clone(),
            source: row.source.clone(),
            digest: digest.into(),
            day: row.booking_time.div_euclid(DAY_S),
            is_dated: true,
            amount_minor: row.amount_minor,
            kind,
            end_to_end_id: if row.order_id.is_empty() { &row.end_to_end_id } else { &row.order_id }.to_uppercase(),
            // Exports also put masked and national account numbers into the IBAN's column.
            iban: if row.iban.parse::<cowbridge_bank::Iban>().is_ok() { row.iban.clone() } else { String::new() },
            reference: cowbridge_bank::normalize_bank_reference(&row.reference),
            members: row.referenced_members.clone(),
            name: normalize_name(&row.name),
            text: normalize_name(&row.text),
            text_digest: if text.is_empty() { text } else { compute_digest(text.as_bytes()) },
            ..Self::default()
        }
    }

    /// Returns whether a clerk has overruled the members whom it names.
    pub fn is_reassigned(&self) -> bool {
        !self.members.is_empty() && self.booked_member.as_ref().is_some_and(|member| *member != self.members)
    }

    pub fn has_bank_reference(&self) -> bool {
        !self.bank_reference.is_empty() || !self.entry_reference.is_empty()
    }

    /// Returns whether one of the two statements starts at the balance at which the other ends. Both reports are
    /// of one day. A balance can recur, so that day must also be the end of one statement and the start of the other.
    pub fn is_consecutive_with(&self, other: &Self) -> bool {
        let is_followed_by = |first: &Self, second: &Self| {
            first.closing_minor == second.opening_minor && first.is_on_last_day && second.is_on_first_day
        };
        self.source == other.source
            && self.opening_minor.and(other.opening_minor).is_some()
            && self.opening_minor != other.opening_minor
            && self.closing_minor != other.closing_minor
            && (is_followed_by(self, other) || is_followed_by(other, self))
    }

    /// Returns the earliest day that another source may give it.
    pub fn get_earliest_day(&self) -> i64 {
        self.day - if self.is_dated { MAX_DATE_DISTANCE_DAYS } else { MAX_UNDATED_AGE_DAYS }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Reports<'a> {
    treasury: &'a Treasury,
}

impl<'a> Reports<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the stored reports whose dates allow that they describe one of `reports`.
    pub fn list_nearby(self, reports: &[Report]) -> Result<Vec<Report>> {
        let days = (reports.iter().map(Report::get_earliest_day).min(), reports.iter().map(|report| report.day).max());
        let mut stored: Vec<Report> = self.treasury.query_rows(
            &format!(
                "{REPORTS_SQL} WHERE is_dated = 1 AND day BETWEEN ?1 AND ?2 + ?3
                 UNION ALL {REPORTS_SQL} WHERE is_dated = 0 AND day BETWEEN ?1 AND ?2 + ?4"
            ),
            (days.0, days.1, MAX_DATE_DISTANCE_DAYS, MAX_UNDATED_AGE_DAYS),
        )?;
        stored.iter_mut().for_each(|report| report.text = normalize_name(&report.text));
        let mut split_ids = BTreeSet::new();
        for part in stored.iter().filter(|report| report.source == CLERK_SOURCE) {
            split_ids.insert(BankTransactions::new(self.treasury).get_transaction(&part.origin_id)?.entry_id);
        }
        for id in split_ids {
            let row = BankTransactions::new(self.treasury).get_transaction(&id)?;
            let (source, members) = (CLERK_SOURCE.into(), String::new());
            let report = Report::new(&row, &id, ReportKind::Item);
            stored.push(Report { transaction_id: id, source, members, is_remainder: true, ..report });
        }
        Ok(stored)
    }

    /// Returns the rows of lists with the member, the amount and the payer's reference of `report`, newest first.
    pub fn list_rows_with_text(self, report: &Report) -> Result<Vec<Report>> {
        let sql = format!(
            "{REPORTS_SQL} WHERE bank_reports.source = 'list' AND members = ? AND text_digest = ?
             AND bank_reports.amount_minor = ? AND state != 'void' ORDER BY day DESC"
        );
        self.treasury.query_rows(&sql, (&report.members, &report.text_digest, report.amount_minor))
    }

    /// Returns the day of the latest row of a list with the identifier of `report`.
    pub fn find_last_listed_day(self, report: &Report) -> Result<Option<i64>> {
        let sql =
            "SELECT day FROM bank_reports WHERE source = 'list' AND bank_reference = ? ORDER BY +day DESC LIMIT 1";
        self.treasury.find_row(sql, [&report.bank_reference])
    }

    /// Returns whether a list has reported the transaction `id` with another identifier than `match_key`.
    pub fn has_other_listed_id(self, id: &str, match_key: &str) -> Result<bool> {
        let sql =
            "SELECT count(*) > 0 FROM bank_reports WHERE transaction_id = ? AND source = ? AND bank_reference != ?";
        self.treasury.query_row(sql, (id, LIST_SOURCE, match_key))
    }

    pub fn set_listed_member(self, id: &str, report: &Report) -> Result<()> {
        let sql = "UPDATE bank_reports SET members = ? WHERE transaction_id = ? AND source = 'list'";
        self.treasury.execute(sql, (&report.members, id)).map(drop)
    }

    /// Returns false if this statement has reported the transaction before.
    pub fn add_report(self, id: &str, report: &Report) -> Result<bool> {
        let kind = <&str>::from(report.kind);
        let values = params![
            id,
            report.source,
            report.digest,
            report.day,
            report.is_dated,
            report.amount_minor,
            kind,
            report.bank_reference,
            report.entry_reference,
            report.uetr,
            report.end_to_end_id,
            report.iban,
            report.reference,
            report.members,
            report.name,
            report.text_digest,
            report.opening_minor,
            report.closing_minor,
            report.is_on_first_day,
            report.is_on_last_day,
            report.statement_id
        ];
        let sql =
            "INSERT INTO bank_reports SELECT ?1, ?1, ?2, ?3, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0
                   WHERE NOT EXISTS (SELECT 1 FROM bank_reports WHERE transaction_id = ?1 AND digest = ?3)";
        Ok(self.treasury.execute(sql, values)? > 0)
    }

    /// Returns the booking time from the most reliable report.
    pub fn find_booking_time(self, id: &str) -> Result<Option<i64>> {
        let sql =
            "SELECT day FROM bank_reports WHERE transaction_id = ? ORDER BY source != ?, NOT is_dated, rowid LIMIT 1";
        Ok(self.treasury.find_row(sql, (id, STATEMENT_SOURCE))?.map(convert_to_booking_time))
    }

    /// Unlike the transaction's row, it includes the items of a batch.
    pub fn find_amount(self, id: &str) -> Result<Option<i64>> {
        self.treasury.find_row("SELECT amount_minor FROM bank_reports WHERE transaction_id = ? LIMIT 1", [id])
    }

    /// In lists, the treasurer's own reference is unique.
    /// Returns the transaction that has it, and whether a list has named the same member for it.
    pub fn find_listed_transaction(self, report: &Report) -> Result<Option<(String, bool)>> {
        let sql = "SELECT transaction_id, members = ? AS is_same FROM bank_reports
                   WHERE source = 'list' AND bank_reference = ? ORDER BY is_same DESC, rowid";
        self.treasury.find_row(sql, (&report.members, &report.bank_reference))
    }

    pub fn is_reported_by_bank(self, id: &str) -> Result<bool> {
        let sql = "SELECT count(*) > 0 FROM bank_reports WHERE transaction_id = ? AND source != ?";
        self.treasury.query_row(sql, (id, LIST_SOURCE))
    }

    /// Returns whether one statement lists both, which proves that they differ.
    pub fn share_statement(self, id: &str, other_id: &str) -> Result<bool> {
        let sql = "SELECT count(*) > 0 FROM bank_reports WHERE transaction_id = ? AND digest != ''
                   AND digest IN (SELECT digest FROM bank_reports WHERE transaction_id = ?)";
        self.treasury.query_row(sql, (id, other_id))
    }

    pub fn delete_reports(self, id: &str) -> Result<()> {
        self.treasury.execute("DELETE FROM bank_reports WHERE transaction_id = ?", [id]).map(drop)
    }

    pub fn merge_reports(self, duplicate_id: &str, original_id: &str) -> Result<()> {
        let sql = "UPDATE bank_reports SET transaction_id = ? WHERE transaction_id = ?";
        self.treasury.execute(sql, (original_id, duplicate_id)).map(drop)
    }

    /// Takes back the reports of a duplicate, and of the duplicates that were merged into it.
    pub fn unmerge_reports(self, duplicate_id: &str, original_id: &str) -> Result<()> {
        let sql = "WITH RECURSIVE merged (id) AS (
                       SELECT ?1 UNION SELECT bank_transactions.id FROM merged
                       JOIN bank_transactions ON counterpart_id = merged.id AND state = 'duplicate')
                   UPDATE bank_reports SET transaction_id = ?1 WHERE transaction_id = ?2 AND origin_id IN merged";
        self.treasury.execute(sql, (duplicate_id, original_id)).map(drop)
    }
}
