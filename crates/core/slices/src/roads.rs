//! What a road that may close demands of a plan, and what its closure does to one. See
//! `journal/decisions/validators/closed-roads.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::{DAY_S, Road, Scenario};
use serde::{Deserialize, Serialize};

use crate::{QuorumPlan, TrafficHistory};

/// Founding sets respect the closures that begin within this time. A rollout may leave no time for a switch.
pub const FOUNDING_HORIZON_S: i64 = 90 * DAY_S;

/// Each set is to stay on its valley's side of the road, wherever that side can fill it.
#[derive(Clone, Debug, PartialEq)]
pub struct RoadConstraint {
    pub road: Road,
    /// The valleys that accept a smaller set in order to stay on their side, with the fewest Byzantine validators that
    /// it must tolerate.
    pub min_tolerances: BTreeMap<String, usize>,
}

impl RoadConstraint {
    /// Returns the `roads` that can be closed during `times`. Those that are certain to come first.
    pub fn select_roads(roads: &[Road], times: Range<i64>) -> Vec<Self> {
        let mut roads = Vec::from_iter(roads.iter().filter(|road| road.may_close_during(times.clone())));
        roads.sort_by_key(|road| road.season.is_none());
        roads.into_iter().cloned().map(Self::from).collect()
    }
}

impl From<Road> for RoadConstraint {
    fn from(road: Road) -> Self {
        let tolerances = road.valleys.iter().filter_map(|valley| Some((valley.clone(), road.min_tolerance?.into())));
        Self { min_tolerances: tolerances.collect(), road }
    }
}

/// What a plan does while a road is closed.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct RoadImpact {
    /// `None` for all roads together.
    pub road: Option<String>,
    /// Those without a quorum on their side. Their sales become final once the road opens.
    pub waiting_valleys: Vec<String>,
    /// Those with a quorum on their side, and other validators beyond the road.
    pub slowed_valleys: Vec<String>,
    /// Those that stay on their side at the tolerance that the treasurer accepts for them.
    pub reduced_tolerances: Vec<ReducedTolerance>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ReducedTolerance {
    pub valley: String,
    pub validator_count: usize,
    #[serde(rename = "tolerated_liars")]
    pub byzantine_count: usize,
    #[serde(rename = "tolerated_valleys")]
    pub valley_count: usize,
}

/// Returns the Byzantine validators and the whole valleys that the flat `set` tolerates.
pub fn compute_flat_tolerance<V: Ord>(set: &QuorumSet, get_valley: impl Fn(NodeIndex) -> V) -> (usize, usize) {
    let flat_count = set.count_tolerated_members().filter(|_| set.inner_sets.is_empty());
    let byzantine_count = flat_count.map_or_else(|| set.count_blocking_nodes(&|_| false) - 1, |count| count as usize);
    let mut member_counts = BTreeMap::new();
    set.collect_nodes().into_iter().for_each(|member| *member_counts.entry(get_valley(member)).or_default() += 1);
    (byzantine_count, byzantine_count / member_counts.into_values().max().unwrap_or(1))
}

/// Returns one impact for each of `traffic.roads` and, if there are several, one for all of them together.
pub fn assess_roads(plan: &QuorumPlan, traffic: &TrafficHistory) -> Vec<RoadImpact> {
    let get_valley = |charger: NodeIndex| &*traffic.valley_names[traffic.valleys[charger] as usize];
    let get_set = |valley: &String| plan.valley_sets.get(valley).map_or(&plan.default_sets[0], AsRef::as_ref);
    let measure_set = |set: &QuorumSet| (compute_flat_tolerance(set, get_valley), set.collect_nodes().len());
    let full_size = traffic.valley_names.iter().map(|valley| measure_set(get_set(valley))).max();
    let assess_closure = |road: Option<String>, closed: &[RoadConstraint]| {
        let mut impact =
            RoadImpact { road, waiting_valleys: vec![], slowed_valleys: vec![], reduced_tolerances: vec![] };
        for valley in BTreeSet::from_iter(&traffic.valley_names) {
            let is_near = |id| !closed.iter().any(|it| it.road.separates_valleys(valley, get_valley(id)));
            let set = get_set(valley);
            if !set.is_satisfied_by(&is_near) {
                impact.waiting_valleys.push(valley.clone());
            } else if !set.collect_nodes().into_iter().all(is_near) {
                impact.slowed_valleys.push(valley.clone());
            } else if impact.road.is_some() && closed.iter().any(|it| it.min_tolerances.contains_key(valley)) {
                let size @ ((byzantine_count, valley_count), validator_count) = measure_set(set);
                let tolerance =
                    ReducedTolerance { valley: valley.clone(), validator_count, byzantine_count, valley_count };
                impact.reduced_tolerances.extend((Some(size) < full_size).then_some(tolerance));
            }
        }
        impact
    };
    let single = traffic.roads.chunks(1).map(|roads| assess_closure(Some(roads[0].road.name.clone()), roads));
    single.chain((traffic.roads.len() > 1).then(|| assess_closure(None, &traffic.roads))).collect()
}

impl fmt::Display for RoadImpact {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.road {
            Some(name) => write!(formatter, "While {name} is closed, ")?,
            None => write!(formatter, "While all these roads are closed, ")?,
        }
        match self.waiting_valleys.as_slice() {
            [] => write!(formatter, "no valley waits")?,
            valleys => write!(formatter, "these valleys wait for finality: {}", valleys.join(", "))?,
        }
        if !self.slowed_valleys.is_empty() {
            write!(formatter, "; these lack some validators: {}", self.slowed_valleys.join(", "))?;
        }
        self.reduced_tolerances.iter().try_for_each(|tolerance| write!(formatter, "\n{tolerance}"))
    }
}

impl fmt::Display for ReducedTolerance {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { valley, validator_count, byzantine_count, valley_count } = self;
        write!(
            formatter,
            "Risk: the {validator_count} validators of {valley} tolerate only {byzantine_count} liars and \
             {valley_count} whole valleys. With {} of them tampered with, conflicting sales can become final there",
            byzantine_count + 1
        )
    }
}

/// Sorts the pairs of a session and an observer by their sides of one of a scenario's roads.
pub struct RoadSides<'a> {
    scenario: &'a Scenario,
    road: &'a Road,
    is_on_larger_side: Vec<bool>,
}

impl<'a> RoadSides<'a> {
    pub fn new(scenario: &'a Scenario, road: &'a Road) -> Self {
        let is_behind = Vec::from_iter(scenario.chargers.iter().map(|charger| road.valleys.contains(&charger.valley)));
        let is_behind_larger = 2 * is_behind.iter().filter(|&&is_behind| is_behind).count() > is_behind.len();
        Self { scenario, road, is_on_larger_side: is_behind.iter().map(|&it| it == is_behind_larger).collect() }
    }

    /// Returns whether the session at `contact_index` and `observer` are both on the larger side or, without
    /// `is_larger`, on the smaller one. A road with dates has only the sessions during its closure.
    pub fn has_pair(&self, is_larger: bool, contact_index: usize, observer: NodeIndex) -> bool {
        let contact = &self.scenario.contacts[contact_index];
        [contact.charger, observer].iter().all(|&charger| self.is_on_larger_side[charger] == is_larger)
            && self.road.may_close_during(contact.time..contact.time + 1)
    }
}
