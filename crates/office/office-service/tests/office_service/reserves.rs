//! The credit that an online driver keeps at the office. A kWh costs 0.40.

use cowbridge_office::ReserveGrant;
use cowbridge_office_service::accounts::{Block, CloseAccount, Collect};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::inspection::InspectMember;
use cowbridge_office_service::money::{ChargeBack, RefundAccount};
use cowbridge_office_service::reserves::GrantReserve;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::{Actor, Execute, ServiceError};
use cowbridge_phone::{Phone, PlanOutlook, ReservePlan, ReserveRequest};
use cowbridge_protocol::{ChargerId, MAX_AMOUNT_WH, RESERVE, Signed};
use cowbridge_treasury::Account::{Chargebacks, PrepaidCredit};
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, copy_directory};

pub const HOME: ChargerId = ChargerId(0);
const PASS: ChargerId = ChargerId(4);
pub const OTHER: ChargerId = ChargerId(5);

/// Member 0 has 60 kWh at `HOME`, and keeps 40 kWh at the office.
pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.phones[0].set_usual_chargers(&[HOME]).unwrap();
    cooperative.phones[0].set_reserve_minimum(Some(40_000)).unwrap();
    cooperative.try_collect(0, HOME).unwrap();
    cooperative.try_top_up(0, &[(HOME, 60_000), (RESERVE, 40_000)], "P0").unwrap();
    assert_eq!(cooperative.spread_updates().failures, []);
    cooperative
}

fn sign_needs(cooperative: &Cooperative, needs_wh: &[(ChargerId, u32)]) -> Signed<ReserveRequest> {
    let plan = ReservePlan { needs_wh: needs_wh.into(), target_wh: 100, balance_wh: 100_000, ..ReservePlan::default() };
    cooperative.phones[0].sign_reserve_request(Vec::new(), plan)
}

fn send_request(cooperative: &mut Cooperative, request: &Signed<ReserveRequest>) -> Result<ReserveGrant, ServiceError> {
    let answer = cooperative.try_call(GrantReserve { request: request.clone() })?;
    cooperative.phones[0].apply_update(&answer.update).unwrap();
    Ok(answer.summary)
}

pub fn send_needs(cooperative: &mut Cooperative, needs_wh: &[(ChargerId, u32)]) -> Vec<(ChargerId, u32)> {
    let request = sign_needs(cooperative, needs_wh);
    send_request(cooperative, &request).unwrap().parts_wh
}

/// Does what the app does when it is opened with internet. Returns whether the office had anything to answer.
fn go_online(cooperative: &mut Cooperative) -> bool {
    let (time, service) = (cooperative.advance_time(60), cooperative.service.as_ref().unwrap());
    let phone = &mut cooperative.phones[0];
    phone.apply_update(&service.find_wallet_update(&phone.build_request(Vec::new())).unwrap().unwrap()).unwrap();
    phone.record_online_contact(time).unwrap();
    let Some(plan) = phone.plan_reserve(time) else { return false };
    let update = service.grant_reserve_for_wallet(phone.sign_reserve_request(Vec::new(), plan).value).unwrap();
    update.map(|update| phone.apply_update(&update).unwrap()).is_some()
}

fn get_reserve_wh(cooperative: &Cooperative) -> u32 {
    cooperative.call(InspectMember { member: "M0".into() }).reserve_wh
}

pub fn buy_energy(cooperative: &mut Cooperative, charger: ChargerId, requested_wh: u32) -> u32 {
    let Some(terms) = cooperative.plug_in(0, charger.to_index(), requested_wh) else { return 0 };
    cooperative.close_session(charger.to_index(), terms.sequence, terms.paid_wh);
    terms.paid_wh
}

