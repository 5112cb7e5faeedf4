//! Changes of the ledger key: who can read what, and that sales and finality go on.

use std::sync::{Arc, LazyLock};

use cowbridge_harness::{Branch, Cooperative, Founding, Machine, ScriptedCharger, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_node::{Disks, Identity, RecordLookup, Replica, provision_identity};
use cowbridge_office::{
    ChargerLifecycle, Destinations, Fleet, FormatActivation, Installation, LedgerKeyChanger, LedgerKeyStatus, Office,
    ValidatorPlanner,
};
use cowbridge_phone::Phone;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    Accusation, ChargerId, DriverId, Evidence, KeyId, KeyPage, LedgerFormat, LedgerKey, MAX_ENTRY_BYTES, Operation,
    Receipt, ReceiptTerms, Record, Stream, TopUpRequest, TransferOrder, VerifyError,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{ContactError, DEFAULT_WINDOW_BYTES, KeyDelivery, KeyPosition, Message, OrderResult, Summary};

use crate::known_issues_storage::deliver_office_records;

const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const SELLER: ChargerId = VALIDATORS[0];
const REMOTE: ChargerId = ChargerId(4);
const THIEF: ChargerId = ChargerId(5);
const SECOND_THIEF: ChargerId = ChargerId(6);
const DRIVER: DriverId = DriverId(0);
const DAY_S: i64 = 86_400;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(7));

fn get_replica(cooperative: &Cooperative, charger: ChargerId) -> &Replica {
    cooperative.machines[charger.to_index()].get_node().get_replica()
}

fn list_current_keys(cooperative: &Cooperative) -> Vec<KeyId> {
    let changes = cooperative.office.get_node().get_replica().get_directory().get_key_changes();
    changes.list_current_changes().map(|change| change.id).collect()
}

/// Returns the new key, which the courier then carries.
fn report_theft(cooperative: &mut Cooperative, charger: ChargerId) -> KeyId {
    LedgerKeyChanger::new(&mut cooperative.office).report_theft(charger, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    list_current_keys(cooperative)[0]
}

fn gossip_everywhere(cooperative: &mut Cooperative) {
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&Vec::from_iter(cooperative.machines.iter().map(|machine| machine.charger.get_id())));
    cooperative.send_courier_to_office();
}

/// Requires that all entries of the chargers below [`THIEF`] are final at each of them, and that none is convicted.
#[track_caller]
fn assert_convergence(cooperative: &mut Cooperative) {
    gossip_everywhere(cooperative);
    for machine in &cooperative.machines[..THIEF.to_index()] {
        let (id, status) = (machine.charger.get_id(), machine.get_node().get_status());
        assert_eq!(machine.list_final_claims(), cooperative.machines[0].list_final_claims(), "charger={id}");
        assert_eq!(status.applied_entry_count, status.held_entry_count, "charger={id}");
        assert_eq!((status.unavailable, status.recovering_log_count), (None, 0), "charger={id}");
    }
    assert!(cooperative.machines.iter().all(|machine| machine.get_node().get_evidence().is_empty()));
}

/// Returns whether any key that `reader` holds decrypts either stream of the entry of `receipt`.
fn can_decrypt(cooperative: &Cooperative, reader: ChargerId, receipt: &Receipt) -> bool {
    let ReceiptTerms { charger, sequence, .. } = receipt.terms;
    let (origin, keys) = (get_replica(cooperative, charger), get_replica(cooperative, reader).get_ledger_keys());
    let segment = origin.read_segment(charger, sequence).unwrap();
    let decrypt =
        |key: &LedgerKey, stream| segment.decrypt(key, stream, sequence, &mut [0; MAX_ENTRY_BYTES]).map(Vec::from);
    let true_key = origin.get_entry_key(origin.get_checked_state(charger).unwrap(), sequence);
    keys.get_changed_keys().values().chain([keys.get_founding_key()]).any(|key| {
        let is_readable = |stream| decrypt(key, stream).is_some_and(|bytes| Some(bytes) == decrypt(true_key, stream));
        [Stream::Operations, Stream::Authorizations].into_iter().any(is_readable)
    })
}

