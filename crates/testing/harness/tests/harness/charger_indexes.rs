//! Chargers that two copies of the office enrol without knowing of each other.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, Machine, derive_key};
use cowbridge_node::Identity;
use cowbridge_office::{ChargerLifecycle, IndexReservations, LogStarter, MemoryLease, RecordRecovery};
use cowbridge_protocol::{
    ChargerId, ChargerInfo, DriverId, Epoch, Operation, PublicRecord, Record, RecordContent, ValidatorPlan,
};
use cowbridge_storage::MemoryDisk;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(5));
const OBSERVER: ChargerId = ChargerId(4);
const FOUNDERS: [ChargerId; 5] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), OBSERVER];

/// Gossips for longer than every timeout in the node.
fn gossip_for_two_weeks(cooperative: &mut Cooperative, machines: &[ChargerId]) {
    for _ in 0..14 {
        cooperative.gossip_among(machines);
        cooperative.time += 86_400;
    }
}

/// Adds the machine that `enrollment` enrols with the key of `key_index`, with `entry_count` entries in its log.
fn install_charger(cooperative: &mut Cooperative, enrollment: Arc<Record>, key_index: u32, entry_count: u32) {
    let id = enrollment.value.read_public().unwrap().get_enrollment().unwrap().0;
    let secret_key = derive_key("charger", key_index);
    let identity = Identity { enrollment: Some(enrollment), secret_key, ..FOUNDING.derive_identity(id) };
    let mut machine = Machine::provision(&FOUNDING.network, &identity, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    for driver in (100 * key_index..).take(entry_count as usize) {
        let node = machine.charger.get_node_mut();
        node.append_entry(vec![Operation::OpenAccount { driver: DriverId(driver) }], &[], cooperative.time).unwrap();
    }
    cooperative.machines.push(machine);
}

/// Enrols and installs machine 5, restores the office, and does the same for machine 6. Returns both indexes.
fn enroll_around_restore(cooperative: &mut Cooperative) -> [ChargerId; 2] {
    let (first_id, record) = ChargerLifecycle::new(&mut cooperative.office)
        .enroll_charger(Founding::describe_charger(ChargerId(5)), 0)
        .unwrap();
    install_charger(cooperative, record, 5, 1);
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&[5, 0, 1, 2, 3].map(ChargerId));
    cooperative.restore_office();
    let (second_id, record) = ChargerLifecycle::new(&mut cooperative.office)
        .enroll_charger(Founding::describe_charger(ChargerId(6)), cooperative.time)
        .unwrap();
    install_charger(cooperative, record, 6, 1);
    [first_id, second_id]
}

#[test]
fn chargers_enrolled_before_and_after_a_restore_both_become_final() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let ids = enroll_around_restore(&mut cooperative);
    assert_ne!(ids[0], ids[1]);
    cooperative.converge();
    let replica = cooperative.machines[0].get_node().get_replica();
    assert!(ids.iter().all(|&id| replica.get_final_length(id) > 0));
}

/// Enrols 128 chargers, and returns their indexes.
fn enroll_chargers(cooperative: &mut Cooperative, first_key_index: u32, reboots: bool) -> BTreeSet<ChargerId> {
    BTreeSet::from_iter((first_key_index..).take(128).map(|key_index| {
        if reboots && key_index % 4 == 1 {
            cooperative.office.lease_epoch_from(MemoryLease::new(key_index));
        }
        ChargerLifecycle::new(&mut cooperative.office)
            .enroll_charger(Founding::describe_charger(ChargerId(key_index)), 0)
            .unwrap()
            .0
    }))
}

#[test]
fn restored_office_avoids_128_lost_indexes_of_any_epoch() {
    for reboots in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let lost_indexes = enroll_chargers(&mut cooperative, 1_000, reboots);
        // Later epochs fill the gaps that earlier ones leave.
        assert!(lost_indexes.last() < Some(&ChargerId(5 + 128 + 256)), "reboots={reboots}");
        cooperative.restore_office();
        let new_indexes = enroll_chargers(&mut cooperative, 2_000, reboots);
        assert_eq!(lost_indexes.union(&new_indexes).count(), 256, "reboots={reboots}");
    }
}

