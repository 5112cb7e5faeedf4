//! The first plan of a charger that is installed after validators have been lost.

use std::fs;

use cowbridge_fba::PlanId;
use cowbridge_office_service::RetirementCause::{self, Destroyed, LastEntry, Stolen};
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_office_service::validators::{ListValidators, PublishPlan, SetAutomaticPlans};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::Cooperative;
use crate::mirrors::restore_without_ledger;

/// Each day sells at the first of `running`, and spreads the updates among them.
fn run_days(cooperative: &mut Cooperative, day_count: usize, running: &[usize]) {
    for _ in 0..day_count {
        cooperative.advance_time(DAY_S);
        cooperative.charge_car(0, running[0], 100);
        for _ in 0..3 {
            assert_eq!(cooperative.spread_updates_among(running.iter().copied()).failures, []);
        }
    }
}

/// The first `installed_count` chargers of the roster validate.
fn create_pilot(installed_count: usize) -> Cooperative {
    let mut cooperative = Cooperative::with_installed_chargers(1, installed_count);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    run_days(&mut cooperative, 1, &Vec::from_iter(0..installed_count));
    let row = cooperative.call(ListValidators).remove(0);
    assert_eq!((row.validator_count, row.unswitched.len()), (installed_count, 0), "{row:?}");
    cooperative
}

fn schedule_retirement(cooperative: &Cooperative, name: &str, cause: RetirementCause) {
    cooperative.call(ScheduleRetirement { charger: name.into(), cause, grace_days: 30 });
}

/// Installs the successor, and returns its index in `cooperative.chargers`.
pub fn replace_charger(cooperative: &mut Cooperative, name: &str) -> usize {
    let index = cooperative.chargers.len();
    let machine = format!("C{index}");
    let (charger, request) = (name.into(), cooperative.build_enrollment(name, &machine).request);
    let replacement =
        cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    cooperative.install_issued_key(&replacement.issued.unwrap(), &machine);
    cooperative.install_charger(index);
    index
}

fn get_first_plan(cooperative: &Cooperative, index: usize) -> PlanId {
    let charger = &cooperative.chargers[index];
    charger.get_node().get_replica().get_directory().get_first_plan(charger.get_id())
}

/// Sells for three days at the first of `running`, and returns whether that log is then final.
fn finalize_sales(cooperative: &mut Cooperative, running: &[usize]) -> bool {
    let log = cooperative.chargers[running[0]].get_id();
    cooperative.buy_credit(0, log, &format!("B{}", cooperative.advance_time(0)), "10.00");
    run_days(cooperative, 3, running);
    let replica = cooperative.chargers[running[0]].get_node().get_replica();
    replica.get_final_length(log) == replica.get_held_length(log)
}

fn build_manual_plan(cooperative: &Cooperative, threshold: u32, validators: &[&str]) -> PublishPlan {
    let path = cooperative.get_path("plan.json");
    fs::write(&path, serde_json::json!({ "V": { "threshold": threshold, "validators": validators } }).to_string())
        .unwrap();
    PublishPlan { slices: Some(path), ..PublishPlan::default() }
}

#[test]
fn treasurer_plans_from_the_roster_for_a_waiting_log_after_a_month_without_sales() {
    let mut cooperative = create_pilot(4);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.advance_time(40 * DAY_S);
    cooperative.assert_refusal(PublishPlan::default(), "needs a week of past plug-ins");
    ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, Destroyed));
    let successor = replace_charger(&mut cooperative, "C3");
    assert_eq!(get_first_plan(&cooperative, successor), PlanId::PENDING);
    assert_eq!(cooperative.call(PublishPlan::default()).changed_valleys, ["V"]);
    assert!(finalize_sales(&mut cooperative, &[successor, 0, 1]));
}

#[test]
fn successor_of_the_only_validator_does_not_start_under_its_predecessor() {
    let mut cooperative = create_pilot(1);
    let successor = replace_charger(&mut cooperative, "C0");
    assert!(finalize_sales(&mut cooperative, &[successor]));
}