/// Asserts that the books balance, that they owe the member `expected_wh`, and that the wallet shows as much.
#[track_caller]
fn assert_balance(cooperative: &mut Cooperative, expected_wh: i64) {
    assert_eq!(cooperative.spread_updates().failures, []);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [-expected_wh * 40 / 1_000]);
    let (service, phone) = (cooperative.service.as_ref().unwrap(), &mut cooperative.phones[0]);
    phone.apply_update(&service.find_wallet_update(&phone.build_request(Vec::new())).unwrap().unwrap()).unwrap();
    assert_eq!(cooperative.phones[0].get_balance(cooperative.advance_time(0)).get_total_wh(), expected_wh);
}

#[test]
fn planned_stop_is_funded_at_the_next_online_contact_without_any_courier() {
    let mut cooperative = create_cooperative();
    let time = cooperative.advance_time(0);
    let outlook = cooperative.phones[0].plan_stop(PASS, 30_000, Some(time + 3_600), time).unwrap();
    assert_eq!(outlook, PlanOutlook::AtOffice);
    assert!(go_online(&mut cooperative));
    assert_eq!(cooperative.phones[0].list_plans(time)[0].outlook, PlanOutlook::Funded);
    assert!(!go_online(&mut cooperative), "the second contact needs no record");
    assert_eq!((buy_energy(&mut cooperative, PASS, 50_000), get_reserve_wh(&cooperative)), (30_000, 10_000));
    assert_balance(&mut cooperative, 70_000);
}

#[test]
fn repeated_requests_and_cloned_wallets_get_each_unit_once() {
    let mut cooperative = create_cooperative();
    let (request, clone_request) =
        (sign_needs(&cooperative, &[(PASS, 25_000)]), sign_needs(&cooperative, &[(OTHER, 25_000)]));
    assert_eq!(send_request(&mut cooperative, &request).unwrap().parts_wh, [(PASS, 25_000)]);
    cooperative.restart_office();
    for request in [&request, &clone_request] {
        let expected = ReserveGrant { is_outdated: true, ..ReserveGrant::default() };
        assert_eq!(send_request(&mut cooperative, request).unwrap(), expected);
    }
    let needs_wh = [(RESERVE, 5_000), (ChargerId(77), 5_000), (OTHER, u32::MAX), (OTHER, MAX_AMOUNT_WH), (PASS, 1)];
    assert_eq!(send_needs(&mut cooperative, &needs_wh), [(OTHER, 15_000)]);
    assert_eq!([PASS, OTHER].map(|charger| buy_energy(&mut cooperative, charger, 50_000)), [25_000, 15_000]);
    assert_balance(&mut cooperative, 60_000);
}

#[test]
fn altered_oversized_and_too_frequent_requests_are_refused() {
    let mut cooperative = create_cooperative();
    let mut request = sign_needs(&cooperative, &[(PASS, 1_000)]);
    request.value.plan.needs_wh[0].0 = OTHER;
    cooperative.assert_refusal(GrantReserve { request }, "signature is invalid");
    cooperative.assert_refusal(GrantReserve { request: sign_needs(&cooperative, &[(PASS, 1); 65]) }, "at most 64");
    (0..16).for_each(|_| assert_eq!(send_needs(&mut cooperative, &[(PASS, 100)]), [(PASS, 100)]));
    let request = sign_needs(&cooperative, &[(PASS, 100)]);
    cooperative.assert_refusal(GrantReserve { request }, "16 grants from the reserve within a day");
    cooperative.advance_time(DAY_S);
    assert_eq!(send_needs(&mut cooperative, &[(PASS, 100)]), [(PASS, 100)]);
}

#[test]
fn restored_office_grants_nothing_on_hold_and_then_only_the_rest() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    send_needs(&mut cooperative, &[(PASS, 25_000)]);
    cooperative.restore_on_new_machine();
    let request = sign_needs(&cooperative, &[(OTHER, 40_000)]);
    cooperative.assert_refusal(GrantReserve { request }, "restored");
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(send_needs(&mut cooperative, &[(OTHER, 40_000)]), [(OTHER, 15_000)]);
    assert_balance(&mut cooperative, 100_000);
}

