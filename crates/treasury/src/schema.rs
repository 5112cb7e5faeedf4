//! The tables of the database.

/// Executed in this order for a new database.
pub(crate) const SCHEMA_FILES: &[&str] = &[
    // One file for each topic.
    include_str!("schema/office.sql"),
    include_str!("schema/ledger.sql"),
    include_str!("schema/money.sql"),
    include_str!("schema/periods.sql"),
];

/// Triggers refuse to update or delete their rows.
pub(crate) const APPEND_ONLY_TABLES: &[&str] =
    &["host_statements", "journal", "locations", "payouts", "periods", "statements"];
