//! How the office settles advances. Each founding driver starts with 50 kWh at each of 4 chargers.

use std::collections::BTreeMap;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedPhone, derive_key};
use cowbridge_ledger::{Citations, Rejection, Violation};
use cowbridge_node::NodeError;
use cowbridge_office::{
    AccountKeys, AccountReader, AllowanceBalance, AllowanceIssuer, Balances, ChargerLifecycle, CreditPositions,
    RecordRecovery, SettlementReport, Settlements,
};
use cowbridge_protocol::{
    ChannelId, ChargerId, DriverId, Entry, Grant, GrantKind, LedgerFormat, LedgerKey, OPENED_ACCOUNT, Operation,
    PrivateRecord, RecordContent, RecordMetadata, RecordNumber, SingleUsePayment, TopUpRequest, TransferOrder,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Refusal};

const DAY_S: i64 = 86_400;
const DRIVER_LIMIT_WH: u32 = 100_000;
/// Joins with 100 kWh at charger 0.
const NEWCOMER: DriverId = DriverId(3);

fn sign_allowances(cooperative: &mut Cooperative, cap_wh: u32) {
    let caps_wh = BTreeMap::from_iter(ChargerId::range(0..4).map(|charger| (charger, cap_wh)));
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, DRIVER_LIMIT_WH, cooperative.time).unwrap();
}

fn top_up_at(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId, amount_wh: u32) {
    let (time, phone) = (cooperative.plan_plug_in(0).time, &mut cooperative.phones[driver]);
    let request = TopUpRequest { parts_wh: vec![(charger, amount_wh)], ..phone.request_top_up(1, time) };
    phone.apply_update(&cooperative.office.top_up(&request, &time.to_string(), time).unwrap()).unwrap();
}

/// No charger has heard of the allowance or of the newcomer.
fn create_cooperative(reserve_percent: u8) -> Cooperative {
    let mut cooperative = Cooperative::default();
    sign_allowances(&mut cooperative, 1_000_000);
    Settlements::new(&mut cooperative.office).set_reserve_percent(reserve_percent, 0).unwrap();
    let phone = cooperative.founding.create_phone(DriverId(10), &MemoryDisk::new());
    AccountKeys::new(&mut cooperative.office).enroll_driver(phone.get_public_key(), 0).unwrap();
    cooperative.phones.push(phone);
    top_up_at(&mut cooperative, NEWCOMER, ChargerId(0), 100_000);
    cooperative
}

fn borrow_energy(cooperative: &mut Cooperative, charger: ChargerId, amount_wh: u32) {
    let terms = cooperative.buy_energy(NEWCOMER, charger, amount_wh).unwrap().terms;
    assert_eq!((terms.paid_wh, terms.advanced_wh), (amount_wh, amount_wh));
}

/// Spreads the office's records, and brings it the entries that result.
fn synchronize_office(cooperative: &mut Cooperative) {
    cooperative.send_courier_to_office();
    cooperative.converge();
    cooperative.send_courier_to_office();
    let balances = Balances::new(&mut cooperative.office).list_balances().unwrap();
    assert!(balances.iter().all(|balance| balance.is_balanced()), "{balances:?}");
}

/// Runs the office's duty daily, long enough for a recall, its settlement and the return of a surplus.
fn settle_debts(cooperative: &mut Cooperative) {
    for _ in 0..4 {
        synchronize_office(cooperative);
        cooperative.time += DAY_S;
        Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap();
    }
    synchronize_office(cooperative);
}

/// Returns the driver's spending, debt and remaining credit.
fn read_balance(cooperative: &mut Cooperative, driver: DriverId) -> [i64; 3] {
    let balance = Balances::new(&mut cooperative.office).list_balances().unwrap()[driver];
    [balance.spent_wh, balance.debt_wh, balance.granted_wh - balance.spent_wh]
}

