//! What a wallet learns about its account from chargers, honest or not. Each driver starts with 50 kWh at each of 4
//! chargers.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedCharger, ScriptedPhone, derive_key, run_contact};
use cowbridge_ledger::Citations;
use cowbridge_office::{AccountKeys, Replacements};
use cowbridge_phone::{Credit, Delivery, Phone, PlanOutlook, PlugIn};
use cowbridge_protocol::{
    AccountRow, ChargerId, DriverId, Grant, GrantKind, GrantList, Operation, Receipt, ReceiptTerms, TopUpRequest,
};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{
    AccountQuery, AccountReport, DEFAULT_WINDOW_BYTES, Message, Offer, ReceiptStatus, Refusal, SessionPhase,
    SessionProgress, StopRequest,
};

use crate::known_issues_storage::top_up_at;

const SELLER: ChargerId = ChargerId(0);
const DAY_S: i64 = 86_400;
const TOTAL_WH: i64 = 4 * OPENING_WH as i64;

fn get_total_wh(cooperative: &Cooperative) -> i64 {
    cooperative.phones[0].get_balance(cooperative.time).get_total_wh()
}

fn visit_charger(cooperative: &mut Cooperative, charger: ChargerId) {
    assert!(cooperative.plug_in(DriverId(0), charger, 0, usize::MAX).outcome.is_synced);
}

fn create_empty_phone(cooperative: &Cooperative) -> Phone {
    Phone::create(cooperative.founding.region.clone(), derive_key("replacement", 0), Box::new(MemoryDisk::new()))
        .unwrap()
}

fn restore_on_empty_phone(cooperative: &mut Cooperative, backup: &[u8]) {
    cooperative.phones[0] = create_empty_phone(cooperative);
    cooperative.phones[0].restore_wallet(backup).unwrap();
}

fn replace_phone(cooperative: &mut Cooperative) {
    cooperative.phones[0] = create_empty_phone(cooperative);
    let update = AccountKeys::new(&mut cooperative.office)
        .replace_key(DriverId(0), cooperative.phones[0].get_public_key(), cooperative.time)
        .unwrap();
    cooperative.phones[0].apply_update(&update).unwrap();
}

fn list_paid_amounts(cooperative: &Cooperative) -> Vec<u32> {
    cooperative.phones[0].list_receipts().unwrap().iter().map(|stored| stored.receipt.terms.paid_wh).collect()
}

/// Returns the first cooperative for which `is_selected` holds, after a purchase of 20 kWh that is cut ever later.
fn cut_purchase(connector: u16, is_selected: impl Fn(&Cooperative, bool) -> bool) -> Cooperative {
    let run_until = |byte_limit| {
        let mut cooperative = Cooperative::default();
        let plug_in = PlugIn { connector, ..cooperative.plan_plug_in(20_000) };
        let exchange =
            run_contact(&mut cooperative.phones[0], &mut cooperative.machines[0].charger, plug_in, byte_limit);
        is_selected(&cooperative, exchange.outcome.sale.is_some()).then_some(cooperative)
    };
    (0..10_000).step_by(16).find_map(run_until).unwrap()
}

fn lose_receipt(connector: u16) -> Cooperative {
    cut_purchase(connector, |cooperative, has_receipt| {
        !has_receipt && cooperative.machines[0].charger.list_open_sessions().count() == 1
    })
}

fn query_account(cooperative: &mut Cooperative, driver: DriverId, query: AccountQuery) -> AccountReport {
    let charger = &mut cooperative.machines[0].charger;
    let mut phone =
        ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let messages = [phone.build_customer(driver, false), Message::AccountQuery(query.into())];
    let answer = phone.exchange(charger, &messages).unwrap().pop();
    phone.disconnect(charger);
    let Some(Message::AccountReport(report)) = answer else { panic!("{answer:?}") };
    *report
}

