//! A charger that has entries and statements, but not the records and transfers that the entries cite.

use std::sync::LazyLock;

use cowbridge_charger::BlockingContact;
use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, UniformDraft};
use cowbridge_node::RecordLookup;
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_phone::PhoneContact;
use cowbridge_protocol::{ChargerId, DriverId, Operation, RecordNumber, Segment, SegmentWriter, TopUpRequest};

const SOURCE: ChargerId = ChargerId(4);
const LATE: ChargerId = ChargerId(5);
const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const GRANT_WH: u32 = 9_000;
const TRANSFER_WH: u32 = OPENING_WH + 4_000;
/// The validators share a valley, and each other log has its own digest.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1, 1, 1]));

/// Returns the log of [`SOURCE`], whose second entry deposits a grant to driver 0, and the number of that grant.
fn create_source(cooperative: &mut Cooperative) -> (Branch, RecordNumber) {
    let key = cooperative.phones[0].get_public_key();
    let request = TopUpRequest { key, parts_wh: vec![(SOURCE, GRANT_WH)], last_record: None, records: Vec::new() };
    cooperative.office.top_up(&request, "a", 0).unwrap();
    cooperative.send_courier_to_office();
    let record = RecordLookup::new(cooperative.office.get_node().get_replica())
        .list_recent_grants(DriverId(0))
        .next()
        .unwrap()
        .0;
    let mut source = Branch::new(&FOUNDING, SOURCE);
    source.append_operations(vec![Operation::OpenAccount { driver: DriverId(0) }], &[]);
    source.append_operations(vec![Operation::Deposit { account: 0, record }], &[]);
    (source, record)
}

/// Publishes `set` for the valley of `source`, which then switches to it.
fn append_switch(cooperative: &mut Cooperative, source: &mut Branch, set: &QuorumSet) {
    let valley = &FOUNDING.get_directory().get_charger(SOURCE).unwrap().valley;
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[(valley.as_str(), set)].into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    let record = cooperative.office.get_node().get_replica().get_directory().list_later_plans(SOURCE).last().unwrap();
    source.append_operations(vec![Operation::SwitchPlan { record }], &[]);
}

/// Lets the validators finalize `branch`.
fn finalize_branch(cooperative: &mut Cooperative, branch: &Branch) {
    cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    (0..2).for_each(|_| cooperative.gossip_among(&VALIDATORS));
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_applied_length(branch.log), branch.get_length());
}

/// Gives [`LATE`] the statements of the validators, and `branch` without its authorizations.
fn deliver_branch(cooperative: &mut Cooperative, branch: &Branch) {
    let statements = Vec::from_iter(cooperative.machines[0].get_node().get_statements().list_statements().cloned());
    let stripped = Vec::from_iter(branch.list_blocks().map(|block| block.narrow(0, u32::MAX)));
    let node = cooperative.machines[LATE].charger.get_node_mut();
    statements.iter().for_each(|statement| node.receive_statement(statement.as_bytes(), cooperative.time).unwrap());
    node.receive_segments(&SegmentWriter::encode_all(&stripped)).unwrap();
    node.commit(cooperative.time).unwrap();
}

fn deliver_records(cooperative: &mut Cooperative, is_delivered: impl Fn(&RecordNumber) -> bool) {
    let replica = cooperative.office.get_node().get_replica();
    let node = cooperative.machines[LATE].charger.get_node_mut();
    for number in replica.get_held_records().iter().flat_map(Clone::clone).filter(is_delivered) {
        node.receive_record(replica.read_record(number).unwrap(), cooperative.time).unwrap();
    }
    node.commit(cooperative.time).unwrap();
}

/// Asserts the (final, applied) lengths of `log` at [`LATE`], before and after a restart.
#[track_caller]
fn assert_lengths(cooperative: &mut Cooperative, log: ChargerId, expected: (u32, u32)) {
    for _ in 0..2 {
        let status = cooperative.machines[LATE].get_node().get_log_status(log).unwrap();
        assert_eq!(((status.finalized, status.applied), status.is_recovering), (expected, false), "{status:?}");
        cooperative.machines[LATE].restart(0);
    }
}

#[test]
fn entry_is_final_without_its_record_and_is_exported_only_with_it() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, _) = create_source(&mut cooperative);
    source.append_payment(DriverId(0), 1_000, DriverId(0));
    finalize_branch(&mut cooperative, &source);
    deliver_branch(&mut cooperative, &source);
    assert_eq!(cooperative.machines[LATE].get_node().get_log_status(SOURCE).unwrap().voted, 1);
    assert_lengths(&mut cooperative, SOURCE, (3, 1));
    assert_eq!(cooperative.machines[LATE].list_final_payments(SOURCE), []);
    deliver_records(&mut cooperative, |_| true);
    assert_lengths(&mut cooperative, SOURCE, (3, 3));
    assert_eq!(cooperative.machines[LATE].list_final_payments(SOURCE), [(2, DriverId(0), 1_000)]);
}

