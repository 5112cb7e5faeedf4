//! The connection, its transactions, and typed queries.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cowbridge_storage::{rewrite_file, sync_parent_directory};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, Params, Transaction, TransactionBehavior};
use serde::de::DeserializeOwned;

use crate::db::history::{BEGIN_BRANCH_SQL, read_schema_version};
use crate::db::migration::SCHEMA_VERSION;
use crate::db::mirror::Mirror;
use crate::{Migration, ProgressTracker, Result, TreasuryError};

/// Only a migration makes a reader wait.
const BUSY_TIMEOUT: Duration = Duration::from_secs(600);
const CACHE_KIB: i32 = 256 * 1_024;
const STATEMENT_CACHE_CAPACITY: usize = 256;

/// Any number of processes may read the database. Only the one that holds the office writes to it.
pub struct Treasury {
    pub(super) connection: Connection,
    pub(super) mirror: Option<Mirror>,
    /// Of long work on this connection.
    pub progress: ProgressTracker,
    /// The nesting of write transactions.
    depth: Cell<u32>,
    /// The connection's count of changed rows when the outermost transaction began.
    initial_change_count: Cell<u64>,
    /// Identifies the commits of this connection. `None` before the first, and after a failed one.
    branch_id: Cell<Option<i64>>,
    /// The write-ahead log, until this connection has made it durable.
    unsynced_log_path: Cell<Option<PathBuf>>,
}

/// Opens an existing file.
pub(crate) fn open_connection(path: &Path) -> rusqlite::Result<Connection> {
    let connection =
        Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX)?;
    connection.pragma_update(None, "synchronous", "full")?;
    connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
    // Otherwise SQLite compiles a cached statement again for each new parameter that might select a partial index.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    Ok(connection)
}

impl Treasury {
    fn connect(path: &Path) -> Result<Self> {
        let connection = open_connection(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.pragma_update(None, "journal_mode", "wal")?;
        let mut log_path = path.canonicalize()?.into_os_string();
        log_path.push("-wal");
        let unsynced_log_path = Cell::new(Some(log_path.into()));
        Ok(Self {
            connection,
            mirror: None,
            progress: ProgressTracker::default(),
            depth: 0.into(),
            initial_change_count: 0.into(),
            branch_id: None.into(),
            unsynced_log_path,
        })
    }

    /// Precedes the connection's first write. SQLite recovers the log from the page cache, even if its fsync has failed,
    /// and a power loss would then discard all later commits too. SQLite also ignores a failed fsync of the directory,
    /// after which a deleted log could return.
    fn make_log_durable(&self) -> Result<()> {
        let Some(path) = self.unsynced_log_path.take() else { return Ok(()) };
        let sync_log = || {
            let _write_lock = Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
            rewrite_file(&path)?;
            Ok(sync_parent_directory(&path)?)
        };
        sync_log().inspect_err(|_| self.unsynced_log_path.set(Some(path)))
    }

    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        std::fs::File::create_new(path)?;
        let treasury = Self::connect(path)?;
        treasury.change_schema(|| Migration::new(&treasury).create_schema())?;
        Ok(treasury)
    }

    /// Returns whether [`Self::open`] would migrate the database at `path`.
    pub fn needs_migration(path: &Path) -> Result<bool> {
        Ok(path.try_exists()? && (1..SCHEMA_VERSION).contains(&read_schema_version(&Self::connect(path)?.connection)?))
    }

    /// Opens an existing database, and migrates it if it is from an earlier release. No process of that release may
    /// have it open then.
    pub fn open(path: &Path) -> Result<Self> {
        if !path.try_exists()? {
            return Err(TreasuryError::Missing(path.into()));
        }
        let treasury = Self::connect(path)?;
        Migration::new(&treasury).migrate_schema()?;
        match Migration::new(&treasury).read_schema_version()? {
            SCHEMA_VERSION => Ok(treasury),
            0 => Err(TreasuryError::Missing(path.into())),
            found => Err(TreasuryError::SchemaVersion { path: path.into(), found, supported: SCHEMA_VERSION }),
        }
    }

    pub fn with_cache_kib(self, cache_kib: i32) -> Result<Self> {
        self.connection.pragma_update(None, "cache_size", -cache_kib)?;
        Ok(self)
    }

    /// Chooses where the following transactions keep their savepoints and sorts. By default all above 64 kB go to a
    /// file, which bounds the memory of a large transaction and slows a series of small savepoints.
    pub fn set_temporary_storage(&self, is_in_memory: bool) -> Result<()> {
        Ok(self.connection.pragma_update(None, "temp_store", if is_in_memory { "memory" } else { "default" })?)
    }

