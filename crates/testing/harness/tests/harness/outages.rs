//! Chargers that are unavailable for a time. Each driver starts with 50 kWh at each charger.

use std::ops::Range;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH};
use cowbridge_office::{
    AccountReader, AllowanceIssuer, Allowances, Balances, ChargerOutages, CreditPositions, LedgerDuty, OfficeError,
    OutageAnnouncer, RecordRecovery, ReserveRequests, Reserves, Settlements,
};
use cowbridge_phone::{PhoneError, PlanOutlook, ReservePlan};
use cowbridge_protocol::{ChargerId, DriverId, Outage, OutageCause, TopUpRequest};

use crate::successor_logs::{abandon_logs, run_days};

const DAY_S: i64 = 86_400;
const DRIVER: DriverId = DriverId(0);
const PASS: ChargerId = ChargerId(3);
const OTHERS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];
const WINTER: Range<i64> = 60 * DAY_S..150 * DAY_S;

fn declare_outage(cooperative: &mut Cooperative, times: Range<i64>) -> Outage {
    let outages = ChargerOutages::new(&cooperative.office).draft_declaration(PASS, times, cooperative.time).unwrap();
    let outage = *outages.last().unwrap();
    OutageAnnouncer::new(&mut cooperative.office).announce_outages(&[(PASS, outages)], cooperative.time).unwrap();
    outage
}

/// Runs the office's duties on three days, with tours of `chargers` in between.
fn run_office(cooperative: &mut Cooperative, chargers: &[ChargerId]) {
    for _ in 0..3 {
        cooperative.time += DAY_S;
        for duty in [LedgerDuty::Outages, LedgerDuty::Advances] {
            cooperative.office.run_duty(duty, cooperative.time).unwrap();
        }
        cooperative.send_courier_to_office();
        cooperative.gossip_among(chargers);
        cooperative.send_courier_to_office();
    }
    let balances = Balances::new(&mut cooperative.office).list_balances().unwrap();
    assert!(balances.iter().all(|balance| balance.is_balanced()), "{balances:?}");
}

fn list_all_chargers() -> Vec<ChargerId> {
    ChargerId::range(0..4).collect()
}

/// Returns the driver's credit at the pass and at all other chargers, by the office's books.
fn locate_credit(cooperative: &Cooperative) -> [i64; 2] {
    let holdings = CreditPositions::new(&cooperative.office).list_holdings(DRIVER);
    [true, false].map(|is_pass| holdings.iter().filter(|it| (it.0 == PASS) == is_pass).map(|it| it.1).sum())
}

/// Asks for 10 kWh at the pass, like a wallet that knows of no outage. Returns what the office has placed there.
fn top_up_at_pass(cooperative: &mut Cooperative) -> u32 {
    let (time, phone) = (cooperative.plan_plug_in(0).time, &mut cooperative.phones[DRIVER]);
    let request = TopUpRequest { parts_wh: vec![(PASS, 10_000)], ..phone.request_top_up(1, time) };
    let update = cooperative.office.top_up(&request, &time.to_string(), time).unwrap();
    phone.apply_update(&update).unwrap();
    let parts_wh = &update.grants.last().unwrap().parts_wh;
    assert_eq!(parts_wh.iter().map(|part| part.1).sum::<u32>(), 10_000);
    parts_wh.iter().filter(|part| part.0 == PASS).map(|part| part.1).sum()
}

fn requests_credit_at_pass(cooperative: &Cooperative) -> bool {
    cooperative.phones[DRIVER].request_top_up(900_000, cooperative.time).parts_wh.iter().any(|part| part.0 == PASS)
}

fn list_causes(cooperative: &Cooperative) -> Vec<(ChargerId, OutageCause)> {
    let outages = ChargerOutages::new(&cooperative.office).list_outages(cooperative.time);
    outages.into_iter().map(|(charger, outage)| (charger, outage.cause)).collect()
}

/// Another driver buys at each of `chargers`, `count` times in `interval_s`.
fn sell_regularly(cooperative: &mut Cooperative, chargers: &[ChargerId], count: usize, interval_s: i64) {
    for _ in 0..count {
        cooperative.time += interval_s;
        chargers.iter().for_each(|&charger| _ = cooperative.buy_energy(DriverId(1), charger, 500).unwrap());
    }
    run_office(cooperative, chargers);
}