#[test]
fn entries_after_an_unapplied_format_selection_are_read_and_finalized() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, _) = create_source(&mut cooperative);
    source.append_operations(vec![Operation::SelectFormat], &[]);
    source.append_payment(DriverId(0), 1_000, DriverId(0));
    finalize_branch(&mut cooperative, &source);
    deliver_branch(&mut cooperative, &source);
    assert_lengths(&mut cooperative, SOURCE, (4, 1));
    let entry = cooperative.machines[LATE].get_node().get_replica().read_entry(SOURCE, 3).unwrap();
    assert_eq!(entry.operations, [Operation::Payment { account: 0, amount_wh: 1_000 }]);
    deliver_records(&mut cooperative, |_| true);
    assert_eq!(cooperative.machines[LATE].list_final_payments(SOURCE), [(3, DriverId(0), 1_000)]);
}

#[test]
fn entry_is_final_without_its_cited_transfer_and_is_applied_only_after_it() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let ((mut source, _), mut destination) = (create_source(&mut cooperative), Branch::new(&FOUNDING, ChargerId(6)));
    source.append_transfer(DriverId(0), destination.log, TRANSFER_WH);
    let transfer_in = Operation::TransferIn { account: 0, source: SOURCE, sequence: 2 };
    destination.append_operations(vec![Operation::OpenAccount { driver: DriverId(0) }, transfer_in], &[]);
    [&source, &destination].into_iter().for_each(|branch| finalize_branch(&mut cooperative, branch));
    for branch in [&destination, &source] {
        deliver_branch(&mut cooperative, branch);
        assert_lengths(&mut cooperative, destination.log, (1, 0));
    }
    deliver_records(&mut cooperative, |_| true);
    assert_lengths(&mut cooperative, destination.log, (1, 1));
}

#[test]
fn finality_waits_at_a_switch_to_an_unknown_plan() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, grant) = create_source(&mut cooperative);
    append_switch(&mut cooperative, &mut source, &QuorumSet::new_flat(3, [0, 1, 2, 6].map(ChargerId)));
    source.append_filler(2, 0);
    finalize_branch(&mut cooperative, &source);
    deliver_branch(&mut cooperative, &source);
    assert_lengths(&mut cooperative, SOURCE, (2, 1));
    deliver_records(&mut cooperative, |&number| number != grant);
    deliver_branch(&mut cooperative, &source);
    assert_lengths(&mut cooperative, SOURCE, (5, 1));
}

/// Makes `signers` tell [`LATE`] that they have accepted `branch`.
fn deliver_false_accepts(cooperative: &mut Cooperative, branch: &Branch, signers: &[ChargerId]) {
    let (quorum_set, mut claims) = (&QuorumSet::new_flat(3, VALIDATORS), [[None; 2]; SOURCE.to_index() + 1]);
    claims[SOURCE][1] = Some(branch.get_claim(branch.get_length()));
    for &signer in signers {
        let statement = FOUNDING.sign_statement(&UniformDraft {
            signer,
            counter: 1,
            quorum_set,
            claims: &claims,
            explicit_logs: &[],
        });
        cooperative.machines[LATE].charger.get_node_mut().receive_statement(statement.as_bytes(), 0).unwrap();
    }
    deliver_branch(cooperative, branch);
}

#[test]
fn blocking_set_alone_cannot_make_a_charger_accept_an_unchecked_entry() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (source, _) = create_source(&mut cooperative);
    deliver_false_accepts(&mut cooperative, &source, &[ChargerId(0), ChargerId(1)]);
    deliver_false_accepts(&mut cooperative, &source.fork_at(1), &[ChargerId(2)]);
    assert_eq!(cooperative.machines[LATE].get_node().get_log_status(SOURCE).unwrap().accepted, 1);
}

#[test]
fn former_validators_cannot_finalize_beyond_a_switch_entry_that_is_only_decoded() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, grant) = create_source(&mut cooperative);
    append_switch(&mut cooperative, &mut source, &QuorumSet::new_flat(3, [ChargerId(3), SOURCE, LATE, ChargerId(6)]));
    source.append_transfer(DriverId(0), LATE, TRANSFER_WH);
    deliver_records(&mut cooperative, |&number| number != grant);
    deliver_false_accepts(&mut cooperative, &source, &[0, 1, 2].map(ChargerId));
    assert_eq!(cooperative.machines[LATE].get_node().get_log_status(SOURCE).unwrap().accepted, 3);
    assert_lengths(&mut cooperative, SOURCE, (3, 1));
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, 2 * OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
}