#[test]
fn second_restore_avoids_the_indexes_of_the_first_once_one_of_them_has_returned() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.restore_office();
    let (_, returned_record) = ChargerLifecycle::new(&mut cooperative.office)
        .enroll_charger(Founding::describe_charger(ChargerId(5)), 0)
        .unwrap();
    let lost_indexes = enroll_chargers(&mut cooperative, 1_000, false);
    cooperative.time += 3_600;
    cooperative.restore_office();
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(OBSERVER, cooperative.time).unwrap();
    cooperative.office.get_node_mut().receive_record(returned_record, cooperative.time).unwrap();
    assert!(lost_indexes.is_disjoint(&enroll_chargers(&mut cooperative, 2_000, false)));
}

#[test]
fn copy_of_a_directory_avoids_the_indexes_of_the_original() {
    let [lost_indexes, new_indexes] = [0, 1].map(|copy_index| {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.restore_office();
        LogStarter::new(&mut cooperative.office).bind_directory([0; _], false);
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(OBSERVER, 0).unwrap();
        LogStarter::new(&mut cooperative.office).bind_directory([copy_index; _], false);
        enroll_chargers(&mut cooperative, 1_000 * (u32::from(copy_index) + 1), true)
    });
    assert!(lost_indexes.is_disjoint(&new_indexes));
}

#[test]
fn retiring_a_charger_enrolled_after_a_restore_keeps_finality_in_its_valley() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let [_, id] = enroll_around_restore(&mut cooperative);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(id, cooperative.time).unwrap();
    let first_courier =
        std::mem::replace(&mut cooperative.courier, FOUNDING.create_phone(DriverId(9), &MemoryDisk::new()));
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(OBSERVER);
    let directory = cooperative.machines[OBSERVER].get_node().get_replica().get_directory();
    assert_eq!(directory.get_key(id), Ok(&derive_key("charger", 6).get_public_key()));

    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    gossip_for_two_weeks(&mut cooperative, &FOUNDERS);
    cooperative.courier = first_courier;
    gossip_for_two_weeks(&mut cooperative, &FOUNDERS);
    (0..2).for_each(|_| cooperative.send_courier_to_office());
    let [validator, observer] = [ChargerId(1), OBSERVER].map(|id| cooperative.machines[id].get_node());
    let nodes = [validator, observer, cooperative.office.get_node()];
    assert_eq!(nodes.map(|node| node.get_replica().get_final_length(ChargerId(0))), [2; 3]);
}

