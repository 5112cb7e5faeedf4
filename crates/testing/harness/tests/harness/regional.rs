//! Quorum sets per origin valley.

use std::sync::LazyLock;

use cowbridge_fba::{QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding};
use cowbridge_protocol::{ChargerId, DriverId, Scope, SegmentWriter};

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4; 3]));

pub fn set_quorum_set(cooperative: &mut Cooperative, charger: usize, valley: u32, quorum_set: QuorumSet) {
    let machine = &mut cooperative.machines[charger];
    machine.policy.valley_rules.insert(format!("valley-{valley}"), QuorumRule::new(quorum_set));
    machine.restart(0);
}

/// Each valley's logs are validated by any three of its four chargers.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (charger, valley) in (0..12).flat_map(|charger| (0..3).map(move |valley| (charger, valley))) {
        set_quorum_set(
            &mut cooperative,
            charger,
            valley,
            QuorumSet::new_flat(3, ChargerId::range(4 * valley..4 * valley + 4)),
        );
    }
    cooperative
}

fn holds_authorizations(cooperative: &Cooperative, charger: usize, log: ChargerId) -> bool {
    cooperative.machines[charger].get_node().get_replica().read_segment(log, 0).unwrap().get_authorized_start() == 0
}

#[test]
fn other_valleys_finalize_without_authorizations_and_statements_cover_one_valley() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.buy_energy(DriverId(1), ChargerId(9), 1_000).unwrap();
    cooperative.converge();
    assert_eq!(
        [1, 5, 10].map(|charger| holds_authorizations(&cooperative, charger, ChargerId(0))),
        [true, false, false]
    );
    let statement =
        cooperative.machines[0].get_node().get_statements().get_statement(ChargerId(5), Scope::Primary).unwrap();
    assert!(statement.list_sections().flat_map(|section| section.list_logs()).eq(ChargerId::range(4..8)));
    assert!(!cooperative.machines[0].get_node().get_statements().is_requested(ChargerId(5), Scope::Secondary));
}

#[test]
fn validator_votes_for_authorizations_that_stripped_entries_have_overtaken() {
    let (mut cooperative, mut branch) = (create_cooperative(), Branch::new(&FOUNDING, ChargerId(3)));
    (0..5).for_each(|_| branch.append_payment(DriverId(0), 100, DriverId(0)));
    let node = cooperative.machines[0].charger.get_node_mut();
    for segment in [&branch.get_tip_at(5).narrow(0, u32::MAX), branch.get_tip_at(2)] {
        node.receive_segments(&SegmentWriter::encode_all([segment])).unwrap();
    }
    cooperative.gossip_among(&[0, 1, 2, 8].map(ChargerId));
    let status = cooperative.machines[8].get_node().get_log_status(ChargerId(3)).unwrap();
    assert_eq!((status.held, status.finalized), (5, 2));
}

#[test]
fn authorizations_cross_a_valley_without_validators_once_the_log_is_overdue() {
    assert_finality_across_a_valley(|_| {});
}

#[test]
fn log_falls_overdue_at_a_relay_that_restarts_every_second_day() {
    assert_finality_across_a_valley(|cooperative| {
        if cooperative.time % (48 * 3_600) < 8 * 3_600 {
            cooperative.machines[4].restart(0);
        }
    });
}

/// Only charger 4 connects the two validators. `after_round` runs every eight hours.
fn assert_finality_across_a_valley(after_round: impl Fn(&mut Cooperative)) {
    let mut cooperative = create_cooperative();
    (0..12).for_each(|charger| {
        set_quorum_set(&mut cooperative, charger, 0, QuorumSet::new_flat(2, [0, 8].map(ChargerId)))
    });
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    for _ in 0..20 {
        cooperative.time += 8 * 3_600;
        for route in [[0, 4], [4, 8]] {
            cooperative.replace_courier();
            cooperative.gossip_among(&route.map(ChargerId));
        }
        after_round(&mut cooperative);
    }
    assert_eq!([0, 4, 8].map(|charger| cooperative.machines[charger].list_final_payments(ChargerId(0)).len()), [1; 3]);
}

#[test]
fn owner_can_require_a_neighbor_that_validates_other_valleys() {
    let mut cooperative = create_cooperative();
    set_quorum_set(
        &mut cooperative,
        8,
        0,
        QuorumSet {
            inner_sets: vec![QuorumSet::new_flat(3, ChargerId::range(0..4))],
            ..QuorumSet::new_flat(2, [ChargerId(9)])
        },
    );
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    for (route, expected_payment_count) in [([0, 1, 2, 10, 8], 0), ([0, 1, 2, 9, 8], 1)] {
        cooperative.gossip_among(&route.map(ChargerId));
        assert_eq!(
            cooperative.machines[8].list_final_payments(ChargerId(0)).len(),
            expected_payment_count,
            "route={route:?}"
        );
    }
}

#[test]
fn sale_of_a_destroyed_charger_becomes_final_through_a_valley_without_its_validators() {
    for is_held_stripped in [false, true] {
        let mut cooperative = create_cooperative();
        cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        if is_held_stripped {
            [0, 4].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
            cooperative.replace_courier();
        }
        assert!(cooperative.plug_in(DriverId(0), ChargerId(4), 0, usize::MAX).outcome.is_synced);
        for _ in 0..20 {
            cooperative.time += 8 * 3_600;
            cooperative.gossip_among(&[4, 1, 2, 3].map(ChargerId));
        }
        let payment_count = cooperative.machines[4].list_final_payments(ChargerId(0)).len();
        assert_eq!(payment_count, 2, "is_held_stripped={is_held_stripped}");
    }
}

#[test]
fn long_backlog_of_a_destroyed_charger_survives_the_restart_of_its_only_holder() {
    for (sale_count, stripped_count) in [(300, 0), (2, 2), (70, 66), (300, 300)] {
        let mut cooperative = create_cooperative();
        for index in 1..=sale_count {
            cooperative.buy_energy(DriverId(u32::from(index < sale_count)), ChargerId(0), 10).unwrap();
            if index == stripped_count {
                [0, 4].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
                cooperative.replace_courier();
            }
        }
        assert!(cooperative.plug_in(DriverId(0), ChargerId(4), 0, usize::MAX).outcome.is_synced);
        cooperative.machines[4].restart(0);
        for _ in 0..20 {
            cooperative.time += 8 * 3_600;
            cooperative.gossip_among(&[4, 1, 2, 3].map(ChargerId));
        }
        let payment_count = cooperative.machines[4].list_final_payments(ChargerId(0)).len();
        assert_eq!(payment_count, sale_count, "stripped_count={stripped_count}");
    }
}

#[test]
fn payer_without_a_relay_cache_gives_authorizations_to_a_charger_that_holds_the_stripped_entries() {
    for sale_count in [2, 70] {
        let mut cooperative = create_cooperative();
        for index in 1..=sale_count {
            cooperative.buy_energy(DriverId(u32::from(index < sale_count)), ChargerId(0), 10).unwrap();
        }
        [0, 4].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
        cooperative.replace_courier();
        crate::receipted_entries::restart_payer(&mut cooperative);
        assert!(cooperative.plug_in(DriverId(0), ChargerId(4), 0, usize::MAX).outcome.is_synced);
        for _ in 0..20 {
            cooperative.time += 8 * 3_600;
            cooperative.gossip_among(&[4, 1, 2, 3].map(ChargerId));
        }
        assert_eq!(cooperative.machines[4].list_final_payments(ChargerId(0)).len(), sale_count);
    }
}