#[test]
fn transfer_on_a_losing_branch_behind_a_missing_record_is_never_credited() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut winner, _) = create_source(&mut cooperative);
    let mut loser = winner.clone();
    loser.append_transfer(DriverId(0), LATE, TRANSFER_WH);
    winner.append_transfer(DriverId(0), ChargerId(6), TRANSFER_WH);
    finalize_branch(&mut cooperative, &winner.fork_at(2));
    deliver_branch(&mut cooperative, &loser);
    finalize_branch(&mut cooperative, &winner);
    for branch in [&loser, &winner] {
        deliver_branch(&mut cooperative, branch);
        assert_lengths(&mut cooperative, SOURCE, (2, 1));
    }
    cooperative.gossip_among(&[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), LATE]);
    assert_lengths(&mut cooperative, SOURCE, (3, 3));
    assert_eq!(cooperative.machines[LATE].list_final_claims()[SOURCE], winner.get_claim(3));
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, 2 * OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
}

#[test]
fn overdraft_that_a_whole_quorum_backs_is_neither_applied_nor_credited_once_it_is_known() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, _) = create_source(&mut cooperative);
    source.append_transfer(DriverId(0), LATE, OPENING_WH + GRANT_WH + 1);
    source.append_bytes(&[0xff; 9], &[]);
    deliver_false_accepts(&mut cooperative, &source, &[0, 1, 2].map(ChargerId));
    assert_lengths(&mut cooperative, SOURCE, (3, 1));
    deliver_records(&mut cooperative, |_| true);
    assert_lengths(&mut cooperative, SOURCE, (3, 2));
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, 2 * OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
}

#[test]
fn final_transfer_is_spendable_once_and_reported_once_without_the_citations_of_its_source() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, _) = create_source(&mut cooperative);
    source.append_transfer(DriverId(1), LATE, 500);
    source.append_transfer(DriverId(0), ChargerId(6), 700);
    source.append_payment(DriverId(0), 1_000, DriverId(0));
    source.append_transfer(DriverId(0), LATE, TRANSFER_WH);
    finalize_branch(&mut cooperative, &source);
    deliver_branch(&mut cooperative, &source);
    let sum_reported_wh = |cooperative: &Cooperative| {
        let rows = cooperative.machines[LATE].get_node().describe_accounts(
            DriverId(0),
            [SOURCE, LATE, ChargerId(6)].into(),
            &[],
            &mut 9,
        );
        let get_total_wh = |log| OPENING_WH + if log == SOURCE { GRANT_WH } else { 0 };
        rows.iter().map(|(&log, row)| row.compute_net_wh(get_total_wh(log)) + row.sum_incoming_wh()).sum::<i64>()
    };
    let credit_wh = 3 * OPENING_WH + GRANT_WH - 1_000;
    assert_eq!(sum_reported_wh(&cooperative), i64::from(credit_wh));
    let paid_wh = OPENING_WH + 10_000;
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, paid_wh).unwrap().terms.paid_wh, paid_wh);
    assert_lengths(&mut cooperative, SOURCE, (6, 1));
    assert_eq!(sum_reported_wh(&cooperative), i64::from(credit_wh - paid_wh));
    assert_eq!(cooperative.buy_energy(DriverId(1), LATE, paid_wh).unwrap().terms.paid_wh, OPENING_WH + 500);
    deliver_records(&mut cooperative, |_| true);
    assert_lengths(&mut cooperative, SOURCE, (6, 6));
    assert_eq!(sum_reported_wh(&cooperative), i64::from(credit_wh - paid_wh));
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, paid_wh).unwrap().terms.paid_wh, TRANSFER_WH - 10_000);
}

const THIRD: ChargerId = ChargerId(6);
const CHAINED_WH: u32 = 7_000;
/// What driver 0 has after [`create_transfer_chain`], at all chargers together.
const CHAIN_CREDIT_WH: u32 = 7 * OPENING_WH + GRANT_WH;

/// Finalizes a transfer of driver 0 from [`THIRD`] to [`SOURCE`], and one of all credit there to [`LATE`], which gets
/// only the log of [`SOURCE`]. Returns the log of [`THIRD`], and the credit at [`LATE`].
fn create_transfer_chain(cooperative: &mut Cooperative) -> (Branch, u32) {
    let ((mut source, _), mut third) = (create_source(cooperative), Branch::new(&FOUNDING, THIRD));
    third.append_transfer(DriverId(0), SOURCE, CHAINED_WH);
    source.append_operations(vec![Operation::TransferIn { account: 0, source: THIRD, sequence: 0 }], &[]);
    let amount_wh = OPENING_WH + GRANT_WH + CHAINED_WH;
    source.append_transfer(DriverId(0), LATE, amount_wh);
    [&third, &source].into_iter().for_each(|branch| finalize_branch(cooperative, branch));
    deliver_records(cooperative, |_| true);
    deliver_branch(cooperative, &source);
    assert_lengths(cooperative, SOURCE, (4, 2));
    (third, OPENING_WH + amount_wh)
}

