//! Transfers and requests from a valley of which their destination has only certificates.

use cowbridge_harness::{Branch, Cooperative, OPENING_WH, ROUND_S, ScriptedPhone};
use cowbridge_ledger::Citations;
use cowbridge_node::{Node, NoticeKind, SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_phone::Phone;
use cowbridge_protocol::{
    ChargerId, Checkpoint, DriverId, EntryId, IncomingTransfer, Operation, Scope, TransferList, TransferOrder,
    decode_listed_items,
};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Refusal, StatementPosition, Summary, TransferUpdate};

use crate::certificates::{DISTANT, FOUNDING, ORIGIN, create_cooperative, list_chargers};
use crate::successor_logs::abandon_logs;

const DRIVER: DriverId = DriverId(0);

fn get_node(cooperative: &mut Cooperative, charger: ChargerId) -> &mut Node {
    cooperative.machines[charger].charger.get_node_mut()
}

/// Lets `charger` hold valley 0 as certified, until its next start.
fn force_certified(cooperative: &mut Cooperative, charger: ChargerId) {
    get_node(cooperative, charger).force_valley_state("valley-0", Some(ValleyState::Certified));
}

/// Lets the validators certify `branch`, which is the log of [`ORIGIN`].
fn certify_branch(cooperative: &mut Cooperative, branch: &Branch) {
    for block in branch.list_blocks() {
        let bytes = cowbridge_protocol::SegmentWriter::encode_all([block]);
        ChargerId::range(0..8).for_each(|charger| _ = get_node(cooperative, charger).receive_segments(&bytes).unwrap());
    }
    cooperative.certify_among(&list_chargers(0..8));
    let status = cooperative.machines[0].get_node().get_log_status(ORIGIN).unwrap();
    assert_eq!(status.finalized, branch.get_length(), "{status:?}");
}

fn get_list(cooperative: &Cooperative, charger: ChargerId) -> Option<&TransferList> {
    let valley = FOUNDING.get_directory().get_valleys().find_valley(ORIGIN).unwrap();
    cooperative.machines[charger].get_node().get_checkpoints().get_valley(valley).transfers.get_list()
}

/// Gives `charger` the certificate and the list of a validator, and none of the valley's entries.
fn deliver_list(cooperative: &mut Cooperative, charger: ChargerId) {
    let valley = FOUNDING.get_directory().get_valleys().find_valley(ORIGIN).unwrap();
    let held = cooperative.machines[0].get_node().get_checkpoints().get_valley(valley);
    let wire = held.get_certificate().unwrap().to_wire(|_, _| true);
    let (update, time) = (TransferUpdate::new(held.transfers.get_list().unwrap(), ORIGIN, None), cooperative.time);
    let node = get_node(cooperative, charger);
    node.receive_certificate(wire, time).unwrap();
    node.receive_transfer_update(&update).unwrap();
    node.commit(time).unwrap();
}

/// The chargers of valley 1 hold valley 0 as certified, and meet no phone from there.
fn create_isolated_cooperative() -> Cooperative {
    let mut cooperative = create_cooperative();
    ChargerId::range(9..13).for_each(|charger| force_certified(&mut cooperative, charger));
    cooperative
}

fn gossip_in_valley_1(cooperative: &mut Cooperative) {
    cooperative.replace_courier();
    cooperative.gossip_among(&list_chargers(9..13));
    cooperative.replace_courier();
}

/// Buys all that [`DISTANT`] sells to `driver`, and returns that amount.
fn drain_escrow(cooperative: &mut Cooperative, driver: DriverId) -> u32 {
    match cooperative.buy_energy(driver, DISTANT, 400_000) {
        Ok(receipt) => receipt.terms.paid_wh,
        Err(Refusal::NoEscrow) => 0,
        Err(refusal) => panic!("{refusal:?}"),
    }
}

fn list_spendable_sequences(cooperative: &Cooperative) -> Vec<u32> {
    let replica = cooperative.machines[DISTANT].get_node().get_replica();
    let transfers =
        replica.list_notices().filter(|(_, notice)| matches!(notice.kind, NoticeKind::IncomingTransfer { .. }));
    let sources = transfers.map(|(log, notice)| EntryId { log, sequence: notice.sequence });
    sources.filter(|&source| replica.is_transfer_spendable(source)).map(|source| source.sequence).collect()
}

