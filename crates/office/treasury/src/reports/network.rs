//! The state of the chargers and of finality, as of the last refresh.

use std::ops::RangeInclusive;

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::{Result, Treasury};

#[derive(Debug, Deserialize, Serialize)]
pub struct Status {
    pub refresh_time: Option<i64>,
    /// Why the figures are not being updated.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Good,
    Retired,
    Convicted,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ChargerRow {
    pub name: String,
    pub valley: String,
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    pub standing: Standing,
    pub proof: Option<String>,
    pub held_length: u32,
    pub final_length: u32,
    /// The time of its newest entry or statement at the office, by its own clock.
    #[serde(rename = "news_time")]
    pub update_time: Option<i64>,
    pub statement_time: Option<i64>,
    /// For a member of the office's quorums: entries that wait for finality and that it has not accepted.
    pub unaccepted_count: Option<i64>,
    /// The end of the grace period, while a retirement is pending.
    pub retirement_time: Option<i64>,
    /// The entry that a pending retirement needs as the last and final one.
    pub retirement_sequence: Option<u32>,
    /// Whether an entry after that one prevents the retirement.
    #[serde(default)]
    pub is_retirement_blocked: bool,
    /// From the charger's last report, like the fields below. `None` if it has made none.
    pub software_version: Option<String>,
    /// Positive if its clock is ahead, and 0 if the clock is right.
    pub clock_offset_minutes: i32,
    pub station_fault_count: u32,
    pub backlog_entry_count: u32,
    pub free_disk_mib: Option<u32>,
}

impl ChargerRow {
    /// Returns the entries that the office holds and expects to become final.
    pub fn count_waiting_entries(&self) -> u32 {
        if self.standing == Standing::Good { self.held_length - self.final_length } else { 0 }
    }
}

/// From payment to finality at the office, for the sessions that became final on one day.
#[derive(Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct LagDay {
    /// Days since 1970.
    pub day: i64,
    pub session_count: u64,
    pub p50_hours: u32,
    pub p99_hours: u32,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct StrandedRow {
    pub charger: String,
    pub driver: DriverId,
    pub member_id: Option<String>,
    /// Not replaced yet.
    pub waiting_wh: i64,
    pub in_doubt_wh: i64,
    /// Payments without a close.
    pub unclosed_wh: i64,
    /// Late sales that wait for the treasurer.
    pub late_wh: i64,
    /// Given for credit in doubt, by make-goods and disputes.
    pub compensated_wh: i64,
}

#[derive(Clone, Copy)]
pub struct NetworkReports<'a> {
    treasury: &'a Treasury,
}

impl<'a> NetworkReports<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn get_status(self) -> Result<Status> {
        self.treasury.query_row("SELECT * FROM status", [])
    }

    /// Returns the span between the office's clock, which shows `time`, and that of a majority of its validators. A
    /// waiting time starts at the end of one such span and is over at the start of another, so that neither a wrong
    /// clock nor a lack of updates can shorten it.
    pub fn bound_time(self, time: i64) -> Result<RangeInclusive<i64>> {
        let ledger_time: i64 = self.treasury.query_row("SELECT coalesce(ledger_time, 0) FROM status", [])?;
        Ok(time.min(ledger_time)..=time.max(ledger_time))
    }

    pub fn list_chargers(self) -> Result<Vec<ChargerRow>> {
        let sql = "SELECT *, due_time AS retirement_time, last_sequence AS retirement_sequence,
                    coalesce(has_later_activity, 0) AS is_retirement_blocked
             FROM chargers LEFT JOIN retirements USING (charger) ORDER BY name";
        self.treasury.query_rows(sql, [])
    }

    /// Returns the days with final sessions among the last `day_count`, oldest first.
    pub fn list_lags(self, day_count: u32) -> Result<Vec<LagDay>> {
        let sql = "SELECT * FROM lags WHERE day > (SELECT max(day) FROM lags) - ? ORDER BY day, lag_hours";
        let rows: Vec<(i64, u32, u64)> = self.treasury.query_rows(sql, [day_count])?;
        let summarize_day = |histogram: &[(i64, u32, u64)]| {
            let session_count: u64 = histogram.iter().map(|row| row.2).sum();
            let [p50_hours, p99_hours] = [50, 99].map(|percent| {
                let mut cumulative_count = 0;
                let is_reached = |row: &&(i64, u32, u64)| {
                    cumulative_count += row.2;
                    100 * cumulative_count >= percent * session_count
                };
                histogram.iter().find(is_reached).map_or(0, |row| row.1)
            });
            LagDay { day: histogram[0].0, session_count, p50_hours, p99_hours }
        };
        Ok(rows.chunk_by(|left, right| left.0 == right.0).map(summarize_day).collect())
    }

    /// Returns the credit at convicted and retired chargers that has not been replaced, except that of closed accounts,
    /// and the late sales there.
    pub fn list_stranded_credit(self) -> Result<Vec<StrandedRow>> {
        self.treasury.query_rows(
            "SELECT chargers.name AS charger, driver, member_id, sum(waiting_wh) AS waiting_wh,
                    sum(in_doubt_wh) AS in_doubt_wh, sum(unclosed_wh) AS unclosed_wh, sum(late_wh) AS late_wh,
                    (SELECT coalesce(sum(energy_wh), 0) FROM compensations
                     WHERE (driver, charger) = (credit.driver, credit.charger)) AS compensated_wh
             FROM (SELECT charger, driver, waiting_wh + replaceable_wh AS waiting_wh, in_doubt_wh, unclosed_wh, 0 AS late_wh
                   FROM stranded_credit JOIN balances USING (driver) WHERE NOT is_closed
                   UNION ALL SELECT charger, driver, 0, 0, 0, energy_wh FROM open_late_sales) AS credit
             JOIN chargers USING (charger) LEFT JOIN members USING (driver)
             GROUP BY charger, driver ORDER BY chargers.name, driver",
            [],
        )
    }
}