#[test]
fn any_charger_reports_what_each_session_delivered() {
    let mut cooperative = Cooperative::default();
    // The sessions overlap, and end in another order than they began.
    for (driver, requested_wh) in [(1, 3_000), (0, 40_000), (2, 4_000), (0, 5_000)] {
        cooperative.plug_in(DriverId(driver), ChargerId(0), requested_wh, usize::MAX);
    }
    for (sequence, delivered_wh) in [(2, 1), (1, 7_300), (0, 2), (3, 5_000)] {
        cooperative.machines[0].charger.close_session(sequence, delivered_wh, cooperative.time).unwrap();
        cooperative.run_relay_contact(ChargerId(0));
    }
    assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 45_000);
    cooperative.converge();
    for charger in ChargerId::range(1..4) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 12_300);
        let deliveries = cooperative.phones[0].list_receipts().unwrap().into_iter().map(|stored| stored.delivery);
        let expected = [(7_300, 32_700), (5_000, 0)]
            .map(|(delivered_wh, returned_wh)| Some(Delivery { delivered_wh, returned_wh }));
        assert_eq!(Vec::from_iter(deliveries), expected);
    }
}

#[test]
fn lagging_charger_does_not_roll_the_balance_back() {
    let mut cooperative = Cooperative::default();
    cooperative.plug_in(DriverId(0), ChargerId(0), 40_000, usize::MAX);
    cooperative.machines[0].charger.close_session(0, 7_300, cooperative.time).unwrap();
    for charger in ChargerId::range(0..4) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 7_300, "charger={charger}");
    }
}

#[test]
fn transfer_is_counted_once_at_each_stage() {
    let mut cooperative = Cooperative::default();
    cooperative.phones[0].plan_stop(ChargerId(1), 80_000, None, 0).unwrap();
    for charger in ChargerId::range(0..4).cycle().take(16) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH);
    }
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 80_000).unwrap().terms.paid_wh, 80_000);
    for charger in ChargerId::range(0..4).cycle().take(8) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 80_000);
    }
}

#[test]
fn second_purchase_is_a_new_payment() {
    for (connectors, has_seen_receipt) in [([1, 2], true), ([0, 0], true), ([1, 2], false)] {
        let mut cooperative = match has_seen_receipt {
            true => cut_purchase(connectors[0], |_, has_receipt| has_receipt),
            false => lose_receipt(connectors[0]),
        };
        let disk = Box::new(cooperative.phone_disks[0].copy_contents());
        cooperative.phones[0] = Phone::open(cooperative.founding.region.clone(), disk).unwrap();
        let plug_in = PlugIn { connector: connectors[1], ..cooperative.plan_plug_in(20_000) };
        run_contact(&mut cooperative.phones[0], &mut cooperative.machines[0].charger, plug_in, usize::MAX);
        let sessions = cooperative.machines[0].charger.list_open_sessions();
        assert_eq!(Vec::from_iter(sessions.map(|session| session.connector)), connectors);
        assert_eq!(list_paid_amounts(&cooperative), [20_000; 2]);
    }
}

#[test]
fn plan_that_cannot_be_met_or_is_cancelled_moves_nothing() {
    let mut cooperative = Cooperative::default();
    let phone = &mut cooperative.phones[0];
    assert!(matches!(phone.plan_stop(ChargerId(1), 90_000, Some(DAY_S), 0).unwrap(), PlanOutlook::Late { .. }));
    assert_eq!(
        phone.plan_stop(ChargerId(2), 300_000, None, 0).unwrap(),
        PlanOutlook::Unfunded { shortfall_wh: 100_000 }
    );
    assert!(matches!(
        phone.plan_stop(ChargerId(3), 90_000, Some(10 * DAY_S), 0).unwrap(),
        PlanOutlook::Expected { .. }
    ));
    assert_eq!([3, 3].map(ChargerId).map(|charger| phone.cancel_plan(charger).unwrap()), [true, false]);
    assert_eq!(Vec::from_iter(phone.list_plans(0).iter().map(|plan| plan.charger)), [1, 2].map(ChargerId));
    assert_eq!(phone.list_plans(14 * DAY_S), []);
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    let phone = &mut cooperative.phones[0];
    assert_eq!(phone.get_balance(cooperative.time).in_transit, []);
    phone.cancel_plan(ChargerId(2)).unwrap();
    assert_eq!(phone.request_top_up(40_000, cooperative.time).parts_wh, [(ChargerId(1), 40_000)]);
}

