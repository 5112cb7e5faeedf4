//! The tables of the database. A new database gets the tables of version 2 and then the changes of each later
//! version, so it has the same schema as a migrated one.

/// Released, and so never edited.
pub(crate) const VERSION_2_FILES: &[&str] = &[
    include_str!("schema/office.sql"),
    include_str!("schema/invitations.sql"),
    include_str!("schema/ledger.sql"),
    include_str!("schema/money.sql"),
    include_str!("schema/periods.sql"),
    include_str!("schema/banking.sql"),
    include_str!("schema/disputes.sql"),
    include_str!("schema/staff.sql"),
];

/// Released, and so never edited. Each alters tables of version 2 and converts their rows.
pub(crate) const VERSION_3_FILES: &[&str] = &[
    include_str!("schema/version_3/office.sql"),
    include_str!("schema/version_3/ledger.sql"),
    include_str!("schema/version_3/banking.sql"),
    include_str!("schema/version_3/recovery.sql"),
];

/// Released, and so never edited. Each alters tables of version 3 and converts their rows.
pub(crate) const VERSION_4_FILES: &[&str] = &[
    include_str!("schema/version_4/banking.sql"),
    include_str!("schema/version_4/accounting.sql"),
    include_str!("schema/version_4/ledger.sql"),
    include_str!("schema/version_4/debts.sql"),
    include_str!("schema/version_4/recovery.sql"),
    include_str!("schema/version_4/office.sql"),
];

/// Released, and so never edited. Each alters tables of version 4 and converts their rows.
pub(crate) const VERSION_5_FILES: &[&str] = &[
    include_str!("schema/version_5/banking.sql"),
    include_str!("schema/version_5/accounting.sql"),
    include_str!("schema/version_5/hosts.sql"),
    include_str!("schema/version_5/recovery.sql"),
    include_str!("schema/version_5/members.sql"),
    include_str!("schema/version_5/vouchers.sql"),
    include_str!("schema/version_5/tariffs.sql"),
    include_str!("schema/version_5/phones.sql"),
    include_str!("schema/version_5/languages.sql"),
    include_str!("schema/version_5/period_closes.sql"),
];

/// One file for each topic. Each alters tables of version 5 and converts their rows.
pub(crate) const VERSION_6_FILES: &[&str] = &[
    include_str!("schema/version_6/inflows.sql"),
    include_str!("schema/version_6/sale_dates.sql"),
    include_str!("schema/version_6/host_rates.sql"),
];

/// Triggers refuse to update or delete their rows.
pub(crate) const APPEND_ONLY_TABLES: &[&str] = &[
    "audit_log",
    "host_statement_corrections",
    "host_statement_payouts",
    "host_statements",
    "host_vat_lines",
    "journal",
    "locations",
    "payment_files",
    "payouts",
    "period_closes",
    "period_shares",
    "periods",
    "statement_phones",
    "statements",
];