/// Returns the grant, which the wallet gets without any other update.
fn top_up_at(cooperative: &mut Cooperative, charger: ChargerId) -> Arc<Record> {
    cooperative.time += 60;
    let phone = &mut cooperative.phones[0];
    let (key, parts_wh) = (phone.get_public_key(), vec![(charger, 200_000)]);
    let request = TopUpRequest { key, parts_wh, last_record: None, records: Vec::new() };
    let update = cooperative.office.top_up(&request, &cooperative.time.to_string(), cooperative.time).unwrap();
    phone.apply_update(&update).unwrap();
    update.grants.last().unwrap().record.clone()
}

fn can_read_record(cooperative: &Cooperative, reader: ChargerId, record: &Record) -> bool {
    record.value.read_private(FOUNDING.get_network(), get_replica(cooperative, reader).get_ledger_keys()).is_some()
}

#[test]
fn thief_holds_later_sales_and_cannot_decrypt_them_or_later_grants() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let old_receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    let new_receipt = cooperative.buy_energy(DRIVER, SELLER, 2_000).unwrap();
    assert_eq!(LedgerKeyStatus::read(&cooperative.office).unwrap().waiting_chargers.len(), 6);
    assert_convergence(&mut cooperative);
    assert_eq!(LedgerKeyStatus::read(&cooperative.office).unwrap().waiting_chargers, [""; 0]);
    assert!(get_replica(&cooperative, THIEF).get_held_length(SELLER) > new_receipt.terms.sequence);
    assert!(can_decrypt(&cooperative, THIEF, &old_receipt) && !can_decrypt(&cooperative, THIEF, &new_receipt));
    assert_eq!(cooperative.machines[REMOTE.to_index()].list_final_payments(SELLER).len(), 2);
    let selection = get_replica(&cooperative, THIEF).read_entry(SELLER, old_receipt.terms.sequence + 1).unwrap();
    assert_eq!(selection.operations, [Operation::SelectKey(id)], "the close of the earlier session follows it");
    let grant = top_up_at(&mut cooperative, SELLER);
    assert!(can_read_record(&cooperative, REMOTE, &grant) && !can_read_record(&cooperative, THIEF, &grant));
}

#[test]
fn last_receipt_of_a_stolen_charger_becomes_final_after_the_change() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let receipt = cooperative.buy_energy(DRIVER, THIEF, 1_000).unwrap();
    report_theft(&mut cooperative, THIEF);
    cooperative.gossip_among(&VALIDATORS);
    cooperative.plug_in(DRIVER, SELLER, 0, usize::MAX);
    cooperative.gossip_among(&VALIDATORS);
    assert_eq!(cooperative.machines[1].list_final_payments(THIEF), [(receipt.terms.sequence, DRIVER, 1_000)]);
}

#[test]
fn charger_that_is_cut_off_sells_new_top_ups_and_catches_up_across_two_changes() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for thief in [THIEF, SECOND_THIEF] {
        report_theft(&mut cooperative, thief);
        cooperative.gossip_among(&VALIDATORS);
        cooperative.buy_energy(DriverId(1), SELLER, 1_000).unwrap();
        cooperative.send_courier_to_office();
        cooperative.top_up(DriverId(1), 5_000);
        cooperative.time += 15 * DAY_S;
        top_up_at(&mut cooperative, REMOTE);
        assert_eq!(cooperative.buy_energy(DRIVER, REMOTE, 200_000).unwrap().terms.paid_wh, 200_000);
    }
    assert_eq!(get_replica(&cooperative, REMOTE).get_write_key(), None);
    assert_convergence(&mut cooperative);
    assert_eq!(cooperative.machines[REMOTE.to_index()].list_final_payments(SELLER).len(), 2);
}

