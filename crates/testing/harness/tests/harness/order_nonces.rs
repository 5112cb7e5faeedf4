//! A wallet's transfer requests never reuse a nonce, also across a change of its key.

use cowbridge_harness::{Cooperative, OPENING_WH, derive_key};
use cowbridge_office::AccountKeys;
use cowbridge_protocol::{ChargerId, DriverId};

use crate::trips::{
    DAY_S, buy_energy_wh, create_commuter, deliver_late_requests, deliver_transfers, get_available_wh, plan_stop,
    sum_in_transit_wh, visit_charger,
};

/// Replaces the key of driver 0, whose wallet keeps its open orders.
fn rotate_key(cooperative: &mut Cooperative) {
    let key = derive_key("driver", 100);
    let update =
        AccountKeys::new(&mut cooperative.office).replace_key(DriverId(0), key.get_public_key(), cooperative.time);
    cooperative.phones[0].adopt_key(key, &update.unwrap()).unwrap();
}

#[test]
fn request_that_is_open_during_a_change_of_key_moves_the_credit_once() {
    // The source is charger 0 or 1.
    for (next_charger, requested_wh) in [(0, 0), (0, 1_000), (1, 0), (1, 1_000), (3, 0)] {
        for is_executed in [false, true] {
            let mut cooperative = create_commuter();
            plan_stop(&mut cooperative, ChargerId(2), 20_000, 13);
            visit_charger(&mut cooperative, ChargerId(3));
            if is_executed {
                deliver_transfers(&mut cooperative);
            }
            rotate_key(&mut cooperative);
            cooperative.send_courier_to_office();
            cooperative.converge();
            cooperative.plug_in(DriverId(0), ChargerId(next_charger), requested_wh, usize::MAX);
            deliver_late_requests(&mut cooperative);
            visit_charger(&mut cooperative, ChargerId(2));
            let context =
                format!("next_charger={next_charger}, requested_wh={requested_wh}, is_executed={is_executed}");
            let balance = cooperative.phones[0].get_balance(cooperative.time);
            assert_eq!(balance.get_total_wh(), 100_000 - i64::from(requested_wh), "{context}");
            assert_eq!(sum_in_transit_wh(&cooperative, ChargerId(2)), 0, "{context}");
            assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), 20_000, "{context}");
        }
    }
}

#[test]
fn request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_order() {
    // The first order is a request, or is handed to its source.
    for first_charger in [3, 0].map(ChargerId) {
        let mut cooperative = create_commuter();
        buy_energy_wh(&mut cooperative, ChargerId(1), OPENING_WH);
        plan_stop(&mut cooperative, ChargerId(2), 15_000, 13);
        visit_charger(&mut cooperative, first_charger);
        deliver_transfers(&mut cooperative);
        [3, 2].into_iter().for_each(|charger| visit_charger(&mut cooperative, ChargerId(charger)));
        rotate_key(&mut cooperative);
        cooperative.send_courier_to_office();
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(0), 1_000), 1_000);
        cooperative.converge();
        [3, 2].into_iter().for_each(|charger| visit_charger(&mut cooperative, ChargerId(charger)));
        plan_stop(&mut cooperative, ChargerId(2), 15_000, 14);
        visit_charger(&mut cooperative, ChargerId(3));
        deliver_transfers(&mut cooperative);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), 30_000, "first_charger={first_charger}");
    }
}

