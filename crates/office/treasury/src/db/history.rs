//! Compares copies of the database.
//!
//! The consecutive commits of one connection form a branch with a random ID. Two copies that have the same branch at one
//! commit count were equal at that count.

use std::cmp::Ordering;
use std::path::Path;

use rusqlite::{Connection, OptionalExtension};

use crate::db::database::open_connection;
use crate::{Result, TreasuryError};

/// Its parameter is the connection's branch ID.
pub(super) const BEGIN_BRANCH_SQL: &str = "INSERT INTO branches SELECT total_commit_count, ?1 FROM status
    WHERE ?1 IS NOT (SELECT id FROM branches ORDER BY first_commit_count DESC LIMIT 1)";

pub(crate) const LAST_CHANGE_TIME_SQL: &str = "SELECT max(time) FROM
    (SELECT refresh_time AS time FROM status UNION ALL SELECT time FROM audit_log WHERE id = (SELECT max(id) FROM audit_log))";

/// The last entry of the audit log by which a person may have changed the books. `?1` leaves out the ends of holds.
const LAST_DECISION_SQL: &str = "SELECT id, time, action, parameters FROM audit_log
    WHERE actor NOT IN ('(server)', '(phone)') AND action NOT IN ('BackUp', 'GetPassphrase', 'RunDuties', 'SetMirror')
    AND NOT (?1 AND action IN ('ConfirmDecisions', 'ConfirmPayouts', 'ConfirmRestoreDate', 'ReleaseAllPayments', 'Resume'))
    ORDER BY id DESC LIMIT 1";

pub(super) fn read_schema_version(connection: &Connection) -> rusqlite::Result<u32> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// The state of a database of any schema version. Creation, migrations and the hold of a restore do not count as commits.
pub(super) struct DatabaseVersion {
    pub schema_version: u32,
    pub is_held: bool,
    is_stale_copy: bool,
    commit_count: i64,
    restore_count: i64,
    restore_time: Option<i64>,
    last_change_time: Option<i64>,
}

impl DatabaseVersion {
    pub fn read_from(connection: &Connection) -> rusqlite::Result<Self> {
        let schema_version = read_schema_version(connection)?;
        let read_value = |min_schema_version, sql| match schema_version >= min_schema_version {
            true => connection.query_row(sql, [], |row| row.get::<_, Option<i64>>(0)),
            false => Ok(None),
        };
        let is_held = read_value(2, "SELECT held_payment_id FROM status")?.is_some();
        let restore_time = read_value(3, "SELECT restore_time FROM status")?;
        Ok(Self {
            schema_version,
            is_held,
            is_stale_copy: read_value(3, "SELECT is_stale_copy FROM status")? == Some(1),
            commit_count: match schema_version {
                ..4 => read_value(2, "SELECT commit_count FROM status")?,
                _ => read_value(4, "SELECT total_commit_count FROM status")?,
            }
            .unwrap_or(0),
            restore_count: read_value(4, "SELECT restore_count FROM status")?
                .unwrap_or((is_held || restore_time.is_some()).into()),
            restore_time,
            last_change_time: read_value(2, LAST_CHANGE_TIME_SQL)?,
        })
    }
}

/// Returns `None` for a commit from before schema version 4.
fn find_branch(connection: &Connection, commit_count: i64) -> rusqlite::Result<Option<i64>> {
    let sql = "SELECT id FROM branches WHERE first_commit_count <= ? ORDER BY first_commit_count DESC LIMIT 1";
    match read_schema_version(connection)? {
        ..4 => Ok(None),
        _ => connection.query_row(sql, [commit_count], |row| row.get(0)).optional(),
    }
}

/// Returns whether `descendant` has every commit of `ancestor`.
fn has_all_commits(descendant: &Connection, ancestor: &Connection) -> rusqlite::Result<bool> {
    let (later, earlier) = (DatabaseVersion::read_from(descendant)?, DatabaseVersion::read_from(ancestor)?);
    let branch = find_branch(ancestor, earlier.commit_count)?;
    Ok(earlier.commit_count <= later.commit_count
        && branch == find_branch(descendant, earlier.commit_count)?
        // Without branches, only a restore that one copy lacks shows that they have diverged.
        && (branch.is_some() || earlier.restore_time <= later.restore_time || later.is_held && later.restore_time.is_none()))
}

