//! A second database that runs every write of the first, and commits before it.

use std::cell::Cell;
use std::cmp::Ordering;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rusqlite::Connection;
use rusqlite::backup::Backup;

use crate::db::database::open_connection;
use crate::db::history::{DatabaseVersion, compare_histories};
use crate::db::migration::SCHEMA_VERSION;
use crate::{Migration, Result, Treasury, TreasuryError};

const COPY_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Mirror {
    connection: Connection,
    path: PathBuf,
    /// That of the open file.
    file_id: Option<(u64, u64)>,
    /// That of the file after this connection's last commit.
    modification_time: Cell<Option<SystemTime>>,
    /// After one failure the two databases may differ, so every later write fails too.
    has_failed: Cell<bool>,
}

impl Mirror {
    fn write(&self, write: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        let reason = match (!self.has_failed.get()).then(|| write(&self.connection)) {
            Some(Ok(())) => return Ok(()),
            Some(Err(error)) => error.to_string(),
            None => "an earlier write failed".into(),
        };
        self.has_failed.set(true);
        Err(TreasuryError::Mirror { path: self.path.clone(), reason })
    }

    /// Writes to a file that has been deleted or replaced succeed.
    fn is_at_path(&self) -> bool {
        self.file_id.is_some() && find_file_id(&self.path) == self.file_id
    }

    /// The lock does not outlast a snapshot of the machine's memory, after which the connection's cache is stale.
    fn is_unmodified(&self) -> bool {
        find_modification_time(&self.path) == self.modification_time.get()
    }

    pub fn commit(&self) -> Result<()> {
        self.write(|mirror| match self.is_at_path() {
            true => mirror.execute_batch("COMMIT"),
            false => Err(rusqlite::Error::InvalidPath(self.path.clone())),
        })?;
        self.modification_time.set(find_modification_time(&self.path));
        Ok(())
    }
}

fn find_modification_time(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|metadata| metadata.modified()).ok()
}

/// Returns the device and the inode.
fn find_file_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

impl Treasury {
    pub(super) fn write_mirror(&self, write: impl FnOnce(&Connection) -> rusqlite::Result<()>) -> Result<()> {
        self.mirror.as_ref().map_or(Ok(()), |mirror| mirror.write(write))
    }

