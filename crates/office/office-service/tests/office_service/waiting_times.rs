//! Grace periods, waiting times and stale ledgers.

use std::sync::atomic::Ordering;

use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::retirement::ScheduleRetirement;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Caveat, DAY_S};

use crate::cooperative::{CHARGER_COUNT, Cooperative};
use crate::retirements::{run_days, schedule_retirement};

fn build_retirement() -> ScheduleRetirement {
    ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Destroyed, grace_days: 30 }
}

#[test]
fn wrong_office_clock_shortens_no_waiting_time() {
    let mut cooperative = Cooperative::new(2);
    (0..2).for_each(|member| cooperative.buy_credit(member, ChargerId(0), &format!("P{member}"), "20.00"));
    cooperative.advance_time(100 * DAY_S);
    cooperative.charge_car(0, 0, 1_000);
    cooperative.spread_updates();
    cooperative.office_clock_error_s.store(-90 * DAY_S, Ordering::Relaxed);
    cooperative.call(build_retirement());
    cooperative.call(Block { member: "M1".into() });
    let build_closure = || CloseAccount { member: "M1".into(), waiting_days: 30 };
    for error_s in [3_650 * DAY_S, 0] {
        cooperative.office_clock_error_s.store(error_s, Ordering::Relaxed);
        assert!(cooperative.spread_updates().retired_chargers.is_empty());
        cooperative.assert_refusal(build_closure(), "0 of waiting_days=30");
    }
    cooperative.advance_time(30 * DAY_S);
    cooperative.charge_car(0, 0, 1_000);
    assert_eq!(cooperative.spread_updates().retired_chargers, ["C5"]);
    cooperative.call(build_closure());
}

#[test]
fn no_credit_goes_to_a_charger_that_is_being_retired() {
    let mut cooperative = Cooperative::new(1);
    cooperative.call(build_retirement());
    assert!(cooperative.try_collect(0, ChargerId(5)).unwrap_err().message.contains("no charger in good standing"));
    assert_eq!(cooperative.get_statement(0, None).member.driver, None);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.try_top_up(0, &[(ChargerId(0), 7_000), (ChargerId(5), 13_000)], "A").unwrap();
    cooperative.try_top_up(0, &[(ChargerId(5), 10_000)], "B").unwrap();
    cooperative.charge_car(0, 0, 30_000);
}

#[test]
fn stale_ledger_is_not_confirmed_and_closes_only_on_request() {
    let cooperative = Cooperative::new(1);
    cooperative.advance_time(40 * DAY_S);
    let books = cooperative.reconcile_books();
    assert_eq!((books.is_balanced, books.caveats), (false, vec![Caveat::StaleLedger { age_days: 40 }]));
    cooperative.assert_refusal(ClosePeriod::default(), "40 days old");
    cooperative.call(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
}

#[test]
fn waiting_times_end_without_sales() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    run_days(&mut cooperative, 1, 1, 0..CHARGER_COUNT);
    cooperative.call(build_retirement());
    cooperative.call(Block { member: "M0".into() });
    let run_day = |_| {
        cooperative.advance_time(DAY_S);
        cooperative.spread_updates().retired_chargers
    };
    assert_eq!(Vec::from_iter((0..32).flat_map(run_day)), ["C5"]);
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 30 });
    cooperative.call(ClosePeriod::default());
}

#[test]
fn waiting_times_end_in_a_pilot_valley() {
    let format_row = |index: usize| format!("D{index},W{},47.{index},9.9\n", index % 2);
    let mut cooperative =
        Cooperative::with_extra_roster_rows(1, CHARGER_COUNT, &String::from_iter((10..24).map(format_row)));
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    run_days(&mut cooperative, 3, 1, 0..CHARGER_COUNT);
    cooperative.call(build_retirement());
    assert_eq!(run_days(&mut cooperative, 28, 7, 0..CHARGER_COUNT), [""; 0]);
    assert_eq!(run_days(&mut cooperative, 7, 7, 0..CHARGER_COUNT), ["C5"]);
    assert_eq!(cooperative.reconcile_books().caveats, []);
}