#[test]
fn office_recalls_credit_shortly_before_a_long_outage_and_places_it_again_afterwards() {
    let (mut cooperative, opening_wh) = (Cooperative::default(), i64::from(OPENING_WH));
    let recall = declare_outage(&mut cooperative, WINTER).recall.unwrap();
    cooperative.time = recall.signing_time;
    run_office(&mut cooperative, &list_all_chargers());
    // A top-up voids the recall that has been signed.
    assert_eq!(top_up_at_pass(&mut cooperative), 10_000);
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(locate_credit(&cooperative), [opening_wh + 10_000, 3 * opening_wh]);

    cooperative.time = recall.execution_time;
    run_office(&mut cooperative, &list_all_chargers());
    assert!(cooperative.time < WINTER.start);
    assert_eq!(locate_credit(&cooperative), [0, 4 * opening_wh + 10_000]);
    assert_eq!(top_up_at_pass(&mut cooperative), 0);
    assert!(!requests_credit_at_pass(&cooperative));

    cooperative.time = WINTER.end - DAY_S;
    run_office(&mut cooperative, &list_all_chargers());
    assert!(requests_credit_at_pass(&cooperative));
    assert_eq!(top_up_at_pass(&mut cooperative), 10_000);
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(cooperative.buy_energy(DRIVER, PASS, 10_000).unwrap().terms.paid_wh, 10_000);
}

#[test]
fn offline_wallet_moves_its_credit_without_a_recall() {
    for charger in [PASS, ChargerId(0)] {
        let mut cooperative = Cooperative::default();
        let recall = declare_outage(&mut cooperative, WINTER).recall.unwrap();
        cooperative.send_courier_to_office();
        cooperative.converge();
        assert_eq!(cooperative.plug_in(DRIVER, charger, 0, usize::MAX).outcome.transfers, []);
        cooperative.time = recall.execution_time;
        for expected_wh in [OPENING_WH, 0] {
            let transfers = cooperative.plug_in(DRIVER, charger, 0, usize::MAX).outcome.transfers;
            assert_eq!(
                transfers.iter().filter(|it| it.source == PASS).map(|it| it.amount_wh).sum::<u32>(),
                expected_wh
            );
        }
        run_office(&mut cooperative, &list_all_chargers());
        assert_eq!(locate_credit(&cooperative), [0, 4 * i64::from(OPENING_WH)], "charger={charger}");
    }
}

#[test]
fn wallet_plans_no_stop_in_an_outage_and_funds_those_outside_it() {
    let mut cooperative = Cooperative::default();
    cooperative.phones[DRIVER].plan_stop(PASS, 70_000, Some(11 * DAY_S), 0).unwrap();
    let outage = declare_outage(&mut cooperative, 10 * DAY_S..12 * DAY_S);
    let (phone, Outage { cause, start_time, end_time, recall }) = (&mut cooperative.phones[DRIVER], outage);
    phone
        .apply_update(&AccountReader::new(&cooperative.office).build_update(phone.get_public_key(), None).unwrap())
        .unwrap();
    assert_eq!(
        (phone.list_plans(0)[0].outlook, recall),
        (PlanOutlook::Unavailable { cause, start_time, end_time }, None)
    );
    assert_eq!((phone.list_plans(0)[0].unsent_wh, phone.list_trip_needs(0)), (0, Vec::new()));
    let error = phone.plan_stop(PASS, 1_000, Some(10 * DAY_S), 0).unwrap_err();
    assert!(matches!(error, PhoneError::UnavailableCharger { outage: found, .. } if found == outage), "{error}");
    for stop_time in [10 * DAY_S - 1, 12 * DAY_S] {
        assert_eq!(phone.plan_stop(PASS, 1_000, Some(stop_time), 0).unwrap(), PlanOutlook::Funded);
    }
    cooperative.time = start_time;
    assert_eq!(top_up_at_pass(&mut cooperative), 0);
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(locate_credit(&cooperative)[0], i64::from(OPENING_WH));
}

