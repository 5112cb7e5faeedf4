//! Open bugs of large rosters. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, Machine};
use cowbridge_node::{AccountReporter, ReportPurpose, ValleyState};
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, Claim, DriverId, ListedItem, ListedKind, Scope, TransferList};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::TransferUpdate;

use crate::alarms::list_silent_validators;
use crate::certificates::{self, DISTANT, list_chargers};
use crate::distant_valleys::{self, LARGE};
use crate::regional::set_quorum_set;
use crate::requested_statements::require_charger;
use crate::valley_snapshots::get_valley;

const DAY_S: i64 = 86_400;
const DRIVER: DriverId = DriverId(0);
const SELLER: ChargerId = ChargerId(0);
/// The nine chargers of valley 0 validate all valleys. Each other charger has a valley of its own.
static MANY_VALLEYS: LazyLock<Founding> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[[9].as_slice(), &[1; 128]].concat());
    let build_rule = |valley| (format!("valley-{valley}"), EchoRule::new(build_planned_set(), 2).unwrap());
    let rules = Vec::from_iter((0..=128).map(build_rule));
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding
});

fn build_planned_set() -> QuorumSet {
    QuorumSet::new_flat(6, ChargerId::range(0..9))
}

fn open_machine(founding: &Founding) -> Machine {
    Machine::provision(&founding.network, &founding.derive_identity(DISTANT), build_planned_set())
}

