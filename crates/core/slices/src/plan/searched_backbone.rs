//! One flat backbone with no less tolerance than the grouped one. See
//! `journal/decisions/validators/quorum-set-search.md`.
//!
//! Groups wait for the third of four chargers in each of nine valleys; a flat set takes the fastest chargers wherever
//! they are, and a cap on the members per valley keeps the tolerance of whole valleys.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, QuorumSet};

use super::backbone::{TARGET_BYZANTINE_TOLERANCE, TARGET_VALLEY_TOLERANCE};
use super::latency_model::LatencyModel;
use super::ranking::list_busiest_chargers;
use super::search::search_set;
use super::shape::Shape;
use crate::{TrafficHistory, assess_faults, compute_tolerance};

const CANDIDATES_PER_VALLEY: usize = 7;
/// Only the best-connected valleys are searched, which bounds the time for very large rosters.
const MAX_VALLEY_COUNT: usize = 48;
/// 37 members would give the same tolerance against splitting. Six more let quorums do without silent members.
const MAX_MEMBER_COUNT: usize = 43;
const MEMBERS_PER_VALLEY: usize = 3;

/// Returns a backbone that tolerates as many Byzantine nodes, valleys and busiest chargers as `baseline`, up to the
/// targets. Returns `None` if `baseline` tolerates no whole valley, or if the roster or the history is too small for a
/// search.
pub(super) fn search_backbone(
    traffic: &TrafficHistory,
    valleys: &[Vec<NodeIndex>],
    baseline: &QuorumSet,
) -> Option<QuorumSet> {
    let charger_count = traffic.valleys.len();
    let periodic_traffic = traffic.repeat_last_period()?;
    let sets = vec![baseline.clone(); charger_count];
    let count_tolerated = |domains: &[u32], target: usize| {
        compute_tolerance(&sets, domains).map(|tolerance| tolerance.splitting.min(tolerance.blocking).min(target))
    };
    let byzantine_count = count_tolerated(&Vec::from_iter(0..charger_count as u32), TARGET_BYZANTINE_TOLERANCE)?;
    let valley_count = count_tolerated(&traffic.valleys, TARGET_VALLEY_TOLERANCE).filter(|&count| count > 0)?;
    let busiest_chargers = list_busiest_chargers(traffic);
    let busiest_count = Vec::from_iter(1..=busiest_chargers.len())
        .partition_point(|&count| assess_faults(&sets, &busiest_chargers[..count], &[]).is_tolerated());
    let searched_valleys = valleys.iter().take(MAX_VALLEY_COUNT);
    let candidates: Vec<NodeIndex> =
        searched_valleys.flat_map(|members| members.iter().copied().take(CANDIDATES_PER_VALLEY)).collect();
    let shape = Shape {
        valleys: &traffic.valleys,
        member_count: MAX_MEMBER_COUNT,
        faulty_count: byzantine_count.max(valley_count * MEMBERS_PER_VALLEY),
        members_per_valley: MEMBERS_PER_VALLEY,
        busiest_chargers: &BTreeSet::from_iter(busiest_chargers[..busiest_count].iter().copied()),
    };
    let shape = shape.fit_to(&candidates)?;
    let model = LatencyModel::new(&periodic_traffic, charger_count, &candidates);
    Some(search_set(&model, &shape, &model.sample_sessions(|_| true), &candidates))
}