#[test]
fn restored_or_replaced_phone_gets_its_balance_and_receipts_back() {
    for is_replaced in [false, true] {
        let mut cooperative = Cooperative::default();
        let backup = cooperative.phones[0].back_up_wallet();
        cooperative.top_up(DriverId(0), 30_000);
        cooperative.send_courier_to_office();
        cooperative.phones[0].plan_stop(ChargerId(3), 90_000, None, 0).unwrap();
        for (charger, requested_wh) in [(0, 1_000), (1, 2_000), (1, 4_300)] {
            cooperative.buy_energy(DriverId(0), ChargerId(charger), requested_wh).unwrap();
        }
        cooperative.converge();
        cooperative.machines[2].restart(0);
        if is_replaced {
            replace_phone(&mut cooperative)
        } else {
            restore_on_empty_phone(&mut cooperative, &backup)
        }
        visit_charger(&mut cooperative, ChargerId(2));
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH + 30_000 - 7_300, "is_replaced={is_replaced}");
        [1, 0, 1].map(ChargerId).into_iter().for_each(|charger| visit_charger(&mut cooperative, charger));
        assert_eq!(list_paid_amounts(&cooperative), [1_000, 2_000, 4_300], "is_replaced={is_replaced}");
        assert!(cooperative.phones[0].list_receipts().unwrap().iter().all(|stored| stored.delivery.is_some()));
    }
}

#[test]
fn one_charger_returns_all_receipts_to_a_restored_or_replaced_phone() {
    for is_replaced in [false, true] {
        let mut cooperative = Cooperative::default();
        (0..80).for_each(|_| _ = cooperative.buy_energy(DriverId(0), ChargerId(0), 100).unwrap());
        cooperative.converge();
        let backup = cooperative.phones[0].back_up_wallet();
        match is_replaced {
            true => replace_phone(&mut cooperative),
            false => restore_on_empty_phone(&mut cooperative, &backup),
        }
        (0..6).for_each(|_| visit_charger(&mut cooperative, ChargerId(0)));
        assert_eq!(list_paid_amounts(&cooperative), [100; 80], "is_replaced={is_replaced}");
    }
}

#[test]
fn receipts_that_outlive_their_wallet_stay_pending() {
    for case in ["install", "restore", "replace"] {
        let mut cooperative = Cooperative::default();
        let backup = cooperative.phones[0].back_up_wallet();
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        let mut disk = MemoryDisk::new();
        disk.replace("receipts", &cooperative.phone_disks[0].read("receipts").unwrap()).unwrap();
        let (region, key) = (cooperative.founding.region.clone(), derive_key("replacement", 0));
        cooperative.phones[0] = if case == "install" {
            let mut phone = create_empty_phone(&cooperative);
            phone.restore_wallet(&backup).unwrap();
            phone.install_on(Box::new(disk)).unwrap()
        } else {
            Phone::create(region, key, Box::new(disk)).unwrap()
        };
        let phone = &mut cooperative.phones[0];
        if case == "restore" {
            phone.restore_wallet(&backup).unwrap();
        } else if case == "replace" {
            let update = AccountKeys::new(&mut cooperative.office).replace_key(DriverId(0), phone.get_public_key(), 0);
            phone.apply_update(&update.unwrap()).unwrap();
        }
        let get_status = |cooperative: &Cooperative| cooperative.phones[0].list_receipts().unwrap()[0].status;
        assert_eq!(get_status(&cooperative), ReceiptStatus::Pending, "case={case}");
        cooperative.converge();
        visit_charger(&mut cooperative, ChargerId(1));
        assert_eq!(get_status(&cooperative), ReceiptStatus::Final, "case={case}");
    }
}

