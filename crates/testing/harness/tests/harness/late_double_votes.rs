//! Double votes of which a claim arrives after one branch has become final.

use cowbridge_harness::Branch;
use cowbridge_protocol::{ChargerId, SegmentWriter, VotePhase};

use crate::double_votes::{FORKING_ORIGIN, FOUNDING, Fixture, create_branch, describe_log};

const OTHER_ORIGIN: ChargerId = ChargerId(5);
const SHARED_LENGTH: u32 = 10;
const FINAL_LENGTH: u32 = 200;

/// Returns the final branch and two others. All begin with the same [`SHARED_LENGTH`] entries.
fn create_branches() -> [Branch; 3] {
    [(0, FINAL_LENGTH), (1, 300), (2, 300)].map(|(variant, length)| {
        let mut branch = Branch::new(&FOUNDING, FORKING_ORIGIN);
        branch.append_filler(SHARED_LENGTH, 9);
        branch.append_filler(length - SHARED_LENGTH, variant);
        branch
    })
}

fn finalize_first_branch(fixture: &mut Fixture, length: u32) {
    fixture.cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    assert_eq!(fixture.cooperative.machines[0].get_node().get_replica().get_final_length(FORKING_ORIGIN), length);
}

/// Delivers the claims, each an index of a branch, a length and whether it is listed singly. The first `early_count`
/// arrive before finality. Returns whether all honest validators convict their signer.
fn is_convicted(branches: &[Branch], phase: VotePhase, claims: [(usize, u32, bool); 2], early_count: usize) -> bool {
    let mut fixture = Fixture::new(&[&branches[0]], 0);
    for (index, (branch_index, length, is_explicit)) in claims.into_iter().enumerate() {
        if index == early_count {
            finalize_first_branch(&mut fixture, FINAL_LENGTH);
        }
        let branch = &branches[branch_index];
        // Only a late claim brings its blocks, because the proof of the fork would keep the first branch from finality.
        let blocks = if index < early_count { &branches[0] } else { branch };
        fixture.deliver_claims(
            vec![describe_log(FORKING_ORIGIN, &[(phase, branch.get_claim(length))], is_explicit)],
            blocks,
        );
        // A claim beyond the held length is requested only once its log is stopped.
        let node = fixture.cooperative.machines[0].charger.get_node_mut();
        node.receive_branches(&blocks.encode()).unwrap();
        node.commit(0).unwrap();
    }
    // Phones bring the branches, and then answer the request for the entries between the claims.
    for (branch_index, ..) in claims.repeat(2) {
        let node = fixture.cooperative.machines[0].charger.get_node_mut();
        let blocks = Vec::from_iter(branches[branch_index].list_blocks());
        node.receive_branches(&SegmentWriter::encode_all(blocks.into_iter().rev())).unwrap();
        fixture.cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    }
    let convictions = fixture.list_convictions();
    assert!(convictions == [convictions[0]; 3], "convictions={convictions:?}");
    convictions[0]
}

#[test]
fn double_vote_convicts_after_the_first_claim_has_become_final() {
    for phase in VotePhase::ALL {
        let [first, second] = [0, 1].map(|variant| create_branch(FORKING_ORIGIN, variant, 0));
        let describe_claim = |branch: &Branch| describe_log(FORKING_ORIGIN, &[(phase, branch.get_claim(1))], true);
        let mut fixture = Fixture::new(&[&first], 0);
        fixture.deliver_claims(vec![describe_claim(&first)], &first);
        finalize_first_branch(&mut fixture, 1);
        fixture.deliver_claims(vec![describe_claim(&second)], &second);
        assert_eq!(fixture.list_convictions(), [true; 3], "phase={phase:?}");
    }
}

#[test]
fn late_claims_convict_if_they_conflict_and_only_then() {
    let branches = create_branches();
    let followed =
        [SHARED_LENGTH, 70, FINAL_LENGTH].into_iter().flat_map(|length| [(0, length, false), (0, length, true)]);
    let foreign = [(1, 11, true), (1, 70, true), (1, 150, true), (1, 300, true), (2, 70, true)];
    let claims = Vec::from_iter(followed.chain(foreign));
    for (&first, &second) in claims.iter().flat_map(|first| claims.iter().map(move |second| (first, second))) {
        let is_conflict = first.0 != second.0 && first.1.min(second.1) > SHARED_LENGTH;
        // No charger verifies a digest of final entries alone, so such a claim leaves no witness.
        for early_count in (0..2).filter(|&count| count == 1 || first.2) {
            assert_eq!(
                is_convicted(&branches, VotePhase::Echoed, [first, second], early_count),
                is_conflict,
                "first={first:?} second={second:?} early_count={early_count}"
            );
        }
    }
}

#[test]
fn final_claim_stays_a_witness_although_later_digests_omit_its_log() {
    for phase in VotePhase::ALL {
        let (branches, mut other) = (create_branches(), Branch::new(&FOUNDING, OTHER_ORIGIN));
        other.append_filler(1, 0);
        let mut fixture = Fixture::new(&[&branches[0]], 0);
        let describe_claim = |branch: &Branch, length, is_explicit| {
            vec![describe_log(branch.log, &[(phase, branch.get_claim(length))], is_explicit)]
        };
        fixture.deliver_claims(describe_claim(&branches[0], 70, false), &branches[0]);
        finalize_first_branch(&mut fixture, FINAL_LENGTH);
        fixture.deliver_claims(describe_claim(&other, 1, false), &other);
        fixture.deliver_claims(describe_claim(&branches[1], 70, true), &branches[1]);
        assert_eq!(fixture.list_convictions(), [true; 3], "phase={phase:?}");
    }
}
