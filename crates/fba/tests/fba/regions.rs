//! Validators per log, transfers between regions, and changes of plan.

use cowbridge_fba::QuorumSet;

use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{AGREEMENT, Cooperative, Defect, LogSpec, Position, REPLACEMENT, Records, SINGLE_CREDIT};

/// The Byzantine node.
const BYZANTINE: u32 = 9;

fn is_final_everywhere(positions: &[Position], length: u32) -> bool {
    positions.iter().all(|position| position.get_final_head().get_length() == length)
}

/// The plan replaces node 0 by node 3, so an old and a new quorum can share only the Byzantine node.
fn create_plan_change(heads: &str, switch_heads: &str) -> Cooperative {
    let log = LogSpec {
        heads: Head::parse_list(heads),
        founding_set: QuorumSet::new_flat(3, [0, 1, 2, BYZANTINE]),
        new_set: Some(QuorumSet::new_flat(3, [1, 2, 3, BYZANTINE])),
        switch_heads: Head::parse_list(switch_heads),
        citations: Vec::new(),
    };
    let records = vec![Records::None, Records::Plan];
    Cooperative {
        honest_count: 4,
        byzantine_nodes: vec![BYZANTINE],
        logs: vec![log],
        records,
        ..Cooperative::default()
    }
}

/// The entry `aa` of log 1 takes in the transfer `a` of log 0.
fn create_two_regions(source_heads: &str, source_set: QuorumSet) -> Cooperative {
    let source = LogSpec { heads: Head::parse_list(source_heads), founding_set: source_set, ..LogSpec::default() };
    let heads = Head::parse_list("a aa");
    let citations = vec![(heads[1], source.heads[0])];
    let destination = LogSpec { heads, founding_set: QuorumSet::new_flat(1, [2]), citations, ..LogSpec::default() };
    let (logs, records) = (vec![source, destination], vec![Records::None]);
    Cooperative { honest_count: 3, byzantine_nodes: vec![BYZANTINE], logs, records, ..Cooperative::default() }
}

#[test]
fn plan_changes_safely_during_a_fork_at_the_switch_entry() {
    create_plan_change("a b aa", "a").check_exhaustively(|_, state| is_final_everywhere(&state[0], 2));
}

#[test]
fn plan_changes_safely_during_a_fork_after_the_switch_entry() {
    let heads = if is_large_run() { "a b aa ab ba" } else { "a aa ab" };
    create_plan_change(heads, "a ba").check_exhaustively(|_, state| is_final_everywhere(&state[0], 2));
}

#[test]
fn checker_rejects_each_omitted_rule_of_a_plan_change() {
    for (defect, heads, invariant) in [
        (Defect::UnboundedTerm, "a aa ab", AGREEMENT),
        (Defect::EarlyVote, "a b aa", AGREEMENT),
        (Defect::IgnoredHandover, "a aa", REPLACEMENT),
    ] {
        let cooperative = Cooperative { defect: Some(defect), ..create_plan_change(heads, "a") };
        assert!(cooperative.can_violate(invariant), "heads={heads}: {invariant}");
    }
}

#[test]
fn owners_add_requirements_or_pin_their_set() {
    let cooperative =
        Cooperative { pinned_node: Some(0), requirement: Some((3, 2)), ..create_plan_change("a aa ab", "a") };
    cooperative.check_exhaustively(|_, state| {
        is_final_everywhere(&state[0][..1], 1) && is_final_everywhere(&state[0][1..], 2)
    });
}

#[test]
fn late_node_finalizes_the_whole_log_after_the_first_validators_are_gone() {
    for switch_heads in ["a", "b"] {
        let mut cooperative = create_plan_change("a b aa", switch_heads);
        cooperative.logs[0].founding_set = QuorumSet::new_flat(3, [6, 7, 8, BYZANTINE]);
        cooperative.logs[0].new_set = Some(QuorumSet::new_flat(3, [0, 1, 2, BYZANTINE]));
        cooperative.initial_head = Head::parse_list("aa").pop();
        cooperative.records.push(Records::PlanAndClosure);
        cooperative.check_exhaustively(|_, state| is_final_everywhere(&state[0], 2));
    }
}

/// The origin waits until a splitting set of the old validators is Byzantine, and then switches on both branches.
#[test]
fn closed_plan_cannot_split_a_log_that_stayed_under_it() {
    let mut cooperative = create_plan_change("a b", "a b");
    cooperative.logs[0].founding_set = QuorumSet::new_flat(3, [0, 1, 8, BYZANTINE]);
    (cooperative.byzantine_nodes, cooperative.records) = (vec![8, BYZANTINE], vec![Records::PlanAndClosure]);
    assert!(!cooperative.clone().can_violate(AGREEMENT));
    assert!(Cooperative { defect: Some(Defect::ClosureOnlyLimitsVotes), ..cooperative }.can_violate(AGREEMENT));
}

#[test]
fn log_leaves_a_closed_plan() {
    let cooperative = Cooperative { records: vec![Records::PlanAndClosure], ..create_plan_change("a b aa", "a b") };
    cooperative.check_exhaustively(|_, state| is_final_everywhere(&state[0], 2));
}

/// Convergence is not promised for a fork that the old validators decide while the closure spreads.
#[test]
fn closure_may_arrive_at_any_time() {
    let records = vec![Records::None, Records::Plan, Records::PlanAndClosure];
    let forked = Cooperative { records: records.clone(), ..create_plan_change("a b", "a b") };
    assert!(!forked.clone().can_violate(AGREEMENT) && !forked.can_violate(REPLACEMENT));
    Cooperative { records, ..create_plan_change("a aa aaa", "aa") }
        .check_exhaustively(|_, state| is_final_everywhere(&state[0], 3));
}

#[test]
fn transfer_between_regions_is_credited_only_on_the_final_branch() {
    let cooperative = create_two_regions("a b", QuorumSet::new_flat(3, [0, 1, 2, BYZANTINE]));
    cooperative.clone().check_exhaustively(|_, state| is_final_everywhere(&state[1], 2));
    assert!(Cooperative { defect: Some(Defect::UnfinalCitation), ..cooperative }.can_violate(SINGLE_CREDIT));
}

#[test]
fn blocked_region_stalls_only_entries_that_cite_it() {
    create_two_regions("a", QuorumSet::new_flat(3, [0, 6, 7, 8]))
        .check_exhaustively(|_, state| is_final_everywhere(&state[0], 0) && is_final_everywhere(&state[1], 1));
}
