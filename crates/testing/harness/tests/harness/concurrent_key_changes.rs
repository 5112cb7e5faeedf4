//! Changes of the ledger key that do not know each other, and their joint key.

use cowbridge_harness::{Cooperative, Founding};
use cowbridge_ledger::Citations;
use cowbridge_node::{Disks, Replica, provision_identity};
use cowbridge_office::{Destinations, FormatActivation, LedgerKeyChanger, LedgerKeyStatus, Office};
use cowbridge_protocol::{ChargerId, KeyId, LedgerFormat};
use cowbridge_storage::{Disk, MemoryDisk};

use crate::ledger_keys::{
    DRIVER, FOUNDING, REMOTE, SECOND_THIEF, SELLER, THIEF, VALIDATORS, assert_convergence, can_decrypt, get_replica,
    gossip_everywhere, list_current_keys, report_theft, top_up_at,
};

/// A lost office excludes [`THIEF`], and the restored one [`SECOND_THIEF`]. All chargers but [`REMOTE`] get both
/// changes.
fn make_concurrent_changes(founding: &'static Founding, format: LedgerFormat) -> (Cooperative, [KeyId; 2]) {
    let mut cooperative = Cooperative::new(founding);
    let ids = [THIEF, SECOND_THIEF].map(|thief| {
        cooperative.restore_office();
        cooperative.replace_courier();
        let id = report_theft(&mut cooperative, thief);
        cooperative.gossip_among(&[&VALIDATORS[..], &[THIEF, SECOND_THIEF]].concat());
        id
    });
    assert_eq!(get_replica(&cooperative, SELLER).get_directory().get_active_format(), format);
    (cooperative, ids)
}

#[test]
fn neither_thief_reads_a_sale_between_concurrent_changes_and_their_merge() {
    for has_data_loss in [false, true] {
        let (mut cooperative, _) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_5);
        let joint_id = get_replica(&cooperative, SELLER).get_write_key();
        for charger in [SELLER, VALIDATORS[1]] {
            match has_data_loss {
                true => cooperative.machines[charger].replace_data_disk(MemoryDisk::new()),
                false => cooperative.machines[charger].restart(0),
            }
            assert_eq!(get_replica(&cooperative, charger).get_write_key(), joint_id);
        }
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..7)));
        let mut receipts = vec![cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap()];
        assert_convergence(&mut cooperative);
        let office_replica = cooperative.office.get_node().get_replica();
        assert_eq!(office_replica.get_final_length(SELLER), get_replica(&cooperative, SELLER).get_held_length(SELLER));
        assert_eq!(LedgerKeyStatus::read(&cooperative.office).unwrap().waiting_chargers, [""; 0]);
        let grant = top_up_at(&mut cooperative, SELLER);
        let keys = get_replica(&cooperative, SELLER).get_ledger_keys();
        assert!(grant.value.read_key_id(FOUNDING.get_network(), keys).is_some(), "the grant is under the founding key");

        assert!(LedgerKeyChanger::new(&mut cooperative.office).sign_urgent_change(cooperative.time).unwrap());
        gossip_everywhere(&mut cooperative);
        assert_eq!(Vec::from_iter(get_replica(&cooperative, SELLER).get_write_key()), list_current_keys(&cooperative));
        receipts.push(cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap());
        assert_convergence(&mut cooperative);
        for (thief, receipt) in
            [THIEF, SECOND_THIEF].into_iter().flat_map(|it| [(it, &receipts[0]), (it, &receipts[1])])
        {
            assert!(!can_decrypt(&cooperative, thief, receipt), "thief={thief} has_data_loss={has_data_loss}");
        }
    }
}

#[test]
fn charger_that_gets_only_the_merged_key_reads_entries_under_the_joint_one() {
    let (mut cooperative, _) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_5);
    cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    cooperative.gossip_among(&VALIDATORS);
    cooperative.send_courier_to_office();
    assert!(LedgerKeyChanger::new(&mut cooperative.office).sign_urgent_change(cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&VALIDATORS);
    cooperative.replace_courier();
    assert!(get_replica(&cooperative, REMOTE).get_ledger_keys().get_changed_keys().is_empty());
    assert_convergence(&mut cooperative);
    assert_eq!(cooperative.machines[REMOTE].list_final_payments(SELLER).len(), 1);
}

