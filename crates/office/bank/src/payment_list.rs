//! The columns of a list for `import-payments`.

use std::collections::BTreeSet;

use cowbridge_tables::{Table, TableError};

use crate::csv_values::compute_column_key;
use crate::{BankError, CsvMapping, CurrencyUnit, LIST_COLUMNS, RowClassifier, ValueClass};

const DATE_COLUMNS: [&str; 5] = ["date", "booking_date", "value_date", "datum", "buchungsdatum"];
/// The values that the list format itself defines for money received.
const DEFINED_VALUES: [(&str, &[&str]); 2] = [
    ("direction", &["CRDT", "credit", "CR", "C", "in", "+"]),
    ("status", &["booked", "BOOK", "paid", "completed", "settled", "received"]),
];

pub struct ListFormat {
    pub date_column: &'static str,
    /// The saved mapping that fits the list, with its name.
    pub mapping: Option<(String, CsvMapping)>,
}

impl ListFormat {
    /// Of the mappings whose `values` name only columns of `table`, selects the one that classifies the most of its columns.
    pub fn new(table: &Table, mappings: Vec<(String, CsvMapping)>) -> Self {
        let keys = BTreeSet::from_iter(table.list_used_columns().iter().map(|(_, title)| compute_column_key(title)));
        let has_column = |title: &str| keys.contains(&compute_column_key(title));
        let count_columns =
            |mapping: &CsvMapping| mapping.list_classified_columns().filter(|title| has_column(title)).count();
        let mapping = (mappings.into_iter())
            .filter(|(_, mapping)| mapping.is_payment_list && mapping.values.keys().all(|title| has_column(title)))
            .filter(|(_, mapping)| count_columns(mapping) > 0)
            .max_by_key(|(_, mapping)| (count_columns(mapping), mapping.values.len()));
        Self { date_column: DATE_COLUMNS.into_iter().find(|title| table.has_column(title)).unwrap_or("date"), mapping }
    }

    /// Returns the titles of the columns of `table` that the mapping ignores.
    pub fn list_ignored_columns(&self, table: &Table) -> Vec<String> {
        let titles = self.mapping.iter().flat_map(|(_, mapping)| &mapping.ignored_columns);
        titles.filter(|title| table.has_column(title)).cloned().collect()
    }

    pub fn create_classifier<'a>(
        &self,
        file_name: &str,
        table: &Table,
        currency: CurrencyUnit<'a>,
    ) -> Result<RowClassifier<'a>, BankError> {
        let mut mapping = self.mapping.clone().map(|(_, mapping)| mapping).unwrap_or_default();
        let mut read_columns = Vec::from(LIST_COLUMNS);
        read_columns.extend(["transaction_id", "currency", self.date_column]);
        for (name, values) in DEFINED_VALUES.into_iter().filter(|(name, _)| table.has_column(name)) {
            let mut has_value = false;
            // The import itself reports invalid rows.
            _ = table.visit_all_rows(|row| {
                has_value |= !row.get_cell(name).get_text()?.is_empty();
                Ok::<_, TableError>(())
            });
            let title = mapping.list_classified_columns().find(|title| compute_column_key(title) == name);
            let title = title.unwrap_or(name).to_owned();
            if mapping.ignored_columns.contains(&title) || !has_value && !mapping.values.contains_key(&title) {
                read_columns.push(name);
                continue;
            }
            let classes = mapping.values.entry(title).or_default();
            let is_listed = |value: &&&str| classes.keys().any(|listed| listed.eq_ignore_ascii_case(value));
            let defaults = Vec::from_iter(values.iter().filter(|value| !is_listed(value)));
            classes.extend(defaults.into_iter().map(|&value| (value.into(), ValueClass::Booked)));
        }
        RowClassifier::new(file_name, table, &mapping, &read_columns, currency)
    }
}