#[test]
fn certified_transfer_is_spent_once_and_its_validators_agree_in_any_state() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DriverId(1), DISTANT, 3_000);
    branch.append_transfer(DRIVER, ChargerId(1), 100);
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    assert_eq!(
        Vec::from_iter(get_list(&cooperative, ChargerId(0)).unwrap().list_items().iter().map(|it| it.sequence)),
        [0, 2]
    );
    deliver_list(&mut cooperative, DISTANT);
    cooperative.machines[DISTANT].restart(0);
    force_certified(&mut cooperative, DISTANT);
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH + 7_000);
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), 0);
    // The earlier transfer of another driver has come along.
    assert_eq!(drain_escrow(&mut cooperative, DriverId(1)), OPENING_WH + 3_000);
    gossip_in_valley_1(&mut cooperative);
    let expected = cooperative.machines[DISTANT].list_final_payments(DISTANT);
    assert_eq!(expected.len(), 2);
    for validator in ChargerId::range(9..13) {
        assert_eq!(cooperative.machines[validator].list_final_payments(DISTANT), expected);
        assert_eq!(cooperative.machines[validator].get_node().get_replica().get_held_length(ORIGIN), 0);
    }
    // Once it follows the valley, it finds the same transfers in the entries.
    for (validator, state) in [(9, ValleyState::Applied), (12, ValleyState::Followed)] {
        get_node(&mut cooperative, ChargerId(validator)).force_valley_state("valley-0", Some(state));
    }
    cooperative.gossip_among(&[0, 1, 9, 12].map(ChargerId));
    assert_eq!(cooperative.machines[DISTANT].get_node().get_replica().get_final_length(ORIGIN), 3);
    assert_eq!([DRIVER, DriverId(1)].map(|driver| drain_escrow(&mut cooperative, driver)), [0, 0]);
    assert!(cooperative.machines.iter().all(|machine| machine.get_node().get_evidence().is_empty()));
}

/// Lets `charger` hold valley 0 as distant, until its next start.
fn force_distant(cooperative: &mut Cooperative, charger: ChargerId) {
    force_certified(cooperative, charger);
    get_node(cooperative, charger).set_max_near_log_count(0);
    let time = cooperative.time;
    get_node(cooperative, charger).commit(time).unwrap();
}

/// Gives `charger` the certificate and the entries of `branch`, and no list.
fn deliver_entries(cooperative: &mut Cooperative, charger: ChargerId, branch: &Branch) {
    let claims = [(ORIGIN, branch.get_claim(branch.get_length()))];
    let draft = FOUNDING.draft_certificate(Default::default(), ChargerId(0), &claims);
    let (time, node) = (cooperative.time, cooperative.machines[charger].charger.get_node_mut());
    node.receive_certificate(FOUNDING.sign_certificate(&draft, ChargerId::range(0..4)), time).unwrap();
    node.receive_segments(&branch.encode()).unwrap();
    node.commit(time).unwrap();
    assert_eq!(node.get_replica().get_final_claim(ORIGIN), Some(claims[0].1));
}

fn has_totals(cooperative: &Cooperative, charger: ChargerId) -> bool {
    cooperative.machines[charger].get_node().get_replica().has_totals(ORIGIN)
}

#[test]
fn transfers_of_a_log_without_totals_are_spent_once_by_a_list_or_by_a_replay() {
    for has_list in [true, false] {
        let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
        ChargerId::range(9..13).for_each(|charger| force_distant(&mut cooperative, charger));
        branch.append_transfer(DRIVER, DISTANT, 7_000);
        for _ in 0..3 {
            branch.append_filler(50, 0);
            ChargerId::range(9..13).for_each(|charger| deliver_entries(&mut cooperative, charger, &branch));
        }
        let replica = cooperative.machines[DISTANT].get_node().get_replica();
        assert_eq!((replica.has_totals(ORIGIN), replica.count_resident_accounts()), (false, 0));
        assert!((1..=151).all(|length| replica.get_hash(ORIGIN, length) == Some(branch.get_claim(length).hash)));
        if has_list {
            certify_branch(&mut cooperative, &branch);
            deliver_list(&mut cooperative, DISTANT);
        } else {
            get_node(&mut cooperative, DISTANT).force_valley_state("valley-0", Some(ValleyState::Followed));
            gossip_in_valley_1(&mut cooperative);
        }
        assert_eq!(has_totals(&cooperative, DISTANT), !has_list);
        assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH + 7_000, "has_list={has_list}");
        // The validators have no list, so they replay the source.
        gossip_in_valley_1(&mut cooperative);
        for validator in ChargerId::range(9..13) {
            assert_eq!(cooperative.machines[validator].list_final_payments(DISTANT).len(), 1, "has_list={has_list}");
        }
        get_node(&mut cooperative, DISTANT).force_valley_state("valley-0", Some(ValleyState::Applied));
        gossip_in_valley_1(&mut cooperative);
        assert_eq!(cooperative.machines[DISTANT].get_node().get_replica().get_applied_length(ORIGIN), 151);
        assert_eq!(drain_escrow(&mut cooperative, DRIVER), 0);
        assert!(cooperative.machines.iter().all(|machine| machine.get_node().get_evidence().is_empty()));
    }
}

