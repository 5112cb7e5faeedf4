//! A charger that follows valleys instead of applying them, and how it selects those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone, derive_key};
use cowbridge_node::ValleyState::{self, Applied, Followed};
use cowbridge_node::{ARCHIVE_FILE, AccountReporter, Node, RecordLookup};
use cowbridge_office::{AllowanceIssuer, PlanPublisher, ValidatorSets};
use cowbridge_protocol::{
    Accusation, ChargerId, ChargerInfo, DriverId, LedgerFormat, Operation, Receipt, ReceiptTerms, SegmentWriter,
    TopUpRequest, TransferOrder,
};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, ReceiptStatus, Refusal, StatementPosition, Summary};

/// They validate all valleys, and are in `valley-0`. Each other charger has a valley of its own.
const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const FOLLOWER: ChargerId = ChargerId(4);
const SOURCE: ChargerId = ChargerId(5);
const SOURCE_VALLEY: &str = "valley-2";
const DRIVER: DriverId = DriverId(0);
const DAY_S: i64 = 86_400;

/// From [`FOLLOWER`], the valleys lie in the order 1, 3, 2, 0.
fn create_founding() -> Founding {
    let valleys = [(0, 9.0), (0, 9.0), (0, 9.0), (0, 9.0), (1, 0.0), (2, -2.0), (3, 1.0)];
    let describe_charger = |(charger, (valley, longitude))| ChargerInfo {
        valley: format!("valley-{valley}"),
        position: Some((46.0, longitude)),
        ..Founding::describe_charger(charger)
    };
    Founding::from_chargers(ChargerId::enumerate(valleys).map(describe_charger).collect())
}

static FOUNDING: LazyLock<Founding> = LazyLock::new(create_founding);

fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    set_budget(&mut cooperative, FOLLOWER, 0);
    cooperative
}

pub fn set_budget(cooperative: &mut Cooperative, charger: ChargerId, log_count: usize) {
    let charger = &mut cooperative.machines[charger].charger;
    charger.tuning.max_applied_log_count = log_count;
    charger.get_node_mut().set_max_applied_log_count(log_count);
}

fn get_follower(cooperative: &mut Cooperative) -> &mut Node {
    cooperative.machines[FOLLOWER].charger.get_node_mut()
}

/// By the number of the valley.
pub fn list_states(node: &Node) -> Vec<ValleyState> {
    let states = BTreeMap::from_iter(node.list_valley_statuses().into_iter().map(|it| (it.valley, it.state)));
    states.into_values().collect()
}

/// Gives [`FOLLOWER`] the validators' statements and the entries of `branch`, without authorizations and without any
/// record.
fn finalize_branch(cooperative: &mut Cooperative, branch: &Branch) {
    cooperative.send_courier_to_office();
    for _ in 0..=branch.get_length() / 4_096 {
        cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        cooperative.gossip_among(&VALIDATORS);
    }
    let statements = Vec::from_iter(cooperative.machines[0].get_node().get_statements().list_statements().cloned());
    let (time, follower) = (cooperative.time, get_follower(cooperative));
    statements.iter().for_each(|statement| follower.receive_statement(statement.as_bytes(), time).unwrap());
    let blocks = Vec::from_iter(branch.list_blocks().map(|block| block.narrow(0, u32::MAX)));
    follower.receive_segments(&SegmentWriter::encode_all(&blocks)).unwrap();
    follower.commit(time).unwrap();
    assert_eq!(follower.get_replica().get_final_length(branch.log), branch.get_length());
}

/// Returns a log of [`SOURCE`] in which [`DRIVER`] has deposited a grant of 900 Wh.
fn create_branch_with_deposit(cooperative: &mut Cooperative) -> Branch {
    let key = cooperative.phones[DRIVER].get_public_key();
    let request = TopUpRequest { key, parts_wh: vec![(SOURCE, 900)], last_record: None, records: Vec::new() };
    cooperative.office.top_up(&request, "payment", 0).unwrap();
    let grant = RecordLookup::new(cooperative.office.get_node().get_replica()).list_recent_grants(DRIVER).next();
    let mut branch = Branch::new(&FOUNDING, SOURCE);
    branch.append_operations(vec![Operation::OpenAccount { driver: DRIVER }], &[]);
    branch.append_operations(vec![Operation::Deposit { account: 0, record: grant.unwrap().0 }], &[]);
    branch
}

