//! Local search for the members of one flat set. See `journal/decisions/validators/regional-plan.md`.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::latency_model::{LatencyModel, Session};
use super::shape::Shape;

/// Valleys with free capacity that a member of another valley may move to. This bounds the time on large rosters.
const DESTINATION_COUNT: usize = 6;
const MAX_MOVE_ROUND_COUNT: usize = 3;

/// Returns a set that gives `sessions` an early finality. `shape` has been fitted to `candidates`.
///
/// The search starts with the candidates whose votes reach the observers earliest. It then moves all or half of one
/// valley's members at once: a fast quorum waits for nearly every member, so single swaps gain nothing.
pub(super) fn search_set(
    model: &LatencyModel,
    shape: &Shape,
    sessions: &[Session],
    candidates: &[NodeIndex],
) -> QuorumSet {
    let mut candidates = candidates.to_vec();
    candidates.sort_by_cached_key(|&candidate| model.sum_vote_delays(sessions, candidate));
    let mut members = shape.select_members(&candidates);
    let thresholds = shape.compute_thresholds();
    for _ in 0..MAX_MOVE_ROUND_COUNT {
        let old_members = members.clone();
        for source in BTreeSet::from_iter(old_members.iter().map(|&member| shape.get_valley(member))) {
            let options = [vec![members.clone()], list_moves(shape, &candidates, &members, source)].concat();
            let estimate = |option: Vec<NodeIndex>| (model.estimate_hours(sessions, &option, thresholds), option);
            let estimates: Vec<_> = options.into_par_iter().map(estimate).collect();
            // The first of equal options wins, so the result does not depend on the thread count.
            members =
                estimates.into_iter().min_by(|left, right| left.0.total_cmp(&right.0)).map_or(members, |best| best.1);
        }
        if members == old_members {
            break;
        }
    }
    shape.build_set(&members)
}

/// Lists complete alternatives to `members` with fewer of them in valley `source`.
fn list_moves(shape: &Shape, candidates: &[NodeIndex], members: &[NodeIndex], source: u32) -> Vec<Vec<NodeIndex>> {
    let is_in = |valley| move |charger: &NodeIndex| shape.get_valley(*charger) == valley;
    let (members, mut others): (Vec<NodeIndex>, Vec<_>) = candidates.iter().partition(|id| members.contains(id));
    let (moved, kept): (Vec<_>, Vec<_>) = members.into_iter().partition(is_in(source));
    others.retain(|charger| !is_in(source)(charger));
    let mut seen = BTreeSet::new();
    let has_capacity = |valley| kept.iter().copied().filter(is_in(valley)).count() < shape.members_per_valley;
    let valleys = others.iter().map(|&charger| shape.get_valley(charger));
    let mut moves = Vec::new();
    for destination in valleys.filter(|&valley| seen.insert(valley) && has_capacity(valley)).take(DESTINATION_COUNT) {
        for remaining_count in BTreeSet::from([0, moved.len() / 2]) {
            let replacements = others.iter().copied().filter(is_in(destination)).chain(others.iter().copied());
            moves.push(shape.fill_members([&kept, &moved[..remaining_count]].concat(), replacements));
        }
    }
    moves.retain(|members| members.len() == shape.member_count);
    moves
}