#[test]
fn record_that_precedes_its_key_is_fetched_again() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    cooperative.gossip_among(&VALIDATORS);
    cooperative.send_courier_to_office();
    let grant = top_up_at(&mut cooperative, SELLER);
    cooperative.machines[REMOTE.to_index()].charger.get_node_mut().receive_record(grant.clone(), 0).unwrap();
    assert!(!get_replica(&cooperative, REMOTE).get_held_records().contains(&grant.value.number));
    assert_convergence(&mut cooperative);
    assert!(
        RecordLookup::new(get_replica(&cooperative, REMOTE))
            .list_grants(DRIVER, 0)
            .grants
            .contains_key(&grant.value.number)
    );
}

#[test]
fn no_power_loss_or_lost_data_directory_returns_a_charger_to_the_old_key() {
    let mut unselected_count = 0;
    for write_count in 0.. {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.buy_energy(DRIVER, REMOTE, 1_000).unwrap();
        report_theft(&mut cooperative, THIEF);
        let machine = &cooperative.machines[REMOTE];
        let old_disk = machine.data.copy_contents();
        machine.fault_plan.fail_after(write_count, FaultTiming::Torn, FaultKind::SyncFailed);
        let is_complete = cooperative.run_relay_contact(REMOTE).error.is_none();
        cooperative.machines[REMOTE].restart(write_count);
        let original = cooperative.machines[REMOTE].duplicate().unwrap();
        let replica = original.get_node().get_replica();
        let has_key = replica.get_write_key().is_some();
        unselected_count += u32::from(has_key && replica.get_selected_key(REMOTE).is_none());
        for (driver, disk) in (0..).zip([original.data.copy_contents(), old_disk, MemoryDisk::new()]) {
            cooperative.machines[REMOTE] = original.duplicate().unwrap();
            cooperative.machines[REMOTE].replace_data_disk(disk);
            let receipt = cooperative.buy_energy(DriverId(driver), REMOTE, 1_000).unwrap();
            assert_eq!(can_decrypt(&cooperative, THIEF, &receipt), !has_key, "write_count={write_count}");
        }
        assert_convergence(&mut cooperative);
        if is_complete {
            assert!(has_key);
            break;
        }
    }
    assert!(unselected_count > 0, "no power loss fell between the key and its selection");
}

#[test]
fn key_change_survives_in_the_secure_directory_alone() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(REMOTE);
    cooperative.restore_office();
    cooperative.replace_courier();
    cooperative.machines[REMOTE.to_index()].replace_data_disk(MemoryDisk::new());
    gossip_everywhere(&mut cooperative);
    assert_convergence(&mut cooperative);
    assert_eq!(get_replica(&cooperative, SELLER).get_write_key(), Some(id));
    assert_eq!(get_replica(&cooperative, THIEF).get_write_key(), None);
}

#[test]
fn key_that_a_restored_office_gives_to_a_thief_is_refused_and_then_replaced() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let first_id = report_theft(&mut cooperative, THIEF);
    cooperative.gossip_among(&VALIDATORS);
    cooperative.restore_office();
    cooperative.replace_courier();
    report_theft(&mut cooperative, REMOTE);
    let leaked_id = report_theft(&mut cooperative, SECOND_THIEF);
    cooperative.run_relay_contact(THIEF);
    cooperative.run_relay_contact(SELLER);
    for charger in [THIEF, SELLER] {
        assert!(get_replica(&cooperative, charger).get_ledger_keys().has_key(leaked_id));
    }
    let changes = get_replica(&cooperative, SELLER).get_directory().get_key_changes();
    assert_eq!(
        get_replica(&cooperative, SELLER).get_write_key(),
        Some(changes.find_write_id(&[first_id, leaked_id]).unwrap())
    );
    let first_receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    gossip_everywhere(&mut cooperative);
    for is_change_expected in [true, false] {
        let mut changer = LedgerKeyChanger::new(&mut cooperative.office);
        assert_eq!(changer.sign_urgent_change(cooperative.time).unwrap(), is_change_expected);
    }
    gossip_everywhere(&mut cooperative);
    let second_receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    gossip_everywhere(&mut cooperative);
    assert!(!can_decrypt(&cooperative, THIEF, &first_receipt));
    assert!([REMOTE, THIEF, SECOND_THIEF].iter().all(|&thief| !can_decrypt(&cooperative, thief, &second_receipt)));
    assert_eq!(cooperative.machines[1].list_final_payments(SELLER).len(), 2);
}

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
        let (mut cooperative, _) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_4);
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
    let (mut cooperative, _) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_4);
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
    let (mut cooperative, ids) = make_concurrent_changes(&FOUNDING, LedgerFormat::VERSION_4);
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

