//! Changes of the ledger key: who can read what, and that sales and finality go on.

use std::sync::{Arc, LazyLock};

use cowbridge_harness::{Branch, Cooperative, Founding, Machine, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_node::{Identity, RecordLookup, Replica};
use cowbridge_office::{ChargerLifecycle, Fleet, Installation, LedgerKeyChanger, LedgerKeyStatus, ValidatorPlanner};
use cowbridge_protocol::{
    Accusation, ChargerId, DriverId, Evidence, KeyId, LedgerFormat, LedgerKey, MAX_ENTRY_BYTES, Operation, Receipt,
    ReceiptTerms, Record, Stream, TopUpRequest, TransferOrder,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, OrderResult};

use crate::known_issues_storage::deliver_office_records;

pub const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
pub const SELLER: ChargerId = VALIDATORS[0];
pub const REMOTE: ChargerId = ChargerId(4);
pub const THIEF: ChargerId = ChargerId(5);
pub const SECOND_THIEF: ChargerId = ChargerId(6);
pub const DRIVER: DriverId = DriverId(0);
const DAY_S: i64 = 86_400;

pub static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(7));

pub fn get_replica(cooperative: &Cooperative, charger: ChargerId) -> &Replica {
    cooperative.machines[charger.to_index()].get_node().get_replica()
}

pub fn list_current_keys(cooperative: &Cooperative) -> Vec<KeyId> {
    let changes = cooperative.office.get_node().get_replica().get_directory().get_key_changes();
    changes.list_current_changes().map(|change| change.id).collect()
}

/// Returns the new key, which the courier then carries.
pub fn report_theft(cooperative: &mut Cooperative, charger: ChargerId) -> KeyId {
    LedgerKeyChanger::new(&mut cooperative.office).report_theft(charger, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    list_current_keys(cooperative)[0]
}

pub fn gossip_everywhere(cooperative: &mut Cooperative) {
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&Vec::from_iter(cooperative.machines.iter().map(|machine| machine.charger.get_id())));
    cooperative.send_courier_to_office();
}

/// Requires that all entries of the chargers below [`THIEF`] are final at each of them, and that none is convicted.
#[track_caller]
pub fn assert_convergence(cooperative: &mut Cooperative) {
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
pub fn can_decrypt(cooperative: &Cooperative, reader: ChargerId, receipt: &Receipt) -> bool {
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
pub fn top_up_at(cooperative: &mut Cooperative, charger: ChargerId) -> Arc<Record> {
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
