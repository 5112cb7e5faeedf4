//! Notices of retirement whose records have not been signed yet.

use std::ops::Range;

use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::db::history::LAST_CHANGE_TIME_SQL;
use crate::{Result, Treasury};

#[derive(Deserialize)]
pub struct DueRetirement {
    pub charger: ChargerId,
    /// The entry that must be the log's last. `None` for a destroyed charger.
    pub last_sequence: Option<u32>,
    /// Only for a destroyed charger with a grace period.
    pub due_time: Option<i64>,
    /// The last time after `due_time` at which the charger's valley was cut off.
    pub cut_off_time: Option<i64>,
    /// The greatest length of the log that the office has held.
    pub held_length: u32,
}

#[derive(Clone, Copy)]
pub struct Retirements<'a> {
    treasury: &'a Treasury,
}

impl<'a> Retirements<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Replaces the charger's earlier notice.
    pub fn store_notice(self, charger: ChargerId, grace_period: Range<i64>, last_sequence: Option<u32>) -> Result<()> {
        let sql = "REPLACE INTO retirements (charger, start_time, due_time, last_sequence, has_grace_period)
                   VALUES (?1, ?2, ?3, ?4, ?3 > ?2)";
        self.treasury.execute(sql, (charger, grace_period.start, grace_period.end, last_sequence)).map(drop)
    }

    pub fn mark_automatic(self, charger: ChargerId) -> Result<()> {
        self.treasury.execute("UPDATE retirements SET is_automatic = 1 WHERE charger = ?", [charger]).map(drop)
    }

    /// Returns the chargers whose notices the office has stored by itself.
    pub fn list_automatic_notices(self) -> Result<Vec<ChargerId>> {
        self.treasury.query_rows("SELECT charger FROM retirements WHERE is_automatic", [])
    }

    pub fn store_cut_off_time(self, charger: ChargerId, time: i64) -> Result<()> {
        self.treasury.execute("UPDATE retirements SET cut_off_time = ? WHERE charger = ?", (time, charger)).map(drop)
    }

    /// Stores the result of `has_later_activity` for each notice with a last entry.
    pub fn store_later_activity(self, has_later_activity: impl Fn(ChargerId, u32) -> bool) -> Result<()> {
        let sql = "SELECT charger, last_sequence FROM retirements WHERE last_sequence NOT NULL";
        for (charger, last_sequence) in self.treasury.query_rows(sql, [])? {
            let sql = "UPDATE retirements SET has_later_activity = ? WHERE charger = ?";
            self.treasury.execute(sql, (has_later_activity(charger, last_sequence), charger))?;
        }
        Ok(())
    }

    /// Returns whether the charger had a notice.
    pub fn delete_notice(self, charger: ChargerId) -> Result<bool> {
        Ok(self.treasury.execute("DELETE FROM retirements WHERE charger = ?", [charger])? > 0)
    }

    /// Returns the due time, and the entry that must be the log's last.
    pub fn find_notice(self, charger: ChargerId) -> Result<Option<(i64, Option<u32>)>> {
        self.treasury.find_row("SELECT due_time, last_sequence FROM retirements WHERE charger = ?", [charger])
    }

    /// Gives `successor` the host and the address of `charger`, unless it has its own.
    pub fn copy_site(self, charger: &str, successor: &str) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO sites SELECT ?, payee, address, city, postal_code, evse_id,
                   connector_standard, connector_format, connector_power_type FROM sites WHERE name = ?";
        self.treasury.execute(sql, (successor, charger)).map(drop)
    }

    pub fn list_retiring_chargers(self) -> Result<Vec<ChargerId>> {
        self.treasury.query_rows("SELECT charger FROM retirements", [])
    }

    pub fn list_destroyed_chargers(self) -> Result<Vec<ChargerId>> {
        self.treasury.query_rows("SELECT charger FROM retirements WHERE last_sequence IS NULL", [])
    }

    /// Returns a number that grows with each committed change of the notices and with each restore, and the time of the
    /// last change. A rollback, or a second restore of one backup, can lower the number.
    pub fn get_revision(self) -> Result<(u64, i64)> {
        let sql = format!(
            "SELECT (restore_count << 40) + total_commit_count, coalesce(({LAST_CHANGE_TIME_SQL}), 0) FROM status"
        );
        self.treasury.query_row(&sql, [])
    }

    /// Returns the notices without a grace period, and those whose grace period has ended by `time`.
    pub fn list_due_notices(self, time: i64) -> Result<Vec<DueRetirement>> {
        self.treasury.query_rows(
            "SELECT charger, last_sequence, iif(has_grace_period AND last_sequence IS NULL, due_time, NULL) AS due_time,
                    cut_off_time, held_length
             FROM retirements JOIN chargers USING (charger) WHERE retirements.due_time <= ? OR NOT has_grace_period",
            [time],
        )
    }
}
