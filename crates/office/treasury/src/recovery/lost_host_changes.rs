//! Gives a change of host that is entered again after a restore the time of the lost one.

use cowbridge_office::{Office, SignedHostChange};
use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::accounting::hosts::Hosts;
use crate::recovery::hold::GRANT_RETURN_TIMEOUT_S;
use crate::{RestoreHold, Result, Treasury};

/// The changes at a charger that can still move, oldest first: those of the open period with a row in `host_imports`.
const CHANGES_SQL: &str = "
    SELECT former_host AS id, hosts.payee AS former_payee, imports.payee AS imported_payee,
           lead(hosts.payee, 1, sites.payee) OVER (ORDER BY former_host) AS payee,
           time, imports.held_length, min_time, lost_time
    FROM host_imports AS imports JOIN former_hosts AS hosts ON hosts.rowid = former_host
        JOIN chargers ON chargers.charger = imports.charger JOIN sites USING (name)
    WHERE imports.charger = ? AND period IN open_period ORDER BY former_host";

#[derive(Deserialize)]
struct ImportedChange {
    /// The row of `former_hosts`.
    id: i64,
    former_payee: String,
    /// The new host, before and after its corrections.
    imported_payee: String,
    payee: String,
    time: i64,
    held_length: u32,
    min_time: i64,
    lost_time: Option<i64>,
}

impl ImportedChange {
    /// After a correction, the same payee is on both sides of the change.
    fn has_effect(&self) -> bool {
        self.former_payee != self.payee
    }
}

/// A signed change that this history of the database has not imported.
struct LostChange {
    record: SignedHostChange,
    /// The hash of the new host after the lost corrections.
    corrected_hash: [u8; 8],
}

#[derive(Clone, Copy)]
pub struct LostHostChanges<'a> {
    treasury: &'a Treasury,
}

impl<'a> LostHostChanges<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Stores a change or a correction. If `is_new_host` is set, the charger's last row of `former_hosts` belongs to it.
    /// A change that is entered after the hold and long after the restore repeats none that this restore has lost.
    pub(crate) fn store_import(self, charger: ChargerId, payee: &str, is_new_host: bool, time: i64) -> Result<()> {
        let hold = RestoreHold::new(self.treasury).load_payment_hold()?;
        let min_time = hold.restore_time.filter(|start| !hold.is_active() && time > start + GRANT_RETURN_TIMEOUT_S);
        let sql = "INSERT INTO host_imports SELECT ?1, ?2, ?3, max(rowid), held_length, ?4, NULL
                   FROM former_hosts WHERE charger = ?1 AND ?5";
        self.treasury.execute(sql, (charger, payee, time, min_time.unwrap_or(0), is_new_host)).map(drop)
    }

    /// Moves each change of the open period to the time of the lost change that it repeats. Records and imports come in
    /// any order, so each call matches them again, and can move a change back to its import.
    pub fn backdate_repeated_changes(self, office: &Office) -> Result<()> {
        let Some(restore_time) = RestoreHold::new(self.treasury).load_payment_hold()?.restore_time else {
            return Ok(());
        };
        let sql = "SELECT DISTINCT charger FROM former_hosts WHERE period IN open_period";
        for charger in self.treasury.query_rows(sql, [])? {
            let lost_changes = self.list_lost_changes(office, charger)?;
            if !lost_changes.is_empty() {
                let changes = self.treasury.query_rows(CHANGES_SQL, [charger])?;
                let records = self.match_changes(office, charger, &changes, &lost_changes, restore_time)?;
                self.move_changes(charger, &changes, &records)?;
            }
        }
        Ok(())
    }

    fn list_lost_changes(self, office: &Office, charger: ChargerId) -> Result<Vec<LostChange>> {
        let imports: Vec<(i64, String)> =
            self.treasury.query_rows("SELECT time, payee FROM host_imports WHERE charger = ?", [charger])?;
        let mut changes = Vec::<LostChange>::new();
        for &record in office.list_host_changes(charger) {
            let is_imported = |(time, payee): &(i64, String)| {
                *time == record.time && office.hash_payee(charger, payee) == record.payee_hash
            };
            if imports.iter().any(is_imported) {
                continue;
            }
            if record.is_correction {
                let former_hash =
                    changes.iter().map(|change| change.corrected_hash).rfind(|&hash| hash != record.payee_hash);
                for change in changes.iter_mut().filter(|change| Some(change.corrected_hash) == former_hash) {
                    change.corrected_hash = record.payee_hash;
                }
            }
            changes.push(LostChange { record, corrected_hash: record.payee_hash });
        }
        Ok(changes)
    }

    /// Returns the record that each of `changes` repeats, if any.
    fn match_changes(
        self,
        office: &Office,
        charger: ChargerId,
        changes: &[ImportedChange],
        lost_changes: &[LostChange],
        restore_time: i64,
    ) -> Result<Vec<Option<SignedHostChange>>> {
        let sql = "SELECT coalesce(max(end_time), 0) FROM former_hosts WHERE charger = ? AND rowid < ?";
        let mut previous_time: i64 =
            self.treasury.query_row(sql, (charger, changes.first().map(|change| change.id)))?;
        let mut records = vec![None; changes.len()];
        for (index, change) in changes.iter().enumerate().filter(|(_, change)| change.has_effect()) {
            // A later restore with a wrong clock can lower `restore_time`.
            let max_time = change.lost_time.unwrap_or(0).max(restore_time).min(change.time);
            let times = change.min_time.max(previous_time + 1)..=max_time;
            let candidates = lost_changes.iter().filter(|lost| times.contains(&lost.record.time));
            // Lost changes that end with the former host need no repetition. They count once the last one is repeated.
            let former_hash = office.hash_payee(charger, &change.former_payee);
            let is_reverted = candidates.clone().next_back().is_some_and(|lost| lost.corrected_hash == former_hash)
                && changes[index..].iter().all(|later| later.payee != change.former_payee);
            let hashes = [&change.imported_payee, &change.payee].map(|payee| office.hash_payee(charger, payee));
            // A lost change that was corrected to the former host has had no effect.
            records[index] = candidates
                .filter(|lost| lost.corrected_hash != former_hash)
                .find(|lost| hashes.contains(&lost.record.payee_hash) || hashes.contains(&lost.corrected_hash))
                .filter(|_| !is_reverted)
                .map(|lost| lost.record);
            previous_time = records[index].map_or(change.time, |record| record.time);
        }
        Ok(records)
    }

    fn move_changes(
        self,
        charger: ChargerId,
        changes: &[ImportedChange],
        records: &[Option<SignedHostChange>],
    ) -> Result<()> {
        let (mut next_record, mut has_moved) = (None, false);
        for (change, &record) in changes.iter().zip(records).rev() {
            // A change without effect must not end after the next one.
            next_record = if change.has_effect() { record } else { next_record };
            let record = next_record.filter(|record| record.time <= change.time);
            let lost_time = record.map(|record| record.time);
            if lost_time != change.lost_time {
                let held_length = record.map_or(u32::MAX, |record| record.held_length).min(change.held_length);
                let sql = "UPDATE former_hosts SET end_time = ?, held_length = ? WHERE rowid = ?";
                self.treasury.execute(sql, (lost_time.unwrap_or(change.time), held_length, change.id))?;
                let sql = "UPDATE host_imports SET lost_time = ? WHERE charger = ? AND former_host = ?";
                self.treasury.execute(sql, (lost_time, charger, change.id))?;
                has_moved = true;
            }
        }
        if has_moved { Hosts::new(self.treasury).reattribute_sales(charger) } else { Ok(()) }
    }
}
