//! Chargers and phones that come and go.

use cowbridge_harness::{Cooperative, Founding, Machine, OPENING_WH, derive_key};
use cowbridge_node::Identity;
use cowbridge_office::{AccountKeys, ChargerLifecycle};
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, DriverId, TopUpRequest};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::Refusal;

#[test]
fn late_charger_sells_at_once_and_catches_up() {
    let mut cooperative = Cooperative::default();
    (0..70).for_each(|index| _ = cooperative.buy_energy(DriverId(index % 3), ChargerId(1), 10).unwrap());
    cooperative.converge();
    let (id, record) = ChargerLifecycle::new(&mut cooperative.office)
        .enroll_charger(Founding::describe_charger(ChargerId(4)), cooperative.time)
        .unwrap();
    let identity = Identity { enrollment: Some(record), ..cooperative.founding.derive_identity(id) };
    let quorum_set = cooperative.machines[0].policy.clone();
    cooperative.machines.push(Machine::provision(&cooperative.founding.network, &identity, quorum_set));
    let request = TopUpRequest {
        key: cooperative.phones[0].get_public_key(),
        parts_wh: vec![(id, 8_000)],
        last_record: None,
        records: Vec::new(),
    };
    cooperative.phones[0].apply_update(&cooperative.office.top_up(&request, "a", cooperative.time).unwrap()).unwrap();
    let receipt = cooperative.buy_energy(DriverId(0), id, 9_000).unwrap();
    cooperative.replace_courier();
    cooperative.converge();
    assert_eq!(cooperative.machines[2].list_final_payments(id), [(receipt.terms.sequence, DriverId(0), 8_000)]);
    for charger in [0, id.to_index()] {
        cooperative.machines[charger].replace_data_disk(MemoryDisk::new());
        cooperative.converge();
    }
}

#[test]
fn phone_knows_a_late_charger_without_its_relay_cache() {
    let mut cooperative = Cooperative::default();
    let charger = Founding::describe_charger(ChargerId(4));
    let (id, _) = ChargerLifecycle::new(&mut cooperative.office).enroll_charger(charger, 0).unwrap();
    let (phone, mut disk) = (&mut cooperative.phones[0], cooperative.phone_disks[0].clone());
    let request = TopUpRequest { parts_wh: vec![(id, 8_000)], ..phone.request_top_up(1, 0) };
    phone.apply_update(&cooperative.office.top_up(&request, "a", 0).unwrap()).unwrap();
    phone.save_relay(0).unwrap();
    ["relay", "relay.0", "relay.1"].into_iter().for_each(|file| disk.replace(file, &[]).unwrap());
    let balance = Phone::open(cooperative.founding.region.clone(), Box::new(disk)).unwrap().get_balance(0);
    assert_eq!((balance.get_total_wh(), balance.stranded), (4 * i64::from(OPENING_WH) + 8_000, Vec::new()));
}

#[test]
fn retired_charger_sells_nothing_even_with_an_empty_disk() {
    let mut cooperative = Cooperative::default();
    let receipt = cooperative.buy_energy(DriverId(0), ChargerId(3), 1_000).unwrap();
    cooperative.converge();
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(3), cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    for machine in &cooperative.machines {
        assert!(machine.get_node().get_log_status(ChargerId(3)).unwrap().is_stopped);
        assert_eq!(machine.list_final_payments(ChargerId(3)), [(receipt.terms.sequence, DriverId(0), 1_000)]);
    }
    assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(3), 1_000), Err(Refusal::Untrusted));
    cooperative.machines[3].replace_data_disk(MemoryDisk::new());
    assert_eq!(cooperative.buy_energy(DriverId(2), ChargerId(3), 1_000), Err(Refusal::Untrusted));
}

#[test]
fn replacement_phone_inherits_the_credit_and_locks_out_the_lost_one() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    let region = cooperative.founding.region.clone();
    let mut phone = Phone::create(region, derive_key("replacement", 0), Box::new(MemoryDisk::new())).unwrap();
    phone
        .apply_update(
            &AccountKeys::new(&mut cooperative.office)
                .replace_key(DriverId(0), phone.get_public_key(), cooperative.time)
                .unwrap(),
        )
        .unwrap();
    let lost_phone = std::mem::replace(&mut cooperative.phones[0], phone);
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 99_000).unwrap().terms.paid_wh, OPENING_WH - 1_000);
    cooperative.converge();
    cooperative.phones[0] = lost_phone;
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(2), 1_000), Err(Refusal::UnknownKey));
}

#[test]
fn blocked_and_unenrolled_phones_relay_but_buy_nothing() {
    let mut cooperative = Cooperative::default();
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(1));
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 1_000), Err(Refusal::AccountBlocked));
    cooperative.phones[1] = cooperative.founding.create_phone(DriverId(99), &MemoryDisk::new());
    assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(1), 1_000), Err(Refusal::UnknownKey));
}
