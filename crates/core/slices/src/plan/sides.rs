//! The valleys from which each set may take members, so that it crosses no road that may close.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::NodeIndex;

use super::regional::choose_shape;
use super::shape::Shape;
use crate::TrafficHistory;

#[derive(Clone)]
pub(super) struct Side<'a> {
    /// The candidates on this side can fill it.
    pub shape: Shape<'a>,
    /// Indexed by valley.
    pub has_valley: Vec<bool>,
    /// The names of the roads that it does not cross.
    pub avoided_roads: BTreeSet<String>,
}

impl Side<'_> {
    pub fn select_chargers(&self, chargers: &[NodeIndex]) -> Vec<NodeIndex> {
        chargers.iter().copied().filter(|&charger| self.has_valley[self.shape.get_valley(charger) as usize]).collect()
    }
}

pub(super) struct Sides<'a> {
    /// For valleys that are founded later, which no road names.
    pub default_side: Side<'a>,
    /// Indexed by valley.
    pub valley_sides: Vec<Side<'a>>,
    /// The most members that any side takes from one valley.
    pub valley_cap: usize,
}

impl<'a> Sides<'a> {
    /// A side is narrowed road by road, as long as its `candidates` can fill the shape of the whole roster or one that
    /// its valley accepts. A valley that must cross one road thus still avoids the others.
    pub fn new(
        traffic: &'a TrafficHistory,
        candidates: &[NodeIndex],
        busiest_chargers: &'a BTreeSet<NodeIndex>,
        valley_tolerance: usize,
    ) -> Self {
        let fit_shape = |candidates: &[_], min_faulty_count| {
            choose_shape(traffic, candidates, busiest_chargers, valley_tolerance, min_faulty_count)
        };
        let shape = fit_shape(candidates, 0).expect("one candidate fills a shape with faulty_count=0");
        let region = Side { shape, has_valley: vec![true; traffic.valley_names.len()], avoided_roads: BTreeSet::new() };
        let narrow_side = |terms: &Vec<(bool, Option<usize>)>| {
            let mut side = region.clone();
            for (constraint, &(is_behind, min_tolerance)) in traffic.roads.iter().zip(terms) {
                let mut narrowed = side.clone();
                for (has_valley, name) in narrowed.has_valley.iter_mut().zip(&traffic.valley_names) {
                    *has_valley &= constraint.road.valleys.contains(name) == is_behind;
                }
                narrowed.avoided_roads.insert(constraint.road.name.clone());
                let candidates = narrowed.select_chargers(candidates);
                if side.shape.select_members(&candidates).len() == side.shape.member_count {
                    side = narrowed;
                } else if let Some(shape) = min_tolerance.and_then(|count| fit_shape(&candidates, count)) {
                    side = Side { shape, ..narrowed };
                }
            }
            side
        };
        let mut sides_by_terms = BTreeMap::new();
        let find_side = |valley: &String| {
            let terms = traffic
                .roads
                .iter()
                .map(|it| (it.road.valleys.contains(valley), it.min_tolerances.get(valley).copied()));
            sides_by_terms.entry(Vec::from_iter(terms)).or_insert_with_key(narrow_side).clone()
        };
        let valley_sides = Vec::from_iter(traffic.valley_names.iter().map(find_side));
        let valley_cap =
            valley_sides.iter().fold(region.shape.members_per_valley, |cap, it| cap.max(it.shape.members_per_valley));
        Self { default_side: narrow_side(&vec![(false, None); traffic.roads.len()]), valley_sides, valley_cap }
    }
}