#[test]
fn successor_does_not_start_under_reported_validators_that_are_not_silent_yet() {
    for (cause, idle_day_count) in [(Destroyed, 0), (Destroyed, 21), (Stolen, 0), (LastEntry(100), 0)] {
        let mut cooperative = create_pilot(4);
        cooperative.advance_time(idle_day_count * DAY_S);
        schedule_retirement(&cooperative, "C3", cause);
        let successor = replace_charger(&mut cooperative, "C2");
        assert!(finalize_sales(&mut cooperative, &[successor, 0, 1]), "{cause:?} idle_day_count={idle_day_count}");
    }
}

#[test]
fn roster_charger_does_not_start_under_reported_validators() {
    let mut cooperative = create_pilot(4);
    ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, Destroyed));
    cooperative.issue_next_charger();
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1]));
}

#[test]
fn new_log_waits_while_a_stolen_and_a_silent_validator_block_the_set_together() {
    let mut cooperative = create_pilot(4);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    run_days(&mut cooperative, 9, &[0, 1, 2]);
    schedule_retirement(&cooperative, "C2", Stolen);
    cooperative.issue_next_charger();
    assert_eq!(get_first_plan(&cooperative, 4), PlanId::PENDING);
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1, 3]), "the return of C3 starts the log");
}

#[test]
fn successor_does_not_start_under_a_destroyed_set_that_was_written_by_hand() {
    let mut cooperative = Cooperative::with_installed_chargers(1, 0);
    let config = "[quorum_set]\nthreshold = 2\nvalidators = [\"C0\", \"C1\"]\n";
    fs::write(cooperative.get_path("office/office.toml"), config).unwrap();
    cooperative.restart_office();
    (0..3).for_each(|_| cooperative.issue_next_charger());
    assert!(finalize_sales(&mut cooperative, &[2, 0, 1]), "control");
    let successor = replace_charger(&mut cooperative, "C1");
    cooperative.call(build_manual_plan(&cooperative, 2, &["C0", "C2", "C1-2"]));
    assert!(finalize_sales(&mut cooperative, &[successor, 0, 2]));
}

#[test]
fn successor_starts_under_idle_validators_once_they_have_signed_again() {
    let mut cooperative = create_pilot(4);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    for _ in 0..21 {
        cooperative.advance_time(DAY_S);
        cooperative.spread_updates_among(0..1);
    }
    let successor = replace_charger(&mut cooperative, "C3");
    assert_eq!(get_first_plan(&cooperative, successor), PlanId::PENDING);
    cooperative.advance_time(3_600);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among([0, 1, 2, successor].into_iter()));
    assert_ne!(get_first_plan(&cooperative, successor), PlanId::PENDING);
    assert!(finalize_sales(&mut cooperative, &[successor, 0, 1, 2]));
}

#[test]
fn log_that_waits_for_retiring_validators_starts_after_a_plan_or_a_cancellation() {
    for (is_automatic, is_cancelled) in [(true, false), (false, false), (false, true)] {
        let mut cooperative = create_pilot(4);
        cooperative.call(SetAutomaticPlans { is_automatic });
        ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, LastEntry(100)));
        cooperative.issue_next_charger();
        cooperative.restart_office();
        if is_cancelled {
            cooperative.call(CancelRetirement { charger: "C2".into() });
        } else if !is_automatic {
            cooperative.call(build_manual_plan(&cooperative, 2, &["C0", "C1", "C4"]));
        }
        for running in [[4, 0, 1, 2, 3], [0, 1, 2, 3, 4]] {
            assert!(finalize_sales(&mut cooperative, &running), "is_automatic={is_automatic} running={running:?}");
        }
    }
}

/// C3 is reported only after C2 has been replaced.
#[test]
fn successor_does_not_start_under_a_validator_whose_loss_is_reported_later() {
    let [control, is_final] = [true, false].map(|is_reported_first| {
        let mut cooperative = create_pilot(4);
        if is_reported_first {
            schedule_retirement(&cooperative, "C3", Destroyed);
        }
        let successors = ["C2", "C3"].map(|name| replace_charger(&mut cooperative, name));
        finalize_sales(&mut cooperative, &[successors[0], successors[1], 0, 1])
    });
    assert!(control, "control");
    assert!(is_final, "the successor's log becomes final");
}

