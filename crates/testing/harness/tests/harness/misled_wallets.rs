//! Nothing that tampered charger 3 tells a wallet moves credit to it, or affects the wallet's dealings with others.
//! Each driver starts with 50 kWh at each of 4 chargers.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedCharger, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_phone::{Phone, PlanOutlook};
use cowbridge_protocol::{
    AccountRow, AccountRows, Accusation, ChargerId, DriverId, EntryId, Evidence, IncomingTransfer, Operation, Receipt,
    ReceiptTerms,
};
use cowbridge_sync::{AccountReport, Message, Offer, OrderResult, ReceiptStatus, ReissuedReceipts};

const DAY_S: i64 = 86_400;

/// Driver 0 uses chargers 0 and 3, and log 2 has one entry.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::default();
    cooperative.phones[0].set_usual_chargers(&[ChargerId(0), ChargerId(3)]).unwrap();
    cooperative.buy_energy(DriverId(1), ChargerId(2), 1_000).unwrap();
    cooperative
}

/// Returns the answers of driver 0's phone to `messages`. The link is cut after them.
pub fn visit_tampered_charger(cooperative: &mut Cooperative, requested_wh: u32, messages: &[Message]) -> Vec<Message> {
    let (plug_in, phone) = (cooperative.plan_plug_in(requested_wh), &mut cooperative.phones[0]);
    let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(3), phone, plug_in).unwrap();
    charger.exchange(phone, messages).unwrap()
}

pub fn build_offer() -> Offer {
    Offer { escrow_wh: OPENING_WH, ..Offer::default() }
}

fn send_report(cooperative: &mut Cooperative, report: AccountReport) {
    visit_tampered_charger(cooperative, 0, &[Message::Offer(build_offer()), Message::AccountReport(report.into())]);
}

fn split_top_up(cooperative: &Cooperative) -> Vec<(ChargerId, u32)> {
    cooperative.phones[0].request_top_up(200_000, DAY_S).parts_wh
}

/// No replica reaches this sequence number, so the receipt stays pending and convicts nobody.
fn sign_unmatched_receipt(cooperative: &Cooperative, index: u32, paid_wh: u32) -> Receipt {
    let (sequence, entry_hash) = (1_000_000 + index, [1; 32]);
    let terms =
        ReceiptTerms { charger: ChargerId(3), sequence, entry_hash, driver: DriverId(0), paid_wh, advanced_wh: 0 };
    Receipt::sign(cooperative.founding.get_network(), &derive_key("charger", 3), terms)
}

/// Returns the true rows of logs 0 and 2, but for a transfer of 900 kWh between them.
fn build_rows_with_false_transfer() -> AccountRows {
    let row = AccountRow { escrow_wh: OPENING_WH, deposited_wh: OPENING_WH, ..AccountRow::default() };
    let transfer =
        IncomingTransfer { source: EntryId { log: ChargerId(2), sequence: 0 }, amount_wh: 900_000, is_final: true };
    [
        (ChargerId(0), AccountRow { incoming: vec![transfer], ..row.clone() }),
        (ChargerId(2), AccountRow { log_length: 1, ..row }),
    ]
    .into()
}

#[test]
fn false_accusations_do_not_divert_a_top_up() {
    let mut cooperative = create_cooperative();
    let expected_parts_wh = split_top_up(&cooperative);
    let accusation = Accusation::InvalidEntry { sequence: 0, segment: Vec::new() };
    let messages = [0, 1, 2]
        .map(ChargerId)
        .map(|accused| Message::Evidence(accused, Evidence::Accusation(accusation.clone()).into()));
    visit_tampered_charger(&mut cooperative, 0, &[&[Message::Offer(build_offer())][..], &messages].concat());
    assert_eq!(split_top_up(&cooperative), expected_parts_wh);
}

#[test]
fn false_transfer_is_not_confirmed_with_the_row_of_its_source() {
    let mut cooperative = create_cooperative();
    cooperative.plug_in(DriverId(0), ChargerId(2), 0, usize::MAX);
    let expected_parts_wh = split_top_up(&cooperative);
    send_report(&mut cooperative, AccountReport { rows: build_rows_with_false_transfer(), ..AccountReport::default() });
    assert_eq!(split_top_up(&cooperative), expected_parts_wh);
}

#[test]
fn lagging_charger_is_no_witness_of_a_false_transfer() {
    let mut cooperative = create_cooperative();
    cooperative.gossip_among(&[ChargerId(2), ChargerId(0)]);
    [2, 0].map(ChargerId).into_iter().for_each(|charger| _ = cooperative.plug_in(DriverId(0), charger, 0, usize::MAX));
    // Reopening drops the unsaved relay cache.
    let disk = Box::new(cooperative.phone_disks[0].copy_contents());
    cooperative.phones[0] = Phone::open(cooperative.founding.region.clone(), disk).unwrap();
    let expected_parts_wh = split_top_up(&cooperative);
    let report = AccountReport { rows: build_rows_with_false_transfer(), ..AccountReport::default() };
    send_report(&mut cooperative, report.clone());
    assert_eq!(cooperative.machines[1].get_node().get_replica().get_held_length(ChargerId(2)), 0);
    assert!(cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX).outcome.has_report);
    send_report(&mut cooperative, report);
    assert_eq!(split_top_up(&cooperative), expected_parts_wh);
}