#[test]
fn log_keeps_its_totals_until_its_transfer_to_the_charger_is_taken_in() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    deliver_entries(&mut cooperative, DISTANT, &branch);
    force_distant(&mut cooperative, DISTANT);
    assert!(has_totals(&cooperative, DISTANT));
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH + 7_000);
    gossip_in_valley_1(&mut cooperative);
    assert!(!has_totals(&cooperative, DISTANT));
}

#[test]
fn request_for_secondary_statements_makes_a_charger_apply_no_further_valley() {
    for max_near_log_count in [13, 12] {
        let mut cooperative = create_isolated_cooperative();
        get_node(&mut cooperative, DISTANT).set_max_near_log_count(max_near_log_count);
        let charger = &mut cooperative.machines[DISTANT].charger;
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let statements = vec![StatementPosition { signer: DISTANT, scope: Scope::Secondary, ..Default::default() }];
        let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
        let find_summary = |message| if let Message::Summary(wire) = message { Some(wire) } else { None };
        let reference = Summary::decode(*answers.into_iter().find_map(find_summary).unwrap(), None).unwrap();
        let summary = Summary { statements, ..Summary::default() };
        phone.exchange(charger, &[Message::Summary(summary.encode(Some(&reference)))]).unwrap();
        phone.disconnect(charger);
        let node = get_node(&mut cooperative, DISTANT);
        node.commit(0).unwrap();
        assert!(node.get_statements().is_requested(DISTANT, Scope::Secondary));
        assert_eq!(node.get_replica().get_log_state(ORIGIN), ValleyState::Certified);
    }
}

#[test]
fn download_of_a_distant_log_exposes_a_fork_at_the_shorter_tip_of_the_phone() {
    let mut cooperative = create_isolated_cooperative();
    let mut branches = [(); 2].map(|()| Branch::new(&FOUNDING, ORIGIN));
    branches[0].append_filler(3, 0);
    branches[1].append_filler(10, 1);
    get_node(&mut cooperative, ChargerId(0)).receive_segments(&branches[0].encode()).unwrap();
    force_distant(&mut cooperative, DISTANT);
    deliver_entries(&mut cooperative, DISTANT, &branches[1]);
    for charger in [ChargerId(0), DISTANT, DISTANT] {
        cooperative.run_relay_contact(charger);
    }
    assert!(cooperative.machines[DISTANT].get_node().get_evidence().contains_key(&ORIGIN));
}

#[test]
fn receipt_from_a_log_without_totals_convicts_nobody() {
    let mut cooperative = create_isolated_cooperative();
    force_distant(&mut cooperative, DISTANT);
    let receipt = cooperative.buy_energy(DRIVER, ORIGIN, 1_000).unwrap();
    cooperative.certify_among(&list_chargers(0..13));
    let node = cooperative.machines[DISTANT].get_node();
    assert!(node.get_replica().get_final_length(ORIGIN) > receipt.terms.sequence && !has_totals(&cooperative, DISTANT));
    assert!(!node.is_receipt_false(&receipt.terms));
}

#[test]
fn rows_count_a_certified_transfer_once() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    deliver_list(&mut cooperative, DISTANT);
    let sum_rows_wh = |cooperative: &Cooperative, charger: ChargerId| {
        let rows = cooperative.machines[charger].get_node().describe_accounts(
            DRIVER,
            [ORIGIN, DISTANT].into(),
            &[],
            &mut 1_000,
        );
        rows.values().map(|row| row.compute_net_wh(OPENING_WH)).sum::<i64>()
    };
    assert_eq!(sum_rows_wh(&cooperative, DISTANT), i64::from(2 * OPENING_WH));
    cooperative.buy_energy(DRIVER, DISTANT, 1_000).unwrap();
    gossip_in_valley_1(&mut cooperative);
    for charger in [DISTANT, ChargerId(9)] {
        assert_eq!(sum_rows_wh(&cooperative, charger), i64::from(2 * OPENING_WH - 1_000), "charger={charger}");
    }
}