fn get_allowance(cooperative: &mut Cooperative, charger: usize) -> AllowanceBalance {
    AllowanceIssuer::new(&mut cooperative.office).list_allowance_balances().unwrap()[charger]
}

fn refresh_total_wh(cooperative: &mut Cooperative) -> i64 {
    cooperative.plug_in(NEWCOMER, ChargerId(0), 0, usize::MAX);
    cooperative.phones[NEWCOMER].get_balance(cooperative.time).get_total_wh()
}

fn replace_phone(cooperative: &mut Cooperative, driver: DriverId) {
    let mut phone = cooperative.founding.create_phone(DriverId(11), &MemoryDisk::new());
    phone
        .apply_update(
            &AccountKeys::new(&mut cooperative.office)
                .replace_key(driver, phone.get_public_key(), cooperative.time)
                .unwrap(),
        )
        .unwrap();
    cooperative.phones[driver] = phone;
}

/// Writes an entry as a tampered charger, or release 0.1.0, could.
fn append_entry(
    cooperative: &mut Cooperative,
    charger: usize,
    operations: Vec<Operation>,
    authorizations: &[u8],
) -> Result<(), Rejection> {
    match cooperative.machines[charger].charger.get_node_mut().append_entry(
        operations,
        authorizations,
        cooperative.time,
    ) {
        Err(NodeError::Rejected(rejection)) => Err(rejection),
        result => Ok(_ = result.unwrap()),
    }
}

fn get_last_record(cooperative: &Cooperative) -> RecordNumber {
    *cooperative.office.get_registry().unwrap().list_applied_records().last().unwrap()
}

#[test]
fn newcomer_borrows_at_once_and_stops_when_debts_equal_credit() {
    let mut cooperative = create_cooperative(0);
    borrow_energy(&mut cooperative, ChargerId(1), 60_000);
    // Charger 2 has not heard of the first advance, and offers 100 kWh.
    assert_eq!(cooperative.buy_energy(NEWCOMER, ChargerId(2), 70_000).unwrap().terms.paid_wh, 40_000);
    assert_eq!(cooperative.buy_energy(NEWCOMER, ChargerId(0), 1_000), Err(Refusal::CreditExhausted));
    assert_eq!(refresh_total_wh(&mut cooperative), 0);
    cooperative.time += 10 * DAY_S;
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [100_000, 0, 0]);
    refresh_total_wh(&mut cooperative);
    assert_eq!(cooperative.phones[NEWCOMER].get_balance(cooperative.time), Default::default());
}

#[test]
fn grant_that_arrived_before_the_allowance_supports_an_advance() {
    let mut cooperative = Cooperative::default();
    cooperative.phones.push(cooperative.founding.create_phone(DriverId(10), &MemoryDisk::new()));
    AccountKeys::new(&mut cooperative.office).enroll_driver(cooperative.phones[3].get_public_key(), 0).unwrap();
    top_up_at(&mut cooperative, NEWCOMER, ChargerId(0), 100_000);
    synchronize_office(&mut cooperative);
    sign_allowances(&mut cooperative, 1_000_000);
    synchronize_office(&mut cooperative);
    borrow_energy(&mut cooperative, ChargerId(1), 30_000);
}

#[test]
fn top_up_repays_a_debt_whether_or_not_the_wallet_or_the_office_knows_it() {
    for is_declared in [false, true] {
        let mut cooperative = create_cooperative(0);
        borrow_energy(&mut cooperative, ChargerId(1), 30_000);
        if is_declared {
            cooperative.top_up(NEWCOMER, 30_000);
        } else {
            synchronize_office(&mut cooperative);
            top_up_at(&mut cooperative, NEWCOMER, ChargerId(0), 30_000);
        }
        cooperative.time += 10 * DAY_S;
        synchronize_office(&mut cooperative);
        assert_eq!(
            Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap(),
            SettlementReport::default()
        );
        // A grant that arrives late is collected at the next purchase.
        cooperative.buy_energy(DriverId(0), ChargerId(1), 1_000).unwrap();
        synchronize_office(&mut cooperative);
        assert_eq!(read_balance(&mut cooperative, NEWCOMER), [30_000, 0, 100_000], "is_declared={is_declared}");
        assert_eq!(refresh_total_wh(&mut cooperative), 100_000);
    }
}