#[test]
fn retirements_and_convictions_share_one_change_per_week() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let sign_change = |cooperative: &mut Cooperative, day| {
        LedgerKeyChanger::new(&mut cooperative.office).sign_batched_change(day * DAY_S).unwrap()
    };
    ValidatorPlanner::new(&mut cooperative.office)
        .set_installation(Installation { unissued_chargers: [SELLER].into(), has_planned_sets: true });
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(SELLER, 0).unwrap();
    assert!(!sign_change(&mut cooperative, 0), "the key of that charger never left the office");
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(REMOTE, 0).unwrap();
    assert!(sign_change(&mut cooperative, 0));
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(THIEF, 0).unwrap();
    for variant in 0..2 {
        let mut branch = Branch::new(&FOUNDING, SECOND_THIEF);
        branch.append_filler(1, variant);
        cooperative.office.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    assert_eq!([6, 7, 20].map(|day| sign_change(&mut cooperative, day)), [false, true, false]);
    let status = LedgerKeyStatus::read(&cooperative.office).unwrap();
    assert_eq!(status.excluded_chargers, ["charger-0", "charger-4", "charger-5", "charger-6"]);
}

fn install_new_charger(cooperative: &mut Cooperative) -> ChargerId {
    let info = Founding::describe_charger(ChargerId(7));
    let (id, record) = ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).unwrap();
    let identity = Identity { enrollment: Some(record), ..FOUNDING.derive_identity(id) };
    let (network, policy) = (cooperative.prepare_installation(id), cooperative.machines[0].policy.clone());
    cooperative.machines.push(Machine::provision(&network, &identity, policy));
    id
}

#[test]
fn charger_that_is_enrolled_later_uses_the_new_key_from_its_first_sale() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for thief in [THIEF, SECOND_THIEF] {
        report_theft(&mut cooperative, thief);
        gossip_everywhere(&mut cooperative);
        cooperative.buy_energy(DriverId(1), SELLER, 1_000).unwrap();
    }
    let id = install_new_charger(&mut cooperative);
    top_up_at(&mut cooperative, id);
    let receipt = cooperative.buy_energy(DRIVER, id, 1_000).unwrap();
    assert_convergence(&mut cooperative);
    assert!(!can_decrypt(&cooperative, SECOND_THIEF, &receipt));
    assert_eq!(cooperative.machines[id.to_index()].list_final_payments(SELLER).len(), 2);
}

fn deliver_branch(cooperative: &mut Cooperative, branch: &Branch) {
    cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    cooperative.gossip_among(&VALIDATORS);
}

#[test]
fn log_that_selects_an_unknown_key_stalls_alone_and_one_that_repeats_a_key_is_convicted() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    for (log, ids) in [(THIEF, &[KeyId([1; _])][..]), (SECOND_THIEF, &[id, id])] {
        let mut branch = Branch::new(&FOUNDING, log);
        ids.iter().for_each(|&id| branch.append_operations(vec![Operation::SelectKey(id)], &[]));
        branch.append_bytes(&[0xff; 9], &[]);
        deliver_branch(&mut cooperative, &branch);
        let accusation = Accusation::from_invalid_entry(branch.get_tip_at(2), 1);
        cooperative.machines[1].charger.get_node_mut().receive_accusation(&accusation, &mut 1).unwrap();
    }
    cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    cooperative.gossip_among(&VALIDATORS);
    assert_eq!(cooperative.machines[1].get_node().get_status().convicted, [SECOND_THIEF]);
    assert_eq!(get_replica(&cooperative, VALIDATORS[1]).get_final_length(THIEF), 0);
    assert_eq!(cooperative.machines[1].list_final_payments(SELLER).len(), 1);
}

