//! The time that a majority of the validators have reached. See `journal/decisions/office/ledger-time.md`.

use std::collections::HashMap;

use cowbridge_office::Office;
use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::{DAY_S, Result, Treasury};

/// A statement counter is compared with the office's clock over at least this time.
const MIN_COMPARISON_INTERVAL_S: i64 = 2 * DAY_S;
/// The office's clock and the validators' confirm each other if they differ by at most this.
const MAX_CLOCK_DIFFERENCE_S: i64 = 7 * DAY_S;

/// A statement counter is its signer's minute, but never decreases. After a clock that was ahead has been corrected, it
/// rises by one per statement, and shows no time.
#[derive(Clone, Copy, Deserialize)]
struct StatementClock {
    charger: ChargerId,
    statement_time: i64,
    arrival_time: i64,
    reference_statement_time: i64,
    reference_arrival_time: i64,
    is_stalled: bool,
}

impl StatementClock {
    fn new(charger: ChargerId, statement_time: i64, arrival_time: i64) -> Self {
        let (reference_statement_time, reference_arrival_time) = (statement_time, arrival_time);
        Self {
            charger,
            statement_time,
            arrival_time,
            reference_statement_time,
            reference_arrival_time,
            is_stalled: false,
        }
    }

    fn add_statement(self, statement_time: i64, arrival_time: i64) -> Self {
        let (counted_s, elapsed_s) =
            (statement_time - self.reference_statement_time, arrival_time - self.reference_arrival_time);
        if elapsed_s >= 0 && counted_s.max(elapsed_s) < MIN_COMPARISON_INTERVAL_S {
            return Self { statement_time, arrival_time, ..self };
        }
        Self { is_stalled: 2 * counted_s < elapsed_s, ..Self::new(self.charger, statement_time, arrival_time) }
    }

    fn get_time(self) -> i64 {
        if self.is_stalled { self.statement_time.min(self.arrival_time) } else { self.statement_time }
    }
}

#[derive(Clone, Copy)]
pub struct LedgerClock<'a> {
    treasury: &'a Treasury,
}

impl<'a> LedgerClock<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Call it after [`crate::ChargerIndex::store_chargers`]. `time` is by the office's clock.
    pub fn store_ledger_time(self, office: &Office, time: i64) -> Result<()> {
        let (node, clocks) = (office.get_node(), self.update_statement_clocks(time)?);
        let find_update_time = |charger| {
            let entry_time = node.get_log_status(charger).and_then(|log| log.last_entry_time);
            entry_time.max(clocks.get(&charger).map(|clock| clock.get_time()))
        };
        for clock in clocks.values().filter(|clock| clock.is_stalled) {
            let row = (find_update_time(clock.charger), clock.charger);
            self.treasury.execute("UPDATE chargers SET news_time = ? WHERE charger = ?", row)?;
        }
        let mut times = Vec::from_iter(office.list_time_witnesses().into_iter().map(find_update_time));
        times.sort();
        let median_time = times.get(times.len().saturating_sub(1) / 2).copied().flatten();
        let ledger_time = median_time.unwrap_or(node.get_replica().get_directory().get_roster().start_time);
        self.treasury.execute("UPDATE status SET ledger_time = ?", [ledger_time])?;
        if (time - ledger_time).abs() <= MAX_CLOCK_DIFFERENCE_S {
            self.restart_future_waiting_times(time.max(ledger_time))?;
        }
        Ok(())
    }

    fn update_statement_clocks(self, time: i64) -> Result<HashMap<ChargerId, StatementClock>> {
        let rows = self.treasury.query_rows::<StatementClock>("SELECT * FROM statement_clocks", [])?;
        let mut clocks = HashMap::from_iter(rows.into_iter().map(|clock| (clock.charger, clock)));
        let sql =
            "SELECT charger, chargers.statement_time FROM chargers LEFT JOIN statement_clocks AS clocks USING (charger)
                   WHERE chargers.statement_time > coalesce(clocks.statement_time, 0)";
        for (charger, statement_time) in self.treasury.query_rows(sql, [])? {
            let clock = clocks
                .get(&charger)
                .map_or(StatementClock::new(charger, statement_time, time), |&clock: &StatementClock| {
                    clock.add_statement(statement_time, time)
                });
            let row = (
                charger,
                statement_time,
                time,
                clock.reference_statement_time,
                clock.reference_arrival_time,
                clock.is_stalled,
            );
            self.treasury.execute("REPLACE INTO statement_clocks VALUES (?, ?, ?, ?, ?, ?)", row)?;
            clocks.insert(charger, clock);
        }
        Ok(clocks)
    }

    /// A waiting time that starts well after `time` was dated by a clock that has been corrected since.
    fn restart_future_waiting_times(self, time: i64) -> Result<()> {
        let times = (time, time + MAX_CLOCK_DIFFERENCE_S);
        self.treasury.execute(
            "UPDATE retirements SET due_time = due_time - start_time + ?1, start_time = ?1 WHERE start_time > ?2",
            times,
        )?;
        self.treasury.execute("UPDATE balances SET block_time = ?1 WHERE block_time > ?2", times).map(drop)
    }
}
