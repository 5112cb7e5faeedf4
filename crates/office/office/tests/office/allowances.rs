//! The allowances in an answer to a wallet.

use std::collections::BTreeSet;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Founding, derive_key};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{AccountKeys, AllowanceIssuer, Allowances, Office};
use cowbridge_protocol::{ChargerId, ChargerInfo, TopUpRequest};
use cowbridge_storage::MemoryDisk;

const VALLEY_CHARGER_COUNT: u32 = 64;

/// Signs an allowance for every charger. Returns the valleys that the answer to a top-up in `funded_valleys` covers.
fn list_notified_valleys(
    valley_count: u32,
    find_latitude: impl Fn(u32) -> Option<f32>,
    funded_valleys: &[u32],
) -> BTreeSet<u32> {
    let describe_charger = |charger: ChargerId| {
        let valley = charger.0 / VALLEY_CHARGER_COUNT;
        let position = find_latitude(valley).map(|latitude| (latitude, 8.0));
        ChargerInfo { valley: format!("V{valley}"), position, ..Founding::describe_charger(charger) }
    };
    let chargers = ChargerId::range(0..valley_count * VALLEY_CHARGER_COUNT).map(describe_charger);
    let founding = Founding::without_members(chargers.collect());
    let mut disks = Disks { data: Box::new(MemoryDisk::new()), secure: Box::new(MemoryDisk::new()) };
    provision_identity(&mut *disks.secure, &founding.office_identity).unwrap();
    let mut office = Office::open(founding.network, QuorumSet::new_flat(3, ChargerId::range(0..4)), disks, 0).unwrap();
    let caps_wh = Allowances::new(&office).assign_equal_caps(100_000);
    AllowanceIssuer::new(&mut office).sign_allowances(&caps_wh, 50_000, 0).unwrap();
    let key = derive_key("driver", 0).get_public_key();
    AccountKeys::new(&mut office).enroll_driver(key, 0).unwrap();
    let parts_wh = funded_valleys.iter().map(|valley| (ChargerId(valley * VALLEY_CHARGER_COUNT), 10_000)).collect();
    let request = TopUpRequest { key, parts_wh, last_record: None, records: Vec::new() };
    let notifications = office.top_up(&request, "R1", 0).unwrap().summary.unwrap().allowances;
    let all_notifications = Allowances::new(&office).list_allowance_notifications();
    // Each record names the chargers of one valley.
    assert!(notifications.iter().all(|notification| all_notifications.contains(notification)));
    notifications.iter().map(|notification| notification.chargers[0].0 / VALLEY_CHARGER_COUNT).collect()
}

#[test]
fn answer_has_all_allowances_of_2048_chargers() {
    assert_eq!(list_notified_valleys(32, |_| None, &[31]), (0..32).collect());
}

#[test]
fn answer_has_the_allowances_of_the_2048_chargers_nearest_to_the_credit() {
    // Valleys with an odd index are far in the north.
    let find_latitude = |valley| Some(40.0 + (valley % 2 * 200 + valley) as f32 / 10.0);
    assert_eq!(list_notified_valleys(80, find_latitude, &[0]), (0..64).step_by(2).collect());
    let expected = (0..32).step_by(2).chain((49..80).step_by(2)).collect();
    assert_eq!(list_notified_valleys(80, find_latitude, &[0, 79]), expected);
}

#[test]
fn answer_without_positions_has_the_allowances_of_adjacent_valleys_in_the_roster() {
    assert_eq!(list_notified_valleys(80, |_| None, &[79]), (48..80).collect());
}
