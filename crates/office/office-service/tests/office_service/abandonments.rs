//! The treasurer's decision to abandon logs, and what it does to the books.

use cowbridge_office_service::abandonment::AbandonLogs;
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::disputes::{ListDisputes, OpenDispute};
use cowbridge_office_service::money::{ClosePeriod, MakeGood, MakeGoodAll};
use cowbridge_office_service::reports::{ListPayouts, ListStrandedCredit};
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Chargebacks, Losses, PrepaidCredit};
use cowbridge_treasury::{Correction, DAY_S, LateSaleState, SessionKey};

use crate::cooperative::Cooperative;
use crate::host_changes::{self, close_period, set_host};
use crate::new_logs::replace_charger;
use crate::retirements::{list_alarm_kinds, schedule_retirement};

pub const SURVIVORS: std::ops::Range<usize> = 4..6;

pub fn build_decision(charger: Option<&str>) -> AbandonLogs {
    AbandonLogs { charger: charger.map(Into::into), is_only_office: false }
}

fn list_payouts_minor(cooperative: &Cooperative) -> Vec<(String, Option<String>, i64)> {
    let payouts = cooperative.call(ListPayouts { period: None }).1.into_iter().filter(|it| it.payable_minor != 0);
    payouts.map(|payout| (payout.charger, payout.payee, payout.payable_minor)).collect()
}

/// Member 0 has 100 kWh at C5 and member 1 at C0. Each has taken 20 kWh when C0 to C3 are destroyed.
pub fn create_blocked_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    cooperative.buy_credit(1, ChargerId(0), "B", "40.00");
    cooperative.spread_updates();
    cooperative.assert_refusal(build_decision(None), "no log is blocked");
    for (member, charger) in [(0, 5), (1, 0)] {
        let sequence = cooperative.start_session(member, charger, 30_000);
        cooperative.close_session(charger, sequence, 20_000);
    }
    cooperative.plug_in(1, 0, 0);
    cooperative.plug_in(1, 4, 0);
    cooperative.spread_updates_among(SURVIVORS);
    ["C0", "C1", "C2", "C3"].into_iter().for_each(|name| schedule_retirement(&cooperative, name, 30));
    cooperative
}

#[test]
fn sales_of_blocked_logs_are_booked_and_their_hosts_are_paid() {
    let mut cooperative = create_blocked_cooperative();
    let preview = cooperative.service.as_ref().unwrap().preview(Actor::Shell, build_decision(None)).unwrap();
    let rows = Vec::from_iter(preview.logs.iter().map(|log| (log.has_successor, log.pending_sale_count)));
    assert_eq!(rows, [(false, 1), (false, 0), (false, 0), (false, 0), (true, 0), (true, 1)]);
    assert_eq!(cooperative.call(build_decision(None)).list_consequences(), preview.list_consequences());
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
    cooperative.restart_office();

    let sales = Vec::from_iter(cooperative.call(ListLateSales).into_iter().map(|sale| (sale.charger, sale.state)));
    assert_eq!(sales, [("C0".into(), LateSaleState::Open), ("C5#5".into(), LateSaleState::Accepted)]);
    assert_eq!(cooperative.call(AcceptAuthorizedSales).len(), 1);
    cooperative.assert_refusal(AcceptAuthorizedSales, "no authorized late sale");
    let [credit] = &cooperative.call(ListStrandedCredit)[..] else { panic!("only the credit at C0 is in doubt") };
    assert_eq!(credit.in_doubt_wh, 80_000);
    let correction = Correction { reference: "G".into(), reason: "avalanche".into() };
    let outcome = cooperative.call(MakeGood { member: "M1".into(), amount_wh: 80_000, correction });
    assert_eq!(outcome.compensated_wh, 80_000);

    // The successor log sells all the reissued credit.
    let sequence = cooperative.start_session(0, 5, 80_000);
    cooperative.close_session(5, sequence, 10_000);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
    let payouts = list_payouts_minor(&cooperative);
    let amounts = Vec::from_iter(payouts.iter().map(|(name, _, amount_minor)| (name.as_str(), *amount_minor)));
    assert_eq!(amounts, [("C0", 600), ("C5", 300), ("C5#5", 600)]);
    assert!(payouts[1].1.is_some() && payouts[1].1 == payouts[2].1, "{payouts:?}");
    assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses, PrepaidCredit]), [0, 0, -2_800]);
    assert_eq!(cooperative.get_statement(0, None).balance.escrow_wh, 70_000);
    cooperative.call(ClosePeriod::default());
}

