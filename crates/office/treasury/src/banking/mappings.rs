//! The saved descriptions of CSV formats.

use std::collections::BTreeSet;

use cowbridge_bank::{BankFile, CsvMapping, MappingSuggestion, compute_column_key, compute_digest, is_xml};

use super::{AccountHolder, BankAccounts, BankingError};
use crate::{Prices, Result, Treasury};

#[derive(Clone, Copy)]
pub struct CsvMappings<'a> {
    treasury: &'a Treasury,
}

impl<'a> CsvMappings<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// An edit that leaves the content of the rows alone keeps the mapping's digest, so that imported files stay known.
    pub fn save_mapping(self, name: &str, mapping: &CsvMapping) -> Result<()> {
        mapping.validate()?;
        let list_keys =
            |mapping: &CsvMapping| BTreeSet::from_iter(mapping.list_classified_columns().map(compute_column_key));
        let mut digest = None;
        for (saved_name, saved) in self.list_mappings()? {
            if saved_name == name && saved.is_payment_list != mapping.is_payment_list {
                return Err(BankingError::MappingOfOtherKind(saved_name).into());
            } else if saved_name == name && saved.has_same_row_content(mapping) {
                digest = Some(self.get_digest(name, &saved)?);
            } else if saved.is_payment_list && mapping.is_payment_list && list_keys(&saved) == list_keys(mapping) {
                return Err(BankingError::RepeatedListMapping(saved_name).into());
            }
        }
        let row = (name, serde_json::to_string(mapping)?, digest);
        self.treasury.execute("REPLACE INTO bank_mappings VALUES (?, ?, ?)", row).map(drop)
    }

    fn get_digest(self, name: &str, mapping: &CsvMapping) -> Result<String> {
        let sql = "SELECT digest FROM bank_mappings WHERE name = ? AND digest NOT NULL";
        let own_digest = compute_digest(&serde_json::to_vec(&(name, mapping))?);
        Ok(self.treasury.find_row(sql, [name])?.unwrap_or(own_digest))
    }

    pub fn list_mappings(self) -> Result<Vec<(String, CsvMapping)>> {
        let rows: Vec<(String, String)> =
            self.treasury.query_rows("SELECT name, mapping FROM bank_mappings ORDER BY name", [])?;
        rows.into_iter().map(|(name, json)| Ok((name, serde_json::from_str(&json)?))).collect()
    }

    fn list_bank_mappings(self) -> Result<Vec<(String, CsvMapping)>> {
        Ok(self.list_mappings()?.into_iter().filter(|(_, mapping)| !mapping.is_payment_list).collect())
    }

    /// `name` may be omitted if only one mapping of a bank is saved.
    fn find_bank_mapping(self, name: Option<&str>) -> Result<Option<(String, CsvMapping)>> {
        let mappings = self.list_bank_mappings()?;
        let is_single = mappings.len() == 1;
        Ok(mappings.into_iter().find(|(saved_name, _)| name.map_or(is_single, |name| name == saved_name)))
    }

    pub(super) fn parse_export(self, file_name: &str, bytes: &[u8], mapping_name: Option<&str>) -> Result<BankFile> {
        let Some((name, mapping)) = self.find_bank_mapping(mapping_name)? else {
            let names = self.list_bank_mappings()?.into_iter().map(|(name, _)| name).collect();
            return Err(BankingError::MappingRequired { file_name: file_name.into(), names }.into());
        };
        let mut file = mapping.parse_file(file_name, bytes, Prices::new(self.treasury).get_currency()?.to_unit())?;
        for statement in &mut file.statements {
            statement.source = format!("csv {name}.{}", statement.source);
            // Read through two mappings, one file reports each movement twice.
            statement.digest += &self.get_digest(&name, &mapping)?;
        }
        Ok(file)
    }

    /// Extends the first saved mapping whose columns the file has, or else starts a new one. With `name`, only that saved
    /// mapping is tried. For an archive, the suggestion is for the first file that needs one. It saves nothing.
    pub fn suggest_mapping(
        self,
        file_name: &str,
        bytes: &[u8],
        name: Option<&str>,
        encoding: Option<&str>,
    ) -> Result<MappingSuggestion> {
        let no_csv_error = || BankingError::NoCsvFile(file_name.into()).into();
        if !cowbridge_bank::is_zip(bytes) {
            return if is_xml(bytes) {
                Err(no_csv_error())
            } else {
                self.suggest_for_file(file_name, bytes, name, encoding)
            };
        }
        let mut suggestion = None;
        for (file_name, bytes) in cowbridge_bank::extract_zip(file_name, bytes)? {
            if has_csv_suffix(&file_name) && !suggestion.as_ref().is_some_and(MappingSuggestion::needs_confirmation) {
                suggestion = Some(self.suggest_for_file(&file_name, &bytes, name, encoding)?);
            }
        }
        suggestion.ok_or_else(no_csv_error)
    }

    fn suggest_for_file(
        self,
        file_name: &str,
        bytes: &[u8],
        name: Option<&str>,
        encoding: Option<&str>,
    ) -> Result<MappingSuggestion> {
        let currency = Prices::new(self.treasury).get_currency()?;
        let account = BankAccounts::new(self.treasury).find_account(&AccountHolder::Cooperative)?;
        let (mappings, own_iban) = (self.list_mappings()?, account.as_ref().map(|account| &*account.iban));
        let suggest_from = |name: Option<String>, base: CsvMapping| {
            let base = CsvMapping { encoding: encoding.map(str::to_owned).or(base.encoding), ..base };
            cowbridge_bank::suggest_mapping(
                file_name,
                bytes,
                (name, base),
                mappings.clone(),
                own_iban,
                currency.to_unit(),
            )
        };
        let candidates =
            self.list_bank_mappings()?.into_iter().filter(|(saved_name, _)| name.is_none_or(|name| name == saved_name));
        let mut suggestions = candidates.map(|(saved_name, saved)| suggest_from(Some(saved_name), saved));
        Ok(suggestions.find(std::result::Result::is_ok).unwrap_or_else(|| suggest_from(None, CsvMapping::default()))?)
    }
}

/// Returns whether the file `name` of an archive is read as CSV.
pub(super) fn has_csv_suffix(name: &str) -> bool {
    [".csv", ".tsv", ".txt"].iter().any(|suffix| name.to_lowercase().ends_with(suffix))
}