/// A wallet shows any other transfer as in transit, and the deduction of an early one as a debt.
#[test]
fn rows_list_a_certified_transfer_as_final_before_and_after_it_is_taken_in() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    deliver_list(&mut cooperative, DISTANT);
    let expected = IncomingTransfer { source: EntryId { log: ORIGIN, sequence: 0 }, amount_wh: 7_000, is_final: true };
    for _ in 0..2 {
        let rows = get_node(&mut cooperative, DISTANT).describe_accounts(DRIVER, [DISTANT].into(), &[], &mut 1_000);
        assert_eq!(rows[&DISTANT].incoming, [expected]);
        cooperative.buy_energy(DRIVER, DISTANT, 1_000).unwrap();
    }
}

#[test]
fn validator_takes_no_transfer_that_the_list_lacks() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DRIVER, ChargerId(9), 7_000);
    certify_branch(&mut cooperative, &branch);
    ChargerId::range(9..12).for_each(|charger| deliver_list(&mut cooperative, charger));
    let mut thief = Branch::new(&FOUNDING, DISTANT);
    let take_in = Operation::TransferIn { account: 0, source: ORIGIN, sequence: 0 };
    thief.append_operations(vec![Operation::OpenAccount { driver: DRIVER }, take_in], &[]);
    get_node(&mut cooperative, ChargerId(9)).receive_segments(&thief.encode()).unwrap();
    cooperative.replace_courier();
    cooperative.gossip_among(&list_chargers(9..12));
    let status = cooperative.machines[10].get_node().get_log_status(DISTANT).unwrap();
    assert_eq!((status.held, status.voted, status.finalized), (1, 0, 0));
}

#[test]
fn transfer_after_a_gap_waits_so_that_no_earlier_one_becomes_unspendable() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DriverId(1), DISTANT, 3_000);
    (0..128).for_each(|_| branch.append_transfer(DriverId(2), ChargerId(9), 100));
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    assert_eq!(get_list(&cooperative, ChargerId(0)).unwrap().list_items().len(), 128);
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(list_spendable_sequences(&cooperative), [0; 0]);
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH);
    // The entries before the list's close the gap.
    let prefix = branch.fork_at(2);
    let draft = FOUNDING.draft_certificate(Default::default(), ChargerId(0), &[(ORIGIN, prefix.get_claim(2))]);
    let mut other = create_isolated_cooperative();
    get_node(&mut other, DISTANT).receive_segments(&prefix.encode()).unwrap();
    get_node(&mut other, DISTANT)
        .receive_certificate(FOUNDING.sign_certificate(&draft, ChargerId::range(0..4)), 0)
        .unwrap();
    get_node(&mut other, DISTANT).commit(0).unwrap();
    std::mem::swap(&mut cooperative.machines[DISTANT], &mut other.machines[DISTANT]);
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(list_spendable_sequences(&cooperative), [0, 129]);
}

#[test]
fn transfer_on_a_losing_branch_is_not_taken_in_with_a_certified_one() {
    let (mut cooperative, mut branch) = (create_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    let mut loser = branch.clone();
    loser.append_transfer(DRIVER, DISTANT, 40_000);
    get_node(&mut cooperative, DISTANT).receive_segments(&loser.encode()).unwrap();
    get_node(&mut cooperative, DISTANT).commit(0).unwrap();
    force_certified(&mut cooperative, DISTANT);
    branch.append_filler(1, 0);
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH + 7_000);
}

#[test]
fn request_in_a_certified_valley_is_executed_once() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    let order = TransferOrder { driver: DRIVER, source: DISTANT, destination: ORIGIN, limit_wh: 9_000, nonce: 5 };
    branch.append_operations(vec![Operation::TransferRequest(FOUNDING.sign_order(order).into())], &[]);
    certify_branch(&mut cooperative, &branch);
    for _ in 0..2 {
        deliver_list(&mut cooperative, DISTANT);
        cooperative.buy_energy(DriverId(1), DISTANT, 100).unwrap();
        cooperative.machines[DISTANT].restart(0);
        force_certified(&mut cooperative, DISTANT);
    }
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH - 9_000);
}

