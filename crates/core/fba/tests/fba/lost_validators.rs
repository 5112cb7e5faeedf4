//! A plan is closed because its validators are destroyed, at any step of their voting. No log can switch plans.

use cowbridge_fba::{NodeIndex, VotePhase};
use itertools::iproduct;

use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{AGREEMENT, CONVERGENCE, Cooperative, Defect, PlanSpec, REPLACEMENT, Records, Rule};
use crate::regions::{BYZANTINE, create_plan, create_plan_change};

/// The old set is 3 of nodes 0 to 2 and the Byzantine one, and loses nodes 0 and 1. Node 3 is the new validator. The
/// closure arrives at each node at any time.
fn create_loss(heads: &str, has_echo_rule: bool) -> Cooperative {
    let mut cooperative = create_plan_change(heads, "bbb");
    let old_plan = create_plan(3, NodeIndex::range(0..3).chain([BYZANTINE]));
    cooperative.logs[0].plans = vec![PlanSpec { has_echo_rule, ..old_plan }, create_plan(1, [NodeIndex(3)])];
    Cooperative {
        honest_count: 4,
        lost_nodes: vec![0, 1],
        records: vec![Records::NONE, Records::CLOSURE],
        ..cooperative
    }
}

#[test]
fn last_decision_of_lost_validators_becomes_final_at_every_survivor() {
    for has_echo_rule in [false, true] {
        let cooperative = create_loss("a b", has_echo_rule);
        assert!(cooperative.can_violate(Defect::UnrelayedDecision, CONVERGENCE));
        assert!(!has_echo_rule || cooperative.can_violate(Defect::UnratifiedFastQuorum, CONVERGENCE));
        cooperative.check_exhaustively(|_, state| {
            let has_only_echoed = |node: usize| {
                VotePhase::DERIVED.iter().all(|&phase| state.logs[0][node].get_claim(phase) == Head::EMPTY)
            };
            state.is_final_at(0, 2, 1) && state.is_final_at(0, 3, 1) && has_only_echoed(0) && has_only_echoed(1)
        });
    }
}

#[test]
fn ratified_fast_quorum_spends_no_replaced_credit() {
    let mut cooperative = Cooperative { has_replacements: true, ..create_loss("a", true) };
    cooperative.logs[0].may_stop = true;
    if !is_large_run() {
        (cooperative.honest_count, cooperative.logs[0].plans[1]) = (3, create_plan(1, [NodeIndex(2)]));
    }
    cooperative.check_exhaustively(|_, state| state.seal.is_some() && state.is_final_at(0, 2, 1));
}

/// In 4 of 5, a majority is 3 and a fast quorum is 4.
#[test]
fn ratifying_on_one_echo_fewer_splits_the_log() {
    let mut cooperative = create_loss("a b", true);
    cooperative.logs[0].plans[0].set = create_plan(4, NodeIndex::range(0..4).chain([BYZANTINE])).set;
    let defect = Defect::LoweredThreshold(&[Rule::Back(VotePhase::Ratified)], VotePhase::Echoed);
    assert!(cooperative.can_violate(defect, AGREEMENT));
}

#[test]
fn ratification_counts_the_echo_of_a_weak_validator_but_not_its_accept() {
    let mut cooperative = Cooperative { lost_nodes: Vec::new(), ..create_loss("a b", true) };
    let weak_node = NodeIndex(4);
    cooperative.logs[0].plans[0].set = create_plan(4, NodeIndex::range(0..3).chain([weak_node, BYZANTINE])).set;
    cooperative.weak_nodes = vec![(weak_node, Head::parse_list("a")[0])];
    assert!(!cooperative.can_violate(None, AGREEMENT));
    assert!(!cooperative.can_violate(None, REPLACEMENT));
}

/// The old set is 6 of 9 with two Byzantine members, and loses four honest ones.
#[test]
fn random_losses_with_forks_and_stops_keep_every_invariant() {
    for (heads, has_echo_rule) in iproduct!(["a aa aaa", "a b aa ab ba"], [false, true]) {
        let mut cooperative = create_loss(heads, has_echo_rule);
        cooperative.byzantine_nodes.push(NodeIndex(BYZANTINE.0 - 1));
        let validators = |honest| NodeIndex::range(honest).chain(cooperative.byzantine_nodes.clone());
        let (old_set, new_set) = (create_plan(6, validators(0..7)).set, create_plan(5, validators(4..9)).set);
        (cooperative.logs[0].plans[0].set, cooperative.logs[0].plans[1].set) = (old_set, new_set);
        cooperative.logs[0].may_stop = heads.contains('b');
        let cooperative =
            Cooperative { honest_count: 9, lost_nodes: (0..4).collect(), has_replacements: true, ..cooperative };
        let states = cooperative.run_randomly(if is_large_run() { 20_000 } else { 150 }).unwrap();
        assert!(states.iter().any(|state| state.logs[0][8].final_head != Head::EMPTY), "heads={heads}");
    }
}
