//! Quorum sets for a whole roster, from past traffic only. Every result is indexed by charger.

mod backbone;
mod diverse;
mod latency_model;
mod ranking;
mod search;

use cowbridge_fba::QuorumSet;

pub use backbone::{TARGET_LIAR_TOLERANCE, TARGET_VALLEY_TOLERANCE};

use crate::TrafficHistory;

/// Keeps every promise with the liars that a plan must tolerate. Against whole valleys it keeps only safety.
pub const DEFAULT_FAST_MARGIN: u32 = TARGET_LIAR_TOLERANCE as u32;

/// Returns the quorum sets to use where the operator supplies none.
pub fn plan_default(traffic: &TrafficHistory) -> Vec<QuorumSet> {
    plan_search(traffic)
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

/// Searches for a shared backbone with a lower limit on past traffic than `plan_backbone`, and no less tolerance.
/// Returns that of `plan_backbone` if it finds none, or has less than a week of history.
pub fn plan_search(traffic: &TrafficHistory) -> Vec<QuorumSet> {
    plan_for_goal(traffic, search::Goal::TwoExchanges)
}

/// Like [`plan_search`], for chargers that finalize on the votes of `fast_margin` members more than a quorum.
pub fn plan_one_exchange(traffic: &TrafficHistory, fast_margin: u32) -> Vec<QuorumSet> {
    plan_for_goal(traffic, search::Goal::OneExchange { fast_margin })
}

fn plan_for_goal(traffic: &TrafficHistory, goal: search::Goal) -> Vec<QuorumSet> {
    let valleys = ranking::rank_candidates(traffic);
    let baseline = backbone::choose_backbone(&valleys);
    vec![search::search_backbone(traffic, &valleys, &baseline, goal).unwrap_or(baseline); traffic.valleys.len()]
}