#[test]
fn list_stays_within_its_window_and_follows_from_an_earlier_one_or_from_the_entries() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    let list_sequences = |list: &TransferList| Vec::from_iter(list.list_items().iter().map(|item| item.sequence));
    let order = TransferOrder { driver: DRIVER, source: DISTANT, destination: ORIGIN, limit_wh: 9_000, nonce: 5 };
    branch.append_operations(vec![Operation::TransferRequest(FOUNDING.sign_order(order).into())], &[]);
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    assert_eq!(list_sequences(get_list(&cooperative, ChargerId(0)).unwrap()), [1, 0]);
    branch.append_filler(510, 0);
    branch.append_transfer(DRIVER, DISTANT, 2_000);
    // These validators lose their lists.
    (0..2).for_each(|index| cooperative.machines[index].restart(0));
    cooperative.replace_courier();
    certify_branch(&mut cooperative, &branch);
    let list = get_list(&cooperative, ChargerId(0)).unwrap();
    assert_eq!(list_sequences(list), [1, 512]);
    for (length, expected) in [(8_193, &[1, 512][..]), (8_194, &[512]), (512, &[1])] {
        let mut checkpoint = Checkpoint::clone(list.get_checkpoint());
        checkpoint.heads[0].prefix.length = length;
        let moved = TransferList::from_items(checkpoint.into(), list.list_items(), FOUNDING.get_directory()).unwrap();
        assert_eq!(list_sequences(&moved), expected, "length={length}");
    }
}

#[test]
fn phone_brings_only_new_items_keeps_the_list_across_its_restart_and_reads_nothing() {
    let (mut cooperative, mut branch, disk) =
        (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN), MemoryDisk::new());
    let mut phone = FOUNDING.create_phone(DriverId(99), &disk);
    for transfer_count in [100, 1] {
        (0..transfer_count).for_each(|_| branch.append_transfer(DRIVER, DISTANT, 100));
        certify_branch(&mut cooperative, &branch);
        std::mem::swap(&mut cooperative.courier, &mut phone);
        cooperative.run_relay_contact(ChargerId(0));
        cooperative.courier.save_relay(cooperative.time).unwrap();
        cooperative.courier = Phone::open(FOUNDING.region.clone(), Box::new(disk.clone())).unwrap();
        cooperative.run_relay_contact(DISTANT);
        std::mem::swap(&mut cooperative.courier, &mut phone);
        assert_eq!(get_list(&cooperative, DISTANT), get_list(&cooperative, ChargerId(0)));
    }
    let list = get_list(&cooperative, DISTANT).unwrap();
    assert_eq!(decode_listed_items(&TransferUpdate::new(list, ORIGIN, Some(1)).items).unwrap().len(), 34);
    assert!(disk.get_size("relay-checkpoints").unwrap() < 2 * list.as_bytes().len() as u64 + 1_000);
    let ciphertexts = std::collections::BTreeSet::from_iter(list.list_items().iter().map(|item| item.ciphertext));
    assert_eq!(ciphertexts.len(), 101);
}

#[test]
fn altered_list_is_rejected_and_the_true_one_still_arrives() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    [3_000, 7_000].into_iter().for_each(|amount_wh| branch.append_transfer(DRIVER, DISTANT, amount_wh));
    certify_branch(&mut cooperative, &branch);
    let valley = FOUNDING.get_directory().get_valleys().find_valley(ORIGIN).unwrap();
    let wire = cooperative.machines[0]
        .get_node()
        .get_checkpoints()
        .get_valley(valley)
        .get_certificate()
        .unwrap()
        .to_wire(|_, _| true);
    let update = TransferUpdate::new(get_list(&cooperative, ChargerId(0)).unwrap(), ORIGIN, None);
    let (time, node) = (cooperative.time, get_node(&mut cooperative, DISTANT));
    node.receive_certificate(wire, time).unwrap();
    for index in 0..update.items.len() {
        let (mut altered, mut truncated) = (update.clone(), update.clone());
        altered.items[index] ^= 1;
        truncated.items.truncate(index);
        [altered, truncated].iter().for_each(|update| _ = node.receive_transfer_update(update));
        node.commit(time).unwrap();
        assert_eq!(node.get_replica().get_final_transfer(ORIGIN, 0), None);
    }
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(list_spendable_sequences(&cooperative), [0, 1]);
}

