//! The treasurer's description of a CSV format. Nothing else decides what a column or a value means.

use std::collections::{BTreeMap, HashSet};

use cowbridge_tables::Table;
use serde::{Deserialize, Serialize};

use crate::account::normalize_code;
use crate::csv_values::{ValueClass, compute_column_key};
use crate::statement::{check_file_size, compute_digest, decode_text, find_encoding};
use crate::{BankError, Iban};

/// The columns that every payment list has.
pub const LIST_COLUMNS: [&str; 3] = ["reference", "member_id", "amount"];

/// Each `*_column` is a title in the header of the file.
///
/// The digest of a statement depends on this struct's JSON, so a field that is added must be omitted at its default.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct CsvMapping {
    #[serde(skip_serializing_if = "String::is_empty")]
    pub date_column: String,
    /// Signed, unless `debit_column`, `direction_column` or `values` marks the debits.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub amount_column: String,
    /// The bank's transaction ID. Without it, a row is identified by its content.
    pub id_column: Option<String>,
    /// For a file that has debits in a column of their own.
    pub debit_column: Option<String>,
    /// Each row has `credit_value` or `debit_value` in it, or one of `values`.
    pub direction_column: Option<String>,
    pub credit_value: Option<String>,
    pub debit_value: Option<String>,
    /// Rows with neither `booked_value` nor one of `values` in it are skipped.
    pub status_column: Option<String>,
    pub booked_value: Option<String>,
    pub currency_column: Option<String>,
    /// The balance after each row. The default is a column with a title such as `Balance` or `Saldo`.
    pub balance_column: Option<String>,
    pub reference_column: Option<String>,
    pub iban_column: Option<String>,
    pub name_column: Option<String>,
    pub text_column: Option<String>,
    /// A `strptime` format such as `%d.%m.%y`, for dates that are ambiguous without one.
    pub date_format: Option<String>,
    /// A label such as `windows-1252`. The default is UTF-8.
    pub encoding: Option<String>,
    /// A fee that the bank takes in addition to the row's amount.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee_column: Option<String>,
    /// Whether a fee that is charged is negative in `fee_column`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_negative_fees: bool,
    /// The amount of one payment, in the rows below the total of a batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail_amount_column: Option<String>,
    /// The IBAN of the exported account. The default is the cooperative's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// The exported account, as opposed to the payer's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account_column: Option<String>,
    /// Whether exports may omit transactions, so that their balances prove nothing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_filtered: bool,
    /// The labels of the title rows whose IBAN is a search filter. Any other IBAN there is the exported account.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub filter_labels: Vec<String>,
    /// The labels of the rows with a sum or a balance, beside the default ones. Only letters are compared.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub summary_labels: Vec<String>,
    /// Whether it describes a list for `import-payments`, which has only `ignored_columns` and `values`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_payment_list: bool,
    /// The columns that never say whether, or in which direction, money has moved.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignored_columns: Vec<String>,
    /// By column, the class of each value or pattern.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<String, BTreeMap<String, ValueClass>>,
}

impl CsvMapping {
    /// Checks that the fields are consistent with each other.
    pub fn validate(&self) -> Result<(), BankError> {
        self.validate_classes()?;
        if self.is_payment_list {
            let (ignored_columns, values) = (self.ignored_columns.clone(), self.values.clone());
            let is_valid = *self == Self { is_payment_list: true, ignored_columns, values, ..Self::default() };
            let reason = "allows no other keys than ignored_columns and values";
            return is_valid.then_some(()).ok_or_else(|| BankError::reject_field("is_payment_list", "true", reason));
        }
        let dependencies = [
            ("direction_column", &self.direction_column, "credit_value", &self.credit_value),
            ("direction_column", &self.direction_column, "debit_value", &self.debit_value),
            ("status_column", &self.status_column, "booked_value", &self.booked_value),
        ];
        for (column_field, column, value_field, value) in dependencies {
            if column.is_some() != value.is_some() {
                let reason = format!("and {value_field} must be set together");
                return Err(BankError::reject_field(column_field, column.as_deref().unwrap_or_default(), reason));
            }
        }
        let reject_empty = |field| Err(BankError::reject_field(field, "", "is empty; give its title in the file"));
        match self.list_columns().iter().position(|title| title.trim().is_empty()) {
            Some(0) => return reject_empty("date_column"),
            Some(1) => return reject_empty("amount_column"),
            Some(_) => return reject_empty("column"),
            None => {}
        }
        self.account.as_deref().map(str::parse::<Iban>).transpose()?;
        self.encoding.as_deref().map(find_encoding).transpose().map(drop)
    }

