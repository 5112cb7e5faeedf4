//! The old data that other chargers lack, as phones have reported it. It is in memory only.

use std::collections::VecDeque;

use cowbridge_protocol::{ChargerId, DecodeError};
use cowbridge_sync::{MAX_MISSING_RUN_COUNT, MissingDataReport, RecordRanges, RecordSet, Salt};

use super::arrivals::Arrivals;
use crate::Replica;

const MAX_REPORT_COUNT: usize = 8;
/// It has to last until the next visitor of the quietest charger sets out. Nobody reports that the data has arrived.
const LIFETIME_S: u64 = 40 * 86_400;
/// A busy charger's visitors repeat its report for as long as it lacks the data. A phone with a full cache fetches the
/// data again at every contact, so a report that outlives its cause takes up to half of each download.
const TRANSIENT_LIFETIME_S: u64 = 86_400;

struct Report {
    missing_data: MissingDataReport,
    time: i64,
    lifetime_s: u64,
}

/// Newest first.
#[derive(Default)]
pub(super) struct MissingDataReports(VecDeque<Report>);

impl MissingDataReports {
    /// Keeps the part of `report` that this node holds, and that a phone would not take from it anyway.
    pub fn insert_report(
        &mut self,
        report: MissingDataReport,
        is_transient: bool,
        replica: &Replica,
        arrivals: &Arrivals,
        time: i64,
    ) -> Result<(), DecodeError> {
        let MissingDataReport { records, mut logs, evicted_end } = report.check_limits()?;
        let old_lengths = arrivals.list_snapshots().last().map(|(_, lengths)| lengths);
        let get_old_length = |log: ChargerId| match old_lengths {
            Some(lengths) => lengths.get(log.to_index()).copied().unwrap_or(0),
            None => replica.get_final_length(log),
        };
        logs.retain(|&(log, length)| length < get_old_length(log));
        logs.sort_unstable();
        let records = records.decode_set()?;
        let old_runs = (records.intersection(replica.get_held_records()).take(MAX_MISSING_RUN_COUNT))
            .filter(|run| run.start < evicted_end || !replica.is_recent_record(run.start));
        let missing_data =
            MissingDataReport { records: RecordRanges::new(&RecordSet::from_iter(old_runs)), logs, evicted_end: 0 };
        if !missing_data.is_empty() {
            let lifetime_s = if is_transient { TRANSIENT_LIFETIME_S } else { LIFETIME_S };
            self.push_report(Report { missing_data, time, lifetime_s });
        }
        Ok(())
    }

    /// A full list drops its oldest transient report, or else its oldest.
    fn push_report(&mut self, report: Report) {
        self.0.retain(|other| (&other.missing_data, other.lifetime_s) != (&report.missing_data, report.lifetime_s));
        if self.0.len() == MAX_REPORT_COUNT {
            let index = self.0.iter().rposition(|other| other.lifetime_s == TRANSIENT_LIFETIME_S);
            self.0.remove(index.unwrap_or(MAX_REPORT_COUNT - 1));
        }
        self.0.push_front(report);
    }

    /// Returns the newest one at half of the contacts, and else a random one.
    pub fn select_missing_data(&mut self, salt: &Salt, time: i64) -> Option<&MissingDataReport> {
        self.0.retain(|report| report.time.abs_diff(time) <= report.lifetime_s);
        let index = salt.derive_salt("shortfall").select_index(2 * self.0.len());
        self.0.get(index).or(self.0.front()).map(|report| &report.missing_data)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(length: u32, lifetime_s: u64) -> Report {
        Report {
            missing_data: MissingDataReport { logs: vec![(ChargerId(0), length)], ..MissingDataReport::default() },
            time: 0,
            lifetime_s,
        }
    }

    #[test]
    fn transient_reports_expire_first_and_displace_no_lasting_one() {
        let mut reports = MissingDataReports::default();
        reports.push_report(build_report(0, LIFETIME_S));
        (1..20).for_each(|length| reports.push_report(build_report(length, TRANSIENT_LIFETIME_S)));
        for (day, expected_length) in [(1, Some(19)), (2, Some(0)), (40, Some(0)), (41, None)] {
            reports.select_missing_data(&Salt::default(), day * 86_400);
            assert_eq!(reports.0.front().map(|report| report.missing_data.logs[0].1), expected_length, "day={day}");
        }
    }
}
