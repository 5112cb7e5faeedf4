//! What the surviving honest chargers hold and use. The first is left out, because a replay makes it apply everything.

use cowbridge_ids::ChargerId;
use serde::Serialize;

use super::Distribution;
use crate::record::ChargerCost;
use crate::run::Run;

#[derive(Clone, Debug, Serialize)]
pub struct ChargerCosts {
    /// This and the next two are shares of the pairs of a charger and a valley, at the end of the run.
    pub applied_share: f64,
    pub followed_share: f64,
    pub certified_share: f64,
    /// This and the next have no values unless the chargers ran as processes.
    pub peak_memory_mb: Distribution,
    pub cpu_s: Distribution,
}

/// Returns `None` for a record without `charger_costs.csv`.
pub fn measure_charger_costs(run: &Run) -> Option<ChargerCosts> {
    let rows = || run.record.charger_costs.iter().filter(|row| row.charger != ChargerId(0));
    let sum_counts = |get_count: fn(&ChargerCost) -> u32| rows().map(|row| f64::from(get_count(row))).sum::<f64>();
    let counts = [
        sum_counts(|row| row.applied_valley_count),
        sum_counts(|row| row.followed_valley_count),
        sum_counts(|row| row.certified_valley_count),
    ];
    let pair_count = Some(counts.iter().sum::<f64>()).filter(|&count| count > 0.0)?;
    let [applied_share, followed_share, certified_share] = counts.map(|count| count / pair_count);
    Some(ChargerCosts {
        applied_share,
        followed_share,
        certified_share,
        peak_memory_mb: rows().filter_map(|row| Some(row.peak_memory_bytes? as f64 / 1e6)).collect(),
        cpu_s: rows().filter_map(|row| Some(row.cpu_us? as f64 / 1e6)).collect(),
    })
}
