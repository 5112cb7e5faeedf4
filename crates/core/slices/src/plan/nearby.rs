//! Regional sets that need no trusted traffic: each is filled from the valleys nearest to its origin.
//!
//! Coordinates or traffic only order the valleys. Within a valley, chargers rank by their distinct drivers, each of
//! whom must have authorized a payment there. Invented sessions therefore cannot single out a charger, and
//! coordinates keep them from drawing in a distant valley. See `journal/decisions/validators/automatic-plans.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::DAY_S;
use rayon::prelude::*;

use super::backbone::interleave_valleys;
use super::latency_model::{LatencyModel, Session, WIDTH};
use super::ranking::list_busiest_chargers;
use super::shape::Shape;
use super::sides::Sides;
use crate::traffic::PeriodicTraffic;
use crate::{QuorumPlan, TrafficHistory, ValleySets};

/// A charger without a visit in this first part of the traffic was installed later, and would distort the estimates.
const OBSERVER_PERIOD_S: i64 = 2 * DAY_S;
/// Traffic chooses among this many times the valleys that a set needs, the nearest by their coordinates.
const NEARBY_VALLEY_FACTOR: usize = 2;

pub struct NearbyPlan {
    /// It has no `valley_sets` if nothing orders the valleys, or if every set needs all of them.
    pub plan: QuorumPlan,
    /// Per valley with a current set and a week of traffic: the time to finality under `plan`, divided by that under
    /// the current set.
    pub time_ratios: BTreeMap<String, f64>,
    /// Per valley: the roads that its set was kept from crossing.
    pub avoided_roads: BTreeMap<String, BTreeSet<String>>,
}

/// Plans sets with the tolerance of [`plan_regional`](super::plan_regional). A week of traffic orders the valleys by
/// the delay of their votes. Otherwise their coordinates do.
pub fn plan_nearby(traffic: &TrafficHistory, valley_tolerance: usize, current_sets: &ValleySets) -> NearbyPlan {
    let (driver_counts, busiest_chargers) =
        (count_distinct_drivers(traffic), BTreeSet::from_iter(list_busiest_chargers(traffic)));
    let valleys = rank_by_drivers(traffic, &driver_counts);
    let eligible_chargers = Vec::from_iter(interleave_valleys(&valleys));
    let Sides { default_side, valley_sides, valley_cap } =
        Sides::new(traffic, &eligible_chargers, &busiest_chargers, valley_tolerance);
    let valleys =
        Vec::from_iter(valleys.iter().map(|chargers| shortlist_chargers(valley_cap, &busiest_chargers, chargers)));
    let current_members = current_sets.values().flat_map(|set| set.collect_nodes());
    let candidates = Vec::from_iter(BTreeSet::from_iter(valleys.concat().into_iter().chain(current_members)));
    let periodic_traffic = traffic.repeat_last_period();
    let model = periodic_traffic.as_ref().and_then(|periodic| build_model(traffic, periodic, &candidates));
    let centres = compute_valley_centres(traffic);

    let plan_valley = |(origin, name): (usize, &String)| {
        let (side, shape) = (&valley_sides[origin], &valley_sides[origin].shape);
        let valleys =
            Vec::from_iter(valleys.iter().zip(&side.has_valley).map(|(&it, &is_near)| if is_near { it } else { &[] }));
        let is_origin = |charger| shape.get_valley(charger) as usize == origin;
        let sample = model.as_ref().map(|model| (model, model.sample_sessions(|visit| is_origin(visit.charger))));
        let sample = sample.filter(|(_, sessions)| !sessions.is_empty());
        let delays = sample.as_ref().map(|(model, sessions)| list_vote_delays(model, sessions, &valleys));
        let costs = match (delays, list_squared_distances(&centres, origin)) {
            (Some(delays), Some(distances)) => Some(exclude_distant_valleys(shape, &valleys, delays, &distances)),
            (delays, distances) => delays.or(distances),
        };
        let mut members = match &costs {
            Some(costs) => fill_by_cost(shape, &valleys, costs),
            None => shape.select_members(&side.select_chargers(&eligible_chargers)),
        };
        if let Some(((model, sessions), costs)) =
            sample.as_ref().zip(costs).filter(|_| traffic.online_interval_s.is_some())
        {
            let estimate = |members: &[_]| model.estimate_hours(sessions, members, shape.compute_thresholds());
            let busy_members = fill_by_drivers(shape, &valleys, &costs, &driver_counts);
            if busy_members.len() == members.len() && estimate(&busy_members) < estimate(&members) {
                members = busy_members;
            }
        }
        let time_ratio = sample.zip(current_sets.get(name)).map(|((model, sessions), set)| {
            model.estimate_hours(&sessions, &members, shape.compute_thresholds())
                / estimate_current_hours(model, &sessions, shape, set)
        });
        ((name.clone(), shape.build_set(&members).into()), time_ratio.map(|ratio| (name.clone(), ratio)))
    };
    let (mut valley_sets, time_ratios): (ValleySets, Vec<_>) =
        traffic.valley_names.par_iter().enumerate().map(plan_valley).unzip();

    let shape = &default_side.shape;
    let default_members = shape.select_members(&default_side.select_chargers(&eligible_chargers));
    let default_set = shape.build_set(&default_members);
    let min_valley_count = shape.count_valleys(&default_members);
    let is_unconstrained = model.is_none() && valley_sides.iter().all(|side| side.avoided_roads.is_empty());
    if is_unconstrained && valley_sets.values().all(|set| shape.count_valleys(&set.validators) >= min_valley_count)
        || valley_sets.values().all(|set| **set == default_set)
    {
        valley_sets.clear();
    }
    NearbyPlan {
        plan: QuorumPlan { valley_sets, ..vec![default_set; traffic.valleys.len()].into() },
        time_ratios: time_ratios.into_iter().flatten().collect(),
        avoided_roads: traffic
            .valley_names
            .iter()
            .cloned()
            .zip(valley_sides.into_iter().map(|it| it.avoided_roads))
            .collect(),
    }
}