#[test]
fn reserve_repays_a_debt_without_a_top_up_or_a_recall() {
    let mut cooperative = create_cooperative(40);
    assert_eq!(cooperative.phones[NEWCOMER].get_balance(0).reserve_wh, 40_000);
    borrow_energy(&mut cooperative, ChargerId(1), 70_000);
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [40_000, 30_000, 60_000]);
    assert_eq!(refresh_total_wh(&mut cooperative), 30_000);
}

#[test]
fn debt_survives_a_replacement_a_block_and_a_closure() {
    for case in ["replace", "block", "close"] {
        let mut cooperative = create_cooperative(0);
        borrow_energy(&mut cooperative, ChargerId(1), 80_000);
        match case {
            "replace" => replace_phone(&mut cooperative, NEWCOMER),
            _ => AccountKeys::new(&mut cooperative.office).block_account(NEWCOMER, cooperative.time).unwrap(),
        }
        if case == "close" {
            AccountKeys::new(&mut cooperative.office).close_account(NEWCOMER, cooperative.time).unwrap();
        }
        synchronize_office(&mut cooperative);
        assert_eq!(get_allowance(&mut cooperative, 1).lost_wh, 0, "case={case}");
        if case == "replace" {
            assert_eq!(refresh_total_wh(&mut cooperative), 20_000);
            cooperative.time += 10 * DAY_S;
        }
        settle_debts(&mut cooperative);
        assert_eq!(read_balance(&mut cooperative, NEWCOMER), [80_000, 0, 20_000], "case={case}");
    }
}

#[test]
fn charger_does_not_sell_escrow_that_known_debts_need() {
    let mut cooperative = create_cooperative(0);
    borrow_energy(&mut cooperative, ChargerId(1), 80_000);
    replace_phone(&mut cooperative, NEWCOMER);
    synchronize_office(&mut cooperative);
    assert_eq!(cooperative.buy_energy(NEWCOMER, ChargerId(0), 100_000).unwrap().terms.paid_wh, 20_000);
}

#[test]
fn recall_counts_only_once_final_and_takes_effect_once() {
    let mut cooperative = create_cooperative(0);
    borrow_energy(&mut cooperative, ChargerId(1), 30_000);
    synchronize_office(&mut cooperative);
    cooperative.time += 10 * DAY_S;
    assert_eq!(
        Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap().recalled_wh,
        30_000
    );
    let record = get_last_record(&cooperative);
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.send_courier_to_office();
    assert_eq!(
        Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap(),
        SettlementReport::default()
    );
    cooperative.machines[0].restart(0);
    for (amount_wh, violation) in [(1, Violation::StaleRecord(record)), (30_001, Violation::MalformedTransfer)] {
        let operations = vec![Operation::Recall { account: 0, record, amount_wh }];
        assert_eq!(append_entry(&mut cooperative, 0, operations, &[]), Err(violation.into()));
    }
    // The record names neither another driver nor another charger.
    for (charger, driver, account) in [(0, DriverId(1), 1), (2, NEWCOMER, 0)] {
        let operations = vec![Operation::OpenAccount { driver }, Operation::Recall { account, record, amount_wh: 1 }];
        assert!(matches!(append_entry(&mut cooperative, charger, operations, &[]), Err(Rejection::Pending(_))));
    }
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [30_000, 0, 70_000]);
    // No credit is reclaimed on a timeout.
    assert_eq!(
        Settlements::new(&mut cooperative.office).settle_advances(1_000 * DAY_S).unwrap(),
        SettlementReport::default()
    );
}