    /// Writes a consistent copy of the database to a new file, outside any transaction. The copy is not synced.
    pub fn copy_to(&self, path: &Path) -> Result<()> {
        self.connection.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_encoded_bytes()])?;
        Ok(())
    }

    /// Runs `read` against one version of the database.
    pub fn read_atomically<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        let _transaction =
            self.connection.is_autocommit().then(|| self.connection.unchecked_transaction()).transpose()?;
        read()
    }

    /// Keeps what `write` does, or after an error none of it. Calls nest, and the outermost one commits durably.
    pub fn write_atomically<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.begin_transaction()?;
        let result = write();
        let end_result = self.end_transaction(result.is_ok());
        result.and_then(|value| end_result.map(|()| value))
    }

    /// Like [`Self::write_atomically`], but it does not count as a commit, so copies compare alike before and after it.
    pub(super) fn change_schema(&self, write: impl FnOnce() -> Result<()>) -> Result<()> {
        self.write_atomically(|| write().map(|()| self.initial_change_count.set(self.connection.total_changes())))
    }

    pub fn is_in_transaction(&self) -> bool {
        self.depth.get() > 0
    }

    /// Like [`Self::write_atomically`], for a caller that cannot lend the connection to a closure.
    pub fn begin_transaction(&self) -> Result<()> {
        if self.depth.get() == 0 {
            self.make_log_durable()?;
            self.initial_change_count.set(self.connection.total_changes());
            self.connection.execute_batch("BEGIN IMMEDIATE")?;
            // A failure disables the mirror, which the first write reports.
            _ = self.write_mirror(|mirror| mirror.execute_batch("BEGIN IMMEDIATE"));
        } else {
            self.execute_batch("SAVEPOINT nested")?;
        }
        self.depth.update(|depth| depth + 1);
        Ok(())
    }

    pub fn end_transaction(&self, is_kept: bool) -> Result<()> {
        let result = match (self.depth.get(), is_kept) {
            (1, true) => self.commit_transaction().inspect_err(|_| self.roll_back_transaction()),
            (1, false) => {
                self.roll_back_transaction();
                Ok(())
            }
            (_, true) => self.execute_batch("RELEASE nested"),
            (_, false) => self.execute_batch("ROLLBACK TO nested; RELEASE nested"),
        };
        self.depth.update(|depth| depth - 1);
        result
    }

    /// The mirror commits first, so no reader sees a change that the mirror lacks.
    fn commit_transaction(&self) -> Result<()> {
        let has_changes = self.connection.total_changes() != self.initial_change_count.get();
        let branch_id = self.branch_id.take().map_or_else(|| self.query_row("SELECT random()", []), Ok)?;
        if has_changes {
            self.execute("UPDATE status SET total_commit_count = total_commit_count + 1", [])?;
            self.execute(BEGIN_BRANCH_SQL, [branch_id])?;
        }
        self.mirror.iter().try_for_each(Mirror::commit)?;
        self.connection.execute_batch("COMMIT").map_err(|error| match has_changes && self.mirror.is_some() {
            true => TreasuryError::CommittedToMirror(error),
            false => error.into(),
        })?;
        self.branch_id.set(Some(branch_id));
        Ok(())
    }

    /// A rollback fails if SQLite has already rolled back, or the mirror has already committed. That disables the
    /// mirror until it is attached again, which makes both copies equal.
    fn roll_back_transaction(&self) {
        _ = self.connection.execute_batch("ROLLBACK");
        _ = self.write_mirror(|mirror| mirror.execute_batch("ROLLBACK"));
    }

    /// Runs a write on the mirror, before the caller runs it on the database.
    fn prepare_write(&self, write: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        // After an I/O error SQLite ends the transaction by itself, and would commit each later statement alone.
        if self.connection.is_autocommit() {
            return Err(TreasuryError::NoTransaction);
        }
        self.write_mirror(write)
    }

    pub(crate) fn execute_batch(&self, sql: &str) -> Result<()> {
        self.prepare_write(|mirror| mirror.execute_batch(sql))?;
        Ok(self.connection.execute_batch(sql)?)
    }

    /// Returns the number of changed rows. The statement must be deterministic, because the mirror runs it too.
    pub(crate) fn execute(&self, sql: &str, parameters: impl Clone + Params) -> Result<usize> {
        let write = || {
            self.prepare_write(|mirror| mirror.prepare_cached(sql)?.execute(parameters.clone()).map(drop))?;
            Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
        };
        if self.depth.get() == 0 { self.write_atomically(write) } else { write() }
    }

    /// A statement that writes, with a `RETURNING` clause, needs a transaction.
    pub(crate) fn visit_rows<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Clone + Params,
        mut visit: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        self.visit_rows_while(sql, parameters, |row| visit(row).map(|()| true))
    }

    /// Like [`Self::visit_rows`], until `visit` returns false.
    pub(crate) fn visit_rows_while<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Clone + Params,
        mut visit: impl FnMut(T) -> Result<bool>,
    ) -> Result<()> {
        let mut statement = self.connection.prepare_cached(sql)?;
        if !statement.readonly() {
            // The first step makes all changes.
            self.prepare_write(|mirror| mirror.prepare_cached(sql)?.exists(parameters.clone()).map(drop))?;
        }
        for row in serde_rusqlite::from_rows(statement.query(parameters)?) {
            if !visit(row?)? {
                break;
            }
        }
        Ok(())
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

    pub(crate) fn get_last_row_id(&self) -> i64 {
        self.connection.last_insert_rowid()
    }

    /// Commits `write` without counting the commit, so that a mirror with any later change stays the newer copy.
    pub(crate) fn write_uncounted(&self, write: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        self.make_log_durable()?;
        let transaction = self.connection.unchecked_transaction()?;
        write(&transaction)?;
        Ok(transaction.commit()?)
    }
}