fn compute_source_balance_wh(node: &Node, total_wh: u32) -> i64 {
    node.describe_accounts(DRIVER, BTreeSet::from([SOURCE]), &[], &mut 0)[&SOURCE].compute_net_wh(total_wh)
}

#[test]
fn budget_admits_the_nearest_valleys_and_never_excludes_the_own_or_a_validated_one() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (log_count, expected_states) in [
        (7, [Applied; 4]),
        (6, [Followed, Applied, Applied, Applied]),
        (2, [Followed, Applied, Followed, Applied]),
        (0, [Followed, Applied, Followed, Followed]),
    ] {
        [FOLLOWER, VALIDATORS[0]].into_iter().for_each(|charger| set_budget(&mut cooperative, charger, log_count));
        assert_eq!(list_states(get_follower(&mut cooperative)), expected_states, "log_count={log_count}");
        assert_eq!(list_states(cooperative.machines[0].get_node()), [Applied; 4], "log_count={log_count}");
    }
    let follower = get_follower(&mut cooperative);
    follower.force_valley_state("valley-1", Some(Followed));
    follower.force_valley_state(SOURCE_VALLEY, Some(Applied));
    assert_eq!(list_states(follower), [Followed, Applied, Applied, Followed]);
    assert!(follower.get_replica().get_checked_state(ChargerId(6)).is_none());
}

#[test]
fn every_valley_is_applied_before_ledger_format_4() {
    static FORMAT_3: LazyLock<Founding> = LazyLock::new(|| create_founding().with_format(LedgerFormat::VERSION_3));
    let mut cooperative = Cooperative::new(&FORMAT_3);
    set_budget(&mut cooperative, FOLLOWER, 0);
    get_follower(&mut cooperative).force_valley_state(SOURCE_VALLEY, Some(Followed));
    assert_eq!(list_states(get_follower(&mut cooperative)), [Applied; 4]);
}

#[test]
fn followed_log_needs_no_grant_for_its_transfers_or_its_balances() {
    let mut cooperative = create_cooperative();
    let mut branch = create_branch_with_deposit(&mut cooperative);
    branch.append_transfer(DRIVER, FOLLOWER, OPENING_WH + 600);
    finalize_branch(&mut cooperative, &branch);
    let follower = get_follower(&mut cooperative);
    assert!(RecordLookup::new(follower.get_replica()).list_recent_grants(DRIVER).next().is_none());
    assert_eq!(follower.list_incomplete_logs(), []);
    assert_eq!(compute_source_balance_wh(follower, OPENING_WH + 900), 300);
    let receipt = cooperative.buy_energy(DRIVER, FOLLOWER, 3 * OPENING_WH).unwrap();
    assert_eq!(receipt.terms.paid_wh, 2 * OPENING_WH + 600);
}

#[test]
fn validators_of_a_destination_check_a_transfer_from_a_valley_that_they_only_follow() {
    let mut cooperative = create_cooperative();
    let destination = ChargerId(6);
    let mut source = create_branch_with_deposit(&mut cooperative);
    source.append_transfer(DRIVER, destination, 700);
    get_follower(&mut cooperative).force_valley_state("valley-3", Some(Applied));
    finalize_branch(&mut cooperative, &source);
    for (driver, expected_length) in [(DriverId(1), 0), (DRIVER, 1)] {
        let mut machine = cooperative.machines[FOLLOWER].duplicate().unwrap();
        let (follower, mut branch) = (machine.charger.get_node_mut(), Branch::new(&FOUNDING, destination));
        follower.force_valley_state(SOURCE_VALLEY, Some(Followed));
        let transfer = Operation::TransferIn { account: 0, source: SOURCE, sequence: source.get_length() - 1 };
        branch.append_operations(vec![Operation::OpenAccount { driver }, transfer], &[]);
        follower.receive_segments(&branch.encode()).unwrap();
        follower.commit(cooperative.time).unwrap();
        assert_eq!(follower.get_replica().get_log_state(SOURCE), Followed);
        assert_eq!(follower.get_log_status(destination).unwrap().voted, expected_length, "driver={driver}");
    }
}