/// Appends enough transfers to push all earlier ones out of the list, and lets the validators certify a snapshot.
fn displace_listed_transfers(cooperative: &mut Cooperative, branch: &mut Branch) {
    (0..128).for_each(|_| branch.append_transfer(DriverId(2), ChargerId(9), 100));
    certify_branch(cooperative, branch);
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    let valley = FOUNDING.get_directory().get_valleys().find_valley(ORIGIN).unwrap();
    let has_snapshot = (0..24).any(|_| {
        cooperative.run_round(&list_chargers(0..8));
        let snapshot = cooperative.machines[0].get_node().get_replica().find_base_snapshot(valley);
        snapshot.is_some_and(|snapshot| snapshot.scope.get_length(ORIGIN) == branch.get_length())
    });
    assert!(has_snapshot);
}

/// Lets `charger` fetch what it requests of valley 0 from a validator, except for entries.
fn fetch_without_entries(cooperative: &mut Cooperative, charger: ChargerId) {
    for _ in 0..2 {
        cooperative.time += ROUND_S;
        cooperative.gossip_without_entries(&[ChargerId(0), charger]);
    }
}

#[test]
fn validator_gets_a_cited_transfer_that_later_ones_have_displaced_from_the_list() {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    certify_branch(&mut cooperative, &branch);
    deliver_list(&mut cooperative, DISTANT);
    assert_eq!(drain_escrow(&mut cooperative, DRIVER), OPENING_WH + 7_000);
    displace_listed_transfers(&mut cooperative, &mut branch);
    // The destination would otherwise relay its list.
    cooperative.machines[DISTANT].restart(0);
    force_certified(&mut cooperative, DISTANT);
    gossip_in_valley_1(&mut cooperative);
    [10, 11].into_iter().for_each(|index| fetch_without_entries(&mut cooperative, ChargerId(index)));
    gossip_in_valley_1(&mut cooperative);
    assert_eq!(cooperative.machines[10].list_final_payments(DISTANT).len(), 1);
}

/// Returns what the destination sells after it has missed every list with a transfer to it.
fn sell_after_missed_lists(has_earlier_list: bool) -> u32 {
    let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    branch.append_filler(1, 0);
    certify_branch(&mut cooperative, &branch);
    if has_earlier_list {
        deliver_list(&mut cooperative, DISTANT);
    }
    branch.append_transfer(DRIVER, DISTANT, 7_000);
    displace_listed_transfers(&mut cooperative, &mut branch);
    fetch_without_entries(&mut cooperative, DISTANT);
    drain_escrow(&mut cooperative, DRIVER)
}

#[test]
fn destination_that_has_missed_lists_gets_its_transfer_without_a_later_one() {
    assert_eq!(sell_after_missed_lists(true), OPENING_WH + 7_000);
}

#[test]
#[should_panic(expected = "the transfer has not arrived")]
fn destination_without_any_earlier_list_gets_its_transfer_without_a_later_one() {
    assert_eq!(sell_after_missed_lists(false), OPENING_WH + 7_000, "the transfer has not arrived");
}

#[test]
fn successor_log_takes_in_the_certified_transfers_to_it_and_none_to_the_abandoned_log() {
    for is_restarted in [false, true] {
        let (mut cooperative, mut branch) = (create_isolated_cooperative(), Branch::new(&FOUNDING, ORIGIN));
        branch.append_transfer(DRIVER, DISTANT, 3_000);
        let successor = abandon_logs(&mut cooperative, [DISTANT]);
        cooperative.send_courier_to_office();
        branch.append_transfer(DRIVER, successor, 7_000);
        certify_branch(&mut cooperative, &branch);
        deliver_list(&mut cooperative, DISTANT);
        assert_eq!(list_spendable_sequences(&cooperative), [0]);
        let data = cooperative.machines[DISTANT].data.copy_contents();
        cooperative.replace_courier();
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&[DISTANT]);
        assert_eq!(cooperative.machines[DISTANT].charger.get_id(), successor);
        if is_restarted {
            // The power has failed before the file was written again.
            let files =
                Vec::from_iter(data.list_files().into_iter().filter(|it| it.starts_with("certified-transfers")));
            assert!(!files.is_empty());
            for file in files {
                cooperative.machines[DISTANT].data.replace(&file, &data.read(&file).unwrap()).unwrap();
            }
            cooperative.machines[DISTANT].restart(0);
            force_certified(&mut cooperative, DISTANT);
        }
        assert_eq!(list_spendable_sequences(&cooperative), [1], "is_restarted={is_restarted}");
        assert_eq!([(); 2].map(|()| drain_escrow(&mut cooperative, DRIVER)), [7_000, 0]);
    }
}
