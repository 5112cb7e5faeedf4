//! What the quorum sets tolerate, against what the scenario does to them.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::QuorumSet;
use cowbridge_ids::ChargerId;
use cowbridge_slices::{Analysis, QuorumPlan, SmallestSet, TrafficHistory, analyze_quorum_sets};
use rayon::prelude::*;
use serde::Serialize;

use crate::run::Run;

/// Each figure is that of the valley whose logs fare worst.
#[derive(Clone, Debug, Serialize)]
pub struct Tolerance {
    /// Byzantine nodes that can make any two honest chargers finalize conflicting entries.
    pub smallest_splitting_set: SetSize,
    /// Chargers whose silence leaves no quorum.
    pub smallest_blocking_set: SetSize,
    /// Chargers that another charger's quorum set names, for the logs of any valley.
    pub validator_count: usize,
    /// The same for the valley with the most tampered and destroyed validators.
    pub backbone_size: usize,
    pub tampered_backbone_count: usize,
    pub destroyed_backbone_count: usize,
    /// Whether this scenario's tampered chargers are a splitting set; `None` if the solver's budget ran out.
    pub faults_can_split: Option<bool>,
    /// Surviving honest chargers that have no quorum of surviving honest chargers.
    pub blocked_charger_count: usize,
    /// The validators in a fast quorum. `None` for a run without them.
    pub fast_threshold: Option<usize>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct SetSize {
    /// `None` if no such set exists.
    pub size: Option<usize>,
    /// The solver's budget ran out before it proved `size` exact.
    pub is_lower_bound: bool,
}

impl From<&SmallestSet> for SetSize {
    fn from(set: &SmallestSet) -> Self {
        Self { size: set.get_min_size(), is_lower_bound: matches!(set, SmallestSet::Bounded { .. }) }
    }
}

pub fn measure_tolerance(run: &Run, plan: &QuorumPlan) -> Tolerance {
    let roster = TrafficHistory::new(&run.scenario.chargers, &[]);
    let reduce_valley = |valley| reduce_system(&plan.list_sets(valley));
    let (backbones, systems): (Vec<_>, Vec<_>) =
        plan.list_roster_systems(&roster).into_par_iter().map(reduce_valley).unzip();
    let (tampered, destroyed): (Vec<_>, Vec<_>) = run
        .scenario
        .list_chargers()
        .filter(|&charger| !run.is_survivor[charger])
        .partition(|&charger| run.is_tampered[charger]);
    let analyses: Vec<Analysis> = systems.par_iter().map(|sets| analyze_quorum_sets(sets)).collect();
    let find_smallest = |get_set: fn(&Analysis) -> &SmallestSet| {
        let sizes = analyses.iter().map(get_set).map(SetSize::from);
        sizes.min_by_key(|set| set.size.unwrap_or(usize::MAX)).unwrap_or(SetSize { size: None, is_lower_bound: false })
    };
    let count_faulty = |backbone: &BTreeSet<ChargerId>| backbone.iter().filter(|&&node| !run.is_survivor[node]).count();
    let backbone = backbones.iter().cloned().max_by_key(count_faulty).unwrap_or_default();
    let count_in_backbone =
        |chargers: &[ChargerId]| chargers.iter().filter(|charger| backbone.contains(charger)).count();
    let impact = plan.assess_faults(&roster, &tampered, &destroyed);
    Tolerance {
        smallest_splitting_set: find_smallest(|analysis| &analysis.splitting_set_of_any_nodes),
        smallest_blocking_set: find_smallest(|analysis| &analysis.blocking_set),
        validator_count: BTreeSet::from_iter(backbones.iter().flatten()).len(),
        backbone_size: backbone.len(),
        tampered_backbone_count: count_in_backbone(&tampered),
        destroyed_backbone_count: count_in_backbone(&destroyed),
        faults_can_split: impact.can_split,
        blocked_charger_count: impact.blocked_chargers.len(),
        fast_threshold: systems.iter().filter_map(|sets| run.record.voting_rules.find_fast_threshold(sets)).max(),
    }
}

/// Returns the chargers that another one names, and the system of only those and two more owners of each distinct set.
///
/// Nobody depends on the other chargers, and a split needs only two victims, so the smallest sets have the same sizes.
fn reduce_system(quorum_sets: &[QuorumSet]) -> (BTreeSet<ChargerId>, Vec<QuorumSet>) {
    let mut groups = BTreeMap::<&QuorumSet, Vec<ChargerId>>::new();
    ChargerId::enumerate(quorum_sets).for_each(|(owner, set)| groups.entry(set).or_default().push(owner));
    let (mut validators, mut nodes) = (BTreeSet::new(), BTreeSet::new());
    for (set, owners) in &groups {
        validators.extend(set.collect_nodes().into_iter().filter(|&node| *owners != [node]));
        nodes.extend(set.collect_nodes());
    }
    let observers = groups.values().flat_map(|owners| owners.iter().filter(|owner| !nodes.contains(owner)).take(2));
    let nodes = Vec::from_iter(BTreeSet::from_iter(observers.chain(&nodes).copied()));
    (validators, nodes.iter().map(|&node| renumber_set(&quorum_sets[node], &nodes)).collect())
}

/// Replaces each validator by its index in the sorted `nodes`.
fn renumber_set(set: &QuorumSet, nodes: &[ChargerId]) -> QuorumSet {
    let renumber = |node: &ChargerId| ChargerId::from_index(nodes.partition_point(|other| other < node));
    QuorumSet {
        threshold: set.threshold,
        validators: set.validators.iter().map(renumber).collect(),
        inner_sets: set.inner_sets.iter().map(|inner| renumber_set(inner, nodes)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduced_system_has_the_same_smallest_sets() {
        let validators = || ChargerId::range(10..17);
        for weak_count in 0..4 {
            let create_set = |owner| QuorumSet::new_flat(if owner < weak_count { 4 } else { 6 }, validators());
            let sets = Vec::from_iter((0..30).map(create_set));
            let (backbone, reduced_sets) = reduce_system(&sets);
            assert_eq!((backbone, reduced_sets.len()), (validators().collect(), 9 + weak_count.min(2)));
            let [expected, actual] = [sets, reduced_sets].map(|sets| {
                let analysis = analyze_quorum_sets(&sets);
                [analysis.splitting_set_of_any_nodes, analysis.blocking_set].map(|set| SetSize::from(&set))
            });
            assert_eq!(actual, expected, "weak_count={weak_count}");
        }
    }
}
