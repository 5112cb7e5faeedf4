//! The balances of a CSV export, from its rows of balances or its column of running balances.

use cowbridge_tables::Row;
use jiff::civil::Date;

use crate::statement::Balances;

const COLUMN_TITLES: [&str; 7] =
    ["BALANCE", "RUNNINGBALANCE", "SALDO", "NEUERSALDO", "SALDONACHBUCHUNG", "KONTOSTAND", "SOLDE"];
const OPENING_LABELS: [&str; 6] =
    ["OPENINGBALANCE", "ANFANGSSALDO", "ERÖFFNUNGSSALDO", "SALDOVORTRAG", "SOLDEINITIAL", "SALDOINIZIALE"];
const CLOSING_LABELS: [&str; 5] = ["CLOSINGBALANCE", "SCHLUSSSALDO", "ENDSALDO", "SOLDEFINAL", "SALDOFINALE"];
/// It may be the balance at the time of the export, long after the last row.
const CURRENT_BALANCE_LABEL: &str = "KONTOSTAND";
/// Each marks a row only if that has no date.
const SUM_LABELS: [&str; 6] = ["TOTAL", "TOTALE", "SUMME", "BALANCE", "SALDO", "SOLDE"];

pub(crate) fn extract_letters(text: &str) -> String {
    String::from_iter(text.chars().filter(|character| character.is_alphabetic())).to_uppercase()
}

pub(crate) fn is_balance_label(letters: &str) -> bool {
    OPENING_LABELS.contains(&letters) || CLOSING_LABELS.contains(&letters) || letters == CURRENT_BALANCE_LABEL
}

pub(crate) fn is_sum_label(letters: &str) -> bool {
    SUM_LABELS.contains(&letters)
}

/// A title may end in the currency, as `Saldo in CHF` does.
pub(crate) fn is_balance_title(title: &str, currency_code: &str) -> bool {
    let letters = extract_letters(title);
    let name = letters.strip_suffix(currency_code).map_or(&*letters, |name| name.strip_suffix("IN").unwrap_or(name));
    COLUMN_TITLES.contains(&name)
}

#[derive(Clone, Copy)]
struct Booking {
    row_number: usize,
    date: Date,
    amount_minor: i64,
    /// After the booking. Some banks give it only once a day.
    balance_minor: Option<i64>,
}

/// Returns the opening balance that each running balance implies, with its row. `bookings` start with the oldest.
fn list_openings(bookings: &[Booking]) -> Vec<(usize, i64)> {
    let mut sum_minor = 0;
    let compute_opening = |booking: &Booking| {
        sum_minor += booking.amount_minor;
        Some((booking.row_number, booking.balance_minor? - sum_minor))
    };
    bookings.iter().filter_map(compute_opening).collect()
}

fn list_mismatched_rows(openings: &[(usize, i64)]) -> Vec<usize> {
    openings.windows(2).filter(|pair| pair[0].1 != pair[1].1).map(|pair| pair[1].0).collect()
}

#[derive(Default)]
pub(crate) struct BalanceReader {
    bookings: Vec<Booking>,
    openings_minor: Vec<i64>,
    closings: Vec<(i64, Option<Date>)>,
}

impl BalanceReader {
    pub fn add_booking(&mut self, row: &Row, date: Date, amount_minor: i64, balance_minor: Option<i64>) {
        self.bookings.push(Booking { row_number: row.get_number(), date, amount_minor, balance_minor });
    }

    /// Ignores a row whose `label` marks neither the opening nor the closing balance.
    pub fn add_summary(&mut self, label: &str, date: Option<Date>, amount_minor: i64) {
        let letters = extract_letters(label);
        if OPENING_LABELS.iter().any(|label| letters.starts_with(label)) {
            self.openings_minor.push(amount_minor);
        } else if CLOSING_LABELS.iter().any(|label| letters.starts_with(label)) {
            self.closings.push((amount_minor, date));
        }
    }

    /// Returns the opening balances that the running balances imply. A file may start with its newest row, and only
    /// the balances show that for a single day.
    fn read_column(&self, warnings: &mut Vec<String>) -> Vec<(usize, i64)> {
        let orders = [self.bookings.clone(), self.bookings.iter().rev().copied().collect()];
        let sorted_orders = orders.iter().filter(|bookings| bookings.is_sorted_by_key(|booking| booking.date));
        let openings =
            sorted_orders.map(|bookings| (list_openings(bookings), bookings.last())).min_by_key(|(openings, last)| {
                (list_mismatched_rows(openings).len(), last.is_some_and(|last| last.balance_minor.is_none()))
            });
        if openings.is_none() && self.bookings.iter().any(|booking| booking.balance_minor.is_some()) {
            warnings.push("the running balances are not checked: the rows are not sorted by date".into());
        }
        openings.map(|(openings, _)| openings).unwrap_or_default()
    }

    /// A balance that the file lacks follows from the other one.
    pub fn compute_balances(self, warnings: &mut Vec<String>) -> Option<Balances> {
        let (openings, net_minor) =
            (self.read_column(warnings), self.bookings.iter().map(|booking| booking.amount_minor).sum::<i64>());
        warnings.extend(list_mismatched_rows(&openings).first().map(|number| {
            format!(
                "row {number}: the balance does not follow from the amounts, so rows are missing or wrong; \
                 the mapping of filtered exports needs is_filtered"
            )
        }));
        // Joined exports have several of each, in an unknown order.
        let stated_opening = if let [opening] = self.openings_minor[..] { Some(opening) } else { None };
        let (stated_closing, closing_date) =
            if let [closing] = self.closings[..] { Some(closing) } else { None }.unzip();
        if stated_opening.zip(stated_closing).is_some_and(|(opening, closing)| opening + net_minor != closing) {
            warnings.push("the opening balance and the rows do not add up to the closing balance".into());
        }
        let opening = stated_opening.or(openings.first().map(|opening| opening.1));
        let closing = stated_closing.or(openings.last().map(|opening| opening.1 + net_minor));
        let opening_minor = opening.or(closing.map(|closing| closing - net_minor))?;
        let dates = self.bookings.iter().map(|booking| booking.date).chain(closing_date.flatten());
        Some(Balances {
            opening_minor,
            closing_minor: closing.unwrap_or(opening_minor + net_minor),
            first_date: dates.clone().min()?,
            last_date: dates.max()?,
        })
    }
}
