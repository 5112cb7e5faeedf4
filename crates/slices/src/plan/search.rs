//! Local search for a shared backbone with a lower limit and no less tolerance. See `journal/quorum-set-search.md`.
//!
//! The result is flat. Groups wait for the third of four chargers in each of nine valleys; a flat set takes the fastest
//! chargers wherever they are, and a cap on the members per valley keeps the tolerance of whole valleys.

use cowbridge_fba::{NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::backbone::{TARGET_LIAR_TOLERANCE, TARGET_VALLEY_TOLERANCE};
use super::latency_model::LatencyModel;
use crate::{TrafficHistory, compute_tolerance};

const CANDIDATES_PER_VALLEY: usize = 7;
const MAX_MEMBERS_PER_VALLEY: usize = 3;
/// 37 members would give the same proven tolerance against splitting. Six more let quorums go around silent members.
const MAX_MEMBER_COUNT: usize = 43;
/// Only the best-connected valleys are searched, which bounds the time for very large rosters.
const MAX_VALLEY_COUNT: usize = 48;
const MAX_SWEEP_COUNT: usize = 2;

/// Returns a backbone that is faster than `baseline` on past traffic and tolerates as much, up to the targets. Returns
/// `None` if the search finds none, or if the roster or the history is too small for a search.
pub(super) fn search_backbone(
    traffic: &TrafficHistory,
    valleys: &[Vec<NodeIndex>],
    baseline: &QuorumSet,
) -> Option<QuorumSet> {
    let valleys = truncate_valleys(valleys, CANDIDATES_PER_VALLEY);
    let mut best = build_initial_set(traffic, &valleys, baseline)?;
    let candidates = valleys.concat();
    let mut modelled_chargers = baseline.collect_nodes();
    modelled_chargers.extend(&candidates);
    let model = LatencyModel::new(traffic, &Vec::from_iter(modelled_chargers))?;
    let mut best_cost = model.estimate_cost(&best);
    for _ in 0..MAX_SWEEP_COUNT {
        // The initial set lists its weakest members last.
        for position in (0..best.validators.len()).rev() {
            let neighbors =
                candidates.par_iter().filter_map(|&charger| replace_member(traffic, &best, position, charger));
            // Ties are broken by the sets themselves, so the result does not depend on the thread count.
            if let Some((cost, set)) = neighbors.map(|set| (model.estimate_cost(&set), set)).min()
                && cost < best_cost
            {
                (best_cost, best) = (cost, set);
            }
        }
    }
    best.validators.sort_unstable();
    (best_cost < model.estimate_cost(baseline)).then_some(best)
}

fn truncate_valleys(valleys: &[Vec<NodeIndex>], max_size: usize) -> Vec<Vec<NodeIndex>> {
    valleys.iter().take(MAX_VALLEY_COUNT).map(|members| members.iter().copied().take(max_size).collect()).collect()
}

/// With `n` members and threshold `t`, two slices share `2t - n` members and `n - t` may be silent. The first must
/// exceed, and the second reach, the members that the tolerated liars or valleys can hold.
fn build_initial_set(traffic: &TrafficHistory, valleys: &[Vec<NodeIndex>], baseline: &QuorumSet) -> Option<QuorumSet> {
    let baseline_sets = vec![baseline.clone(); traffic.valleys.len()];
    let count_tolerated = |domains: &[u32], target: usize| {
        compute_tolerance(&baseline_sets, domains)
            .map(|tolerance| tolerance.splitting.min(tolerance.blocking).min(target))
    };
    let liar_count = count_tolerated(&Vec::from_iter(0..traffic.valleys.len() as u32), TARGET_LIAR_TOLERANCE)?;
    let valley_count = count_tolerated(&traffic.valleys, TARGET_VALLEY_TOLERANCE).filter(|&count| count > 0)?;
    let faulty_count = liar_count.max(valley_count * MAX_MEMBERS_PER_VALLEY);

    let capped_valleys = truncate_valleys(valleys, MAX_MEMBERS_PER_VALLEY);
    let members: Vec<NodeIndex> = capped_valleys.into_iter().flatten().take(MAX_MEMBER_COUNT).collect();
    let threshold = (members.len() + faulty_count + 1).div_ceil(2);
    (threshold + faulty_count <= members.len()).then(|| QuorumSet::new_flat(threshold as u32, members))
}

/// Returns `set` with `charger` at `position`, unless `charger` is a member already or its valley is full.
fn replace_member(traffic: &TrafficHistory, set: &QuorumSet, position: usize, charger: NodeIndex) -> Option<QuorumSet> {
    if set.validators.contains(&charger) {
        return None;
    }
    let mut neighbor = set.clone();
    neighbor.validators[position] = charger;
    let valley = traffic.valleys[charger as usize];
    let member_count = neighbor.validators.iter().filter(|&&member| traffic.valleys[member as usize] == valley).count();
    (member_count <= MAX_MEMBERS_PER_VALLEY).then_some(neighbor)
}
