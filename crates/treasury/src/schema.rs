//! The tables of the database.

/// Executed in this order for a new database.
pub(crate) const SCHEMA_FILES: &[&str] = &[
    // One file for each topic.
    include_str!("schema/tables.sql"),
];