#[test]
fn request_in_a_followed_log_is_executed_once_and_before_it_is_final() {
    let mut cooperative = create_cooperative();
    let order = TransferOrder { driver: DRIVER, source: FOLLOWER, destination: SOURCE, limit_wh: 4_000, nonce: 1 };
    let mut branch = Branch::new(&FOUNDING, SOURCE);
    branch.append_operations(vec![Operation::TransferRequest(FOUNDING.sign_order(order).into())], &[]);
    let follower = get_follower(&mut cooperative);
    follower.receive_segments(&branch.encode()).unwrap();
    follower.commit(0).unwrap();
    cooperative.run_relay_contact(FOLLOWER);
    let replica = get_follower(&mut cooperative).get_replica();
    assert_eq!((replica.get_final_length(SOURCE), replica.get_held_length(FOLLOWER)), (0, 1));
    finalize_branch(&mut cooperative, &branch);
    assert_eq!(get_follower(&mut cooperative).get_replica().list_notices().count(), 0);
    assert_eq!(cooperative.buy_energy(DRIVER, FOLLOWER, OPENING_WH).unwrap().terms.paid_wh, OPENING_WH - 4_000);
}

#[test]
fn advance_counts_the_credit_and_the_debts_in_followed_valleys() {
    let mut cooperative = create_cooperative();
    let caps_wh = BTreeMap::from_iter(ChargerId::range(0..7).map(|charger| (charger, 90_000)));
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 20_000, 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    let receipt = cooperative.buy_energy(DRIVER, SOURCE, OPENING_WH + 15_000).unwrap();
    assert_eq!(receipt.terms.advanced_wh, 15_000);
    for charger in [0, 1, 2, 3, 5, 6].map(ChargerId) {
        cooperative.buy_energy(DriverId(1), charger, OPENING_WH).unwrap();
    }
    cooperative.converge();
    assert_eq!(list_states(get_follower(&mut cooperative)), [Followed, Applied, Followed, Followed]);
    let mut buy_advance =
        |driver| cooperative.buy_energy(driver, FOLLOWER, 2 * OPENING_WH).map(|receipt| receipt.terms.advanced_wh);
    let advances_wh = [DRIVER, DriverId(1), DriverId(2)].map(&mut buy_advance);
    assert_eq!(advances_wh, [Ok(5_000), Ok(0), Ok(20_000)]);
    assert_eq!(buy_advance(DriverId(1)), Err(Refusal::NoEscrow));
}

/// An open bug. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "a distant debt counts towards the driver's limit")]
fn advance_counts_a_debt_in_a_distant_log() {
    let [control, advanced_wh] = [false, true].map(|is_distant| {
        let (mut cooperative, chargers) = (create_cooperative(), Vec::from_iter(ChargerId::range(0..7)));
        if is_distant {
            get_follower(&mut cooperative).force_valley_state(SOURCE_VALLEY, Some(ValleyState::Certified));
            get_follower(&mut cooperative).set_max_near_log_count(0);
        }
        let caps_wh = BTreeMap::from_iter(chargers.iter().map(|&charger| (charger, 90_000)));
        AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 20_000, 0).unwrap();
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&chargers);
        assert_eq!(cooperative.buy_energy(DRIVER, SOURCE, OPENING_WH + 15_000).unwrap().terms.advanced_wh, 15_000);
        cooperative.certify_among(&chargers);
        cooperative.buy_energy(DRIVER, FOLLOWER, 2 * OPENING_WH).unwrap().terms.advanced_wh
    });
    assert_eq!(control, 5_000, "control");
    assert!(advanced_wh <= 5_000, "a distant debt counts towards the driver's limit");
}

#[test]
fn transfer_from_a_distant_log_repays_a_debt_in_a_followed_one() {
    // The later entries make the follower merge the amount into its totals.
    for later_count in [0, 40] {
        let (mut cooperative, lender) = (create_cooperative(), ChargerId(6));
        get_follower(&mut cooperative).force_valley_state(SOURCE_VALLEY, Some(ValleyState::Certified));
        get_follower(&mut cooperative).set_max_near_log_count(0);
        let caps_wh = BTreeMap::from_iter(ChargerId::range(0..7).map(|charger| (charger, 90_000)));
        AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 20_000, 0).unwrap();
        cooperative.send_courier_to_office();
        let chargers = Vec::from_iter(ChargerId::range(0..7).filter(|&charger| charger != SOURCE));
        cooperative.gossip_among(&chargers);
        assert_eq!(cooperative.buy_energy(DRIVER, lender, OPENING_WH + 15_000).unwrap().terms.advanced_wh, 15_000);
        let mut branch = Branch::new(&FOUNDING, SOURCE);
        branch.append_transfer(DRIVER, lender, 30_000);
        cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        cooperative.certify_among(&chargers);
        assert_eq!(cooperative.buy_energy(DRIVER, lender, 100).unwrap().terms.advanced_wh, 0);
        let state = cooperative.machines[lender].get_node().get_own_state().unwrap();
        assert!(state.has_passed_transfer(SOURCE, 0) && state.get_advances().get_debt_wh(DRIVER) == 0);
        for _ in 0..later_count {
            cooperative.time += 3_600;
            cooperative.buy_energy(DriverId(1), lender, 100).unwrap();
        }
        cooperative.certify_among(&chargers);
        let replica = get_follower(&mut cooperative).get_replica();
        assert_eq!((replica.has_totals(SOURCE), replica.get_log_state(lender)), (false, Followed));
        if later_count > 0 {
            assert_eq!(AccountReporter::new(replica).list_logs_with_debt(DRIVER).next(), None);
        }
        let receipt = cooperative.buy_energy(DRIVER, FOLLOWER, 2 * OPENING_WH).unwrap();
        assert_eq!(receipt.terms.advanced_wh, 20_000, "later_count={later_count}");
    }
}