#[test]
fn charger_without_the_key_confirms_no_accusation_of_an_honest_entry() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    let segment = get_replica(&cooperative, SELLER).read_segment(SELLER, 0).unwrap().into_owned();
    let node = cooperative.machines[REMOTE.to_index()].charger.get_node_mut();
    for sequence in 0..segment.get_end() {
        node.receive_accusation(&Accusation::from_invalid_entry(&segment, sequence), &mut 1).unwrap();
    }
    node.receive_receipt(&receipt).unwrap();
    node.commit(0).unwrap();
    assert!(node.get_log_status(SELLER).unwrap().rejection.unwrap().contains("has not arrived"));
    assert_eq!(node.get_replica().read_entry(SELLER, receipt.terms.sequence), None);
    assert_convergence(&mut cooperative);
}

#[test]
fn false_receipt_under_the_new_key_convicts_and_stays_hidden_from_the_thief() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    gossip_everywhere(&mut cooperative);
    let terms = ReceiptTerms { paid_wh: 5_000, ..cooperative.buy_energy(DRIVER, REMOTE, 1_000).unwrap().terms };
    gossip_everywhere(&mut cooperative);
    let receipt = Receipt::sign(FOUNDING.get_network(), &derive_key("charger", REMOTE.0), terms);
    cooperative.machines[0].charger.get_node_mut().receive_receipt(&receipt).unwrap();
    cooperative.gossip_among(&VALIDATORS);
    let evidence = &*cooperative.machines[1].get_node().get_evidence()[&REMOTE];
    let Evidence::Accusation(Accusation::FalseReceipt { nonce, sealed_receipt }) = evidence else {
        panic!("{evidence:?}")
    };
    let keys = get_replica(&cooperative, THIEF).get_ledger_keys();
    let error = Accusation::unseal_receipt(nonce, sealed_receipt, keys).map(drop).unwrap_err().to_string();
    assert!(error.contains("no held ledger key opens the receipt"), "{error}");
}

/// Returns the pages that the courier uploads to a scripted `charger`, which sends `messages` in place of its summary.
fn collect_upload(cooperative: &mut Cooperative, charger: ChargerId, messages: &[Message]) -> Vec<KeyDelivery> {
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(cooperative.founding, charger, courier, plug_in).unwrap();
    let answers = scripted.exchange(courier, messages).unwrap().into_iter();
    answers
        .filter_map(|answer| if let Message::KeyDelivery(delivery) = answer { Some(delivery) } else { None })
        .collect()
}

#[test]
fn thief_opens_no_page_and_can_neither_forge_a_key_nor_replay_an_old_one() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let summary = [Message::Summary(Summary::default().encode(None))];
    report_theft(&mut cooperative, SECOND_THIEF);
    let old_delivery = collect_upload(&mut cooperative, THIEF, &summary).remove(0);
    let id = report_theft(&mut cooperative, THIEF);
    let delivery = collect_upload(&mut cooperative, THIEF, &summary).remove(0);
    let (directory, thief_key) = (cooperative.courier.get_directory().clone(), derive_key("charger", THIEF.0));
    let page = &delivery.pages[0].value;
    assert!(page.open(&directory, REMOTE, &derive_key("charger", REMOTE.0)).is_some());
    assert!((0..7).all(|index| page.open(&directory, ChargerId(index), &thief_key).is_none()));

    let forged_page = KeyPage::seal(&directory, id, &FOUNDING.office_identity.ledger_key, &[REMOTE]);
    let pages = vec![thief_key.sign(FOUNDING.get_network(), forged_page.clone()).into()];
    let forged_delivery = KeyDelivery { pages, ..delivery.clone() };
    let node = cooperative.machines[REMOTE.to_index()].charger.get_node_mut();
    let error = node.receive_key_delivery(forged_delivery.clone(), 0).map(drop).unwrap_err().to_string();
    assert!(error.contains("cowbridge key page v1"), "{error}");
    node.receive_record(delivery.record.clone(), 0).unwrap();
    node.receive_key_page(&forged_page);
    assert_eq!(node.get_replica().get_write_key(), None);
    [delivery, old_delivery].into_iter().for_each(|delivery| node.receive_key_delivery(delivery, 0).unwrap());
    assert_eq!(node.get_replica().get_write_key(), Some(id));

    cooperative.replace_courier();
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(&FOUNDING, THIEF, courier, plug_in).unwrap();
    scripted.exchange(courier, &summary).unwrap();
    let error = scripted.exchange(courier, &[Message::KeyDelivery(forged_delivery)]).err();
    assert!(matches!(error, Some(ContactError::Verify(VerifyError::Signature("cowbridge key page v1")))), "{error:?}");
    assert_convergence(&mut cooperative);
}

