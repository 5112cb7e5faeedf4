//! The currency that the title rows of a CSV file state.

use cowbridge_tables::{Table, find_other_currency, matches_currency};

use crate::BankError;

/// In upper case. A label may have a prefix, as `Kontowährung` does.
const CURRENCY_LABELS: [&str; 6] = ["CURRENCY", "WÄHRUNG", "WAEHRUNG", "DEVISE", "MONNAIE", "DIVISA"];

/// Returns the code of a row that ends with a label and a currency. It may be an ordinary word elsewhere, as `TRY` is.
fn find_labelled_code(text: &str) -> Option<String> {
    let text = text.to_uppercase();
    let words =
        Vec::from_iter(text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()));
    let [.., label, unit] = words[..] else { return None };
    let code = if unit == "EURO" { "EUR" } else { unit };
    (code.len() == 3 && CURRENCY_LABELS.iter().any(|suffix| label.ends_with(suffix))).then(|| code.into())
}

/// Fails if a row above the header names a currency other than `code`.
pub(crate) fn check_title_currency(file_name: &str, table: &Table, code: &str) -> Result<(), BankError> {
    for text in table.list_title_rows() {
        let labelled_code = find_labelled_code(&text).filter(|unit| !matches_currency(unit, code));
        if let Some(unit) = find_other_currency(&text, code).or(labelled_code.as_deref()) {
            let reason = format!(
                "the title row {:?} names {unit}, but the currency is {code}; if the amounts are in {code}, delete that row",
                text.trim()
            );
            return Err(BankError::reject_file(file_name, reason));
        }
    }
    Ok(())
}
