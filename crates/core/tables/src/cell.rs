//! Typed access to one cell.

use std::any::type_name;

use jiff::Timestamp;
use jiff::civil::{DateTime, Time};
use jiff::tz::{Offset, TimeZone};

use crate::number::{self, NumberError};
use crate::reader::Column;
use crate::{Row, TableError, amount, date};

const MAX_QUOTED_CHARACTERS: usize = 80;

/// One cell, without surrounding white space.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub(crate) row: &'a Row<'a>,
    pub(crate) column: Option<&'a Column>,
    pub(crate) name: &'a str,
    pub(crate) text: &'a str,
    /// A second column of the same name holds a different value.
    pub(crate) is_contradicted: bool,
}

impl<'a> Cell<'a> {
    /// Returns the result of `parse`, or `None` for an empty cell: `cell.parse_optional(Cell::parse_integer)`.
    pub fn parse_optional<T>(self, parse: impl FnOnce(Self) -> Result<T, TableError>) -> Result<Option<T>, TableError> {
        if self.get_text()?.is_empty() { Ok(None) } else { parse(self).map(Some) }
    }

    /// Returns the text, which may be empty.
    pub fn get_text(self) -> Result<&'a str, TableError> {
        if self.is_contradicted {
            return Err(self.reject("differs from the value in a second column of the same name"));
        }
        Ok(self.text)
    }

    /// Returns the text, which must not be empty.
    pub fn require_text(self) -> Result<&'a str, TableError> {
        match self.get_text()? {
            "" => Err(self.reject("is empty, but a value is required")),
            text if text.bytes().any(|byte| byte.is_ascii_control()) => {
                Err(self.reject("contains a control character"))
            }
            text => Ok(text),
        }
    }

    /// Like `require_text`, but rejects a long number that a spreadsheet has abbreviated, such as `1.23E+15`.
    pub fn require_identifier(self) -> Result<&'a str, TableError> {
        let text = self.require_text()?;
        if text.to_uppercase().contains("E+") && text.replace(',', ".").parse::<f64>().is_ok() {
            return Err(self.reject("has lost digits to scientific notation; format the column as text"));
        }
        Ok(text)
    }

    /// Parses a whole number.
    pub fn parse_integer<T: TryFrom<i128>>(self) -> Result<T, TableError> {
        self.parse_fixed_point(0)
    }

    /// Parses a decimal number exactly and multiplies it by 10^`decimal_places`: `12,5` with 3 places is 12500.
    /// Further non-zero decimal places are an error.
    pub fn parse_fixed_point<T: TryFrom<i128>>(self, decimal_places: u32) -> Result<T, TableError> {
        self.parse_scaled(self.require_text()?, decimal_places, false)
    }

    /// Like `parse_fixed_point`, but rounds further decimal places half away from zero.
    pub fn parse_rounded<T: TryFrom<i128>>(self, decimal_places: u32) -> Result<T, TableError> {
        self.parse_scaled(self.require_text()?, decimal_places, true)
    }

    /// Parses money into minor units. It may name the currency, which must be `currency_code`: `CHF 50.00`, `Fr. 50.-`.
    /// `-50.00`, `50.00-` and `(50.00)` are negative.
    pub fn parse_amount(self, decimal_places: u32, currency_code: &str) -> Result<i64, TableError> {
        let parts =
            amount::split_amount(self.require_text()?).ok_or_else(|| self.reject("is not an amount such as 50.00"))?;
        if let Some(unit) = self.column.and_then(|column| amount::find_other_currency(&column.title, currency_code)) {
            return Err(self.reject(format!("is in a column of {unit}, but the currency is {currency_code}")));
        }
        if !amount::matches_currency(parts.currency, currency_code) {
            return Err(self.reject(format!("has the unit {:?}, but the currency is {currency_code}", parts.currency)));
        }
        let magnitude: i64 = self.parse_scaled(parts.magnitude, decimal_places, false)?;
        Ok(if parts.is_negative { -magnitude } else { magnitude })
    }

    fn parse_scaled<T: TryFrom<i128>>(self, text: &str, decimal_places: u32, rounds: bool) -> Result<T, TableError> {
        if let Some(suffix) =
            self.column.and_then(|column| self.row.find_number_suffix(column, text, decimal_places > 0))
        {
            return Err(self.reject(format!(
                "and the next field {suffix:?} may be one number that the separator has split; put the number in quotes"
            )));
        }
        let table = self.row.table;
        let get_decimal_mark = || {
            let column = self.column?;
            let inferred =
                column.decimal_mark.get_or_init(|| table.infer_convention(column, number::find_decimal_mark));
            // Locales with a decimal comma do not separate fields by commas.
            inferred.or((table.separator == b',' && decimal_places >= 3 && self.text.contains('.')).then_some('.'))
        };
        let value = number::parse_decimal(text, get_decimal_mark)
            .and_then(|decimal| decimal.scale(decimal_places, rounds))
            .map_err(|error| self.reject(error))?;
        T::try_from(value).map_err(|_| self.reject(format!("is out of range for {}", type_name::<T>())))
    }

    /// Parses a measurement without digit grouping, such as a coordinate. A comma is a decimal mark.
    pub fn parse_float(self) -> Result<f64, TableError> {
        let value = self.require_text()?.replace(',', ".").replace('\u{2212}', "-").parse::<f64>();
        value.ok().filter(|value| value.is_finite()).ok_or_else(|| self.reject(NumberError::Syntax))
    }

    fn parse_date_time_with_offset(self) -> Result<(DateTime, Option<Offset>), TableError> {
        let get_order = || {
            let column = self.column?;
            *column.date_order.get_or_init(|| self.row.table.infer_convention(column, date::find_date_order))
        };
        date::parse_date_time(self.require_text()?, get_order).map_err(|error| self.reject(error))
    }

    fn convert_to_timestamp(self, date_time: DateTime, offset: Option<Offset>) -> Result<Timestamp, TableError> {
        offset.unwrap_or(Offset::UTC).to_timestamp(date_time).map_err(|_| self.reject(date::DateError::Syntax))
    }

    /// Parses a date with an optional time of day into Unix seconds. A value without a UTC offset is read as UTC.
    pub fn parse_date_time(self) -> Result<i64, TableError> {
        let (date_time, offset) = self.parse_date_time_with_offset()?;
        self.convert_to_timestamp(date_time, offset).map(Timestamp::as_second)
    }

    /// Parses a date with an optional time of day into the date and time in `time_zone`. A value without a UTC offset is
    /// in that zone already. Midnight with an offset is only a date, and keeps its day.
    pub fn parse_local_date_time(self, time_zone: &TimeZone) -> Result<DateTime, TableError> {
        let (date_time, offset) = self.parse_date_time_with_offset()?;
        let timestamp = self.convert_to_timestamp(date_time, offset)?;
        Ok(if offset.is_none() || date_time.time() == Time::midnight() {
            date_time
        } else {
            time_zone.to_datetime(timestamp)
        })
    }

    /// Returns an error that names the file, row, column and value. `reason` continues the sentence "value X ...".
    pub fn reject(self, reason: impl ToString) -> TableError {
        TableError::Cell {
            path: self.row.table.path.clone(),
            row: self.row.get_number(),
            column: self.name.to_owned(),
            value: self.text.chars().take(MAX_QUOTED_CHARACTERS).collect(),
            reason: reason.to_string(),
        }
    }
}