#[test]
fn recall_for_a_repaid_debt_takes_no_credit_that_arrives_later() {
    let mut cooperative = create_cooperative(0);
    top_up_at(&mut cooperative, NEWCOMER, ChargerId(2), 50_000);
    borrow_energy(&mut cooperative, ChargerId(1), 20_000);
    synchronize_office(&mut cooperative);
    cooperative.time += 10 * DAY_S;
    let report = Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap();
    assert_eq!(report.recalled_wh, 20_000);
    // The recall finds no escrow at charger 0, so the office repays the debt from charger 2.
    cooperative.plug_in(NEWCOMER, ChargerId(0), 100_000, usize::MAX).outcome.sale.unwrap().unwrap();
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [120_000, 0, 30_000]);
    let sequence = cooperative.machines[0].charger.list_open_sessions().next().unwrap().sequence;
    cooperative.machines[0].charger.close_session(sequence, 80_000, cooperative.time).unwrap();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    assert_eq!(cooperative.machines[0].get_node().get_own_state().unwrap().get_recalled(NEWCOMER), None);
}

#[test]
fn recall_that_a_retired_log_never_finalizes_is_no_reserve() {
    let mut cooperative = create_cooperative(0);
    borrow_energy(&mut cooperative, ChargerId(1), 30_000);
    synchronize_office(&mut cooperative);
    cooperative.time += 10 * DAY_S;
    Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    let spare_courier = cooperative.founding.create_phone(DriverId(20), &MemoryDisk::new());
    let recall_courier = std::mem::replace(&mut cooperative.courier, spare_courier);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(0), cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&[1, 2, 3].map(ChargerId));
    // Charger 0 writes the recall before it hears of its retirement.
    cooperative.courier = recall_courier;
    cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId));
    let state = cooperative.machines[1].get_node().get_replica().get_checked_state(ChargerId(0)).unwrap();
    assert_eq!(state.get_recalled(NEWCOMER).unwrap().total_wh, 30_000);
    cooperative.plug_in(NEWCOMER, ChargerId(1), 0, usize::MAX);
    let balance = cooperative.phones[NEWCOMER].get_balance(cooperative.time);
    assert_eq!((balance.reserve_wh, balance.stranded[0].amount_wh), (0, 100_000));
}

#[test]
fn surplus_stays_the_drivers_when_a_close_repays_a_settled_debt() {
    for is_closed_before_settlement in [false, true] {
        let mut cooperative = create_cooperative(0);
        cooperative.plug_in(NEWCOMER, ChargerId(1), 30_000, usize::MAX).outcome.sale.unwrap().unwrap();
        synchronize_office(&mut cooperative);
        cooperative.time += 10 * DAY_S;
        assert_eq!(
            Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap().recalled_wh,
            30_000
        );
        if !is_closed_before_settlement {
            settle_debts(&mut cooperative);
        }
        let sequence = cooperative.machines[1].charger.list_open_sessions().next().unwrap().sequence;
        cooperative.machines[1].charger.close_session(sequence, 5_000, cooperative.time).unwrap();
        settle_debts(&mut cooperative);
        assert_eq!(read_balance(&mut cooperative, NEWCOMER), [5_000, 0, 95_000]);
        assert_eq!(refresh_total_wh(&mut cooperative), 95_000);
        assert_eq!(cooperative.phones[NEWCOMER].get_balance(cooperative.time).reserve_wh, 0);
    }
}

