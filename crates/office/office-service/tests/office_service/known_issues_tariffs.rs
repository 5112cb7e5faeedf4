//! Open bugs of tariffs. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_office_service::tariffs::SetTariff;
use cowbridge_treasury::DAY_S;

use crate::host_changes::{correct_host, set_host};
use crate::tariffs::{
    HOUR_S, build_host_rate, build_tariff, buy_with_clock_error, charge_car, create_priced_cooperative, list_payouts,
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

#[test]
#[should_panic(expected = "the loss needs confirmation")]
fn price_below_a_hosts_rate_needs_confirmation() {
    let cooperative = create_priced_cooperative();
    cooperative.call(build_host_rate("Dairy", Some(28)));
    let set_price = |price| cooperative.try_call(SetTariff { windows: Vec::new(), ..build_tariff(price, 20) });
    assert!(set_price(28).is_ok(), "control");
    assert!(set_price(27).is_err(), "the loss needs confirmation");
}

#[test]
#[should_panic(expected = "the sale has the rate of its host")]
fn corrected_host_gets_their_own_rate_for_earlier_sales() {
    let [control, payable_minor] = ["Inn", "Member host 0"].map(|imported_payee| {
        let mut cooperative = create_priced_cooperative();
        cooperative.call(build_host_rate("Member host 0", Some(10)));
        set_host(&cooperative, imported_payee);
        charge_car(&mut cooperative, 10_000, 15_000);
        cooperative.spread_updates();
        (imported_payee != "Inn").then(|| correct_host(&cooperative, "Inn"));
        let (payee, _, payable_minor) = list_payouts(&cooperative, None).remove(0);
        assert_eq!(payee, "Inn", "control");
        payable_minor
    });
    assert_eq!(control, 450, "control");
    assert_eq!(payable_minor, 450, "the sale has the rate of its host");
}
