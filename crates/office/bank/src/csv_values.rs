//! Classifies a row by the cells that an import does not read, and collects what the mapping leaves unclassified.

use std::collections::HashMap;

use cowbridge_tables::{Cell, Row, Table, TableError, normalize_name};
use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr};

use crate::account::normalize_code;
use crate::csv_currency::check_title_currency;
use crate::{BankError, CsvMapping, CurrencyUnit};

/// Bounds the values of one column that are collected from one file.
pub(crate) const MAX_UNSEEN_VALUE_COUNT: usize = 100;
/// Bounds the values of one column that an error lists.
const MAX_LISTED_VALUE_COUNT: usize = 5;
/// From 2000 to 2098, in Unix seconds. Programs write earlier and later dates for "no date".
const PLAUSIBLE_TIMES: std::ops::Range<i64> = 946_684_800..4_070_908_800;
/// A two-digit year from this one on is such a placeholder.
const MIN_PLACEHOLDER_YEAR: u32 = 70;
pub(crate) const DATE_PATTERN: &str = "{date}";

/// What a value says about its row. Of the classes of a row's cells, the greatest applies.
#[derive(Clone, Copy, Debug, Deserialize, EnumString, Eq, IntoStaticStr, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ValueClass {
    /// The row is what its amount says.
    Booked,
    /// The amount may be the sum of several payers' payments.
    Batch,
    /// The row is a debit, whatever the sign of its amount.
    Debit,
    /// Like a value that the mapping does not list.
    Undecided,
    /// No money has moved.
    Skipped,
}

/// Returns the form in which titles are compared. A title may have only symbols, as `+/-` does.
pub fn compute_column_key(title: &str) -> String {
    Some(normalize_name(title)).filter(|key| !key.is_empty()).unwrap_or_else(|| title.trim().into())
}

/// Returns whether `word` is three groups of digits that are a plausible date in some order. A time may follow `T`.
fn is_date(word: &str) -> bool {
    let groups = Vec::from_iter(word.split('T').next().unwrap_or_default().split(['.', '-', '/']));
    let is_plausible = |group: &&str| match group.parse::<u32>() {
        Ok(year) if group.len() == 4 => (2000..2099).contains(&year),
        Ok(number) => group.len() <= 2 && (1..MIN_PLACEHOLDER_YEAR).contains(&number),
        Err(_) => false,
    };
    groups.len() == 3 && groups.iter().all(is_plausible)
}

/// Returns the text of `cell` with a placeholder for each date, or for the amount that it is.
fn format_pattern(cell: Cell, text: &str, currency: CurrencyUnit) -> String {
    if !text.contains(|character: char| character.is_ascii_digit()) {
        return text.into();
    }
    let mut words = Vec::new();
    for word in text.split_whitespace() {
        let is_time = word.contains(':') && word.starts_with(|character: char| character.is_ascii_digit());
        if !is_time || words.last() != Some(&DATE_PATTERN) {
            words.push(if is_date(word) { DATE_PATTERN } else { word });
        }
    }
    if words.contains(&DATE_PATTERN) {
        return words.join(" ");
    }
    if cell.parse_date_time().is_ok_and(|time| PLAUSIBLE_TIMES.contains(&time)) {
        return DATE_PATTERN.into();
    }
    match cell.parse_amount(currency.decimal_places, currency.code) {
        Ok(0) => "{zero}",
        Ok(1..) => "{positive}",
        Ok(_) => "{negative}",
        Err(_) => text,
    }
    .into()
}

pub(crate) struct UnseenValue {
    /// The key under which a mapping would list it.
    pub pattern: String,
    /// Names its first cell.
    error: TableError,
}

pub(crate) struct ClassifiedColumn {
    pub index: usize,
    pub title: String,
    /// By normalized value or pattern.
    pub classes: HashMap<String, ValueClass>,
    /// The class of any other value.
    default_class: ValueClass,
    pub unseen_values: Vec<UnseenValue>,
}

impl ClassifiedColumn {
    fn classify_cell(&mut self, cell: Cell, currency: CurrencyUnit) -> ValueClass {
        let text = cell.get_text().unwrap_or_default();
        let literal_class = self.classes.get(&normalize_code(text)).copied();
        let is_full = self.unseen_values.len() > MAX_UNSEEN_VALUE_COUNT;
        match literal_class {
            Some(class) if class != ValueClass::Undecided => return class,
            _ if is_full && self.classes.is_empty() => return ValueClass::Undecided,
            _ => {}
        }
        let pattern = format_pattern(cell, text, currency);
        let code = normalize_code(&pattern);
        let class = literal_class.or(self.classes.get(&code).copied()).unwrap_or(self.default_class);
        // A whole number may be a code, so it is not suggested as an amount.
        let is_code = pattern != DATE_PATTERN && text.parse::<i64>().is_ok();
        let pattern = if is_code || literal_class.is_some() { text } else { &pattern };
        if class == ValueClass::Undecided && !is_full && self.unseen_values.iter().all(|value| value.pattern != pattern)
        {
            self.unseen_values.push(UnseenValue { pattern: pattern.into(), error: cell.reject("is not classified") });
        }
        class
    }
}

