//! The checkpoints and snapshots that a sparse or idle ledger does without.

use std::collections::BTreeSet;

use cowbridge_harness::{Cooperative, ROUND_S};
use cowbridge_node::SNAPSHOT_INTERVAL_ROUNDS;
use cowbridge_protocol::{ChargerId, Checkpoint, DriverId};

use crate::certificates::{ORIGIN, create_branch, create_cooperative, list_chargers};
use crate::valley_snapshots::{
    REMOTE, RUNNING, SELLER, VALIDATORS, certify_snapshot, create_history, grant_credit, restart_all_machines,
    sell_sessions,
};

const MAX_INTERVAL_ROUNDS: u32 = 243;

fn get_round(cooperative: &Cooperative) -> u32 {
    (cooperative.time / ROUND_S) as u32
}

/// Returns a cooperative in which `entry_count` entries of valley 0 are final at eight validators, and have no proposal.
fn finalize_without_proposal(entry_count: u32) -> (Cooperative, Vec<ChargerId>) {
    let (mut cooperative, mut validators) = (create_cooperative(), list_chargers(0..9));
    validators.retain(|&id| Some(id) != Checkpoint::select_proposer("valley-0", 0, ChargerId::range(0..9)));
    let mut branch = create_branch(ChargerId(7), 0);
    while branch.get_length() < entry_count {
        branch.append_filler((entry_count - branch.get_length()).min(2_000), 0);
        for &id in validators.iter().filter(|&&id| id != ChargerId(7)) {
            cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        }
        cooperative.gossip_among(&Vec::from_iter(validators.iter().copied().filter(|&id| id != ChargerId(7))));
    }
    validators.retain(|&id| id != ChargerId(7));
    for machine in validators.iter().map(|&id| &cooperative.machines[id]) {
        assert_eq!(machine.get_node().get_replica().get_final_length(ChargerId(7)), entry_count);
        assert_eq!(machine.find_certified_checkpoint(ORIGIN), None);
    }
    (cooperative, validators)
}

/// Lets each of `validators` commit by itself in every round before `end_round`. Returns the rounds with a proposal.
fn list_isolated_proposals(cooperative: &mut Cooperative, validators: &[ChargerId], end_round: u32) -> BTreeSet<u32> {
    let mut rounds = BTreeSet::new();
    while get_round(cooperative) + 1 < end_round {
        cooperative.time += ROUND_S;
        for &id in validators {
            let node = cooperative.machines[id].charger.get_node_mut();
            node.commit(cooperative.time).unwrap();
            let proposals = node.get_checkpoints().list_valleys().flat_map(|(_, held)| held.list_proposals());
            rounds.extend(proposals.map(|proposal| proposal.get_checkpoint().round));
        }
    }
    rounds
}

/// Lists those of `rounds` whose proposer is one of `validators`.
fn select_own_rounds(rounds: impl IntoIterator<Item = u32>, validators: &[ChargerId]) -> BTreeSet<u32> {
    let select_proposer = |round| Checkpoint::select_proposer("valley-0", round, ChargerId::range(0..9)).unwrap();
    rounds.into_iter().filter(|&round| validators.contains(&select_proposer(round))).collect()
}

#[test]
fn sparse_ledger_has_fewer_proposals_the_longer_it_waits_and_recovers_with_its_certificates() {
    let (mut cooperative, validators) = finalize_without_proposal(10);
    let expected = select_own_rounds((1..70).chain([81, 108, 135, 162, 243, 324, 405, 486, 729]), &validators);
    assert_eq!(list_isolated_proposals(&mut cooperative, &validators, 900), expected);

    // The proposals that the validators hold need no further round.
    cooperative.gossip_among(&validators);
    let get_certified_length = |cooperative: &Cooperative, log| {
        cooperative.machines[validators[0]].find_certified_checkpoint(log).unwrap().get_length(log)
    };
    assert_eq!(get_certified_length(&cooperative, ChargerId(7)), 10);

    let seller = validators[0];
    sell_sessions(&mut cooperative, seller, 1);
    let round_count = (0..MAX_INTERVAL_ROUNDS).position(|_| {
        cooperative.run_round(&validators);
        get_certified_length(&cooperative, seller) > 0
    });
    assert!(round_count.is_some());
    sell_sessions(&mut cooperative, seller, 1);
    cooperative.certify_among(&validators);
}

#[test]
fn ledger_with_many_entries_has_a_proposal_in_every_round_however_long_it_waits() {
    let (mut cooperative, validators) = finalize_without_proposal(64 * 80);
    assert_eq!(list_isolated_proposals(&mut cooperative, &validators, 80), select_own_rounds(1..80, &validators));
}

#[test]
fn idle_valley_builds_its_next_snapshot_once_and_again_when_it_sells() {
    let mut cooperative = create_history();
    let first = certify_snapshot(&mut cooperative, SELLER);
    (0..1_000).for_each(|_| grant_credit(&mut cooperative, DriverId(0), REMOTE, 100));
    for _ in 0..2 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&RUNNING);
    }
    restart_all_machines(&mut cooperative);
    cooperative.certify_among(&RUNNING);
    let run_steps = |cooperative: &mut Cooperative| {
        cooperative.time += 2 * i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
        let node = cooperative.machines[VALIDATORS[1]].charger.get_node_mut();
        node.commit(cooperative.time).unwrap();
        (0..).position(|_| !node.run_snapshot_step(cooperative.time).unwrap())
    };
    assert!(run_steps(&mut cooperative) > Some(0));
    assert_eq!([(); 2].map(|()| run_steps(&mut cooperative)), [Some(0); 2]);

    let idle_round = get_round(&cooperative);
    let second = certify_snapshot(&mut cooperative, SELLER).scope;
    assert!(second.round > idle_round && second.record_end > first.scope.record_end, "{second:?}");
}
