//! Gives a change of host that is entered again after a restore the time of the lost one.

use cowbridge_office::Office;
use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::accounting::hosts::Hosts;
use crate::recovery::hold::GRANT_RETURN_TIMEOUT_S;
use crate::{RestoreHold, Result, Treasury};

/// The open period's changes from `?1` to `?2`, oldest first.
const CHANGES_SQL: &str = "
    SELECT * FROM (
        SELECT former_hosts.rowid AS id, period, charger, end_time,
               lead(former_hosts.payee, 1, sites.payee) OVER by_charger AS payee
        FROM former_hosts JOIN chargers USING (charger) JOIN sites USING (name)
        WINDOW by_charger AS (PARTITION BY charger ORDER BY former_hosts.rowid))
    WHERE end_time BETWEEN ?1 AND ?2 AND period IN open_period ORDER BY id";

#[derive(Deserialize)]
struct RepeatedChange {
    id: i64,
    charger: ChargerId,
    /// The new host.
    payee: String,
}

#[derive(Clone, Copy)]
pub struct LostHostChanges<'a> {
    treasury: &'a Treasury,
}

impl<'a> LostHostChanges<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Moves each change since the restore to the time of a returned record with its charger and payee. A change that
    /// is entered after the hold and long after the restore is a new one.
    pub fn backdate_repeated_changes(self, office: &Office) -> Result<()> {
        let hold = RestoreHold::new(self.treasury).load_payment_hold()?;
        let Some(restore_time) = hold.restore_time else { return Ok(()) };
        let max_time = if hold.is_active() { i64::MAX } else { restore_time + GRANT_RETURN_TIMEOUT_S };
        for RepeatedChange { id, charger, payee } in self.treasury.query_rows(CHANGES_SQL, (restore_time, max_time))? {
            let sql = "SELECT coalesce(max(end_time), 0) FROM former_hosts WHERE charger = ? AND rowid < ?";
            let previous_time: i64 = self.treasury.query_row(sql, (charger, id))?;
            if let Some((time, held_length)) = office.find_host_change(charger, &payee, previous_time + 1..restore_time)
            {
                let sql = "UPDATE former_hosts SET end_time = ?, held_length = min(held_length, ?) WHERE rowid = ?";
                self.treasury.execute(sql, (time, held_length, id))?;
                Hosts::new(self.treasury).reattribute_sales(charger)?;
            }
        }
        Ok(())
    }
}