#[track_caller]
fn assert_balance(cooperative: &Cooperative, expected_wh: u32) {
    let balance = cooperative.phones[0].get_balance(cooperative.time);
    assert_eq!(balance.get_total_wh(), i64::from(expected_wh), "{balance:?}");
}

#[test]
fn balance_counts_credit_once_that_came_through_a_log_that_the_charger_lacks() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (third, late_wh) = create_transfer_chain(&mut cooperative);
    let mut credit_wh = CHAIN_CREDIT_WH;
    for paid_wh in [1_000, late_wh - 2_000] {
        assert_eq!(cooperative.buy_energy(DriverId(0), LATE, paid_wh).unwrap().terms.paid_wh, paid_wh);
        credit_wh -= paid_wh;
        assert_balance(&cooperative, credit_wh);
        cooperative.plug_in(DriverId(0), LATE, 0, usize::MAX);
        assert_balance(&cooperative, credit_wh);
    }
    deliver_branch(&mut cooperative, &third);
    cooperative.plug_in(DriverId(0), LATE, 0, usize::MAX);
    assert_balance(&cooperative, credit_wh);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).debts, []);
}

/// Asks `charger` for a report, and ends the contact before the gossip.
fn fetch_report(cooperative: &mut Cooperative, charger: ChargerId) {
    let plug_in = cooperative.plan_plug_in(0);
    let (phone, charger) = (&mut cooperative.phones[0], &mut cooperative.machines[charger].charger);
    let (mut contact, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    let mut peer = BlockingContact::connect(charger, plug_in.window_bytes, plug_in.time).unwrap();
    while !contact.get_outcome().is_sale_done {
        bytes = contact.receive_sale(phone, &peer.receive(charger, &bytes, plug_in.time).unwrap()).unwrap();
    }
    peer.disconnect(charger, plug_in.time).unwrap();
    assert!(contact.get_outcome().has_report);
}

#[test]
fn lagging_charger_does_not_change_a_balance_that_others_have_confirmed() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (_, late_wh) = create_transfer_chain(&mut cooperative);
    [0, 1].map(ChargerId).into_iter().for_each(|charger| fetch_report(&mut cooperative, charger));
    assert_eq!(cooperative.buy_energy(DriverId(0), LATE, 1_000).unwrap().terms.paid_wh, 1_000);
    for charger in [LATE, ChargerId(0), LATE] {
        fetch_report(&mut cooperative, charger);
        assert_balance(&cooperative, CHAIN_CREDIT_WH - 1_000);
        let available = cooperative.phones[0].get_balance(cooperative.time).available;
        assert_eq!((available[0].charger, available[0].amount_wh), (LATE, late_wh - 1_000));
    }
}

#[test]
fn balance_is_exact_when_the_next_charger_has_the_transfer_but_not_the_last_payment() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    create_transfer_chain(&mut cooperative);
    cooperative.buy_energy(DriverId(0), LATE, 1_000).unwrap();
    let segments = cooperative.machines[LATE].get_node().get_replica().read_segments(LATE, 0, u32::MAX);
    let bytes = SegmentWriter::encode_all(&Vec::from_iter(segments.map(|segment| Segment::clone(&segment))));
    let node = cooperative.machines[0].charger.get_node_mut();
    node.receive_segments(&bytes).unwrap();
    node.commit(cooperative.time).unwrap();
    cooperative.buy_energy(DriverId(0), LATE, 500).unwrap();
    for charger in [LATE, ChargerId(0)] {
        fetch_report(&mut cooperative, charger);
        assert_balance(&cooperative, CHAIN_CREDIT_WH - 1_500);
    }
}

#[test]
fn report_without_a_replay_budget_lists_a_spent_transfer_beyond_the_row_of_its_source() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (mut source, _) = create_source(&mut cooperative);
    source.append_transfer(DriverId(0), LATE, TRANSFER_WH);
    finalize_branch(&mut cooperative, &source);
    deliver_branch(&mut cooperative, &source);
    cooperative.buy_energy(DriverId(0), LATE, OPENING_WH + 1_000).unwrap();
    let rows = cooperative.machines[LATE].get_node().describe_accounts(DriverId(0), [LATE].into(), &[], &mut 0);
    assert_eq!((rows[&SOURCE].log_length, rows[&SOURCE].compute_net_wh(0)), (1, OPENING_WH.into()));
    assert_eq!((rows[&LATE].compute_net_wh(0), rows[&LATE].sum_incoming_wh()), (-1_000, TRANSFER_WH.into()));
}