#[test]
fn latest_grant_tells_a_restored_office_what_earlier_lost_ones_have_taken() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    // The wallet keeps only the last three of these.
    (0..6).for_each(|_| _ = send_needs(&mut cooperative, &[(PASS, 5_000)]));
    cooperative.restore_on_new_machine();
    let service = cooperative.service.as_ref().unwrap();
    service.find_wallet_update(&cooperative.phones[0].build_request(Vec::new())).unwrap();
    assert_eq!(get_reserve_wh(&cooperative), 10_000);
}

#[test]
fn two_copies_of_the_office_grant_one_request_once() {
    let mut cooperative = create_cooperative();
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
    cooperative.restart_office();
    let (copy, request) = (cooperative.open_service("copy"), sign_needs(&cooperative, &[(PASS, 40_000)]));
    let copy_answer = copy.call(Actor::Shell, GrantReserve { request: request.clone() }).unwrap();
    assert_eq!(copy_answer.summary.parts_wh, [(PASS, 40_000)]);
    let mut clone = cooperative.clear_relay_cache(0);
    clone.apply_update(&copy_answer.update).unwrap();
    assert_eq!(send_request(&mut cooperative, &request).unwrap().parts_wh, [(PASS, 40_000)]);
    // A wallet that brings the other copy's grant stops this one.
    let request = clone.sign_reserve_request(Vec::new(), request.value.plan);
    cooperative.assert_refusal(GrantReserve { request }, "another copy of the office signed");
    let service = cooperative.service.as_ref().unwrap();
    service.find_wallet_update(&clone.build_request(Vec::new())).unwrap();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    cooperative.spread_updates();
    assert_eq!([0; 2].map(|_| buy_energy(&mut cooperative, PASS, 100_000)), [40_000, 0]);
    assert_balance(&mut cooperative, 60_000);
}

/// Returns a clone of the wallet, which alone holds a grant of the whole reserve. The office has then been restored from
/// an earlier backup, and has resumed.
pub fn lose_grant_to_clone(cooperative: &mut Cooperative) -> Phone {
    cooperative.back_up_office();
    let mut clone = cooperative.clear_relay_cache(0);
    let request = clone.sign_reserve_request(Vec::new(), sign_needs(cooperative, &[(PASS, 40_000)]).value.plan);
    clone.apply_update(&cooperative.call(GrantReserve { request }).update).unwrap();
    cooperative.restore_on_new_machine();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    clone
}

#[test]
fn member_owes_what_a_clone_has_got_twice_from_a_restored_office() {
    let mut cooperative = create_cooperative();
    let clone = lose_grant_to_clone(&mut cooperative);
    assert_eq!(send_needs(&mut cooperative, &[(OTHER, 40_000)]), [(OTHER, 40_000)]);
    cooperative.service.as_ref().unwrap().find_wallet_update(&clone.build_request(Vec::new())).unwrap();
    cooperative.call(Resume::default());
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, Chargebacks]), [-5_600, 1_600]);
}

#[test]
fn recalled_credit_is_granted_only_once_it_is_final() {
    let mut cooperative = Cooperative::new(1);
    cooperative.phones[0].set_usual_chargers(&[HOME]).unwrap();
    cooperative.buy_credit(0, HOME, "P0", "40.00");
    cooperative.phones[0].set_reserve_minimum(Some(40_000)).unwrap();
    assert!(go_online(&mut cooperative) && !go_online(&mut cooperative));
    cooperative.spread_updates_among(0..1);
    assert_eq!(send_needs(&mut cooperative, &[(PASS, 40_000)]), []);
    assert_balance(&mut cooperative, 100_000);
    assert_eq!(send_needs(&mut cooperative, &[(PASS, 40_000)]), [(PASS, 40_000)]);
    assert_balance(&mut cooperative, 100_000);
}

