//! Fast quorums with more liars than they tolerate, between nodes that are still intertwined.

use cowbridge_fba::{FastPath, NodeIndex, QuorumSet};

use crate::model::regions::{self, CONVERGENCE, Cooperative, Defect, PlanSpec, STRICT_AGREEMENT};
use crate::model::{AGREEMENT, Rule, System, can_violate};
use crate::regions::{BYZANTINE, create_plan, create_plan_change};

/// A log that forks, under one plan with an echo rule, at nodes with the default configuration.
fn create_fork(threshold: u32, validators: &[NodeIndex], honest_count: usize) -> Cooperative {
    let mut cooperative = create_plan_change("a b", "bbb");
    cooperative.logs[0].plans =
        vec![PlanSpec { has_echo_rule: true, ..create_plan(threshold, validators.iter().copied()) }];
    cooperative.records.truncate(1);
    let byzantine_nodes = validators.iter().copied().filter(|node| node.to_index() >= honest_count).collect();
    Cooperative { honest_count, byzantine_nodes, fast_path: Some(FastPath::default()), ..cooperative }
}

/// The Byzantine node 4 splits the set of nodes 0 to 2. Node 3 has a stricter set, and is intertwined with them.
#[test]
fn default_agrees_with_a_stricter_quorum_set_after_a_split() {
    let mut sets = vec![QuorumSet::new_flat(2, [0, 1, 4].map(NodeIndex)); 3];
    sets.push(QuorumSet::new_flat(2, [0, 1].map(NodeIndex)));
    assert!(!can_violate(System::new(Rule::DefaultFastPath, &sets, 1, "a b").without_convictions(), AGREEMENT));
}

/// Two liars block 4 of 5 and do not split it, so all honest nodes are intertwined.
#[test]
fn default_agrees_under_an_echo_rule_that_tolerates_less_than_a_split() {
    let validators = [0, 1, 2, BYZANTINE.0 - 1, BYZANTINE.0].map(NodeIndex);
    let cooperative = create_fork(4, &validators, 4);
    assert!(!cooperative.can_violate(None, regions::AGREEMENT));
    assert!(Cooperative { fast_path: Some(FastPath::Always), ..cooperative }.can_violate(None, regions::AGREEMENT));
}

/// The third validator splits 2 of 3, but node 3 requires the other two, and so is intertwined with every node. The same
/// statements reach node 3 whether that validator lies or not. If it lies, node 3 must refuse the branch for promise 2.
/// If it is honest, node 3 is intact, and must finalize the branch for promise 6.
#[test]
fn stricter_owner_under_an_echo_rule_can_refuse_a_branch_only_by_diverging() {
    let [with_liar, without_liar] = [BYZANTINE, NodeIndex(2)].map(|third_validator| Cooperative {
        strict_node: Some(3),
        ..create_fork(2, &[NodeIndex(0), NodeIndex(1), third_validator], 4)
    });
    assert!(with_liar.can_violate(None, STRICT_AGREEMENT));
    assert!(!with_liar.can_violate(Defect::RefusedBranch, STRICT_AGREEMENT));
    assert!(!without_liar.can_violate(None, CONVERGENCE));
    assert!(without_liar.can_violate(Defect::RefusedBranch, CONVERGENCE));
    assert!(!Cooperative { fast_path: Some(FastPath::Never), ..with_liar }.can_violate(None, STRICT_AGREEMENT));
}