/// The mirror has no ledger, and the only other copy of the booked entries is destroyed.
#[test]
fn manual_plan_starts_a_new_log_although_booked_entries_never_return() {
    let mut cooperative = create_pilot(1);
    cooperative.start_mirror();
    restore_without_ledger(&mut cooperative);
    (0..2).for_each(|phone| _ = cooperative.clear_relay_cache(phone));
    let successor = replace_charger(&mut cooperative, "C0");
    let log = cooperative.chargers[successor].get_id();
    cooperative.try_top_up(0, &[(log, 1_000)], "desk").unwrap();
    cooperative.assert_refusal(build_manual_plan(&cooperative, 1, &["C0-2"]), "cannot judge a plan");
    cooperative.charge_car(0, successor, 100);
    cooperative.spread_updates_among([successor].into_iter());
    cooperative.call(build_manual_plan(&cooperative, 1, &["C0-2"]));
    cooperative.spread_updates_among([successor].into_iter());
    let replica = cooperative.chargers[successor].get_node().get_replica();
    assert_eq!(replica.get_final_length(log), replica.get_held_length(log));
}

/// The late validators are silent from their issue until their first votes reach the office.
#[test]
fn slow_rollout_under_a_set_that_was_written_by_hand_starts_every_log() {
    let mut cooperative = Cooperative::with_installed_chargers(1, 0);
    let config = "[quorum_set]\nthreshold = 3\nvalidators = [\"C0\", \"C1\", \"C2\", \"C3\"]\n";
    fs::write(cooperative.get_path("office/office.toml"), config).unwrap();
    cooperative.restart_office();
    cooperative.issue_next_charger();
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    run_days(&mut cooperative, 10, &[0]);
    (1..5).for_each(|_| cooperative.issue_next_charger());
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1, 2, 3]));
    assert!((0..5).all(|index| get_first_plan(&cooperative, index) == PlanId::Founding));
}

/// The retiring validators still run, so they would hand every log over to that charger.
#[test]
fn waiting_log_brings_no_immediate_plan_of_the_only_charger_that_is_heard() {
    // The office has asked for announcements in this pilot, and never asks again.
    let mut cooperative = create_pilot(3);
    cooperative.issue_next_charger();
    run_days(&mut cooperative, 2, &[0, 1, 2, 3]);
    cooperative.buy_credit(0, ChargerId(3), "B", "10.00");
    run_days(&mut cooperative, 2, &[3, 0, 1, 2]);
    assert_eq!(cooperative.call(ListValidators)[0].validator_count, 4);
    for _ in 0..21 {
        cooperative.advance_time(DAY_S);
        cooperative.spread_updates_among(0..1);
    }
    ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, LastEntry(100)));
    cooperative.issue_next_charger();
    assert_eq!(cooperative.spread_updates_among(0..1).published_plans, []);
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1, 2, 3]));
    assert!(cooperative.call(ListValidators)[0].validator_count > 1);
}

#[test]
fn reported_chargers_do_not_delay_the_plan_of_the_only_successor() {
    let mut cooperative = create_pilot(4);
    cooperative.advance_time(21 * DAY_S);
    ["C0", "C1", "C2"].iter().for_each(|name| schedule_retirement(&cooperative, name, Destroyed));
    let successor = replace_charger(&mut cooperative, "C3");
    assert!(finalize_sales(&mut cooperative, &[successor]));
}

/// Restores the office, and destroys the only validator, before or after a phone has confirmed its entries. Returns
/// whether the books get its successor's sales.
fn are_sales_booked_after_restore(has_mirrored_ledger: bool, are_entries_returned: bool) -> bool {
    let mut cooperative = create_pilot(1);
    cooperative.start_mirror();
    match has_mirrored_ledger {
        true => _ = cooperative.restore_office("office", &["mirror"]),
        false => restore_without_ledger(&mut cooperative),
    }
    (0..2).for_each(|phone| _ = cooperative.clear_relay_cache(phone));
    if are_entries_returned {
        cooperative.spread_updates_among(0..1);
    }
    let successor = replace_charger(&mut cooperative, "C0");
    let log = cooperative.chargers[successor].get_id();
    cooperative.try_top_up(0, &[(log, 10_000)], "desk").unwrap();
    for day in 0..40 {
        cooperative.advance_time(DAY_S);
        cooperative.charge_car(0, successor, 100);
        cooperative.spread_updates_among([successor].into_iter());
        if day == 0 {
            cooperative.call(build_manual_plan(&cooperative, 1, &["C0-2"]));
        }
    }
    cooperative.get_statement(0, None).sessions.iter().any(|session| session.charger == "C0-2")
}

