//! Sales that reach the office after their charger's retirement.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::disputes::{OpenDispute, ResolveDispute};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{ClosePeriod, MakeGood};
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::{ListPayouts, ListStrandedCredit};
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::{DecideLateSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::ReceiptStatus;
use cowbridge_treasury::Account::{Chargebacks, Losses, Overdrafts, PrepaidCredit, RefundsOwed, WrittenOffCredit};
use cowbridge_treasury::{Caveat, Correction, DAY_S, LateSaleState, SessionKey};

use crate::cooperative::{Cooperative, build_price};
use crate::retirements::{list_alarm_kinds, schedule_retirement};
use crate::tariffs::{HOUR_S, build_assignment, build_tariff};

/// Member 0 has 100 kWh at C5.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    cooperative.spread_updates();
    cooperative
}

/// Retires C5 behind a closed road.
pub fn retire_charger(cooperative: &mut Cooperative) {
    schedule_retirement(cooperative, "C5", 0);
    assert_eq!(cooperative.call(RunDuties).retired_chargers, ["C5"]);
    cooperative.visit_office(1);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
}

/// Member 0 brings the entries of C5 to another charger, and the courier takes them to the office.
fn deliver_entries(cooperative: &mut Cooperative) {
    cooperative.plug_in(0, 0, 0);
    cooperative.spread_updates_among(0..5);
}

fn build_decision(sequence: Option<u32>, is_accepted: bool) -> DecideLateSales {
    DecideLateSales { charger: "C5".into(), sequence, is_accepted }
}

fn sum_payouts_minor(cooperative: &Cooperative) -> i64 {
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    payouts.iter().filter(|payout| payout.charger == "C5").map(|payout| payout.payable_minor).sum()
}

#[test]
fn late_sale_waits_for_the_treasurer_and_is_booked_once() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.plug_in(0, 5, 30_000).unwrap().sequence;
    cooperative.close_session(5, sequence, 20_000);
    cooperative.plug_in(0, 5, 0);
    retire_charger(&mut cooperative);
    deliver_entries(&mut cooperative);
    assert_eq!(cooperative.phones[0].list_receipts().unwrap()[0].status, ReceiptStatus::Late);
    cooperative.restart_office();

    let [sale] = &cooperative.call(ListLateSales)[..] else { panic!("one late sale is listed") };
    assert_eq!((sale.sequence, sale.delivered_wh, sale.is_authorized), (sequence, Some(20_000), true));
    assert_eq!(cooperative.call(ListStrandedCredit)[0].late_wh, 20_000);
    assert_eq!(cooperative.reconcile_books().caveats, [Caveat::LateSales { sale_count: 1 }]);
    assert!(list_alarm_kinds(&cooperative).contains(&"late_sales".into()));
    cooperative.assert_refusal(ClosePeriod::default(), "office late-sales");
    cooperative.service.as_ref().unwrap().preview(Actor::Shell, build_decision(None, true)).unwrap();
    cooperative.call(RunDuties);
    assert_eq!(sum_payouts_minor(&cooperative), 0);

    cooperative.call(build_decision(None, true));
    cooperative.assert_refusal(build_decision(None, true), "no late sale that waits");
    cooperative.assert_refusal(build_decision(Some(sequence), false), "that can be decided");
    for _ in 0..2 {
        assert_eq!(sum_payouts_minor(&cooperative), 600);
        assert_eq!(cooperative.get_balances_minor([Chargebacks, PrepaidCredit, Losses]), [800, -4_000, 0]);
        assert_eq!(cooperative.get_statement(0, None).balance.spent_wh, 20_000);
        assert!(cooperative.call(ListStrandedCredit).is_empty());
        assert!(!list_alarm_kinds(&cooperative).contains(&"late_sales".into()));
        cooperative.restart_office();
        cooperative.spread_updates_among(0..5);
    }
    cooperative.call(ClosePeriod::default());
}

#[test]
fn late_sale_costs_and_pays_by_its_tariff() {
    let mut cooperative = create_cooperative();
    cooperative.advance_time(8 * HOUR_S);
    cooperative.call(build_tariff(60, 45));
    cooperative.call(build_assignment("fast", &["C5"], 0));
    cooperative.visit_office(0);
    let sequence = cooperative.plug_in(0, 5, 30_000).unwrap().sequence;
    cooperative.close_session(5, sequence, 20_000);
    cooperative.plug_in(0, 5, 0);
    retire_charger(&mut cooperative);
    deliver_entries(&mut cooperative);
    cooperative.call(build_tariff(80, 70));
    cooperative.call(build_decision(None, true));
    assert_eq!(sum_payouts_minor(&cooperative), 900);
    assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses]), [1_200, 0]);
    let session = cooperative.get_statement(0, None).sessions.remove(0);
    assert_eq!((session.energy_wh, session.price_minor_per_kwh, session.cost_minor), (Some(20_000), Some(60), 1_200));
}