fn count_distinct_drivers(traffic: &TrafficHistory) -> Vec<u32> {
    let mut pairs = Vec::from_iter(traffic.visits.iter().map(|visit| (visit.charger, visit.driver)));
    pairs.par_sort_unstable();
    pairs.dedup();
    let mut driver_counts = vec![0; traffic.valleys.len()];
    pairs.into_iter().for_each(|(charger, _)| driver_counts[charger] += 1);
    driver_counts
}

/// Returns the chargers of each valley that are not excluded, those with the most distinct drivers first.
fn rank_by_drivers(traffic: &TrafficHistory, driver_counts: &[u32]) -> Vec<Vec<NodeIndex>> {
    let mut valleys = vec![Vec::new(); traffic.valley_names.len()];
    for (charger, &valley) in
        NodeIndex::enumerate(&traffic.valleys).filter(|(id, _)| !traffic.excluded_chargers.contains(id))
    {
        valleys[valley as usize].push(charger);
    }
    valleys.iter_mut().for_each(|chargers| chargers.sort_by_key(|&id| Reverse(driver_counts[id])));
    valleys
}

/// Returns the prefix of one valley's ranked `chargers` that fills its cap even without the busiest ones.
fn shortlist_chargers<'a>(
    cap: usize,
    busiest_chargers: &BTreeSet<NodeIndex>,
    chargers: &'a [NodeIndex],
) -> &'a [NodeIndex] {
    let mut indexes = (0..chargers.len()).filter(|&index| !busiest_chargers.contains(&chargers[index]));
    &chargers[..indexes.nth(cap).unwrap_or(chargers.len())]
}

fn build_model<'a>(
    traffic: &TrafficHistory,
    periodic_traffic: &'a PeriodicTraffic,
    candidates: &[NodeIndex],
) -> Option<LatencyModel<'a>> {
    let early_visits = periodic_traffic.visits.iter().take_while(|visit| visit.time_s < OBSERVER_PERIOD_S);
    let observers =
        BTreeSet::from_iter(early_visits.map(|visit| visit.charger).filter(|&id| id != periodic_traffic.office));
    let observers = Vec::from_iter(observers.difference(&traffic.excluded_chargers).copied());
    (!observers.is_empty())
        .then(|| LatencyModel::with_observers(periodic_traffic, traffic.valleys.len(), &observers, candidates))
}

/// Returns the median over each valley's chargers, which a minority of them cannot move far.
fn list_vote_delays(model: &LatencyModel, sessions: &[Session], valleys: &[&[NodeIndex]]) -> Vec<f64> {
    let compute_median = |chargers: &&[NodeIndex]| {
        let mut delays = Vec::from_iter(chargers.iter().map(|&charger| model.sum_vote_delays(sessions, charger)));
        delays.sort_unstable();
        delays.get(delays.len() / 2).map_or(f64::INFINITY, |&delay| delay.into())
    };
    valleys.iter().map(compute_median).collect()
}

