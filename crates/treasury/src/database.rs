//! The connection, its transactions, and typed queries.

use std::path::Path;
use std::time::Duration;

use rusqlite::{Connection, Params};
use serde::de::DeserializeOwned;

use crate::schema::SCHEMA_FILES;
use crate::{Result, TreasuryError};

const SCHEMA_VERSION: u32 = 1;
/// Writers take turns. Indexing months of backlog is the longest turn.
const BUSY_TIMEOUT: Duration = Duration::from_secs(600);
const CACHE_KIB: i32 = 256 * 1_024;

/// Any number of processes may have the database open.
pub struct Treasury {
    connection: Connection,
}

impl Treasury {
    /// Creates the database if there is none at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.pragma_update(None, "journal_mode", "wal")?;
        connection.pragma_update(None, "synchronous", "full")?;
        connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
        let treasury = Self { connection };
        let read_version = || treasury.query_row::<u32>("PRAGMA user_version", []);
        if read_version()? == 0 {
            treasury.write_atomically(|| {
                // Another process may have won the race.
                if read_version()? == 0 {
                    SCHEMA_FILES.iter().try_for_each(|sql| treasury.connection.execute_batch(sql))?;
                    treasury.connection.pragma_update(None, "user_version", SCHEMA_VERSION)?;
                }
                Ok(())
            })?;
        }
        match read_version()? {
            SCHEMA_VERSION => Ok(treasury),
            found => Err(TreasuryError::SchemaVersion { path: path.into(), found, supported: SCHEMA_VERSION }),
        }
    }

    /// Writes a consistent copy of the database to a new file. The copy is not synced.
    pub fn copy_to(&self, path: &Path) -> Result<()> {
        self.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_encoded_bytes()]).map(drop)
    }

    /// Runs `read` against one version of the database.
    pub fn read_atomically<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        let _transaction =
            self.connection.is_autocommit().then(|| self.connection.unchecked_transaction()).transpose()?;
        read()
    }

    /// Keeps what `write` does, or after an error none of it. Calls nest, and the outermost one commits durably.
    pub fn write_atomically<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let is_outermost = self.begin_transaction()?;
        let result = write();
        self.end_transaction(is_outermost, result.is_ok())?;
        result
    }

    /// Returns whether the transaction is the outermost one.
    pub(crate) fn begin_transaction(&self) -> Result<bool> {
        let is_outermost = self.connection.is_autocommit();
        self.connection.execute_batch(if is_outermost { "BEGIN IMMEDIATE" } else { "SAVEPOINT nested" })?;
        Ok(is_outermost)
    }

    pub(crate) fn end_transaction(&self, is_outermost: bool, is_kept: bool) -> Result<()> {
        Ok(self.connection.execute_batch(match (is_outermost, is_kept) {
            (true, true) => "COMMIT",
            (true, false) => "ROLLBACK",
            (false, true) => "RELEASE nested",
            (false, false) => "ROLLBACK TO nested; RELEASE nested",
        })?)
    }

    /// Returns the number of changed rows.
    pub(crate) fn execute(&self, sql: &str, parameters: impl Clone + Params) -> Result<usize> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    pub(crate) fn visit_rows<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Clone + Params,
        mut visit: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let mut statement = self.connection.prepare_cached(sql)?;
        serde_rusqlite::from_rows(statement.query(parameters)?).try_for_each(|row| visit(row?))
    }

    pub(crate) fn query_rows<T: DeserializeOwned>(&self, sql: &str, parameters: impl Clone + Params) -> Result<Vec<T>> {
        let mut rows = Vec::new();
        self.visit_rows(sql, parameters, |row| {
            rows.push(row);
            Ok(())
        })?;
        Ok(rows)
    }

    pub(crate) fn find_row<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Clone + Params,
    ) -> Result<Option<T>> {
        Ok(self.query_rows(sql, parameters)?.into_iter().next())
    }

    pub(crate) fn query_row<T: DeserializeOwned>(&self, sql: &str, parameters: impl Clone + Params) -> Result<T> {
        Ok(self.find_row(sql, parameters)?.ok_or(rusqlite::Error::QueryReturnedNoRows)?)
    }
}
