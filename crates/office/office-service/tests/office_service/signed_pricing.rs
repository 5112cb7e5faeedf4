//! The books of sales whose rate and date the driver has signed.

use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_price};
use crate::host_changes::{close_period, create_cooperative, set_host, set_host_at};
use crate::retirements::list_alarm_kinds;
use crate::tariffs::{
    HOUR_S, build_host_rate, buy_with_clock_error, buy_with_clock_errors, create_priced_cooperative, list_payouts,
};

fn has_misdated_sale(cooperative: &Cooperative) -> bool {
    list_alarm_kinds(cooperative).iter().any(|kind| kind == "misdated_sales")
}

/// Both logs have a payment of 15 kWh of credit by day. The second charger has quoted and logged the night's rate and
/// time, and may have delivered only 10 kWh.
#[test]
fn day_sale_that_is_dated_at_night_earns_no_more() {
    let [control, payable_minor] = [(0, 10_000), (-3 * HOUR_S, 20_000)].map(|(clock_error_s, requested_wh)| {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.call(build_host_rate("Dairy", Some(25)));
        cooperative.spread_updates();
        cooperative.advance_time(DAY_S - 2 * HOUR_S);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_error(&mut cooperative, 0, requested_wh, clock_error_s), Some(15_000), "control");
        cooperative.spread_updates();
        assert_eq!(has_misdated_sale(&cooperative), clock_error_s != 0);
        list_payouts(&cooperative, None)[0].2
    });
    assert_eq!(control, 250, "control");
    assert!(payable_minor <= 250, "the host gets at most the day's payout, not {payable_minor}");
}

/// The payout falls from 0.30 to 0.10 three days before the sale, in a cooperative without tariffs.
#[test]
fn sale_is_booked_at_the_signed_date_and_a_wrong_phone_withholds_only_what_is_in_doubt() {
    for (phone_error_s, charger_error_s, expected_error_s, expected_minor) in [
        (0, -5 * DAY_S, 0, 100),
        (0, 5 * DAY_S, 0, 100),
        (400 * DAY_S, 0, 0, 100),
        (-2 * DAY_S, 0, 0, 100),
        (-5 * DAY_S, 0, -5 * DAY_S, 0),
    ] {
        let mut cooperative = create_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.advance_time(10 * DAY_S);
        cooperative.call(build_price(40, 10));
        cooperative.advance_time(3 * DAY_S);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.visit_office(0);
        let time = cooperative.advance_time(0) + 60;
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [phone_error_s, charger_error_s]), Some(10_000));
        cooperative.spread_updates();
        let context = format!("phone_error_s={phone_error_s}, charger_error_s={charger_error_s}");
        let start_time = cooperative.get_statement(0, None).sessions[0].start_time;
        assert!(start_time.abs_diff(time + expected_error_s) < 60, "{context}: start_time={start_time}, time={time}");
        assert_eq!(list_payouts(&cooperative, None)[0].2, expected_minor, "{context}");
        assert_eq!(has_misdated_sale(&cooperative), expected_minor == 0, "{context}");
        // Every close runs the audits.
        assert_eq!(close_period(&cooperative), [expected_minor, 0], "{context}");
    }
}

/// The sale precedes the handover, and reaches the office after it.
#[test]
fn phone_whose_clock_is_beyond_a_handover_makes_the_office_ask_for_a_reading() {
    for (phone_error_s, is_doubtful) in [(0, false), (-HOUR_S, false), (3 * HOUR_S, true)] {
        let mut cooperative = create_priced_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.visit_office(0);
        assert_eq!(buy_with_clock_errors(&mut cooperative, 0, 10_000, [phone_error_s, 0]), Some(15_000));
        cooperative.advance_time(HOUR_S);
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        let has_alarm = list_alarm_kinds(&cooperative).contains(&"doubtful_handover".into());
        assert_eq!(has_alarm, is_doubtful, "phone_error_s={phone_error_s}");
        if is_doubtful {
            set_host_at(&cooperative, "Inn", 1);
        }
        assert_eq!(close_period(&cooperative), [450, 0], "phone_error_s={phone_error_s}");
    }
}