/// Machines 5 and 6 both have index 5, as release 0.2.0 enrolled them. The validators first meet `known_machine`, and
/// the observer the other.
fn check_contested_index(known_machine: ChargerId, second_valley: &str) {
    const CONTESTED: ChargerId = ChargerId(5);
    let (mut cooperative, office) = (Cooperative::new(&FOUNDING), &FOUNDING.office_identity);
    for (key_index, epoch, valley, entry_count) in
        [(5, Epoch::FOUNDING, "valley", 3), (6, Epoch::new(1, 1), second_valley, 70)]
    {
        let info = ChargerInfo { valley: valley.into(), ..Founding::describe_charger(ChargerId(key_index)) };
        let enrollment = PublicRecord::EnrollCharger { charger: CONTESTED, info };
        let content = RecordContent::new_public(epoch.get_first_number(), &enrollment);
        let record = Record::sign(content, &office.network, &office.secret_key);
        install_charger(&mut cooperative, record.into(), key_index, entry_count);
    }
    cooperative.gossip_among(&[known_machine, ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)]);
    let final_claim = cooperative.machines[0].get_node().get_replica().get_final_claim(CONTESTED);
    assert!(final_claim.unwrap().length >= 3);
    cooperative.replace_courier();
    cooperative.gossip_among(&[ChargerId(5 + 6 - known_machine.0), OBSERVER]);
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    gossip_for_two_weeks(
        &mut cooperative,
        &[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), OBSERVER, ChargerId(5), ChargerId(6)],
    );
    cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
    cooperative.buy_energy(DriverId(1), OBSERVER, 1_000).unwrap();
    cooperative.gossip_among(&FOUNDERS);
    for _ in 0..4 {
        cooperative.send_courier_to_office();
        cooperative.run_relay_contact(ChargerId(0));
    }

    let expected_lengths = FOUNDERS.map(|id| cooperative.machines[id].get_node().get_replica().get_held_length(id));
    let founders = FOUNDERS.iter().map(|&id| cooperative.machines[id].get_node());
    for node in founders.chain([cooperative.office.get_node()]) {
        let (replica, peer) = (node.get_replica(), node.get_identity().peer);
        let case = format!("known_machine={known_machine}, second_valley={second_valley}, peer={peer:?}");
        assert_eq!(FOUNDERS.map(|id| replica.get_final_length(id)), expected_lengths, "{case}");
        assert_eq!(replica.get_final_claim(CONTESTED), final_claim, "{case}");
        assert_eq!(
            replica.get_directory().get_charger(CONTESTED),
            Some(&Founding::describe_charger(ChargerId(5))),
            "{case}"
        );
        assert!(!node.is_active(CONTESTED) && node.get_evidence().is_empty(), "{case}");
    }
    RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
    assert_eq!(cooperative.office.find_hold(false), None);
}

#[test]
fn contested_index_is_retired_and_keeps_its_final_entries_in_any_order_of_arrival() {
    for second_valley in ["valley", "other-valley"] {
        [5, 6].map(ChargerId).into_iter().for_each(|known_machine| check_contested_index(known_machine, second_valley));
    }
}

/// The lowest enrolment gives the log a valley or a first plan under which the other machine could not have switched.
#[test]
fn final_switch_entry_stays_valid_once_its_index_is_contested() {
    const CONTESTED: ChargerId = ChargerId(5);
    let (office, plan_number) = (&FOUNDING.office_identity, Epoch::FOUNDING.get_first_number() + 1);
    let sign_record = |number, record| {
        Arc::new(Record::sign(RecordContent::new_public(number, &record), &office.network, &office.secret_key))
    };
    let (charger, info) = (CONTESTED, Founding::describe_charger(ChargerId(5)));
    for lowest_enrollment in [
        PublicRecord::EnrollChargerUnderPlan { charger, info: info.clone(), plan: plan_number },
        PublicRecord::EnrollCharger { charger, info: ChargerInfo { valley: "other-valley".into(), ..info } },
    ] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let enrollment = PublicRecord::EnrollCharger { charger, info: Founding::describe_charger(ChargerId(6)) };
        install_charger(&mut cooperative, sign_record(Epoch::new(2, 2).get_first_number(), enrollment), 6, 1);
        let plan = ValidatorPlan {
            valley: "valley".into(),
            founding_set_hash: ValidatorPlan::hash_quorum_set(&QuorumSet::new_flat(3, ChargerId::range(0..4))),
            is_regional: false,
            threshold: 4,
            validators: FOUNDERS.into(),
        };
        let mut spread_record = |record| {
            cooperative.machines[0].charger.get_node_mut().receive_record(record, 0).unwrap();
            (0..2).for_each(|_| {
                cooperative.gossip_among(&[
                    ChargerId(0),
                    ChargerId(1),
                    ChargerId(2),
                    ChargerId(3),
                    OBSERVER,
                    ChargerId(5),
                ])
            });
        };
        spread_record(sign_record(plan_number, PublicRecord::PlanValidators(plan)));
        spread_record(sign_record(Epoch::new(1, 1).get_first_number(), lowest_enrollment.clone()));
        cooperative.machines[OBSERVER].replace_data_disk(MemoryDisk::new());
        cooperative.gossip_among(&FOUNDERS);
        let final_lengths = [ChargerId(0), OBSERVER]
            .map(|id| cooperative.machines[id].get_node().get_replica().get_final_length(CONTESTED));
        assert_eq!(final_lengths, [2; 2], "{lowest_enrollment:?}");
    }
}

