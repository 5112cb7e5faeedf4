//! The old data that other chargers lack, as phones have reported it. It is in memory only.

use std::collections::VecDeque;

use cowbridge_protocol::{ChargerId, DecodeError};
use cowbridge_sync::{MAX_SHORTFALL_RUN_COUNT, RecordRanges, RecordSet, Salt, Shortfall};

use super::arrivals::Arrivals;
use crate::Replica;

const MAX_SHORTFALL_COUNT: usize = 8;
/// It has to last until the next visitor of the quietest charger sets out. Nobody reports that a shortfall has ended.
const LIFETIME_S: u64 = 40 * 86_400;

/// Each with the time of its last report, newest first.
#[derive(Default)]
pub(super) struct Shortfalls(VecDeque<(i64, Shortfall)>);

impl Shortfalls {
    /// Keeps the part of `report` that this node holds, and that a phone would not take from it anyway.
    pub fn insert_report(
        &mut self,
        report: Shortfall,
        replica: &Replica,
        arrivals: &Arrivals,
        time: i64,
    ) -> Result<(), DecodeError> {
        let Shortfall { records, mut logs, evicted_end } = report.check_limits()?;
        let old_lengths = arrivals.list_snapshots().last().map(|(_, lengths)| lengths);
        let get_old_length = |log: ChargerId| match old_lengths {
            Some(lengths) => lengths.get(log.to_index()).copied().unwrap_or(0),
            None => replica.get_final_length(log),
        };
        logs.retain(|&(log, length)| length < get_old_length(log));
        logs.sort_unstable();
        let records = records.decode_set()?;
        let old_runs = (records.intersection(replica.get_held_records()).take(MAX_SHORTFALL_RUN_COUNT))
            .filter(|run| run.start < evicted_end || !replica.is_recent_record(run.start));
        let shortfall = Shortfall { records: RecordRanges::new(&RecordSet::from_iter(old_runs)), logs, evicted_end: 0 };
        if !shortfall.is_empty() {
            self.0.retain(|(_, other)| *other != shortfall);
            self.0.truncate(MAX_SHORTFALL_COUNT - 1);
            self.0.push_front((time, shortfall));
        }
        Ok(())
    }

    /// Returns the newest one at half of the contacts, and else a random one.
    pub fn select_shortfall(&mut self, salt: &Salt, time: i64) -> Option<&Shortfall> {
        self.0.retain(|(report_time, _)| report_time.abs_diff(time) <= LIFETIME_S);
        let index = salt.derive_salt("shortfall").select_index(2 * self.0.len());
        self.0.get(index).or(self.0.front()).map(|(_, shortfall)| shortfall)
    }
}