#[test]
fn pages_survive_restarts_and_stop_travelling_once_every_log_has_selected_the_key() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    cooperative.plug_in(DRIVER, SELLER, 0, usize::MAX);
    cooperative.phones[0].save_relay(cooperative.time).unwrap();
    cooperative.phones[0] = Phone::open(FOUNDING.region.clone(), Box::new(cooperative.phone_disks[0].clone())).unwrap();
    cooperative.plug_in(DRIVER, REMOTE, 0, usize::MAX);
    assert_eq!(get_replica(&cooperative, REMOTE).get_selected_key(REMOTE), Some(id));
    assert_convergence(&mut cooperative);
    cooperative.replace_courier();
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&VALIDATORS);
    assert!(collect_upload(&mut cooperative, THIEF, &[Message::Summary(Summary::default().encode(None))]).is_empty());
}

#[test]
fn bandwidth_limited_charger_gets_its_own_page_and_few_others() {
    static LARGE_FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[60; 5]));
    let mut cooperative = Cooperative::new(&LARGE_FOUNDING);
    report_theft(&mut cooperative, THIEF);
    let charger = ChargerId(200);
    let [all_pages, few_pages] = [false, true].map(|is_low_traffic| {
        let summary = Summary { is_low_traffic, lag_entry_count: 1_000_000, ..Summary::default() };
        let deliveries = collect_upload(&mut cooperative, charger, &[Message::Summary(summary.encode(None))]);
        Vec::from_iter(deliveries.into_iter().flat_map(|delivery| delivery.pages))
    });
    assert_eq!(all_pages.iter().flat_map(|page| page.value.list_recipients()).count(), 299);
    assert!(few_pages[0].value.list_recipients().any(|recipient| recipient == charger));
    assert!(encode(&few_pages).len() < DEFAULT_WINDOW_BYTES as usize / 300);
}

#[test]
fn oversized_key_positions_end_the_contact() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let build_position = |index| KeyPosition {
        id: KeyId([0; _]),
        offered: Default::default(),
        requested: [ChargerId(index)].into_iter().collect(),
    };
    for (positions, is_valid) in [
        (vec![build_position(8_191); 8], true),
        (vec![build_position(cowbridge_protocol::MAX_CHARGER_COUNT as u32 - 1)], true),
        (vec![build_position(0); 9], false),
        (vec![build_position(cowbridge_protocol::MAX_CHARGER_COUNT as u32)], false),
    ] {
        let charger = &mut cooperative.machines[0].charger;
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let messages = [Message::Begin { accused: Vec::new(), receipts: Vec::new() }, Message::KeyPositions(positions)];
        assert_eq!(phone.exchange(charger, &messages).is_ok(), is_valid);
        phone.disconnect(charger);
    }
}

#[test]
fn every_selected_key_survives_in_the_secure_directory_alone() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for thief in [THIEF, SECOND_THIEF] {
        report_theft(&mut cooperative, thief);
        cooperative.run_relay_contact(REMOTE);
        cooperative.buy_energy(DRIVER, REMOTE, 1_000).unwrap();
    }
    cooperative.restore_office();
    cooperative.replace_courier();
    cooperative.machines[REMOTE].replace_data_disk(MemoryDisk::new());
    gossip_everywhere(&mut cooperative);
    assert_convergence(&mut cooperative);
    let expected_length = get_replica(&cooperative, REMOTE).get_held_length(REMOTE);
    assert_eq!(cooperative.office.get_node().get_replica().get_applied_length(REMOTE), expected_length);
}

