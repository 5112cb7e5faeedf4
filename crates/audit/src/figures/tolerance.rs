//! What the quorum sets tolerate, against what the scenario does to them.

use std::collections::BTreeSet;

use cowbridge_fba::QuorumSet;
use cowbridge_slices::{
    FastPath, FastTolerance, SmallestSet, TrafficHistory, analyze_quorum_sets, assess_faults, compute_tolerance,
};
use serde::Serialize;

use crate::run::Run;

#[derive(Clone, Debug, Serialize)]
pub struct Tolerance {
    /// Liars that can make any two honest chargers finalize conflicting entries.
    pub smallest_splitting_set: SetSize,
    /// Chargers whose silence leaves no quorum.
    pub smallest_blocking_set: SetSize,
    /// Chargers that another charger's quorum set names.
    pub backbone_size: usize,
    pub tampered_backbone_count: usize,
    pub destroyed_backbone_count: usize,
    /// Whether this scenario's tampered chargers are a splitting set; `None` if the solver's budget ran out.
    pub faults_can_split: Option<bool>,
    /// Surviving honest chargers that have no quorum of surviving honest chargers.
    pub blocked_charger_count: usize,
    /// `None` for a run without fast quorums, or whose quorum sets allow no guarantee for them.
    pub fast_path: Option<FastPathTolerance>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct FastPathTolerance {
    pub fast_margin: u32,
    pub liars: FastTolerance,
    pub valleys: FastTolerance,
    /// Whether the margin covers this scenario's tampered and destroyed backbone members.
    pub covers_faults: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct SetSize {
    /// `None` if no such set exists.
    pub size: Option<usize>,
    /// The solver's budget ran out before it proved `size` exact.
    pub is_lower_bound: bool,
}

impl From<SmallestSet> for SetSize {
    fn from(set: SmallestSet) -> Self {
        Self { size: set.get_min_size(), is_lower_bound: matches!(set, SmallestSet::Bounded { .. }) }
    }
}

pub fn measure_tolerance(run: &Run, quorum_sets: &[QuorumSet]) -> Tolerance {
    let backbone: BTreeSet<u32> = (quorum_sets.iter().zip(0..))
        .flat_map(|(set, owner)| set.collect_nodes().into_iter().filter(move |&node| node != owner))
        .collect();
    let count_in_backbone = |chargers: &[u32]| chargers.iter().filter(|charger| backbone.contains(charger)).count();
    let (tampered, destroyed): (Vec<u32>, Vec<u32>) = (0..quorum_sets.len() as u32)
        .filter(|&charger| !run.is_survivor[charger as usize])
        .partition(|&charger| run.is_tampered[charger as usize]);
    let (analysis, impact) =
        rayon::join(|| analyze_quorum_sets(quorum_sets), || assess_faults(quorum_sets, &tampered, &destroyed));
    let faulty_count = count_in_backbone(&tampered) + count_in_backbone(&destroyed);
    Tolerance {
        smallest_splitting_set: analysis.splitting_set_of_any_nodes.into(),
        smallest_blocking_set: analysis.blocking_set.into(),
        backbone_size: backbone.len(),
        tampered_backbone_count: count_in_backbone(&tampered),
        destroyed_backbone_count: count_in_backbone(&destroyed),
        faults_can_split: impact.can_split,
        blocked_charger_count: impact.blocked_chargers.len(),
        fast_path: measure_fast_path(run, quorum_sets, faulty_count),
    }
}

fn measure_fast_path(run: &Run, quorum_sets: &[QuorumSet], faulty_count: usize) -> Option<FastPathTolerance> {
    let fast_margin = run.record.fast_margin?;
    let fast_path = FastPath::new(quorum_sets, fast_margin).ok()?;
    let derive_tolerance =
        |domains: &[u32]| Some(fast_path.derive_tolerance(compute_tolerance(quorum_sets, domains)?, domains));
    Some(FastPathTolerance {
        fast_margin,
        liars: derive_tolerance(&Vec::from_iter(0..quorum_sets.len() as u32))?,
        valleys: derive_tolerance(&TrafficHistory::new(&run.scenario.chargers, &[]).valleys)?,
        covers_faults: fast_path.covers_members(faulty_count),
    })
}
