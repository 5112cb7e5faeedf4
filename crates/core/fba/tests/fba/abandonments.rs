//! Abandoned logs and their successors. The old validators are only delayed, so they can return at any time.

use cowbridge_fba::NodeIndex;
use itertools::iproduct;

use crate::is_large_run;
use crate::model::Head;
use crate::model::regions::{
    ABANDONED_LOG, AGREEMENT, AbandonmentSpec, CERTIFIED_FINALITY, CONVERGENCE, Cooperative, Defect, ESCROW_LIMIT,
    LogSpec, Records, SINGLE_BOOKING, SINGLE_REISSUE, SUCCESSOR_LOG,
};
use crate::regions::{BYZANTINE, create_plan};

/// Node 0 is the old validator, and node 1 the new one. The closure arrives at each at any time.
fn create_abandonment(credit: u32, is_origin_forking: bool) -> Cooperative {
    let plans = vec![create_plan(1, [NodeIndex(0)]), create_plan(1, [NodeIndex(1)])];
    let create_log = |heads| LogSpec { heads: Head::parse_list(heads), plans: plans.clone(), ..LogSpec::default() };
    let (successor_heads, abandoned_heads) = match (credit, is_origin_forking) {
        (1, false) => ("a aa", "a b ab"),
        (1, true) => ("a b aa ba", "a b ab"),
        (_, false) => ("a aa aaa", "a b aa ab aab"),
        (_, true) => ("a b aa ba aaa baa", "a b aa ab aab"),
    };
    Cooperative {
        honest_count: 2,
        logs: vec![create_log(successor_heads), LogSpec { may_stop: true, ..create_log(abandoned_heads) }],
        records: vec![Records::PLAN, Records::CLOSURE],
        start_plans: vec![1],
        abandonment: Some(AbandonmentSpec { credit, is_origin_forking, has_early_waiver: true }),
        has_copy_without_seal: true,
        ..Cooperative::default()
    }
}

#[test]
fn honest_origin_sells_the_escrow_once_despite_lost_disks_and_two_offices() {
    let cooperative = create_abandonment(1, false);
    for defect in [Defect::ReissueAtDecision, Defect::ReissueWithoutTerminalEntry, Defect::UnguardedMove] {
        assert!(cooperative.can_violate(defect, ESCROW_LIMIT), "{defect:?}");
    }
    assert!(cooperative.can_violate(Defect::AdditiveReissue, SINGLE_REISSUE));
    create_abandonment(if is_large_run() { 2 } else { 1 }, false).check_exhaustively(|_, state| {
        state.is_final_everywhere(SUCCESSOR_LOG, 2) && state.is_final_everywhere(ABANDONED_LOG, 1)
    });
}

#[test]
fn returning_quorum_and_forking_origin_cannot_split_either_log() {
    let cooperative = create_abandonment(1, true);
    assert!(cooperative.can_violate(Defect::ContinuationInPlace, AGREEMENT));
    assert!(cooperative.can_violate(Defect::ReissueBeforeFinality, SINGLE_REISSUE));
    // Together they can overdraw the escrow, but only with entries that convict the origin.
    cooperative.check_exhaustively(|model, state| model.exceeds_credit(state));
}

#[test]
fn checker_rejects_each_omitted_rule_against_booking_reissued_credit() {
    assert!(create_abandonment(1, false).can_violate(Defect::ReissueByLastClaims, SINGLE_BOOKING));
    let cooperative = create_abandonment(1, true);
    for defect in [
        Defect::RatificationBeyondCitedHead,
        Defect::EchoWithoutCitedHead,
        Defect::EchoBeforeClosure,
        Defect::UnclosedPlan,
    ] {
        assert!(cooperative.can_violate(defect, SINGLE_BOOKING), "{defect:?}");
    }
}

#[test]
fn office_books_no_sale_of_reissued_credit_if_the_successor_keeps_the_validators() {
    let cooperative = Cooperative { records: vec![Records::NONE], start_plans: vec![0], ..create_abandonment(1, true) };
    assert!(cooperative.can_violate(Defect::EchoWithoutCitedHead, SINGLE_BOOKING));
    cooperative.check_exhaustively(|_, state| state.is_final_everywhere(SUCCESSOR_LOG, 2));
}

#[test]
fn two_offices_cannot_give_a_successor_two_validator_sets() {
    let cooperative = Cooperative { start_plans: vec![0, 1], ..create_abandonment(1, true) };
    assert!(cooperative.can_violate(Defect::RepeatedStart, AGREEMENT));
    cooperative.check_exhaustively(|_, state| state.abandonment.reissued_credits == [Some(1); 2]);
}