#[test]
fn charger_offers_a_key_change_that_it_has_archived_and_the_office_has_lost() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(REMOTE);
    cooperative.buy_energy(DRIVER, REMOTE, 1_000).unwrap();
    cooperative.time += 30 * DAY_S;
    let node = cooperative.machines[REMOTE].charger.get_node_mut();
    node.receive_records(crate::disks::sign_filler_records(&FOUNDING), 0).unwrap();
    node.commit(cooperative.time).unwrap();
    while node.run_compaction_step(usize::MAX, cooperative.time).unwrap() {}
    assert!(cooperative.machines[REMOTE].data.get_size("snapshot").unwrap() > 0);
    cooperative.machines[REMOTE].restart(0);
    cooperative.restore_office();
    cooperative.replace_courier();
    cooperative.run_relay_contact(REMOTE);
    cooperative.send_courier_to_office();
    assert_eq!(list_current_keys(&cooperative), [id]);
    assert_convergence(&mut cooperative);
    assert_eq!(cooperative.machines[SELLER].list_final_payments(REMOTE).len(), 1);
}

#[test]
fn charger_leaves_the_key_of_a_restored_office_for_one_that_also_excludes_the_thief() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(SECOND_THIEF, 0).unwrap();
    report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(REMOTE);
    cooperative.restore_office();
    cooperative.replace_courier();
    report_theft(&mut cooperative, SECOND_THIEF);
    for charger in [THIEF, SELLER, REMOTE, SELLER] {
        cooperative.run_relay_contact(charger);
    }
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    assert!(!can_decrypt(&cooperative, THIEF, &receipt));
    cooperative.machines[SELLER].restart(0);
    cooperative.send_courier_to_office();
    assert!(LedgerKeyChanger::new(&mut cooperative.office).sign_urgent_change(cooperative.time).unwrap());
    assert_convergence(&mut cooperative);
}

#[test]
fn grant_at_a_charger_that_is_installed_after_the_change_is_under_the_new_key() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    gossip_everywhere(&mut cooperative);
    let id = install_new_charger(&mut cooperative);
    // The new charger lacks the key of this change.
    report_theft(&mut cooperative, SECOND_THIEF);
    let grant = top_up_at(&mut cooperative, id);
    assert!(!can_read_record(&cooperative, THIEF, &grant));
    assert_eq!(cooperative.buy_energy(DRIVER, id, 200_000).unwrap().terms.paid_wh, 200_000);
}

#[test]
fn charger_that_is_reported_stolen_is_not_installed() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.hold_all_keys();
    report_theft(&mut cooperative, THIEF);
    let error = LedgerKeyChanger::new(&mut cooperative.office).sign_installed_keys(THIEF, 0).unwrap_err();
    assert!(error.to_string().contains("\"charger-5\" was reported stolen"), "{error}");
}

#[test]
fn stolen_charger_does_not_delay_the_activation_that_the_key_change_needs() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    let chargers = Fleet::new(&cooperative.office).list_chargers_without(LedgerFormat::VERSION_3);
    assert_eq!(chargers, [0, 1, 2, 3, 4, 6].map(ChargerId));
}

#[test]
fn restored_office_does_not_choose_a_stolen_charger_as_a_validator() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for charger in [REMOTE, THIEF, SECOND_THIEF] {
        cooperative.buy_energy(DRIVER, charger, 1_000).unwrap();
    }
    report_theft(&mut cooperative, THIEF);
    cooperative.restore_office();
    gossip_everywhere(&mut cooperative);
    let traffic =
        ValidatorPlanner::new(&mut cooperative.office).build_planner_roster(cooperative.time).build_traffic(&[]);
    assert_eq!(Vec::from_iter(traffic.excluded_chargers), [THIEF]);
}