#[test]
fn receipt_of_a_followed_log_becomes_final_and_a_false_one_convicts_before_that() {
    let mut cooperative = create_cooperative();
    let receipt = cooperative.buy_energy(DRIVER, SOURCE, 1_000).unwrap();
    [SOURCE, FOLLOWER].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(charger));
    let false_terms =
        [ReceiptTerms { paid_wh: 999, ..receipt.terms }, ReceiptTerms { driver: DriverId(1), ..receipt.terms }];
    let false_receipts = false_terms
        .map(|it| Receipt::sign(FOUNDING.get_directory().get_network(), &derive_key("charger", SOURCE.0), it));
    let follower = get_follower(&mut cooperative);
    assert_eq!(follower.get_receipt_status(&receipt), ReceiptStatus::Pending);
    assert!(!follower.is_receipt_false(&receipt.terms) && false_terms.iter().all(|it| follower.is_receipt_false(it)));
    cooperative.converge();
    let follower = get_follower(&mut cooperative);
    assert_eq!(follower.get_receipt_status(&receipt), ReceiptStatus::Final);
    assert!(false_receipts.iter().all(|it| follower.get_receipt_status(it) == ReceiptStatus::Disputed));
    follower.receive_receipt(&false_receipts[0]).unwrap();
    assert!(follower.get_evidence().contains_key(&SOURCE));
}

#[test]
fn accusation_against_a_followed_log_convicts_only_if_it_is_true() {
    for (amount_wh, is_overdraft) in [(OPENING_WH, false), (OPENING_WH + 1, true)] {
        let (mut cooperative, mut branch) = (create_cooperative(), Branch::new(&FOUNDING, SOURCE));
        branch.append_filler(100, 0);
        branch.append_payment(DRIVER, amount_wh, DRIVER);
        let follower = get_follower(&mut cooperative);
        follower.receive_segments(&branch.encode()).unwrap();
        follower.commit(0).unwrap();
        let status = follower.get_log_status(SOURCE).unwrap();
        assert_eq!((status.voted, status.accepted, follower.get_evidence().len()), (0, 0, 0));
        let segment = SegmentWriter::encode_all([branch.get_tip_at(branch.get_length())]);
        let accusation = Accusation::InvalidEntry { sequence: branch.get_length() - 1, segment };
        follower.receive_accusation(&accusation, &mut 0).unwrap();
        assert_eq!(follower.get_evidence().contains_key(&SOURCE), is_overdraft);
    }
}

#[test]
fn followed_log_switches_to_the_branch_that_is_final() {
    for is_demoted in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let mut winner = create_branch_with_deposit(&mut cooperative);
        let mut loser = winner.fork_at(winner.get_length());
        winner.append_transfer(DRIVER, FOLLOWER, 300);
        loser.append_transfer(DRIVER, FOLLOWER, 500);
        set_budget(&mut cooperative, FOLLOWER, if is_demoted { 7 } else { 0 });
        cooperative.send_courier_to_office();
        cooperative.run_relay_contact(FOLLOWER);
        cooperative.machines[0].charger.get_node_mut().receive_segments(&winner.encode()).unwrap();
        cooperative.gossip_among(&VALIDATORS);
        let follower = get_follower(&mut cooperative);
        follower.receive_segments(&loser.encode()).unwrap();
        follower.commit(0).unwrap();
        set_budget(&mut cooperative, FOLLOWER, 0);
        while get_follower(&mut cooperative).run_conversion_step() {}
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..5)));
        let replica = get_follower(&mut cooperative).get_replica();
        assert_eq!(replica.get_log_state(SOURCE), Followed);
        assert_eq!(replica.get_final_claim(SOURCE), Some(winner.get_claim(winner.get_length())));
        let receipt = cooperative.buy_energy(DRIVER, FOLLOWER, 2 * OPENING_WH).unwrap();
        assert_eq!(receipt.terms.paid_wh, OPENING_WH + 300, "is_demoted={is_demoted}");
    }
}

