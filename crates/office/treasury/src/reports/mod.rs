//! What is read from the database alone, in any process and without the office.

pub(crate) mod account_lines;
pub(crate) mod audit;
pub(crate) mod audited_books;
pub(crate) mod cdr;
pub(crate) mod member_account;
pub(crate) mod network;
pub(crate) mod overview;
pub(crate) mod recent_sales;
pub(crate) mod reconciliation;
pub(crate) mod search;
pub(crate) mod sites;
pub(crate) mod statement;
pub(crate) mod vouchers;
