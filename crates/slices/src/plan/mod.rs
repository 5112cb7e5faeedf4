//! Quorum sets for a whole roster, from past traffic only.

mod backbone;
mod diverse;
mod latency_model;
mod ranking;
mod regional;
mod search;
mod searched_backbone;
mod shape;
mod summary;

use cowbridge_fba::{FULL_FAST_MARGIN, QuorumSet};

pub use backbone::{TARGET_LIAR_TOLERANCE, TARGET_VALLEY_TOLERANCE};
pub(crate) use ranking::list_busiest_chargers;
pub use regional::{
    DEFAULT_VALLEY_TOLERANCE, EXTRA_LIAR_TOLERANCE, MAX_VALLEY_TOLERANCE, REGIONAL_LIAR_TOLERANCE, plan_regional,
};
use searched_backbone::{BackboneOptions, search_backbone};
pub use summary::PlanSummary;

use crate::{QuorumPlan, TrafficHistory};

/// Keeps every promise with the liars that a plan must tolerate. Against whole valleys it keeps only safety.
pub const DEFAULT_FAST_MARGIN: u32 = TARGET_LIAR_TOLERANCE as u32;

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
    // 37 members would give the same tolerance against splitting. Six more let quorums do without silent members.
    plan_searched_backbone(
        traffic,
        BackboneOptions { max_member_count: 43, members_per_valley: 3, fast_margin: FULL_FAST_MARGIN },
    )
}

/// Like [`plan_search`], for chargers that finalize on the votes of `fast_margin` members more than a quorum.
pub fn plan_one_exchange(traffic: &TrafficHistory, fast_margin: u32) -> Vec<QuorumSet> {
    // A fast quorum spares half of the members beyond the minimum, so it gains from a wider backbone.
    let max_member_count: usize = 47;
    let members_per_valley = max_member_count.div_ceil(traffic.valley_names.len().max(1)).clamp(2, 3);
    plan_searched_backbone(traffic, BackboneOptions { max_member_count, members_per_valley, fast_margin })
}

fn plan_searched_backbone(traffic: &TrafficHistory, options: BackboneOptions) -> Vec<QuorumSet> {
    let valleys = ranking::rank_candidates(traffic);
    let baseline = backbone::choose_backbone(&valleys);
    vec![search_backbone(traffic, &valleys, &baseline, options).unwrap_or(baseline); traffic.valleys.len()]
}