#[test]
fn promotion_replays_in_steps_waits_for_citations_and_keeps_the_final_length() {
    let mut cooperative = create_cooperative();
    let mut branch = create_branch_with_deposit(&mut cooperative);
    branch.append_filler(2_500, 0);
    finalize_branch(&mut cooperative, &branch);
    let follower = get_follower(&mut cooperative);
    follower.defer_compaction();
    follower.force_valley_state(SOURCE_VALLEY, Some(Applied));
    assert!(!follower.run_conversion_step());
    let status = follower.list_valley_statuses().into_iter().find(|it| it.valley == SOURCE_VALLEY).unwrap();
    assert_eq!((status.state, status.is_being_applied), (Followed, true));
    let office = cooperative.office.get_node().get_replica();
    let grant = office.read_record(RecordLookup::new(office).list_recent_grants(DRIVER).next().unwrap().0).unwrap();
    let follower = get_follower(&mut cooperative);
    follower.receive_record(grant, 0).unwrap();
    follower.commit(0).unwrap();
    for (has_more_steps, expected_state) in [(true, Followed), (false, Applied)] {
        assert_eq!(follower.run_conversion_step(), has_more_steps);
        assert_eq!(list_states(follower)[2], expected_state);
        assert_eq!(follower.get_replica().get_final_length(SOURCE), branch.get_length());
    }
    assert_eq!(follower.get_replica().get_applied_length(SOURCE), branch.get_length());
}

#[test]
fn charger_that_a_plan_names_applies_the_valley_and_completes_its_quorum() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DRIVER, SOURCE, 1_000).unwrap();
    cooperative.converge();
    let set = QuorumSet::new_flat(3, [0, 1, 2, FOLLOWER.0].map(ChargerId));
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[(SOURCE_VALLEY, &set)].into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    assert_eq!(list_states(get_follower(&mut cooperative))[2], Applied);
    let receipt = cooperative.buy_energy(DRIVER, SOURCE, 2_000).unwrap();
    cooperative.gossip_among(&[SOURCE, ChargerId(0), ChargerId(1), FOLLOWER]);
    assert_eq!(cooperative.machines[SOURCE].get_node().get_receipt_status(&receipt), ReceiptStatus::Final);
}

/// Returns a cooperative in which [`FOLLOWER`] has a snapshot of the followed [`SOURCE`], and its account in a page.
fn create_evicted_cooperative() -> (Cooperative, Branch) {
    let mut cooperative = create_cooperative();
    let mut branch = create_branch_with_deposit(&mut cooperative);
    branch.append_payment(DRIVER, 1_000, DRIVER);
    branch.append_filler(3, 0);
    get_follower(&mut cooperative).set_max_resident_account_count(0);
    finalize_branch(&mut cooperative, &branch);
    (0..4).for_each(|_| get_follower(&mut cooperative).commit(0).unwrap());
    assert_eq!(get_follower(&mut cooperative).get_replica().count_resident_accounts(), 0);
    (cooperative, branch)
}

#[test]
fn restart_keeps_a_followed_valley_and_promotes_it_only_after_a_delay() {
    let (mut cooperative, branch) = create_evicted_cooperative();
    cooperative.machines[FOLLOWER].restart(0);
    let follower = get_follower(&mut cooperative);
    assert_eq!(follower.get_replica().count_resident_accounts(), 0, "the log was decoded again");
    assert_eq!(follower.get_replica().get_final_length(SOURCE), branch.get_length());
    assert_eq!(compute_source_balance_wh(follower, OPENING_WH + 900), i64::from(OPENING_WH) - 100);
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(FOLLOWER);
    let start_time = cooperative.time;
    for (day_count, expected_state) in [(3, Followed), (5, Applied)] {
        let follower = get_follower(&mut cooperative);
        follower.commit(start_time + day_count * DAY_S).unwrap();
        while follower.run_conversion_step() {}
        assert_eq!(list_states(follower)[2], expected_state, "day_count={day_count}");
    }
}

