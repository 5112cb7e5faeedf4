//! The tables of the database.

/// Executed in this order for a new database.
pub(crate) const SCHEMA_FILES: &[&str] = &[
    // One file for each topic.
    include_str!("schema/office.sql"),
    include_str!("schema/invitations.sql"),
    include_str!("schema/ledger.sql"),
    include_str!("schema/money.sql"),
    include_str!("schema/periods.sql"),
    include_str!("schema/banking.sql"),
    include_str!("schema/disputes.sql"),
    include_str!("schema/staff.sql"),
];

/// Triggers refuse to update or delete their rows.
pub(crate) const APPEND_ONLY_TABLES: &[&str] =
    &["audit_log", "host_statements", "journal", "locations", "payment_files", "payouts", "periods", "statements"];