/// Returns `delays`, with infinity for the valleys that are known to be distant. A valley of Byzantine nodes and a few
/// accomplices can claim any delay.
fn exclude_distant_valleys(shape: &Shape, valleys: &[&[NodeIndex]], delays: Vec<f64>, distances: &[f64]) -> Vec<f64> {
    let nearby_count = NEARBY_VALLEY_FACTOR * shape.count_valleys(&fill_by_cost(shape, valleys, distances));
    let is_distant = |distance: f64| {
        let nearer =
            distances.iter().zip(valleys).filter(|(other, chargers)| **other < distance && !chargers.is_empty());
        distance.is_finite() && nearer.count() >= nearby_count
    };
    let limit_delay = |(delay, &distance)| if is_distant(distance) { f64::INFINITY } else { delay };
    delays.into_iter().zip(distances).map(limit_delay).collect()
}

/// Returns the mean of each valley's positions as points on the unit sphere, or `None` if it has no position.
fn compute_valley_centres(traffic: &TrafficHistory) -> Vec<Option<[f64; 3]>> {
    let mut points = vec![Vec::new(); traffic.valley_names.len()];
    for (&valley, position) in traffic.valleys.iter().zip(&traffic.positions) {
        points[valley as usize].extend(position.map(|(latitude, longitude)| {
            let (north, east) = (latitude.to_radians(), longitude.to_radians());
            [north.cos() * east.cos(), north.cos() * east.sin(), north.sin()]
        }));
    }
    let compute_mean = |points: Vec<[f64; 3]>| {
        let compute_axis = |axis: usize| points.iter().map(|point| point[axis]).sum::<f64>() / points.len() as f64;
        (!points.is_empty()).then(|| std::array::from_fn(compute_axis))
    };
    points.into_iter().map(compute_mean).collect()
}

fn list_squared_distances(centres: &[Option<[f64; 3]>], origin: usize) -> Option<Vec<f64>> {
    let origin = centres[origin]?;
    let measure_distance = |centre: [f64; 3]| centre.iter().zip(origin).map(|(to, from)| (to - from).powi(2)).sum();
    Some(centres.iter().map(|centre| centre.map_or(f64::INFINITY, measure_distance)).collect())
}

/// Fills a set valley by valley, in ascending order of `costs`.
fn fill_by_cost(shape: &Shape, valleys: &[&[NodeIndex]], costs: &[f64]) -> Vec<NodeIndex> {
    let mut valleys = Vec::from_iter(costs.iter().zip(valleys));
    valleys.sort_by(|left, right| left.0.total_cmp(right.0));
    shape.select_members(&Vec::from_iter(valleys.into_iter().flat_map(|(_, chargers)| chargers.iter().copied())))
}

/// Fills a set with the chargers that have the most distinct drivers, among the valleys of finite `costs`. Where phones
/// are online, the wait for a validator's next visitor outweighs its distance.
fn fill_by_drivers(shape: &Shape, valleys: &[&[NodeIndex]], costs: &[f64], driver_counts: &[u32]) -> Vec<NodeIndex> {
    let near_valleys = valleys.iter().zip(costs).filter(|(_, cost)| cost.is_finite());
    let mut chargers = Vec::from_iter(near_valleys.flat_map(|(chargers, _)| chargers.iter().copied()));
    chargers.sort_by_key(|&charger| Reverse(driver_counts[charger]));
    shape.select_members(&chargers)
}

/// The model knows only flat sets, and above [`WIDTH`] members only those with an echo rule. Any other `set` counts as
/// the most tolerant such set of its members.
fn estimate_current_hours(model: &LatencyModel, sessions: &[Session], shape: &Shape, set: &QuorumSet) -> f64 {
    let members = Vec::from_iter(set.collect_nodes());
    let member_count = members.len();
    let max_count = if member_count > WIDTH { member_count / 4 } else { (member_count - 1) / 3 };
    let tolerated_count = set.count_tolerated_members().filter(|_| set.inner_sets.is_empty());
    let faulty_count = tolerated_count.map_or(max_count, |count| max_count.min(count as usize));
    let mut thresholds = Shape { member_count, faulty_count, ..shape.clone() }.compute_thresholds();
    thresholds.has_echo_rule |= member_count > WIDTH;
    thresholds.fast = thresholds.fast.min(member_count);
    model.estimate_hours(sessions, &members, thresholds)
}