#[test]
fn debt_of_a_late_sale_is_repaid_once_after_a_restore() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(0, 5, 20_000);
    cooperative.plug_in(0, 5, 0);
    retire_charger(&mut cooperative);
    deliver_entries(&mut cooperative);
    cooperative.back_up_office();
    cooperative.call(build_decision(None, true));
    let row = cooperative.format_dated_payment("B,M0,20.00");
    cooperative.import_dated_payments(&row);
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 30_000);
    cooperative.restore_office("office/treasury", &["backup"]);
    cooperative.import_dated_payments(&row);
    cooperative.call(Resume::default());
    cooperative.call(build_decision(None, true));
    assert_eq!(cooperative.get_balances_minor([Chargebacks, PrepaidCredit, Losses]), [0, -5_200, 0]);
}

/// The lost office converts B at 0.40, and the sale that causes 20 kWh of surplus credit is accepted 40 days after the
/// restore.
#[test]
fn price_difference_repays_no_surplus_credit_long_after_the_restore() {
    let [control_minor, debt_minor] = [false, true].map(|has_backdated_price| {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(0, 5, 20_000);
        cooperative.plug_in(0, 5, 0);
        retire_charger(&mut cooperative);
        deliver_entries(&mut cooperative);
        cooperative.back_up_office();
        let effective_time = Some(cooperative.advance_time(2 * DAY_S) - DAY_S - 3_600);
        let row = cooperative.format_dated_payment("B,M0,60.00");
        cooperative.import_dated_payments(&row);
        assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 150_000);
        cooperative.restore_office("office/treasury", &["backup"]);
        if has_backdated_price {
            cooperative.call(SetPrice { effective_time, ..build_price(30, 20) });
        }
        cooperative.import_dated_payments(&row);
        cooperative.call(Resume::default());
        cooperative.advance_time(40 * DAY_S);
        // Surplus credit has the price of its day.
        cooperative.call(build_price(40, 30));
        cooperative.call(build_decision(None, true));
        cooperative.spread_updates_among(0..5);
        cooperative.reconcile_books().accounts[Chargebacks as usize].closing_minor
    });
    assert_eq!(control_minor, 800, "control");
    assert_eq!(debt_minor, 800, "the member owes the whole surplus credit");
}

#[test]
fn member_owes_what_late_sales_and_the_replacement_spend_beyond_the_top_up() {
    let mut cooperative = create_cooperative();
    retire_charger(&mut cooperative);
    (0..3).for_each(|_| cooperative.charge_car(0, 5, 30_000));
    cooperative.plug_in(0, 5, 0);
    deliver_entries(&mut cooperative);
    cooperative.visit_office(0);
    cooperative.charge_car(0, 4, 100_000);
    cooperative.spread_updates_among(0..5);
    assert_eq!(cooperative.call(build_decision(None, true)).len(), 3);
    assert_eq!(cooperative.get_balances_minor([Chargebacks, PrepaidCredit, Overdrafts, Losses]), [3_600, 0, 0, 0]);
    assert_eq!(
        (cooperative.get_statement(0, None).balance.spent_wh, sum_payouts_minor(&cooperative)),
        (190_000, 2_700)
    );
}

#[test]
fn rejected_sale_is_not_billed_until_it_is_accepted_by_its_number() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.plug_in(0, 5, 20_000).unwrap().sequence;
    retire_charger(&mut cooperative);
    deliver_entries(&mut cooperative);
    cooperative.call(build_decision(None, false));
    cooperative.spread_updates_among(0..5);
    assert_eq!(cooperative.call(ListLateSales)[0].state, LateSaleState::Rejected);
    assert_eq!((cooperative.get_balances_minor([Chargebacks]), sum_payouts_minor(&cooperative)), ([0], 0));
    cooperative.call(ClosePeriod::default());
    let closed_period = cooperative.export_period(1);
    cooperative.assert_refusal(build_decision(None, true), "no late sale that waits");
    cooperative.call(build_decision(Some(sequence), true));
    assert_eq!((cooperative.get_balances_minor([Chargebacks]), sum_payouts_minor(&cooperative)), ([800], 600));
    assert_eq!(cooperative.export_period(1), closed_period);
}