#[test]
fn wallet_learns_of_a_grant_that_it_never_requested_and_counts_it_once() {
    let mut cooperative = Cooperative::default();
    let request = TopUpRequest {
        parts_wh: vec![(ChargerId(1), 7_000), (ChargerId(2), 3_000)],
        ..cooperative.phones[0].request_top_up(1, 0)
    };
    let update = cooperative.office.top_up(&request, "standing order", 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(0));
    for charger in [0, 1, 2, 3, 0, 1].map(ChargerId) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH + 10_000, "charger={charger}");
    }
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 60_000).unwrap().terms.paid_wh, 57_000);
    cooperative.phones[0].apply_update(&update).unwrap();
    assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 47_000);
}

#[test]
fn lost_receipt_is_obtainable_after_a_restore_a_replacement_and_a_block() {
    let backup = Cooperative::default().phones[0].back_up_wallet();
    for case in ["restore", "replace", "block"] {
        let mut cooperative = lose_receipt(0);
        match case {
            "restore" => restore_on_empty_phone(&mut cooperative, &backup),
            "replace" => replace_phone(&mut cooperative),
            _ => {
                AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), cooperative.time).unwrap();
                cooperative.send_courier_to_office();
                cooperative.run_relay_contact(ChargerId(0));
                assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000), Err(Refusal::AccountBlocked));
            }
        }
        visit_charger(&mut cooperative, ChargerId(0));
        assert_eq!(list_paid_amounts(&cooperative), [20_000], "case={case}");
    }
}

#[test]
fn orders_work_after_one_with_a_future_nonce_and_a_restore() {
    let mut cooperative = Cooperative::default();
    let (backup, future_time) = (cooperative.phones[0].back_up_wallet(), 3_650 * DAY_S);
    cooperative.phones[0].plan_stop(ChargerId(2), 60_000, None, future_time).unwrap();
    let plug_in = PlugIn { time: future_time, ..cooperative.plan_plug_in(0) };
    run_contact(&mut cooperative.phones[0], &mut cooperative.machines[0].charger, plug_in, usize::MAX);
    restore_on_empty_phone(&mut cooperative, &backup);
    cooperative.phones[0].plan_stop(ChargerId(1), 70_000, None, cooperative.time).unwrap();
    visit_charger(&mut cooperative, ChargerId(0));
    cooperative.converge();
    assert_eq!(
        [1, 2].map(ChargerId).map(|charger| cooperative
            .buy_energy(DriverId(0), charger, 99_000)
            .unwrap()
            .terms
            .paid_wh),
        [70_000, 60_000]
    );
}

#[test]
fn false_report_causes_no_order_and_the_next_honest_one_corrects_it() {
    let mut cooperative = Cooperative::default();
    let expected_parts_wh = cooperative.phones[0].request_top_up(40_000, 0).parts_wh;
    let build_row = |escrow_wh, debt_wh| AccountRow {
        log_length: u32::MAX,
        escrow_wh,
        deposited_wh: u32::MAX,
        debt_wh,
        order_nonce: u32::MAX - 1,
        ..AccountRow::default()
    };
    let grant = Grant {
        driver: DriverId(0),
        kind: GrantKind::Replacement { stranded_at: ChargerId(0) },
        totals_wh: vec![(ChargerId(1), 900_000)],
    };
    let report = AccountReport {
        rows: [(ChargerId(1), build_row(OPENING_WH, 0)), (ChargerId(3), build_row(0, 1_000_000))].into(),
        grants: GrantList { grants: [(0, grant)].into(), record_end: u64::MAX, is_exhaustive: true },
        ..AccountReport::default()
    };
    for _ in 0..3 {
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
        // Going by the report alone, this plan needs a transfer to the tampered charger.
        phone.plan_stop(ChargerId(3), 10_000, Some(plug_in.time + 12 * DAY_S), plug_in.time).unwrap();
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(3), phone, plug_in).unwrap();
        let answers = charger.exchange(phone, &[Message::Offer(Offer::default())]).unwrap();
        assert!(
            matches!(answers[..], [Message::MeterValueQuery(_), Message::AccountQuery(_), Message::Begin { .. }]),
            "{answers:?}"
        );
        charger.exchange(phone, &[Message::AccountReport(report.clone().into())]).unwrap();
        assert_eq!(phone.get_balance(plug_in.time).debts, [Credit { charger: ChargerId(3), amount_wh: 1_000_000 }]);
        phone.cancel_plan(ChargerId(3)).unwrap();
        cooperative.time += 9 * DAY_S;
    }
    assert_eq!(cooperative.phones[0].request_top_up(40_000, 0).parts_wh, expected_parts_wh);
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
    assert_eq!(get_total_wh(&cooperative), TOTAL_WH - i64::from(OPENING_WH));
}

