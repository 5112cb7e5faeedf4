//! What a retirement waits for, and where the credit goes.

use std::ops::Range;

use cowbridge_office::{Alarm, AlarmKind};
use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Account, DAY_S};

use crate::cooperative::{CHARGER_COUNT, Cooperative};

pub fn schedule_retirement(cooperative: &Cooperative, charger: &str, grace_days: u32) {
    cooperative.call(ScheduleRetirement { charger: charger.into(), cause: RetirementCause::Destroyed, grace_days });
}

/// Every `step_days`, member 0 buys at charger 0, and the courier visits `chargers`. Returns the retired chargers.
pub fn run_days(cooperative: &mut Cooperative, day_count: i64, step_days: i64, chargers: Range<usize>) -> Vec<String> {
    let run_step = |_| {
        cooperative.advance_time(step_days * DAY_S);
        cooperative.charge_car(0, 0, 1_000);
        cooperative.spread_updates_among(chargers.clone()).retired_chargers
    };
    (0..day_count / step_days).flat_map(run_step).collect()
}

/// Leaves out the standing alarm of the fixture, which has no mirror on another disk.
pub fn list_alarms(cooperative: &Cooperative) -> Vec<Alarm> {
    cooperative.call(GetHealth).alarms.into_iter().filter(|alarm| alarm.kind != AlarmKind::NoMirror).collect()
}

pub fn list_alarm_kinds(cooperative: &Cooperative) -> Vec<String> {
    list_alarms(cooperative).iter().map(|alarm| alarm.kind.to_string()).collect()
}

/// Chargers 6 and 7 are in another valley, and validate nothing. Member 1 has 100 kWh at charger 7.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let [_, charger] = ["W", "W"].map(|valley| cooperative.enroll_next_charger(valley));
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.spread_updates_among(0..8);
    cooperative.visit_office(1);
    cooperative.buy_credit(1, charger, "B", "40.00");
    cooperative.spread_updates_among(0..8);
    cooperative
}

#[test]
fn retirement_waits_for_a_valley_that_is_cut_off_for_any_time() {
    let mut cooperative = create_cooperative();
    cooperative.charge_car(1, 7, 20_000);
    [7, 6].into_iter().for_each(|charger| _ = cooperative.plug_in(1, charger, 0));
    schedule_retirement(&cooperative, "C7", 30);
    assert_eq!(run_days(&mut cooperative, 120, 10, 0..6), [""; 0]);
    assert_eq!(list_alarm_kinds(&cooperative), ["retirement_delayed"]);

    // The valley's first updates reach the office before any validator has the sale.
    cooperative.try_top_up(1, &[(cooperative.chargers[6].get_id(), 1_000)], "C").unwrap();
    cooperative.charge_car(1, 6, 1_000);
    cooperative.plug_in(1, 6, 0);
    cooperative.visit_office(1);
    assert_eq!(run_days(&mut cooperative, 10, 10, 0..1), [""; 0]);
    assert_eq!(run_days(&mut cooperative, 10, 5, 0..7), ["C7"]);
    assert_eq!(cooperative.get_statement(1, None).balance.spent_wh, 21_000);
    assert_eq!(list_alarm_kinds(&cooperative), [""; 0]);
}

#[test]
fn idle_valley_whose_validators_are_heard_delays_no_retirement() {
    let mut cooperative = Cooperative::new(1);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let charger = cooperative.enroll_next_charger("W");
    cooperative.visit_office(0);
    cooperative.buy_credit(0, charger, "A", "100.00");
    cooperative.spread_updates_among(0..7);
    schedule_retirement(&cooperative, "C5", 30);
    let run_step = |_| {
        cooperative.advance_time(8 * DAY_S);
        cooperative.charge_car(0, 6, 1_000);
        cooperative.spread_updates_among((0..5).chain([6])).retired_chargers
    };
    assert_eq!(Vec::from_iter((0..4).flat_map(run_step)), ["C5"]);
}

#[test]
fn restored_office_signs_no_retirement_before_it_has_the_pending_sales_again() {
    for (has_final_entries, has_ledger) in [(false, false), (true, false), (true, true)] {
        let mut cooperative = Cooperative::new(2);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
        cooperative.buy_credit(1, ChargerId(5), "B", "40.00");
        cooperative.spread_updates();
        cooperative.start_mirror();
        if has_final_entries {
            run_days(&mut cooperative, 1, 1, 0..CHARGER_COUNT);
        }
        schedule_retirement(&cooperative, "C5", 30);
        cooperative.charge_car(1, 5, 20_000);
        cooperative.plug_in(1, 5, 0);
        cooperative.visit_office(1);
        cooperative.advance_time(40 * DAY_S);
        // Too few validators for finality, and enough for the time.
        assert_eq!(cooperative.spread_updates_among(0..3).retired_chargers, [""; 0]);
        match has_ledger {
            true => _ = cooperative.restore_office("office", &["mirror"]),
            false => crate::mirrors::restore_without_ledger(&mut cooperative),
        }
        assert_eq!(cooperative.call(RunDuties).retired_chargers, [""; 0], "has_final_entries={has_final_entries}");
        assert_eq!(run_days(&mut cooperative, 1, 1, 0..CHARGER_COUNT), ["C5"]);
        assert_eq!(cooperative.get_statement(1, None).balance.spent_wh, 20_000);
    }
}

