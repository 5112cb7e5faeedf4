//! Without tariffs, wallets sign their dates only around a change of the payout or the VAT rate.

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_price};
use crate::host_change_positions::plug_in_with_lags;
use crate::host_changes::{create_cooperative, set_host_at};

/// Returns whether a payment of 10 kWh at C5 is signed.
fn buy_energy(cooperative: &mut Cooperative) -> bool {
    cooperative.visit_office(0);
    cooperative.plug_in(0, 5, 10_000).unwrap();
    let state = cooperative.chargers[5].get_node().get_replica().get_checked_state(ChargerId(5)).unwrap();
    state.get_block_rates().is_some_and(|rates| rates.get_minute_offset().is_some())
}

#[test]
fn wallet_signs_for_30_days_on_each_side_of_a_change_that_a_date_can_select() {
    for (price, is_relevant) in [
        (build_price(40, 10), true),
        (SetPrice { vat_basis_points: Some(900), ..build_price(40, 30) }, true),
        (build_price(50, 30), false),
    ] {
        let mut cooperative = create_cooperative();
        cooperative.call(SetPrice { effective_time: Some(cooperative.advance_time(0) + 40 * DAY_S), ..price });
        let signatures = [9, 2, 58, 2].map(|day_count| {
            cooperative.advance_time(day_count * DAY_S);
            cooperative.call(RunDuties);
            buy_energy(&mut cooperative)
        });
        assert_eq!(signatures, [false, is_relevant, is_relevant, false]);
        let period_count = cooperative.phones[0].get_directory().get_tariffs().list_signing_periods().count();
        assert_eq!(period_count, usize::from(is_relevant));
    }
}

/// The payout falls from 0.30 to 0.10. C5 shows a true clock, cites no later grant, and dates a sale before that change.
#[test]
fn backdated_sale_does_not_earn_the_former_payout() {
    for (day_count, is_backdated, expected_minor) in
        [(5, false, [200, 0]), (5, true, [200, 0]), (50, false, [200, 0]), (50, true, [0, 400])]
    {
        let mut cooperative = create_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.advance_time(10 * DAY_S);
        cooperative.call(build_price(40, 10));
        cooperative.advance_time(2 * DAY_S);
        buy_energy(&mut cooperative);
        cooperative.advance_time(day_count * DAY_S);
        let lag_s = i64::from(is_backdated) * (day_count + 5) * DAY_S;
        plug_in_with_lags(&mut cooperative, 0, 10_000, [lag_s, 0]);
        cooperative.spread_updates();
        let payout = cooperative.call(ListPayouts { period: None }).1.remove(0);
        assert_eq!(
            [payout.payable_minor, payout.withheld_minor],
            expected_minor,
            "day_count={day_count} lag_s={lag_s}"
        );
    }
}

/// C5 dates the signed sale before the grant that it cites, so the books use the driver's date.
#[test]
fn signed_sale_with_an_impossible_date_bounds_later_ones() {
    let mut cooperative = create_cooperative();
    // No entry can be dated before the founding.
    cooperative.advance_time(20 * DAY_S);
    cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
    cooperative.advance_time(10 * DAY_S);
    cooperative.call(build_price(40, 10));
    cooperative.advance_time(2 * DAY_S);
    cooperative.visit_office(0);
    plug_in_with_lags(&mut cooperative, 0, 10_000, [20 * DAY_S, 0]);
    cooperative.advance_time(50 * DAY_S);
    plug_in_with_lags(&mut cooperative, 0, 10_000, [55 * DAY_S, 0]);
    cooperative.spread_updates();
    let payout = cooperative.call(ListPayouts { period: None }).1.remove(0);
    assert_eq!([payout.payable_minor, payout.withheld_minor], [0, 400]);
}