/// Returns whether `other` has the last decision of `copy`, and so all earlier ones.
fn are_decisions_included(copy: &Connection, other: &Connection, ignores_holds: bool) -> rusqlite::Result<bool> {
    if read_schema_version(copy)?.min(read_schema_version(other)?) < 2 {
        return Ok(false);
    }
    let decision: Option<(i64, i64, String, String)> =
        copy.query_row(LAST_DECISION_SQL, [ignores_holds], |row| row.try_into()).optional()?;
    let sql = "SELECT 1 FROM audit_log WHERE id = ? AND time = ? AND action = ? AND parameters = ?";
    decision.map_or(Ok(true), |decision| other.prepare(sql)?.exists(decision))
}

/// Orders two databases of one history. Returns `None` if each has a commit that the other lacks.
pub(super) fn compare_histories(left: &Connection, right: &Connection) -> rusqlite::Result<Option<Ordering>> {
    Ok(match (has_all_commits(left, right)?, has_all_commits(right, left)?) {
        (false, false) => None,
        (is_left_complete, is_right_complete) => Some(is_left_complete.cmp(&is_right_complete)),
    })
}

/// A database that is open for comparison only, and is not migrated.
pub struct DatabaseCopy {
    connection: Connection,
    version: DatabaseVersion,
}

impl DatabaseCopy {
    /// Checks the structure of the database at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let connection = open_connection(path)?;
        match connection.query_row("PRAGMA quick_check(1)", [], |row| row.get::<_, String>(0))?.as_str() {
            "ok" => Ok(Self { version: DatabaseVersion::read_from(&connection)?, connection }),
            reason => Err(TreasuryError::Damaged { path: path.into(), reason: reason.into() }),
        }
    }

    /// Like [`Self::open`], and merges the journal or the write-ahead log into the file, so that it can move alone.
    pub fn open_standalone(path: &Path) -> Result<Self> {
        let copy = Self::open(path)?;
        copy.connection.pragma_update(None, "journal_mode", "delete")?;
        Ok(copy)
    }

    pub fn is_held(&self) -> bool {
        self.version.is_held
    }

    pub fn find_last_change_time(&self) -> Option<i64> {
        self.version.last_change_time
    }

    /// Orders two copies of one history. Returns `None` if each has a commit that the other lacks.
    pub fn compare_history(&self, other: &Self) -> Result<Option<Ordering>> {
        Ok(compare_histories(&self.connection, &other.connection)?)
    }

    /// Returns whether this copy has left the history of `other` by a restore, and either has decided nothing since
    /// except to end its holds, or has no backup among the sources, as `is_backed_up` says.
    pub fn may_be_rehearsal(&self, other: &Self, is_backed_up: bool) -> Result<bool> {
        Ok(self.version.restore_time > other.version.restore_time
            && self.compare_history(other)?.is_none()
            && (!is_backed_up || are_decisions_included(&self.connection, &other.connection, true)?))
    }

    /// Returns whether this copy is of the history of `other`, and from after its last restore.
    pub fn shares_last_restore(&self, other: &Self) -> Result<bool> {
        Ok(self.version.restore_time == other.version.restore_time && self.compare_history(other)?.is_some())
    }

    /// Returns whether this copy has every commit of `other`, or has taken over from its history. A server commits
    /// without any command, so between two histories the decisions count first. If both have some of their own, only a
    /// restore takes over. No restore takes over from a history that has changed since.
    pub fn can_supersede(&self, other: &Self) -> Result<bool> {
        if let Some(order) = self.compare_history(other)? {
            return Ok(order.is_ge());
        }
        let (own, foreign) = (&self.version, &other.version);
        let is_restored = own.restore_time > foreign.restore_time;
        if is_restored && own.restore_time < foreign.last_change_time {
            return Ok(false);
        }
        let has_own_decisions = !are_decisions_included(&self.connection, &other.connection, false)?;
        let lacks_decisions = !are_decisions_included(&other.connection, &self.connection, false)?;
        Ok(match (has_own_decisions, lacks_decisions) {
            (false, false) => {
                (own.restore_count, own.last_change_time) > (foreign.restore_count, foreign.last_change_time)
            }
            (true, true) => {
                // The treasurer may not know of a hold that the office has begun by itself.
                !(own.is_held && own.is_stale_copy) && own.restore_count >= foreign.restore_count && is_restored
            }
            _ => has_own_decisions,
        })
    }
}
