//! Certificates, together with stricter and weaker owners, changes of plan, closures and lost data directories.

use cowbridge_fba::{EchoRule, FastPath, NodeIndex, QuorumRule, QuorumSet};
use itertools::iproduct;

use crate::closures::create_all_events;
use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{
    AGREEMENT, CERTIFICATION, CERTIFIED_FINALITY, CONSENT, Cooperative, Defect, LogSpec, MONOTONICITY, PROGRESS,
    PlanSpec, Records, State,
};
use crate::regions::{BYZANTINE, create_plan, create_plan_change};

const SECOND_BYZANTINE: NodeIndex = NodeIndex(18);
const COMPROMISED: NodeIndex = NodeIndex(17);

fn create_echo_plan(threshold: u32, validators: impl IntoIterator<Item = NodeIndex>) -> PlanSpec {
    PlanSpec { has_echo_rule: true, ..create_plan(threshold, validators) }
}

/// One log under `plans`, whose entry `a` switches to the second one, if there is one. The last honest node holds only
/// certificates.
fn create_cooperative(heads: &str, plans: Vec<PlanSpec>, validator_count: usize) -> Cooperative {
    let mut cooperative = create_plan_change(heads, "a");
    if plans.len() == 1 {
        cooperative.logs[0].switches.clear();
        cooperative.records.truncate(1);
    }
    cooperative.logs[0].plans = plans;
    Cooperative {
        honest_count: validator_count + 1,
        certifying_node: Some(validator_count),
        has_only_certificates: true,
        ..cooperative
    }
}

/// Two of the four signers are a certificate.
fn create_four_validators(heads: &str) -> Cooperative {
    create_cooperative(heads, vec![create_echo_plan(3, NodeIndex::range(0..3).chain([BYZANTINE]))], 3)
}

/// The only founding validator is Byzantine later on. The switch entry is final at node 0, which is the second plan.
fn create_compromise() -> Cooperative {
    let plans = vec![create_echo_plan(1, [COMPROMISED]), create_echo_plan(1, [NodeIndex(0)])];
    Cooperative {
        compromised_nodes: vec![COMPROMISED],
        initial_head: Head::parse_list("a").pop(),
        ..create_cooperative("a aa", plans, 1)
    }
}

fn has_certified(state: &State, length: u32) -> bool {
    state.certifications[0].head.get_length() == length
}

#[test]
fn threshold_is_a_splitting_and_a_blocking_set() {
    for (threshold, member_count, expected) in [(43, 69, 27), (9, 10, 8), (3, 4, 2), (3, 5, 3), (1, 1, 1)] {
        let rule = EchoRule::new(QuorumSet::new_flat(threshold, NodeIndex::range(0..member_count)), 0).unwrap();
        assert_eq!(rule.get_certificate_threshold(), expected, "threshold={threshold} of {member_count}");
    }
}

#[test]
fn only_a_node_with_fast_quorums_takes_fewer_signers_than_a_quorum() {
    let set = QuorumSet::new_flat(43, NodeIndex::range(0..69));
    for (fast_path, expected_count) in [(FastPath::Always, 27), (FastPath::UnderEchoRule, 27), (FastPath::Never, 43)] {
        let rule = QuorumRule { fast_path, ..QuorumRule::new(set.clone()) };
        let mut federation = rule.build_plan_federation(None, EchoRule::with_full_tolerance(&set).map(Into::into));
        NodeIndex::range(0..69).for_each(|node| _ = federation.declare_quorum_set(node, &set));
        // The signers beyond the set never count.
        let is_certificate = |&count: &u32| federation.is_certificate(|node| !(count..69).contains(&node.0));
        assert_eq!((0..=69).find(is_certificate), Some(expected_count));
    }
}

#[test]
fn certified_head_of_a_forked_log_is_final_everywhere() {
    let cooperative = create_four_validators(if is_large_run() { "a b aa" } else { "a b" });
    assert!(cooperative.can_violate(Defect::CertificateThreshold(1), AGREEMENT));
    assert!(cooperative.can_violate(Defect::SignedAccept, CERTIFIED_FINALITY));
    cooperative.check_exhaustively(|_, state| has_certified(state, 1));
}

