//! One flat set per origin valley, of chargers in and near that valley. See
//! `journal/decisions/validators/regional-plan.md`.

use std::collections::BTreeSet;

use cowbridge_fba::NodeIndex;
use rayon::prelude::*;

use super::backbone::interleave_valleys;
use super::latency_model::LatencyModel;
use super::nearby::plan_nearby;
use super::ranking::{list_busiest_chargers, rank_candidates};
use super::search::search_set;
use super::shape::Shape;
use super::sides::{Side, Sides};
use crate::{QuorumPlan, TrafficHistory, ValleySets};

/// Byzantine chargers that every set tolerates where the roster allows.
pub const REGIONAL_BYZANTINE_TOLERANCE: usize = 16;
/// Byzantine chargers that every set tolerates in addition to its whole valleys, where the roster allows.
pub const EXTRA_BYZANTINE_TOLERANCE: usize = 4;
pub const DEFAULT_VALLEY_TOLERANCE: usize = 1;
/// With one member per valley.
pub const MAX_VALLEY_TOLERANCE: usize = REGIONAL_BYZANTINE_TOLERANCE - EXTRA_BYZANTINE_TOLERANCE;

/// Members that a fast quorum can do without if the validators vote on sight. Each adds two members to a set.
const SPARE_COUNT: usize = 5;
/// The same under an echo rule, beyond all the tolerated ones. Replacement grants can do without as many.
const ECHO_SPARE_COUNT: usize = 2;
/// Candidates of one valley beyond its cap on members.
const EXTRA_CANDIDATE_COUNT: usize = 4;

static NO_CHARGERS: BTreeSet<NodeIndex> = BTreeSet::new();

/// Gives the logs of each valley the set with the earliest finality on past traffic that the search finds. Every set
/// tolerates [`REGIONAL_BYZANTINE_TOLERANCE`] Byzantine chargers; `valley_tolerance` whole valleys and
/// [`EXTRA_BYZANTINE_TOLERANCE`] more; and the busiest 5% of the roster. A small roster gets as much of that as it
/// allows.
///
/// The default set has the same tolerance, and serves valleys without past traffic and valleys that are founded later.
/// Each set stays on its side of `traffic.roads` wherever that costs no tolerance, or no more than its valley accepts.
/// With less than a week of history the sets follow the coordinates. Without those, the default set serves all valleys.
pub fn plan_regional(traffic: &TrafficHistory, valley_tolerance: usize) -> QuorumPlan {
    let charger_count = traffic.valleys.len();
    let (valleys, busiest_chargers) = (rank_candidates(traffic), BTreeSet::from_iter(list_busiest_chargers(traffic)));
    let eligible_chargers = Vec::from_iter(interleave_valleys(&valleys));
    let Sides { default_side, valley_sides, valley_cap } =
        Sides::new(traffic, &eligible_chargers, &busiest_chargers, valley_tolerance);
    let has_choice = valley_sides.iter().any(|side| eligible_chargers.len() > side.shape.member_count);
    let Some(periodic_traffic) = traffic.repeat_last_period().filter(|_| has_choice) else {
        let shape = &default_side.shape;
        let default_set = shape.build_set(&shape.select_members(&default_side.select_chargers(&eligible_chargers)));
        let nearby = has_choice.then(|| plan_nearby(traffic, valley_tolerance, &ValleySets::new()).plan.valley_sets);
        return QuorumPlan { valley_sets: nearby.unwrap_or_default(), ..vec![default_set; charger_count].into() };
    };
    let shortlist = |chargers| shortlist_candidates(valley_cap, &busiest_chargers, chargers);
    let candidates = Vec::from_iter(valleys.iter().map(Vec::as_slice).flat_map(shortlist));
    let (model, candidates) = (LatencyModel::new(&periodic_traffic, charger_count, &candidates), &candidates);
    let search_side =
        |side: &Side, sessions: &[_]| search_set(&model, &side.shape, sessions, &side.select_chargers(candidates));
    let all_sessions = model.sample_sessions(|_| true);
    let default_set = search_side(&default_side, &all_sessions);
    let plan_valley = |(valley, name): (usize, &String)| {
        let sessions = model.sample_sessions(|visit| traffic.valleys[visit.charger] as usize == valley);
        let set = search_side(&valley_sides[valley], if sessions.is_empty() { &all_sessions } else { &sessions });
        (name.clone(), set.into())
    };
    let valley_sets = traffic.valley_names.par_iter().enumerate().map(plan_valley).collect();
    QuorumPlan { valley_sets, ..vec![default_set; charger_count].into() }
}

/// Returns the shape that comes nearest to the target tolerance with `candidates`, or `None` if they cannot fill one
/// that tolerates `min_faulty_count`.
pub(super) fn choose_shape<'a>(
    traffic: &'a TrafficHistory,
    candidates: &[NodeIndex],
    busiest_chargers: &'a BTreeSet<NodeIndex>,
    valley_tolerance: usize,
    min_faulty_count: usize,
) -> Option<Shape<'a>> {
    let mut shapes = Vec::new();
    for faulty_count in 0..=REGIONAL_BYZANTINE_TOLERANCE {
        let member_count = (3 * faulty_count + 1 + 2 * SPARE_COUNT).max(4 * faulty_count + 1 + 2 * ECHO_SPARE_COUNT);
        for members_per_valley in (1..=faulty_count).chain([member_count]) {
            for busiest_chargers in [busiest_chargers, &NO_CHARGERS] {
                let valleys = &traffic.valleys[..];
                let shape = Shape { valleys, member_count, faulty_count, members_per_valley, busiest_chargers };
                shapes.extend(shape.fit_to(candidates));
            }
        }
    }
    // With one large valley and three tiny ones, tolerating a valley would leave 3 of 4. That is not worth it.
    let min_faulty_count = shapes.iter().map(|shape| shape.faulty_count).max()?.div_ceil(2).max(min_faulty_count);
    let rank_shape = |shape: &Shape| {
        let valley_count = (shape.faulty_count / shape.members_per_valley).min(valley_tolerance);
        let extra_count = (shape.faulty_count - valley_count * shape.members_per_valley).min(EXTRA_BYZANTINE_TOLERANCE);
        // Leaving out the busiest of three chargers would give 1 of 1, which no failure spares.
        let busiest_count = if shape.faulty_count > 0 { shape.busiest_chargers.len() } else { 0 };
        let tolerance = [valley_count, shape.faulty_count, busiest_count, extra_count];
        (tolerance, shape.member_count, shape.members_per_valley)
    };
    let shapes = shapes.into_iter().filter(|shape| shape.faulty_count >= min_faulty_count);
    shapes.max_by_key(rank_shape)
}

/// Returns the best of one valley's ranked `chargers`, with enough of both kinds to fill the valley's cap.
fn shortlist_candidates(cap: usize, busiest_chargers: &BTreeSet<NodeIndex>, chargers: &[NodeIndex]) -> Vec<NodeIndex> {
    let (busiest, others): (Vec<NodeIndex>, Vec<_>) = chargers.iter().partition(|id| busiest_chargers.contains(id));
    [busiest, others].into_iter().flat_map(|kind| kind.into_iter().take(cap + EXTRA_CANDIDATE_COUNT)).collect()
}