#[test]
fn one_decision_returns_all_credit_in_doubt_once_its_late_sales_are_decided() {
    let mut cooperative = create_blocked_cooperative();
    cooperative.call(build_decision(None));
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
    let make_good_all = |cooperative: &Cooperative| {
        let summary = cooperative.call(MakeGoodAll { reason: "avalanche".into() });
        (summary.driver_count, summary.compensated_wh, summary.cost_minor, summary.skipped_wh)
    };
    assert_eq!(make_good_all(&cooperative), (0, 0, 0, 100_000));
    cooperative.call(AcceptAuthorizedSales);
    let correction = Correction { reference: "G".into(), reason: "avalanche".into() };
    cooperative.call(MakeGood { member: "M1".into(), amount_wh: 30_000, correction });
    let preview = cooperative.service.as_ref().unwrap().preview(Actor::Shell, MakeGoodAll { reason: "test".into() });
    assert_eq!(preview.unwrap().compensated_wh, 50_000);
    assert_eq!(make_good_all(&cooperative), (1, 50_000, 2_000, 0));
    assert_eq!(make_good_all(&cooperative), (0, 0, 0, 0));
    let [credit] = &cooperative.call(ListStrandedCredit)[..] else { panic!("only the credit at C0 is in doubt") };
    assert_eq!((credit.in_doubt_wh, credit.compensated_wh), (80_000, 80_000));
    cooperative.call(ClosePeriod::default());
}

#[test]
fn dispute_stays_with_the_session_of_the_abandoned_log() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    let sequence = cooperative.start_session(0, 5, 10_000);
    cooperative.close_session(5, sequence, 10_000);
    cooperative.spread_updates();
    cooperative.call(OpenDispute { session: SessionKey { charger: "C5".into(), sequence }, complaint: "meter".into() });
    cooperative.call(build_decision(Some("C5")));
    cooperative.assert_refusal(build_decision(Some("C5#5")), "abandoned already");
    assert_eq!(cooperative.call(ListDisputes { page_index: 0 }).rows[0].charger, "C5#5");
}

#[test]
fn charger_that_never_continues_raises_an_alarm_until_it_is_retired() {
    let mut cooperative = Cooperative::new(1);
    cooperative.spread_updates();
    cooperative.call(build_decision(Some("C5")));
    for _ in 0..12 {
        cooperative.advance_time(DAY_S);
        cooperative.spread_updates_among(0..5);
    }
    assert!(list_alarm_kinds(&cooperative).contains(&"retirement_delayed".into()));
    schedule_retirement(&cooperative, "C5", 0);
    cooperative.spread_updates_among(0..5);
    assert!(!list_alarm_kinds(&cooperative).contains(&"retirement_delayed".into()));
}

#[test]
fn bulk_acceptance_leaves_a_disputed_sale_to_the_treasurer() {
    let mut cooperative = create_blocked_cooperative();
    cooperative.call(build_decision(None));
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
    let sale = cooperative.call(ListLateSales).remove(0);
    assert_eq!((&*sale.charger, sale.state, sale.is_authorized), ("C0", LateSaleState::Open, true));
    let session = SessionKey { charger: sale.charger, sequence: sale.sequence };
    cooperative.call(OpenDispute { session, complaint: "no energy".into() });
    cooperative.assert_refusal(AcceptAuthorizedSales, "no authorized late sale");
}

#[test]
fn logs_stay_blocked_after_those_of_their_destroyed_validators_are_abandoned() {
    let mut cooperative = create_blocked_cooperative();
    ["C0", "C1", "C2", "C3"].into_iter().for_each(|name| _ = cooperative.call(build_decision(Some(name))));
    cooperative.spread_updates_among(SURVIVORS);
    assert!(list_alarm_kinds(&cooperative).contains(&"log_blocked".into()));
    let chargers = Vec::from_iter(cooperative.call(build_decision(None)).logs.into_iter().map(|log| log.charger));
    assert_eq!(chargers, ["C4", "C5"]);
}

/// Inn takes over after the backup and before the decision. Then Dairy may return.
#[test]
fn host_change_that_a_restore_has_lost_passes_to_the_successor_log() {
    for (last_payee, expected_minor) in [("Inn", [0, 1_800]), ("Dairy", [300, 1_500])] {
        let mut cooperative = host_changes::create_cooperative();
        cooperative.spread_updates();
        cooperative.back_up_office();
        set_host(&cooperative, "Inn");
        cooperative.call(build_decision(Some("C5")));
        (0..3).for_each(|_| _ = cooperative.spread_updates());
        cooperative.charge_car(0, 5, 50_000);
        set_host(&cooperative, last_payee);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        assert_eq!(close_period(&cooperative), expected_minor, "last_payee={last_payee}");
    }
}

