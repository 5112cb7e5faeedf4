//! Fast quorums whose margin is less than the backbone tolerates: what they keep, and what they give up.

use cowbridge_fba::{Federation, NodeIndex, QuorumSet};

use crate::model::{
    CONVERGENCE, EARLY_FINALITY, FINALITY, Head, Node, REPLACEMENT, Rule, SWITCH_THEN_FINALITY, Statement,
    check_safety_exhaustively, find_counterexample,
};
use crate::one_exchange::create_backbone_system;
use crate::two_exchanges::get_forked_heads;

const ZERO_MARGIN_RULE: Rule = Rule::OneExchange { fast_margin: 0 };

#[test]
fn byzantine_node_beyond_the_margin_breaks_no_safety_invariant() {
    let system = create_backbone_system(ZERO_MARGIN_RULE, get_forked_heads()).with_office(QuorumSet::new_flat(3, 0..4));
    check_safety_exhaustively(system, &[FINALITY, EARLY_FINALITY, SWITCH_THEN_FINALITY]);
}

#[test]
fn byzantine_node_beyond_the_margin_breaks_convergence_with_or_without_a_fork() {
    for heads in ["a b", "a"] {
        find_counterexample(create_backbone_system(ZERO_MARGIN_RULE, heads), CONVERGENCE);
    }
}

#[test]
fn checker_rejects_an_office_whose_quorums_need_not_overlap_the_voters() {
    let system = create_backbone_system(ZERO_MARGIN_RULE, "a").with_office(QuorumSet::new_flat(2, 0..4));
    find_counterexample(system, REPLACEMENT);
}

/// Runs the default plan, 30 of 47 with a margin of 9. Just enough honest members for a fast quorum vote for `a`, and
/// the others for `b`. The Byzantine nodes show their votes for `a` to node 0 alone. Returns the honest members' final
/// heads.
fn run_default_backbone(byzantine_node_count: usize) -> Vec<Head> {
    let (backbone_set, fast_margin, fast_threshold) = (QuorumSet::new_flat(30, 0..47), 9, 39);
    let [a, b] = Head::parse_list("a b")[..] else { unreachable!("the list has two heads") };
    let mut nodes = vec![Node::new(); 47 - byzantine_node_count];
    for (index, node) in nodes.iter_mut().enumerate() {
        node.receive_entries(if index + byzantine_node_count < fast_threshold { a } else { b });
    }
    let deliver_statements = |nodes: &mut [Node], index: usize, byzantine_node_statement: Statement| {
        let mut federation = Federation::new(Some(index as NodeIndex), backbone_set.clone());
        federation.enable_one_exchange(fast_margin);
        (0..47).for_each(|member| _ = federation.declare_quorum_set(member, &backbone_set));
        let mut view = Vec::from_iter(nodes.iter().map(Node::get_statement));
        view.resize(47, byzantine_node_statement);
        nodes[index].receive_statements(Rule::OneExchange { fast_margin }, index as NodeIndex, &federation, &view);
    };
    deliver_statements(&mut nodes, 0, Statement { voted: a, ..Statement::EMPTY });
    assert_eq!(nodes[0].get_final_head(), a);
    loop {
        let previous_nodes = nodes.clone();
        (0..nodes.len()).for_each(|index| deliver_statements(&mut nodes, index, Statement::EMPTY));
        if nodes == previous_nodes {
            return nodes.iter().map(Node::get_final_head).collect();
        }
    }
}

#[test]
fn default_backbone_converges_with_nine_byzantine_nodes() {
    let final_heads = run_default_backbone(9);
    assert_eq!(final_heads, vec![final_heads[0]; 38]);
}

#[test]
fn default_backbone_leaves_an_entry_final_at_one_member_with_ten_to_twelve_byzantine_nodes() {
    for byzantine_node_count in 10..=12 {
        assert_eq!(run_default_backbone(byzantine_node_count)[1..], vec![Head::EMPTY; 46 - byzantine_node_count]);
    }
}

#[test]
fn margin_raises_each_level_by_at_most_what_it_tolerates() {
    let build_set = |outer_threshold, inner_threshold| QuorumSet {
        inner_sets: vec![QuorumSet::new_flat(inner_threshold, 9..13)],
        ..QuorumSet::new_flat(outer_threshold, 0..9)
    };
    for (fast_margin, expected) in [(1, build_set(8, 4)), (2, build_set(9, 4)), (4, build_set(10, 4))] {
        assert_eq!(build_set(7, 3).derive_fast_set(fast_margin), Ok(expected), "fast_margin={fast_margin}");
    }
}