#[test]
fn single_use_payment_is_valid_once_for_one_charger_and_amount() {
    let mut cooperative = Cooperative::default();
    let (founding, key) = (cooperative.founding, derive_key("driver", 0));
    let payment = key.sign(
        founding.get_network(),
        SingleUsePayment {
            channel: ChannelId { driver: DriverId(0), charger: ChargerId(0), number: 2 },
            amount_wh: 1_000,
        },
    );
    let pay = |account, amount_wh| Operation::ExtendedPayment { account, amount_wh, advanced_wh: 0, is_signed: true };
    let (signature, open) = (payment.signature.as_bytes(), Operation::OpenAccount { driver: DriverId(0) });
    for (charger, amount_wh) in [(0, 1_001), (1, 1_000)] {
        let result = append_entry(&mut cooperative, charger, vec![open.clone(), pay(0, amount_wh)], signature);
        assert_eq!(result, Err(Violation::Unauthorized(DriverId(0)).into()));
    }
    let charger = &mut cooperative.machines[0].charger;
    for _ in 0..2 {
        let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let answers = phone
            .exchange(charger, &[phone.build_customer(DriverId(0), false), Message::SignedPayment(payment.clone())]);
        assert!(matches!(answers.unwrap().last(), Some(Message::Receipt(receipt)) if receipt.terms.sequence == 0));
        phone.disconnect(charger);
    }
    assert_eq!(charger.list_open_sessions().count(), 1);
    assert_eq!(
        append_entry(&mut cooperative, 0, vec![pay(0, 1_000)], signature),
        Err(Violation::Unauthorized(DriverId(0)).into())
    );
}

#[test]
fn lowered_cap_counts_once_its_citation_is_final() {
    let mut cooperative = create_cooperative(0);
    borrow_energy(&mut cooperative, ChargerId(1), 30_000);
    sign_allowances(&mut cooperative, 10_000);
    let list_exposures =
        |cooperative: &mut Cooperative| [0, 1, 2].map(|charger| get_allowance(cooperative, charger).exposure_wh);
    synchronize_office(&mut cooperative);
    [0, 1]
        .map(ChargerId)
        .into_iter()
        .for_each(|charger| _ = cooperative.buy_energy(DriverId(0), charger, 1_000).unwrap());
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.send_courier_to_office();
    assert_eq!(list_exposures(&mut cooperative), [1_000_000; 3]);
    synchronize_office(&mut cooperative);
    assert_eq!(list_exposures(&mut cooperative), [10_000, 30_000, 1_000_000]);
}

#[test]
fn stolen_key_costs_the_member_one_driver_limit_in_all() {
    let mut cooperative = create_cooperative(0);
    top_up_at(&mut cooperative, NEWCOMER, ChargerId(0), 900_000);
    [1, 2].map(ChargerId).into_iter().for_each(|charger| borrow_energy(&mut cooperative, charger, 1_000));
    replace_phone(&mut cooperative, NEWCOMER);
    // Chargers 1 and 2 never cite the new key, and lend to the thief whenever the ledger permits it.
    for _ in 0..4 {
        for charger in [1, 2] {
            let state = cooperative.machines[charger].get_node().get_own_state().unwrap();
            let amount_wh = DRIVER_LIMIT_WH - state.get_advances().get_debt_wh(NEWCOMER);
            let channel = ChannelId {
                driver: NEWCOMER,
                charger: ChargerId::from_index(charger),
                number: state.get_resident_account(0).unwrap().channel.number + 1,
            };
            let payment = derive_key("driver", 10)
                .sign(cooperative.founding.get_network(), SingleUsePayment { channel, amount_wh });
            let operation =
                Operation::ExtendedPayment { account: 0, amount_wh, advanced_wh: amount_wh, is_signed: true };
            let result = append_entry(&mut cooperative, charger, vec![operation], payment.signature.as_bytes());
            assert_eq!(result.is_ok(), amount_wh > 0);
        }
        cooperative.time += 10 * DAY_S;
        settle_debts(&mut cooperative);
        top_up_at(&mut cooperative, NEWCOMER, ChargerId(2), 20_000);
    }
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER)[..2], [DRIVER_LIMIT_WH, 2 * DRIVER_LIMIT_WH].map(i64::from));
    assert_eq!([1, 2].map(|charger| get_allowance(&mut cooperative, charger).lost_wh), [DRIVER_LIMIT_WH; 2]);
    // The rest counts against neither the member's credit nor their limit.
    assert_eq!(refresh_total_wh(&mut cooperative), 1_080_000 - i64::from(DRIVER_LIMIT_WH));
    borrow_energy(&mut cooperative, ChargerId(3), DRIVER_LIMIT_WH);
}