#[test]
fn damaged_page_of_a_followed_log_gives_no_row_and_no_verdict_until_it_is_recomputed() {
    let (mut cooperative, branch) = create_evicted_cooperative();
    let data: MemoryDisk = cooperative.machines[FOLLOWER].data.clone();
    (0..data.get_size(ARCHIVE_FILE).unwrap()).for_each(|offset| data.flip_bit(ARCHIVE_FILE, 8 * offset));
    let (follower, entry_hash) = (get_follower(&mut cooperative), branch.get_claim(3).hash);
    let terms =
        ReceiptTerms { charger: SOURCE, sequence: 2, entry_hash, driver: DRIVER, paid_wh: 1_000, advanced_wh: 0 };
    assert!(follower.describe_accounts(DRIVER, BTreeSet::from([SOURCE]), &[], &mut 0).is_empty());
    assert!(!follower.is_receipt_false(&terms));
    follower.commit(0).unwrap();
    assert_eq!(follower.get_replica().get_final_length(SOURCE), branch.get_length());
    assert_eq!(compute_source_balance_wh(follower, OPENING_WH + 900), i64::from(OPENING_WH) - 100);
    assert!(!follower.is_receipt_false(&terms) && follower.is_receipt_false(&ReceiptTerms { paid_wh: 1, ..terms }));
}

#[test]
fn charger_with_few_visits_that_keeps_lagging_applies_only_its_own_valley() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let mut branch = Branch::new(&FOUNDING, SOURCE);
    branch.append_filler(10, 0);
    finalize_branch(&mut cooperative, &branch);
    branch.append_filler(10, 0);
    cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    cooperative.gossip_among(&VALIDATORS);
    let statements = Vec::from_iter(cooperative.machines[0].get_node().get_statements().list_statements().cloned());
    for day in 1..=7 {
        cooperative.time = day * DAY_S;
        let (time, follower) = (cooperative.time, get_follower(&mut cooperative));
        statements.iter().for_each(|statement| follower.receive_statement(statement.as_bytes(), time).unwrap());
        cooperative.replace_courier();
        cooperative.run_relay_contact(FOLLOWER);
        let state = list_states(get_follower(&mut cooperative))[2];
        assert!(state == Applied || day > 4, "day={day}");
    }
    assert_eq!(list_states(get_follower(&mut cooperative)), [Followed, Applied, Followed, Followed]);
}

#[test]
fn owner_who_requires_a_further_validator_finalizes_valleys_beyond_its_nearest_logs() {
    let final_lengths = [usize::MAX, 0].map(|max_near_log_count| {
        let (mut cooperative, validator) = (Cooperative::new(&FOUNDING), ChargerId(6));
        let inner_sets = vec![QuorumSet::new_flat(3, VALIDATORS)];
        cooperative.machines[FOLLOWER].policy =
            QuorumSet { threshold: 2, validators: vec![validator], inner_sets }.into();
        cooperative.machines[FOLLOWER].restart(0);
        cooperative.machines[validator].charger.get_node_mut().set_max_near_log_count(max_near_log_count);
        cooperative.buy_energy(DRIVER, SOURCE, 1_000).unwrap();
        (0..3).for_each(|_| cooperative.run_round(&Vec::from_iter(ChargerId::range(0..7))));
        get_follower(&mut cooperative).get_replica().get_final_length(SOURCE)
    });
    assert!(final_lengths[0] > 0, "the control is not final");
    assert_eq!(final_lengths[1], final_lengths[0], "an owner's validator covers every valley");
}

#[test]
fn forged_interest_in_its_statements_leaves_a_charger_within_its_budget() {
    let mut cooperative = create_cooperative();
    let expected = [Followed, Applied, Followed, Followed];
    assert_eq!(list_states(get_follower(&mut cooperative)), expected);
    let charger = &mut cooperative.machines[FOLLOWER].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let summary = Summary { statements: vec![StatementPosition::request_signer(FOLLOWER)], ..Summary::default() };
    let summary = Message::Summary(summary.encode(Some(&Summary::default())));
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }, summary]).unwrap();
    phone.disconnect(charger);
    get_follower(&mut cooperative).commit(0).unwrap();
    assert_eq!(list_states(get_follower(&mut cooperative)), expected, "a forged interest keeps the budget");
}
