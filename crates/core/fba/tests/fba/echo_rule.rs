//! Votes on a majority's echoes.

use cowbridge_fba::{EchoRule, NodeIndex, QuorumSet, VotePhase};

use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{AGREEMENT, CONVERGENCE, Cooperative, Defect, PlanSpec, REPLACEMENT, Rule};
use crate::regions::{BYZANTINE, create_plan, create_plan_change};

fn create_echo_plan(threshold: u32, honest_nodes: impl IntoIterator<Item = NodeIndex>) -> PlanSpec {
    PlanSpec { has_echo_rule: true, ..create_plan(threshold, honest_nodes.into_iter().chain([BYZANTINE])) }
}

/// Four honest validators and a Byzantine one. A majority is 3, and both a quorum and a fast quorum are 4.
fn create_five_validators(heads: &str) -> Cooperative {
    let mut cooperative = create_plan_change(heads, "bbb");
    cooperative.logs[0].plans = vec![create_echo_plan(4, NodeIndex::range(0..4))];
    cooperative.records.truncate(1);
    cooperative
}

#[test]
fn thresholds_follow_from_the_size_and_the_tolerance() {
    let rule = EchoRule::new(QuorumSet::new_flat(43, NodeIndex::range(0..69)), 16).unwrap();
    assert_eq!([rule.get_vote_threshold(), rule.get_fast_threshold(), rule.get_stop_threshold()], [35, 51, 51]);
    for (threshold, member_count) in [(42, 69), (54, 69), (40, 63)] {
        let error = EchoRule::new(QuorumSet::new_flat(threshold, NodeIndex::range(0..member_count)), 16).unwrap_err();
        let error = error.to_string();
        assert!([threshold, member_count, 16].iter().all(|value| error.contains(&value.to_string())), "{error}");
    }
}

#[test]
fn forked_log_keeps_every_invariant() {
    let heads = if is_large_run() { "a b aa" } else { "a b" };
    create_five_validators(heads).check_exhaustively(|_, state| {
        state.is_final_everywhere(0, 1)
            && state.logs[0].iter().any(|position| position.released_claims[VotePhase::Voted as usize] != Head::EMPTY)
    });
}

#[test]
fn stopped_log_keeps_every_invariant() {
    let mut cooperative = Cooperative { has_replacements: true, ..create_five_validators("a") };
    cooperative.logs[0].may_stop = true;
    cooperative.check_exhaustively(|_, state| state.replacement.is_some());
}

#[test]
fn lowering_any_threshold_by_one_violates_an_invariant() {
    const ACCEPT: Rule = Rule::Back(VotePhase::Accepted);
    let thresholds: [(&[_], _, _); _] = [
        (&[Rule::Back(VotePhase::Voted)], VotePhase::Echoed, CONVERGENCE),
        (&[ACCEPT, Rule::Finalize], VotePhase::Echoed, AGREEMENT),
        (&[ACCEPT], VotePhase::Voted, CONVERGENCE),
        (&[ACCEPT], VotePhase::Accepted, CONVERGENCE),
        (&[Rule::Replace], VotePhase::Echoed, REPLACEMENT),
    ];
    let mut cooperative = Cooperative { has_replacements: true, ..create_five_validators("a b") };
    for (rules, phase, invariant) in thresholds {
        cooperative.logs[0].may_stop = invariant == REPLACEMENT;
        assert!(cooperative.can_violate(Defect::LoweredThreshold(rules, phase), invariant), "{rules:?}, {phase:?}");
    }
    // Three of five accepts still contain an honest blocking set, so only the smallest set has no slack here.
    cooperative.logs[0].plans = vec![create_echo_plan(3, NodeIndex::range(0..3))];
    assert!(cooperative.can_violate(Defect::LoweredThreshold(&[Rule::Finalize], VotePhase::Accepted), CONVERGENCE));
}

#[test]
fn accept_after_a_conflicting_echo_is_no_echo() {
    let cooperative = Cooperative { honest_count: 5, ..create_five_validators("a b") };
    assert!(cooperative.can_violate(Defect::AcceptRaisesEcho, CONVERGENCE));
}

#[test]
fn vote_on_a_losing_branch_is_released_for_the_next_plan() {
    let mut cooperative = Cooperative { honest_count: 5, ..create_plan_change("a b aa", "a") };
    cooperative.logs[0].plans =
        vec![create_echo_plan(4, NodeIndex::range(0..4)), create_echo_plan(3, [0, 1, 4].map(NodeIndex))];
    assert!(cooperative.can_violate(Defect::UnreleasedVote, CONVERGENCE));
    assert!(cooperative.run_randomly(2_000).unwrap().iter().any(|state| state.is_final_everywhere(0, 2)));
}

#[test]
fn validators_with_weaker_sets_count_as_silent() {
    let mut cooperative = Cooperative { honest_count: 3, ..create_five_validators("a b") };
    cooperative.weak_nodes = vec![(NodeIndex(3), Head::parse_list("a")[0])];
    assert!(cooperative.can_violate(Defect::CountedWeakSet, AGREEMENT));
    assert!(!cooperative.can_violate(None, AGREEMENT));
}

#[test]
fn byzantine_node_that_an_owner_requires_cannot_make_it_accept() {
    let cooperative = Cooperative { requirement: Some((0, BYZANTINE)), ..create_five_validators("a b") };
    assert!(!cooperative.can_violate(None, AGREEMENT));
}

#[test]
fn nine_validators_tolerate_two_byzantine_ones() {
    let mut cooperative = create_plan_change("a b aa ab aaa aab", "a");
    let validators = |first| (first..first + 7).chain([BYZANTINE.0 - 1]);
    cooperative.logs[0].plans = vec![
        create_plan(6, validators(0).map(NodeIndex).chain([BYZANTINE])),
        create_echo_plan(6, validators(1).map(NodeIndex)),
    ];
    cooperative.byzantine_nodes.push(NodeIndex(BYZANTINE.0 - 1));
    let cooperative = Cooperative { honest_count: 8, unreliable_node: Some(2), ..cooperative };
    let states = cooperative.run_randomly(if is_large_run() { 50_000 } else { 300 }).unwrap();
    assert!(states.iter().any(|state| state.is_final_everywhere(0, 3)));
}
