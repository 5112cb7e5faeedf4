//! Replacing validators.

use cowbridge_office_service::validators::{ListValidators, PublishPlan};
use cowbridge_treasury::DAY_S;

use crate::cooperative::{CHARGER_COUNT, Cooperative};

#[test]
fn plan_from_the_own_sessions_drops_a_convicted_validator_and_ends_the_warning() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, 4, "A", "100.00");
    for _ in 0..12 {
        cooperative.charge_car(0, 4, 1_000);
        cooperative.advance_time(DAY_S);
    }
    assert!(cooperative.spread_updates().weakened_valleys.is_empty());
    cooperative.fork_log(0, 4);
    assert!(!cooperative.spread_updates().weakened_valleys.is_empty());
    assert_eq!(cooperative.call(PublishPlan::default()).summary.charger_count, CHARGER_COUNT);
    assert!(cooperative.spread_updates().weakened_valleys.is_empty());
    cooperative.spread_updates();
    for row in cooperative.call(ListValidators) {
        assert!(row.plan.is_some() && row.convicted.is_empty() && !row.has_earlier_open_plan, "{row:?}");
    }
}
