//! Checks an edited quorum set against the one that the charger last ran with, which the secure directory records.
//!
//! The charger does not know the other chargers' plans, so it assumes that each of them uses either set.

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_node::NodeError;
use cowbridge_protocol::Statement;
use cowbridge_slices::find_change_splitting_set;
use cowbridge_storage::{Disk, load_value, save_value};

const FILE: &str = "quorum-set";
const VERSION: u16 = 1;

pub(crate) fn load_quorum_set(secure_disk: &dyn Disk) -> Result<Option<QuorumSet>, NodeError> {
    Ok(load_value(secure_disk, FILE, VERSION)?)
}

/// Records the quorum set against which the next change is checked.
pub fn record_quorum_set(secure_disk: &mut dyn Disk, quorum_set: &QuorumSet) -> Result<(), NodeError> {
    Statement::check_quorum_set(quorum_set).map_err(NodeError::QuorumSet)?;
    Ok(save_value(secure_disk, FILE, VERSION, quorum_set)?)
}

/// Returns how many liars cannot split chargers of which some use `old_set` and others `new_set`. Returns `None` unless
/// their quorums are proven to intersect.
pub(crate) fn count_tolerated_liars(old_set: &QuorumSet, new_set: &QuorumSet) -> Option<usize> {
    // Chargers that neither set names are interchangeable, so two of them stand for all.
    let named_nodes = Vec::from_iter(&old_set.collect_nodes() | &new_set.collect_nodes());
    let node_count = named_nodes.len() + 2;
    let [old_sets, new_sets] = [old_set, new_set].map(|set| vec![renumber_nodes(set, &named_nodes); node_count]);
    find_change_splitting_set(&old_sets, &new_sets).get_min_size().unwrap_or(node_count).checked_sub(1)
}

/// Replaces each validator by its index in the sorted `nodes`.
fn renumber_nodes(set: &QuorumSet, nodes: &[NodeIndex]) -> QuorumSet {
    let find_index = |validator: &NodeIndex| nodes.partition_point(|node| node < validator) as NodeIndex;
    QuorumSet {
        threshold: set.threshold,
        validators: set.validators.iter().map(find_index).collect(),
        inner_sets: set.inner_sets.iter().map(|inner| renumber_nodes(inner, nodes)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_overlap_of_old_and_new_quorums() {
        let old_set = QuorumSet::new_flat(3, [10, 20, 30, 40]);
        for (new_set, expected) in [
            (QuorumSet::new_flat(4, [10, 20, 30, 40, 50]), Some(1)),
            (QuorumSet::new_flat(3, [10, 20, 30, 50]), Some(0)),
            (QuorumSet::new_flat(2, [10, 20, 30, 40]), None),
            (QuorumSet::new_flat(2, [50, 60]), None),
        ] {
            assert_eq!(count_tolerated_liars(&old_set, &new_set), expected, "{new_set:?}");
        }
    }
}
