//! The lines of a statement that are neither payments nor sessions: the closure, refunds and adjustments.

use serde::{Deserialize, Serialize};

use crate::Account::{self, *};
use crate::{MemberRow, Result, Treasury};

/// The kind of a journal entry, its debited and its credited account, and its text. The opposite entry is negative.
const LINE_TEXTS: [(&str, Account, Account, &str); 16] = [
    ("voucher redeemed", SoldVouchers, PrepaidCredit, "Voucher redeemed"),
    ("closure", PrepaidCredit, WrittenOffCredit, "Account closed, with this credit left"),
    ("write-off", PrepaidCredit, WrittenOffCredit, "Credit in doubt"),
    ("refund", WrittenOffCredit, RefundsOwed, "Refund of the credit"),
    ("refund", WrittenOffCredit, MakeGoods, "Credit that was not bought, and lapses"),
    ("refund", MakeGoods, RefundsOwed, "Refund of disputed sessions"),
    ("forfeit", RefundsOwed, ForfeitedCredit, "Refund forfeited"),
    ("debt offset", RefundsOwed, Chargebacks, "Debt deducted from refunds"),
    ("paid out", RefundsOwed, Bank, "Refund paid"),
    ("paid out", RefundsOwed, PaymentsInTransit, "Refund paid"),
    ("transfer rejected", Bank, RefundsOwed, "Refund rejected by the bank, and owed again"),
    ("transfer rejected", PaymentsInTransit, RefundsOwed, "Refund rejected by the bank, and owed again"),
    ("debt written off", Losses, Chargebacks, "Debt written off"),
    ("debt written off", Losses, Overdrafts, "Overdraft written off"),
    ("surplus credit", Chargebacks, PrepaidCredit, "Credit that was issued twice, and is owed"),
    ("adjustment", Losses, PrepaidCredit, "Adjustment of the credit's value for earlier sessions"),
];

#[derive(Debug, Deserialize, Serialize)]
pub struct AccountLine {
    pub time: i64,
    pub text: String,
    pub energy_wh: i64,
    pub amount_minor: i64,
}

/// Returns the member's lines in the periods from `first_period` to `last_period`, in the order of the journal.
///
/// Periods that were closed before schema version 5 have none, so that no issued statement changes.
pub(crate) fn list_account_lines(
    treasury: &Treasury,
    member: &MemberRow,
    (first_period, last_period): (u32, u32),
) -> Result<Vec<AccountLine>> {
    let sql =
        "SELECT time, kind, debit, credit, energy_wh, amount_minor FROM member_entries CROSS JOIN journal USING (entry)
               WHERE member IN (?1, '#' || ?2) AND period BETWEEN ?3 AND ?4 ORDER BY entry";
    let rows: Vec<(i64, String, Account, Account, i64, i64)> =
        treasury.query_rows(sql, (&member.member_id, member.driver, first_period, last_period))?;
    let build_line = |(time, kind, debit, credit, energy_wh, amount_minor): (i64, String, _, _, i64, i64)| {
        LINE_TEXTS.iter().filter(|line| line.0 == kind).find_map(|line| {
            let sign = [(1, (debit, credit)), (-1, (credit, debit))].into_iter().find(|it| it.1 == (line.1, line.2))?.0;
            Some(AccountLine {
                time,
                text: line.3.into(),
                energy_wh: sign * energy_wh,
                amount_minor: sign * amount_minor,
            })
        })
    };
    Ok(rows.into_iter().filter_map(build_line).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_line_text_is_a_message() {
        let messages = include_str!("../../../../../locales/print/en.ftl");
        for (.., text) in super::LINE_TEXTS {
            assert!(
                messages.lines().any(|line| line.starts_with("books-") && line.ends_with(&format!("= {text}"))),
                "{text}"
            );
        }
    }
}