#[test]
fn restored_office_books_the_sales_of_an_abandoned_log_once() {
    for backup_step in 0..3 {
        let mut cooperative = create_blocked_cooperative();
        for step in 0..3 {
            if step == backup_step {
                cooperative.back_up_office();
            }
            match step {
                0 => _ = cooperative.call(build_decision(None)),
                _ => (0..2).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS)),
            }
        }
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates_among(SURVIVORS);
        cooperative.call(Resume::default());
        (0..2).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
        let amounts = Vec::from_iter(list_payouts_minor(&cooperative).into_iter().map(|payout| (payout.0, payout.2)));
        assert_eq!(amounts, [("C5#5".into(), 600)], "backup_step={backup_step}");
        let balance = cooperative.get_statement(0, None).balance;
        assert_eq!((balance.granted_wh, balance.spent_wh, balance.escrow_wh), (100_000, 20_000, 80_000));
        assert_eq!(cooperative.call(AcceptAuthorizedSales).len(), 1, "that of C0");
        assert_eq!(cooperative.get_balances_minor([Chargebacks]), [0]);
    }
}

#[test]
fn abandonment_changes_a_closed_period_only_in_the_name_on_its_statements() {
    let mut cooperative = host_changes::create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    close_period(&cooperative);
    let export = cooperative.export_period(1);
    cooperative.call(build_decision(Some("C5")));
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(cooperative.export_period(1).replace(r#""charger":"C5#5""#, r#""charger":"C5""#), export);
}

/// The member borrows 20 kWh at C5, and repays them by a top-up or not. The decision may precede the finality of both.
#[test]
fn advance_at_an_abandoned_log_is_paid_to_the_host_and_billed_at_most_once() {
    for (is_repaid, is_final) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cooperative = Cooperative::new(1);
        cooperative.call(SignAllowances {
            cap_wh: 50_000,
            driver_limit_wh: None,
            reserve_percent: None,
            chargers: vec![],
        });
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.spread_updates();
        if !is_final {
            cooperative.call(build_decision(Some("C5")));
            cooperative.spread_updates_among(0..5);
        }
        let phone = cooperative.clear_relay_cache(0);
        cooperative.charge_car(0, 5, 20_000);
        cooperative.phones[0] = phone;
        if is_repaid {
            cooperative.buy_credit(0, ChargerId(5), "B", "8.00");
            cooperative.plug_in(0, 5, 0);
        }
        if is_final {
            cooperative.spread_updates();
            cooperative.call(build_decision(Some("C5")));
        }
        (0..3).for_each(|_| _ = cooperative.spread_updates());
        let (balance, payouts) = (cooperative.get_statement(0, None).balance, list_payouts_minor(&cooperative));
        let spent_wh = if is_repaid && is_final { 20_000 } else { 0 };
        assert_eq!((balance.spent_wh, balance.escrow_wh), (spent_wh, balance.granted_wh - spent_wh));
        assert_eq!(Vec::from_iter(payouts.iter().map(|payout| payout.2)), [600]);
        assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses]), [0, if spent_wh > 0 { 0 } else { 800 }]);
    }
}

#[test]
fn charger_in_a_successor_log_is_replaced_with_its_credit_and_its_host() {
    let mut cooperative = host_changes::create_cooperative();
    cooperative.charge_car(0, 5, 10_000);
    cooperative.call(build_decision(Some("C5")));
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    let successor = replace_charger(&mut cooperative, "C5");
    for _ in 0..12 {
        cooperative.advance_time(4 * DAY_S);
        cooperative.spread_updates_among([0, 1, 2, 3, 4, successor].into_iter());
    }

    cooperative.charge_car(0, successor, 230_000);
    cooperative.spread_updates_among([0, 1, 2, 3, 4, successor].into_iter());
    assert_eq!(cooperative.get_statement(0, None).balance.escrow_wh, 0);
    assert_eq!(close_period(&cooperative), [7_500, 0]);
}

/// The charger sells 10 kWh before the import, and 20 kWh after it. Both sales are in the abandoned log.
#[test]
fn host_change_covers_the_last_sales_of_an_abandoned_log() {
    let cases: [(&[&str], _); 5] = [
        (&["C5,Inn,"], [300, 600]),
        (&["C5,Inn,\nC5#5,Inn,"], [300, 600]),
        (&["C5,Inn,yes"], [0, 900]),
        (&["C5,Inn,", "C5,Inn,yes"], [0, 900]),
        (&["C5,Inn,", "C5,Dairy,yes"], [900, 0]),
    ];
    for (files, expected_minor) in cases {
        let mut cooperative = host_changes::create_cooperative();
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.call(build_decision(Some("C5")));
        let import_rows = |cooperative: &Cooperative, rows| {
            let file = crate::cooperative::build_file(&format!("charger_id,payee,takes_earnings\n{rows}"));
            cooperative.call(cowbridge_office_service::imports::ImportChargers(file));
        };
        import_rows(&cooperative, files[0]);
        cooperative.charge_car(0, 5, 20_000);
        (0..3).for_each(|_| _ = cooperative.spread_updates());
        files[1..].iter().for_each(|rows| import_rows(&cooperative, rows));
        assert_eq!(close_period(&cooperative), expected_minor, "files={files:?}");
    }
}