/// The key of the only old validator is found once every node knows of the decision, which closes its plan.
#[test]
fn lost_validators_cannot_certify_an_abandoned_log() {
    let (mut cooperative, lost_node) = (create_abandonment(1, false), NodeIndex(18));
    cooperative.logs.iter_mut().for_each(|log| log.plans[0] = create_plan(1, [lost_node]));
    let cooperative = Cooperative { compromised_nodes: vec![lost_node], certifying_node: Some(0), ..cooperative };
    assert!(cooperative.can_violate(Defect::ClosedPlanCertificate, CERTIFIED_FINALITY));
    cooperative.check_exhaustively(|_, state| state.certifications[SUCCESSOR_LOG].head.get_length() == 2);
}

/// The two sets share node 3, and a node that is Byzantine or honest. Old validators that are gone never return.
#[test]
fn all_events_around_an_abandonment_keep_every_invariant() {
    let seed_count = if is_large_run() { 10_000 } else { 60 };
    let faults = [(false, true, true), (true, false, true), (true, true, true), (true, true, false)];
    for ((is_origin_forking, has_byzantine_node, has_data_loss), old_nodes) in
        iproduct!(faults, [[0, 1, 2, 3], [0, 3, 10, 11]])
    {
        let mut cooperative = create_abandonment(2, is_origin_forking);
        let shared_node = if has_byzantine_node { BYZANTINE } else { NodeIndex(7) };
        for log in &mut cooperative.logs {
            let sets = [old_nodes, [3, 4, 5, 6]].map(|nodes| nodes.map(NodeIndex).into_iter().chain([shared_node]));
            log.plans = sets.map(|nodes| create_plan(4, nodes)).into();
        }
        let cooperative = Cooperative {
            honest_count: 7 + usize::from(!has_byzantine_node),
            byzantine_nodes: Vec::from_iter(has_byzantine_node.then_some(BYZANTINE)),
            has_copy_without_seal: !(is_origin_forking && has_byzantine_node && has_data_loss),
            abandonment: cooperative.abandonment.map(|spec| AbandonmentSpec { has_early_waiver: false, ..spec }),
            unreliable_node: has_data_loss.then_some(3),
            ..cooperative
        };
        let states = cooperative.run_randomly(seed_count).unwrap();
        assert!(states.iter().any(|state| state.is_final_everywhere(SUCCESSOR_LOG, 2)), "old_nodes={old_nodes:?}");
    }
}

/// Requires that the validators of `cooperative` can decide the other branch, and that only the office's own rules keep
/// it out of the books.
fn check_office_rules(cooperative: Cooperative) {
    assert!(cooperative.can_violate(None, SINGLE_BOOKING), "a copy without the seal books the other branch");
    let cooperative = Cooperative { has_copy_without_seal: false, ..cooperative };
    for defect in [Defect::BookingBeyondSeal, Defect::ReissueAfterOtherBranch] {
        assert!(cooperative.can_violate(defect, SINGLE_BOOKING), "{defect:?}");
    }
    assert!(!cooperative.can_violate(None, SINGLE_BOOKING));
}

/// The guard does not keep the cited head, or the entries that would convict the origin.
#[test]
fn office_books_no_reissued_credit_if_a_validator_loses_its_data() {
    check_office_rules(Cooperative { unreliable_node: Some(1), ..create_abandonment(1, true) });
}

/// Node 0 accepts the other branch before the decision, and forms a blocking set with the Byzantine node. Nodes 1 and 2
/// must not follow them after their echo of the successor. Not even a copy of the office without the seal then books it.
#[test]
fn blocking_set_makes_no_sale_of_reissued_credit_final() {
    let mut cooperative = Cooperative { honest_count: 3, ..create_abandonment(1, true) };
    for log in &mut cooperative.logs {
        log.plans[1] = create_plan(3, [NodeIndex(0), NodeIndex(1), NodeIndex(2), BYZANTINE]);
        log.heads = Head::parse_list("a");
    }
    assert!(!cooperative.can_violate(Defect::AcceptBeyondCitedHead, SINGLE_BOOKING), "control");
    cooperative.byzantine_nodes = vec![BYZANTINE];
    assert!(cooperative.can_violate(Defect::AcceptBeyondCitedHead, SINGLE_BOOKING));
    let with_seal = Cooperative { has_copy_without_seal: false, ..cooperative.clone() };
    assert!(!with_seal.can_violate(Defect::AcceptBeyondCitedHead, SINGLE_BOOKING));
    for invariant in [SINGLE_BOOKING, AGREEMENT, CONVERGENCE] {
        assert!(!cooperative.can_violate(None, invariant), "{invariant}");
    }
}

/// The honest origin has lost its entries, and cites none. The forking one cites another branch.
#[test]
fn final_entries_beyond_the_cited_head_converge_unless_their_credit_is_reissued() {
    for is_origin_forking in [false, true] {
        let cooperative = create_abandonment(1, is_origin_forking);
        assert!(is_origin_forking || cooperative.can_violate(Defect::UnwaivedTerminalHead, CONVERGENCE));
        assert!(!is_origin_forking || cooperative.can_violate(Defect::ReissueAfterWaiver, SINGLE_BOOKING));
        assert!(!cooperative.can_violate(None, CONVERGENCE));
    }
}