    fn validate_classes(&self) -> Result<(), BankError> {
        let mut keys = HashSet::new();
        if let Some(title) = self.list_classified_columns().find(|title| !keys.insert(compute_column_key(title))) {
            return Err(BankError::reject_field("column", title, "occurs twice in ignored_columns and values"));
        }
        for (title, classes) in &self.values {
            let mut seen_classes = BTreeMap::new();
            for (value, class) in classes {
                if seen_classes.insert(normalize_code(value), class).is_some_and(|other| other != class) {
                    let reason = format!("has two classes in column {title}; letter case and spaces are not compared");
                    return Err(BankError::reject_field("value", value, reason));
                }
            }
        }
        Ok(())
    }

    /// Returns the titles of `ignored_columns` and `values`.
    pub fn list_classified_columns(&self) -> impl Iterator<Item = &str> {
        self.ignored_columns.iter().chain(self.values.keys()).map(String::as_str)
    }

    /// Returns the titles that the `*_column` fields name, starting with the date and the amount.
    pub fn list_columns(&self) -> Vec<&str> {
        let optional_columns = [
            &self.id_column,
            &self.debit_column,
            &self.direction_column,
            &self.status_column,
            &self.currency_column,
            &self.balance_column,
            &self.reference_column,
            &self.iban_column,
            &self.name_column,
            &self.text_column,
            &self.fee_column,
            &self.detail_amount_column,
            &self.account_column,
        ];
        [&self.date_column, &self.amount_column]
            .into_iter()
            .chain(optional_columns.into_iter().flatten())
            .map(String::as_str)
            .collect()
    }

    /// Returns whether both mappings give each row of a file the same ID and content.
    pub fn has_same_row_content(&self, other: &Self) -> bool {
        fn list_fields(mapping: &CsvMapping) -> ([&String; 2], [&Option<String>; 8]) {
            let CsvMapping { id_column, debit_column, reference_column, iban_column, name_column, .. } = mapping;
            let CsvMapping { date_column, amount_column, text_column, date_format, encoding, .. } = mapping;
            (
                [date_column, amount_column],
                [
                    id_column,
                    debit_column,
                    reference_column,
                    iban_column,
                    name_column,
                    text_column,
                    date_format,
                    encoding,
                ],
            )
        }
        list_fields(self) == list_fields(other)
    }

    /// Returns a digest of the columns that give a row its date and its bank reference.
    pub(crate) fn compute_source(&self) -> String {
        let identifying_columns = [&*self.date_column, self.id_column.as_deref().unwrap_or_default()].join("\0");
        compute_digest(normalize_code(&identifying_columns).as_bytes())
    }

    /// Without `columns`, the header is the row with the most titles.
    pub(crate) fn decode_table(&self, file_name: &str, bytes: &[u8], columns: &[&str]) -> Result<Table, BankError> {
        check_file_size(file_name, bytes)?;
        let text = self.encoding.as_deref().map(|label| decode_text(file_name, bytes, label)).transpose()?;
        let bytes = text.as_deref().map_or(bytes, str::as_bytes);
        Ok(match columns {
            [] => Table::decode_unknown(file_name.as_ref(), bytes)?,
            _ => Table::decode(file_name.as_ref(), bytes, columns)?,
        })
    }
}
