//! Open bugs of the books. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::sync::atomic::Ordering;

use cowbridge_office_service::reports::ListPayouts;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::host_changes::create_cooperative;

#[test]
#[should_panic(expected = "the sale is payable")]
fn grant_under_a_fast_office_clock_withholds_no_payout() {
    let [control, payable_minor] = [0, 2 * DAY_S].map(|clock_error_s| {
        let mut cooperative = create_cooperative();
        cooperative.office_clock_error_s.store(clock_error_s, Ordering::Relaxed);
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(3 * DAY_S);
        cooperative.spread_updates();
        cooperative.call(ListPayouts { period: None }).1[0].payable_minor
    });
    assert_eq!(control, 300, "control");
    assert_eq!(payable_minor, 300, "the sale is payable");
}