#[test]
fn close_that_follows_the_acceptance_lowers_the_debt_or_refunds_its_repayment() {
    for is_repaid in [false, true] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.plug_in(0, 5, 30_000).unwrap().sequence;
        retire_charger(&mut cooperative);
        deliver_entries(&mut cooperative);
        cooperative.call(build_decision(None, true));
        assert_eq!(cooperative.get_balances_minor([Chargebacks]), [1_200]);
        if is_repaid {
            cooperative.import_payments("B,M0,12.00");
        }
        cooperative.close_session(5, sequence, 20_000);
        cooperative.spread_updates();
        let expected_minor = if is_repaid { [0, -400, -4_000, 0] } else { [800, 0, -4_000, 0] };
        assert_eq!(cooperative.get_balances_minor([Chargebacks, RefundsOwed, PrepaidCredit, Losses]), expected_minor);
        assert_eq!(sum_payouts_minor(&cooperative), 600);
    }
}

#[test]
fn accepted_sale_that_becomes_final_is_not_booked_again() {
    check_sale_that_becomes_final(create_cooperative, -3_200);
}

#[test]
fn accepted_advance_that_becomes_final_is_forgiven_once() {
    let create_lending_cooperative = || {
        let mut cooperative = Cooperative::new(1);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        cooperative.call(SignAllowances {
            cap_wh: 200_000,
            driver_limit_wh: None,
            reserve_percent: None,
            chargers: vec![],
        });
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.spread_updates();
        cooperative
    };
    check_sale_that_becomes_final(create_lending_cooperative, -4_000);
}

/// Retires C5 while each number of validators has backed a sale of 20 kWh. `expected_minor` is the member's debt less
/// their credit.
fn check_sale_that_becomes_final(create_cooperative: fn() -> Cooperative, expected_minor: i64) {
    let mut final_count = 0;
    for echo_count in 0..5 {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.plug_in(0, 5, 20_000).unwrap().sequence;
        cooperative.close_session(5, sequence, 20_000);
        [5].into_iter().chain(0..echo_count).for_each(|charger| _ = cooperative.plug_in(0, charger, 0));
        schedule_retirement(&cooperative, "C5", 0);
        cooperative.call(RunDuties);
        cooperative.visit_office(1);
        // A phone of its own keeps each validator from hearing of the others' echoes.
        for charger in 0..5 {
            cooperative.clear_relay_cache(0);
            cooperative.visit_office(0);
            (0..2).for_each(|_| _ = cooperative.plug_in(0, charger, 0));
            cooperative.visit_office(0);
        }
        cooperative.call(RunDuties);
        let is_accepted = cooperative.try_call(build_decision(None, true)).is_ok();
        (0..2).for_each(|_| _ = cooperative.spread_updates());
        let is_final = cooperative.chargers[0].get_node().get_replica().get_final_length(ChargerId(5)) > sequence;
        if !is_accepted && !is_final {
            cooperative.call(build_decision(None, true));
        }
        final_count += u32::from(is_accepted && is_final);
        let [debt_minor, credit_minor] = cooperative.get_balances_minor([Chargebacks, PrepaidCredit]);
        assert_eq!(
            (debt_minor + credit_minor, sum_payouts_minor(&cooperative)),
            (expected_minor, 600),
            "echo_count={echo_count}"
        );
    }
    assert!(final_count > 0, "no sale has become final after its acceptance");
}

#[test]
fn member_owes_what_a_late_sale_spends_of_compensated_credit() {
    for (compensated_wh, debt_minor) in [(99_000, 2_000), (60_000, 440), (49_000, 0)] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 100_000);
        cooperative.close_session(5, sequence, 1_000);
        cooperative.spread_updates();
        cooperative.plug_in(0, 5, 50_000).unwrap();
        retire_charger(&mut cooperative);
        let correction = Correction { reference: "G".into(), reason: "in doubt".into() };
        cooperative.call(MakeGood { member: "M0".into(), amount_wh: compensated_wh, correction });
        deliver_entries(&mut cooperative);
        cooperative.call(build_decision(None, true));
        for _ in 0..2 {
            assert_eq!(cooperative.get_balances_minor([Chargebacks, Overdrafts, Losses]), [debt_minor, 0, 0]);
            assert_eq!(cooperative.call(ListStrandedCredit)[0].in_doubt_wh, i64::from(compensated_wh));
            cooperative.restart_office();
            cooperative.spread_updates_among(0..5);
        }
    }
}

