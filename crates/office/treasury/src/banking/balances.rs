//! Checks the stored transactions against the balances of the bank's statements. A transaction that is missing or
//! counted twice shows as a difference, whatever caused it.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::bookings::Bookings;
use super::pages::StatementPages;
use super::reports::CLERK_SOURCE;
use super::transactions::{convert_to_booking_time, convert_to_day};
use super::{BankTransactionRow, BankTransactions, BankingError, TransactionState};
use crate::reports::cdr::format_time;
use crate::{DAY_S, Prices, Result, Treasury};

/// The balances at the ends of days, for the account of the last statement. A balance between two statements of one day
/// is omitted. So are the days that schema version 2 imported, which did not tell a duplicate from interest.
const BALANCES_SQL: &str = "
    WITH own AS (SELECT rowid, * FROM bank_balances
                 WHERE account = (SELECT account FROM bank_balances ORDER BY last_day DESC LIMIT 1)),
         chained AS (SELECT earlier.rowid AS earlier, later.rowid AS later FROM own AS earlier JOIN own AS later
                     ON earlier.last_day = later.first_day AND earlier.closing_minor = later.opening_minor
                     AND earlier.rowid != later.rowid)
    SELECT * FROM (SELECT first_day - 1 AS day, opening_minor FROM own WHERE rowid NOT IN (SELECT later FROM chained)
                   UNION SELECT last_day, closing_minor FROM own WHERE rowid NOT IN (SELECT earlier FROM chained))
    WHERE day >= (SELECT coalesce(max(day), 0) FROM bank_reports WHERE digest = '') ORDER BY day";

/// Between two balances, the account has changed by another amount than the stored transactions add up to. Or a page of a
/// statement is missing, whose amount is unknown.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub struct BalanceDifference {
    pub first_date: String,
    pub last_date: String,
    pub bank_change: String,
    pub imported_change: String,
    /// The bank's change less the imported one.
    pub amount_minor: i64,
    last_day: i64,
    /// The ID of the stored page beside the missing one, and a description of the latter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    missing_page: Option<(i64, String)>,
}

impl fmt::Display for BalanceDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { first_date, last_date, bank_change, imported_change, .. } = self;
        match &self.missing_page {
            Some((_, page)) => write!(formatter, "{page} of {last_date} is missing; import it"),
            None => write!(
                formatter,
                "from {first_date} to {last_date} the bank's balance changed by {bank_change}, but the imported \
                 transactions add up to {imported_change}; import the missing statements or merge the duplicates"
            ),
        }
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct BankBalance {
    /// Both are `None` until a statement with balances is imported.
    pub date: Option<String>,
    pub closing_minor: Option<i64>,
    pub differences: Vec<BalanceDifference>,
}

fn format_day(day: i64) -> String {
    format_time(convert_to_booking_time(day)).split('T').next().unwrap_or_default().into()
}

#[derive(Clone, Copy)]
pub struct BankBalances<'a> {
    treasury: &'a Treasury,
}

