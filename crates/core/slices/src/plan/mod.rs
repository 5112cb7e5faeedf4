//! Quorum sets for a whole roster, from past traffic only.

mod backbone;
mod diverse;
mod latency_model;
mod nearby;
mod ranking;
mod regional;
mod search;
mod searched_backbone;
mod shape;
mod sides;
mod summary;

use cowbridge_fba::QuorumSet;

pub use backbone::{TARGET_BYZANTINE_TOLERANCE, TARGET_VALLEY_TOLERANCE};
pub use nearby::{NearbyPlan, plan_nearby};
pub(crate) use ranking::list_busiest_chargers;
pub use regional::{
    DEFAULT_VALLEY_TOLERANCE, EXTRA_BYZANTINE_TOLERANCE, MAX_VALLEY_TOLERANCE, REGIONAL_BYZANTINE_TOLERANCE,
    plan_regional,
};
use searched_backbone::search_backbone;
pub use summary::PlanSummary;

use crate::{QuorumPlan, TrafficHistory};

/// Returns the quorum sets to use where the operator supplies none.
pub fn plan_default(traffic: &TrafficHistory) -> QuorumPlan {
    plan_regional(traffic, DEFAULT_VALLEY_TOLERANCE)
}

/// Gives every charger the same backbone: the 4 chargers with the most cross-valley visits in each of the 13
/// best-connected valleys, with thresholds of 3 and 9. Small or sparse rosters get fewer groups, or a flat set.
pub fn plan_backbone(traffic: &TrafficHistory) -> Vec<QuorumSet> {
    vec![backbone::choose_backbone(&ranking::rank_candidates(traffic)); traffic.valleys.len()]
}

/// Gives the chargers different, intersecting quorum sets. With three chargers or more, no validator is in all of them.
pub fn plan_diverse(traffic: &TrafficHistory) -> Vec<QuorumSet> {
    diverse::build_diverse_sets(&ranking::rank_candidates(traffic), traffic.valleys.len())
}

/// Searches for the shared backbone with the earliest finality on past traffic, and no less tolerance than
/// `plan_backbone`. Returns that of `plan_backbone` if the roster is too small, or has less than a week of history.
pub fn plan_search(traffic: &TrafficHistory) -> Vec<QuorumSet> {
    let valleys = ranking::rank_candidates(traffic);
    let baseline = backbone::choose_backbone(&valleys);
    vec![search_backbone(traffic, &valleys, &baseline).unwrap_or(baseline); traffic.valleys.len()]
}