#[test]
fn phone_stays_anonymous_where_it_has_no_account() {
    let mut cooperative = Cooperative::default();
    let mut phone = create_empty_phone(&cooperative);
    AccountKeys::new(&mut cooperative.office).enroll_driver(phone.get_public_key(), 0).unwrap();
    let request = TopUpRequest { parts_wh: vec![(ChargerId(0), 9_000)], ..phone.request_top_up(1, 0) };
    phone.apply_update(&cooperative.office.top_up(&request, "a", 0).unwrap()).unwrap();
    for (charger, is_identified) in [(0, true), (1, false)] {
        let (_, answers) =
            ScriptedCharger::connect(cooperative.founding, ChargerId(charger), &mut phone, cooperative.plan_plug_in(0))
                .unwrap();
        assert_eq!(answers.iter().any(|answer| !matches!(answer, Message::Begin { .. })), is_identified);
    }
}

#[test]
fn only_the_payer_sees_and_stops_a_session() {
    let mut cooperative = Cooperative::default();
    let payment = cooperative
        .plug_in(DriverId(0), ChargerId(0), 9_000, usize::MAX)
        .outcome
        .sale
        .unwrap()
        .unwrap()
        .terms
        .get_entry_id();
    let progress = SessionProgress { phase: SessionPhase::Charging, delivered_wh: 1_200, power_w: Some(11_000) };
    let charger = &mut cooperative.machines[0].charger;
    charger.set_progress(payment.sequence, progress);
    let stop = Some(StopRequest::Session { sequence: payment.sequence });
    let query = AccountQuery { stop, payments: vec![payment], ..AccountQuery::default() };
    let mut anonymous = ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let error =
        anonymous.exchange(charger, &[Message::AccountQuery(query.clone().into())]).map(drop).unwrap_err().to_string();
    assert!(error.contains("message=AccountQuery is out of order or oversized in phase=Unauthenticated"), "{error}");
    assert_eq!(query_account(&mut cooperative, DriverId(1), query.clone()).sessions, []);
    assert_eq!(query_account(&mut cooperative, DriverId(0), AccountQuery::default()).sessions[0].progress, progress);
    assert_eq!(cooperative.machines[0].charger.list_stop_requests().count(), 0);
    assert_eq!(
        query_account(&mut cooperative, DriverId(0), query.clone()).sessions[0].progress.phase,
        SessionPhase::Stopping
    );
    assert_eq!(cooperative.machines[0].charger.list_stop_requests().count(), 1);
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_held_length(ChargerId(0)), 1);
    cooperative.machines[0].close_sessions(cooperative.time);
    assert_eq!(
        [1, 0].map(DriverId).map(|driver| query_account(&mut cooperative, driver, query.clone()).closes.len()),
        [0, 1]
    );
}