impl<'a> BankBalances<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(super) fn add_balances(self, account: &str, balances: cowbridge_bank::Balances) -> Result<()> {
        let [first_day, last_day] = [balances.first_date, balances.last_date].map(convert_to_day);
        let row = (account, first_day, last_day, balances.opening_minor, balances.closing_minor);
        self.treasury.execute("INSERT OR IGNORE INTO bank_balances VALUES (?, ?, ?, ?, ?)", row).map(drop)
    }

    /// Omits the balances within another statement, because a download or a page can end in the middle of a day.
    fn list_balances(self) -> Result<Vec<(i64, i64)>> {
        let sql = "SELECT first_day, max(last_day) OVER (ORDER BY first_day) FROM bank_balances
                   WHERE account = (SELECT account FROM bank_balances ORDER BY last_day DESC LIMIT 1) ORDER BY first_day";
        let ranges: Vec<(i64, i64)> = self.treasury.query_rows(sql, [])?;
        let mut balances: Vec<(i64, i64)> = self.treasury.query_rows(BALANCES_SQL, [])?;
        balances.retain(|&(day, _)| {
            ranges[..ranges.partition_point(|range| range.0 <= day)].last().is_none_or(|range| range.1 <= day)
        });
        Ok(balances)
    }

    /// Returns `None` if no statement has balances, and no page is missing.
    pub fn check_balances(self) -> Result<Option<BankBalance>> {
        let mut balance = self.compare_balances()?;
        for page in StatementPages::new(self.treasury).list_missing_pages()? {
            balance.get_or_insert_default().differences.push(BalanceDifference {
                first_date: format_day(page.day),
                last_date: format_day(page.day),
                last_day: page.day,
                missing_page: Some((page.neighbour_id, page.description)),
                ..BalanceDifference::default()
            });
        }
        Ok(balance)
    }

    fn compare_balances(self) -> Result<Option<BankBalance>> {
        let balances = self.list_balances()?;
        let mut days = balances.chunk_by(|left, right| left.0 == right.0);
        let Some(mut openings) = days.next() else { return Ok(None) };
        let (currency, mut differences) = (Prices::new(self.treasury).get_currency()?, Vec::new());
        let sql = "SELECT coalesce(sum(amount_minor), 0) FROM bank_transactions
                   WHERE booking_time >= ? AND booking_time < ? AND state NOT IN ('doubtful', 'duplicate', 'void')";
        for closings in days {
            let (previous_day, last_day) = (openings[0].0, closings[0].0);
            let imported_minor: i64 =
                self.treasury.query_row(sql, [previous_day, last_day].map(|day| (day + 1) * DAY_S))?;
            // Of several balances of one day, the closest counts as its last. The next range must continue from it.
            let (change_minor, closing) = (openings.iter())
                .flat_map(|opening| closings.iter().map(move |closing| (closing.1 - opening.1, closing)))
                .min_by_key(|(change_minor, _)| change_minor.abs_diff(imported_minor))
                .expect("a chunk is not empty");
            if change_minor != imported_minor {
                differences.push(BalanceDifference {
                    first_date: format_day(previous_day + 1),
                    last_date: format_day(last_day),
                    bank_change: currency.format_amount(change_minor),
                    imported_change: currency.format_amount(imported_minor),
                    amount_minor: change_minor - imported_minor,
                    last_day,
                    missing_page: None,
                });
            }
            openings = std::slice::from_ref(closing);
        }
        let (day, closing_minor) = openings[0];
        Ok(Some(BankBalance { date: Some(format_day(day)), closing_minor: Some(closing_minor), differences }))
    }

    pub(crate) fn list_differences(self) -> Result<Vec<BalanceDifference>> {
        Ok(self.check_balances()?.map(|balance| balance.differences).unwrap_or_default())
    }

    /// Enters the difference that ends on `last_date` as a dismissed transaction, for statements that cannot be had.
    pub fn accept_difference(self, last_date: &str, reason: &str, time: i64) -> Result<BankTransactionRow> {
        let difference = self.list_differences()?.into_iter().find(|difference| difference.last_date == last_date);
        let BalanceDifference { last_day, amount_minor, missing_page, .. } =
            difference.ok_or_else(|| BankingError::NoDifference(last_date.into()))?;
        let id = format!("{last_date}/DIFFERENCE");
        let mut row = BankTransactionRow {
            entry_id: id.clone(),
            id,
            source: CLERK_SOURCE.into(),
            booking_time: convert_to_booking_time(last_day),
            amount_minor,
            ..BankTransactionRow::default()
        };
        BankTransactions::new(self.treasury).make_id_unique(&mut row)?;
        missing_page.map_or(Ok(()), |(id, _)| StatementPages::new(self.treasury).accept_gap(id, &row.id))?;
        Bookings::new(self.treasury, time)
            .set_state(&mut row, TransactionState::Dismissed, Some(reason.into()))
            .map(|()| row)
    }
}
