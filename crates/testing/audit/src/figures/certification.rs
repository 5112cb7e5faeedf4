//! Hours until a charger knows a final head that covers an entry, whether or not it holds the entry.

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;
use serde::Serialize;

use super::finality::compute_delay_hours;
use super::{Distribution, TimeToFinality, compute_ratio, convert_to_hours};
use crate::HeadProbes;
use crate::run::Run;

#[derive(Clone, Debug, Serialize)]
pub struct TimeToCertification {
    /// Over the pairs of [`TimeToFinality`].
    pub measured_hours: Distribution,
    /// To the limit of finality.
    pub p50_ratio_to_limit: Option<f64>,
    pub p99_ratio_to_limit: Option<f64>,
    /// Over the visits of the [`HeadProbes`] observers during sales: the age of the oldest receipt of the probed logs that
    /// no certified head covers after the visit, or 0.
    pub head_age_hours: Distribution,
}

/// Returns `None` for a record of a release without certificates.
pub fn measure_certification(run: &Run, finality: &TimeToFinality) -> Option<TimeToCertification> {
    if run.record.replicas.iter().all(|replica| replica.certified_digest.is_none()) {
        return None;
    }
    let measured_hours: Distribution = (run.sampled_sessions.iter())
        .flat_map(|session| session.certified_times.iter().map(|&time| compute_delay_hours(session, time)))
        .collect();
    Some(TimeToCertification {
        p50_ratio_to_limit: compute_ratio(measured_hours.p50, finality.limit_hours.p50),
        p99_ratio_to_limit: compute_ratio(measured_hours.p99, finality.limit_hours.p99),
        measured_hours,
        head_age_hours: measure_head_ages(run),
    })
}

fn measure_head_ages(run: &Run) -> Distribution {
    let probes = HeadProbes::select(run.scenario);
    let mut receipt_times = BTreeMap::<ChargerId, BTreeMap<u64, i64>>::new();
    for (plug_in, receipt) in run.record.iterate_receipts().filter(|pair| probes.logs.contains(&pair.0.charger)) {
        receipt_times.entry(plug_in.charger).or_default().entry(receipt.sequence).or_insert(plug_in.time);
    }
    let mut ages_hours = Vec::new();
    for &observer in &probes.observers {
        let mut heads = Vec::from_iter(run.record.certified.iter().filter(|row| row.observer == observer));
        heads.sort_by_key(|row| row.time);
        let (mut heads, mut lengths) = (heads.into_iter().peekable(), vec![0; run.logs.len()]);
        for &time in &run.visit_times[observer] {
            while let Some(head) = heads.next_if(|head| head.time <= time) {
                lengths[head.charger] = head.sequence.saturating_add(1).max(lengths[head.charger]);
            }
            let uncovered_times =
                receipt_times.iter().filter_map(|(&log, times)| Some(*times.range(lengths[log]..).next()?.1));
            ages_hours.push(convert_to_hours(time - uncovered_times.fold(time, i64::min)));
        }
    }
    ages_hours.into_iter().collect()
}
