//! The SQLite connection, its schema and its mirror.

pub(crate) mod database;
pub(crate) mod history;
pub(crate) mod migration;
pub(crate) mod mirror;
pub(crate) mod paging;
pub(crate) mod schema;