/// Six of nine validators run, and one of them requires [`DISTANT`]. In the control that follows the valley.
#[test]
#[should_panic(expected = "a required charger votes on a certified valley")]
fn required_charger_ends_the_stall_of_a_certified_valley() {
    let [control, payment_count] = [ValleyState::Followed, ValleyState::Certified].map(|state| {
        let mut cooperative = certificates::create_cooperative();
        set_quorum_set(&mut cooperative, 5, 0, require_charger(DISTANT, build_planned_set()));
        let node = cooperative.machines[DISTANT].charger.get_node_mut();
        node.set_max_near_log_count(0);
        node.force_valley_state("valley-0", Some(state));
        cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
        (0..24).for_each(|_| cooperative.run_round(&[list_chargers(0..6), list_chargers(9..13)].concat()));
        cooperative.machines[SELLER].list_final_payments(SELLER).len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(payment_count, 1, "a required charger votes on a certified valley");
}

/// Takes the entries and the certificate of valley 0 to the office, with the statements of `signers` only.
fn deliver_to_office(cooperative: &mut Cooperative, signers: &[ChargerId]) {
    let disk = MemoryDisk::new();
    cooperative.courier = LARGE.create_phone(DriverId(99), &disk);
    (0..4).for_each(|_| _ = cooperative.run_relay_contact(SELLER));
    cooperative.courier.save_relay(cooperative.time).unwrap();
    disk.discard_file("relay-statements");
    cooperative.courier = Phone::open(LARGE.region.clone(), Box::new(disk)).unwrap();
    for &signer in signers {
        let statement = cooperative.machines[signer].get_node().get_statements().get_statement(signer, Scope::Primary);
        cooperative.office.get_node_mut().receive_statement(statement.unwrap().as_bytes(), cooperative.time).unwrap();
    }
    cooperative.send_courier_to_office();
}

/// All nine validators vote every day. After the first day the statements of four are delayed, but no certificate is.
#[test]
#[should_panic(expected = "no signer of a recent certificate is silent")]
fn office_takes_no_signer_of_a_certificate_for_silent() {
    let [control, silent_signers] = [9, 5].map(|prompt_count| {
        let (mut cooperative, mut signers) = (distant_valleys::create_cooperative(&LARGE), BTreeSet::new());
        let valley = LARGE.get_directory().get_valleys().find_valley(SELLER).unwrap();
        for day in 0..12 {
            cooperative.time = cooperative.time.max(day * DAY_S);
            cooperative.buy_energy(DRIVER, SELLER, 100).unwrap();
            cooperative.certify_among(&list_chargers(0..9));
            deliver_to_office(&mut cooperative, &list_chargers(0..if day == 0 { 9 } else { prompt_count }));
            let certificate = cooperative.office.get_node().get_checkpoints().get_valley(valley).get_certificate();
            signers.extend(ChargerId::range(0..9).filter(|&id| day >= 7 && certificate.unwrap().has_signer(id)));
        }
        assert!(signers.last() >= Some(&ChargerId(5)), "signers={signers:?}");
        let silent = list_silent_validators(&cooperative);
        Vec::from_iter(signers.into_iter().filter(|id| silent.contains(&format!("charger-{id}"))))
    });
    assert_eq!(control, [], "control");
    assert_eq!(silent_signers, [], "no signer of a recent certificate is silent");
}

/// Gives a charger a certificate and a transfer list of `item_bytes` for each of `logs`. Returns the bytes that it keeps.
fn measure_kept_list_bytes(logs: &[ChargerId], item_bytes: usize) -> usize {
    let (mut machine, directory) = (open_machine(&MANY_VALLEYS), MANY_VALLEYS.get_directory());
    let (node, ciphertext) = (machine.charger.get_node_mut(), &vec![0; item_bytes]);
    for &log in logs {
        let claims = [(log, Claim { length: 1, hash: [1; 32] })];
        let mut draft = MANY_VALLEYS.draft_certificate(PlanId::Founding, ChargerId(1), &claims);
        let item = ListedItem { log, kind: ListedKind::Transfer, sequence: 0, key_id: None, ciphertext };
        let list = TransferList::from_items(draft.checkpoint.clone(), vec![item], directory).unwrap();
        Arc::make_mut(&mut draft.checkpoint).commitments.push(list.compute_commitment());
        node.receive_certificate(MANY_VALLEYS.sign_certificate(&draft, ChargerId::range(1..5)), 0).unwrap();
        node.receive_transfer_update(&TransferUpdate::new(&list, log, None)).unwrap();
    }
    node.commit(0).unwrap();
    let valleys = directory.get_valleys().list_valleys();
    let lists = valleys.filter_map(|(valley, _)| node.get_checkpoints().get_valley(valley).transfers.get_list());
    lists.map(|list| list.as_bytes().len()).sum()
}

#[test]
#[should_panic(expected = "the transfer lists take at most 16 MiB")]
fn sum_of_transfer_lists_is_bounded() {
    const ITEM_BYTES: usize = 200_000;
    let [control, kept_bytes] = [9..17, 9..137].map(|logs| measure_kept_list_bytes(&list_chargers(logs), ITEM_BYTES));
    assert_eq!(control / ITEM_BYTES, 8, "control");
    assert!(kept_bytes <= 16 << 20, "the transfer lists take at most 16 MiB: kept_bytes={kept_bytes}");
}

#[test]
#[should_panic(expected = "the work of an answer does not follow the roster")]
fn answer_to_a_wallet_scans_only_the_logs_of_its_driver() {
    let [control, scanned_log_count] = [&*certificates::FOUNDING, &MANY_VALLEYS].map(|founding| {
        let machine = open_machine(founding);
        let reporter = AccountReporter::new(machine.get_node().get_replica());
        let rows = reporter.describe_accounts(DRIVER, BTreeSet::from([SELLER]), &[], ReportPurpose::Wallet, &mut 1_000);
        assert!(rows.keys().eq([&SELLER]));
        reporter.get_scanned_log_count()
    });
    assert!(control <= 13, "control");
    assert!(scanned_log_count <= 13, "the work of an answer does not follow the roster: {scanned_log_count} logs");
}

/// Charger 0 is the only validator, and each other log of its valley has one entry.
#[test]
#[should_panic(expected = "a large valley gets a checkpoint")]
fn valley_with_over_2_048_logs_gets_a_checkpoint() {
    static LARGE_VALLEY: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[2_050]));
    let [control, has_checkpoint] = [2_000, 2_049].map(|log_count| {
        let (identity, validators) = (LARGE_VALLEY.derive_identity(SELLER), QuorumSet::new_flat(1, [SELLER]));
        let mut machine = Machine::provision(&LARGE_VALLEY.network, &identity, validators);
        let node = machine.charger.get_node_mut();
        for log in ChargerId::range(1..log_count + 1) {
            let mut branch = Branch::new(&LARGE_VALLEY, log);
            branch.append_filler(1, 0);
            node.receive_segments(&branch.encode()).unwrap();
        }
        node.commit(0).unwrap();
        assert_eq!(node.get_replica().get_final_length(ChargerId(log_count)), 1, "log_count={log_count}");
        node.draft_checkpoint(get_valley(SELLER), 1).is_some()
    });
    assert!(control, "control");
    assert!(has_checkpoint, "a large valley gets a checkpoint");
}