/// Returns the index of the machine's accepted reservation, after a courier has toured the office and `validators`.
fn find_accepted_index(
    cooperative: &mut Cooperative,
    validators: &[ChargerId],
    machine_key: [u8; 32],
) -> Option<ChargerId> {
    cooperative.replace_courier();
    for _ in 0..2 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(validators);
    }
    cooperative.send_courier_to_office();
    let status =
        IndexReservations::new(&cooperative.office).list_statuses(machine_key).find(|status| status.is_accepted());
    status.map(|status| status.reservation.charger)
}

#[test]
fn validators_never_accept_two_reservations_of_one_index() {
    // The draw depends on the key, so both copies choose one index.
    let key = derive_key("charger", 5).get_public_key();
    for (first_count, second_count) in [(2, 2), (3, 3), (2, 3), (1, 3), (4, 4)] {
        let (mut cooperative, mut drawn_indexes) = (Cooperative::new(&FOUNDING), BTreeSet::new());
        let tours = [([1; 32], &FOUNDERS[..first_count]), ([2; 32], &FOUNDERS[4 - second_count..4])];
        let indexes = tours.map(|(machine_key, validators)| {
            cooperative.time += 3_600;
            cooperative.restore_office();
            ChargerLifecycle::new(&mut cooperative.office).reserve_index(key, machine_key, cooperative.time).unwrap();
            let statuses = IndexReservations::new(&cooperative.office).list_statuses(machine_key);
            drawn_indexes.extend(statuses.map(|status| status.reservation.charger));
            find_accepted_index(&mut cooperative, validators, machine_key)
        });
        let case = format!("first_count={first_count}, second_count={second_count}");
        assert_eq!(drawn_indexes.len(), 1, "{case}");
        let is_second_unopposed = first_count + second_count <= 4 && second_count >= 3;
        assert_eq!(indexes.map(|index| index.is_some()), [first_count >= 3, is_second_unopposed], "{case}");

        assert_eq!(find_accepted_index(&mut cooperative, &FOUNDERS, [2; 32]), None, "{case}");
        let info = Founding::describe_charger(ChargerId(6));
        ChargerLifecycle::new(&mut cooperative.office).reserve_index(info.key, [2; 32], cooperative.time).unwrap();
        let index =
            find_accepted_index(&mut cooperative, &FOUNDERS, [2; 32]).expect("a second reservation is accepted");
        let (id, record) =
            ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).unwrap();
        assert!(id == index && !drawn_indexes.contains(&id), "{case}");
        install_charger(&mut cooperative, record, 6, 1);
        cooperative.converge();
        assert_eq!(cooperative.machines[0].get_node().get_replica().get_final_length(id), 1, "{case}");
    }
}

#[test]
fn original_office_takes_no_index_that_a_copy_can_reserve() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    LogStarter::new(&mut cooperative.office).bind_directory([0; _], true);
    let original_indexes = BTreeSet::from_iter(
        [1, 2, 3, 4].into_iter().flat_map(|batch| enroll_chargers(&mut cooperative, 1_000 * batch, false)),
    );
    cooperative.restore_office();
    for key_index in 0..32 {
        let key = derive_key("charger", 5 + key_index).get_public_key();
        ChargerLifecycle::new(&mut cooperative.office).reserve_index(key, [0; _], 0).unwrap();
    }
    let statuses = IndexReservations::new(&cooperative.office).list_statuses([0; _]);
    let reserved_indexes = BTreeSet::from_iter(statuses.map(|status| status.reservation.charger));
    assert_eq!(original_indexes.union(&reserved_indexes).count(), 512 + 32);
}