#[test]
fn guessed_receipts_reveal_nothing() {
    let mut cooperative = Cooperative::default();
    let receipt = cooperative.buy_energy(DriverId(1), ChargerId(0), 7_000).unwrap();
    cooperative.converge();
    let node = cooperative.machines[1].charger.get_node_mut();
    assert_eq!(node.get_receipt_status(&receipt), ReceiptStatus::Final);
    for (driver, paid_wh) in [(1, 7_000), (0, 7_000), (1, 8_000)] {
        let terms = ReceiptTerms { driver: DriverId(driver), paid_wh, ..receipt.terms };
        let guess = Receipt::sign(cooperative.founding.get_network(), &derive_key("courier", 0), terms);
        assert_eq!(
            (node.get_receipt_status(&guess), node.receive_receipt(&guess).is_ok()),
            (ReceiptStatus::Pending, false)
        );
    }
}

#[test]
fn credit_is_stranded_and_then_replaced_after_a_conviction_that_phones_cannot_verify() {
    let mut cooperative = Cooperative::default();
    let terms = ReceiptTerms { paid_wh: 1, ..cooperative.buy_energy(DriverId(1), ChargerId(3), 7_000).unwrap().terms };
    cooperative.converge();
    let false_receipt = Receipt::sign(cooperative.founding.get_network(), &derive_key("charger", 3), terms);
    cooperative.machines[0].charger.get_node_mut().receive_receipt(&false_receipt).unwrap();
    cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    visit_charger(&mut cooperative, ChargerId(0));
    assert_eq!(
        cooperative.phones[0].get_balance(cooperative.time).stranded,
        [Credit { charger: ChargerId(3), amount_wh: OPENING_WH }]
    );
    cooperative.send_courier_to_office();
    Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(1));
    visit_charger(&mut cooperative, ChargerId(1));
    let balance = cooperative.phones[0].get_balance(cooperative.time);
    assert_eq!((balance.get_total_wh(), balance.stranded), (TOTAL_WH, Vec::new()));
}

/// Another phone with the same key moves credit to a charger at which the driver has had no account.
#[test]
fn wallet_finds_the_account_of_an_order_that_precedes_its_own() {
    static FOUNDING: LazyLock<Founding> =
        LazyLock::new(|| Founding::without_members(ChargerId::range(0..5).map(Founding::describe_charger).collect()));
    let [control, total_wh] = [false, true].map(|has_own_order| {
        let (mut cooperative, driver) = (Cooperative::new(&FOUNDING), DriverId(0));
        let visit_validators = |cooperative: &mut Cooperative| {
            cooperative.converge();
            ChargerId::range(0..4).for_each(|charger| _ = cooperative.plug_in(driver, charger, 0, usize::MAX));
        };
        let key = cooperative.phones[0].get_public_key();
        AccountKeys::new(&mut cooperative.office).enroll_driver(key, 0).unwrap();
        let update = top_up_at(&mut cooperative, driver, SELLER);
        cooperative.phones[0].apply_update(&update).unwrap();
        cooperative.send_courier_to_office();
        visit_validators(&mut cooperative);
        cooperative.time += 30 * DAY_S;
        visit_validators(&mut cooperative);
        let backup = cooperative.phones[0].back_up_wallet();
        cooperative.phones[1].restore_wallet(&backup).unwrap();
        // Charger 1 forwards the second order, and has not heard of the first.
        let orders = [(1, ChargerId(4), SELLER), (0, ChargerId(1), ChargerId(1))];
        for (phone_index, destination, visited) in orders.into_iter().take(1 + usize::from(has_own_order)) {
            cooperative.phones[phone_index].plan_stop(destination, 300, None, cooperative.time).unwrap();
            cooperative.plug_in(DriverId::from_index(phone_index), visited, 0, usize::MAX);
        }
        cooperative.converge();
        assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(4), 100).unwrap().terms.paid_wh, 100);
        (0..2).for_each(|_| visit_validators(&mut cooperative));
        cooperative.phones[0].get_balance(cooperative.time).get_total_wh()
    });
    assert_eq!(control, 900, "control");
    assert_eq!(total_wh, 900, "the balance includes the other phone's transfer");
}

