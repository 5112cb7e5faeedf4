//! Who can move a charger's estimate of the time, and a valley's recovery from a snapshot that is dated in the future.

use cowbridge_charger::BlockingContact;
use cowbridge_harness::{Cooperative, DRIVER_COUNT};
use cowbridge_node::SNAPSHOT_INTERVAL_ROUNDS;
use cowbridge_phone::{PhoneContact, PlugIn};
use cowbridge_protocol::{BLOCK_LENGTH, DAY_S, DriverId};

use crate::valley_snapshots::{
    NEWCOMER, ROUND_S, RUNNING, SELLER, catch_up, certify_snapshot, create_history, get_replica, get_valley,
    grant_credit, restart_all_machines, sell_sessions,
};

const YEAR_S: i64 = 365 * DAY_S;
/// Puts the seller's clock before the founding.
const UNSET_ERROR_S: i64 = -50 * YEAR_S;
/// The courier.
const STRANGER: DriverId = DriverId(DRIVER_COUNT);

/// Runs a contact with the seller, in which a driver buys energy. Each clock is ahead by its error.
fn run_contact_with_errors(cooperative: &mut Cooperative, driver: DriverId, phone_error_s: i64, charger_error_s: i64) {
    let plug_in = cooperative.plan_plug_in(if driver == STRANGER { 0 } else { 100 });
    let (time, plug_in) = (plug_in.time + charger_error_s, PlugIn { time: plug_in.time + phone_error_s, ..plug_in });
    let phone = cooperative.phones.get_mut(driver.to_index()).unwrap_or(&mut cooperative.courier);
    let charger = &mut cooperative.machines[SELLER].charger;
    let mut link = BlockingContact::connect(charger, plug_in.window_bytes, time).unwrap();
    let (mut contact, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    while !contact.is_done() {
        bytes = contact.receive(phone, &link.receive(charger, &bytes, time).unwrap()).unwrap();
    }
    link.disconnect(charger, time).unwrap();
    assert!(driver == STRANGER || contact.get_outcome().sale.clone().unwrap().is_ok());
    phone.mark_outcome_seen(contact.get_outcome()).unwrap();
    cooperative.machines[SELLER].close_sessions(time);
}

/// Returns by how many whole hours the seller's estimate is ahead, if its clock is ahead by `charger_error_s`.
fn measure_error_hours(cooperative: &Cooperative, charger_error_s: i64) -> i64 {
    let estimate = cooperative.machines[SELLER].get_node().estimate_true_time(cooperative.time + charger_error_s);
    (estimate - cooperative.time) / 3_600
}

/// Returns by how many whole hours the date of the seller's last entry is ahead.
fn measure_entry_error_hours(cooperative: &Cooperative) -> i64 {
    (cooperative.machines[SELLER].get_node().get_log_status(SELLER).unwrap().last_entry_time.unwrap()
        - cooperative.time)
        / 3_600
}

#[test]
fn one_phone_moves_neither_the_estimate_nor_the_date_of_an_entry() {
    for (liar, honest_count) in [(STRANGER, 0), (DriverId(2), 0), (DriverId(2), 1), (DriverId(2), 2)] {
        for (phone_error_s, charger_error_s) in
            [(YEAR_S, 0), (-18 * DAY_S, 0), (YEAR_S, UNSET_ERROR_S), (-18 * DAY_S, UNSET_ERROR_S)]
        {
            let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
            cooperative.run_relay_contact(SELLER);
            cooperative.machines[SELLER].restart(0);
            DriverId::range(0..honest_count)
                .for_each(|driver| run_contact_with_errors(&mut cooperative, driver, 0, charger_error_s));
            (0..10).for_each(|_| run_contact_with_errors(&mut cooperative, liar, phone_error_s, charger_error_s));
            run_contact_with_errors(&mut cooperative, DriverId(0), 0, charger_error_s);
            assert_eq!(
                (measure_error_hours(&cooperative, charger_error_s), measure_entry_error_hours(&cooperative)),
                (0, 0),
                "liar={liar}, honest_count={honest_count}, errors_s={phone_error_s}, {charger_error_s}"
            );
        }
    }
}

#[test]
fn two_members_correct_a_wrong_clock_until_it_is_stepped() {
    for charger_error_s in [UNSET_ERROR_S, -10 * DAY_S, YEAR_S] {
        let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
        DriverId::range(0..2).for_each(|driver| run_contact_with_errors(&mut cooperative, driver, 0, charger_error_s));
        cooperative.time += DAY_S;
        assert_eq!(measure_error_hours(&cooperative, charger_error_s), 0, "charger_error_s={charger_error_s}");
        if charger_error_s.abs() >= YEAR_S {
            cooperative.run_relay_contact(SELLER);
            assert_eq!(measure_error_hours(&cooperative, 0), 0, "charger_error_s={charger_error_s}");
        }
    }
}

#[test]
fn first_sale_under_an_unset_clock_is_not_dated_before_its_grant() {
    let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
    grant_credit(&mut cooperative, DriverId(0), SELLER, 1_000);
    run_contact_with_errors(&mut cooperative, DriverId(0), 0, UNSET_ERROR_S);
    assert_eq!(measure_entry_error_hours(&cooperative), 0);
}

#[test]
fn idle_charger_resumes_at_the_time_that_its_timer_has_saved() {
    for (has_timer, expected_hours) in [(false, -9 * 24), (true, 0)] {
        let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
        cooperative.run_relay_contact(SELLER);
        cooperative.time += 9 * DAY_S + 600;
        if has_timer {
            cooperative.machines[SELLER].charger.get_node_mut().save_clock(3_600, cooperative.time).unwrap();
        }
        cooperative.machines[SELLER].restart(0);
        run_contact_with_errors(&mut cooperative, DriverId(0), 0, UNSET_ERROR_S);
        assert_eq!(measure_entry_error_hours(&cooperative), expected_hours, "has_timer={has_timer}");
    }
}

#[test]
fn forward_step_that_a_visitor_contradicts_is_not_stored() {
    for (step_s, member_count) in [(DAY_S / 2, 0), (60 * DAY_S, 0), (60 * DAY_S, 3)] {
        let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
        cooperative.run_relay_contact(SELLER);
        DriverId::range(0..member_count).for_each(|driver| run_contact_with_errors(&mut cooperative, driver, 0, 0));
        let run_timer = |cooperative: &mut Cooperative| {
            cooperative.time += 600;
            let reading = cooperative.time + step_s;
            cooperative.machines[SELLER].charger.get_node_mut().save_clock(3_600, reading).unwrap();
        };
        run_timer(&mut cooperative);
        run_contact_with_errors(&mut cooperative, STRANGER, 0, step_s);
        run_timer(&mut cooperative);
        cooperative.machines[SELLER].restart(0);
        run_contact_with_errors(&mut cooperative, DriverId(0), 0, UNSET_ERROR_S);
        assert_eq!(measure_entry_error_hours(&cooperative), 0, "step_s={step_s}, member_count={member_count}");
    }
}

#[test]
#[should_panic(expected = "a stored step is reverted")]
fn forward_step_is_reverted_after_a_restart() {
    let (mut cooperative, step_s) = (Cooperative { time: 20 * DAY_S, ..Cooperative::default() }, 60 * DAY_S);
    cooperative.run_relay_contact(SELLER);
    cooperative.machines[SELLER].charger.get_node_mut().save_clock(3_600, cooperative.time + step_s).unwrap();
    cooperative.machines[SELLER].restart(0);
    run_contact_with_errors(&mut cooperative, STRANGER, 0, step_s);
    cooperative.machines[SELLER].restart(0);
    run_contact_with_errors(&mut cooperative, DriverId(0), 0, UNSET_ERROR_S);
    assert_eq!(measure_entry_error_hours(&cooperative), 0, "a stored step is reverted");
}

#[test]
fn slow_visitor_does_not_revert_the_time_that_the_timer_has_observed() {
    let mut cooperative = Cooperative { time: 20 * DAY_S, ..Cooperative::default() };
    cooperative.run_relay_contact(SELLER);
    for _ in 0..2 * DAY_S / 600 {
        cooperative.time += 600;
        cooperative.machines[SELLER].charger.get_node_mut().save_clock(3_600, cooperative.time).unwrap();
    }
    run_contact_with_errors(&mut cooperative, STRANGER, -2 * DAY_S, 0);
    cooperative.machines[SELLER].charger.get_node_mut().save_clock(3_600, cooperative.time).unwrap();
    cooperative.machines[SELLER].restart(0);
    run_contact_with_errors(&mut cooperative, DriverId(0), 0, UNSET_ERROR_S);
    assert_eq!(measure_entry_error_hours(&cooperative), 0);
}

#[test]
fn valley_replaces_a_snapshot_that_is_dated_in_the_future() {
    let mut cooperative = create_history();
    let (true_time, valley) = (cooperative.time, get_valley(SELLER));
    cooperative.time += 10 * YEAR_S;
    let misdated = certify_snapshot(&mut cooperative, SELLER);
    cooperative.time = true_time;
    cooperative.replace_courier();
    restart_all_machines(&mut cooperative);
    sell_sessions(&mut cooperative, SELLER, 1);
    for _ in 0..SNAPSHOT_INTERVAL_ROUNDS / 4 {
        sell_sessions(&mut cooperative, SELLER, 1);
        cooperative.gossip_among(&RUNNING);
        cooperative.time += ROUND_S;
    }
    let replacement = get_replica(&cooperative, SELLER).find_certified_snapshot(valley).unwrap().clone();
    assert!(replacement.scope.round < SNAPSHOT_INTERVAL_ROUNDS, "{replacement:?} does not replace {misdated:?}");
    assert!(RUNNING.iter().all(|&id| get_replica(&cooperative, id).find_base_snapshot(valley) == Some(&replacement)));
    catch_up(&mut cooperative, NEWCOMER);
    assert_eq!(get_replica(&cooperative, NEWCOMER).find_base_snapshot(valley), Some(&replacement));

    sell_sessions(&mut cooperative, SELLER, 8 * BLOCK_LENGTH);
    cooperative.gossip_among(&RUNNING);
    assert!(certify_snapshot(&mut cooperative, SELLER).scope.round < 3 * SNAPSHOT_INTERVAL_ROUNDS);
}
