//! What the quorum sets tolerate, against what the scenario does to them.

use std::collections::BTreeSet;

use cowbridge_fba::QuorumSet;
use serde::Serialize;

use crate::run::Run;

#[derive(Clone, Debug, Serialize)]
pub struct Tolerance {
    /// Chargers that another charger's quorum set names.
    pub backbone_size: usize,
    pub tampered_backbone_count: usize,
    pub destroyed_backbone_count: usize,
    /// Surviving honest chargers that have no quorum of surviving honest chargers.
    pub blocked_charger_count: usize,
}

pub fn measure_tolerance(run: &Run, quorum_sets: &[QuorumSet]) -> Tolerance {
    let backbone: BTreeSet<u32> = (quorum_sets.iter().zip(0..))
        .flat_map(|(set, owner)| set.collect_nodes().into_iter().filter(move |&node| node != owner))
        .collect();
    let tampered_backbone_count = backbone.iter().filter(|&&charger| run.is_tampered[charger as usize]).count();
    let faulty_count = backbone.iter().filter(|&&charger| !run.is_survivor[charger as usize]).count();
    Tolerance {
        backbone_size: backbone.len(),
        tampered_backbone_count,
        destroyed_backbone_count: faulty_count - tampered_backbone_count,
        blocked_charger_count: count_blocked_chargers(run, quorum_sets),
    }
}

/// Shrinks the surviving honest chargers to the greatest quorum among them, and counts those removed.
fn count_blocked_chargers(run: &Run, quorum_sets: &[QuorumSet]) -> usize {
    let mut members = run.survivors.clone();
    loop {
        let previous = members.clone();
        members.retain(|&charger| {
            quorum_sets[charger as usize].is_satisfied_by(&|node| previous.binary_search(&node).is_ok())
        });
        if members.len() == previous.len() {
            return run.survivors.len() - members.len();
        }
    }
}

impl Tolerance {
    pub(crate) fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.blocked_charger_count > 0 {
            warnings.push(format!(
                "The faults exceed what the quorum sets tolerate: {} honest chargers have no quorum without tampered \
                 or destroyed chargers, so their finality is not guaranteed.",
                self.blocked_charger_count
            ));
        }
        warnings
    }

    pub(crate) fn list_rows(&self) -> Vec<(&'static str, String)> {
        vec![
            ("Backbone chargers", self.backbone_size.to_string()),
            ("Tampered with, in the backbone", self.tampered_backbone_count.to_string()),
            ("Destroyed, in the backbone", self.destroyed_backbone_count.to_string()),
            ("Honest chargers left without an honest quorum", self.blocked_charger_count.to_string()),
        ]
    }
}