#[test]
fn charger_writes_under_no_joint_key_before_format_4_is_active() {
    let founding = Founding::new(7).with_format(LedgerFormat::VERSION_3);
    let (mut cooperative, ids) = make_concurrent_changes(Box::leak(founding.into()), LedgerFormat::VERSION_3);
    assert_eq!(get_replica(&cooperative, SELLER).get_write_key(), Some(ids[0]));
    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap());
    gossip_everywhere(&mut cooperative);
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    assert!(!can_decrypt(&cooperative, THIEF, &receipt) && !can_decrypt(&cooperative, SECOND_THIEF, &receipt));
}

/// The package of release 0.4.0 knows no joint key, and selects its last member. No log can select a key twice.
#[test]
fn charger_sells_after_a_fallback_has_left_the_joint_key() {
    let (mut cooperative, ids) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_5);
    let (node, time) = (cooperative.machines[SELLER].charger.get_node_mut(), cooperative.time);
    node.append_entry(vec![cowbridge_protocol::Operation::SelectKey(ids[1])], &[], time).unwrap();
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    assert!(!can_decrypt(&cooperative, SECOND_THIEF, &receipt));

    gossip_everywhere(&mut cooperative);
    assert!(LedgerKeyChanger::new(&mut cooperative.office).sign_urgent_change(cooperative.time).unwrap());
    gossip_everywhere(&mut cooperative);
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    assert!(!can_decrypt(&cooperative, THIEF, &receipt) && !can_decrypt(&cooperative, SECOND_THIEF, &receipt));
    assert_convergence(&mut cooperative);
}

#[test]
fn office_opens_a_snapshot_whose_header_predates_the_change() {
    reopen_office_after_changes_during_a_snapshot(|cooperative| report_theft(cooperative, THIEF));
}

#[test]
fn office_opens_a_snapshot_whose_header_predates_a_joint_key() {
    reopen_office_after_changes_during_a_snapshot(|cooperative| {
        let first_id = report_theft(cooperative, THIEF);
        cooperative.gossip_among(&VALIDATORS);
        let first_office = std::mem::replace(&mut cooperative.office, Cooperative::new(&FOUNDING).office);
        cooperative.restore_office();
        cooperative.replace_courier();
        let second_id = report_theft(cooperative, SECOND_THIEF);
        cooperative.gossip_among(&VALIDATORS);
        cooperative.office = first_office;
        let changes = get_replica(cooperative, SELLER).get_directory().get_key_changes();
        changes.find_write_id(&[first_id, second_id]).unwrap()
    });
}

/// `change_keys` returns the key that [`SELLER`] then selects.
fn reopen_office_after_changes_during_a_snapshot(change_keys: impl FnOnce(&mut Cooperative) -> KeyId) {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (data, mut secure, policy) = (MemoryDisk::new(), MemoryDisk::new(), cooperative.machines[0].policy.clone());
    provision_identity(&mut secure, &FOUNDING.office_identity).unwrap();
    let open_office = || {
        let disks = Disks { data: Box::new(data.clone()), secure: Box::new(secure.clone()) };
        Office::open(FOUNDING.network.clone(), policy.clone(), disks, 0).unwrap()
    };
    cooperative.office = open_office();
    let node = cooperative.office.get_node_mut();
    node.defer_compaction();
    node.receive_records(crate::disks::sign_filler_records_from(&FOUNDING, 2_000), 0).unwrap();
    node.commit(0).unwrap();
    while data.get_size("snapshot.new").unwrap() == 0 {
        assert!(node.run_compaction_step(1, 0).unwrap());
    }
    let id = change_keys(&mut cooperative);
    gossip_everywhere(&mut cooperative);
    while cooperative.office.get_node_mut().run_compaction_step(usize::MAX, 0).unwrap() {}
    let office = open_office();
    assert_eq!(office.get_node().get_replica().get_selected_key(SELLER), Some(id));
    let find_key = |replica: &Replica| replica.get_ledger_keys().find_key(Some(id)).unwrap().0;
    assert_eq!(find_key(office.get_node().get_replica()), find_key(get_replica(&cooperative, SELLER)));
}

#[test]
fn copies_of_the_office_that_exclude_the_same_charger_agree_on_the_key() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    cooperative.restore_office();
    cooperative.replace_courier();
    report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(REMOTE);
    assert_convergence(&mut cooperative);
    assert_eq!(list_current_keys(&cooperative), [id]);
    assert!(!Destinations::new(&cooperative.office).can_hold_credit(THIEF));
}