#[test]
fn late_receipt_debits_no_more_than_the_wallet_authorized() {
    let mut cooperative = create_cooperative();
    visit_tampered_charger(&mut cooperative, 1_000, &[Message::Offer(build_offer())]);
    let last_receipt = Some((sign_unmatched_receipt(&cooperative, 0, 9_000_000), false));
    visit_tampered_charger(&mut cooperative, 0, &[Message::Offer(Offer { last_receipt, ..build_offer() })]);
    cooperative.plug_in(DriverId(0), ChargerId(0), 0, usize::MAX);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 4 * i64::from(OPENING_WH) - 1_000);
}

fn send_false_receipts(cooperative: &mut Cooperative) {
    for first_index in (0..640).step_by(64) {
        let receipts = (first_index..first_index + 64).map(|index| (0, sign_unmatched_receipt(cooperative, index, 1)));
        let reissued = ReissuedReceipts { receipts: receipts.collect(), sequence_end: 0 };
        send_report(cooperative, AccountReport { reissued, ..AccountReport::default() });
    }
}

#[test]
fn false_receipts_take_bounded_storage() {
    let mut cooperative = create_cooperative();
    send_false_receipts(&mut cooperative);
    assert_eq!(cooperative.phones[0].list_receipts().unwrap().len(), 64);
}

#[test]
fn false_receipts_do_not_hide_the_delivery_of_an_honest_session() {
    let mut cooperative = create_cooperative();
    let receipt = cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    send_false_receipts(&mut cooperative);
    cooperative.plug_in(DriverId(0), ChargerId(0), 0, usize::MAX);
    let receipts = cooperative.phones[0].list_receipts().unwrap();
    assert!(receipts.iter().any(|stored| stored.receipt == receipt && stored.delivery.is_some()));
}

#[test]
fn receipts_that_never_become_final_do_not_disable_transfers() {
    for is_reissued in [true, false] {
        let mut cooperative = create_cooperative();
        if is_reissued {
            cooperative.time += 30 * DAY_S;
            send_false_receipts(&mut cooperative);
        } else {
            let receipt = Message::Receipt(sign_unmatched_receipt(&cooperative, 0, 1_000));
            visit_tampered_charger(&mut cooperative, 1_000, &[Message::Offer(build_offer()), receipt]);
            cooperative.time += 90 * DAY_S;
        }
        let time = cooperative.time;
        let outlook = cooperative.phones[0].plan_stop(ChargerId(1), 70_000, Some(time + 10 * DAY_S), time).unwrap();
        assert!(matches!(outlook, PlanOutlook::Expected { .. }), "is_reissued={is_reissued}: {outlook:?}");
    }
}

#[test]
fn declined_orders_cannot_be_accumulated_and_executed_later() {
    let mut cooperative = Cooperative::default();
    cooperative.phones[0].plan_stop(ChargerId(3), OPENING_WH + 10_000, None, 0).unwrap();
    let messages = [Message::Offer(build_offer()), Message::OrderResults(vec![OrderResult::Declined; 8])];
    let answers = Vec::from_iter((0..8).flat_map(|_| visit_tampered_charger(&mut cooperative, 0, &messages)));
    for answer in answers {
        let Message::Orders(orders) = answer else { continue };
        for order in orders {
            let node = cooperative.machines[3].charger.get_node_mut();
            node.append_entry(vec![Operation::TransferRequest(order.into())], &[], cooperative.time).unwrap();
        }
    }
    cooperative.converge();
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(3), 200_000).unwrap().terms.paid_wh, OPENING_WH + 10_000);
}

#[test]
fn transfer_of_invented_escrow_adds_no_credit_at_its_destination() {
    let mut cooperative = Cooperative::default();
    cooperative.phones[0].plan_stop(ChargerId(1), 190_000, None, 0).unwrap();
    let offer = Offer { escrow_wh: 5_000_000, ..Offer::default() };
    let result = OrderResult::Executed { sequence: 1_000_000, amount_wh: 5_000_000 };
    visit_tampered_charger(&mut cooperative, 0, &[Message::Offer(offer), Message::OrderResults(vec![result])]);
    cooperative.phones[0].cancel_plan(ChargerId(1)).unwrap();
    cooperative.plug_in(DriverId(0), ChargerId(0), 0, usize::MAX);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 4 * i64::from(OPENING_WH));
}

