//! The account that a CSV export is about.

use std::collections::BTreeSet;

use cowbridge_tables::Table;

use crate::account::{is_same_account, normalize_code};
use crate::csv_balances::extract_letters;
use crate::{BankError, CsvMapping, Iban};

/// An IBAN has up to 34 characters, in groups of four.
const MAX_IBAN_GROUP_COUNT: usize = 9;

/// Returns each IBAN above the header, with its label: the text before it in its row. A QR-IBAN is only another name of an
/// account, and is omitted.
pub(crate) fn list_title_accounts(table: &Table) -> Vec<(String, String)> {
    let mut accounts = Vec::new();
    for text in table.list_title_rows() {
        let words =
            Vec::from_iter(text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()));
        let (mut label_start, mut start) = (0, 0);
        while start < words.len() {
            let mut ends = start + 1..=words.len().min(start + MAX_IBAN_GROUP_COUNT);
            let Some((end, iban)) = ends.find_map(|end| Some((end, words[start..end].concat().parse::<Iban>().ok()?)))
            else {
                start += 1;
                continue;
            };
            accounts.extend((!iban.is_qr_iban()).then(|| (words[label_start..start].join(" "), iban.as_str().into())));
            (label_start, start) = (end, end);
        }
    }
    accounts
}

/// Returns the one account that the mapping, its `account_column` and the title rows name, or an empty text.
pub(crate) fn find_account(
    file_name: &str,
    table: &Table,
    mapping: &CsvMapping,
    mut accounts: BTreeSet<String>,
) -> Result<String, BankError> {
    let filter_labels = Vec::from_iter(mapping.filter_labels.iter().map(|label| extract_letters(label)));
    let title_accounts = list_title_accounts(table).into_iter();
    accounts.extend(
        title_accounts.filter(|(label, _)| !filter_labels.contains(&extract_letters(label))).map(|(_, iban)| iban),
    );
    let declared = mapping.account.as_deref().map(normalize_code);
    let iban = declared.clone().or_else(|| accounts.iter().find(|account| account.parse::<Iban>().is_ok()).cloned());
    let Some(expected) = iban.or_else(|| accounts.first().cloned()) else { return Ok(String::new()) };
    let Some(other) = accounts.iter().find(|account| **account != expected && !is_same_account(&expected, account))
    else {
        return Ok(expected);
    };
    let conflict = if declared.is_some() { "but the mapping is for" } else { "and also about" };
    let advice = "export one account, or add the label of a search filter to the mapping's filter_labels";
    Err(BankError::reject_file(file_name, format!("is about account={other}, {conflict} {expected}; {advice}")))
}
