//! Finality among real chargers. The voting rules themselves are model-checked in `cowbridge-fba`.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, run_contact};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{ChargerId, DriverId, SegmentWriter};

fn set_quorum_set(cooperative: &mut Cooperative, charger: usize, quorum_set: QuorumSet) {
    cooperative.machines[charger].policy = quorum_set.into();
    cooperative.machines[charger].restart(0);
}

#[test]
fn valley_without_a_quorum_sells_and_finalizes_nothing_until_the_road_opens() {
    let mut cooperative = Cooperative::default();
    let receipts = [0, 2].map(|index| cooperative.buy_energy(DriverId(index), ChargerId(index), 1_000).unwrap());
    for valley in [[0, 1], [2, 3]] {
        cooperative.replace_courier();
        cooperative.gossip_among(&valley.map(ChargerId));
    }
    assert!(cooperative.machines.iter().all(|machine| machine.get_node().get_status().final_entry_count == 0));
    cooperative.converge();
    for terms in receipts.map(|receipt| receipt.terms) {
        assert_eq!(cooperative.machines[1].list_final_payments(terms.charger), [(terms.sequence, terms.driver, 1_000)]);
    }
}

#[test]
fn quorum_needs_a_slice_of_each_of_its_members() {
    let mut cooperative = Cooperative::default();
    set_quorum_set(&mut cooperative, 0, QuorumSet::new_flat(2, ChargerId::range(0..2)));
    set_quorum_set(&mut cooperative, 1, QuorumSet::new_flat(3, ChargerId::range(0..3)));
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]);
    assert_eq!(cooperative.machines[0].get_node().get_log_status(ChargerId(0)).unwrap().accepted, 0);
    cooperative.converge();
}

#[test]
fn changed_quorum_set_keeps_old_finality_and_governs_new_entries() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), ChargerId(1), 1_000).unwrap();
    cooperative.converge();
    let final_claims = cooperative.machines[0].list_final_claims();
    set_quorum_set(&mut cooperative, 0, QuorumSet::new_flat(4, ChargerId::range(0..4)));
    cooperative.buy_energy(DriverId(0), ChargerId(1), 1_000).unwrap();
    cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    assert_eq!(cooperative.machines[0].list_final_claims(), final_claims);
    cooperative.converge();
}

#[test]
fn entries_without_authorizations_get_no_vote_and_do_not_block_the_authorized_ones() {
    let mut cooperative = Cooperative::default();
    let mut branch = Branch::new(cooperative.founding, ChargerId(3));
    branch.append_payment(DriverId(0), 1_000, DriverId(0));
    let stripped = SegmentWriter::encode_all([&branch.get_tip_at(1).narrow(0, 1)]);
    let node = cooperative.machines[0].charger.get_node_mut();
    for (bytes, expected_vote) in [(stripped, 0), (branch.encode(), 1)] {
        node.receive_segments(&bytes).unwrap();
        node.commit(0).unwrap();
        assert_eq!(node.get_log_status(ChargerId(3)).unwrap().voted, expected_vote);
    }
}

#[test]
fn checking_ahead_of_the_commit_casts_no_vote_and_still_convicts() {
    let mut cooperative = Cooperative::default();
    let mut branch = Branch::new(cooperative.founding, ChargerId(3));
    branch.append_payment(DriverId(0), 1_000, DriverId(0));
    branch.append_payment(DriverId(1), 1_000, DriverId(2));
    let node = cooperative.machines[0].charger.get_node_mut();
    node.receive_segments(&branch.encode()).unwrap();
    assert!(!node.check_received_entries(&mut ChargerId(0)));
    assert_eq!(node.get_replica().get_checked_state(ChargerId(3)).unwrap().get_length(), 1);
    assert_eq!(node.get_log_status(ChargerId(3)).unwrap().voted, 0);
    node.commit(0).unwrap();
    assert_eq!(
        (node.get_log_status(ChargerId(3)).unwrap().voted, node.get_status().convicted),
        (1, vec![ChargerId(3)])
    );
}

/// Every phone that has taken the sale of charger 3 is lost. The first one to arrive elsewhere has a short contact.
#[test]
fn old_own_entry_that_no_phone_has_delivered_leaves_with_a_short_download() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), ChargerId(3), 1_000).unwrap();
    for _ in 0..14 {
        for charger in ChargerId::range(0..2) {
            (0..12).for_each(|_| _ = cooperative.buy_energy(DriverId(charger.0 + 1), charger, 100).unwrap());
            cooperative.run_relay_contact(charger);
        }
        cooperative.run_relay_contact(ChargerId(3));
        cooperative.replace_courier();
        cooperative.time += 86_400;
    }
    let plug_in = PlugIn { window_bytes: 2_000, ..cooperative.plan_plug_in(0) };
    run_contact(&mut cooperative.courier, &mut cooperative.machines[3].charger, plug_in, usize::MAX);
    cooperative.run_relay_contact(ChargerId(1));
    let [delivered_length, own_length] =
        [1, 3].map(|charger| cooperative.machines[charger].get_node().get_replica().get_held_length(ChargerId(3)));
    assert_eq!(delivered_length, own_length);
}

#[test]
fn vote_for_an_already_accepted_entry_completes_a_fast_quorum() {
    let mut cooperative = Cooperative::default();
    cooperative.converge();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    for (route, expected_payment_count) in [([0, 1, 2], 0), ([0, 3, 2], 1)] {
        cooperative.replace_courier();
        route.into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
        assert_eq!(
            cooperative.machines[2].list_final_payments(ChargerId(0)).len(),
            expected_payment_count,
            "route={route:?}"
        );
    }
}
