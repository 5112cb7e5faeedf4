//! Closed plans, together with forks, stops, transfers, replacement grants and lost data directories.

use cowbridge_fba::NodeIndex;
use itertools::iproduct;

use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{AGREEMENT, CONVERGENCE, Cooperative, Defect, PROGRESS, REPLACEMENT, Records};
use crate::regions::{BYZANTINE, create_plan, create_plan_change};

const COMPROMISED: NodeIndex = NodeIndex(18);

/// The closure arrives at each node at any time.
fn create_closure(heads: &str, switch_heads: &str) -> Cooperative {
    Cooperative { records: vec![Records::PLAN, Records::CLOSURE], ..create_plan_change(heads, switch_heads) }
}

/// The only founding validator is compromised once every node knows of the closure.
fn create_compromise(heads: &str, switch_heads: &str) -> Cooperative {
    let mut cooperative = create_closure(heads, switch_heads);
    cooperative.logs[0].plans =
        vec![create_plan(1, [COMPROMISED]), create_plan(3, [NodeIndex(0), NodeIndex(1), NodeIndex(2), BYZANTINE])];
    Cooperative { honest_count: 3, compromised_nodes: vec![COMPROMISED], ..cooperative }
}

#[test]
fn log_leaves_a_plan_whenever_it_closes() {
    let cooperative = create_closure("a aa", "a");
    assert!(cooperative.can_violate(Defect::EarlyOmission, PROGRESS));
    cooperative.check_exhaustively(|_, state| state.is_final_everywhere(0, 2));
}

#[test]
fn fork_converges_while_the_closure_spreads() {
    create_closure("a b", "a b").check_exhaustively(|_, state| state.is_final_everywhere(0, 1));
}

#[test]
fn stopped_log_converges_while_the_closure_spreads() {
    let mut cooperative = create_closure(if is_large_run() { "a b" } else { "a" }, "b");
    cooperative.logs[0].may_stop = true;
    assert!(cooperative.can_violate(Defect::StopEndsRatification, CONVERGENCE));
    Cooperative { has_replacements: true, ..cooperative }
        .check_exhaustively(|_, state| state.seal.is_some() && state.is_final_everywhere(0, 1));
}

#[test]
fn logs_that_cite_each_other_leave_a_closed_plan() {
    let mut cooperative = Cooperative { honest_count: 2, ..create_closure("a aa aaa", "aaa") };
    let (log, [transfer, citation]) = (&mut cooperative.logs[0], ["a", "aa"].map(|text| Head::parse_list(text)[0]));
    (log.plans, log.citations) =
        (vec![create_plan(1, [NodeIndex(0)]), create_plan(1, [NodeIndex(1)])], vec![(citation, 1, transfer)]);
    cooperative.logs.push(cooperative.logs[0].clone());
    cooperative.logs[1].citations[0].1 = 0;
    assert!(cooperative.can_violate(Defect::EchoNeedsSwitch, PROGRESS));
    cooperative.check_exhaustively(|_, state| state.is_final_everywhere(0, 3) && state.is_final_everywhere(1, 3));
}

#[test]
fn compromised_plan_cannot_split_a_log_that_stayed_under_it() {
    let cooperative = Cooperative { unreliable_node: Some(0), ..create_compromise("a b", "a b") };
    assert!(cooperative.can_violate(Defect::UnguardedClosure, AGREEMENT));
    cooperative.check_exhaustively(|_, state| state.is_final_everywhere(0, 1));
}

#[test]
fn compromised_plan_cannot_split_a_log_while_a_second_closure_spreads() {
    let mut cooperative = create_compromise("a b", "aa");
    cooperative.logs[0].plans =
        vec![create_plan(1, [COMPROMISED]), create_plan(1, [NodeIndex(0)]), create_plan(1, [NodeIndex(1)])];
    cooperative.records.push(Records::SECOND_CLOSURE);
    assert!(cooperative.can_violate(Defect::SingleRatifier, AGREEMENT));
    assert!(!cooperative.can_violate(None, AGREEMENT));
}

