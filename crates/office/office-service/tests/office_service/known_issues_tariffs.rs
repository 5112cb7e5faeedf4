//! Open bugs of tariffs. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_treasury::DAY_S;

use crate::host_changes::{read_next_entry, set_host_at};
use crate::host_rates::{OTHER_HOST, create_mistaken_cooperative};
use crate::tariffs::{
    HOUR_S, build_host_rate, buy_with_clock_error, charge_car, create_priced_cooperative, list_payouts, start_session,
};

/// Both logs have a payment of 15 kWh of credit by day. The second is that of a charger that has quoted the day price,
/// delivered 10 kWh, and then written the night's time and rate.
#[test]
#[should_panic(expected = "the host gets at most the day's payout")]
fn day_sale_that_is_dated_at_night_earns_no_more() {
    let [control, payable_minor] = [(0, 10_000), (-3 * HOUR_S, 20_000)].map(|(clock_error_s, requested_wh)| {
        let mut cooperative = create_priced_cooperative();
        cooperative.call(build_host_rate("Dairy", Some(25)));
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S - 2 * HOUR_S);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_error(&mut cooperative, 0, requested_wh, clock_error_s), Some(15_000), "control");
        cooperative.spread_updates();
        list_payouts(&cooperative, None)[0].2
    });
    assert_eq!(control, 250, "control");
    assert!(payable_minor <= 250, "the host gets at most the day's payout, not {payable_minor}");
}

/// The records of hosts' rates select sales by their minute.
#[test]
#[should_panic(expected = "the former host gets their own rate")]
fn handover_between_two_sales_of_one_minute_gives_each_its_hosts_rate() {
    let [control, payable_minor] = [60, 0].map(|interval_s| {
        let mut cooperative = create_mistaken_cooperative();
        let start_time = cooperative.advance_time(0);
        let first_sequence = start_session(&mut cooperative, 10_000, 15_000);
        let first_entry = read_next_entry(&cooperative);
        // Each contact advances the clock by a minute.
        cooperative.advance_time(start_time + interval_s - cooperative.advance_time(0));
        charge_car(&mut cooperative, 2_000, 3_000);
        cooperative.close_session(5, first_sequence, 10_000);
        cooperative.advance_time(600);
        set_host_at(&cooperative, "Member host 1", first_entry);
        cooperative.spread_updates();
        list_payouts(&cooperative, None).into_iter().find(|(payee, ..)| payee == OTHER_HOST).unwrap().2
    });
    assert_eq!(control, 100, "control");
    assert_eq!(payable_minor, 100, "the former host gets their own rate");
}