#[test]
fn restored_phone_gets_a_receipt_from_before_the_last_65536_entries() {
    /// A deposit earns the write budget of this many new accounts.
    const ACCOUNTS_PER_DEPOSIT: u32 = 12;
    let [control, receipt_count] = [10, 5_050].map(|deposit_count| {
        let mut cooperative = Cooperative::default();
        let backup = cooperative.phones[0].back_up_wallet();
        [0, 1].map(DriverId).into_iter().for_each(|driver| _ = cooperative.buy_energy(driver, SELLER, 1_000).unwrap());
        let key = cooperative.phones[1].get_public_key();
        for index in 0..deposit_count {
            let last_record = (index > 0).then(|| cooperative.office.get_next_record_number() - 1);
            let request = TopUpRequest { key, parts_wh: vec![(SELLER, 1)], last_record, records: Vec::new() };
            let update = cooperative.office.top_up(&request, &index.to_string(), 0).unwrap();
            let grant = update.grants.last().unwrap().record.clone();
            let (node, deposit) = (
                cooperative.machines[SELLER].charger.get_node_mut(),
                Operation::Deposit { account: 1, record: grant.value.number },
            );
            node.receive_record(grant, 0).unwrap();
            let drivers = DriverId::range(3 + ACCOUNTS_PER_DEPOSIT * index..3 + ACCOUNTS_PER_DEPOSIT * (index + 1));
            for operation in drivers.map(|driver| Operation::OpenAccount { driver }).chain([deposit]) {
                node.append_entry(vec![operation], &[], cooperative.time).unwrap();
            }
        }
        cooperative.phones[0] = cooperative.founding.create_phone(DriverId(99), &MemoryDisk::new());
        cooperative.phones[0].restore_wallet(&backup).unwrap();
        (0..4).for_each(|_| assert!(cooperative.plug_in(DriverId(0), SELLER, 0, usize::MAX).outcome.has_report));
        cooperative.phones[0].list_receipts().unwrap().len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(receipt_count, 1, "a restored phone gets its receipt back");
}

#[test]
fn old_payment_counts_until_a_report_includes_it() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), SELLER, 20_000).unwrap();
    // Without its relay cache and the entries of the receipt, the phone cannot tell others of the payment.
    let backup = cooperative.phones[0].back_up_wallet();
    restore_on_empty_phone(&mut cooperative, &backup);
    cooperative.time += 70 * DAY_S;
    for charger in [1, 2, 1, 0, 1].map(ChargerId) {
        visit_charger(&mut cooperative, charger);
        assert_eq!(get_total_wh(&cooperative), TOTAL_WH - 20_000, "charger={charger}");
    }
}

#[test]
fn restored_unanswered_payment_does_not_give_its_connector_to_the_session_of_another_phone() {
    for is_session_open in [true, false] {
        let mut cooperative = cut_purchase(1, |cooperative, _| {
            !cooperative.phones[0].list_unanswered_payments().is_empty()
                && cooperative.machines.iter().all(|machine| machine.charger.list_open_sessions().count() == 0)
        });
        let charger = cooperative.phones[0].list_unanswered_payments()[0].charger;
        let backup = cooperative.phones[0].back_up_wallet();
        let plug_in = PlugIn { connector: 2, ..cooperative.plan_plug_in(5_000) };
        run_contact(&mut cooperative.phones[0], &mut cooperative.machines[charger].charger, plug_in, usize::MAX);
        if !is_session_open {
            cooperative.machines[charger].close_sessions(cooperative.time);
            // The next entry writes the close.
            cooperative.buy_energy(DriverId(2), charger, 100).unwrap();
        }
        cooperative.phones[1].restore_wallet(&backup).unwrap();
        cooperative.plug_in(DriverId(1), charger, 0, usize::MAX);
        let connectors = cooperative.phones[1].list_receipts().unwrap().into_iter().map(|stored| stored.connector);
        assert_eq!(Vec::from_iter(connectors), [is_session_open.then_some(2)]);
    }
}