    /// Returns whether writes reach the mirror at `path`.
    pub fn is_mirrored_to(&self, path: &Path) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| {
            mirror.path == path && !mirror.has_failed.get() && mirror.is_at_path() && mirror.is_unmodified()
        })
    }

    /// Starts to mirror to the existing database at `path`, and locks it. The two must have one history, and the older
    /// becomes a copy of the newer. Returns whether that was this one. `take_ownership` precedes any change, and is told
    /// whether the mirror has commits that this database lacks.
    pub fn attach_mirror(&mut self, path: &Path, take_ownership: &dyn Fn(bool) -> Result<()>) -> Result<bool> {
        assert!(!self.is_in_transaction(), "a mirror is attached between transactions");
        let file_id = find_file_id(path);
        self.mirror = None;
        let (connection, is_replaced) = self.connect_mirror(path, take_ownership).map_err(|error| match error {
            TreasuryError::Database(error) => TreasuryError::Mirror { path: path.into(), reason: error.to_string() },
            error => error,
        })?;
        if Migration::new(self).read_schema_version()? < SCHEMA_VERSION {
            drop(connection);
            Migration::new(self).migrate_schema()?;
            return self.attach_mirror(path, take_ownership).map(|_| true);
        }
        let modification_time = find_modification_time(path).into();
        self.mirror =
            Some(Mirror { connection, path: path.into(), file_id, modification_time, has_failed: false.into() });
        Ok(is_replaced)
    }

    fn connect_mirror(
        &mut self,
        path: &Path,
        take_ownership: &dyn Fn(bool) -> Result<()>,
    ) -> Result<(Connection, bool)> {
        let mut mirror = open_connection(path)?;
        let Some(order) = compare_histories(&self.connection, &mirror)? else {
            let reason = "it has another history than the office's treasury database, which lacks some of its changes; \
                          keep it, and run `office mirror` with an empty directory";
            return Err(TreasuryError::Mirror { path: path.into(), reason: reason.into() });
        };
        take_ownership(order.is_lt())?;
        let (own, mirrored) = (DatabaseVersion::read_from(&self.connection)?, DatabaseVersion::read_from(&mirror)?);
        // A restored copy differs from an equally new mirror only by its hold, which the mirror makes unnecessary.
        let is_replaced = order.is_lt() || order == Ordering::Equal && own.is_held != mirrored.is_held;
        if is_replaced || order.is_gt() || mirrored.schema_version < own.schema_version {
            let (source, target) =
                if is_replaced { (&mirror, &mut self.connection) } else { (&self.connection, &mut mirror) };
            Backup::new(source, target)?.run_to_completion(i32::MAX, COPY_RETRY_DELAY, None)?;
        }
        // A write-ahead log needs shared memory, which a network file system lacks.
        mirror.pragma_update(None, "journal_mode", "truncate")?;
        mirror.pragma_update(None, "locking_mode", "exclusive")?;
        mirror.execute_batch("BEGIN EXCLUSIVE; COMMIT")?;
        Ok((mirror, is_replaced))
    }

    pub fn detach_mirror(&mut self) {
        self.mirror = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::db::schema::VERSION_2_FILES;

    /// Each member is one commit.
    fn create_version_2_database(path: &Path, member_count: usize) {
        let connection = Connection::open(path).unwrap();
        connection
            .execute_batch(&format!("BEGIN; {} PRAGMA user_version = 2; COMMIT", VERSION_2_FILES.concat()))
            .unwrap();
        for index in 0..member_count {
            connection.execute("INSERT INTO members VALUES (?, 'Name', NULL)", [index.to_string()]).unwrap();
            connection.execute("UPDATE status SET commit_count = commit_count + 1", []).unwrap();
        }
    }

    #[test]
    fn mirror_of_version_2_is_migrated_and_keeps_a_commit_that_only_it_has() {
        for mirror_member_count in [1, 2] {
            let directory = tempfile::tempdir().unwrap();
            let [path, mirror_path] = ["own", "mirror"].map(|name| directory.path().join(name));
            create_version_2_database(&path, 1);
            create_version_2_database(&mirror_path, mirror_member_count);
            let mut treasury = Treasury::open(&path).unwrap();
            assert_eq!(treasury.attach_mirror(&mirror_path, &|_| Ok(())).unwrap(), mirror_member_count == 2);
            treasury.execute("UPDATE status SET are_payouts_held = 1", []).unwrap();
            drop(treasury);
            for treasury in [path, mirror_path].map(|path| Treasury::open(&path).unwrap()) {
                assert_eq!(
                    treasury.query_row::<usize>("SELECT count(*) FROM members", []).unwrap(),
                    mirror_member_count
                );
                assert!(treasury.query_row::<bool>("SELECT are_payouts_held FROM status", []).unwrap());
            }
        }
    }

    #[test]
    fn earlier_release_cannot_read_the_commit_count_of_a_migrated_mirror() {
        let directory = tempfile::tempdir().unwrap();
        let [path, mirror_path] = ["own", "mirror"].map(|name| directory.path().join(name));
        [&path, &mirror_path].into_iter().for_each(|path| create_version_2_database(path, 1));
        // Releases 0.2.0 and 0.3.0 run this query before they replace their database.
        let read_commit_count = || {
            let connection = Connection::open(&mirror_path).unwrap();
            connection.query_row("SELECT commit_count FROM status", [], |row| row.get::<_, i64>(0)).ok()
        };
        assert_eq!(read_commit_count(), Some(1));
        Treasury::open(&path).unwrap().attach_mirror(&mirror_path, &|_| Ok(())).unwrap();
        assert_eq!(read_commit_count(), None);
    }

    #[test]
    fn failed_commit_after_that_of_the_mirror_says_that_it_takes_effect() {
        let directory = tempfile::tempdir().unwrap();
        let [path, mirror_path] = ["own", "mirror"].map(|name| directory.path().join(name));
        let mut treasury = Treasury::create(&path).unwrap();
        treasury.copy_to(&mirror_path).unwrap();
        treasury.attach_mirror(&mirror_path, &|_| Ok(())).unwrap();
        // A deferred violation on this connection alone fails only its COMMIT.
        let sql = "CREATE TEMP TABLE parent (id INTEGER PRIMARY KEY);
                   CREATE TEMP TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
                   CREATE TEMP TRIGGER fail_commit AFTER INSERT ON members BEGIN INSERT INTO child VALUES (1); END";
        treasury.connection.execute_batch(sql).unwrap();
        let error = treasury.execute("INSERT INTO members (member_id, name) VALUES ('M', 'Name')", []).unwrap_err();
        assert!(error.to_string().contains("takes effect"), "{error}");
        assert!(treasury.attach_mirror(&mirror_path, &|_| Ok(())).unwrap());
        assert_eq!(treasury.query_row::<u32>("SELECT count(*) FROM members", []).unwrap(), 1);
    }
}
