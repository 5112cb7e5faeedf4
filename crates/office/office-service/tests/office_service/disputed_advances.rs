//! Disputes of sessions that a charger has advanced, in part or in full.

use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::money::{MarkPaid, RefundPayment, VoidPayment};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account;
use rayon::prelude::*;

use crate::compensations::{build_decision, build_refund, close_account, open_dispute, refund_account};
use crate::cooperative::{Cooperative, build_price};
use crate::retirements::schedule_retirement;

/// M0 has bought 50 kWh at C0 for 20.00, and can borrow as much at C5.
pub fn create_lending_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    cooperative.call(SignAllowances {
        cap_wh: 200_000,
        driver_limit_wh: None,
        reserve_percent: None,
        chargers: vec![],
    });
    cooperative.spread_updates();
    cooperative
}

/// Like [`dispute_new_session`] twice, before C5 hears of any other sale.
pub fn dispute_two_sessions(cooperative: &mut Cooperative) -> [u32; 2] {
    let sequences = [(); 2].map(|()| cooperative.start_session(0, 5, 25_000));
    sequences.into_iter().for_each(|sequence| cooperative.close_session(5, sequence, 25_000));
    cooperative.spread_updates();
    sequences.into_iter().for_each(|sequence| open_dispute(cooperative, sequence));
    sequences
}

#[test]
fn dispute_returns_no_advance_that_is_forgiven() {
    let mut cooperative = create_lending_cooperative();
    cooperative.buy_credit(0, ChargerId(5), "B", "10.00");
    cooperative.charge_car(0, 0, 50_000);
    let sequences = dispute_two_sessions(&mut cooperative);
    schedule_retirement(&cooperative, "C5", 0);
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    assert_eq!(cooperative.get_statement(0, None).forgiven_wh, 25_000);
    close_account(&cooperative);
    cooperative.assert_refusal(build_decision(sequences[1], 25_000), "spent_wh=0");
    cooperative.call(build_decision(sequences[0], 25_000));
    assert_eq!(refund_account(&cooperative), 1_000);
}