/// Returns the credit at charger 2 after two stops of 15 kWh from charger 0. The key changes after the execution of the
/// first request, before the wallet or the office has learned of that. The driver then buys at `next_charger`, or
/// visits it.
fn fund_stops_around_a_change_of_key(changes_key: bool, next_charger: ChargerId) -> u32 {
    let mut cooperative = create_commuter();
    buy_energy_wh(&mut cooperative, ChargerId(1), OPENING_WH);
    plan_stop(&mut cooperative, ChargerId(2), 15_000, 20);
    visit_charger(&mut cooperative, ChargerId(3));
    [3, 0].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
    if changes_key {
        rotate_key(&mut cooperative);
    }
    buy_energy_wh(&mut cooperative, next_charger, 1_000);
    cooperative.send_courier_to_office();
    deliver_late_requests(&mut cooperative);
    cooperative.time += 7 * DAY_S;
    [3, 2].into_iter().for_each(|charger| visit_charger(&mut cooperative, ChargerId(charger)));
    let day = (cooperative.time / DAY_S + 13).max(21);
    plan_stop(&mut cooperative, ChargerId(2), 15_000, day);
    visit_charger(&mut cooperative, ChargerId(3));
    deliver_late_requests(&mut cooperative);
    buy_energy_wh(&mut cooperative, ChargerId(2), 99_000)
}

#[test]
fn request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_unreported_order() {
    for (changes_key, next_charger) in [(false, 0), (true, 0), (true, 3)] {
        let moved_wh = fund_stops_around_a_change_of_key(changes_key, ChargerId(next_charger));
        assert_eq!(moved_wh, 30_000, "changes_key={changes_key}, next_charger={next_charger}");
    }
}

#[test]
fn request_after_a_change_of_key_does_not_reuse_the_nonce_of_an_executed_overdue_order() {
    let [control_wh, moved_wh] = [false, true].map(|changes_key| {
        let mut cooperative = create_commuter();
        buy_energy_wh(&mut cooperative, ChargerId(1), OPENING_WH);
        plan_stop(&mut cooperative, ChargerId(2), 15_000, 20);
        visit_charger(&mut cooperative, ChargerId(3));
        [3, 0].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
        assert!(cooperative.phones[0].cancel_stop(ChargerId(2), Some(20 * DAY_S)).unwrap());
        // Charger 3 does not know that charger 0 has executed the request, so the wallet abandons it as overdue.
        cooperative.time += 9 * DAY_S;
        visit_charger(&mut cooperative, ChargerId(3));
        if changes_key {
            rotate_key(&mut cooperative);
        }
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(0), 1_000), 1_000);
        cooperative.send_courier_to_office();
        deliver_late_requests(&mut cooperative);
        [3, 2].into_iter().for_each(|charger| visit_charger(&mut cooperative, ChargerId(charger)));
        assert_eq!(get_available_wh(&cooperative, ChargerId(2)), 15_000, "changes_key={changes_key}");
        plan_stop(&mut cooperative, ChargerId(2), 30_000, 25);
        visit_charger(&mut cooperative, ChargerId(3));
        deliver_late_requests(&mut cooperative);
        buy_energy_wh(&mut cooperative, ChargerId(2), 99_000)
    });
    assert_eq!(control_wh, 30_000, "control");
    assert_eq!(moved_wh, 30_000, "the second request is executed");
}

#[test]
fn later_request_does_not_reuse_the_nonce_of_a_withdrawn_or_executed_one() {
    for (is_executed, destination) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 30_000, 13);
        for day in 0..11 {
            // Charger 0 funds the stop once the request to charger 1 is overdue.
            visit_charger(&mut cooperative, ChargerId([3, 0][day % 2]));
            if is_executed && day == 0 {
                [3, 1].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
            }
            cooperative.time += DAY_S;
        }
        deliver_late_requests(&mut cooperative);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), if is_executed { 60_000 } else { 30_000 });
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(0), 99_000), 20_000);
        cooperative.converge();
        [0, 3].into_iter().for_each(|charger| visit_charger(&mut cooperative, ChargerId(charger)));
        // Only charger 1 has credit left, and it sells nothing from now on.
        plan_stop(&mut cooperative, ChargerId(destination), 15_000, 20);
        visit_charger(&mut cooperative, ChargerId(0));
        deliver_transfers(&mut cooperative);
        let paid_wh = buy_energy_wh(&mut cooperative, ChargerId(destination), 15_000);
        assert_eq!(paid_wh, 15_000, "is_executed={is_executed}, destination={destination}");
    }
}