#[test]
fn advance_of_format_version_1_is_repaid_once_with_or_without_its_order() {
    for (has_order, is_order_late) in [(false, false), (true, false), (true, true)] {
        let mut cooperative = create_cooperative(0);
        synchronize_office(&mut cooperative);
        let order = cooperative.founding.sign_order(TransferOrder {
            driver: DriverId(0),
            source: ChargerId(1),
            destination: ChargerId(0),
            limit_wh: 10_000,
            nonce: 1,
        });
        let mut operations = Vec::from_iter(has_order.then(|| Operation::TransferRequest(order.into())));
        operations.push(Operation::OpenAccount { driver: DriverId(0) });
        operations.push(Operation::AdvancedPayment { account: 0, amount_wh: 60_000, advanced_wh: 10_000, record: 0 });
        append_entry(&mut cooperative, 0, operations, &Founding::compute_link(DriverId(0), ChargerId(0), 600)).unwrap();
        if !has_order || is_order_late {
            cooperative.time += 10 * DAY_S;
        }
        settle_debts(&mut cooperative);
        // A late order is executed at the next purchase at its source.
        cooperative.buy_energy(DriverId(1), ChargerId(1), 1_000).unwrap();
        settle_debts(&mut cooperative);
        assert_eq!(read_balance(&mut cooperative, DriverId(0)), [60_000, 0, i64::from(4 * OPENING_WH - 60_000)]);
    }
}

/// A first visit, in a cooperative of 1,800 chargers and 40,000 drivers that signs 50,000 records a week.
#[test]
fn advance_and_its_repayment_add_at_most_15_bytes_once_final() {
    let measure_entry = |operations| Entry { elapsed_minutes: 0, operations }.encode(LedgerFormat::VERSION_3).len();
    let measure_grant = |totals_wh: &[(ChargerId, u32)]| {
        let grant = Grant {
            driver: DriverId(39_999),
            kind: GrantKind::TopUp { reference: [0; 8] },
            totals_wh: totals_wh.into(),
        };
        let metadata =
            RecordMetadata { elapsed_s: 0, parts_wh: vec![9_000; totals_wh.len()], ..RecordMetadata::default() };
        let (record, format) = (PrivateRecord::Grant(grant), LedgerFormat::VERSION_3);
        RecordContent::new_with_metadata(0, &record, &metadata, format, &[0; 32], &LedgerKey([0; 32])).body.len()
    };
    let ordinary_bytes = measure_entry(vec![Operation::Payment { account: 500, amount_wh: 9_000 }])
        + measure_grant(&[(ChargerId(900), 500_000), (ChargerId(930), 200_000)]);
    let payment =
        Operation::ExtendedPayment { account: OPENED_ACCOUNT, amount_wh: 9_000, advanced_wh: 9_000, is_signed: true };
    let advance_bytes = measure_entry(vec![Operation::OpenAccount { driver: DriverId(39_999) }, payment])
        + measure_grant(&[(ChargerId(900), 500_000), (ChargerId(915), 9_000), (ChargerId(930), 200_000)])
        + measure_entry(vec![Operation::RelativeDeposit { account: 500, distance: -50_000 }]);
    assert!(advance_bytes - ordinary_bytes <= 15, "advance_bytes={advance_bytes}, ordinary_bytes={ordinary_bytes}");
}

/// The newcomer owes charger 1 its whole cap of 20 kWh and has repaid it at the office. Driver 0 has used up its escrow
/// there, and has fetched an answer since.
fn repay_exhausted_cap() -> Cooperative {
    let mut cooperative = create_cooperative(0);
    sign_allowances(&mut cooperative, 20_000);
    synchronize_office(&mut cooperative);
    cooperative.buy_energy(DriverId(0), ChargerId(1), OPENING_WH).unwrap();
    borrow_energy(&mut cooperative, ChargerId(1), 20_000);
    synchronize_office(&mut cooperative);
    cooperative.top_up(NEWCOMER, 50_000);
    let phone = &mut cooperative.phones[0];
    phone
        .apply_update(&AccountReader::new(&cooperative.office).build_update(phone.get_public_key(), None).unwrap())
        .unwrap();
    cooperative
}