#[test]
fn retirement_forgives_no_advance_that_a_dispute_has_returned() {
    for (index, step) in [0, 1].into_iter().flat_map(|index| ["collected", "closed", "void"].map(|step| (index, step)))
    {
        let mut cooperative = create_lending_cooperative();
        cooperative.buy_credit(0, ChargerId(5), "B", "10.00");
        cooperative.charge_car(0, 0, 50_000);
        let sequence = dispute_two_sessions(&mut cooperative)[index];
        if step == "closed" {
            close_account(&cooperative);
        }
        cooperative.call(build_decision(sequence, 25_000));
        schedule_retirement(&cooperative, "C5", 0);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        match step {
            "collected" => _ = cooperative.try_collect(0, ChargerId(0)).unwrap(),
            "void" => _ = cooperative.call(VoidPayment { reference: format!("dispute C5, entry {sequence}") }),
            _ => {}
        }
        if step != "closed" {
            close_account(&cooperative);
        }
        // Only the first session was paid from the member's credit.
        let expected_minor = if index == 0 && step != "void" { 1_000 } else { 0 };
        assert_eq!(refund_account(&cooperative), expected_minor, "index={index} step={step}");
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

/// M0 has paid 20.00, and disputes one or both of two advances of 25 kWh, which the retirement of C5 forgives.
#[test]
fn refund_of_a_disputed_and_forgiven_advance_leaves_no_debt() {
    let orders = [
        "grant retire refund close",
        "grant refund retire close",
        "grant refund pay retire close",
        "close grant retire",
        "close grant pay retire",
        "close grant settle retire",
        "close grant settle pay retire",
    ];
    orders.into_par_iter().flat_map(|order| [(order, 1), (order, 2)]).for_each(|(order, dispute_count)| {
        let mut cooperative = create_lending_cooperative();
        let sequences = &dispute_two_sessions(&mut cooperative)[..dispute_count];
        let mut paid_minor = 0;
        for step in order.split(' ') {
            match step {
                "grant" => sequences.iter().for_each(|&it| _ = cooperative.call(build_decision(it, 25_000))),
                "refund" => sequences.iter().for_each(|sequence| {
                    cooperative.call(RefundPayment { reference: format!("dispute C5, entry {sequence}") });
                }),
                "retire" => {
                    schedule_retirement(&cooperative, "C5", 0);
                    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
                }
                "pay" => {
                    let payables = cooperative.call(ListPayables);
                    paid_minor = payables.iter().map(|row| row.amount_minor).sum();
                    let ids = payables.iter().map(|row| row.id).collect();
                    cooperative.call(MarkPaid { ids, reference: "ORDER".into() });
                }
                "settle" => _ = cooperative.call(build_refund()),
                _ => close_account(&cooperative),
            }
        }
        for _ in 0..2 {
            assert_eq!(paid_minor + refund_account(&cooperative), 2_000, "order={order} dispute_count={dispute_count}");
            assert_eq!(cooperative.get_balances_minor([Account::Chargebacks]), [0]);
            assert!(cooperative.reconcile_books().is_balanced);
            cooperative.restart_office();
        }
    });
}

/// The member spends the make-good of a forgiven advance, so the account's refund writes that debt off.
#[test]
fn refund_of_a_dispute_returns_no_surplus_that_was_written_off() {
    let mut cooperative = create_lending_cooperative();
    cooperative.buy_credit(0, ChargerId(5), "B", "10.00");
    cooperative.charge_car(0, 0, 50_000);
    let sequences = dispute_two_sessions(&mut cooperative);
    cooperative.call(build_decision(sequences[1], 25_000));
    schedule_retirement(&cooperative, "C5", 0);
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.charge_car(0, 0, 25_000);
    cooperative.spread_updates_among(0..5);
    close_account(&cooperative);
    assert_eq!(refund_account(&cooperative), 0);
    cooperative.call(build_decision(sequences[0], 25_000));
    assert_eq!(refund_account(&cooperative), 0);
    assert!(cooperative.reconcile_books().is_balanced);
}

#[test]
fn restored_office_with_an_old_ledger_returns_no_forgiven_advance() {
    let mut cooperative = create_lending_cooperative();
    cooperative.start_mirror();
    let [sequence, _] = dispute_two_sessions(&mut cooperative);
    schedule_retirement(&cooperative, "C5", 0);
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.assert_refusal(build_decision(sequence, 25_000), "spent_wh=0");
    cooperative.restore_office("office", &["mirror"]);
    cooperative.assert_refusal(build_decision(sequence, 25_000), "spent_wh=0");
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.assert_refusal(build_decision(sequence, 25_000), "spent_wh=0");
}

#[test]
fn dispute_of_an_unpaid_advance_is_not_refunded() {
    let mut cooperative = create_lending_cooperative();
    cooperative.charge_car(0, 0, 25_000);
    let sequences = dispute_two_sessions(&mut cooperative);
    close_account(&cooperative);
    for (sequence, expected_minor) in sequences.into_iter().zip([0, 1_000]) {
        cooperative.call(build_decision(sequence, 25_000));
        assert_eq!(refund_account(&cooperative), expected_minor);
    }
}

#[test]
fn close_refunds_no_advance_that_was_written_off() {
    let mut cooperative = create_lending_cooperative();
    let sequence = cooperative.start_session(0, 5, 40_000);
    cooperative.charge_car(0, 0, 40_000);
    cooperative.spread_updates();
    close_account(&cooperative);
    assert_eq!(refund_account(&cooperative), 0);
    cooperative.close_session(5, sequence, 0);
    cooperative.spread_updates();
    assert_eq!(refund_account(&cooperative), 400);
    assert_eq!(cooperative.get_balances_minor([Account::Losses]), [0]);
}

#[test]
fn price_change_before_a_retirement_alters_no_refund_of_a_disputed_advance() {
    let [control_minor, refund_minor] = [false, true].map(|has_price_change| {
        let mut cooperative = create_lending_cooperative();
        let [sequence, _] = dispute_two_sessions(&mut cooperative);
        cooperative.call(build_decision(sequence, 25_000));
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.advance_time(60);
        if has_price_change {
            cooperative.call(build_price(60, 30));
        }
        cooperative.advance_time(60);
        schedule_retirement(&cooperative, "C5", 0);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        close_account(&cooperative);
        refund_account(&cooperative)
    });
    assert_eq!(control_minor, 2_000, "control");
    assert_eq!(refund_minor, control_minor, "the price change alters no refund");
}