/// In 4 of 5, two Byzantine validators block the set and do not split it. In 3 of 5, one splits it and does not block it.
#[test]
fn neither_a_blocking_nor_a_splitting_set_alone_is_a_certificate() {
    for (threshold, byzantine_nodes) in [(4, vec![BYZANTINE, SECOND_BYZANTINE]), (3, vec![BYZANTINE])] {
        let (byzantine_count, honest_count) = (byzantine_nodes.len(), 5 - byzantine_nodes.len());
        let plan = create_echo_plan(threshold, NodeIndex::range(0..honest_count as u32).chain(byzantine_nodes.clone()));
        let cooperative = Cooperative { byzantine_nodes, ..create_cooperative("a", vec![plan], honest_count) };
        assert!(cooperative.can_violate(Defect::CertificateThreshold(byzantine_count), CERTIFIED_FINALITY));
        assert!(!cooperative.can_violate(None, CERTIFIED_FINALITY), "threshold={threshold}");
    }
}

#[test]
fn byzantine_node_that_an_owner_requires_certifies_nothing_alone() {
    let cooperative = Cooperative { requirement: Some((3, BYZANTINE)), ..create_four_validators("a") };
    assert!(cooperative.can_violate(Defect::OwnBlockingCertificate, CERTIFIED_FINALITY));
    assert!(!cooperative.can_violate(None, CERTIFIED_FINALITY));
}

/// The Byzantine validators are a quorum of the plan. The owner of node 1 also requires node 0.
#[test]
fn stricter_owner_needs_a_whole_quorum() {
    let plan = create_echo_plan(2, [NodeIndex(0), BYZANTINE, SECOND_BYZANTINE]);
    let cooperative = Cooperative {
        byzantine_nodes: vec![BYZANTINE, SECOND_BYZANTINE],
        requirement: Some((1, NodeIndex(0))),
        ..create_cooperative("a b", vec![plan], 1)
    };
    assert!(cooperative.can_violate(Defect::CertificateThreshold(2), AGREEMENT));
    assert!(!cooperative.can_violate(None, AGREEMENT));
    let cooperative = Cooperative { requirement: Some((3, NodeIndex(0))), ..create_four_validators("a") };
    cooperative.check_exhaustively(|_, state| has_certified(state, 1));
}

#[test]
fn validator_with_a_weaker_set_signs_nothing() {
    let mut cooperative = create_four_validators("a");
    let weak_node = NodeIndex(9);
    cooperative.logs[0].plans = vec![create_echo_plan(3, [NodeIndex(0), NodeIndex(1), weak_node, BYZANTINE])];
    cooperative.weak_nodes = vec![(weak_node, Head::EMPTY)];
    assert!(cooperative.can_violate(Defect::WeakSigner, CERTIFIED_FINALITY));
    assert!(!cooperative.can_violate(None, CERTIFIED_FINALITY));
}

#[test]
fn certificates_follow_a_forked_log_through_a_change_of_plan_and_its_closure() {
    let heads = if is_large_run() { "a b aa ab" } else { "a b aa" };
    let mut cooperative = create_cooperative(heads, create_plan_change("a", "a").logs.remove(0).plans, 4);
    cooperative.records = vec![Records::PLAN, Records::CLOSURE];
    if !is_large_run() {
        cooperative.records.pop();
    }
    cooperative.check_exhaustively(|_, state| has_certified(state, 2));
}

#[test]
fn idle_log_is_certified_again_under_the_next_plan() {
    let plans = vec![create_echo_plan(1, [NodeIndex(0)]), create_echo_plan(1, [NodeIndex(1)])];
    let mut cooperative = create_cooperative("a", plans, 2);
    cooperative.records.push(Records::CLOSURE);
    assert!(cooperative.can_violate(Defect::NoRecertification, CERTIFICATION));
    cooperative.check_exhaustively(|_, state| has_certified(state, 1));
}

#[test]
fn pinned_node_certifies_no_entry_of_a_later_plan() {
    let plans = vec![create_echo_plan(1, [NodeIndex(0)]), create_echo_plan(1, [NodeIndex(1)])];
    let cooperative = Cooperative { pinned_node: Some(2), ..create_cooperative("a aa", plans, 2) };
    assert!(cooperative.can_violate(Defect::UnboundedCheckpoint, CONSENT));
    cooperative.check_exhaustively(|_, state| has_certified(state, 1) && state.is_final_at(0, 0, 2));
}

