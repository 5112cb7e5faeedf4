//! The tenures of hosts as spans of time, because the records of hosts' rates select sales by their dates.

use std::collections::BTreeMap;

use cowbridge_protocol::ChargerId;

use crate::accounting::tenures::START_TIME_RESOLUTION_S;
use crate::{Basis, Result, SaleTermIndex, Tenure, Tenures, Treasury};

#[derive(Clone, Copy)]
pub struct HostTimelines<'a> {
    treasury: &'a Treasury,
}

impl<'a> HostTimelines<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// A reading moves the end so that it separates the booked sales of the two hosts.
    fn find_end_time(self, tenure: &Tenure) -> Result<i64> {
        let Some(end_sequence) = tenure.end_sequence.filter(|_| tenure.basis == Basis::Reading) else {
            return Ok(tenure.end_time);
        };
        let (last_time, next_time): (Option<i64>, Option<i64>) = self.treasury.query_row(
            "SELECT (SELECT start_time FROM sessions WHERE charger = ?1 AND sequence < ?2 ORDER BY sequence DESC),
                    (SELECT start_time FROM sessions WHERE charger = ?1 AND sequence >= ?2 ORDER BY sequence)",
            (tenure.charger, end_sequence),
        )?;
        let end_time = last_time.map_or(tenure.end_time, |time| tenure.end_time.max(time + START_TIME_RESOLUTION_S));
        Ok(next_time.map_or(end_time, |time| end_time.min(time)))
    }

    pub fn has_readings(self) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM former_hosts WHERE basis = 'reading')", [])
    }

    /// Returns the payees of each charger that has one, oldest first, each with their start time. The first start time
    /// is 0, and none is below that of its predecessor. Without `uses_readings`, a tenure ends at the time of its import.
    pub fn list_timelines(self, uses_readings: bool) -> Result<BTreeMap<ChargerId, Vec<(i64, String)>>> {
        let hosts = SaleTermIndex::new(self.treasury).list_hosts()?.into_iter();
        let mut timelines = BTreeMap::from_iter(hosts.map(|(charger, payee)| (charger, vec![(0, payee)])));
        for tenure in Tenures::new(self.treasury).list_all_tenures()?.into_iter().rev() {
            let Some(timeline) = timelines.get_mut(&tenure.charger) else { continue };
            let end_time = if uses_readings { self.find_end_time(&tenure)? } else { tenure.end_time };
            timeline[0].0 = end_time.min(timeline.get(1).map_or(i64::MAX, |later| later.0));
            timeline.insert(0, (0, tenure.payee));
        }
        Ok(timelines)
    }

    /// Returns the first date after all sales of closed periods at `charger`.
    pub fn find_open_start_time(self, charger: ChargerId) -> Result<i64> {
        let sql = "SELECT start_time + ? FROM sessions NOT INDEXED WHERE charger = ? AND period NOT IN open_period
                   ORDER BY sequence DESC LIMIT 1";
        Ok(self.treasury.find_row(sql, (START_TIME_RESOLUTION_S, charger))?.unwrap_or(0))
    }
}
