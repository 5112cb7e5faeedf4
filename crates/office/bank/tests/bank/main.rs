mod camt;
mod csv_mapping;
mod known_issues;
mod pain;

use cowbridge_bank::{BankFile, BankTransaction, CurrencyUnit};

const CHF: CurrencyUnit = CurrencyUnit { code: "CHF", decimal_places: 2 };

/// The total of a batch precedes its items.
fn list_transactions(file: &BankFile) -> Vec<&BankTransaction> {
    let entries = file.statements.iter().flat_map(|statement| &statement.entries);
    entries.flat_map(|entry| [&entry.total].into_iter().chain(entry.items.iter().flatten())).collect()
}

fn list_amounts(file: &BankFile) -> Vec<i64> {
    list_transactions(file).iter().map(|transaction| transaction.amount_minor).collect()
}

#[track_caller]
fn assert_rejected(result: Result<BankFile, cowbridge_bank::BankError>, expected_parts: &[&str]) {
    let message = result.unwrap_err().to_string();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
}