/// Classifies the rows of one file.
pub struct RowClassifier<'a> {
    currency: CurrencyUnit<'a>,
    pub(crate) columns: Vec<ClassifiedColumn>,
}

impl<'a> RowClassifier<'a> {
    /// Every column of `table` must be one of `read_columns`, or be classified in `mapping`. The error names a column of
    /// `mapping.values` that the file lacks, or a title row with another currency than `currency`.
    pub fn new(
        file_name: &str,
        table: &Table,
        mapping: &CsvMapping,
        read_columns: &[&str],
        currency: CurrencyUnit<'a>,
    ) -> Result<Self, BankError> {
        if mapping.currency_column.is_none() {
            check_title_currency(file_name, table, currency.code)?;
        }
        let exempt_titles = read_columns.iter().copied().chain(mapping.ignored_columns.iter().map(String::as_str));
        let exempt_keys = Vec::from_iter(exempt_titles.map(compute_column_key));
        let mut columns = Vec::new();
        for (index, title) in table.list_used_columns() {
            let key = compute_column_key(&title);
            let has_key =
                |title: &Option<String>| title.as_deref().is_some_and(|title| compute_column_key(title) == key);
            let mut values = Vec::new();
            let mut default_class = ValueClass::Undecided;
            if has_key(&mapping.status_column) {
                values.extend(mapping.booked_value.iter().map(|value| (value.clone(), ValueClass::Booked)));
                default_class = ValueClass::Skipped;
            }
            if has_key(&mapping.direction_column) {
                for (value, class) in
                    [(&mapping.credit_value, ValueClass::Booked), (&mapping.debit_value, ValueClass::Debit)]
                {
                    let value = value.clone().unwrap_or_default();
                    values.extend([(format!("{value} per {DATE_PATTERN}"), class), (value, class)]);
                }
            }
            let listed = mapping.values.iter().find(|(title, _)| compute_column_key(title) == key);
            values.extend(
                listed.iter().flat_map(|(_, classes)| classes.iter().map(|(value, class)| (value.clone(), *class))),
            );
            if listed.is_some() || !values.is_empty() || !exempt_keys.contains(&key) {
                let classes = values.into_iter().map(|(value, class)| (normalize_code(&value), class)).collect();
                let title = listed.map_or(title, |(title, _)| title.clone());
                columns.push(ClassifiedColumn { index, title, classes, default_class, unseen_values: Vec::new() });
            }
        }
        if let Some(title) = mapping.values.keys().find(|title| columns.iter().all(|column| column.title != **title)) {
            let reason = format!("has no column {title}, whose values the mapping classifies");
            return Err(BankError::reject_file(file_name, reason));
        }
        Ok(Self { currency, columns })
    }

    /// Returns the row's class, and the reason why it is not `Booked`. A row of details may leave cells empty.
    pub fn classify_row(&mut self, row: &Row, is_detail: bool) -> (ValueClass, String) {
        let mut result = (ValueClass::Booked, String::new());
        for column in &mut self.columns {
            let cell = row.get_cell_at(column.index);
            let text = cell.get_text().unwrap_or_default();
            let class = if is_detail && text.is_empty() { continue } else { column.classify_cell(cell, self.currency) };
            if class > result.0 {
                result = (class, format!("its column {} has {text:?}", column.title));
            }
        }
        result
    }

    /// Fails if a row had a value that the mapping does not classify. The error includes that of `result`.
    pub fn require_classified<T>(&self, file_name: &str, result: Result<T, TableError>) -> Result<T, BankError> {
        let values = self.columns.iter().flat_map(|column| column.unseen_values.iter().take(MAX_LISTED_VALUE_COUNT));
        let mut reasons = Vec::from_iter(values.map(|value| value.error.to_string()));
        if reasons.is_empty() {
            return Ok(result?);
        }
        reasons.extend(result.err().map(|error| error.to_string()));
        Err(BankError::Unconfirmed { file_name: file_name.into(), reasons })
    }
}