#[test]
fn one_honest_report_removes_more_false_transfers_than_a_query_lists() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(5));
    let mut cooperative = Cooperative::new(&FOUNDING);
    // The wallet stops asking about log 4 once two chargers have confirmed that its account there is empty.
    cooperative.buy_energy(DriverId(0), ChargerId(4), OPENING_WH).unwrap();
    [4, 0, 1]
        .map(ChargerId)
        .into_iter()
        .for_each(|charger| _ = cooperative.plug_in(DriverId(0), charger, 0, usize::MAX));
    let mut rows = cooperative.machines[1].get_node().describe_accounts(
        DriverId(0),
        ChargerId::range(0..5).collect(),
        &[],
        &mut 0,
    );
    for (destination, log) in [(0, 2), (1, 4)] {
        let build_transfer = |sequence| IncomingTransfer {
            source: EntryId { log: ChargerId(log), sequence },
            amount_wh: 1_000,
            is_final: true,
        };
        rows.get_mut(&ChargerId(destination)).unwrap().incoming = (100..164).map(build_transfer).collect();
        rows.get_mut(&ChargerId(log)).unwrap().log_length = 200;
    }
    send_report(&mut cooperative, AccountReport { rows, ..AccountReport::default() });
    cooperative.time += 5 * DAY_S;
    cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 4 * i64::from(OPENING_WH));
}

#[test]
fn one_charger_cannot_make_a_receipt_look_final() {
    for witness in [ChargerId(3), ChargerId(2)] {
        let mut cooperative = Cooperative::default();
        let receipt = sign_unmatched_receipt(&cooperative, 0, 1_000);
        visit_tampered_charger(&mut cooperative, 1_000, &[Message::Offer(build_offer()), Message::Receipt(receipt)]);
        for _ in 0..2 {
            let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
            let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, witness, phone, plug_in).unwrap();
            let statuses = Message::ReceiptStatuses(vec![ReceiptStatus::Final]);
            let report = Message::AccountReport(AccountReport::default().into());
            charger.exchange(phone, &[Message::Offer(build_offer()), report, statuses]).unwrap();
            charger.skip_ledger(phone);
            assert_eq!(phone.list_receipts().unwrap()[0].status, ReceiptStatus::Pending, "witness={witness}");
        }
        ChargerId::range(0..3).for_each(|charger| _ = cooperative.plug_in(DriverId(0), charger, 0, usize::MAX));
        assert_eq!(cooperative.phones[0].list_receipts().unwrap()[0].status, ReceiptStatus::Pending);
    }
}

#[test]
fn receipt_is_final_once_a_second_charger_says_so_or_has_accepted_it() {
    for has_statements in [false, true] {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        cooperative.converge();
        if has_statements {
            cooperative.plug_in(DriverId(0), ChargerId(0), 0, usize::MAX);
        }
        for witness in [1, 2].map(ChargerId).into_iter().filter(|_| !has_statements) {
            let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
            let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, witness, phone, plug_in).unwrap();
            let statuses = Message::ReceiptStatuses(vec![ReceiptStatus::Final]);
            charger.exchange(phone, &[Message::Offer(build_offer()), statuses]).unwrap();
            charger.skip_ledger(phone);
        }
        let status = cooperative.phones[0].list_receipts().unwrap()[0].status;
        assert_eq!(status, ReceiptStatus::Final, "has_statements={has_statements}");
    }
}

#[test]
fn receipt_is_final_on_the_word_of_its_sole_validator() {
    for (witness, expected_status) in [(ChargerId(0), ReceiptStatus::Final), (ChargerId(1), ReceiptStatus::Pending)] {
        let (mut cooperative, quorum_set) = (Cooperative::default(), QuorumSet::new_flat(1, [ChargerId(0)]));
        let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley", &quorum_set)].into(), true);
        PlanPublisher::new(&mut cooperative.office).publish_plans(plans.unwrap(), 0).unwrap();
        cooperative.send_courier_to_office();
        cooperative.run_relay_contact(ChargerId(0));
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, witness, phone, plug_in).unwrap();
        let statuses = Message::ReceiptStatuses(vec![ReceiptStatus::Final]);
        charger.exchange(phone, &[Message::Offer(build_offer()), statuses]).unwrap();
        charger.skip_ledger(phone);
        assert_eq!(phone.list_receipts().unwrap()[0].status, expected_status, "witness={witness}");
    }
}

#[test]
fn charger_cannot_deny_its_conviction_that_two_others_have_reported() {
    let mut cooperative = Cooperative::default();
    for witness in [0, 1, 3].map(ChargerId) {
        let (escrow_wh, is_stopped) = (OPENING_WH, witness != ChargerId(3));
        let row = AccountRow { escrow_wh, deposited_wh: escrow_wh, is_stopped, ..AccountRow::default() };
        let report = AccountReport { rows: [(ChargerId(3), row)].into(), ..AccountReport::default() };
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, witness, phone, plug_in).unwrap();
        charger.exchange(phone, &[Message::Offer(build_offer()), Message::AccountReport(report.into())]).unwrap();
        assert_eq!(phone.get_balance(plug_in.time).get_total_wh(), 150_000, "witness={witness}");
    }
}