/// The founding plan is sound until the closure, so the office can replace credit before it too.
#[test]
fn compromised_plan_cannot_spend_replaced_credit() {
    let mut cooperative = Cooperative { has_replacements: true, ..create_compromise("a", "b") };
    cooperative.logs[0].plans[0] = create_plan(2, [NodeIndex(0), NodeIndex(1), COMPROMISED]);
    cooperative.logs[0].may_stop = true;
    for defect in [Defect::IgnoredSeal, Defect::UnacknowledgedSeal] {
        assert!(cooperative.can_violate(defect, REPLACEMENT), "{defect:?}");
    }
    cooperative
        .check_exhaustively(|_, state| state.replacement.is_some_and(|(_, first_open_plan)| first_open_plan > 0));
}

#[test]
fn fast_quorum_converges_after_a_lost_data_directory() {
    for has_echo_rule in [false, true] {
        let mut cooperative = create_plan_change("a b", "aa");
        (cooperative.unreliable_node, cooperative.logs[0].plans[0].has_echo_rule) = (Some(0), has_echo_rule);
        cooperative.records.truncate(1);
        assert!(cooperative.can_violate(Defect::UnrecoveredClaim, CONVERGENCE));
        cooperative.check_exhaustively(|_, state| state.is_final_everywhere(0, 1));
    }
}

/// Log 0 forks and stops, and its credit is replaced. Log 1 is honest, and each cites a transfer of the other. The last
/// `echo_plan_count` of the three plans have an echo rule.
pub fn create_all_events(source_heads: &str, echo_plan_count: usize) -> Cooperative {
    let mut cooperative = create_closure(source_heads, "aa b");
    cooperative.records = vec![Records::NONE, Records::PLAN, Records::CLOSURE, Records::SECOND_CLOSURE];
    let source = &mut cooperative.logs[0];
    source.plans = (0..3).map(|first| create_plan(4, NodeIndex::range(first..first + 4).chain([BYZANTINE]))).collect();
    source.plans.iter_mut().rev().take(echo_plan_count).for_each(|plan| plan.has_echo_rule = true);
    let (mut destination, heads) = (source.clone(), Head::parse_list("a aa aaa"));
    (source.may_stop, source.citations) = (true, vec![(heads[1], 1, heads[0])]);
    (destination.citations, destination.switches) = (vec![(heads[1], 0, heads[0])], vec![(heads[0], 1), (heads[1], 2)]);
    destination.heads = heads;
    cooperative.logs.push(destination);
    Cooperative {
        honest_count: 6,
        requirement: Some((5, NodeIndex(0))),
        unreliable_node: Some(2),
        has_replacements: true,
        ..cooperative
    }
}

#[test]
fn all_events_together_keep_every_invariant() {
    let seed_count = if is_large_run() { 20_000 } else { 60 };
    let all_start_plans = [vec![], vec![0, 1, 2]];
    for (echo_plan_count, source_heads, start_plans) in
        iproduct!(0..=3, ["a aa aaa", "a b aa ab ba aaa"], all_start_plans)
    {
        let cooperative = Cooperative { start_plans, ..create_all_events(source_heads, echo_plan_count) };
        let states = cooperative.run_randomly(seed_count).unwrap();
        assert!(states.iter().any(|state| state.is_final_everywhere(1, 3)), "source_heads={source_heads}");
        assert!(states.iter().any(|state| state.replacement.is_some()), "source_heads={source_heads}");
    }
}

#[test]
fn log_with_an_entry_before_its_switch_leaves_a_plan_whenever_it_closes() {
    create_closure("a aa aaa", "aa").check_exhaustively(|_, state| state.is_final_everywhere(0, 3));
}

#[test]
fn forked_log_continues_after_leaving_a_closed_plan() {
    Cooperative { records: vec![Records::CLOSURE], ..create_closure("a b aa", "a b") }
        .check_exhaustively(|_, state| state.is_final_everywhere(0, 2));
}

/// Node 1 validates under both plans.
#[test]
fn splitting_set_of_a_closed_plan_cannot_split_a_log() {
    let mut cooperative = create_closure("a b", "a b");
    cooperative.logs[0].plans[0] = create_plan(3, [NodeIndex(0), NodeIndex(1), COMPROMISED, BYZANTINE]);
    (cooperative.compromised_nodes, cooperative.records) = (vec![COMPROMISED], vec![Records::CLOSURE]);
    cooperative.check_exhaustively(|_, state| state.is_final_everywhere(0, 1));
}