#[test]
fn cancellation_withdraws_the_recalls() {
    let mut cooperative = Cooperative::default();
    let recall = declare_outage(&mut cooperative, WINTER).recall.unwrap();
    cooperative.time = recall.signing_time;
    run_office(&mut cooperative, &list_all_chargers());
    let outages = ChargerOutages::new(&cooperative.office).draft_cancellation(PASS, None, cooperative.time).unwrap();
    OutageAnnouncer::new(&mut cooperative.office).announce_outages(&[(PASS, outages)], cooperative.time).unwrap();
    run_office(&mut cooperative, &list_all_chargers());
    cooperative.time = WINTER.start;
    assert_eq!(cooperative.buy_energy(DriverId(1), PASS, 1_000).unwrap().terms.paid_wh, 1_000);
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(locate_credit(&cooperative)[0], i64::from(OPENING_WH));
    let result = ChargerOutages::new(&cooperative.office).draft_cancellation(PASS, None, cooperative.time);
    assert!(matches!(result, Err(OfficeError::InvalidOutage { .. })), "{result:?}");
}

#[test]
fn restored_office_keeps_the_outage_and_returns_recalled_credit_once() {
    let mut cooperative = Cooperative::default();
    cooperative.time = declare_outage(&mut cooperative, WINTER).recall.unwrap().execution_time;
    run_office(&mut cooperative, &list_all_chargers());
    cooperative.restore_office();
    cooperative.send_courier_to_office();
    RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
    run_office(&mut cooperative, &OTHERS);
    assert_eq!(locate_credit(&cooperative), [0, 4 * i64::from(OPENING_WH)]);
    assert_eq!(top_up_at_pass(&mut cooperative), 0);
}

#[test]
fn charger_is_silent_by_its_own_traffic_until_any_phone_returns_from_it() {
    for (interval_s, expected_silence) in [(DAY_S, true), (10 * DAY_S, false)] {
        let mut cooperative = Cooperative::default();
        sell_regularly(&mut cooperative, &list_all_chargers(), 6, interval_s);
        sell_regularly(&mut cooperative, &OTHERS, 3, 14 * DAY_S);
        assert_eq!(list_causes(&cooperative), Vec::from_iter(expected_silence.then_some((PASS, OutageCause::Silent))));
        assert_eq!(top_up_at_pass(&mut cooperative) == 0, expected_silence);
        assert_eq!(requests_credit_at_pass(&cooperative), !expected_silence);
        run_office(&mut cooperative, &list_all_chargers());
        assert_eq!(list_causes(&cooperative), []);
        assert_eq!(top_up_at_pass(&mut cooperative), 10_000);
        assert!(requests_credit_at_pass(&cooperative));
    }
}

#[test]
fn silent_charger_that_is_no_validator_ends_its_silence_without_a_sale() {
    static FOUNDING: std::sync::LazyLock<Founding> = std::sync::LazyLock::new(|| Founding::new(5));
    let (mut cooperative, chargers) = (Cooperative::new(&FOUNDING), Vec::from_iter(ChargerId::range(0..5)));
    sell_regularly(&mut cooperative, &chargers, 6, DAY_S);
    sell_regularly(&mut cooperative, &chargers[..4], 1, 20 * DAY_S);
    assert_eq!(list_causes(&cooperative), [(chargers[4], OutageCause::Silent)]);
    let length = cooperative.office.get_node().get_replica().get_held_length(chargers[4]);
    run_office(&mut cooperative, &chargers);
    assert_eq!(list_causes(&cooperative), []);
    assert_eq!(cooperative.office.get_node().get_replica().get_held_length(chargers[4]), length + 1);
}

#[test]
fn neither_a_closed_road_nor_a_declared_outage_makes_a_charger_silent() {
    static FOUNDING: std::sync::LazyLock<Founding> = std::sync::LazyLock::new(|| Founding::from_valley_sizes(&[4, 2]));
    let (mut cooperative, chargers) = (Cooperative::new(&FOUNDING), Vec::from_iter(ChargerId::range(0..6)));
    sell_regularly(&mut cooperative, &chargers, 6, DAY_S);
    let start_time = cooperative.time;
    declare_outage(&mut cooperative, start_time..start_time + 40 * DAY_S);
    sell_regularly(&mut cooperative, &OTHERS, 3, 14 * DAY_S);
    assert_eq!(list_causes(&cooperative), []);
}

#[test]
fn charger_without_a_working_connector_gets_no_credit_until_it_reports_one() {
    let mut cooperative = Cooperative::default();
    for lacks_connector in [true, false] {
        cooperative.machines[PASS].charger.set_connector_outage(lacks_connector);
        run_office(&mut cooperative, &list_all_chargers());
        assert_eq!(
            list_causes(&cooperative),
            Vec::from_iter(lacks_connector.then_some((PASS, OutageCause::NoConnector)))
        );
        assert_eq!(top_up_at_pass(&mut cooperative) == 0, lacks_connector);
        assert_eq!(locate_credit(&cooperative)[0] > i64::from(OPENING_WH), !lacks_connector);
    }
}