#[test]
fn compromised_validators_of_a_closed_plan_certify_nothing() {
    let cooperative = Cooperative { records: vec![Records::PLAN, Records::CLOSURE], ..create_compromise() };
    assert!(cooperative.can_violate(Defect::ClosedPlanCertificate, CERTIFIED_FINALITY));
    cooperative.check_exhaustively(|_, state| has_certified(state, 2));
}

#[test]
fn compromised_validators_certify_nothing_of_a_log_that_has_left_their_open_plan() {
    let cooperative =
        Cooperative { is_compromised_after_switch: true, unreliable_node: Some(1), ..create_compromise() };
    for defect in [Defect::UnguardedNextPlan, Defect::UnguardedCertificate] {
        assert!(cooperative.can_violate(defect, CERTIFIED_FINALITY), "{defect:?}");
    }
    cooperative.check_exhaustively(|_, state| has_certified(state, 2));
}

#[test]
fn certified_prefix_never_shrinks() {
    let cooperative = Cooperative { unreliable_node: Some(3), ..create_four_validators("a aa") };
    for defect in [Defect::LatestCertificate, Defect::UnguardedCertificate] {
        assert!(cooperative.can_violate(defect, MONOTONICITY), "{defect:?}");
    }
    cooperative.check_exhaustively(|_, state| has_certified(state, 2));
}

/// Node 2 validates, certifies, and loses its data directory.
#[test]
fn validator_votes_again_after_a_restart_from_a_snapshot() {
    let mut cooperative = create_four_validators(if is_large_run() { "a aa aaa" } else { "a aa" });
    cooperative.logs[0].plans[0].has_echo_rule = is_large_run();
    let cooperative = Cooperative {
        honest_count: 3,
        certifying_node: Some(2),
        has_only_certificates: false,
        unreliable_node: Some(2),
        ..cooperative
    };
    assert!(cooperative.can_violate(Defect::NewerSnapshot, PROGRESS));
    cooperative
        .check_exhaustively(|_, state| state.logs[0][2].snapshot_head != Head::EMPTY && state.is_final_at(0, 2, 2));
}

/// Node 2 echoes `b`, and then gets a certificate of `a`.
#[test]
fn validator_that_leaves_its_branch_for_a_certified_one_still_finalizes() {
    let cooperative = Cooperative {
        honest_count: 3,
        certifying_node: Some(2),
        has_only_certificates: false,
        ..create_four_validators("a b")
    };
    cooperative.check_exhaustively(|_, state| state.logs[0][2].is_lost.contains(&true));
}

/// Log 1 is idle under the founding plan, while log 0 enters the second one.
#[test]
fn idle_log_is_certified_after_its_valley_has_left_its_plan() {
    let plans = vec![create_echo_plan(1, [NodeIndex(0)]), create_echo_plan(1, [NodeIndex(1)])];
    let mut cooperative = create_cooperative("a aa", plans.clone(), 2);
    cooperative.logs.push(LogSpec { heads: Head::parse_list("a"), plans, ..LogSpec::default() });
    assert!(cooperative.can_violate(Defect::NoRecertification, CERTIFICATION));
    cooperative.check_exhaustively(|_, state| has_certified(state, 2) && state.certifications[1].head != Head::EMPTY);
}

/// The certifying node may know a cited transfer only from a certificate.
#[test]
fn all_events_together_keep_every_invariant() {
    let seed_count = if is_large_run() { 2_000 } else { 60 };
    for (echo_plan_count, source_heads, certifying_node) in
        iproduct!([0, 2, 3], ["a aa aaa", "a b aa ab ba aaa"], [2, 5])
    {
        let cooperative =
            Cooperative { certifying_node: Some(certifying_node), ..create_all_events(source_heads, echo_plan_count) };
        let states = cooperative.run_randomly(seed_count).unwrap();
        assert!(states.iter().any(|state| state.certifications[1].head.get_length() == 3), "{source_heads}");
    }
}
