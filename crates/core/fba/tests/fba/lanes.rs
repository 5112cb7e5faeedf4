//! The lane arithmetic against the definitions, by enumeration of node sets.

use std::array;

use cowbridge_fba::{Federation, MAX_QUORUM_SET_DEPTH, NodeIndex, QuorumSet, QuorumSetError, VotePhase};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::generators::{generate_backbone_set, generate_quorum_set};
use crate::model::{NodeSet, contains_node};

const MEMBER_COUNT: usize = 6;
const ALL_NODES: NodeSet = (1 << MEMBER_COUNT) - 1;
const LANE_COUNT: usize = 5;

type Lengths = [[u32; LANE_COUNT]; MEMBER_COUNT];

fn generate_lengths(random: &mut impl Rng) -> Lengths {
    array::from_fn(|_| array::from_fn(|_| [0, 1, 2, 3, 4, u32::MAX][random.random_range(0..6)]))
}

fn is_satisfied(set: &QuorumSet, nodes: NodeSet) -> bool {
    set.is_satisfied_by(&|node| contains_node(nodes, node.to_index()))
}

fn list_nodes(nodes: NodeSet) -> impl Iterator<Item = usize> {
    (0..MEMBER_COUNT).filter(move |&node| contains_node(nodes, node))
}

/// Returns, per lane, the greatest length that all nodes of some set selected by `qualifies` reach.
fn find_by_enumeration(lengths: &Lengths, qualifies: impl Fn(NodeSet) -> bool) -> [u32; LANE_COUNT] {
    let sets: Vec<NodeSet> = (1..=ALL_NODES).filter(|&nodes| qualifies(nodes)).collect();
    array::from_fn(|lane| {
        sets.iter().filter_map(|&nodes| list_nodes(nodes).map(|node| lengths[node][lane]).min()).max().unwrap_or(0)
    })
}

#[test]
fn satisfied_and_blocking_lengths_match_enumeration() {
    for seed in 0..2_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let set = generate_quorum_set(&mut random, MEMBER_COUNT as u32, MAX_QUORUM_SET_DEPTH);
        assert_eq!(set.validate(), Ok(()), "seed={seed}");
        let lengths = generate_lengths(&mut random);
        let get_lengths = |node| lengths[node];
        let expected = find_by_enumeration(&lengths, |nodes| is_satisfied(&set, nodes));
        assert_eq!(set.find_satisfied_lengths(&get_lengths), expected, "seed={seed}");
        let expected = find_by_enumeration(&lengths, |nodes| !is_satisfied(&set, !nodes));
        assert_eq!(set.find_blocking_lengths(&get_lengths), expected, "seed={seed}");
    }
}

/// Covers observers, shared and unknown quorum sets, and redeclaration in any order.
#[test]
fn federation_matches_enumeration_after_every_declaration() {
    for seed in 0..1_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let pool: Vec<QuorumSet> =
            (0..random.random_range(1..=4)).map(|_| generate_quorum_set(&mut random, MEMBER_COUNT as u32, 2)).collect();
        let (own_node, own_set) = (random.random_bool(0.7).then_some(NodeIndex(0)), &pool[0]);
        let mut federation = Federation::new(own_node, own_set.clone());
        let mut declared_sets = [None; MEMBER_COUNT];
        declared_sets[0] = own_node.map(|_| own_set);
        for _ in 0..20 {
            let (node, set) = (random.random_range(0..MEMBER_COUNT), &pool[random.random_range(0..pool.len())]);
            let is_new = own_node != Some(NodeIndex::from_index(node)) && declared_sets[node].replace(set) != Some(set);
            assert_eq!(federation.declare_quorum_set(NodeIndex::from_index(node), set), is_new, "seed={seed}");

            let has_all_slices = |nodes| {
                is_satisfied(own_set, nodes)
                    && list_nodes(nodes).all(|node| declared_sets[node].is_some_and(|set| is_satisfied(set, nodes)))
            };
            let is_quorum = |nodes| has_all_slices(nodes) && (own_node.is_none() || contains_node(nodes, 0));
            let (voted, accepted) = (generate_lengths(&mut random), generate_lengths(&mut random));
            let get_lengths = |node, phase| (if phase == VotePhase::Accepted { &accepted } else { &voted })[node];
            let expected = find_by_enumeration(&accepted, is_quorum);
            assert_eq!(federation.find_final_lengths(get_lengths).get_lengths(), expected, "seed={seed}");
            let expected = find_by_enumeration(&accepted, has_all_slices);
            assert_eq!(federation.find_confirmed_lengths(get_lengths).get_lengths(), expected, "seed={seed}");

            let backed = array::from_fn(|node| array::from_fn(|lane| voted[node][lane].max(accepted[node][lane])));
            let by_quorum = find_by_enumeration(&backed, is_quorum);
            let by_blocking = find_by_enumeration(&accepted, |nodes| !is_satisfied(own_set, !nodes));
            let expected = array::from_fn(|lane| by_quorum[lane].max(by_blocking[lane]));
            assert_eq!(federation.find_acceptable_lengths(get_lengths).get_lengths(), expected, "seed={seed}");
        }
    }
}

#[test]
fn fast_quorum_without_tolerated_byzantine_nodes_satisfies_the_original_set() {
    for seed in 0..200 {
        let set = generate_backbone_set(&mut ChaCha8Rng::seed_from_u64(seed), 8);
        let fast_set = set.derive_fast_set().unwrap();
        for byzantine_nodes in 0..256 {
            let is_split = (0..256).any(|phase| {
                is_satisfied(&set, phase | byzantine_nodes) && is_satisfied(&set, !phase | byzantine_nodes)
            });
            let mut fast_quorums = (0..256).filter(|&nodes| is_satisfied(&fast_set, nodes));
            assert!(
                is_split || fast_quorums.all(|nodes| is_satisfied(&set, nodes & !byzantine_nodes)),
                "seed={seed} byzantine_nodes={byzantine_nodes:#b}"
            );
        }
    }
}

#[test]
fn declared_set_may_name_the_greatest_node_index() {
    let mut federation = Federation::new(Some(NodeIndex(0)), QuorumSet::new_flat(1, [NodeIndex(1)]));
    federation.declare_quorum_set(NodeIndex(1), &QuorumSet::new_flat(1, [NodeIndex::MAX]));
    assert_eq!(federation.get_members(), [NodeIndex(0), NodeIndex(1), NodeIndex::MAX]);
    assert!(federation.is_member(NodeIndex::MAX) && !federation.is_member(NodeIndex(2)));
    assert_eq!(federation.find_quorum_lengths(|_| [7]), [0]);
}

#[test]
fn validation_rejects_malformed_sets_at_any_level() {
    let nest = |inner| QuorumSet { threshold: 1, validators: Vec::new(), inner_sets: vec![inner] };
    for threshold in [0, 3] {
        let expected = QuorumSetError::Threshold { threshold, member_count: 2 };
        assert_eq!(nest(QuorumSet::new_flat(threshold, [0, 1].map(NodeIndex))).validate(), Err(expected));
    }
    assert_eq!(
        nest(QuorumSet::new_flat(1, [4, 4].map(NodeIndex))).validate(),
        Err(QuorumSetError::DuplicateValidator(NodeIndex(4)))
    );
    let too_deep = (0..MAX_QUORUM_SET_DEPTH).fold(QuorumSet::new_flat(1, [NodeIndex(0)]), |inner, _| nest(inner));
    assert_eq!(too_deep.validate(), Err(QuorumSetError::TooDeep));
}