/// Member 0 pays for 100 kWh, which is final, and gets 1 kWh. The close shares an entry with a late sale of 50 kWh to
/// `buyer`. Returns the sequence number of the final payment too.
fn create_late_sale_after_close(buyer: usize) -> (Cooperative, u32) {
    let mut cooperative = Cooperative::new(2);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    (0..2).for_each(|member| cooperative.buy_credit(member, ChargerId(5), &format!("P{member}"), "40.00"));
    cooperative.spread_updates();
    let sequence = cooperative.plug_in(0, 5, 100_000).unwrap().sequence;
    cooperative.spread_updates();
    cooperative.close_session(5, sequence, 1_000);
    assert_eq!(cooperative.plug_in(buyer, 5, 50_000).unwrap().paid_wh, 50_000);
    schedule_retirement(&cooperative, "C5", 0);
    assert_eq!(cooperative.call(RunDuties).retired_chargers, ["C5"]);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(buyer, 0, 0);
    cooperative.spread_updates_among(0..5);
    (cooperative, sequence)
}

#[test]
fn accepted_sale_books_the_close_that_precedes_it() {
    for (buyer, spent_wh) in [(0, 51_000), (1, 1_000)] {
        let (mut cooperative, _) = create_late_sale_after_close(buyer);
        cooperative.call(build_price(20, 15));
        let sequence = cooperative.call(ListLateSales)[0].sequence;
        cooperative.call(build_decision(Some(sequence), false));
        assert_eq!(cooperative.get_statement(0, None).balance.spent_wh, 100_000);
        cooperative.call(build_decision(Some(sequence), true));
        for _ in 0..2 {
            let debt_minor = if buyer == 0 { 0 } else { 2_000 };
            assert_eq!(cooperative.get_balances_minor([Chargebacks, Overdrafts, Losses]), [debt_minor, 0, 0]);
            let balance = cooperative.get_statement(0, None).balance;
            assert_eq!((balance.spent_wh, balance.written_off_wh), (spent_wh, 100_000 - spent_wh));
            assert_eq!(sum_payouts_minor(&cooperative), 1_530);
            cooperative.restart_office();
            cooperative.spread_updates_among(0..5);
        }
    }
}

#[test]
fn rejecting_all_late_entries_bills_neither_the_sale_nor_the_undelivered_energy() {
    let (cooperative, sequence) = create_late_sale_after_close(1);
    let rows = cooperative.call(build_decision(None, false));
    let decisions = Vec::from_iter(rows.iter().map(|row| (row.is_close, row.sequence == sequence, row.state)));
    assert_eq!(decisions, [(false, false, LateSaleState::Rejected), (true, true, LateSaleState::Accepted)]);
    assert_eq!([0, 1].map(|member| cooperative.get_statement(member, None).balance.spent_wh), [1_000, 0]);
    assert_eq!(sum_payouts_minor(&cooperative), 30);
    cooperative.call(ClosePeriod::default());
}

#[test]
fn close_before_a_late_sale_returns_no_credit_that_a_dispute_has_returned() {
    let (mut cooperative, sequence) = create_late_sale_after_close(0);
    let session = SessionKey { charger: "C5".into(), sequence };
    cooperative.call(OpenDispute { session: session.clone(), complaint: "no energy".into() });
    cooperative.call(ResolveDispute { session, made_good_wh: 99_000, resolution: "granted".into() });
    cooperative.call(build_decision(None, true));
    for _ in 0..2 {
        assert_eq!(cooperative.get_balances_minor([Chargebacks, Overdrafts, Losses]), [2_000, 0, 0]);
        let balance = cooperative.get_statement(0, None).balance;
        assert_eq!((balance.spent_wh, balance.written_off_wh), (51_000, 99_000));
        cooperative.spread_updates_among(0..5);
    }
}

