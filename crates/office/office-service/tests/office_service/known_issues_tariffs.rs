//! Open bugs of tariffs. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_treasury::DAY_S;

use crate::tariffs::{HOUR_S, build_host_rate, buy_with_clock_error, create_priced_cooperative, list_payouts};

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
