//! The CSV import of payments whose member is known.

use std::collections::BTreeMap;

use cowbridge_bank::{LIST_COLUMNS, ListFormat, ValueClass};
use cowbridge_protocol::MAX_AMOUNT_WH;
use cowbridge_tables::{Cell, Row, Table, TableError, matches_currency};
use jiff::tz::{Offset, TimeZone};

use crate::accounting::payments::compute_match_key;
use crate::banking::PaymentOutcome::{Credited, Doubtful, PossibleStandingOrder};
use crate::banking::{CsvMappings, Duplicates, ListFile, PaymentList};
use crate::parties::import::parse_identifier;
use crate::{CsvImporter, DAY_S, ImportSummary, NewPayment, Prices, Result, Treasury, TreasuryError};

const YEAR_S: i64 = 366 * DAY_S;
/// An older date has a mistyped year, and would select the wrong price.
const MAX_AGE_YEARS: i64 = 20;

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
        let (currency, table) =
            (Prices::new(self.treasury).get_currency()?, Table::decode(file.path, bytes, &LIST_COLUMNS)?);
        let format = ListFormat::new(&table, CsvMappings::new(self.treasury).list_mappings()?);
        let (file_name, date_column) = (file.path.to_string_lossy(), format.date_column);
        let id_column = if table.has_column("transaction_id") { "transaction_id" } else { "reference" };
        let mut classifier = format.create_classifier(&file_name, &table, currency.to_unit())?;
        let (mut total_minor, mut new_minor) = (0, 0);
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
            let currency_cell = row.get_cell("currency");
            if !matches_currency(currency_cell.get_text()?, &currency.code) {
                return Err(currency_cell.reject(format!("differs from the books' currency {}", currency.code)));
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
        let (mut payments, mut other_rows) = (Vec::new(), BTreeMap::new());
        _ = table.visit_all_rows(|row| {
            if row.find_total_error().is_some() {
                parse_payment(row)?;
            }
            match classifier.classify_row(row, false) {
                (ValueClass::Booked, _) => payments.push(parse_payment(row)?),
                other => _ = other_rows.insert(row.get_number(), other),
            }
            Ok::<_, TableError>(())
        });
        classifier.require_classified(&file_name, Ok(()))?;
        let (list, mut doubtful_count) =
            (PaymentList::new(self.treasury, &payments, (id_column == "reference").then_some(file), time)?, 0);
        let summary = CsvImporter::new(self.treasury).import_rows(&table, |row| {
            match other_rows.get(&row.get_number()) {
                // No identifier has a space.
                Some((ValueClass::Skipped, _)) => return Ok((format!("row {}", row.get_number()), false)),
                Some((_, reason)) => {
                    return Err(row
                        .reject(format!("is no payment of one member, because {reason}; remove the row"))
                        .into());
                }
                None => {}
            }
            let payment = parse_payment(row)?;
            let outcome = list.record_payment(&payment).map_err(|error| locate_error(error, row, id_column))?;
            total_minor += payment.amount_minor;
            new_minor += payment.amount_minor * i64::from(outcome == Credited);
            doubtful_count += usize::from(matches!(outcome, Doubtful | PossibleStandingOrder));
            Ok((compute_match_key(&payment.id), matches!(outcome, Credited | Doubtful)))
        })?;
        Duplicates::new(self.treasury, time).mark_repeated_totals()?;
        let (total_minor, new_minor) = (Some(total_minor), Some(new_minor));
        Ok(ImportSummary {
            total_minor,
            new_minor,
            doubtful_count,
            unchanged_count: summary.unchanged_count - other_rows.len(),
            ignored_columns: format.list_ignored_columns(&table),
            skipped_rows: other_rows.into_iter().map(|(number, (_, reason))| (number, reason)).collect(),
            ..summary
        })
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
