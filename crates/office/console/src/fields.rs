//! The values of a query string or a submitted form.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use axum::extract::Multipart;
use cowbridge_office_service::imports::InputFile;

const MAX_VALUE_BYTES: usize = 32_000;
/// The form of a CSV mapping has one for each classified value.
const MAX_FIELD_COUNT: usize = 1_000;

#[derive(Clone, Default)]
pub struct Fields {
    values: BTreeMap<String, String>,
    /// A form has at most one.
    file: Option<Arc<InputFile>>,
}

pub trait FieldValue: FromStr {
    /// Completes the sentence "Enter …".
    const DESCRIPTION: &str = "a whole number such as 3";
}

impl FieldValue for u16 {}
impl FieldValue for u32 {}
impl FieldValue for u64 {}
impl FieldValue for usize {}
impl FieldValue for i64 {}

impl FieldValue for jiff::civil::Date {
    const DESCRIPTION: &str = "a date such as 2027-03-31";
}

impl FieldValue for cowbridge_treasury::Role {
    const DESCRIPTION: &str = "viewer, desk or treasurer";
}

impl Hash for Fields {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.values, self.file.as_ref().map(|file| &file.bytes)).hash(hasher);
    }
}

impl Fields {
    pub fn parse_query(query: &str) -> anyhow::Result<Self> {
        Ok(Self { values: serde_urlencoded::from_str(query)?, file: None })
    }

    pub async fn read_form(&mut self, mut form: Multipart) -> anyhow::Result<()> {
        while let Some(field) = form.next_field().await? {
            let (name, file_name) = (field.name().unwrap_or_default().to_owned(), field.file_name().map(str::to_owned));
            let bytes = Vec::from(field.bytes().await?);
            match file_name {
                Some(file_name) if file_name.is_empty() => {}
                Some(file_name) => {
                    // A browser sends no modification time, so each upload counts as another file.
                    let modification_time = Some(std::time::SystemTime::now());
                    self.file = Some(Arc::new(InputFile {
                        name: file_name.into(),
                        canonical_path: None,
                        modification_time,
                        bytes,
                    }));
                }
                None => {
                    ensure!(bytes.len() <= MAX_VALUE_BYTES, "field {name} exceeds {MAX_VALUE_BYTES} bytes");
                    ensure!(self.values.len() < MAX_FIELD_COUNT, "the form exceeds {MAX_FIELD_COUNT} fields");
                    self.values.insert(name, String::from_utf8(bytes)?);
                }
            }
        }
        Ok(())
    }

    pub fn set_value(&mut self, name: &str, value: impl ToString) {
        self.values.insert(name.into(), value.to_string());
    }

    /// Returns the value as it was entered.
    pub fn find_raw_text(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    /// Returns the trimmed value, unless it is empty.
    pub fn find_text(&self, name: &str) -> Option<String> {
        Some(self.find_raw_text(name)?.trim().to_owned()).filter(|text| !text.is_empty())
    }

    pub fn require_text(&self, name: &str) -> anyhow::Result<String> {
        self.find_text(name).with_context(|| format!("the field “{}” is empty", name.replace('_', " ")))
    }

    pub fn is_checked(&self, name: &str) -> bool {
        self.find_text(name).is_some()
    }

    pub fn parse_value<T: FieldValue>(&self, name: &str) -> anyhow::Result<T> {
        let text = self.require_text(name)?;
        text.parse().map_err(|_| {
            anyhow!("“{text}” does not fit the field “{}”. Enter {}.", name.replace('_', " "), T::DESCRIPTION)
        })
    }

    pub fn parse_optional<T: FieldValue>(&self, name: &str) -> anyhow::Result<Option<T>> {
        self.find_text(name).map(|_| self.parse_value(name)).transpose()
    }

    /// Parses a number with either decimal mark, and multiplies it by 10^`decimal_places`.
    pub fn parse_fixed_point<T: TryFrom<i128>>(&self, name: &str, decimal_places: u32) -> anyhow::Result<T> {
        let text = self.require_text(name)?;
        cowbridge_tables::parse_fixed_point(&text, decimal_places)
            .map_err(|error| anyhow!("{} “{text}” {error}", name.replace('_', " ")))
    }

    /// The `page` parameter counts from 1.
    pub fn get_page_index(&self) -> anyhow::Result<u32> {
        Ok(self.parse_optional::<u16>("page")?.unwrap_or(1).saturating_sub(1).into())
    }

    pub fn require_file(&self) -> anyhow::Result<InputFile> {
        self.file.as_deref().cloned().context("no file is selected")
    }

    /// Returns the query string with one value replaced.
    pub fn format_query(&self, name: &str, value: impl ToString) -> String {
        let mut fields = self.clone();
        fields.set_value(name, value);
        serde_urlencoded::to_string(fields.values).expect("strings can be encoded")
    }
}