#[test]
fn falling_surplus_keeps_the_value_of_other_credit() {
    for (price_minor, is_closed) in [(20, false), (80, false), (20, true)] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.plug_in(0, 5, 100_000).unwrap().sequence;
        retire_charger(&mut cooperative);
        cooperative.buy_credit(0, ChargerId(0), "B", "8.00");
        cooperative.call(build_price(price_minor, 15));
        deliver_entries(&mut cooperative);
        cooperative.call(build_decision(None, true));
        if is_closed {
            cooperative.call(Block { member: "M0".into() });
            cooperative.spread_updates_among(0..5);
            cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        }
        cooperative.close_session(5, sequence, 1_000);
        cooperative.spread_updates();
        let [debt_minor, credit_minor, written_off_minor, loss_minor] =
            cooperative.get_balances_minor([Chargebacks, PrepaidCredit, WrittenOffCredit, Losses]);
        assert_eq!(
            (debt_minor + credit_minor + written_off_minor, loss_minor),
            (-4_760, 0),
            "price_minor={price_minor} is_closed={is_closed}"
        );
    }
}

#[test]
fn late_close_of_an_advance_lowers_the_forgiven_debt() {
    let mut cooperative = Cooperative::new(2);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.call(SignAllowances {
        cap_wh: 200_000,
        driver_limit_wh: None,
        reserve_percent: None,
        chargers: vec![],
    });
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.buy_credit(1, ChargerId(5), "B", "40.00");
    cooperative.spread_updates();
    let sequence = cooperative.start_session(0, 5, 30_000);
    cooperative.spread_updates();
    cooperative.close_session(5, sequence, 500);
    cooperative.plug_in(1, 5, 50_000).unwrap();
    schedule_retirement(&cooperative, "C5", 0);
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(1, 0, 0);
    cooperative.spread_updates_among(0..5);
    cooperative.call(build_decision(None, true));
    let statement = cooperative.get_statement(0, None);
    assert_eq!((statement.balance.spent_wh, statement.balance.written_off_wh, statement.forgiven_wh), (0, 0, 500));
    assert_eq!((statement.closing.credit_minor, cooperative.get_balances_minor([Losses])), (4_000, [20]));
    cooperative.call(ClosePeriod::default());
}

#[test]
fn late_close_without_a_later_sale_waits_for_the_treasurer() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 80_000);
    cooperative.spread_updates();
    cooperative.close_session(5, sequence, 1_000);
    cooperative.plug_in(0, 5, 0);
    retire_charger(&mut cooperative);
    deliver_entries(&mut cooperative);
    let [sale] = &cooperative.call(ListLateSales)[..] else { panic!("one late close is listed") };
    assert_eq!((sale.sequence, sale.paid_wh, sale.delivered_wh), (sequence, 80_000, Some(1_000)));
    cooperative.assert_refusal(ClosePeriod::default(), "office late-sales");
    let decision = cooperative.call(build_decision(Some(sequence), false))[0].describe_decision();
    assert!(decision.unwrap().contains("the whole final payment stays billed"));
    assert_eq!((cooperative.call(ListStrandedCredit)[0].unclosed_wh, sum_payouts_minor(&cooperative)), (80_000, 2_400));
    cooperative.call(ClosePeriod::default());
    cooperative.call(build_decision(Some(sequence), true));
    let stranded = &cooperative.call(ListStrandedCredit)[0];
    assert_eq!((stranded.unclosed_wh, stranded.in_doubt_wh), (0, 79_000));
    assert_eq!((cooperative.get_statement(0, None).balance.spent_wh, sum_payouts_minor(&cooperative)), (1_000, -2_370));
    cooperative.call(ClosePeriod::default());
}

#[test]
fn late_advance_under_a_revoked_key_costs_at_most_one_driver_limit() {
    // The thief's advances at C1 and at C5. Only the first is final.
    for amounts_wh in [[30_000, 30_000], [20_000, 20_000]] {
        let mut cooperative = Cooperative::new(2);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        let driver_limit_wh = Some(30_000);
        cooperative.call(SignAllowances { cap_wh: 200_000, driver_limit_wh, reserve_percent: None, chargers: vec![] });
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.spread_updates();
        cooperative.charge_car(0, 1, amounts_wh[0]);
        cooperative.charge_car(0, 5, amounts_wh[1]);
        cooperative.call(Block { member: "M0".into() });
        retire_charger(&mut cooperative);
        cooperative.plug_in(0, 5, 0);
        deliver_entries(&mut cooperative);
        assert_eq!(cooperative.call(build_decision(None, true)).len(), 1);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        let statement = cooperative.get_statement(0, None);
        assert!(statement.closing.credit_wh >= 70_000, "amounts_wh={amounts_wh:?}: {statement:?}");
        assert_eq!(statement.closing.credit_wh - statement.forgiven_wh, 100_000 - 2 * i64::from(amounts_wh[0]));
        cooperative.call(ClosePeriod::default());
    }
}
