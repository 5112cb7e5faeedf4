//! Credit never goes to, or stays at, the successor of a cancelled replacement.

use cowbridge_office_service::charger_keys::IssuedCharger;
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::inspection::InspectMember;
use cowbridge_office_service::lookup::GetCharger;
use cowbridge_office_service::retirement::CancelRetirement;
use cowbridge_protocol::ChargerId;

use crate::cooperative::{CHARGER_COUNT, Cooperative};
use crate::retirements::{run_days, schedule_retirement};

const SUCCESSOR: ChargerId = ChargerId(CHARGER_COUNT as u32);
const MACHINE: &str = "C6";

/// C5 is replaced by C5-2, which is not installed. Member 0 has credit at C0, and member 1 has none.
fn replace_charger() -> (Cooperative, IssuedCharger) {
    let mut cooperative = Cooperative::new(2);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", MACHINE).request);
    let replacement =
        cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    cooperative.spread_updates();
    cooperative.visit_office(1);
    (cooperative, replacement.issued.unwrap())
}

fn cancel_replacement(cooperative: &Cooperative) {
    let cancellation = cooperative.call(CancelRetirement { charger: "C5".into() });
    assert_eq!(cancellation.abandoned_successor.as_deref(), Some("C5-2"));
    assert_eq!(cooperative.call(RunDuties).failures, []);
}

/// Returns the credit of member 1 by charger.
fn list_holdings_wh(cooperative: &Cooperative) -> Vec<(String, i64)> {
    cooperative.call(InspectMember { member: "#1".into() }).holdings_wh
}

fn is_successor_retiring(cooperative: &Cooperative) -> bool {
    cooperative.call(GetCharger { name: "C5-2".into() }).row.retirement_time.is_some()
}

#[test]
fn top_up_for_an_abandoned_successor_goes_to_its_predecessor() {
    let (mut cooperative, _) = replace_charger();
    cancel_replacement(&cooperative);
    cooperative.buy_credit(1, SUCCESSOR, "B", "4.00");
    cooperative.spread_updates();
    assert_eq!(list_holdings_wh(&cooperative), [("C5".into(), 10_000)]);
    assert!(!is_successor_retiring(&cooperative), "it holds no credit");
}

#[test]
fn replacement_grant_skips_an_abandoned_successor() {
    let (mut cooperative, _) = replace_charger();
    cancel_replacement(&cooperative);
    cooperative.buy_credit(1, ChargerId(4), "B", "4.00");
    cooperative.spread_updates();
    schedule_retirement(&cooperative, "C4", 0);
    assert_eq!(run_days(&mut cooperative, 3, 1, 0..CHARGER_COUNT), ["C4"]);
    assert_eq!(list_holdings_wh(&cooperative), [("C5".into(), 10_000)]);
}

#[test]
fn credit_at_an_abandoned_successor_returns_to_its_predecessor() {
    let (mut cooperative, _) = replace_charger();
    cooperative.buy_credit(1, ChargerId(5), "B", "4.00");
    cancel_replacement(&cooperative);
    assert_eq!(list_holdings_wh(&cooperative), [("C5-2".into(), 10_000)]);
    cooperative.assert_refusal(CancelRetirement { charger: "C5-2".into() }, "retired unless it runs");
    cooperative.restart_office();
    assert_eq!(run_days(&mut cooperative, 25, 5, 0..CHARGER_COUNT), [""; 0]);
    assert_eq!(run_days(&mut cooperative, 40, 5, 0..CHARGER_COUNT), ["C5-2"]);
    assert_eq!(list_holdings_wh(&cooperative), [("C5".into(), 10_000)]);
    cooperative.charge_car(1, 5, 10_000);
}

#[test]
fn abandoned_successor_that_sells_is_not_retired_and_gets_credit_again() {
    let (mut cooperative, issued) = replace_charger();
    cooperative.buy_credit(1, ChargerId(5), "B", "4.00");
    cancel_replacement(&cooperative);
    assert!(is_successor_retiring(&cooperative));
    cooperative.install_issued_key(&issued, MACHINE);
    cooperative.install_charger(CHARGER_COUNT);
    cooperative.spread_updates_among(0..=CHARGER_COUNT);
    cooperative.charge_car(1, CHARGER_COUNT, 1_000);
    assert_eq!(run_days(&mut cooperative, 60, 10, 0..CHARGER_COUNT + 1), [""; 0]);
    assert!(!is_successor_retiring(&cooperative));
    cooperative.buy_credit(1, SUCCESSOR, "C", "4.00");
    cooperative.spread_updates();
    assert_eq!(list_holdings_wh(&cooperative), [("C5-2".into(), 19_000)]);
}
