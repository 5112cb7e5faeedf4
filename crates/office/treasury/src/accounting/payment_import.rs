//! The CSV import of payments whose member is known.

use cowbridge_bank::{MarkerFinder, RowMarker};
use cowbridge_protocol::MAX_AMOUNT_WH;
use cowbridge_tables::{Cell, Row, Table, TableError};
use jiff::tz::{Offset, TimeZone};

use crate::accounting::payments::compute_match_key;
use crate::banking::PaymentOutcome::{Credited, Doubtful, PossibleStandingOrder};
use crate::banking::{Duplicates, ListFile, PaymentList};
use crate::parties::import::parse_identifier;
use crate::{CsvImporter, Currency, DAY_S, ImportSummary, NewPayment, Prices, Result, Treasury, TreasuryError};

const YEAR_S: i64 = 366 * DAY_S;
/// An older date has a mistyped year, and would select the wrong price.
const MAX_AGE_YEARS: i64 = 20;
const DATE_COLUMNS: [&str; 5] = ["date", "booking_date", "value_date", "datum", "buchungsdatum"];

#[derive(Clone, Copy)]
pub struct PaymentImporter<'a> {
    treasury: &'a Treasury,
}

impl<'a> PaymentImporter<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Records each new payment. The member's phone collects it later.
    pub fn import_payments(self, file: ListFile, bytes: &[u8], time: i64) -> Result<ImportSummary> {
        let (currency, table) = (
            Prices::new(self.treasury).get_currency()?,
            Table::decode(file.path, bytes, &["reference", "member_id", "amount"])?,
        );
        let date_column = DATE_COLUMNS.into_iter().find(|column| table.has_column(column)).unwrap_or("date");
        let id_column = if table.has_column("transaction_id") { "transaction_id" } else { "reference" };
        let mut markers = MarkerFinder::for_payment_list(&table.list_unread_columns(), &currency.code);
        _ = table.visit_all_rows(|row| {
            markers.record_confirmations(row);
            Ok::<_, TableError>(())
        });
        let (mut ignored_columns, mut total_minor, mut new_minor) = (table.list_ignored_columns(), 0, 0);
        ignored_columns.retain(|title| !cowbridge_bank::is_marker_title(title));
        let time_zone = TimeZone::system();
        let parse_booking_time = |cell: Cell| {
            let timestamp = Offset::UTC.to_timestamp(cell.parse_local_date_time(&time_zone)?);
            let booking_time = timestamp.map_err(|error| cell.reject(error))?.as_second();
            match (booking_time - time) / YEAR_S {
                1.. => Err(cell.reject("is over a year in the future")),
                year_count if -year_count >= MAX_AGE_YEARS => {
                    Err(cell.reject(format!("is over {MAX_AGE_YEARS} years ago")))
                }
                _ => Ok(booking_time),
            }
        };
        let parse_payment = |row: &Row| {
            let [id_cell, member_cell, amount_cell] =
                [id_column, "member_id", "amount"].map(|column| row.get_cell(column));
            row.require_all_fields()?;
            if let Some((cell, marker)) = markers.find_marker(row) {
                return Err(reject_marker(cell, marker, &currency));
            }
            Ok::<_, TableError>(NewPayment {
                id: parse_identifier(id_cell)?,
                member_id: parse_identifier(member_cell)?,
                amount_minor: amount_cell.parse_amount(currency.decimal_places, &currency.code)?,
                booking_time: row.get_cell(date_column).parse_optional(parse_booking_time)?,
                utc_time: row.get_cell(date_column).parse_optional(Cell::parse_date_time)?,
                text: row.get_cell("reference").parse_optional(parse_identifier)?.filter(|_| id_column != "reference"),
            })
        };
        // The second pass reports invalid rows, together with those that the books refuse.
        let mut payments = Vec::new();
        _ = table.visit_all_rows(|row| parse_payment(row).map(|payment| payments.push(payment)));
        let (list, mut doubtful_count) =
            (PaymentList::new(self.treasury, &payments, (id_column == "reference").then_some(file), time)?, 0);
        let summary = CsvImporter::new(self.treasury).import_rows(&table, |row| {
            let payment = parse_payment(row)?;
            let outcome = list.record_payment(&payment).map_err(|error| locate_error(error, row, id_column))?;
            total_minor += payment.amount_minor;
            new_minor += payment.amount_minor * i64::from(outcome == Credited);
            doubtful_count += usize::from(matches!(outcome, Doubtful | PossibleStandingOrder));
            Ok((compute_match_key(&payment.id), matches!(outcome, Credited | Doubtful)))
        })?;
        Duplicates::new(self.treasury, time).mark_repeated_totals()?;
        let (total_minor, new_minor) = (Some(total_minor), Some(new_minor));
        Ok(ImportSummary { total_minor, new_minor, doubtful_count, ignored_columns, ..summary })
    }
}

/// Attributes a refusal to the cell that caused it.
fn locate_error(error: TreasuryError, row: &Row, id_column: &str) -> TreasuryError {
    let (column, reason) = match error {
        TreasuryError::UnknownMember(_) => ("member_id", "is not a member; run `office import-members` first".into()),
        TreasuryError::AccountClosed(_) => ("member_id", "has a closed account; return the payment".into()),
        TreasuryError::AmountOutOfRange { .. } => {
            ("amount", format!("must buy between 1 and {MAX_AMOUNT_WH} Wh; for a reversal use `office charge-back`"))
        }
        TreasuryError::PaymentConflict { recorded, .. } => {
            let advice = "void that payment if it is wrong, or add a transaction_id column if this is another one";
            (id_column, format!("is already recorded as {recorded}; {advice}"))
        }
        error => return error,
    };
    row.get_cell(column).reject(reason).into()
}

/// Returns the error for a debit, a failed or pending payment, or one in another currency.
fn reject_marker(cell: Cell, marker: RowMarker, currency: &Currency) -> TableError {
    cell.reject(match marker {
        RowMarker::Direction => "does not mark money received; remove the row, or write CRDT".into(),
        RowMarker::Status => "does not mark money received; remove the row, or write BOOKED".into(),
        RowMarker::Currency => format!("differs from the books' currency {}", currency.code),
    })
}
