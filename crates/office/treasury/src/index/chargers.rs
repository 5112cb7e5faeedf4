//! Copies the state of each charger's log into the database.

use std::collections::HashMap;

use cowbridge_office::Office;
use cowbridge_protocol::{ChargerId, Offence, is_same_name};
use rusqlite::params;

use crate::{LedgerFacts, Result, Treasury};

#[derive(Clone, Copy)]
pub struct ChargerIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> ChargerIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the charger `name`, in any Unicode form, with its name in the roster.
    pub fn find_charger(self, name: &str) -> Result<Option<(ChargerId, String)>> {
        if let found @ Some(_) = self.treasury.find_row("SELECT charger, name FROM chargers WHERE name = ?", [name])? {
            return Ok(found);
        }
        let chargers: Vec<(ChargerId, String)> = self.treasury.query_rows("SELECT charger, name FROM chargers", [])?;
        Ok(chargers.into_iter().find(|(_, other)| is_same_name(other, name)))
    }

    /// The node keeps statements only in memory, so their times stay as stored until newer ones arrive. The held
    /// length of an active log never falls, so that it outlasts a restore of an older ledger. An imported
    /// position stays too.
    pub fn store_chargers(self, office: &Office) -> Result<()> {
        let (node, directory) = (office.get_node(), office.get_node().get_replica().get_directory());
        let members: HashMap<_, _> =
            node.get_status().members.into_iter().map(|member| (member.charger, member)).collect();
        let columns = "(name, valley, latitude, longitude, standing, proof, held_length, final_length, news_time, statement_time,
                        unaccepted_count, software_version, clock_offset_minutes, station_fault_count, backlog_entry_count, free_disk_mib)";
        let values = "(?2, ?3, coalesce(?4, latitude), coalesce(?5, longitude), ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?14, ?15, ?16, ?17)";
        // Most rows are unchanged, and each written page would empty the cache of every reader.
        let store_sql = format!(
            "INSERT INTO chargers VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
             ON CONFLICT (charger) DO UPDATE SET {columns} = {values} WHERE {columns} IS NOT {values}"
        );
        let rows = self.treasury.query_rows("SELECT charger, statement_time, held_length FROM chargers", [])?;
        let stored: HashMap<ChargerId, (Option<i64>, u32)> =
            rows.into_iter().map(|(charger, time, length)| (charger, (time, length))).collect();
        for charger in node.get_replica().list_log_ids() {
            office.run_waiting_reads();
            let Some((info, log)) = directory.get_charger(charger).zip(node.get_log_status(charger)) else { continue };
            let member = members.get(&charger);
            let (stored_time, stored_length) = stored.get(&charger).copied().unwrap_or_default();
            let statement_time = member.and_then(|member| member.statement_time).max(stored_time);
            let update_time = log.last_entry_time.max(statement_time);
            if directory.is_abandoned(charger) {
                // Its name passes to the successor log, which numbers its own sessions.
                let sql = "UPDATE disputes SET charger = ?2
                           WHERE charger = (SELECT name FROM chargers WHERE charger = ?1 AND name != ?2)
                           AND (SELECT count(*) FROM chargers WHERE name = disputes.charger) = 1";
                self.treasury.execute(sql, (charger, &info.name))?;
            }
            if let Some(name) = directory.find_original_name(charger) {
                self.treasury.execute("INSERT OR IGNORE INTO original_names VALUES (?, ?)", (charger, name))?;
            }
            let proof = node
                .find_conviction(charger)
                .map(|evidence| Offence::from_evidence(evidence).format_explanation("It", directory));
            let report =
                node.get_replica().get_checked_state(charger).and_then(|state| Some(state.get_last_report()?.report));
            let standing = match (&proof, directory.is_retired(charger)) {
                (Some(_), _) => "convicted",
                (None, true) => "retired",
                (None, false) => "good",
            };
            self.treasury.execute(
                &store_sql,
                params![
                    charger,
                    info.name,
                    info.valley,
                    info.position.map(|position| position.0),
                    info.position.map(|position| position.1),
                    standing,
                    proof,
                    if node.is_active(charger) { log.held.max(stored_length) } else { log.held },
                    log.finalized,
                    update_time,
                    statement_time,
                    member.map(|member| member.unaccepted_entry_count as i64),
                    report.map(|report| report.software_version.to_string()),
                    report.map_or(0, |report| report.clock_offset_minutes),
                    report.map_or(0, |report| report.count_station_faults()),
                    report.map_or(0, |report| report.resources.backlog_entry_count),
                    report.and_then(|report| report.resources.free_disk_mib),
                ],
            )?;
        }
        self.copy_sites()?;
        LedgerFacts::new(self.treasury).store_facts(office)
    }

    /// Gives each charger `NAME#INDEX` without a site that of the charger that has its original name.
    pub(crate) fn copy_sites(self) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO sites
                   SELECT chargers.name, payee, address, city, postal_code, evse_id, connector_standard, connector_format,
                          connector_power_type
                   FROM original_names AS original CROSS JOIN chargers USING (charger)
                   CROSS JOIN sites ON sites.name = original.name";
        self.treasury.execute(sql, []).map(drop)
    }
}