#[test]
fn phone_requests_one_page_from_a_bandwidth_limited_charger() {
    static TWO_VALLEYS: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[5, 2]));
    let mut cooperative = Cooperative::new(&TWO_VALLEYS);
    let offered = [0, 1, 2, 3, 4, 6].map(ChargerId).into_iter().collect();
    let positions = vec![KeyPosition { id: KeyId([1; _]), offered, requested: Default::default() }];
    let summary = Summary { is_low_traffic: true, lag_entry_count: 1_000_000, ..Summary::default() };
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(&TWO_VALLEYS, ChargerId(5), courier, plug_in).unwrap();
    let mut recipients = Vec::new();
    for answer in
        scripted.exchange(courier, &[Message::KeyPositions(positions), Message::Summary(summary.encode(None))]).unwrap()
    {
        if let Message::KeyPositions(requests) = answer {
            recipients.extend(ChargerId::range(0..7).filter(|&charger| requests[0].requested.contains(charger)));
        }
    }
    assert_eq!(recipients, [ChargerId(6)], "the other charger of its valley");
}

#[test]
fn fork_at_a_key_selection_convicts_its_origin_with_and_without_the_key() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let copy = cooperative.machines[REMOTE].duplicate().unwrap();
    report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(REMOTE);
    let receipt = cooperative.buy_energy(DRIVER, REMOTE, 1_000).unwrap();
    gossip_everywhere(&mut cooperative);
    cooperative.machines[REMOTE] = copy;
    cooperative.buy_energy(DriverId(1), REMOTE, 2_000).unwrap();
    for charger in [THIEF, SELLER] {
        cooperative.plug_in(DriverId(1), charger, 0, usize::MAX);
        assert_eq!(cooperative.machines[charger].get_node().get_status().convicted, [REMOTE], "charger={charger}");
    }
    cooperative.gossip_among(&VALIDATORS);
    assert_eq!(cooperative.machines[1].list_final_payments(REMOTE), [(receipt.terms.sequence, DRIVER, 1_000)]);
}

#[test]
fn credit_moves_from_a_stolen_charger_and_not_to_it() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    let orders = [(SELLER, THIEF, 1), (SELLER, REMOTE, 2), (THIEF, SELLER, 1)].map(|(source, destination, nonce)| {
        FOUNDING.sign_order(TransferOrder { driver: DRIVER, source, destination, limit_wh: 1_000, nonce })
    });
    let charger = &mut cooperative.machines[SELLER].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let answers =
        phone.exchange(charger, &[phone.build_customer(DRIVER, false), Message::Orders(orders.into())]).unwrap();
    let [_, Message::OrderResults(results)] = &answers[..] else { panic!("{answers:?}") };
    assert!(
        matches!(results[..], [OrderResult::Declined, OrderResult::Executed { .. }, OrderResult::Forwarded]),
        "{results:?}"
    );
}

/// Release 0.2.0 stores records that it cannot read. The journal of a validator stands for such a data directory.
#[test]
fn upgraded_charger_indexes_a_stored_record_under_a_later_key() {
    let [control, is_listed] = [false, true].map(|gets_first_key| {
        let (mut cooperative, mut pages) = (Cooperative::new(&FOUNDING), Vec::new());
        for thief in [THIEF, SECOND_THIEF] {
            LedgerKeyChanger::new(&mut cooperative.office).report_theft(thief, cooperative.time).unwrap();
            pages.extend(cooperative.office.get_node().seal_keys(|_, charger| charger == REMOTE));
            for _ in 0..2 {
                cooperative.send_courier_to_office();
                cooperative.gossip_among(&VALIDATORS);
            }
        }
        let number = top_up_at(&mut cooperative, SELLER).value.number;
        deliver_office_records(&mut cooperative, SELLER);
        let data = cooperative.machines[SELLER].data.copy_contents();
        cooperative.machines[REMOTE].replace_data_disk(data);
        let node = cooperative.machines[REMOTE].charger.get_node_mut();
        for page in &pages[usize::from(!gets_first_key)..] {
            node.receive_key_page(page);
            node.commit(cooperative.time).unwrap();
        }
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&[SELLER, REMOTE]);
        let lookup = RecordLookup::new(cooperative.machines[REMOTE].get_node().get_replica());
        lookup.list_grants(DriverId(0), 0).grants.contains_key(&number)
    });
    assert!(control, "control");
    assert!(is_listed, "the charger reports a grant under the second key");
}