#[test]
fn dead_former_validators_hold_up_no_waiting_time() {
    let mut cooperative = Cooperative::with_installed_chargers(1, 4);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    run_days(&mut cooperative, 4, 1, 0..4);
    run_days(&mut cooperative, 20, 4, 0..3);
    run_days(&mut cooperative, 20, 4, 0..2);
    assert_eq!(cooperative.reconcile_books().caveats, []);
    schedule_retirement(&cooperative, "C3", 30);
    assert_eq!(run_days(&mut cooperative, 32, 8, 0..2), ["C3"]);
}

#[test]
fn corrected_charger_clocks_postpone_no_waiting_time() {
    let mut cooperative = Cooperative::new(2);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.buy_credit(1, ChargerId(5), "B", "20.00");
    run_days(&mut cooperative, 1, 1, 0..CHARGER_COUNT);
    cooperative.charge_car(0, 0, 1_000);
    cooperative.advance_time(3_650 * DAY_S);
    cooperative.office_clock_error_s.store(-3_650 * DAY_S, Ordering::Relaxed);
    cooperative.spread_updates();
    schedule_retirement(&cooperative, "C4", 30);
    cooperative.advance_time(-3_650 * DAY_S);
    cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
    run_days(&mut cooperative, 3, 3, 0..CHARGER_COUNT);
    let machine = format!("C{CHARGER_COUNT}");
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", &machine).request);
    let replacement =
        cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    cooperative.install_issued_key(&replacement.issued.unwrap(), &machine);
    cooperative.install_charger(CHARGER_COUNT);
    assert_eq!(run_days(&mut cooperative, 28, 7, 0..CHARGER_COUNT + 1), [""; 0]);
    assert_eq!(run_days(&mut cooperative, 7, 7, 0..CHARGER_COUNT + 1), ["C4", "C5"]);
    run_days(&mut cooperative, 3, 1, 0..CHARGER_COUNT + 1);
    // The member has credit only at the retired charger.
    assert_eq!(cooperative.plug_in(1, CHARGER_COUNT, 5_000).map(|terms| terms.paid_wh), Some(5_000));
    cooperative.advance_time(30 * DAY_S);
    assert_eq!(cooperative.reconcile_books().caveats, [Caveat::StaleLedger { age_days: 30 }]);
}

#[test]
fn office_clock_that_is_behind_during_contacts_shortens_no_waiting_time() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.advance_time(100 * DAY_S);
    cooperative.office_clock_error_s.store(-90 * DAY_S, Ordering::Relaxed);
    run_days(&mut cooperative, 9, 3, 0..CHARGER_COUNT);
    cooperative.call(build_retirement());
    cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
    assert_eq!(run_days(&mut cooperative, 28, 7, 0..CHARGER_COUNT), [""; 0]);
    assert_eq!(run_days(&mut cooperative, 7, 7, 0..CHARGER_COUNT), ["C5"]);
}

#[test]
fn orderly_retirement_waits_for_the_close_of_the_last_session() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    let sequence = cooperative.start_session(0, 5, 100_000);
    cooperative.spread_updates();
    // The close waits in the guard for the next visitor.
    cooperative.close_session(5, sequence, 800);
    let cause = RetirementCause::LastEntry(sequence);
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause, grace_days: 0 });
    assert_eq!(cooperative.call(RunDuties).retired_chargers, [""; 0]);
    let alarms = cooperative.call(GetHealth).alarms;
    assert!(alarms.iter().any(|row| row.message.contains("has no close")), "{alarms:?}");
    assert_eq!(cooperative.spread_updates().retired_chargers, ["C5"]);
    assert_eq!(cooperative.get_statement(0, None).sessions[0].spent_wh, 800);
}
