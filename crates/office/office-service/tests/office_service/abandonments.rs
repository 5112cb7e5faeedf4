//! The treasurer's decision to abandon logs, and what it does to the books.

use cowbridge_office_service::abandonment::AbandonLogs;
use cowbridge_office_service::disputes::{ListDisputes, OpenDispute};
use cowbridge_office_service::money::{ClosePeriod, MakeGood};
use cowbridge_office_service::reports::{ListPayouts, ListStrandedCredit};
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Chargebacks, Losses, PrepaidCredit};
use cowbridge_treasury::{Correction, DAY_S, LateSaleState, SessionKey};

use crate::cooperative::Cooperative;
use crate::retirements::{list_alarm_kinds, schedule_retirement};

const SURVIVORS: std::ops::Range<usize> = 4..6;

fn build_decision(charger: Option<&str>) -> AbandonLogs {
    AbandonLogs { charger: charger.map(Into::into), is_only_office: false }
}

fn list_payouts_minor(cooperative: &Cooperative) -> Vec<(String, Option<String>, i64)> {
    let payouts = cooperative.call(ListPayouts { period: None }).1.into_iter().filter(|it| it.payable_minor != 0);
    payouts.map(|payout| (payout.charger, payout.payee, payout.payable_minor)).collect()
}

/// Member 0 has 100 kWh at C5 and member 1 at C0. Each has taken 20 kWh when C0 to C3 are destroyed.
fn create_blocked_cooperative() -> Cooperative {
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