#[test]
fn planned_stop_withdraws_the_recall_of_its_credit() {
    let mut cooperative = Cooperative::new(1);
    cooperative.phones[0].set_usual_chargers(&[HOME]).unwrap();
    cooperative.buy_credit(0, PASS, "P0", "40.00");
    cooperative.phones[0].set_reserve_minimum(Some(40_000)).unwrap();
    assert!(go_online(&mut cooperative));
    let time = cooperative.advance_time(0);
    cooperative.phones[0].plan_stop(PASS, 100_000, None, time).unwrap();
    assert!(go_online(&mut cooperative));
    cooperative.visit_office(1);
    cooperative.spread_updates();
    assert_eq!(buy_energy(&mut cooperative, PASS, 100_000), 100_000);
}

#[test]
fn reserve_returns_to_the_chargers_only_if_a_silent_driver_goes_on_charging() {
    let mut cooperative = create_cooperative();
    cooperative.advance_time(5 * DAY_S);
    send_needs(&mut cooperative, &[]);
    cooperative.advance_time(60 * DAY_S);
    cooperative.spread_updates();
    assert_eq!(get_reserve_wh(&cooperative), 40_000, "the driver has been away");
    assert_eq!(buy_energy(&mut cooperative, HOME, 100_000), 60_000);
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(buy_energy(&mut cooperative, HOME, 100_000), 40_000);
    assert_balance(&mut cooperative, 0);
    let amounts_wh = Vec::from_iter(cooperative.get_statement(0, None).grants.iter().map(|grant| grant.amount_wh));
    assert_eq!(amounts_wh, [100_000, 40_000], "the statement omits the empty grant");
}

#[test]
fn wallet_keeps_a_reserve_only_while_it_goes_online() {
    let mut cooperative = Cooperative::new(1);
    cooperative.phones[0].set_usual_chargers(&[HOME, PASS]).unwrap();
    cooperative.try_collect(0, HOME).unwrap();
    let collect_payment = |cooperative: &mut Cooperative, reference: &str| {
        cooperative.import_payments(&format!("{reference},M0,80.00"));
        let top_up = cooperative.phones[0].request_top_up(200_000, cooperative.advance_time(0));
        let request = cooperative.build_request(0, &top_up.parts_wh);
        let update = cooperative.call(Collect { request, member: None }).update;
        cooperative.phones[0].apply_update(&update).unwrap();
        top_up.parts_wh.iter().any(|&(charger, _)| charger == RESERVE)
    };
    go_online(&mut cooperative);
    assert!(!collect_payment(&mut cooperative, "P0"), "one contact shows no habit");
    for _ in 0..10 {
        cooperative.advance_time(DAY_S);
        go_online(&mut cooperative);
    }
    assert!(collect_payment(&mut cooperative, "P1"));
    go_online(&mut cooperative);
    let reserve_wh = get_reserve_wh(&cooperative);
    cooperative.import_payments("P2,M0,12.00");
    cooperative.call(DeliverPayments);
    assert!(get_reserve_wh(&cooperative).abs_diff(reserve_wh + 10_000) <= 100, "a delivery keeps a third");
    cooperative.charge_car(0, HOME.to_index(), 10_000);
    cooperative.advance_time(12 * DAY_S);
    assert!(!collect_payment(&mut cooperative, "P3"));
    assert_balance(&mut cooperative, 620_000);
    assert_eq!(get_reserve_wh(&cooperative), 0);
}

#[test]
fn wallet_that_wants_no_reserve_sends_all_of_it_to_chargers() {
    let mut cooperative = create_cooperative();
    cooperative.phones[0].set_reserve_minimum(Some(0)).unwrap();
    assert!(go_online(&mut cooperative) && !go_online(&mut cooperative));
    assert_eq!(get_reserve_wh(&cooperative), 0);
    assert_balance(&mut cooperative, 100_000);
}