#[test]
fn books_go_on_although_booked_entries_never_return() {
    assert!(are_sales_booked_after_restore(true, false));
}

/// The office cannot tell entries that are lost from ones that have not come back yet.
#[test]
#[should_panic(expected = "the books have the successor's sales")]
fn books_go_on_after_the_loss_of_every_copy_of_booked_entries() {
    assert!(are_sales_booked_after_restore(false, true), "control");
    assert!(are_sales_booked_after_restore(false, false), "the books have the successor's sales");
}

fn list_validator_counts(cooperative: &Cooperative) -> Vec<usize> {
    cooperative.call(ListValidators).iter().map(|row| row.validator_count).collect()
}

#[test]
fn entries_of_a_waiting_log_make_no_validator_silent() {
    let mut cooperative = create_pilot(4);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, LastEntry(100)));
    cooperative.issue_next_charger();
    cooperative.buy_credit(0, ChargerId(4), "B", "10.00");
    run_days(&mut cooperative, 12, &[4, 0, 1, 2, 3]);
    assert_eq!(get_first_plan(&cooperative, 4), PlanId::PENDING);
    assert_eq!(cooperative.call(ListValidators)[0].silent, [""; 0]);
    cooperative.call(PublishPlan::default());
    assert_eq!(list_validator_counts(&cooperative), [3]);
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1, 2, 3]));
}

#[test]
fn waiting_log_brings_no_plan_while_the_remaining_validators_are_cut_off() {
    let mut cooperative = create_pilot(4);
    cooperative.buy_credit(0, ChargerId(2), "B", "10.00");
    run_days(&mut cooperative, 6, &[2, 3]);
    ["C2", "C3"].iter().for_each(|name| schedule_retirement(&cooperative, name, LastEntry(100)));
    cooperative.issue_next_charger();
    run_days(&mut cooperative, 4, &[2, 3, 4]);
    assert_eq!(list_validator_counts(&cooperative), [4]);
    run_days(&mut cooperative, 5, &[0, 1, 2, 3, 4]);
    assert_eq!(list_validator_counts(&cooperative), [3]);
    assert!(finalize_sales(&mut cooperative, &[4, 0, 1]));
}

#[test]
fn only_validator_is_replaced_once_three_chargers_run() {
    let mut cooperative = create_pilot(1);
    (0..2).for_each(|_| cooperative.issue_next_charger());
    for index in [1, 2] {
        assert!(finalize_sales(&mut cooperative, &[index, 0, 3 - index]));
    }
    assert_eq!(list_validator_counts(&cooperative), [3]);
    assert!(finalize_sales(&mut cooperative, &[1, 2]));
}

#[test]
fn blocked_logs_do_not_delay_a_plan_with_more_tolerance() {
    let mut cooperative = create_pilot(4);
    schedule_retirement(&cooperative, "C3", Destroyed);
    let first = replace_charger(&mut cooperative, "C2");
    assert!(finalize_sales(&mut cooperative, &[first, 0, 1]));
    assert!(list_validator_counts(&cooperative)[0] < 4);
    let second = replace_charger(&mut cooperative, "C3");
    assert!(finalize_sales(&mut cooperative, &[second, first, 0, 1]));
    assert_eq!(list_validator_counts(&cooperative), [4]);
    assert!(finalize_sales(&mut cooperative, &[second, 0, 1]));
}

#[test]
fn waiting_log_replaces_unheard_retiring_validators_only_if_no_other_charger_remains() {
    for (names, expected_count) in [(&["C2", "C3"][..], 4), (&["C0", "C1", "C2", "C3"], 1)] {
        let mut cooperative = create_pilot(4);
        names.iter().for_each(|name| schedule_retirement(&cooperative, name, LastEntry(100)));
        cooperative.advance_time(5 * DAY_S);
        cooperative.issue_next_charger();
        cooperative.buy_credit(0, ChargerId(4), "B", "10.00");
        run_days(&mut cooperative, 8, &[4]);
        assert_eq!(list_validator_counts(&cooperative), [expected_count], "names={names:?}");
    }
}
