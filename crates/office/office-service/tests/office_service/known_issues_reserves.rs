//! Open bugs of the reserve. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use cowbridge_office_service::restore::Resume;
use cowbridge_treasury::DAY_S;

use crate::cooperative::Cooperative;
use crate::reserves::{HOME, OTHER, buy_energy, create_cooperative, lose_grant_to_clone, send_needs};

#[test]
#[should_panic(expected = "the driver can spend the whole balance")]
fn driver_who_has_stopped_going_online_can_spend_the_reserve_after_ten_days() {
    let [control_wh, bought_wh] = [false, true].map(|has_reserve| {
        let mut cooperative = if has_reserve { create_cooperative() } else { Cooperative::new(1) };
        if !has_reserve {
            cooperative.buy_credit(0, HOME, "P0", "40.00");
        }
        let buy_after_five_days = |_| {
            cooperative.advance_time(5 * DAY_S);
            (0..2).for_each(|_| _ = cooperative.spread_updates());
            buy_energy(&mut cooperative, HOME, 60_000)
        };
        (0..2).map(buy_after_five_days).sum::<u32>()
    });
    assert_eq!(control_wh, 100_000);
    assert_eq!(bought_wh, 100_000, "the driver can spend the whole balance");
}

#[test]
#[should_panic(expected = "the reserve is granted once")]
fn restored_office_grants_no_reserve_that_a_clone_has_drawn() {
    let [control_wh, bought_wh] = [false, true].map(|is_grant_hidden| {
        let mut cooperative = create_cooperative();
        let clone = lose_grant_to_clone(&mut cooperative);
        if !is_grant_hidden {
            cooperative.service.as_ref().unwrap().find_wallet_update(&clone.build_request(Vec::new())).unwrap();
            cooperative.call(Resume::default());
        }
        // A request that lacks the clone's grant gets only that grant, so the wallet asks twice.
        (0..2).for_each(|_| _ = send_needs(&mut cooperative, &[(OTHER, 40_000)]));
        buy_energy(&mut cooperative, OTHER, 40_000)
    });
    assert_eq!(control_wh, 0);
    assert_eq!(bought_wh, 0, "the reserve is granted once");
}