#[test]
fn advance_is_repaid_once_by_the_wallet_and_the_office_together() {
    let mut cooperative = create_cooperative();
    let (cap_wh, chargers) = (100_000, Vec::new());
    cooperative.call(SignAllowances { cap_wh, driver_limit_wh: None, reserve_percent: None, chargers });
    go_online(&mut cooperative);
    let reserve_wh = get_reserve_wh(&cooperative);
    assert_eq!(cooperative.plug_in(0, OTHER.to_index(), 30_000).map(|terms| terms.advanced_wh > 0), Some(true));
    let debt_wh = cooperative.phones[0].get_balance(cooperative.advance_time(0)).debts[0].amount_wh;
    go_online(&mut cooperative);
    assert_eq!(get_reserve_wh(&cooperative), reserve_wh - debt_wh);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.advance_time(0)).debts, []);
    cooperative.advance_time(2 * DAY_S);
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    let balance = cooperative.call(InspectMember { member: "M0".into() });
    assert!(balance.holdings_wh.iter().all(|(name, _)| name != "C5"), "{:?}", balance.holdings_wh);
}

#[test]
fn blocked_phone_gets_nothing_and_a_closure_refunds_the_reserve() {
    let mut cooperative = create_cooperative();
    cooperative.call(Block { member: "M0".into() });
    cooperative
        .assert_refusal(GrantReserve { request: sign_needs(&cooperative, &[(PASS, 1_000)]) }, "not the current key");
    cooperative.advance_time(30 * DAY_S);
    cooperative.spread_updates();
    assert_eq!(get_reserve_wh(&cooperative), 40_000);
    assert_eq!(cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 }).refund_minor, 4_000);
    assert_eq!(cooperative.spread_updates().failures, []);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [0]);
}

/// Leaves member 0 with nothing but the reserve of 40 kWh, which the wallet has just asked the office to keep.
fn spend_all_escrow() -> Cooperative {
    let mut cooperative = create_cooperative();
    assert_eq!(buy_energy(&mut cooperative, HOME, 100_000), 60_000);
    cooperative.spread_updates();
    cooperative.advance_time(5 * DAY_S);
    assert!(go_online(&mut cooperative));
    assert_eq!(get_reserve_wh(&cooperative), 40_000);
    cooperative
}

#[test]
fn reserve_returns_to_a_silent_driver_who_has_no_escrow_to_charge_from() {
    let mut cooperative = spend_all_escrow();
    cooperative.advance_time(14 * DAY_S);
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(buy_energy(&mut cooperative, HOME, 100_000), 40_000);
    assert_balance(&mut cooperative, 0);
}

#[test]
fn idle_driver_without_escrow_keeps_the_reserve_by_going_online() {
    let mut cooperative = spend_all_escrow();
    for _ in 0..4 {
        cooperative.advance_time(5 * DAY_S);
        cooperative.spread_updates();
        assert_eq!(get_reserve_wh(&cooperative), 40_000);
        go_online(&mut cooperative);
    }
}

#[test]
fn next_payment_repays_a_chargeback_before_it_fills_the_reserve() {
    let mut cooperative = create_cooperative();
    assert_eq!(cooperative.call(ChargeBack { reference: "P0".into() }).debt_minor, 4_000);
    assert_eq!(send_needs(&mut cooperative, &[(PASS, 25_000)]), [(PASS, 25_000)]);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, Chargebacks]), [-4_000, 4_000]);
    cooperative.import_payments("P1,M0,48.00");
    let request = cooperative.build_request(0, &[(HOME, 60_000), (RESERVE, 60_000)]);
    cooperative.call(Collect { request, member: None });
    assert_eq!((get_reserve_wh(&cooperative), cooperative.get_balances_minor([Chargebacks])), (25_000, [0]));
    assert_balance(&mut cooperative, 120_000);
}

#[test]
fn closure_refunds_no_reserve_whose_payment_was_charged_back() {
    let mut cooperative = create_cooperative();
    cooperative.call(ChargeBack { reference: "P0".into() });
    cooperative.call(Block { member: "M0".into() });
    cooperative.advance_time(30 * DAY_S);
    cooperative.spread_updates();
    assert_eq!(cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 }).refund_minor, 0);
    assert_eq!(cooperative.spread_updates().failures, []);
    assert_eq!(cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor, 0);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, Chargebacks]), [0, 0]);
}
