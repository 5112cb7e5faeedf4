//! Fast quorums and their preconditions, and the certificate rule that they replace.

use cowbridge_fba::{Federation, NodeIndex, OneExchangeError, QuorumSet, VotePhase, check_one_exchange};

use crate::model::{
    AGREEMENT, CONVERGENCE, CertificateStorage, EARLY_FINALITY, FINALITY, Rule, SWITCH_THEN_FINALITY, System,
    check_exhaustively, find_counterexample,
};
use crate::two_exchanges::get_forked_heads;

pub fn create_backbone_system(rule: Rule, heads: &str) -> System {
    System::new(rule, &vec![QuorumSet::new_flat(3, NodeIndex::range(0..4)); 3], 1, heads)
}

pub fn require_both(backbone_set: &QuorumSet, local_set: QuorumSet) -> QuorumSet {
    QuorumSet { threshold: 2, validators: Vec::new(), inner_sets: vec![backbone_set.clone(), local_set] }
}

#[test]
fn fast_quorums_agree_and_converge_without_any_stored_statement() {
    let system = create_backbone_system(Rule::OneExchange, get_forked_heads())
        .with_office(QuorumSet::new_flat(3, NodeIndex::range(0..4)));
    check_exhaustively(system, &[FINALITY, EARLY_FINALITY, SWITCH_THEN_FINALITY]);
}

#[test]
fn node_outside_the_backbone_finalizes_on_a_fast_quorum() {
    let sets = vec![QuorumSet::new_flat(3, [0, 1, 2, 4].map(NodeIndex)); 4];
    check_exhaustively(System::new(Rule::OneExchange, &sets, 1, "a b"), &[FINALITY, EARLY_FINALITY]);
}

/// The fast threshold is 5 of 6, so an honest dissenter can face an entry that is already final.
#[test]
fn fast_quorum_below_unanimity_agrees_and_converges() {
    let sets = vec![QuorumSet::new_flat(4, NodeIndex::range(0..6)); 5];
    check_exhaustively(
        System::new(Rule::OneExchange, &sets, 1, "a b").without_convictions(),
        &[EARLY_FINALITY, SWITCH_THEN_FINALITY],
    );
}

#[test]
fn checker_rejects_a_fast_threshold_that_is_one_lower() {
    find_counterexample(create_backbone_system(Rule::FinalizeOnVotes, "a b"), CONVERGENCE);
}

#[test]
fn checker_rejects_fast_quorums_beside_a_stricter_quorum_set() {
    let backbone_set = QuorumSet::new_flat(2, [0, 1, 4].map(NodeIndex));
    let sets =
        [backbone_set.clone(), backbone_set.clone(), backbone_set, QuorumSet::new_flat(2, [0, 1].map(NodeIndex))];
    find_counterexample(System::new(Rule::OneExchange, &sets, 1, "a b").without_convictions(), AGREEMENT);
}

#[test]
fn certificates_converge_if_the_guard_keeps_them_all() {
    let system = create_backbone_system(Rule::Certificates(CertificateStorage::Guard), get_forked_heads());
    check_exhaustively(system, &[FINALITY, EARLY_FINALITY, SWITCH_THEN_FINALITY]);
}

#[test]
fn certificates_diverge_if_a_data_directory_is_lost() {
    for storage in [CertificateStorage::DataDirectory, CertificateStorage::GuardOnceForkIsKnown] {
        let nodes = find_counterexample(create_backbone_system(Rule::Certificates(storage), "a b"), CONVERGENCE);
        assert!(nodes.iter().any(|node| node.certificate != node.get_final_head()), "{storage:?}: {nodes:?}");
    }
}

#[test]
fn fast_quorum_counts_only_voters_that_share_the_quorum_set() {
    let backbone_set = QuorumSet::new_flat(4, NodeIndex::range(0..6));
    let mut observer = Federation::new(None, backbone_set.clone());
    for node in NodeIndex::range(0..6) {
        observer.declare_quorum_set(node, &backbone_set);
    }
    let find_final = |observer: &Federation| {
        observer.find_final_lengths(|node, phase| [(node.0 + 1) * u32::from(phase == VotePhase::Echoed)]).get_lengths()
    };
    assert_eq!(find_final(&observer), [0]);
    observer.enable_one_exchange();
    assert_eq!(find_final(&observer), [2]);
    observer.declare_quorum_set(NodeIndex(5), &QuorumSet::new_flat(6, NodeIndex::range(0..6)));
    assert_eq!(find_final(&observer), [1]);
}

#[test]
fn checker_rejects_an_office_whose_quorums_need_not_overlap_the_voters() {
    let system =
        create_backbone_system(Rule::OneExchange, "a").with_office(QuorumSet::new_flat(2, NodeIndex::range(0..4)));
    find_counterexample(system, crate::model::REPLACEMENT);
}

#[test]
fn fast_set_raises_each_level_by_what_it_tolerates() {
    let build_set = |outer_threshold, inner_threshold| QuorumSet {
        inner_sets: vec![QuorumSet::new_flat(inner_threshold, NodeIndex::range(9..13))],
        ..QuorumSet::new_flat(outer_threshold, NodeIndex::range(0..9))
    };
    assert_eq!(build_set(7, 3).derive_fast_set(), Ok(build_set(10, 4)));
}

#[test]
fn preconditions_name_what_is_wrong() {
    let backbone_set = QuorumSet::new_flat(4, NodeIndex::range(0..6));
    let check_with = |last_set| check_one_exchange(&[vec![backbone_set.clone(); 7], vec![last_set]].concat()).cloned();
    assert_eq!(
        check_with(require_both(&backbone_set, QuorumSet::new_flat(1, [NodeIndex(6)]))),
        Ok(backbone_set.clone())
    );
    for unsupported_set in [
        QuorumSet::new_flat(6, NodeIndex::range(0..6)),
        require_both(&backbone_set, QuorumSet::new_flat(1, [5, 6].map(NodeIndex))),
        QuorumSet { threshold: 1, ..require_both(&backbone_set, QuorumSet::new_flat(1, [NodeIndex(6)])) },
    ] {
        assert_eq!(check_with(unsupported_set), Err(OneExchangeError::UnsupportedQuorumSet(NodeIndex(7))));
    }
    assert_eq!(check_one_exchange(&vec![backbone_set.clone(); 5]), Err(OneExchangeError::NoBackbone));
    for threshold in [3, 5] {
        let result = check_one_exchange(&vec![QuorumSet::new_flat(threshold, NodeIndex::range(0..6)); 6]).cloned();
        assert_eq!(result, Err(OneExchangeError::Threshold { threshold, member_count: 6 }));
    }
    let repeating_set = QuorumSet {
        threshold: 2,
        validators: vec![NodeIndex(0), NodeIndex(1)],
        inner_sets: vec![QuorumSet::new_flat(1, [NodeIndex(1)])],
    };
    assert_eq!(check_one_exchange(&vec![repeating_set; 2]), Err(OneExchangeError::RepeatedValidator(NodeIndex(1))));
}