#[test]
fn top_up_succeeds_if_every_charger_is_unavailable() {
    let mut cooperative = Cooperative::default();
    cooperative.machines.iter_mut().for_each(|machine| machine.charger.set_connector_outage(true));
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(list_causes(&cooperative).len(), 4);
    assert_eq!(top_up_at_pass(&mut cooperative), 10_000);
    assert!(requests_credit_at_pass(&cooperative));
}

#[test]
fn station_that_is_offline_during_single_visits_causes_no_outage() {
    let mut cooperative = Cooperative::default();
    for lacks_connector in [true, false, true] {
        cooperative.time += DAY_S;
        cooperative.machines[PASS].charger.set_connector_outage(lacks_connector);
        cooperative.run_relay_contact(PASS);
        run_office(&mut cooperative, &OTHERS);
        assert_eq!(list_causes(&cooperative), []);
    }
    cooperative.run_relay_contact(PASS);
    run_office(&mut cooperative, &OTHERS);
    assert_eq!(list_causes(&cooperative), [(PASS, OutageCause::NoConnector)]);
}

#[test]
fn online_driver_keeps_the_credit_at_a_charger_that_has_missed_its_recalls() {
    let mut cooperative = Cooperative::default();
    cooperative.time += WINTER.start;
    let (account, plan) = (
        cooperative.phones[DRIVER].build_request(Vec::new()),
        ReservePlan { target_wh: 10_000, balance_wh: 4 * OPENING_WH, ..ReservePlan::default() },
    );
    ReserveRequests::new(&mut cooperative.office).grant_request(&account, &plan, cooperative.time).unwrap();
    declare_outage(&mut cooperative, WINTER);
    run_office(&mut cooperative, &OTHERS);
    cooperative.time = WINTER.end - 4 * DAY_S;
    run_office(&mut cooperative, &OTHERS);
    cooperative.time = WINTER.end;
    cooperative.run_relay_contact(PASS);
    assert_eq!(cooperative.buy_energy(DriverId(1), PASS, 1_000).unwrap().terms.paid_wh, 1_000);
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(locate_credit(&cooperative)[0], i64::from(OPENING_WH));
}

#[test]
fn recalled_credit_beyond_a_required_reserve_returns_to_the_chargers() {
    let (mut cooperative, opening_wh) = (Cooperative::default(), i64::from(OPENING_WH));
    let caps_wh = Allowances::new(&cooperative.office).assign_equal_caps(10_000);
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 10_000, 0).unwrap();
    Settlements::new(&mut cooperative.office).set_reserve_percent(20, 0).unwrap();
    let request = cooperative.phones[DRIVER].build_request(vec![(PASS, 10_000)]);
    cooperative.office.top_up(&request, "P0", 0).unwrap();
    cooperative.time = declare_outage(&mut cooperative, WINTER).recall.unwrap().execution_time;
    run_office(&mut cooperative, &list_all_chargers());
    assert_eq!(Reserves::new(&cooperative.office).get_reserve_wh(DRIVER), 2_000);
    assert_eq!(locate_credit(&cooperative), [0, 4 * opening_wh + 8_000]);
}

#[test]
fn successor_log_inherits_the_outages_of_its_predecessor_only() {
    let (mut cooperative, chargers) = (Cooperative::default(), [0, 1, 2, 3]);
    let outage = declare_outage(&mut cooperative, WINTER);
    let mut log = PASS;
    for is_cancelled in [false, false, true] {
        sell_regularly(&mut cooperative, &list_all_chargers(), 1, DAY_S);
        if is_cancelled {
            let outages =
                ChargerOutages::new(&cooperative.office).draft_cancellation(log, None, cooperative.time).unwrap();
            OutageAnnouncer::new(&mut cooperative.office)
                .announce_outages(&[(log, outages)], cooperative.time)
                .unwrap();
        }
        log = abandon_logs(&mut cooperative, [log]);
        run_days(&mut cooperative, 3, &chargers);
        let expected = Vec::from_iter((!is_cancelled).then_some((log, outage)));
        assert_eq!(ChargerOutages::new(&cooperative.office).list_outages(cooperative.time), expected);
    }
}