#[test]
fn next_visitor_brings_a_repayment_and_borrows_what_it_frees() {
    let mut cooperative = repay_exhausted_cap();
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 30_000).unwrap().terms.advanced_wh, 20_000);
    synchronize_office(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [20_000, 0, 130_000]);
    assert_eq!(get_allowance(&mut cooperative, 1).outstanding_wh, 20_000);
}

#[test]
fn repeated_repayment_frees_the_cap_once_also_after_a_restore_of_the_office() {
    let mut cooperative = repay_exhausted_cap();
    let backup = cooperative.phones[0].back_up_wallet();
    cooperative.buy_energy(DriverId(0), ChargerId(1), 30_000).unwrap();
    cooperative.phones[0].restore_wallet(&backup).unwrap();
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 30_000), Err(Refusal::NoEscrow));
    cooperative.converge();
    cooperative.restore_office();
    cooperative.send_courier_to_office();
    RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [20_000, 0, 130_000]);
    assert_eq!(get_allowance(&mut cooperative, 1).outstanding_wh, 20_000);
}

/// The newcomer, who has a reserve, has borrowed the whole cap of charger 1. Only that entry has reached the office.
fn report_pending_advance() -> Cooperative {
    let mut cooperative = create_cooperative(50);
    sign_allowances(&mut cooperative, 20_000);
    synchronize_office(&mut cooperative);
    borrow_energy(&mut cooperative, ChargerId(1), 20_000);
    cooperative.run_relay_contact(ChargerId(1));
    cooperative.send_courier_to_office();
    assert_eq!(get_allowance(&mut cooperative, 1).outstanding_wh, 0);
    cooperative
}

fn settle_advances(cooperative: &mut Cooperative) -> u64 {
    Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap().settled_wh
}

#[test]
fn reserve_repays_an_advance_that_is_not_final_once_although_a_top_up_declares_it() {
    let mut cooperative = report_pending_advance();
    assert_eq!([(); 2].map(|()| settle_advances(&mut cooperative)), [20_000, 0]);
    cooperative.top_up(NEWCOMER, 20_000);
    settle_debts(&mut cooperative);
    assert_eq!(read_balance(&mut cooperative, NEWCOMER), [20_000, 0, 100_000]);
    let holdings = CreditPositions::new(&cooperative.office).list_holdings(NEWCOMER);
    assert!(holdings.iter().all(|&(charger, _)| charger != ChargerId(1)), "{holdings:?}");
}

#[test]
fn reserve_repays_no_pending_advance_of_a_revoked_key() {
    for is_replaced in [false, true] {
        let mut cooperative = report_pending_advance();
        match is_replaced {
            true => replace_phone(&mut cooperative, NEWCOMER),
            false => AccountKeys::new(&mut cooperative.office).block_account(NEWCOMER, cooperative.time).unwrap(),
        }
        assert_eq!(settle_advances(&mut cooperative), 0, "is_replaced={is_replaced}");
    }
}

#[test]
fn answer_to_an_offline_wallet_brings_other_drivers_repayments_of_unknown_advances() {
    let mut cooperative = create_cooperative(0);
    sign_allowances(&mut cooperative, 20_000);
    synchronize_office(&mut cooperative);
    borrow_energy(&mut cooperative, ChargerId(1), 20_000);
    cooperative.top_up(NEWCOMER, 50_000);
    top_up_at(&mut cooperative, DriverId(0), ChargerId(0), 1_000);
    cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX);
    let state = cooperative.machines[1].get_node().get_own_state().unwrap();
    assert_eq!(state.get_advances().sum_outstanding_wh(), 0);
}
