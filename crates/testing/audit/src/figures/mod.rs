//! The figures of a run. In `report.json`, `null` is an infinite or undefined value.

mod allowances;
mod backlog;
mod certification;
mod charger_costs;
mod cost;
mod distance;
mod distribution;
mod faults;
mod finality;
mod proofs;
mod release_spread;
mod served;
mod tolerance;
mod urgent_updates;

pub use allowances::AllowanceUse;
pub use backlog::Backlog;
pub use certification::TimeToCertification;
pub use charger_costs::ChargerCosts;
pub use cost::{Cost, Counter, DailyBytes};
pub use distance::{DelaysByDistance, GroupDelays, NEAREST_VALLEY_COUNT};
pub use distribution::Distribution;
pub use faults::FaultActivity;
pub use finality::{ChargerDelays, SessionDelays, TimeToFinality};
pub use proofs::{ProofSpread, TimeToProof};
pub use served::{ServedShare, Service};
pub use tolerance::{SetSize, Tolerance};
pub use urgent_updates::{Timeliness, UrgentUpdates};

pub(crate) use allowances::measure_allowances;
pub(crate) use backlog::measure_backlog;
pub(crate) use certification::measure_certification;
pub(crate) use charger_costs::measure_charger_costs;
pub(crate) use cost::{measure_cost, measure_receipt_latency};
pub(crate) use faults::list_fault_activity;
pub(crate) use finality::measure_finality;
pub(crate) use proofs::measure_proofs;
pub(crate) use release_spread::measure_release_spread;
pub(crate) use served::measure_service;
pub(crate) use tolerance::measure_tolerance;
pub(crate) use urgent_updates::measure_urgent_updates;

fn convert_to_hours(duration_s: i64) -> f64 {
    duration_s as f64 / 3_600.0
}

/// Returns `None` unless both operands and the quotient are finite.
fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    Some(numerator / denominator).filter(|ratio| ratio.is_finite() && denominator.is_finite())
}