#[test]
fn restored_office_signs_nothing_irreversible_below_the_indexed_ledger() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.start_mirror();
    run_days(&mut cooperative, 1, 1, 0..CHARGER_COUNT);
    schedule_retirement(&cooperative, "C5", 0);
    crate::mirrors::restore_without_ledger(&mut cooperative);
    let report = cooperative.call(RunDuties);
    assert_eq!((report.retired_chargers.len(), &*report.failures[0].duty), (0, "reports"));
    assert_eq!(cooperative.spread_updates().retired_chargers, ["C5"]);
}

#[test]
fn replacement_goes_to_an_installed_charger() {
    let mut cooperative = Cooperative::with_installed_chargers(2, 5);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.buy_credit(1, ChargerId(4), "B", "40.00");
    run_days(&mut cooperative, 3, 1, 0..5);
    schedule_retirement(&cooperative, "C4", 0);
    assert_eq!(run_days(&mut cooperative, 4, 1, 0..5), ["C4"]);
    cooperative.visit_office(1);
    cooperative.charge_car(1, 3, 100_000);
}

#[test]
fn member_owes_a_replacement_that_two_copies_of_the_office_have_granted() {
    for is_spent_during_hold in [false, true] {
        let mut cooperative = Cooperative::new(2);
        cooperative.buy_credit(1, ChargerId(5), "A", "40.00");
        cooperative.spread_updates();
        schedule_retirement(&cooperative, "C5", 0);
        assert_eq!(cooperative.spread_updates_among(0..5).retired_chargers, ["C5"]);
        cooperative.back_up_office();
        assert_eq!(cooperative.spread_updates_among(0..5).replacements.len(), 1);
        cooperative.visit_office(1);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates_among(0..5);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.spread_updates_among(0..5).replacements.len(), 1);

        cooperative.visit_office(1);
        (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        cooperative.visit_office(1);
        if !is_spent_during_hold {
            cooperative.call(Resume::default());
            assert_eq!(cooperative.get_balances_minor([Account::Chargebacks, Account::PrepaidCredit]), [4_000, -8_000]);
        }
        (0..2).for_each(|_| cooperative.charge_car(1, 4, 100_000));
        cooperative.spread_updates_among(0..5);
        if is_spent_during_hold {
            cooperative.call(Resume::default());
        }
        let accounts = [Account::Chargebacks, Account::PrepaidCredit, Account::Overdrafts, Account::Losses];
        assert_eq!(cooperative.get_balances_minor(accounts), [4_000, 0, 0, 0]);
        let totals = cooperative.reconcile_books().closing;
        assert_eq!((totals.granted_wh, totals.spent_wh, totals.escrow_wh), (200_000, 200_000, 0));
        cooperative.call(ClosePeriod::default());
    }
}

#[test]
fn member_owes_a_settlement_that_two_copies_of_the_office_have_granted() {
    let mut cooperative = Cooperative::new(1);
    let build_allowances = |reserve_percent| SignAllowances {
        cap_wh: 50_000,
        driver_limit_wh: None,
        reserve_percent: Some(reserve_percent),
        chargers: Vec::new(),
    };
    cooperative.call(build_allowances(50));
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.call(build_allowances(0));
    cooperative.back_up_office();
    assert_eq!(cooperative.call(RunDuties).settlement.returned_wh, 50_000);
    cooperative.visit_office(0);
    cooperative.restore_on_new_machine();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(RunDuties).settlement.returned_wh, 50_000);
    cooperative.visit_office(0);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Account::Chargebacks, Account::PrepaidCredit]), [2_000, -6_000]);
}

#[test]
fn sale_after_the_last_entry_raises_an_alarm_until_a_new_notice() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.buy_credit(0, ChargerId(5), "B", "10.00");
    let schedule_last_entry = |cooperative: &Cooperative| {
        let length = cooperative.chargers[5].get_node().get_replica().get_held_length(ChargerId(5));
        let cause = RetirementCause::LastEntry(length - 1);
        cooperative.call(ScheduleRetirement { charger: "C5".into(), cause, grace_days: 30 });
    };
    cooperative.charge_car(0, 5, 1_000);
    schedule_last_entry(&cooperative);
    cooperative.charge_car(0, 5, 1_000);
    assert_eq!(run_days(&mut cooperative, 40, 4, 0..CHARGER_COUNT), [""; 0]);
    assert_eq!(list_alarm_kinds(&cooperative), ["retirement_delayed"]);
    schedule_last_entry(&cooperative);
    assert_eq!(run_days(&mut cooperative, 40, 4, 0..CHARGER_COUNT), ["C5"]);
    assert_eq!(list_alarm_kinds(&cooperative), [""; 0]);
}

#[test]
fn wallet_learns_of_a_retirement_and_of_its_cancellation_from_a_charger() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.phones[0].set_usual_chargers(&[ChargerId(1)]).unwrap();
    for is_retiring in [true, false] {
        match is_retiring {
            true => schedule_retirement(&cooperative, "C1", 30),
            false => _ = cooperative.call(CancelRetirement { charger: "C1".into() }),
        }
        cooperative.call(RunDuties);
        cooperative.spread_updates();
        cooperative.plug_in(0, 0, 0);
        let parts_wh = cooperative.phones[0].request_top_up(50_000, cooperative.advance_time(0)).parts_wh;
        assert_eq!(parts_wh.iter().all(|part| part.0 != ChargerId(1)), is_retiring, "{parts_wh:?}");
    }
}
