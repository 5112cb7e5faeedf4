//! The database's copy of the office's records and final ledger.

pub(crate) mod balances;
pub(crate) mod chargers;
pub(crate) mod late_sales;
pub(crate) mod ledger_facts;
pub(crate) mod ledger_time;
pub(crate) mod records;
pub(crate) mod sale_dates;
pub(crate) mod session_index;
